# A136: a power of a constant integer was refused

**How it showed.** An independent tester found that `Pow(2, x)` of int64 was refused for rounding integers, though it had been prepared rightly before integers were checked.

**Cause.** A power counted as an integer only if its exponent was a positive constant.

**Fix.** The power of one integer constant other than 0 is truncated, as ONNX Runtime does for a negative exponent. It then counts as an integer, and is checked like any other.

**Test.** `test_a_power_of_a_constant_integer_is_exact`.
