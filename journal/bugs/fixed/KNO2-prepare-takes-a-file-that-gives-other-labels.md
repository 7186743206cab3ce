# KNO2. `prepare` took a file that gives other labels

**Found by** an independent reading of the known issues.

**How it showed.** K-means with a year as a column gave other labels than both `predict` and ONNX Runtime, unmarked: 109 of 2,000 with two samples, and 33 with 500. The guide promises no file beyond 1%.

**Cause.** The comparison excused a quarter of the samples, and any ten. Two samples can't show a share at all.

**Fix.** [The one comparison](../../one-comparison.md) holds the share to `tolerance=`, on the samples and on up to 1,000 mixes of them. Both exported files are now refused. A fitted K-means, and fitted neighbours, measure each distance directly, and mark a near tie.

**Test.** `test_two_samples_show_that_rounding_decides_too_many_labels` in `test_comparison.py`, and `test_so_is_a_tie_of_neighbours_or_of_clusters` in `test_fitted_closed.py`. Both fail with 0.3.0's package.

**Cost.** Exported pipelines of small whole numbers with a jump after a sum, whose answers differ from ONNX Runtime's on 1 to 10% of requests, now need a `tolerance=` or the fitted model.
