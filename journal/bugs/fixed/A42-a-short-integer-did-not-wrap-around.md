# A42: in a prepared model, a short integer did not wrap around

**How it showed.** An independent review prepared a model that casts its input to uint8. For 266 it computed on 266, and ONNX Runtime on 10.

**Cause.** `prepare` computes all integers in float32, whatever their types.

**Fix.** Every node that can give an integer which its type doesn't hold has a guard. Where the card computes that integer, it refuses a request for which it doesn't fit. Where the proof computes it, as it does for bytes and for
a value of several inputs, the result is marked as saturated. A guard that the operands' bounds show to hold is left out.

**Fixes that failed.** The first covered only the card, and only 8 and 16 bits. So 0 − 3 in uint8 was still −3, and 2^31 + 5 stayed positive as an int32. The second compared a sum with both limits in one function.
Those of int16 are too far apart for exact codes, so 32,767 was marked.

**What is left.** Nothing wraps around: a model that counts on that is refused, or its results are marked. An int64 has no such guard, so one that is within a small constant of 2^63 can be added to without wrapping.

**Test.** `test_an_integer_that_its_type_cannot_hold_is_refused`, `test_bytes_that_overflow_wrap_around_or_are_reported`, `test_an_input_that_overflows_int32_wraps_around_or_is_reported` and
`test_a_computed_integer_is_reported_just_if_it_overflows`.

**Cost.** One more code for each such value of the card, and up to two more functions for each of the proof. A model whose samples overflow is refused. Files must be prepared again.
