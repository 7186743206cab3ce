# VC10: A minus zero was marked where its sign changes nothing

**Who found it.** An independent test of the fixes to models.

**How it showed.** A `PowerTransformer` marked 94 of 500 right results.

**Cause.** Its export makes ones as x / x, and KN7's fix took x for a divisor.

**Fix.** A value over itself is left out. So is a quotient that a `Where` drops.

**Test.** `test_a_divisor_of_zero_has_the_right_sign_or_is_marked`.

**Cost.** None.
