# IM5: a Parquet ID got other digits

An independent test of the clients found it.

**How it showed.** DuckDB wrote long IDs as doubles, and 20270109000000001 was scored as 20270109000000000.

**Cause.** Any float was spelled as an ID.

**Fix.** An ID is refused from 2^53 in a double, and from 2^24 in a float. Data frames have the same rule.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays`, and `test_labels.py`.

**Cost.** None.
