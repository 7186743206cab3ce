# MOD3. A function's `replace`, `where` and `fillna` were dropped

**Found by** an independent test of fitted models.

**How it showed.** `np.where(premium == 0, 0, billed / premium)` was taken on 2,000 samples, and each later claim with no premium got 0.94 for 0.057.

**Cause.** The function ran on real frames of objects that record arithmetic. pandas' `replace`, `isna` and `fillna` pass such objects by, and `==` was simply false.

**Fix.** The function gets a stand-in for the whole frame, which [knows a list of operations and raises at any other](../../one-comparison.md#following-a-function). Comparisons, choices, fills, replacements, limits and roundings are on the list.

**Test.** `FunctionsTest` in `test_fitted_closed.py`, with the functions of `user_functions.py`. Its tests fail with 0.3.0's package.
