"""Writes the Parquet files that have a categorical column, and one of float16. It needs pandas, pyarrow, fastparquet and polars."""

import numpy as np
import pandas as pd
import polars
import pyarrow as pa
import pyarrow.parquet as pq

zones = [7, 9, 7]
frame = pd.DataFrame({"id": pd.Categorical([1, 2, 3]), "zone": pd.Categorical(zones), "plain": zones})
frame.to_parquet("category-pandas.parquet")
frame.to_parquet("category-fastparquet.parquet", engine="fastparquet")
pq.write_table(pq.read_table("category-pandas.parquet"), "category-copied.parquet")
pq.write_table(pa.table({"id": [1, 2, 3], "zone": pa.array(zones).dictionary_encode(), "plain": zones}), "category-arrow.parquet")
for name, datatype in ("enum", polars.Enum(["7", "9"])), ("polars", polars.Categorical):
    zone = polars.Series(map(str, zones), dtype=datatype)
    polars.DataFrame({"id": [1, 2, 3], "zone": zone, "plain": zones}).write_parquet(f"category-{name}.parquet")
halves = pa.array(np.float16([-12.5, 0.1, 0, 2048]), mask=np.array([False, False, True, False]))
pq.write_table(pa.table({"ratio": halves}), "halves.parquet")
pq.write_table(pa.table({"id": halves[3:], "ratio": halves[:1]}), "half-ids.parquet")
