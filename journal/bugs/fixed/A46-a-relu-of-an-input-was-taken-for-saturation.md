# A46: what a model's own Relu cut off an input was reported as saturated

**How it showed.** An independent review prepared a model that takes a `Relu` of a `Concat` with an input in it. Every request with a negative value there was marked as saturated, though its score was right.

**Cause.** The importer took all the clamps before an input's `QuantizeLinear` for the range of its reading, and a reading reports whatever lies beyond its range.

**Fix.** Only the last limit on each side is the range. An earlier one is the model's own, and stays in the card as a stage.

**Test.** `test_a_relu_of_an_input_beside_an_activation_does_not_saturate` and `test_an_input_that_the_model_clamps_does_not_saturate`.

**Cost.** Such a model's card has one more stage, and so another commitment.
