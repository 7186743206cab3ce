# DES8. Provers are judged against the fastest

**Found by** a review of the design of 0.3.0. It is open.

**How it shows.** At full size, 431 slices were copied where about 7 had stalled. In the simulator, making one of 24 provers three times as fast takes the p99 from 3.65 to 7.5 s.

**Cause.** A prover counts as slow if it has under half of the highest speed, which may be one noisy timing. With a quarter in place of that half, the test passes.

**What would cure it.** Judge against the upper quartile.

**Test.** `TestOneFastProverMakesNoWaitLonger` is marked as expected to fail.
