# L24: a liar held a request by failing the call that checked it

An independent tester found this bug in the fixes for L1 and L2.

**How it showed.** One gateway named a version that does not exist, or said that a request had failed, and answered 503 to all else. The job exited 3, or took minutes.

**Cause.** The call for that card or inclusion got a refusal from the honest gateway and 503 from the liar, and waited out its patience. Its error then ended the first call.

**Fixes that failed.** With no wait at all, an honest gateway that failed every other call never got a card through. `TestAFalseAnswerDoesNotStandWhileTheHonestGatewayIsAwayForAMoment` showed that.

**Fix.** A call that is made to check an answer waits for only a few seconds once some gateway gainsays that answer. The first call then goes on to the next gateway, with its own patience. A proof of consistency is still waited for, since its checkpoint is signed.

**Test.** `TestALiarCannotHoldARequestByFailingTheCallThatChecksItsLie`.

**Cost.** None.
