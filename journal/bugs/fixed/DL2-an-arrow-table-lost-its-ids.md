# DL2: a table of Arrow lost its IDs

An independent test of the clients found it.

**How it showed.** pandas saved the IDs 1 to 4 as a range. The file was read with pyarrow and given to `Client.submit`, and each ID got the next claim's score.

**Cause.** As in CL1, the range is only in the metadata, which NL1's reader dropped. The rows were numbered from 0.

**Fix.** The range is the table's index. If it gives the IDs and does not fit the rows, as after a filter, the table is refused.

**Test.** `test_a_table_of_arrow_keeps_the_ids_that_pandas_saved_as_a_range`, and `test_a_range_of_ids_survives_a_file` in `make check-frames`.

**Cost.** None. A table that pyarrow has sorted keeps its old range (VC8), and Polars drops the range as it reads the file.
