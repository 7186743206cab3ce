# UL3: single columns lost their IDs

A second independent test of the clients found it.

**How it showed.** Frames of one column had an index named `id`. The claims got the IDs 0 to 3, so the ID 1 had another claim's score.

**Cause.** Only what counted as a table was asked for its index.

**Fix.** Every input is.

**Test.** `test_an_index_named_id_gives_the_ids_of_single_columns_too`.

**Cost.** None.
