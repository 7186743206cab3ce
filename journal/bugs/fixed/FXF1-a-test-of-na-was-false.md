# FXF1. A function's test of pandas' NA was false

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `age < 30` of an `Int64` column gave XGBoost a gap for a null, and the file gave it 0: a verified 0.29 for 0.62. So did `==` of a `string` column. 0.3.0 refused such functions.

**Cause.** The tracing knew only NumPy's NaN. The made rows turn a nullable column into floats, so they agreed with the file.

**Fix.** A value remembers that its gap is `NA`. A request is refused, or in floats marked, if such a gap is compared.

**Test.** `test_a_test_of_pandas_na_has_no_score` in `test_fitted_closed.py`, which failed before the fix.

**Cost.** Such a request has no score, even where `where` or `mask` would have given the model one.
