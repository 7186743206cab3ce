# Class 0 had a loss of 0

**How it showed.** A prepared `SoftmaxCrossEntropyLoss` with no `ignore_index` gave 0 for the label 0, with no mark. `prepare` noticed only if a sample that it tried had that label. PyTorch always writes the attribute.

**Cause.** `prepare` expands the operators that ONNX defines as functions. For an attribute that was left out and has no default it passed on an empty one, which was read as 0.

**Fix.** `Node.definition` leaves such an attribute out.

**Test.** `test_a_texts_cross_entropy` in `python/tests/test_precision.py`.
