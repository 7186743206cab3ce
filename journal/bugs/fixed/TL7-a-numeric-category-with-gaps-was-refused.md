# TL7: A numeric category with gaps was refused

**Who found it.** An independent test of the clients.

**How it showed.** A column of codes had NaN in training, under a `TargetEncoder`. `prepare` refused the model, and advised `prepare`.

**Cause.** The NaN key went to the card, which is JSON.

**Fix.** A NaN is tested for apart, and the card looks up a known key in its place. Trees alone scored it rightly, and listed it as unknown. Package `receipt` now sees that their card tests for it, so no commitment changes. Before opset 4 of `ai.onnx.ml` a NaN equals no key, and is still listed.

**Test.** `test_a_gap_may_be_a_category_of_an_input` and `test_trees_list_a_missing_number_only_if_its_encoder_lacks_it`.

**Cost.** None.
