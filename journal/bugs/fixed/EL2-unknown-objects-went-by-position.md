# EL2: unknown objects went by position

An independent test of the clients saw it in xarray. IM3, UL7, YL3, NL1 and EL1 were the same bug in other types.

**How it showed.** A `DataArray` with the columns `days` and `amount` scored 100 in place of 3, with no warning. So did a claim of several labelled rows, whatever the order of its columns.

**Cause.** We listed the types that have labels, and gave all others to NumPy. Each new library was a new wrong score.

**Fix.** The list is now of the types that have none. `_objects.py` reads every object of a caller, for `prepare` too, and at every depth. What is not on the list is read by name, or refused. A claim of several labelled rows needs `columns_in_order=True`, as any frame does whose names can't be matched.
Narwhals and xarray are unwrapped. `from_arrow`, `own_frame`, `_unmasked` and their helpers are gone.

Refusing all but NumPy and pandas would have been shorter, but tensors of PyTorch and frames of Polars worked, and are ordinary. Depending on Narwhals would not have helped, since it loses Arrow's nulls (EL3), and knows no rows.

**Test.** `test_only_the_listed_types_go_by_position` and `test_only_the_user_can_say_that_a_matrix_is_in_order`. `make check-frames` runs the real pyarrow, Polars and xarray.

**Cost.** An array of a library that is not listed needs `numpy.asarray`. A list of 100,000 dictionaries takes 3 s to read, in place of 0.4.
