"""Tests that a categorical column of numbers is taken by its values only where the model's file shows that they are meant."""

import tempfile
import unittest
import warnings
from pathlib import Path

import numpy as np
import onnx
import onnxmltools
import pandas as pd
import xgboost
from onnxmltools.convert.common.data_types import FloatTensorType
from skl2onnx import to_onnx
from sklearn import compose, ensemble, impute, linear_model, pipeline, preprocessing

import sliceproof
from sliceproof._labels import frame_ids
from test_frames import port, read

REFUSAL = "is categorical, .* codes or their values"


class TestCategoryColumns(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(warnings.catch_warnings(action="ignore"))
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.model, self.prepared = self.folder / "model.onnx", self.folder / "prepared.onnx"
        random = np.random.default_rng(0)
        zone = random.integers(1, 9, 200)
        self.claims = pd.DataFrame({"f0": pd.Categorical(zone), "f1": np.float32(random.normal(size=200))})
        self.risk = random.normal(size=9)[zone] + self.claims.f1

    def test_xgboosts_trees_take_only_codes(self) -> None:
        trees = xgboost.XGBRegressor(n_estimators=5, max_depth=3, enable_categorical=True, n_jobs=1).fit(self.claims, self.risk)
        onnx.save(onnxmltools.convert_xgboost(trees, initial_types=[("X", FloatTensorType([None, 2]))]), self.model)
        with self.assertRaisesRegex(TypeError, "'f0' " + REFUSAL):
            sliceproof.run(self.model, self.claims, columns=["f0", "f1"])
        with self.assertRaisesRegex(TypeError, REFUSAL):
            sliceproof.prove(self.model, {"X": self.claims}, self.folder, slices=1, columns=["f0", "f1"])
        with self.assertRaisesRegex(TypeError, REFUSAL):
            sliceproof.prepare(self.model, self.claims, self.prepared, quiet=True)
        scores = sliceproof.run(self.model, self.claims.assign(f0=self.claims.f0.cat.codes), columns=["f0", "f1"])
        np.testing.assert_allclose(scores["variable"].ravel(), trees.predict(self.claims), atol=1e-4)

    def test_a_text_is_taken_for_codes_only_if_the_user_says_so(self) -> None:
        trees = xgboost.XGBRegressor(n_estimators=5, max_depth=3, enable_categorical=True, n_jobs=1).fit(self.claims, self.risk)
        onnx.save(onnxmltools.convert_xgboost(trees, initial_types=[("X", FloatTensorType([None, 2]))]), self.model)
        self.claims.assign(f0=self.claims.f0.cat.codes).to_csv(table := self.folder / "claims.csv", index=False)
        given = [str(self.model), "--columns=f0,f1", f"--requests={table}"]
        for command in ["model", "run"], ["prove", "--tenant=a", f"--out={self.folder / 'out'}"]:
            self.assertRegex(sliceproof._program.run([*command, *given], {})["error"], "value 1 of .X. as a category's code.*--codes")
        results = sliceproof._program.run(["model", "run", "--codes", *given], {})["results"]
        np.testing.assert_allclose([result["outputs"][0]["data"][0] for result in results], trees.predict(self.claims), atol=1e-4)

    def test_a_model_that_was_fitted_on_codes_takes_no_values(self) -> None:
        codes = self.claims.assign(f0=self.claims.f0.cat.codes)
        trees = xgboost.XGBRegressor(n_estimators=5, max_depth=3, enable_categorical=True, feature_types=["c", "q"], n_jobs=1).fit(codes, self.risk)
        sliceproof.prepare(trees, codes, self.prepared, quiet=True)
        with self.assertRaisesRegex(TypeError, "'f0' " + REFUSAL):
            sliceproof.run(self.prepared, self.claims)

    def test_a_fitted_encoder_takes_the_values(self) -> None:
        for encoder in preprocessing.OneHotEncoder(), pipeline.make_pipeline(impute.SimpleImputer(strategy="most_frequent"), preprocessing.OrdinalEncoder()):
            for last in ensemble.GradientBoostingRegressor(n_estimators=5), linear_model.Ridge():
                fitted = pipeline.make_pipeline(compose.make_column_transformer((encoder, ["f0"]), remainder="passthrough"), last).fit(self.claims, self.risk)
                sliceproof.prepare(fitted, self.claims, self.prepared, quiet=True)
                np.testing.assert_allclose(sliceproof.run(self.prepared, self.claims)["prediction"].ravel(), fitted.predict(self.claims), atol=1e-4)

    def test_an_encoder_takes_the_values_of_its_own_column(self) -> None:
        for last in ensemble.GradientBoostingRegressor(n_estimators=5), linear_model.Ridge():
            encoder = compose.make_column_transformer((preprocessing.OneHotEncoder(sparse_output=False), ["f0"]), remainder="passthrough")
            fitted = pipeline.make_pipeline(encoder, last).fit(self.claims, self.risk)
            onnx.save(to_onnx(fitted, self.claims[:1].astype({"f0": np.int64})), self.model)
            model = self.model
            if isinstance(last, linear_model.Ridge):
                sliceproof.prepare(self.model, self.claims, model := self.prepared, quiet=True)
            np.testing.assert_allclose(sliceproof.run(model, self.claims)["variable"].ravel(), fitted.predict(self.claims), atol=1e-4)
            with self.assertRaisesRegex(TypeError, "'f1' " + REFUSAL):
                sliceproof.run(model, self.claims.astype("category"))

    def test_every_way_in_has_the_rule(self) -> None:
        zones = pd.Categorical([7, None, 9])
        frame = pd.DataFrame({"x": zones})
        for inputs in frame, *({"x": values} for values in (frame, frame.x, zones, pd.CategoricalIndex(zones), [frame[i : i + 1] for i in range(3)])):
            with self.subTest(inputs):
                with self.assertRaisesRegex(TypeError, REFUSAL):
                    read([port("x")], inputs)
                np.testing.assert_equal(read([port("x", encoded=[True])], inputs), {"x": [7, np.nan, 9]})

    def test_ids_and_spare_columns_may_be_categorical(self) -> None:
        frame = pd.DataFrame({"id": pd.Categorical([2**60 + 1]), "spare": pd.Categorical([3]), "x": [1.0]})
        self.assertEqual(read([port("x")], frame), {"x": [1]})
        self.assertEqual(frame_ids(frame, None, lambda: [port("x")]), [2**60 + 1])


if __name__ == "__main__":
    unittest.main()
