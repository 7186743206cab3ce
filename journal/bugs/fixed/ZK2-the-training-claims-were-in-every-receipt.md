# ZK2: The training claims were in every receipt

**Who found it.** An independent test of proofs and receipts.

**How it showed.** `prepare(bits="auto")` put 40 of a nearest-neighbour model's 40 training rows into the card. A Poisson regression showed its intercept.

**Cause.** Each (x − row)² is a function of one input, which a quantized file leaves to the card. The intercept followed a `Reshape`, so it was not seen as the layer's bias.

**Fix.** The importer refuses a card with over two such points ([ZK1](ZK1-a-network-before-trees-was-in-every-receipt.md)). `prepare` imports every file that it writes, so it refuses the model, and advises floats. A bias now joins its layer through a rearrangement. One batch normalization of an input counts as a scaler, and may still be shown.

**Test.** `test_training_rows_are_not_quantized_into_the_card` and `test_quantized_exports` in `test_secrecy.py`.

**Cost.** Those models can't be quantized.
