# A90: a wide output of integers was returned as its codes

**How it showed.** An independent tester prepared `Max(a - b, 0)` of int64. A result of 80,000 was verified as 6,276, with no mark. The report had no miss, since over 95% of the outputs were 0.

**Cause.** An output of integers was written as its int16 codes, which are the values only if their scale is 1.

**Fix.** An independent tester found gaps in this fix, which are A100, A101 and A103. The codes are used only if their scale is 1, and no integer was rounded on the way, unless a watched jump is on the way too. A sum of integers that is wider, with any `Max` or `Min` after it, is left unrounded if no request can take it to 2^24. Otherwise `prepare` tries more bits, and then refuses the model and says to make the output a float. Scaling the codes would have given integers that are only nearly right, which is of no use for a class or an id.

**Test.** `test_an_output_of_wide_integers_has_their_values`, `test_an_output_of_wide_integers_that_would_be_rounded_is_refused`, and the two tests after them.

**Cost.** Some models that were prepared, with wrong outputs, are refused. Files with an output of integers must be prepared again.
