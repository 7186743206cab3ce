# EL4: a period was scored as its ordinal

An independent test of the clients found it.

**How it showed.** January 2027 in a table of Arrow or Polars was scored as 684. So it was in a frame of pandas with Arrow's types. Plain frames and Parquet files refused it.

**Cause.** It is an extension type, which is stored as integers.

**Fix.** As in a Parquet file, a column of an extension type is refused if it is needed. Arrow's own booleans and UUIDs are taken.

**Test.** `test_a_period_is_not_its_ordinal`, and `test_no_time_is_taken_for_a_number` in `make check-frames`.

**Cost.** None.
