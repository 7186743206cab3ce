# A23: in a prepared model, a quotient or a remainder could be one off

**How it showed.** While A6 was being fixed, `Floor(x / 41)` gave the bin below for 9 of 25 multiples of 41, and `x % 1000` was wrong for some integers that were well below 2^24.
Few samples lie on such an edge, so the report showed nothing.

**Cause.** `prepare` wrote a division by a constant as a product with the reciprocal, which float32 rounds. For integers it added half a unit first, which is lost beyond 2^23, and which moved a negative operand the wrong way.

**Fix.** Where a division is not folded into weights, it stays a division. Integers are divided by their magnitudes, and the signs are put back afterwards.

**Test.** `test_a_quotient_falls_into_the_same_bin` and `test_integers_are_divided_exactly`.

**Cost.** A few more stages in the card.
