"""The cases of test/tables, which Go's reader runs too, as columns of each library.

Run as a program, with the packages of make check-frames, it saves them as the files that Go reads.
"""

import datetime
import json
import unittest
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from sliceproof._inputs import check_inputs

FOLDER = Path(__file__).resolve().parents[2] / "test/tables/testdata"
_FILE = json.loads((FOLDER / "cases.json").read_bytes())
CASES: list[dict[str, Any]] = _FILE["cases"]

_OBJECTS = {
    "float32": float, "float64": float, "decimal": Decimal, "date": datetime.date.fromisoformat, "time": datetime.datetime.fromisoformat,
    "duration": lambda days: datetime.timedelta(days=days),
}  # fmt: skip
_DTYPES = {
    "float32": "float32", "float64": "float64", "int64": "Int64", "uint8": "uint8", "bool": "boolean", "string": "str",
    "time": "datetime64[ns]", "duration": "timedelta64[ns]",
}  # fmt: skip


def _split(datatype: str) -> tuple[str, str]:
    outer, _, inner = datatype.partition("<")
    return outer, inner[:-1]


def _object(datatype: str, value: Any) -> Any:
    outer, inner = _split(datatype)
    if value is None:
        return None
    if outer == "list":
        return [_object(inner, item) for item in value]
    if outer == "struct":
        return {"cents": _object(inner, value)}
    return _object(inner, value) if inner else _OBJECTS.get(outer, lambda same: same)(value)


def of_pandas(datatype: str, values: list[Any]) -> pd.Series:
    """A list is an array of its items' type, as read_parquet gives it."""
    outer, inner = _split(datatype)
    if outer == "category":
        return pd.Series(values, dtype="category")
    if outer == "list":
        lists = [None if items is None else of_pandas(inner, items) for items in values]
        arrays = [None if items is None else items.array if items.dtype == "category" else items.to_numpy() for items in lists]
        return pd.Series(np.fromiter(arrays, object))
    return pd.Series([_object(datatype, value) for value in values], dtype=_DTYPES.get(outer, object))


def of_arrow(datatype: str, values: list[Any]) -> Any:
    import pyarrow as pa

    def type_of(name: str) -> Any:
        outer, inner = _split(name)
        nested = {"list": pa.list_, "struct": lambda field: pa.struct({"cents": field}), "category": lambda items: pa.dictionary(pa.int32(), items)}
        named = {"decimal": pa.decimal128(9, 3), "date": pa.date32(), "time": pa.timestamp("ns"), "duration": pa.duration("ns")}
        return nested[outer](type_of(inner)) if inner else named.get(outer) or pa.type_for_alias(outer)

    return pa.array([_object(datatype, value) for value in values], type_of(datatype))


def check(test: unittest.TestCase, case: dict[str, Any], library: str, frame: Any) -> None:
    """Holds a frame with the case's column to what the case wants, given whole and given as one input."""
    name = case["name"]
    if library in case.get("lost", []):
        return
    for inputs in frame, {name: frame}, {name: frame[name]}:
        with test.subTest(name, library=library, inputs=inputs):
            try:
                rows = check_inputs(inputs, [{"name": name} | _FILE["inputs"][case["input"]]])[0][name]
            except (TypeError, ValueError):
                if "want" in case:
                    raise
                continue
            if "want" not in case:  # so the program must refuse its shape
                shape = _FILE["inputs"][case["input"]]["shape"]
                test.assertFalse(all(row.ndim == len(shape) and all(size in (own, -1) for own, size in zip(row.shape, shape, strict=True)) for row in rows), rows)
                continue
            for row, want in zip(rows, case["want"], strict=True):
                np.testing.assert_array_equal(row.ravel(), np.array(want, row.dtype))


def save() -> None:
    import duckdb
    import polars
    import pyarrow as pa
    import pyarrow.parquet as pq

    def write(name: str, table: Any, frame: pd.DataFrame, as_text: list[str]) -> None:
        pq.write_table(table, FOLDER / f"{name}-arrow.parquet")
        frame.to_parquet(FOLDER / f"{name}-pandas.parquet", index=False)
        frame[as_text].to_csv(FOLDER / f"{name}-pandas.csv", index=False)
        polars.DataFrame(table).write_parquet(FOLDER / f"{name}-polars.parquet")
        polars.DataFrame(table.select(as_text)).write_csv(FOLDER / f"{name}-polars.csv")
        duckdb.from_arrow(table).write_parquet(str(FOLDER / f"{name}-duckdb.parquet"))
        duckdb.from_arrow(table.select(as_text)).write_csv(str(FOLDER / f"{name}-duckdb.csv"))

    table = pa.table({"id": ["a", "b"]} | {case["name"]: of_arrow(case["type"], case["values"]) for case in CASES})
    frame = pd.DataFrame({"id": ["a", "b"]} | {case["name"]: of_pandas(case["type"], case["values"]) for case in CASES if "pandas" not in case.get("lost", [])})
    write("cases", table, frame, ["id", *(case["name"] for case in CASES if case.get("csv"))])
    write("claims", pa.table(claims()), claims(), list(claims()))


def claims() -> pd.DataFrame:
    """Returns the table that test/tables sends by every way in. The last claim has a category that its model doesn't know."""
    return pd.DataFrame({
        "id": ["c1", "c2", "c3", "c4"], "amount": [1250.5, np.nan, 0.1, 80], "days": pd.array([3, 40, None, 1], "Int64"), "urgent": [True, False, True, False],
        "make": ["Audi", None, "Ford", "AUDI"], "note": ["two\r\nlines", None, "São Paulo", "NA"], "day": [datetime.date(2027, 1, day) for day in range(1, 5)],
    })  # fmt: skip


if __name__ == "__main__":
    save()
