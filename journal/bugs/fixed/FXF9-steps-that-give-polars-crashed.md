# FXF9. A step that gives Polars crashed `prepare`

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `set_output(transform="polars")` ended in an `AttributeError`, in 0.3.0 too.

**Cause.** A step's result was taken for pandas' or NumPy's.

**Fix.** It is converted to pandas.

**Test.** None in the repository. It was tried by hand before XGBoost and a linear model.
