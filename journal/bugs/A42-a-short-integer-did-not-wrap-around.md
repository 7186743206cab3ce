# A42: in a prepared model, a short integer did not wrap around

**How it showed.** An independent review prepared a model that casts its input to uint8. For 266 it computed on 266, and ONNX Runtime on 10.

**Cause.** `prepare` computes all integers in float32, whatever their types.

**Fix.** Where the card computes an integer of 8 or 16 bits, by a cast, a sum or a product, it refuses a request for which that doesn't fit.

**What is left.** The card can't guard an input of bytes, which it takes as codes, or a value that the proof computes. So 0 − 3 in uint8 is −3, and not 253. Nor is a cast to int32 guarded, so 2^31 + 5 stays positive.

**Test.** `test_an_integer_that_its_type_cannot_hold_is_refused`. `test_bytes_that_overflow_wrap_around_or_are_reported` and `test_an_input_that_overflows_int32_wraps_around_or_is_reported` are expected to fail.

**Cost.** One more code for each such value. A model whose samples overflow there is refused.
