# A110: integers beyond 2^24 were shifted or multiplied in float32

**How it showed.** The author of the fix for A100 looked for other ways in which an integer is rounded. A time of int64 less the constant 1,700,000,001 was verified as a multiple of 128, with no mark. A hash of two small inputs, `(a + b) * 1,000,003 mod 97`, picked other rows of a table.

**Cause.** The card and the proof's tables computed in float32. The guards of A6 covered only what one input is divided, compared or looked up as.

**Fix.** The card computes a model's integers in doubles, as it does [doubles](A49-doubles-are-compared-as-float32.md). A table is also computed in doubles while the model is prepared, and the model is refused if float32 gives another integer or moves a jump.

**Test.** `test_an_input_of_integers_beyond_float32_is_shifted_exactly` and `test_a_function_of_several_inputs_that_float32_would_round_is_refused`.

**Cost.** A stage more in the card for each input of integers that is computed on. Files must be prepared again.
