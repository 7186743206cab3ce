# FM11: a row of xarray went by position

An independent test of the clients' fixes found it. It is also in 0.2.0.

**How it showed.** A list of rows had their columns' names in a coordinate that was not the index. They scored 100 and 100, for 1 and 102.

**Cause.** `to_pandas` keeps only the index, and a row with no names goes by position.

**Fix.** If a claim's last dimension has a coordinate of strings, that becomes its index. Names that are not the model's are then refused.

**Test.** `test_a_row_of_xarray_goes_by_any_coordinate_that_names_its_values`, in `make check-frames`.
