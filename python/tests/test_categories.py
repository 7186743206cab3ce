"""Columns of strings, before trees and in prepared files, against scikit-learn."""

import warnings
from collections.abc import Iterator
from typing import Any

import numpy as np
import onnx
import pandas
from skl2onnx import to_onnx
from skl2onnx.common.data_types import StringTensorType
from sklearn.compose import make_column_transformer
from sklearn.ensemble import GradientBoostingClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, TargetEncoder

import sliceproof
import test_fidelity
from cases import Array, random


def one_hot() -> Any:
    return OneHotEncoder(handle_unknown="ignore", sparse_output=False)


class CategoriesTest(test_fidelity.FidelityTest):
    def models(self, encoder: Any, *columns: list[Any]) -> Iterator[tuple[Any, Array]]:
        """Writes each kind of file in turn, and yields its pipeline and its training rows. Every category has its own risk."""
        self.enterContext(warnings.catch_warnings(action="ignore"))
        places = [random.integers(0, len(words), 400) for words in columns]
        x = np.stack([np.array(words, object)[place] for words, place in zip(columns, places, strict=True)], 1)
        y = np.int64(random.random(400) < np.mean(places, 0) / 3)
        for last in (GradientBoostingClassifier(n_estimators=20), LogisticRegression()):
            pipeline = make_pipeline(encoder, last).fit(x, y)
            graph = to_onnx(pipeline, initial_types=[("X", StringTensorType([None, len(columns)]))], target_opset={"": 18, "ai.onnx.ml": 3})
            if isinstance(last, LogisticRegression):
                self.prepare(graph, {"X": x})
            else:
                onnx.save(graph, self.out)
            yield pipeline, x

    def test_a_category_of_another_column_is_marked(self) -> None:
        rows = np.array([["1", "3 to 5"], ["3 to 5", "none"], ["none", "none"], ["1", "1"]], object)
        for _ in self.models(one_hot(), ["none", "1", "2 to 4"], ["none", "1 to 2", "3 to 5"]):
            self.assertEqual(sliceproof.run(self.out, {"X": rows}).marked, [1, 3])

    def test_a_number_is_unknown_though_its_column_knows_only_one(self) -> None:
        x = np.c_[np.full(40, 276), np.arange(40) % 2]
        self.prepare(to_onnx(make_pipeline(one_hot(), LogisticRegression()).fit(x, x[:, 1]), x[:1]), {"X": x})
        with self.assertWarns(UserWarning):
            self.assertEqual(sliceproof.run(self.out, {"X": np.array([[276, 0], [250, 0]])}).marked, [1])

    def test_a_null_is_what_its_own_column_was_fitted_with(self) -> None:
        imputed = make_pipeline(SimpleImputer(missing_values="", strategy="most_frequent"), one_hot())
        for encoder, columns in [
            (make_column_transformer((imputed, [0]), (one_hot(), [1])), [["Audi", "Fiat", ""], ["yes", "no", np.nan]]),
            (one_hot(), [["police", "", np.nan]]),
            (imputed, [["None", "police", ""]]),
        ]:
            for pipeline, x in self.models(encoder, *columns):
                nulls = np.where((x == "") & isinstance(columns[0][-1], str), np.nan if "None" in columns[0] else None, x)
                for rows in ({"X": nulls}, pandas.DataFrame(nulls, columns=["X"] if len(columns) == 1 else None)):
                    outputs = sliceproof.run(self.out, rows)
                    np.testing.assert_allclose(outputs["output_probability"], pipeline.predict_proba(x), atol=1e-4)
                    self.assertEqual(outputs.marked, [])
        row = {"X": np.array([[np.nan]], object)}
        proofs = sliceproof.prove(self.out, row, self.folder / "receipts", slices=1)
        self.assertEqual(sliceproof.verify(proofs.receipts[0], proofs.commitment, inputs=row, salt=proofs.salts[0]).saturated, [])

    def test_a_null_that_could_be_two_categories_is_refused(self) -> None:
        for _, x in self.models(one_hot(), ["police", "", None]):
            with self.assertRaisesRegex(ValueError, "'None' or its empty one"):
                sliceproof.run(self.out, {"X": x})

    def test_none_is_not_taken_for_another_gap(self) -> None:
        imputed = make_pipeline(SimpleImputer(missing_values="", strategy="constant", fill_value="?"), one_hot())
        for encoder, gap in [(one_hot(), np.nan), (imputed, "")]:
            for pipeline, _ in self.models(encoder, ["police", None, gap]):
                with self.assertRaisesRegex(ValueError, "category 'None'"):
                    sliceproof.run(self.out, {"X": np.array([[None]], object)})
                got = sliceproof.run(self.out, {"X": np.array([["None"], [gap]], object)})["output_probability"]
                np.testing.assert_allclose(got, pipeline.predict_proba(np.array([[None], [gap]], object)), atol=1e-4)

    def test_trees_list_a_missing_number_only_if_its_encoder_lacks_it(self) -> None:
        self.enterContext(warnings.catch_warnings(action="ignore"))
        x = np.float32(np.c_[random.choice([1, 2, np.nan], 200), random.choice([1, 2, 3], 200)])
        pipeline = make_pipeline(TargetEncoder(), GradientBoostingClassifier(n_estimators=9)).fit(x, np.isnan(x[:, 0]) ^ (x[:, 1] == 2) * 1)
        graph, rows = to_onnx(pipeline, x[:1]), np.float32([[1, 1], [np.nan, 1], [1, np.nan], [7, 1], [np.nan, np.nan]])
        for version, marked in [(2, [1, 2, 3, 4]), (4, [2, 3, 4])]:  # Before opset 4 a NaN equals no key.
            next(each for each in graph.opset_import if each.domain).version = version
            onnx.save(graph, self.out)
            self.assertEqual(sliceproof.run(self.out, {"X": rows}).marked, marked)
