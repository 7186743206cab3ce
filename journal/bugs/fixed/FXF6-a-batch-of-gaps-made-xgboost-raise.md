# FXF6. A batch of gaps made XGBoost raise

**Found by** an independent test of the fixes to fitted models.

**How it showed.** A function with `astype("category")` before XGBoost was refused. 0.3.0 took it.

**Cause.** All four rows that test a column's gap had one. XGBoost raises for a column with no category, which counted as the model's refusal.

**Fix.** One more row of that group keeps its string. A column of numbers may not: its other values would become floats, which CatBoost refuses.

**Test.** `test_strings_are_mapped_or_made_categories_before_trees` in `test_fitted_closed.py`, which failed before the fix.
