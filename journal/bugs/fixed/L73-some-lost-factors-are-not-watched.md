# L73: some factors that rounding has lost are not watched

It is what the fix for [L62](L62-a-factor-was-rounded-to-zero.md) left.

**How it showed.** An independent tester prepared `flag / (years + 1e-6)` on samples with no flag, 60% of which had 0 years. A flagged claim was verified as 0.40 for 0.90, with no mark and a clean report.
With fewer zeros, the same quotient written as a `MatMul` or an `Einsum` gave 0.20 for 1.20.

**Cause.** A factor is watched only if it is off in most samples, and here it is right for the zeros. The factors of a product of matrices are not watched at all.

**What was tried.** No fix. Watching a factor that is off in fewer samples would reach more ordinary models, and so widen [L72](L72-many-rare-flags-mark-most-results.md).

**Test.** `test_a_factor_that_is_lost_in_a_minority_of_the_samples_is_reported` and `test_a_factor_that_is_lost_in_a_product_of_matrices_is_reported` were expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
