# A111: a remainder of a sum of integers by a fraction was a whole divisor off

**How it showed.** The random models of `python/tests/random_models.py` found it. `Mod(a + b, 0.3)` of two inputs of integers, cast to floats, gave about 0 for about 0.3, with no mark.

**Cause.** The remainder was computed from a rounded quotient. That is safe where the dividend is watched near a jump, and exact integers are not watched.

**Fix.** A remainder that nothing watches takes the divisor off four bits at a time, as the card has done since A41. If its divisor depends on the request, it is refused.

**Test.** `test_a_remainder_of_a_sum_of_integers_by_a_fraction_is_exact`.

**Cost.** Such a remainder of doubles, by a divisor with many digits, takes too many steps for a table, and is refused.
