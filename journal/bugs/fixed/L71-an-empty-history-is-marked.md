# L71: an empty history is marked though its score is right

It came with the fix for [A153](A153-a-hidden-row-was-taken-for-uniform.md).

**How it showed.** An independent tester prepared attention over a history, with a mask of −10,000. Most claims had no history, and 85 of 150 samples were marked. `prepare` warned of that.

**Cause.** Such a row has only the padding's id, so its scores are equal and it is uniform. `prepare` accepts only scores that float32 has lost. Its trial of other weights fails too, since another mix of equal vectors rounds otherwise.

**What was tried.** No fix. A mask of −1e9, a `Where`, or a padding vector of 0 avoids it.

**Test.** `test_a_hidden_row_of_equal_scores_is_not_reported` was expected to fail.

**What ended it.** `prepare` now quantizes nothing by default, and that test passes with no result marked. Tests of the estimated marks went with the marks. See [Preparing in floats](../../prepare-in-floats.md).
