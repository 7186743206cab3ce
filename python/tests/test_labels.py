"""Tests that no label of a caller's rows or values is dropped."""

import pickle
import tempfile
import unittest
import uuid
from collections import deque
from pathlib import Path
from types import SimpleNamespace

import narwhals
import numpy as np
import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn import linear_model, tree

import sliceproof
from sliceproof._labels import frame_ids
from test_frames import port, read

PORTS = [port("x", width=2, columns=["amount", "days"])]
FRAME = pd.DataFrame({"id": [1, 2, 3], "days": [7.0, 8.0, 9.0], "amount": [10.0, 20.0, 30.0]})


class SparkRow(tuple):
    __fields__ = ("days", "amount")


class ArrowCategories:
    """As in a chunked array of pyarrow, NumPy gets the last category in place of a null."""

    type = "dictionary<values=double, indices=int32, ordered=0>"

    def __array__(self, dtype: object = None, copy: object = None) -> np.ndarray:
        return np.array([7.0, 7.0])

    def to_pylist(self) -> list[float | None]:
        return [7.0, None]


class ArrowTable:
    """As in pyarrow, its columns are arrays, and not their names."""

    def __init__(self, **columns: object) -> None:
        self.column_names, self.columns = list(columns), list(columns.values())
        self.num_rows = 3
        self.schema = SimpleNamespace(pandas_metadata=None, field=lambda _: SimpleNamespace(metadata=None))

    def __getitem__(self, name: str) -> object:
        return self.columns[self.column_names.index(name)]


class Unknown:
    """An array of some library, whose labels NumPy would drop."""

    def __array__(self, dtype: object = None, copy: object = None) -> np.ndarray:
        return np.array([7.0, 10.0])


class UnknownRow(tuple):
    names = ("days", "amount")


class TestLabels(unittest.TestCase):
    def test_a_receipt_has_the_id_of_its_row(self) -> None:
        values = FRAME[["amount", "days"]].to_numpy(np.float32)
        with tempfile.TemporaryDirectory() as folder:
            model = Path(folder, "m.onnx")
            onnx.save(to_onnx(tree.DecisionTreeRegressor().fit(values, FRAME["id"]), values), model)
            proofs = sliceproof.prove(model, FRAME, Path(folder, "out"), columns=["amount", "days"], slices=1)
            results = [sliceproof.verify(receipt, proofs.commitment) for receipt in proofs.receipts]
        self.assertEqual({result.id: round(result.outputs["variable"].item()) for result in results}, {"1": 1, "2": 2, "3": 3})

    def test_ids_come_from_a_column_or_an_index(self) -> None:
        for inputs in FRAME, FRAME.set_index("id"), FRAME.rename(columns=str.upper).astype(float), {"x": FRAME}, {"x": FRAME.to_dict("records")}:
            self.assertEqual(frame_ids(inputs, None, lambda: PORTS), [1, 2, 3])
        self.assertEqual(frame_ids(FRAME, ["a", "b", "c"], lambda: PORTS), ["a", "b", "c"])
        self.assertEqual(frame_ids(FRAME, None, lambda: [port("id")]), [1, 2, 3])
        self.assertEqual(frame_ids(FRAME[:1].assign(id=[uuid.UUID(int=1)]), None, lambda: PORTS), [str(uuid.UUID(int=1))])
        self.assertIsNone(frame_ids(FRAME.drop(columns="id"), None, lambda: PORTS))
        with self.assertRaisesRegex(ValueError, "too long for a float"):
            frame_ids(FRAME.assign(id=FRAME["id"] + 2.0**53), None, lambda: PORTS)
        with self.assertRaisesRegex(ValueError, "different IDs"):
            frame_ids({"x": FRAME, "y": FRAME.assign(id=[3, 2, 1])}, None, lambda: PORTS)

    def test_labelled_rows_go_by_name(self) -> None:
        frame = FRAME.drop(columns="id")
        for rows in [row for _, row in frame.iterrows()], list(frame.itertuples(index=False)), [frame[i : i + 1] for i in range(3)]:
            self.assertEqual(read(PORTS, {"x": rows}), {"x": [10, 7, 20, 8, 30, 9]})
        with self.assertRaisesRegex(ValueError, "different labels"):
            read(PORTS, {"x": [frame.iloc[0], [1, 2]]})

    def test_rows_of_spark_go_by_name(self) -> None:
        self.assertEqual(read(PORTS, {"x": [SparkRow((7.0, 10.0)), SparkRow((8.0, 20.0))]}), {"x": [10, 7, 20, 8]})
        joined = SparkRow((7.0, 10.0, 8.0))
        joined.__fields__ = ("days", "amount", "days")
        with self.assertRaisesRegex(ValueError, "two columns"):
            read(PORTS, {"x": [joined]})

    def test_a_row_in_a_list_of_its_own_goes_by_name(self) -> None:
        frame = FRAME[["days", "amount"]]
        for rows in [row for _, row in frame.iterrows()], list(frame.itertuples()), frame.to_dict("records"), [SparkRow(row) for row in frame.to_numpy()]:
            for nested in [[row] for row in rows], [([row],) for row in rows]:
                self.assertEqual(read(PORTS, {"x": nested}), {"x": [10, 7, 20, 8, 30, 9]})

    def test_a_table_of_arrow_goes_by_name(self) -> None:
        table = ArrowTable(**{name: FRAME[name].to_numpy() for name in FRAME})
        for inputs in table, {"x": table}:
            self.assertEqual(read(PORTS, inputs), read(PORTS, FRAME))
            self.assertEqual(frame_ids(inputs, None, lambda: PORTS), [1, 2, 3])
        self.assertEqual(read(PORTS, {"x": [ArrowTable(days=[7.0], amount=[10.0])]}), {"x": [10, 7]})

    def test_a_table_of_arrow_gives_no_ids_that_pandas_saved_as_a_range(self) -> None:
        table = ArrowTable(days=FRAME["days"].to_numpy(), amount=FRAME["amount"].to_numpy())
        table.schema.pandas_metadata = {"index_columns": [{"kind": "range", "name": "id", "start": 1, "stop": 4, "step": 1}]}
        for inputs in table, {"x": table}:
            with self.assertRaisesRegex(ValueError, "stored only as a range"):
                frame_ids(inputs, None, lambda: PORTS)
        table.num_rows = 2
        with self.assertRaisesRegex(ValueError, "does not fit the table's 2 rows"):
            frame_ids(table, None, lambda: PORTS)
        row = ArrowTable(days=[7.0], amount=[10.0])
        row.num_rows, row.schema = 1, table.schema  # as a slice has it
        with self.assertRaisesRegex(ValueError, "does not fit"):
            frame_ids({"x": [row] * 3}, None, lambda: PORTS)

    def test_frames_of_one_row_give_their_ids_though_their_columns_are_numbered(self) -> None:
        frame = pd.DataFrame([[7.0, 10.0], [8.0, 20.0]], pd.Index([5, 3], name="id"))
        for rows in [frame[:1], frame[1:]], deque([frame[:1], frame[1:]]):
            self.assertEqual(frame_ids({"x": rows}, None, lambda: PORTS), [5, 3])

    def test_a_period_is_not_its_ordinal(self) -> None:
        table = ArrowTable(days=np.array([684, 685, 686]))
        table.schema.field = lambda _: SimpleNamespace(metadata={b"ARROW:extension:name": b"pandas.period"})
        for inputs in table, {"days": table}:
            with self.assertRaisesRegex(TypeError, "'days' is a pandas.period"):
                read([port("days")], inputs)

    def test_only_the_listed_types_go_by_position(self) -> None:
        for row in [7.0, 10.0], (7.0, 10.0), deque([7.0, 10.0]), np.array([7.0, 10.0]), pd.Series([7.0, 10.0], index=[5, 5]):
            self.assertEqual(read(PORTS, {"x": [row]}), {"x": [7, 10]})
        for values in Unknown(), [Unknown()], [[Unknown()]], [UnknownRow((7.0, 10.0))], [pd.Series([7.0, 10.0], index=[1, 0])]:
            with self.subTest(values), self.assertRaisesRegex((TypeError, ValueError), "may have labels|no column named"):
                read(PORTS, {"x": values})

    def test_only_the_user_can_say_that_a_matrix_is_in_order(self) -> None:
        frame, ports = FRAME[["days", "amount"]], [port("x") | {"shape": [1, 3, 2]}]
        for claim in frame, [row for _, row in frame.iterrows()], frame.to_dict("records"):
            self.assertEqual(read(ports, {"x": [claim]}, in_order=True), {"x": [7, 10, 8, 20, 9, 30]})
            with self.assertRaisesRegex(ValueError, "columns_in_order=True"):
                read(ports, {"x": [claim]})
        with self.assertRaisesRegex(ValueError, "different labels"):
            read(ports, {"x": [frame, FRAME[["amount", "days"]]]}, in_order=True)

    def test_narwhals_hides_no_label(self) -> None:
        wrapped = narwhals.from_native(FRAME.set_index("id"))
        self.assertEqual(read(PORTS, wrapped), read(PORTS, FRAME))
        self.assertEqual(frame_ids(wrapped, None, lambda: PORTS), [1, 2, 3])

    def test_prepare_reads_its_samples_as_run_does(self) -> None:
        x = np.random.default_rng(0).normal(size=(50, 2)).astype(np.float32)
        frame = pd.DataFrame({"days": x[:, 1], "amount": x[:, 0]})
        with tempfile.TemporaryDirectory() as folder:
            original, model = Path(folder, "float.onnx"), Path(folder, "m.onnx")
            onnx.save(to_onnx(linear_model.Ridge(alpha=0).fit(x, x @ [1, 10]), x[:1]), original)
            for samples in ArrowTable(days=x[:, 1], amount=x[:, 0]), {"X": frame.to_dict("records")}:
                sliceproof.prepare(original, samples, model, columns=["amount", "days"], quiet=True)
                np.testing.assert_allclose(sliceproof.run(model, samples)["variable"].ravel(), x @ [1, 10], atol=1e-3)

    def test_a_null_among_arrows_categories_stays_missing(self) -> None:
        for inputs in {"days": ArrowCategories()}, ArrowTable(days=ArrowCategories()), {"days": ArrowTable(days=ArrowCategories())}:
            np.testing.assert_equal(read([port("days", encoded=[True])], inputs), {"days": [7, np.nan]})

    def test_rows_in_different_orders_are_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "different orders"):
            read([port("amount"), port("days")], {"amount": FRAME["amount"], "days": FRAME["days"][::-1]})
        with self.assertRaisesRegex(ValueError, "different orders"):
            frame_ids(FRAME[::-1], FRAME["id"], lambda: PORTS)

    def test_an_incomplete_call_passes_between_processes(self) -> None:
        error = sliceproof.Incomplete({1: "refused"}, sliceproof.Scores({}, ["a"], ["version"], {}))
        error.acceptances = "signed"
        copy = pickle.loads(pickle.dumps(error))
        self.assertEqual((str(copy), copy.errors, copy.scores, copy.acceptances), (str(error), error.errors, error.scores, "signed"))
