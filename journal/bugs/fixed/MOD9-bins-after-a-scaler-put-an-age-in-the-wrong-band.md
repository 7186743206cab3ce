# MOD9. Bins after a scaler put an age in the wrong band

**Found by** an independent test of fitted models.

**How it showed.** After `MinMaxScaler`, everyone whose age is on an edge got the next band: 88 of 2,000.

**Cause.** The file computed the scaler with other roundings than scikit-learn.

**Fix.** `jumps.py` moves every edge, limit and comparison back to the column with the steps' own code, as was done for trees alone. After a step that mixes columns, a result beside a jump is marked.

**Test.** `test_an_age_on_the_edge_of_a_scaled_bin` and `test_a_split_that_rounding_may_decide_is_marked` in `test_fitted_closed.py`. Both fail with 0.3.0's package.

**Cost.** Trees after a step such as PCA are proved twice, with each feature's least and greatest value.
