# A48: a prepared model rounded large multiples of integers before it compared them

**How it showed.** An independent review of the fix for A40 prepared `100 * a > 43 * b` for inputs of up to a million. Near ties fell on the wrong side, with no warning.

**Cause.** A sum whose values can be over 2^28 apart gets a unit that is coarser than 1.

**Fix.** The high digits are summed first, and clipped at a limit that the low ones can't outweigh. That carry then joins the low digits. The result is exact near the constants that it is compared with, and on the right side elsewhere.
`prepare` also keeps track of which integers it has had to round, as it must for a product of two wide ones. Those are marked near a tie, as floats are (A41).

**Test.** `test_large_multiples_of_integers_are_compared_exactly`, `test_integers_that_must_be_rounded_are_reported_near_a_tie` and `test_large_multiples_of_integers_are_compared_rightly_or_reported`.

**Cost.** One more sum and one more rounding for such a comparison.
