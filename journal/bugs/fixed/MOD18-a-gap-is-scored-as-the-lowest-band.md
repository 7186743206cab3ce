# MOD18. A row that the model refuses got a score

**Found by** an independent test of fitted models.

**How it showed.** The model raises for NaN at `KBinsDiscretizer`, and for 0 at a logarithm before a forest. The file scored both, and a missing age was the youngest band.

**Cause.** Only encoders and two models had checks. The comparison dropped each group of rows for which the model raised.

**Fix.** `demands.py` asks each step and each model whether it takes a gap, an infinity, a huge or a negative value, and the file refuses or marks the same. [The comparison](../../one-comparison.md) refuses a file that scores any made row which the model refuses.

**Test.** `test_what_a_step_refuses_has_no_unmarked_score` in `test_fitted_closed.py`, and `test_a_request_that_the_original_refuses_may_have_no_unmarked_score` in `test_comparison.py`. Both fail with 0.3.0's package.

**Cost.** By the cost model, 4 of 138 test models cost 10 to 25% more a row.
