# TL4: Parquet skipped the checks of tables

A later independent test of the clients found it.

**How it showed.** Texts such as `9.500` were read as 9.5 in spite of `--decimal`, a row of totals was scored, and pandas' index became a value.

**Cause.** Parquet was taken to have none of these.

**Fix.** Its texts and its sums pass the checks of a CSV file. Spare columns are still not read, so a label there is not seen. The names that pandas gives an unnamed index are never taken in order.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays` and `TestNoIDIsDroppedAndNoIndexIsAValue`.

**Cost.** None.
