# L75: a branch that is constant in the samples is not measured

It is what the fix for [A160](A160-samples-with-one-score-measured-nothing.md) left.

**How it showed.** An independent tester prepared `x + m − Mean(m)`, where `m = Min(a, 20000·f − 10000)`, and every sample had a = 0 and f = 1. The report was clean. With other values of f, 45 of 200 results were wrong and not marked.

**Cause.** The samples have the error of the `Min` in all of a row's values alike, and it cancels. `prepare` refuses only an output that is constant, and x makes this one vary.

**What was tried.** No fix. If f varies in the samples, the report says that the model is not accurate.

**Test.** `test_a_branch_that_is_the_same_for_all_samples_is_right_or_reported` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
