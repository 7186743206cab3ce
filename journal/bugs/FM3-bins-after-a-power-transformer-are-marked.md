# FM3. Bins after a `PowerTransformer` mark almost every count

**Found by** an independent test of the first fix of [NM3](fixed/NM3-other-jumps-have-no-guard.md). **Part of it is open.**

**How it showed.** Before a forest, 497 of 500 claims were marked, and all had been right. `prepare` marks as many.

**Cause.** Quantile edges are the transformed counts themselves, so every count lies on a jump.

**Fix.** The guard of files that were not prepared is gone. In a prepared file the marks stay: its `Pow` is some units off, so the bin is truly in doubt.

**Test.** `test_bins_after_a_power_transformer` is expected to fail.

**Cost.** NM3 is open again for inputs.
