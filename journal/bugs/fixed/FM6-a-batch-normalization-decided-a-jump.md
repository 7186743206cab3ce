# FM6. A batch normalization decided a jump

**Found by** an independent test of the first fix of [ZM2](ZM2-trees-after-two-projections.md).

**How it showed.** With years, 27 of 120 requests beside a threshold were wrong, with no mark.

**Cause.** It was taken for exact, but spelled (x − mean)·g + b, where ONNX Runtime has x·g + (b − mean·g).

**Fix.** It has ONNX Runtime's roundings.

**Test.** `test_a_batch_normalization`.

**Cost.** None.
