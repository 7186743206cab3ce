# FM3. Bins after a `PowerTransformer` mark almost every count

**Found by** an independent test of the first fix of [NM3](NM3-other-jumps-have-no-guard.md).

**How it showed.** Before a forest, 497 of 500 claims were marked, and all had been right. `prepare` marks as many.

**Cause.** Quantile edges are the transformed counts themselves, so every count lies on a jump.

**Fix.** The guard of files that were not prepared is gone. In a prepared file the marks stay: its `Pow` is some units off, so the bin is truly in doubt.

**Test.** `test_bins_after_a_power_transformer` was expected to fail.

**Cost.** NM3 is open again for inputs.

**The cure, in 0.3.0.** `Pow` is rounded once, and nothing is marked for last bits. All of 500 counts get ONNX Runtime's bins, and `test_bins_after_a_power_transformer` passes. The export still differs from `predict`, as the reference says. [The journal](../../prepare-without-guards.md) has the figures.
