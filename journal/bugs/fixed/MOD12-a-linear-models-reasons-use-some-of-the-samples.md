# MOD12. A linear model's reasons used some of the samples

**Found by** an independent test of fitted models.

**How it showed.** With 12,000 samples the shares were off by 0.04, and 130 of 2,000 claims got other top reasons.

**Cause.** The means were of the 100 to 2,000 rows that the comparison tries.

**Fix.** With `reasons=`, all samples pass through the steps.

**Test.** `test_a_linear_models_shares_are_less_their_mean_over_all_samples` in `test_fitted_closed.py`. It fails with 0.3.0's package.
