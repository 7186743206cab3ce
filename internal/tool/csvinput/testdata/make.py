"""Writes the Parquet files of this folder. It needs pandas, pyarrow, polars and duckdb."""

import datetime
from decimal import Decimal

import duckdb
import pandas as pd
import polars

frame = pd.DataFrame(
    {
        "ID": [7, 8, 9],
        "tags": [[1, 2], [], None],
        "Region": pd.Categorical(["Total", "", None]),
        "amount": pd.array([0.1, None, -2], "Float32"),
        "count": pd.array([4_000_000_000, 0, 1], "UInt32"),
        "paid": [Decimal("-1234.50"), Decimal("0.01"), Decimal(0)],
        "urgent": [True, False, True],
        "day": [datetime.date(2020, 1, 2)] * 3,
    },
    index=[5, 3, 4],
)
frame.to_parquet("pandas.parquet", row_group_size=2)
polars.from_pandas(frame).write_parquet("polars.parquet")
duckdb.sql("copy (from 'pandas.parquet') to 'duckdb.parquet'")
# Its first row group has deltas, and its second a dictionary for the amounts.
duckdb.sql("""copy (
    select [i, i] tags, (4000000000 + i)::uinteger id, if(i = 1, null, if(i < 2048, 4000000000 - 1000000 * i, 3000000000))::uinteger amount from range(2100) t(i)
) to 'unsigned-duckdb.parquet' (parquet_version v2, row_group_size 2048, compression zstd)""")
