# DES8. Provers were judged against the fastest

**Found by** a review of the design of 0.3.0.

**How it showed.** At full size, 431 slices were copied where about 7 had stalled, and two of 24 provers got no work. In the simulator, making one of 24 provers three times as fast took the p99 from 3.65 to 7.5 s.

**Cause.** A prover counted as slow if it had under half of the highest speed, which may be one noisy timing. And a new prover's first task was timed even if it should take a millisecond, so 60 ms of messages made the prover seem thirty times too slow. It then got no task for two minutes. That is our explanation of the idle provers (BIG5).

**Fix.** Provers are judged against the upper quartile, in which each counts by its speed. A brief task times no prover. A slow prover is tried again after 3 s, and then after as long as it has been slow.

**Test.** `TestOneFastProverMakesNoWaitLonger`, `TestAFirstTaskThatIsAllMessagesDoesNotMakeAProverSeemSlow` and `TestAProverThatWasSlowSoonGetsItsShareAgain`.

**Cost.** A prover that is slow for good gets about five more tasks in its first two minutes, and each may need a copy.
