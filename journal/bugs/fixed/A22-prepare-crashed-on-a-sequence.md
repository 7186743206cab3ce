# A22: `prepare` raised `AttributeError` on a graph with `SequenceMap`

**How it showed.** An independent review gave it a tabular network that PyTorch had exported.

**Cause.** To expand an operator that ONNX defines by others, `prepare` asked for the shape of each input, and a sequence has none.

**Fix.** Such a node is refused by name, like any other that `prepare` doesn't know.

**Test.** `test_a_sequence_is_refused_where_a_tensor_is_needed`.

**Cost.** None.
