# CL2: a Parquet duration was scored in microseconds

An independent test of the clients found it.

**How it showed.** Two days were scored as 172,800,000,000, and a pandas period as its ordinal.

**Cause.** Arrow stores both as plain integers, and names their types only in the metadata `ARROW:schema`.

**Fix.** A needed column that is a duration or an extension type is refused. The schema is read with the FlatBuffers library. Arrow's own reader would have brought in some forty packages for two fields.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays`.

**Cost.** One more dependency.
