# FXM1. Small features were rounded and then normalized

**Found by** an independent test of the fixes for modules and transformers.

**How it showed.** A transformer's head had a layer and a `LayerNorm` of raw amounts, which were up to 60,000 in the samples. Claims of under 20 verified up to 74% of the spread off, with no mark. 0.3.0 did the same.

**Cause.** A feature's step doesn't shrink with the feature, and a normalization magnifies it. Only functions of one value had margins.

**Fix.** A normalization of a pooled value that depends on a feature has a margin too. A result is marked if all the operand's channels are within 32 times their greatest measured error.

**Test.** `test_so_are_small_amounts_that_a_normalization_would_magnify`, which failed before the fix.

**Cost.** One more file to measure the error, and a lookup for each channel. A request whose operand is exactly 0 is marked as well, since it can't be told from a small one. Heads with standardized features marked nothing more.
