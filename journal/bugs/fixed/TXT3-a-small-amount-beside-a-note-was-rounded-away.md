# TXT3. A small amount beside a note was rounded away

**Found by** an independent test of texts and claims' lines.

**How it showed.** A head took `log1p` of an amount. Beside samples of up to 60,000, a claim of 3.50 was scored as one of 0, with no mark.

**Cause.** A feature was rounded to 16 bits before any function of it.

**Fix.** As for [PRF2](PRF2-a-threshold-on-a-feature-took-the-wrong-side.md): the card computes the function first. A logarithm, root or quotient of another pooled value marks the results where its operand's error changes it by a tenth of its spread. So does a sigmoid or a last softmax that is steep beside its operand's range, as for the difference of two amounts.

**Test.** `test_a_small_amount_keeps_its_logarithm` and `test_so_is_one_on_a_slope_that_is_as_steep_as_a_jump`. That failed before the fix.

**Cost.** As for PRF2.
