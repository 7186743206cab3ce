# A132: naive Bayes and a capped ratio marked most ordinary results

**How it showed.** An independent tester found that, after the fix for A94, `BernoulliNB` on digits marked 437 of 797 results where it had marked 5. `Min(a / b, 1)` of two lognormal amounts marked 85%, where it had marked none. No score was wrong, and `prepare` warned.

**Cause.** A `ReduceLogSumExp` ends in the logarithm of a sum that is at least 1. Its codes went down to 0, where a logarithm is steep, so it was watched as a jump is.
The ratio is a product of `a` and `1 / b`, each with one step for all its values. The bound on its error holds for the smallest divisor, and is several times the cap.

**Fix.** The sum is bounded below by 1/8 before its logarithm, so that function is no longer steep. The digits now have 2 results marked.

**Fixes that failed.** A bound of 1 doubled the error. The maximum that is taken off is rounded, and a sum just under 1 is what makes up for that.

**What is left.** The ratio is still marked. Without the watch it is wrong for small amounts, with no mark, and that is worse. A fix needs a margin that the proof computes from each request's factors. We have not built one.

**Test.** `test_the_sum_in_naive_bayes_marks_few_results` and `test_a_capped_ratio_of_small_amounts_is_right_or_marked`. `test_a_capped_ratio_of_ordinary_amounts_is_seldom_marked` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
