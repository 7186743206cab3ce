# FM7. A small layer lost its mark

**Found by** an independent test of the first fix of [ZM2](ZM2-trees-after-two-projections.md).

**How it showed.** About 50 of 120 requests beside a threshold were wrong, if the weights were also inputs, or after `x / 100`.

**Cause.** ONNX Runtime has one order only for weights that it packs, and it fuses a single gain into a product.

**Fix.** Such layers get errors.

**Test.** `test_weights_that_onnx_runtime_does_not_pack`.

**Cost.** Before trees, such a small layer can mark over 1% of counts.
