# VC2: a NaN in the metadata refused a file

An independent test of the fixes to tables found it.

**How it showed.** A frame with a NaN in its `attrs`, or as a column's name, could not be read. No release had this.

**Cause.** Python writes a bare `NaN`, and CL1's fix parsed all of the metadata.

**Fix.** Only `index_columns` is parsed.

**Test.** `TestAParquetFileMeansWhatItsMetadataSays`.

**Cost.** None.
