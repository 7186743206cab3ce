# WC4: A forest after PCA marked most claims

**Who found it.** An independent test of the fixes to models. No release had it.

**How it showed.** 413 of 500 results were marked, though 498 were right.

**Cause.** MS5's fix gave every column of a layer the error of the largest.

**Fix.** Each column of a small layer now has its own. That still marked 127, since a deep forest has thresholds everywhere. So a layer before trees gets no bounds, as for [trees alone](../../../docs/reference/trees.md#where-onnx-runtime-differs). Two of the 500 take another branch than in ONNX Runtime, as they did in 0.2.0. [KN35](KN35-a-quantized-file-differs-from-onnx-runtime.md#trees-after-pca) has since mended that.

**Test.** `test_a_forest_after_pca_marks_no_ordinary_claim` and `test_a_small_column_of_a_layer_has_an_error_of_its_own`.

**Cost.** A last layer of up to 65,536 weights is held twice.
