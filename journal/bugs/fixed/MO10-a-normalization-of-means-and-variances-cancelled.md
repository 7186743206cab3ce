# MO10: A normalization of means and variances cancelled

**Who found it.** An independent test of prepared models.

**How it showed.** Six payments of about 5,000 gave 1.2 × 10^9, and should give 0.70.

**Cause.** `prepare` took ONNX's definition of the operator, E[x²] − E[x]². ONNX Runtime subtracts the mean first.

**Fix.** The operator is spelled as a layer normalization. Definitions are taken only for a list of operators.

**Test.** `test_a_normalization_of_nearly_equal_values_keeps_its_digits` in `test_misreadings.py`.

**Cost.** Some rare operators that only a definition covered, such as `LinearAttention`, are refused.
