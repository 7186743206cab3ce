# L72: many products with rare flags mark most results

It came with the fix for [L62](L62-a-factor-was-rounded-to-zero.md).

**How it showed.** An independent tester summed twelve terms `flag * Exp(-10 * age)`, with each flag set in 6% of the samples. 87 of 150 samples were marked, and every marked result that was compared was right. `prepare` warned of that.

**Cause.** A factor counts as off by its relative error, so a decay of 1e-9 that rounds to 0 counts, though it can't move the output. And each product may mark a tenth of the samples by itself.

**What was tried.** No fix. Holding the product's error to the spread of what reads it might tell this from L62.

**Test.** `test_rare_flags_times_factors_that_are_nearly_zero_are_not_reported` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
