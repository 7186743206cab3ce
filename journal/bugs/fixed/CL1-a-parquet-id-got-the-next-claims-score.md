# CL1: a Parquet ID got the next claim's score

An independent test of the clients found it.

**How it showed.** pandas saved a frame with the IDs 1, 2 and 3 as its index. `submit --job` scored them as 0, 1 and 2.

**Cause.** pandas keeps evenly spaced integers only in the file's metadata, as a range. We saw no column `id`.

**Fix.** A named range is a column like any other. If a program has copied the metadata to a table with other rows, the file is refused. We kept the default IDs, since a job that 0.2.0 began must resume under them.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays`.

**Cost.** None.
