# L43: saturated sigmoids, empty sequences and SOFTMAX_ZERO differed from ONNX Runtime

**How it showed.** An independent tester found three prepared models with a clean report and an unmarked difference.

| Case | Cause | Fix |
|---|---|---|
| `ArgMax(Sigmoid(z))` gave the greater logit where two sigmoids are both 1, and ONNX Runtime gives the first | The `Sigmoid` was skipped, so its ties were not watched | Logits beyond ±8 are drawn together about as a `Sigmoid` draws them, so the usual watch of near ties marks them. The two logits of a binary classifier stay as they are |
| A recurrent layer with a length of 0 ended in its first state, and in ONNX Runtime it ends in 0 | No step ran | The last state is multiplied by whether the length is positive |
| `SOFTMAX_ZERO` gave some probability to a score of 0 | It was taken for `SOFTMAX` | It is refused. skl2onnx doesn't write it, and trees have their own importer, which follows it |

**Test.** `test_a_tie_of_sigmoids_that_have_saturated_is_reported`, `test_an_empty_sequence_ends_as_in_onnx_runtime` and `test_a_softmax_that_leaves_out_scores_of_zero_is_refused`.

**Cost.** The tester's confident classifier now marks 216 of 4,000 results, of which 5 had differed.
