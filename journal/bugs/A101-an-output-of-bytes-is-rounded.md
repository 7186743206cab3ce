# A101: an output of bytes may have been rounded

This is open. An independent tester found it around the fix for A90.

**How it showed.** With `a` and `b` of int64 up to a million, `Min(Abs(a - b), 200)` was cast to uint8. Gaps of 10 to 190 were verified as 0 or about 135, with no mark and no warning. As int64 the model is refused.

**Cause.** `ports.write_output` writes an output of int8 or uint8 without the check in `ports._integers`.

**Test.** `test_an_output_of_bytes_that_would_be_rounded_is_refused` is expected to fail.
