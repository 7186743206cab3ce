# IM3: a list of Series was read by position

An independent test of the clients found it.

**How it showed.** Rows from `iterrows` had their values in another order than the model's, and got wrong scores.

**Cause.** Only an object with `columns` was matched by name. NumPy dropped any other labels.

**Fix.** A list of Series, dictionaries, named tuples or frames of one row is read as a frame. The rows' labels were dropped in the same way, so inputs or `ids` that have one index in two orders are now refused. A list of matrices, one for each claim, still goes by position.

**Test.** `test_labelled_rows_go_by_name` and `test_rows_in_different_orders_are_refused`.

**Cost.** None.
