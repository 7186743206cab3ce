# MOD7. LightGBM rounds a matrix of integers

**Found by** an independent test of fitted models.

**How it showed.** With a date such as 20210317 in a matrix of integers, 41 of 3,000 claims were wrong.

**Cause.** LightGBM casts such an array to float32, and the reader kept doubles. The rows at the splits were floats, which hid that.

**Fix.** If LightGBM gets an array of integers for the samples, a value beyond 2^24 is rounded. The comparison also makes rows of whole numbers at the splits. A request doesn't say what type its matrix had, so the file follows the samples' type, even for a row with a gap.

**Test.** `test_lightgbm_rounds_a_matrix_of_integers` in `test_fitted_closed.py`. It fails with 0.3.0's package.
