# FXF4. A column that a selector dropped was not checked

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `OneHotEncoder()`, `SelectKBest` and a linear model were refused if the selector dropped a whole column. 0.3.0 took them.

**Cause.** The encoder refuses a gap. Only trees computed the check of a lookup that nothing reads, so the file scored that gap, and the comparison refused the file.

**Fix.** In floats such a check becomes a mark.

**Test.** `test_an_encoded_column_that_a_selector_drops` in `test_fitted_closed.py`, which failed before the fix.
