# MO9: Requests that ONNX Runtime refuses were scored

**Who found it.** An independent test of prepared models.

**How it showed.** An `LSTM` of five steps scored lengths of −1, 6 and 100. An `ArrayFeatureExtractor` gave its last row for −1.

**Cause.** Lengths had no guard, and every table counted a negative index from its end.

**Fix.** An operator can note what ONNX Runtime requires of a request. That becomes a guard, with or without `bits=`.

**Test.** `test_a_length_or_an_index_that_onnx_runtime_refuses_is_marked` in `test_misreadings.py`.

**Cost.** One or two comparisons for each such value.
