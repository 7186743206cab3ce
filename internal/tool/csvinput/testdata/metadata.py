"""Writes the Parquet files whose columns alone would mislead. It needs pandas, pyarrow, fastparquet and polars."""

import numpy as np
import pandas as pd
import polars
import pyarrow.parquet as pq

frame = pd.DataFrame({"amount": [10, 20, 30], "days": pd.to_timedelta([2, 7, 45], "D")}, index=pd.RangeIndex(1, 6, 2, name="id"))
frame.assign(month=pd.period_range("2027-01", periods=3, freq="M")).to_parquet("range.parquet")
frame.to_parquet("range-fastparquet.parquet", engine="fastparquet")
pq.write_table(pq.read_table("range.parquet").slice(1), "range-cut.parquet")
polars.from_pandas(frame).write_parquet("duration-polars.parquet")
polars.DataFrame({"id": [2.0**53 - 1, 2.0**53], "amount": [10, 20]}).write_parquet("double-ids.parquet")
polars.DataFrame({"id": np.float32([2**24 - 1, 2**24]), "amount": [10, 20]}).write_parquet("float-ids.parquet")
polars.DataFrame({"text": ["9.500", "980"]}).write_parquet("sheet.parquet")
polars.DataFrame({"who": ["A", "B", "C", "Total"], "amount": [15, 25, 35, 75]}).write_parquet("totals.parquet")
frame.attrs["limit"] = float("nan")
frame[["amount"]].assign(ID=["a", "b", "c"]).to_parquet("range-and-column.parquet")
frame[["amount"]].rename_axis("claim").to_parquet("range-spare.parquet")
pq.write_table(pq.read_table("range.parquet").take([2, 1, 0]), "range-sorted.parquet")
