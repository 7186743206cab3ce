# A41: in a prepared model, a near tie fell on the wrong side

**How it showed.** The author of the fix for A40 left it open. `Greater(a, b)` was false for 5,000.01 and 5,000, with no warning. Any comparison, `Floor` or `ArgMax` of a computed value had the same fault, and a float `Mod` had it near a multiple of its divisor.

**Cause.** Values are rounded to 16 bits at most, and a function that jumps turns that small error into a large one. The `Mod` rounded the product of the quotient and the divisor.

**Fix.** It has three parts.

1. Two floats that the card computes are each read as five digits of 12 bits, and compared exactly, with the carries of A48.
2. The card takes a divisor off four bits at a time, so a remainder is exact. It refuses a quotient of 2^20 or more, for which that would fail.
3. Any other value can't be exact. `doubts.py` measures its error on the samples, and the result is marked as saturated if it is within three times that of a jump, or if an `ArgMax` has two values so near each other.
   A jump that doesn't show in the function, as in `Where(x > 0, x, 0.1 * x)`, is not watched.

**What is left.** The margin is measured, and is no bound: a request whose error is several times the samples' can still fall on the wrong side unmarked, which is A50. A value that ties exactly is marked, though its result may be right.
Doubles were still taken for float32 by the card, which was A49.

**Test.** `test_floats_of_several_inputs_are_compared_exactly`, `test_a_remainder_of_floats_is_exact_or_refused`, `test_a_computed_float_is_reported_near_a_jump`, `test_a_class_is_reported_if_it_nearly_ties` and `test_a_comparison_that_makes_no_jump_is_not_reported`.

**Cost.** A float that is compared with another takes six readings. A model with a jump or an `ArgMax` to watch gets 16 bits, which 12 of the tests' 39 models did not have before, and a few more lookups for each such value.
By `model inspect`, a batch of 1,024 costs up to 5% more for a logistic regression and a perceptron, and a quarter more, with nearly twice the memory, for the small GPT-2.
Of the 50 held-out samples of each scikit-learn classifier, most had none marked, three had one, and one had three. A small GPT-2 with random weights, which gives a token for every position, had 11 of 16 marked. Files must be prepared again.
