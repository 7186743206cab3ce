# UL7: labelled rows in a deque went by position

A second independent test of the clients found it.

**How it showed.** Rows of pandas in a deque, and a struct of Polars, were scored with their columns swapped.

**Cause.** Only lists and tuples were searched for labels.

**Fix.** Any collection that is no array is. The index that `itertuples` puts first is no value, and a NumPy duration among objects is refused.

**Test.** `test_labelled_rows_go_by_name_in_any_container` and `test_a_duration_among_objects_is_refused`. Polars is not among the tests' packages.

**Cost.** None.
