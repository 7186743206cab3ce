# WC7: frames of one row lost their IDs

An independent test of the fixes to the clients found it.

**How it showed.** A list of such frames, with an index named `id`, got the IDs 0 to 3.

**Cause.** The list was asked for its index, and not its rows.

**Fix.** Their indexes are joined. The rows of `itertuples` don't have their index's name, so they still need `ids=`.

**Test.** `test_an_index_named_id_gives_the_ids_of_single_columns_too`.

**Cost.** None.
