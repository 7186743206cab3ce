# The operator page's test hung if `submit` started late

**How it showed.** `TestUsers/OperatorPageAndANewProver` waited for requests that were never accepted. A pause of two seconds before its `submit` made that happen too.

**Cause.** The test restarted every prover with a fault that stalls all tasks, and then submitted. Such provers are never timed and bring no room, so the network rightly said busy. The test passed only if its first request came in the moment before that.

**Fix.** The test has one request accepted while the healthy provers are paused, and then kills them and starts the stalling ones.

An independent review found that this demanded less: the batch that stalled was no longer `submit`'s, and nothing checked that it was ever proved. The test now verifies the held request's result too. The 429 is the cost that C9's page names, since a restarted prover is measured afresh, and it is right: provers that finish nothing could only make accepted work late. With three provers restarted, the first acceptance came after 0.4 s if all were healthy, and after 3 s and 16 s in two tries in which two stalled.

**Test.** That test, which passes with the pause too.

**Cost.** None.
