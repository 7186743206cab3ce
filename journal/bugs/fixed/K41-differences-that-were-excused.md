# K41: differences from ONNX Runtime that the documents excused

**How it showed.** The documents listed cases in which results differ from ONNX Runtime's. The first was worse than they said: a `Gemm`, or a `MatMul` and an `Add`, with an int32 bias of another scale gave 11 where
ONNX Runtime gives 3 by default. So an author could have had one function approved and another proved.

**Cause.** ONNX Runtime's fused kernel ignores such a bias's scale and zero point, and its plain ones don't. A cast of a float of 2^63 depends on the processor. An int64 after trees didn't wrap. A normalization with an
epsilon of 0 gave 0 for NaN.

**Fix.** A file is refused if its bias has those two meanings, if an integer after its trees could overflow, or if its epsilon is 0. A request with such a float is refused by a network. `prepare` writes an epsilon of 10^-30, because a norm that is spelled out
with a lower limit looks to it like one of 0. So a prepared model gives 0 where its original gave NaN. That result is now marked as saturated (A34).

An independent review added one more: in a model with trees, `Pow` of 1 and NaN is now 1, so a model whose exponent is not a constant gets another commitment. It also found that the check of an int64 had relatives, which are A35.

Ties stay as they are. ONNX Runtime breaks them by the order of its float32 sums, which depends on its threads and on what it fuses, so it has no one answer to follow. A request's −0 is still 0.

**Test.** `TestAnIntegerBiasMustBeInItsProductsUnits`, `TestARequestThatNoInt64HoldsIsRefused`, `TestWhatFollowsTreesIsComputedOrRefused`, `TestAnyPowerOfOneIsOne` and `TestANormalizationThatCanDivideByZeroIsRefused`.

**Cost.** The QDQ file that `quantize_static` writes for a `Gemm` with a `beta`, or for two layers that share a bias, is refused. Its QOperator file is still taken.
