"""Tests of data frames and missing values, which need the program and no cluster."""

import tempfile
import unittest
import warnings
from collections import deque
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from unittest import mock

import numpy as np
import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn import compose, ensemble, pipeline, preprocessing

import sliceproof
from sliceproof._columns import write_columns
from sliceproof._inputs import check_inputs
from sliceproof._labels import frame_ids
from sliceproof._tensors import Inputs, Ports, write_requests


def port(name: str, datatype: str = "FP32", width: int = 1, **more: object) -> dict[str, object]:
    return {"name": name, "datatype": datatype, "shape": [1, width], **more}


def read(ports: Ports, inputs: Inputs, in_order: bool = False) -> dict[str, list[object]]:
    return {name: array.ravel().tolist() for name, array in check_inputs(inputs, ports, in_order)[0].items()}


def row(**columns: object) -> pd.DataFrame:
    return pd.DataFrame([columns])


class TestColumns(unittest.TestCase):
    def test_columns_go_by_name(self) -> None:
        named = [port("x", width=2, columns=["amount", "age"])]
        self.assertEqual(read(named, row(AGE=1, spare="x", **{" amount": 5})), {"x": [5, 1]})
        self.assertEqual(read([port("x", width=2, columns=["a", "A"])], row(A=1, a=2)), {"x": [2, 1]})
        self.assertEqual(read(named, {"x": row(age=1, amount=5)}), {"x": [5, 1]})
        for frame, reason in (
            (row(amount=1, days=2), "no column named 'age'; its columns are 'amount', 'days'"),
            (row(amount=1, age=2)[["age", "amount", "age"]], "two columns .* 'age'"),
            (row(amount=1, Age=2, AGE=3), "two columns .* 'age'"),
            (pd.DataFrame([[1, 2]]), "no column named 'amount', 'age'"),
        ):
            with self.subTest(reason), self.assertRaisesRegex(ValueError, reason):
                read(named, frame, in_order=True)

    def test_labelled_rows_go_by_name_in_any_container(self) -> None:
        frame, ports = pd.DataFrame({"days": [2.0], "amount": [5.0]}), [port("x", width=2, columns=["amount", "days"])]
        rows = [row for _, row in frame.iterrows()]
        for container in deque(rows), dict(enumerate(rows)).values():
            self.assertEqual(read(ports, {"x": container}), read(ports, frame))
        with self.assertRaisesRegex(ValueError, "has 1 columns"):
            read([port("x", width=2)], {"x": list(frame[["days"]].itertuples())}, in_order=True)

    def test_an_index_named_id_gives_the_ids_of_single_columns_too(self) -> None:
        frame = pd.DataFrame({"id": [7, 1], "days": [2.0, 3.0]}).set_index("id")
        for column in frame[["days"]], frame["days"], [frame.iloc[:1], frame.iloc[1:]]:
            self.assertEqual(frame_ids({"days": column}, None, lambda: [port("days")]), [7, 1])

    def test_a_duration_among_objects_is_refused(self) -> None:
        with self.assertRaisesRegex(TypeError, "takes numbers"):
            read([port("days")], {"days": np.array([[np.timedelta64(2, "ns")], [1]], object)})

    def test_a_frames_requests_are_the_same_by_either_pinned_card(self) -> None:
        client, sent = sliceproof.Client(gateways=[], tenant="a", token="", model="m", commitments=["1", "2"]), []
        for ports in [port("a"), port("b")], [port("b"), port("a")]:
            with mock.patch.object(sliceproof.Client, "_describe", return_value={"each": [ports], "versions": ["1"], "begun": False}):
                client._send(lambda _, file: sent.append(file.read()), write_requests, row(a=1.0, b=2.0), None, None, False, None, None)
        self.assertEqual(*sent)

    def test_only_the_user_can_say_that_nameless_columns_are_in_order(self) -> None:
        mixed = [port("amount"), port("past", width=2)]
        self.assertEqual(read(mixed, row(p=7, ID=3, amount=5, q=8), in_order=True), {"amount": [5], "past": [7, 8]})
        self.assertEqual(read(mixed[1:], pd.DataFrame([[7, 8]])), {"past": [7, 8]})
        for frame, in_order, reason in (
            (row(p=7, q=8), False, "columns_in_order=True"),
            ({"past": row(p=7, q=8)}, False, "columns_in_order=True"),
            (pd.DataFrame([[7, 8]])[[1, 0]], False, "columns_in_order=True"),
            (row(id=17, p=7), True, "takes 2 values in order, and the data frame has 1"),
            (row(**{"Unnamed: 0": 0, "p": 7}), True, "'Unnamed: 0' has no name"),
            (row(p=7)[["p", "p"]], True, "two columns .* 'p'"),
        ):
            with self.subTest(reason), self.assertRaisesRegex(ValueError, reason):
                read(mixed[1:], frame, in_order)

    def test_no_column_is_taken_against_its_name(self) -> None:
        vectors = [port("paid", width=2), port("owed", width=2)]
        self.assertEqual(read(vectors, row(paid_2=1, paid_10=2, owed_1=3, owed_2=4), in_order=True), {"paid": [1, 2], "owed": [3, 4]})
        for ports, frame, reason in (
            ([port("x", width=2)], row(X_1=1, X_0=2), "numbered out of order"),
            (vectors, row(Owed_1=3, Owed_2=4, paid_1=1, paid_2=2), "'Owed_1' is where the model takes 'paid'"),
        ):
            with self.subTest(reason), self.assertRaisesRegex(ValueError, reason):
                read(ports, frame, in_order=True)

    def test_values_are_kept_or_refused(self) -> None:
        ports = [port("age", "INT64"), port("sum", "FP64")]
        self.assertEqual(read(ports, row(sum=0.1, age=30.0)), {"age": [30], "sum": [0.1]})
        self.assertEqual(read(ports, row(sum=Decimal("0.1"), age=30).astype({"age": "Int64"})), {"age": [30], "sum": [0.1]})
        for age, error, reason in (
            (30.5, ValueError, "30.5, which is not a value of type INT64"),
            (pd.NA, ValueError, "'age' has a missing value"),
            ("30", TypeError, "'age' has '30', and the model takes numbers"),
            (pd.Timestamp(2027, 1, 1), TypeError, "takes numbers"),
        ):
            with self.subTest(reason), self.assertRaisesRegex(error, reason):
                read(ports, row(sum=0.1, age=age))

    def test_every_missing_value_of_pandas_is_one(self) -> None:
        def column(value: object, dtypes: list[str]) -> Iterator[pd.Series]:
            yield from (pd.Series([value, gap], dtype=object) for gap in (None, np.nan, pd.NA, pd.NaT))
            yield from (pd.Series([value, None], dtype=dtype) for dtype in dtypes)

        for values in column(1, ["float32", "Float64", "Int64", "boolean"]):
            for inputs in pd.DataFrame({"x": values}), {"x": values.to_frame()}:
                with self.subTest(values=values):
                    np.testing.assert_array_equal(read([port("x")], inputs)["x"], [1, np.nan])
        for values in column("a", ["string", "str", "category"]):
            for inputs in pd.DataFrame({"x": values}), {"x": values.to_frame()}, {"x": values.tolist()}:
                with self.subTest(values=values):
                    self.assertEqual(read([port("x", "BYTES")], inputs), {"x": ["a", ""]})
        for gap in np.nan, pd.NaT:
            self.assertEqual(read([port("x", "BYTES")], row(x=gap)), {"x": [""]})
            np.testing.assert_array_equal(read([port("x")], row(x=gap))["x"], [np.nan])


class TestModels(unittest.TestCase):
    def setUp(self) -> None:
        self.model = Path(self.enterContext(tempfile.TemporaryDirectory()), "model.onnx")
        self.random = np.random.default_rng(0)

    def test_trees_get_names_from_the_file_or_the_option(self) -> None:
        x = self.random.normal(size=(200, 3)).astype(np.float32)
        fitted = ensemble.GradientBoostingRegressor(n_estimators=10, random_state=0).fit(x, x @ [3, 1, -1])
        proto, names = to_onnx(fitted, x[:1]), ["amount", "age", "days"]
        frame = pd.DataFrame(x, columns=names)[names[::-1]]
        onnx.save(proto, self.model)
        np.testing.assert_allclose(sliceproof.run(self.model, frame, columns=names)["variable"].ravel(), fitted.predict(x), atol=1e-4)
        by_option = sliceproof.commit(self.model, slices=1, columns=frame.columns[::-1])
        write_columns(proto, {"X": ["a", "b", "c"]})
        write_columns(proto, {"X": names})
        onnx.save(proto, self.model)
        np.testing.assert_allclose(sliceproof.run(self.model, frame)["variable"].ravel(), fitted.predict(x), atol=1e-4)
        self.assertEqual(sliceproof.commit(self.model, slices=1), by_option)
        with self.assertRaisesRegex((ValueError, sliceproof.Error), "in the model's order"):
            sliceproof.commit(self.model, slices=1, columns=frame.columns)

    def test_a_pipeline_scores_gaps_as_it_was_fitted_and_reports_unknown_categories(self) -> None:
        region = pd.Series(["north", "São Paulo", np.nan] * 20, dtype=object)
        rows = pd.DataFrame({"amount": self.random.normal(size=60).astype(np.float32), "region": region})
        encoder = compose.make_column_transformer((preprocessing.OneHotEncoder(handle_unknown="ignore"), ["region"]), remainder="passthrough")
        fitted = pipeline.make_pipeline(encoder, ensemble.GradientBoostingRegressor(random_state=0)).fit(rows, [0, 9, 30] * 20)
        onnx.save(to_onnx(fitted, rows[:1]), self.model)
        with warnings.catch_warnings(action="error"):
            np.testing.assert_allclose(sliceproof.run(self.model, rows)["variable"].ravel(), fitted.predict(rows), atol=1e-3)
        with self.assertWarnsRegex(UserWarning, "1 of 1 rows .* unknown category in 'region', which is near 'São Paulo'"):
            sliceproof.run(self.model, row(amount=1, region=" São Paulo"))


if __name__ == "__main__":
    unittest.main()
