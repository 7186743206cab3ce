# GM4. A fused normalization gave other labels, with no mark

An independent test of the last fixes to `prepare` and the clients found it. It was in 0.2.0 too.

**How it showed.** `MatMul` with no bias was followed by `BatchNormalization`, on GM3's data. 12 of 4,000 labels differed from those of ONNX Runtime with its defaults, and none with fusion off.

**Cause.** ONNX Runtime seems to fold the normalization into the weights. `prepare` adds the layer in the order of the unfused graph, and so gives it no error. It foresees only a single gain being folded.

**The cure, in 0.3.0.** As GM3's. ONNX Runtime can't fuse the prepared file's nodes. See `test_a_layer_with_no_bias_that_onnx_runtime_fuses`. [The journal](../../prepare-without-guards.md) has the figures.
