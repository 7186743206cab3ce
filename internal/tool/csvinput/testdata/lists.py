"""Writes the Parquet files whose columns are lists. It needs pyarrow, polars and duckdb."""

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq

table = pa.table(
    {
        "id": ["a", "b"],
        "tokens": [[101, 7, 102], [5]],
        "billed": [[1.5, None, 3.0], [1234.0]],
        "pairs": [[[1.0, 2.0], [3.0, 4.0], [5.0, 6.0]], [[7.0, 8.0]]],
        "codes": [["x", 'a,"b', "]"], ["y"]],
        "empty": [[1.0], []],
        "absent": [[1.0], None],
        "uneven": [[[1.0, 2.0]], [[1.0], [2.0, 3.0, 4.0]]],
    }
)
pq.write_table(table, "lists-arrow.parquet")
polars.DataFrame(table).write_parquet("lists-polars.parquet")
duckdb.sql("COPY (FROM 'lists-arrow.parquet') TO 'lists-duckdb.parquet'")
