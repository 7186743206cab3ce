# MOD16. An imputer of `None` or `pd.NA` was refused

**Found by** an independent test of fitted models.

**How it showed.** `SimpleImputer(missing_values=None)` and `pd.NA` were misread, and so refused.

**Cause.** The reader took only NaN for a gap.

**Fix.** It asks scikit-learn's own mask.

**Test.** `test_a_tables_null_is_the_gap_that_training_saw` in `test_fitted_closed.py`. It fails with 0.3.0's package.
