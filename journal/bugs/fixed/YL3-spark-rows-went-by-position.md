# YL3: Spark's rows went by position

An independent test of the clients found it.

**How it showed.** A list of `Row(days=5, amount=3500)`, as `collect()` gives, verified as 100 in place of 3.

**Cause.** Such a row is a tuple whose names are in `__fields__`. Only `_asdict`, `keys` and `columns` were known.

**Fix.** One function gives a row's labels, and knows those too. A name that a join has repeated is refused. We then tried the rows of sqlite3, SQLAlchemy, Polars, pyarrow and NumPy's records. Only pyarrow's were misread (NL1).

**Test.** `test_rows_of_spark_go_by_name`. PySpark is not among the tests' packages, so the real one was tried by hand.

**Cost.** None.
