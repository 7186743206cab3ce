# IM12: Three functions gave the least code where ONNX Runtime has a number

**Who found it.** An independent test of quantized files.

**How it showed.** `ThresholdedRelu(Log(0))`, `Sin` of 2 × 10^20 and `Pow(Log(0), 0.5)` were each proved as the least code.

**Cause.** Our functions gave NaN for those arguments.

**Fix.** A file is refused if one of its tables meets such an argument. Mending the functions would have given those files new commitments under the same version of the importer.

**Test.** `TestAFileWithAnotherMeaningInONNXRuntimeIsRefused`.

**Cost.** Such a file must clip the function's input.
