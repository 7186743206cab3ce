# MOD6. An infinite ratio went the wrong way

**Found by** an independent test of fitted models.

**How it showed.** With a premium of 0, `HistGradientBoosting` gave 0.33 and the file 0.97. XGBoost with `missing=np.inf` was wrong too.

**Cause.** The search for a threshold covered only finite values, and gave infinity both for "only infinity passes" and for "nothing does".

**Fix.** The search covers both infinities. A split that nothing passes, or everything, gets a mode of its own. The comparison makes rows with zeros.

**Test.** `test_an_infinite_ratio_goes_where_the_model_sends_it` in `test_fitted_closed.py`. It fails with 0.3.0's package.
