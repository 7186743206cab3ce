# IM11: A constant after a product was rounded away

**Who found it.** An independent test of quantized files.

**How it showed.** With weights of ±0.5 on flags, a bias of 0.24 was proved as 0.

**Cause.** A float after a product was always rounded to the product's unit. ONNX Runtime does that only where it fuses the nodes.

**Fix.** A file is refused if that rounding moves the result by over one code of a byte, since its meaning then depends on what is fused.

**Test.** `TestAFileWithAnotherMeaningInONNXRuntimeIsRefused`.

**Cost.** Such a file must quantize its bias, or go through `prepare`.
