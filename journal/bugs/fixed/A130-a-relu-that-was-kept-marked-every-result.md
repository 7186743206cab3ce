# A130: a file from quantize_static that kept its Relu had every result marked

**How it showed.** An independent tester quantized with `QDQKeepRemovableActivations`. All 400 calibration samples were marked as saturated, though every score was ONNX Runtime's. The narrowing of [A44](A44-a-calibrated-file-clamped-in-silence.md) caused it.

**Cause.** With that option the range before a `Relu` still ends at 0, but nothing is folded away. So the importer watched a clamp that only did the `Relu`'s work.

**Fix.** The lower end of a value is not watched if nothing reads the value but a `Relu`, or a `Clip` at 0 or above. The nodes say so, and no guess is needed. With any other reader the clamp is still marked.

**Test.** `test_a_clamp_at_zero_is_not_marked_if_a_relu_that_was_kept_does_the_same`.

**Cost.** A file with a `Relu` between two quantizations can have another commitment.
