# L40: a rule before a softmax was taken for a mask

What is left of this bug is A153.

**How it showed.** An independent tester prepared `Softmax(network(x) + 10000 * flag)`. A flagged claim got a verified score in which the flag played no part, with no mark. Penalties of 1, 2 and 2 times −10,000 gave each class a third.

**Cause.** Any integer times 5,000 or more was taken for an attention mask, which either hides a score or leaves it as it is. Nothing checked that the request did only that. A row that was hidden entirely became uniform, which it is in the model only if its constants are equal and swallow the scores.

**Fix.** A masked softmax has guards, and a result is marked unless each holds: the integer raises no score, it hides none twice, and each row shows some score. An integer that also moves the scores that it shows is no mask, nor is a constant that a later gain makes small.

Ordinary requests break the last two where a causal mask meets padding. At first every guard that some samples broke was left out, if their outputs were right all the same.
That was not enough: [A153's page](A153-a-hidden-row-was-taken-for-uniform.md) says what replaced it.

**Test.** `test_a_huge_constant_that_raises_a_score_is_not_dropped_as_a_mask`, `test_a_row_that_a_mask_hides_entirely_is_right_or_reported`, `test_a_constant_that_is_scaled_down_afterwards_is_no_mask` and `test_rows_that_are_hidden_entirely_are_not_reported_if_the_samples_show_no_harm`.

**Cost.** Each masked softmax has up to three more watched tensors, of its mask's size. Such files must be prepared again. A hidden row is marked if no sample has one, though its score may be right.
