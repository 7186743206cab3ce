# A160: samples that all had the same score measured nothing

**How it showed.** An independent tester's random model normalized `Min(a, 10000 − 20000·(1 − f))`, and gave a wrong score with no mark for a byte that no sample had. Some hundreds more such models had four cases like it.

**Cause.** In all five, every sample had the same output. Any precision then looks accurate, even one at which the model's values are lost.
In the first, `Min(a, b)` is `b + Min(a − b, 0)`, which left an error of 58 in a value of 0. The samples had that error in all of a row's values alike, and the normalization took it away.
Its margin for flat rows was also held below an eighth of the samples' deviation, which was 0.

**Fix.** `prepare` refuses an output of floats that is the same for all the samples, unless the bound on its error is within 5% of its size. Where most samples are marked as flat rows anyway, the margin for those comes from the bound.

**A fix that failed.** Refusing every such output also refused exact comparisons that no sample makes true.

**Test.** `test_a_score_that_is_the_same_for_all_samples_is_refused` and `test_a_flat_row_is_reported_though_the_samples_show_the_errors_of_no_other`.

**Cost.** Such a model needs samples that differ in that output. A branch that is constant in the samples, beside one that is not, is not refused: that is [L75](L75-a-constant-branch-is-not-measured.md).
