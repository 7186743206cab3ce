# FXF10. A function in float32 moved values across splits

**Found by** an independent test of the fixes to fitted models.

**How it showed.** `rate + fee` before a vote of XGBoost and a linear model passed the comparison. Then 8% of ordinary rows were off by up to 0.11, with no mark. 0.3.0 did so too.

**Cause.** Beside another kind of model, a function of two columns is computed in float32. XGBoost splits at values that training had, so one rounding sends a whole group the other way. Only the steps that `skl2onnx` exports gave the trees an error to mark by.

**Fix.** A sum or a difference of two columns is computed in doubles. Any other result carries a bound, found by moving each operand by its own. The trees mark a result unless both ends reach the same leaves. Whole numbers, and equal operands of a difference or a ratio, are exact.

**Test.** `test_a_function_of_two_columns_before_trees_in_floats` in `test_fitted_closed.py`, which failed before the fix. There the samples showed the difference, so the failure was a refusal.

**Cost.** Such trees are proved twice. A product of columns with few distinct fractions marked 6 to 57% of our rows before XGBoost, and under 2% before a forest.
