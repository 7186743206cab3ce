# FXP2. A rounding of several columns was not marked

**Found by** an independent test of the last fixes in Python.

**How it showed.** Before a linear model, `np.ceil(rate * count)` or `astype(int)` was one off in 1 to 2% of ordinary rows, with no mark. 0.3.0 refused such a cast, and a floor.

**Cause.** The model rounds a double, such as 7.000000000000001, and a proof in floats rounds the float32 7.

**Fix.** A result is marked if the ends of [FXF10](FXF10-a-function-in-float32-moved-splits.md)'s bound round to different whole numbers. A whole number that passes is exact for later steps.

**Test.** `test_a_rounding_of_several_columns_in_floats` in `test_fitted_closed.py`, which failed before the fix.

**Cost.** Every computed fraction that lands on a step is marked, though most were right: 10% of our rows for `floor(days / age * 100)`, and up to 47% for amounts that differ by whole dollars. Trees alone are not affected.
