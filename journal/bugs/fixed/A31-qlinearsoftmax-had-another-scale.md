# A31: QLinearSoftmax had another scale than in ONNX Runtime

**How it showed.** With an output scale of 1/255, a certain class had the code 255, and ONNX Runtime gives 254. `quantize_static` writes 1/256, at which the two agree.

**Cause.** ONNX Runtime's kernel multiplies by the whole part of the scale's reciprocal, and we divided by the scale. That kernel is the operator's only definition.

**Fix.** We do as it does, and refuse a scale over 1 or under 2^-16.

**Test.** `TestQLinearSoftmaxRoundsItsScaleAsONNXRuntimeDoes`.

**Cost.** None for the files of `quantize_static`.
