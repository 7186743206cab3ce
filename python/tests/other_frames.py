"""Holds the package to the real pyarrow, Polars and xarray. They are installed apart, since pandas changes its ways beside pyarrow."""

import io
import tempfile
import unittest
import uuid
from pathlib import Path

import duckdb
import narwhals
import numpy as np
import onnx
import pandas as pd
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import xarray
from skl2onnx import to_onnx
from sklearn.linear_model import Ridge

import sliceproof
import table_cases
from sliceproof._labels import frame_ids
from test_frames import port, read
from test_labels import FRAME, PORTS


def tables(table: pa.Table) -> list[object]:
    """Returns one table as each library has it."""
    of_polars = polars.from_arrow(table)
    frames = [table, of_polars, of_polars.to_arrow(compat_level=polars.CompatLevel.newest()), table.to_pandas(types_mapper=pd.ArrowDtype)]
    return [*frames, *map(narwhals.from_native, frames), table.combine_chunks().to_batches()[0]]


class TestOtherFrames(unittest.TestCase):
    def test_the_cases_that_go_reads_too(self) -> None:
        for case in table_cases.CASES:
            table = pa.table({case["name"]: table_cases.of_arrow(case["type"], case["values"])})
            frames = {"arrow": table, "pandas on arrow": table.to_pandas(types_mapper=pd.ArrowDtype), "polars": polars.DataFrame(table)}
            for library, frame in (frames | {"duckdb": duckdb.from_arrow(table).to_arrow_table()}).items():
                table_cases.check(self, case, library, frame)

    def test_columns_and_ids_go_by_name(self) -> None:
        array = xarray.DataArray(FRAME.set_index("id"))
        structs = pa.array(FRAME.to_dict("records"))
        rows = [[table[i : i + 1] for i in range(3)] for table in tables(pa.table(FRAME))]
        for values in *tables(pa.table(FRAME)), *rows, array, array.expand_dims("one", 1), structs, polars.from_arrow(structs):
            with self.subTest(values):
                self.assertEqual(read(PORTS, {"x": values}), read(PORTS, FRAME))
                self.assertEqual(frame_ids({"x": values}, None, lambda: PORTS), [1, 2, 3])
        self.assertEqual(read(PORTS, {"x": list(array)}), read(PORTS, FRAME))
        self.assertEqual(read(PORTS, {"x": xarray.DataArray([[1.0, 2.0]])}), {"x": [1, 2]})
        for values in array.T, array.expand_dims({"twice": 2}, 1):
            with self.assertRaises((TypeError, ValueError)):
                read(PORTS, {"x": values})

    def test_a_row_of_xarray_goes_by_any_coordinate_that_names_its_values(self) -> None:
        names = {"name": ("feature", ["days", "amount"])}
        for coords in names, names | {"feature": [0, 1]}:
            array = xarray.DataArray(FRAME[["days", "amount"]].to_numpy(), dims=["claim", "feature"], coords=coords)
            for rows in list(array), [array[i : i + 1] for i in range(3)]:
                self.assertEqual(read(PORTS, {"x": rows}), read(PORTS, FRAME))

    def test_a_row_of_xarray_with_two_sets_of_names_is_refused(self) -> None:
        names = {"old": ("feature", ["days", "amount"]), "new": ("feature", ["amount", "days"])}
        with self.assertRaisesRegex(ValueError, "swap_dims"):
            read(PORTS, {"x": [xarray.DataArray([1.0, 2.0], dims="feature", coords=names)]})

    def test_a_range_of_ids_is_refused_since_sorting_keeps_it(self) -> None:
        table = pq.read_table(io.BytesIO(FRAME.drop(columns="id").set_axis(pd.RangeIndex(1, 4, name="id")).to_parquet()))
        for inputs in table, {"x": table}, narwhals.from_native(table), table.to_batches()[0], table.take([2, 1, 0]):
            with self.assertRaisesRegex(ValueError, "stored only as a range"):
                frame_ids(inputs, None, lambda: PORTS)
        with self.assertRaisesRegex(ValueError, "does not fit"):
            frame_ids(table.slice(1), None, lambda: PORTS)

    def test_ids_keep_their_digits(self) -> None:
        for ids in [2**60 + 1], [uuid.UUID(int=1)]:
            self.assertEqual(list(map(str, frame_ids(pa.table({"id": ids}), None, lambda: PORTS))), [str(ids[0])])

    def test_a_null_stays_missing(self) -> None:
        for value, datatype, missing in ("a", "BYTES", ""), (7.0, "FP32", np.nan), (7, "FP32", np.nan), (True, "FP32", np.nan):
            plain = pa.array([value, None])
            for column in [plain] if value is True else [plain, plain.dictionary_encode()]:
                for table in tables(pa.table({"x": column})):
                    for inputs in table, {"x": table}, {"x": table["x"]}:
                        with self.subTest(inputs):
                            np.testing.assert_equal(read([port("x", datatype, encoded=[True])], inputs), {"x": [value, missing]})

    def test_a_dictionary_of_numbers_is_refused(self) -> None:
        zones = pa.array([7, 9]).dictionary_encode()
        saved = pq.read_table(io.BytesIO(pd.DataFrame({"x": pd.Categorical([7, 9])}).to_parquet()))
        table = pa.table({"x": zones})
        frames = [table, table.to_batches()[0], table.to_pandas(types_mapper=pd.ArrowDtype), narwhals.from_native(table), saved]
        columns = [zones, table["x"], frames[2]["x"], pa.FixedSizeListArray.from_arrays(zones, 1), pa.StructArray.from_arrays([zones], ["x"])]
        for inputs in *frames, *({"x": values} for values in frames + columns), {"x": [table[:1], table[1:]]}:
            with self.subTest(inputs):
                with self.assertRaisesRegex(TypeError, "'x' is categorical"):
                    read([port("x")], inputs)
                self.assertEqual(read([port("x", encoded=[True])], inputs), {"x": [7, 9]})

    def test_the_categories_of_polars_are_only_strings(self) -> None:
        for datatype in polars.Enum(["7", "9"]), polars.Categorical:
            frame = polars.DataFrame({"x": ["7", "9"]}, {"x": datatype})
            for inputs in frame, {"x": frame}, {"x": frame["x"]}:
                self.assertEqual(read([port("x", "BYTES")], inputs), {"x": ["7", "9"]})
            with self.assertRaisesRegex(TypeError, "the model takes numbers"):
                read([port("x")], frame)

    def test_no_time_is_taken_for_a_number(self) -> None:
        for times in pd.period_range("2027-01", periods=2, freq="M"), pd.to_timedelta([1, 2], "ns"), pd.date_range("2027-01-01", periods=2):
            for table in tables(pa.table(pd.DataFrame({"x": times}))):
                for inputs in table, {"x": table}, {"x": table["x"]}, {"x": [table[:1]]}:
                    with self.subTest(inputs), self.assertRaises((TypeError, ValueError)):
                        read([port("x")], inputs)

    def test_prepare_takes_each(self) -> None:
        x = np.random.default_rng(0).normal(size=(50, 2)).astype(np.float32)
        with tempfile.TemporaryDirectory() as folder:
            original, model = Path(folder, "float.onnx"), Path(folder, "m.onnx")
            onnx.save(to_onnx(Ridge(alpha=0).fit(x, x @ [1, 10]), x[:1]), original)
            for samples in tables(pa.table({"amount": x[:, 0], "days": x[:, 1]})):
                sliceproof.prepare(original, samples, model, quiet=True)
                scores = sliceproof.run(model, pd.DataFrame({"days": x[:, 1], "amount": x[:, 0]}))
                np.testing.assert_allclose(scores["variable"].ravel(), x @ [1, 10], atol=1e-3)
