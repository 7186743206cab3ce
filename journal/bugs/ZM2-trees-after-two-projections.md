# ZM2. Trees after two projections can be wrong with no mark

**Found by** an independent test of the fixes to `prepare` and the importer. It is still open, and no fix has been tried.

**How it showed.** With `TruncatedSVD`, PCA and a forest on counts, 35 to 46 of 800 scores differed from ONNX Runtime's, by up to 8.8% of their range. 0.2.0 was wrong too.

**Likely cause.** `_last_layers` in `ties.py` gives the earlier layer neither ONNX Runtime's order of terms nor a bound.

**Test.** `test_trees_after_two_projections_are_right_or_marked` is expected to fail.
