# A101: an output of bytes could have been rounded

An independent tester found it around the fix for A90.

**How it showed.** With `a` and `b` of int64 up to a million, `Min(Abs(a - b), 200)` was cast to uint8. Gaps of 10 to 190 were verified as 0 or about 135, with no mark and no warning. As int64 the model is refused.

**Cause.** `ports.write_output` writes an output of int8 or uint8 without the check in `ports._integers`.

**Fix.** Every output of integers or of truth values keeps the rule of [A100](A100-a-watched-jump-excuses-rounded-integers.md). The exception is the codes that a quantized file gives, which stand for floats and have the error that the report says.

**Test.** `test_an_output_of_bytes_that_would_be_rounded_is_refused`.

**Cost.** That of A100.
