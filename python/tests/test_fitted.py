"""Tests that prepare takes a fitted model, and proves what its own predict gives. fitted_models.py has many more models."""

import tempfile
import unittest
import warnings
from pathlib import Path
from typing import Any
from unittest import mock

import joblib
import numpy as np
import onnx
import pandas as pd
from skl2onnx import to_onnx
from sklearn import compose, feature_extraction, impute, pipeline, preprocessing, svm

import fitted_models as f
import sliceproof
from sliceproof._frames import from_frame
from sliceproof._objects import as_table
from sliceproof._prepare.fitted import jumps


class FittedCase(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(warnings.catch_warnings(action="ignore"))
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "model.onnx"

    def prepare(self, model: Any, samples: Any = f.TRAIN[:100], **options: Any) -> Any:
        return sliceproof.prepare(model, samples, self.out, quiet=True, **options)


class FittedTest(FittedCase):
    def test_a_misreading_that_no_sample_shows_is_refused(self) -> None:
        model, _ = f.fit(f.lgb())
        least_above = jumps.least_above
        self.enterContext(mock.patch.object(jumps, "least_above", lambda *given: np.nextafter(least_above(*given), -np.inf)))
        with self.assertRaisesRegex(sliceproof.Refused, "differs from its predict_proba by over 1e-05 on .* rows at the splits"):
            self.prepare(model)
        self.assertEqual(list(self.folder.iterdir()), [])

    def test_the_logarithm_of_zero_is_below_every_split_and_no_gap(self) -> None:
        amounts, rows = np.arange(1.0, 201)[:, None], np.array([[0.0], [-1], [1e-300]])
        model = pipeline.make_pipeline(preprocessing.FunctionTransformer(np.log), f.xgb()).fit(amounts, amounts[:, 0] > 80)
        self.prepare(model, amounts)
        np.testing.assert_allclose(sliceproof.run(self.out, rows)["probabilities"], model.predict_proba(rows), atol=1e-5)

    def test_categories_go_by_value_whatever_a_frame_numbers_them(self) -> None:
        for model, _ in f.fit(f.xgb()), f.fit(f.lgb()):
            with self.subTest(type(model)):
                renumbered = f.plain(f.TEST).astype(dict.fromkeys([*f.WORDS, "zone"], "category")).assign(spare=1).iloc[:, ::-1]
                self.prepare(model, renumbered)
                for rows in renumbered, f.plain(f.TEST):
                    np.testing.assert_allclose(sliceproof.run(self.out, rows)["probabilities"], model.predict_proba(f.TEST), atol=1e-5)
                # Like pandas, the file takes an unseen category for a gap. It marks the result.
                unseen = sliceproof.run(self.out, f.plain(f.TEST).assign(provider="new"))
                gaps = f.TEST.assign(provider=f.TEST.provider.where(f.TEST.age < 0))
                np.testing.assert_allclose(unseen["probabilities"], model.predict_proba(gaps), atol=1e-5)
                self.assertEqual(len(unseen.marked), len(gaps))

    def test_no_ordinary_string_is_a_gap(self) -> None:
        model, _ = f.fit(f.encoded(f.forest()), f.TWO, f.plain)
        self.prepare(model, f.plain(f.TEST))
        for text in "", "nan":
            scores = sliceproof.run(self.out, rows := f.plain(f.TEST).assign(kind=text))
            np.testing.assert_allclose(scores["probabilities"], model.predict_proba(rows), atol=1e-5)
            self.assertEqual(len(scores.marked), len(rows))

    def test_none_and_nan_are_told_apart_as_the_model_does(self) -> None:
        def with_gaps(frame: pd.DataFrame, young: Any, old: Any) -> pd.DataFrame:
            kinds = [young if age < 30 else old if age > 75 else kind for age, kind in zip(frame.age, f.filled(frame).kind, strict=True)]
            return f.plain(frame).assign(kind=pd.Series(kinds, dtype=object))

        imputed = pipeline.make_pipeline(impute.SimpleImputer(strategy="constant"), preprocessing.OneHotEncoder(handle_unknown="ignore"))
        imputed = pipeline.make_pipeline(compose.make_column_transformer((imputed, ["kind"]), ("passthrough", ["rate"])), f.forest())
        rows = with_gaps(f.TEST, None, np.nan)
        for gaps, model in [
            ((np.nan, np.nan), f.encoded(f.forest())), ((None, None), f.encoded(f.logistic())), ((None, np.nan), f.encoded(f.xgb())),
            ((np.nan, np.nan), imputed),
        ]:  # fmt: skip
            with self.subTest(gaps=gaps, model=model):
                train = with_gaps(f.TRAIN, *gaps)
                self.prepare(model.fit(train, f.TWO), train[:100].infer_objects() if None not in gaps else train[:100])
                np.testing.assert_allclose(sliceproof.run(self.out, rows)["probabilities"], model.predict_proba(rows), atol=1e-5)
        self.prepare(f.fit(f.encoded(f.forest(), preprocessing.OneHotEncoder()), f.TWO, f.plain)[0], f.plain(f.TEST))
        with self.assertRaises(sliceproof.Refused):
            sliceproof.run(self.out, rows)

    def test_what_the_model_refuses_has_no_unmarked_score(self) -> None:
        rows = [f.plain(f.TEST[:1]).assign(**changed) for changed in ({"provider": "new"}, {"zone": 8}, {"provider": np.nan})]
        self.prepare(f.fit(f.encoded(f.logistic(), preprocessing.OneHotEncoder()), f.TWO, f.plain)[0], f.plain(f.TEST))
        self.assertEqual([sliceproof.run(self.out, row).marked for row in rows], [[0]] * 3)
        self.prepare(f.fit(f.encoded(f.forest(), preprocessing.OneHotEncoder()), f.TWO, f.plain)[0], f.plain(f.TEST))
        for row in rows:
            with self.assertRaises(sliceproof.Refused):
                sliceproof.run(self.out, row)
        self.prepare(f.MORE["adaboost"]()[0], f.full(f.TEST))
        with self.assertRaises(sliceproof.Refused):
            sliceproof.run(self.out, f.codes(f.TEST))

    def test_a_categorical_column_that_no_tree_tests_is_taken(self) -> None:
        model, _ = f.fit(f.xgb(n_estimators=1, max_depth=1), f.TRAIN.age > 50)
        self.prepare(model)
        f.check(model, f.TEST, self.out)

    def test_arrays_by_name_get_the_types_that_the_file_takes(self) -> None:
        model, _ = f.fit(f.scaled(f.xgb()), f.TWO, f.codes)
        self.prepare(model, f.codes(f.TRAIN))
        np.testing.assert_allclose(sliceproof.run(self.out, {"X": f.codes(f.TEST)})["probabilities"], model.predict_proba(f.codes(f.TEST)), atol=1e-5)
        model, _ = f.fit(f.lgb())
        self.prepare(model)
        np.testing.assert_allclose(sliceproof.run(self.out, dict(f.plain(f.TEST).items()))["probabilities"], model.predict_proba(f.TEST), atol=1e-5)

    def test_a_fitted_model_takes_bound_columns_and_is_stamped(self) -> None:
        for model, form in f.fit(f.lgb()), f.fit(f.encoded(f.logistic()), f.TWO, f.plain):
            self.prepare(model, form(f.TEST).assign(note="a"), bound=["note"])
            self.assertEqual([port["name"] for port in sliceproof._models._ports(self.out, None) if port.get("bound")], ["note"])
            self.assertEqual({entry.key: entry.value for entry in onnx.load(self.out).metadata_props}["sliceproof.rules"], "0.3.1")

    def test_an_onnx_file_takes_bound_columns(self) -> None:
        rows = pd.DataFrame(np.float32(f.full(f.TRAIN[:400]))).add_prefix("c")
        for model, bits in (f.forest(), None), (f.scaled(f.logistic()), None), (f.scaled(f.logistic()), 16):
            with self.subTest(model=model, bits=bits):
                onnx.save(to_onnx(model.fit(rows.to_numpy(), f.TWO[:400]), rows.to_numpy()), self.folder / "exported.onnx")
                self.prepare(self.folder / "exported.onnx", rows.assign(group=7), bound=["group"], bits=bits)
                self.assertEqual([port["name"] for port in sliceproof._models._ports(self.out, None) if port.get("bound")], ["group"])
                scores = sliceproof.run(self.out, rows.assign(group=7))
                np.testing.assert_allclose(scores["output_probability"], model.predict_proba(rows.to_numpy()), atol=1e-2 if bits else 1e-5)

    def test_an_output_that_repeats_an_input_or_is_constant_is_left_out(self) -> None:
        rows, model = np.float32(f.full(f.TEST)), f.fit(f.scaled(f.logistic()), f.TWO, f.full)[0]
        exported = to_onnx(model, rows, options={"zipmap": False, "output_class_labels": True})
        exported.graph.output.append(exported.graph.input[0])
        onnx.save(exported, self.folder / "exported.onnx")
        self.assertIn("['class_labels', 'X']", self.prepare(self.folder / "exported.onnx", {"X": rows}, bound=["note"]).notes[-1])
        np.testing.assert_allclose(sliceproof.run(self.out, {"X": rows, "note": [["a"]] * len(rows)})["probabilities"], model.predict_proba(rows), atol=1e-5)

    def test_how_bound_values_are_spelled(self) -> None:
        times = pd.to_datetime(["2026-03-01", "2026-03-01 10:20:30.5", "2026-03-01 10:00", None], format="ISO8601")
        frame = pd.DataFrame({"a": times, "b": times.tz_localize("+01:00"), "c": [7, 0.1, -2e20, np.nan], "d": pd.Categorical([3, 3, None, 2**60 + 1])})
        spelled = from_frame(as_table(frame), [{"name": name, "datatype": "BYTES", "shape": [1, 1], "bound": True} for name in frame], False)
        self.assertEqual({name: values.ravel().tolist() for name, values in spelled.items()}, {
            "a": ["2026-03-01", "2026-03-01 10:20:30.5", "2026-03-01 10:00:00", ""],
            "b": ["2026-02-28 23:00:00Z", "2026-03-01 09:20:30.5Z", "2026-03-01 09:00:00Z", ""],
            "c": ["7", "0.1", "-200000000000000000000", ""],
            "d": ["3", "3", "", "1152921504606846977"],
        })  # fmt: skip

    def test_a_librarys_own_file(self) -> None:
        stopped, trees = f.FEW["xgboost"]()[0], f.fit(f.lgb())[0]
        stopped.save_model(self.folder / "model.ubj")
        trees.booster_.save_model(self.folder / "model.lgb")
        (self.folder / "MLmodel").write_text("flavors:\n  python_function: {}\n  lightgbm:\n    data: model.lgb\n")
        for model, path in (stopped, self.folder / "model.ubj"), (trees, self.folder):
            with self.subTest(path):
                self.prepare(path)
                f.check(model, f.TEST, self.out)

    def test_a_pickle_is_loaded_only_if_it_is_trusted(self) -> None:
        model, _ = f.fit(f.forest(), f.TWO, f.codes)
        (self.folder / "MLmodel").write_text("flavors:\n  sklearn:\n    pickled_model: model.pkl\n")
        for compression in 0, 3:
            joblib.dump(model, path := self.folder / "model.pkl", compress=compression)
            for given in path, self.folder:
                with mock.patch("joblib.load") as load, self.assertRaisesRegex(sliceproof.Refused, "trust_pickle=True"):
                    self.prepare(given, f.codes(f.TEST))
                load.assert_not_called()
        self.prepare(path, f.codes(f.TEST), trust_pickle=True)
        f.check(model, f.codes(f.TEST), self.out)

    def test_what_is_refused_is_named(self) -> None:
        text = compose.make_column_transformer((feature_extraction.text.TfidfVectorizer(), "kind"))
        refused = {
            "linear_tree": f.fit(f.lgb(linear_tree=True)),
            "objective, binary:hinge": f.fit(f.xgb(objective="binary:hinge")),
            "no predict_proba": f.fit(svm.LinearSVC(), f.TWO, f.full),
            "TfidfVectorizer takes the column 'kind' as text": f.fit(pipeline.make_pipeline(text, f.logistic()), f.TWO, f.filled),
            "function <lambda>.*uses ffill": f.fit(pipeline.make_pipeline(preprocessing.FunctionTransformer(lambda x: x.assign(amount=x.amount.ffill())), f.lgb())),
            "of the function sin": f.fit(f.scaled(preprocessing.FunctionTransformer(np.sin), f.forest()), f.TWO, f.full),
        }
        for reason, (model, form) in refused.items():
            with self.subTest(reason), self.assertRaisesRegex(sliceproof.Refused, reason):
                self.prepare(model, form(f.TEST))


for _name, _make in f.FEW.items():
    setattr(FittedTest, f"test_{_name}", lambda self, make=_make: f.prepare_and_check(make, self.out) and None)

if __name__ == "__main__":
    unittest.main()
