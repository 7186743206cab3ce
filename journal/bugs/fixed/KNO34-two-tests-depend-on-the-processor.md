# KNO34. Two tests of `prepare` depended on the processor

**Found by** an independent run of `make test` from a fresh clone, on a Xeon with AVX-512.

**How it showed.** `test_a_large_share_is_refused_once` got no refusal, and in `test_trees_after_four_projections` 1.17% of the results were disputed, against a limit of 1%.
Both failed with OpenBLAS's kernel for SkylakeX, and passed with those for Haswell and Sandybridge.

**Cause.** The tests were wrong. Each fitted a PCA whose components are arbitrary, so that the processor's rounding chose the model.

- The first took components of one-hot columns that have no variance. Whether rounding decided over a quarter of the answers depended on those components and on the bins' edges.
- The second took a PCA of whitened columns, of which any rotation is a solution. Its judge rounded after each product, while the proof adds the next mean first, as the reference says.
  So some rows on a split matched neither of the judge's two runs: from 0 to 10 of 600, over eight seeds and two kernels. The test had passed by its seed.

**Fix.** The first test's model is now a sum of large terms that cancel, which float32 gets wrong in any order. The second draws its weights, and computes the reference's roundings itself, with no BLAS.
It holds every row to that result, where it excused 1%. No limit was raised.

**Test.** Both pass on six seeds with each of the three kernels.
