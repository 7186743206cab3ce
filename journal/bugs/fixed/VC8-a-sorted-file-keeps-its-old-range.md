# VC8. A sorted file kept its old range of IDs

**Found by** an independent test of the fixes to tables.

**How it showed.** pandas saves the IDs 101 to 103 as a range. pyarrow then sorts the rows, and copies that range unchanged. So 102 got another claim's score.

**Cause.** Nothing in the file shows the sorting. 0.3.0 read the range as pandas does, and called this [a limit](../../limits.md), since a refusal also stops a sound pipeline on the days when its IDs have no gap.

**Fix.** A range is refused where it would give the IDs or a value, in a file or a table of Arrow. The guide already said to save with `index=True`, and the refusal says so too. A range is still taken from fastparquet, which copies none, and by `salt` and `audit`, where a receipt confirms it.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays` and `test_a_table_of_arrow_gives_no_ids_that_pandas_saved_as_a_range`.

**Cost.** That refusal of sound files.
