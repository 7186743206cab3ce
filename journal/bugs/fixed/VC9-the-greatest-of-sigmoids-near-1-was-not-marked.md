# VC9: The greatest of sigmoids near 1 was not marked

**Who found it.** An independent test of the fixes to models.

**How it showed.** For operands from 8 to 20, 22 of 300 classes differed from ONNX Runtime's.

**Cause.** `ArgMax` was not among the jumps that `ties.py` guards.

**Fix.** A result is marked if the bounds let another value be the greatest, unless the two are one value or are exact.

**Test.** `test_the_greatest_of_sigmoids_that_are_nearly_1_is_right_or_marked`. `test_a_tie_of_sigmoids_that_have_saturated_is_reported` again tries every row.

**Cost.** About twenty float operations for each class.
