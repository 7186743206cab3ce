# GM4. A fused normalization gave other labels, with no mark

An independent test of the last fixes to `prepare` and the clients found it. **It is open**, and is in 0.2.0 too. No fix has been tried, and it has no test.

**How it showed.** `MatMul` with no bias was followed by `BatchNormalization`, on GM3's data. 12 of 4,000 labels differed from those of ONNX Runtime with its defaults, and none with fusion off.

**Cause.** ONNX Runtime seems to fold the normalization into the weights. `prepare` adds the layer in the order of the unfused graph, and so gives it no error. It foresees only a single gain being folded.
