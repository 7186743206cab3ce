# MOD15. A nullable column with a gap crashed `prepare`

**Found by** an independent test of fitted models.

**How it showed.** An `Int64` or `boolean` sample that is `NA` ended in pandas' `TypeError`.

**Cause.** A made row cast `NA` to a float.

**Fix.** A made column with a gap is one of plain floats.

**Test.** `test_nullable_samples_with_gaps` in `test_fitted_closed.py`. It fails with 0.3.0's package.
