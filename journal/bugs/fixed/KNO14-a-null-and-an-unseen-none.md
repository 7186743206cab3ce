# KNO14. A null takes the gap of training, where `predict` may see an unseen `None`

**Found by** an independent reading of the known issues.

**How it showed.** The reference admitted two things. A table's null takes training's gap, though `predict` of an Arrow or Polars table would see `None`. And for an exported encoder the text `nan` is a gap.

**Cause.** The first is what the reference promises, and marking it would mark every ordinary null. It was wrong where training's gap was misjudged, or where training had both kinds. The second is the exported file's own meaning: ONNX Runtime gives that text the same score.

**Fix.** See [MOD1](MOD1-a-tables-null-is-not-the-gap-that-training-saw.md). A `None` or a NaN from Python that training never saw gets `predict`'s own answer, and is still not marked as unknown. A fitted model, unlike its export, takes `nan` for a word.

**Test.** MOD1's two tests, and `test_no_ordinary_string_is_a_gap` in `test_fitted.py`.
