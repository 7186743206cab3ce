# EL5: DuckDB's unsigned deltas were refused

An independent test of the clients found it.

**How it showed.** A file of DuckDB's `PARQUET_VERSION V2` was refused if a page of a `UINTEGER` column began at 2^31 or more. pyarrow refuses it too, and Polars reads it. No value that we tried was misread.

**Cause.** DuckDB writes such a column's deltas as those of 64-bit integers, and the library checks a page's first value against 32 signed bits.

**Fix.** The library lets no decoder be replaced. So the file is opened again with a footer that gives those columns 64 bits, and their chunks of deltas are read from that. Changing the whole column would not do, since another row group may have a dictionary of four bytes a value.

**Test.** `TestDuckDBsDeltasOfUnsignedIntegersAreRead`.

**Cost.** 80 lines, which only DuckDB's files with such a column reach. Delete them once the library takes these pages.
