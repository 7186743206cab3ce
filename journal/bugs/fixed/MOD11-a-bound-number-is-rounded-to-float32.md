# MOD11. A bound number was rounded to float32

**Found by** an independent test of fitted models.

**How it showed.** With `bound=["claim_number"]`, the receipt of 202600005000 verified for 202600006000, if the trees were given that column.

**Cause.** A column that was an input already was left as it was, in float32.

**Fix.** Such an input becomes one of doubles, which the file rounds itself. Samples from 2^53 on are refused.

**Test.** `test_a_bound_number_that_the_trees_read_keeps_its_digits` in `test_fitted_closed.py`. It fails with 0.3.0's package.
