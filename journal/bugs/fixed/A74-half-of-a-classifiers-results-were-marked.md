# A74: half of a support vector machine's results were marked as saturated

**How it showed.** An independent tester broke the fix for A41 with scikit-learn's `SVC` on digits. 46 of 100 results were marked, every label was right, and there was no warning.

**Cause.** Each of 45 margins is watched, since the second output holds their votes. The precision was chosen by accuracy alone, however many results it marked.

**Fix.** If 16 bits mark over a tenth of the samples, products are split, and then long-tailed inputs are read in parts, provided that each step takes away a quarter of the marks. A split product's input may have all 16 bits, where it had 14,
and a sum that is only compared then has all its codes near the constants. That `SVC` has 10 of 100 marked, and a linear one 2 where it had 26. `prepare` warns if over a fifth of the held-out samples are still marked.

**What is left.** Some models still mark most results, which is A52.

**Test.** `test_many_comparisons_get_the_precision_that_marks_few_results` and `test_there_is_a_warning_if_many_ordinary_results_are_marked`.

**Cost.** Such a model has twice the weights. `prepare` runs up to 256 samples a few more times for any model that has a jump or an `ArgMax` to watch.
