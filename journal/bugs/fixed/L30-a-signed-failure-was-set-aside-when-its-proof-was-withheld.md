# L30: a signed failure was set aside when its proof was withheld

We found this bug by reading the fix for [L27](L27-the-alarm-of-a-fork-was-thrown-away.md).

**How it showed.** In a test, one gateway showed a request's failure under a signed checkpoint, and no gateway would prove that checkpoint consistent with the client's. Another had the request's result. The client dropped the failure and its checkpoint, and returned the result with no alarm.

**Cause.** `weighFailure` reported only a fork that was proved. A missing proof must count as a failed one, since a cheating operator would withhold it.

**Fix.** Only a failure that is not signed can be set aside. Otherwise the error is returned, with both checkpoints.

**Test.** `TestASignedFailureIsNotSetAsideBecauseItsProofOfConsistencyIsWithheld`.

**Cost.** None.
