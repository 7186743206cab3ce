# The operator page's test hung if `submit` started late

**How it showed.** `TestUsers/OperatorPageAndANewProver` waited for requests that were never accepted. A pause of two seconds before its `submit` made that happen too.

**Cause.** The test restarted every prover with a fault that stalls all tasks, and then submitted. Such provers are never timed and bring no room, so the network rightly said busy. The test passed only if its first request came in the moment before that.

**Fix.** The test has one request accepted while the healthy provers are paused, and then kills them and starts the stalling ones. It demands all that it did.

**Test.** That test, which passes with the pause too.

**Cost.** None.
