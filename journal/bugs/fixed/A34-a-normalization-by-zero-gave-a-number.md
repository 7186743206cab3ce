# A34: a prepared normalization gave a number where its original divided by zero

**How it showed.** The author of the fix for K41 found it. With an epsilon of 0, a row with no deviation gives NaN in the float model. The prepared one gave 0, with no warning.

**Cause.** `prepare` writes an epsilon of 10^-30 for 0, since a norm that is spelled out with a lower limit looks the same to it.

**Fix.** That of A47: a row that deviates by only a few codes is marked as saturated. No code can stand for NaN, so the output is still 0.

**Test.** `test_a_row_that_a_normalization_divides_by_zero_is_reported`.

**Cost.** As for A47.
