# DES8. Provers were judged against the fastest

**Found by** a review of the design of 0.3.0.

**How it showed.** At full size, 431 slices were copied where about 7 had stalled, and two of 24 provers got no work. In the simulator, making one of 24 provers three times as fast took the p99 from 3.65 to 7.5 s.

**Cause.** A prover counted as slow if it had under half of the highest speed, which may be one noisy timing. A slow prover got no task, and so was not timed again for two minutes.

**Fix.** Provers are judged against the upper quartile, in which each counts by its speed. A slow prover is tried again after 3 s, and then after as long as it has been slow.

**Test.** `TestOneFastProverMakesNoWaitLonger` and `TestAProverThatWasSlowSoonGetsItsShareAgain`.

**Cost.** A prover that is slow for good gets six more trial tasks in its first two minutes, and each may need a copy.
