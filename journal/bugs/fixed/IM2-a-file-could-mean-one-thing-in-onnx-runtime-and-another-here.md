# IM2: A file could mean one thing in ONNX Runtime and another here

**Who found it.** An independent test of quantized files.

**How it showed.** Four small files were proved at one end of their range, and ONNX Runtime gave the other.

**Cause.** Its `QLinearAdd` and `QLinearMul` convert to int32 before they clamp. Its optimizer merges two roundings in a row, and rounds a float bias to an int32.

**Fix.** All four are refused (`doubts.go`). The random files of the hostile test still have tame scales, and are still run with those two optimizers off.

**Test.** `TestAFileWithAnotherMeaningInONNXRuntimeIsRefused`.

**Cost.** A file from `quantize_static` with `QuantizeBias` off is refused if a unit's weights have decayed.
