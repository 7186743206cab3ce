# L27: the alarm of a fork was thrown away

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** One gateway said that a request was pending, and another showed its failure under a checkpoint of another history. The client found the fork, dropped the error, and exited 0.

**Cause.** Any error in checking the failure was taken to mean that the failure was false.

**Fix.** A fork or a new incarnation is reported. A failure is also checked when another gateway has the result, and a log that holds both is a fork.

**Test.** `TestAFailureInAnotherHistoryIsAFork` and `TestALogThatHasBothAResultAndAFailureIsAFork`.

**Cost.** None.
