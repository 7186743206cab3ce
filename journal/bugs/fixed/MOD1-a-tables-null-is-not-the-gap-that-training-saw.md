# MOD1. A table's null was not the gap that training saw

**Found by** an independent test of fitted models.

**How it showed.** An imputer and an encoder were trained on gaps that are `None`. Each null of a Parquet or CSV file got 0.289 for the model's 0.719.

**Cause.** Training's gap was looked for after the imputer, which fills only NaN.

**Fix.** Each lookup of strings has a place for `None` and one for NaN. The encoders' categories tell which of those training saw, and only when all steps have been read does `sliceproof:missing` get its place. If training saw both and the model tells them apart, a null is refused or marked.
An imputer by `most_frequent` leaves no trace of the NaN that it filled, so there a null is `None` if training had that.

**Test.** `test_a_tables_null_is_the_gap_that_training_saw` and `test_a_null_has_no_score_if_training_saw_both_gaps` in `test_fitted_closed.py`. Both fail with 0.3.0's package.
