# GM5. The first of xarray's coordinates won

An independent test of the last fixes to `prepare` and the clients found it.

**How it showed.** Rows with a coordinate of units before that of the names were refused, for lack of the model's columns. Of two coordinates that both had the model's names, the first was used in silence.

**Cause.** FM11's fix took the first coordinate of strings.

**Fix.** With several, and none of them the index, the rows are refused, and the message says how to choose.

**Test.** `test_a_row_of_xarray_with_two_sets_of_names_is_refused`, in `make check-frames`.

**Cost.** 0.2.0 took such rows by position.
