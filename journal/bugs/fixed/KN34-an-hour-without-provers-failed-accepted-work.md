# KN34. An hour without provers failed accepted work

An audit of what the project had admitted found that time with no prover counted towards a request's forty deadlines, and that a test demanded it. A failure spends the ID for good. Time with no sealer counted too, and so did time in a long queue.

**Cause.** The served time stopped only for an outage of the stores or the scheduler.

**Fix.** A request [ages only while it is being tried](../../aging.md).

**Test.** `TestNoWorkFailsWhileNobodyCouldFinishIt` and `TestARequestDoesNotFailWhileItWaitsItsTurn`. The tests that took the absence of provers as their way to make a request fail now use a prover that hangs, with the same limits.

**Cost.** A request whose version no prover can ever take stays open until one can. Whatever waits for open requests, such as a retirement or an erasure, waits with it.
