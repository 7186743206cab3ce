"""Tests that prepare(reasons=) proves each reason's share of the raw score, as other programs compute it."""

import importlib.util
import tempfile
import unittest
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import xgboost
from sklearn import decomposition, ensemble, linear_model, multiclass, neural_network, pipeline, preprocessing

import fitted_models as f
import sliceproof

REASONS = {"who": ["provider", "zone"], "=size\n<b>": ["amount"], "kind": ["kind", "urgent"], "when": ["year", "age"], "rate": ["rate"]}
GROUPS = np.array([[column in columns for columns in REASONS.values()] for column in f.TRAIN], float)
BY_NUMBER = {name: [list(f.TRAIN).index(column) for column in columns] for name, columns in REASONS.items()}


class ReasonsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(warnings.catch_warnings(action="ignore"))
        self.out = Path(self.enterContext(tempfile.TemporaryDirectory()), "model.onnx")

    def shares(self, model: Any, form: f.Form, reasons: Any = REASONS) -> np.ndarray:
        self.report = sliceproof.prepare(model, form(f.TRAIN[:300]), self.out, reasons=reasons, quiet=True)
        return f.check(model, form(f.TEST), self.out)["reasons"]

    def adds_up(self, shares: np.ndarray, raw: np.ndarray) -> None:
        """The raw score is a constant and the shares."""
        self.assertGreater(np.ptp(raw), 0.1)
        self.assertLess(np.ptp(raw - shares.sum(1, dtype=float)), 2e-5)

    def test_xgboost_gives_the_same_shares(self) -> None:
        for y in f.TWO, f.THREE:
            model, form = f.fit(f.xgb(), y)
            theirs = model.get_booster().predict(xgboost.DMatrix(f.TEST, enable_categorical=True), pred_contribs=True, approx_contribs=True)
            theirs = theirs if theirs.ndim == 2 else theirs[np.arange(len(theirs)), model.predict(f.TEST)]
            np.testing.assert_allclose(self.shares(model, form), theirs[:, :-1] @ GROUPS, atol=3e-6)

    def test_an_encoders_features_count_for_their_column(self) -> None:
        model, form = f.fit(f.encoded(f.forest()), f.TWO, f.plain)
        x, expected = model[0].transform(form(f.TEST)), np.zeros((len(f.TEST), len(REASONS)))
        columns = [list(f.TRAIN).index(name.split("__")[1].split("_")[0]) for name in model[0].get_feature_names_out()]
        for each in model[-1].estimators_:
            tree = each.tree_
            for row, path in enumerate(each.decision_path(x).tolil().rows):
                expected[row] += np.diff(tree.value[path, 0, 1]) @ GROUPS[columns][tree.feature[path[:-1]]] / len(model[-1].estimators_)
        np.testing.assert_allclose(self.shares(model, form), expected, atol=1e-6)

    def test_the_shares_of_other_trees_add_up(self) -> None:
        ratio = pipeline.make_pipeline(preprocessing.FunctionTransformer(f.ratios), f.hgb())
        raw_scores = [(f.lgb(), lambda m: m.predict(f.TEST, raw_score=True)), (ratio, lambda m: m.decision_function(f.TEST))]
        if importlib.util.find_spec("catboost"):
            raw_scores.append((f.cat(iterations=200), lambda m: m.predict(f.filled(f.TEST), prediction_type="RawFormulaVal")))
        for model, raw in raw_scores:
            with self.subTest(type(model)):
                self.adds_up(self.shares(*f.fit(model, f.TWO, f.filled if "CatBoost" in str(type(model)) else f.same)), raw(model))

    def test_a_calibrated_model_has_the_mean_of_its_folds(self) -> None:
        model, form = f.fit(f.calibrated(f.hgb(), "sigmoid"))
        self.adds_up(self.shares(model, form), np.mean([pair.estimator.decision_function(f.TEST) for pair in model.calibrated_classifiers_], 0))

    def test_a_linear_model_is_exact(self) -> None:
        for last, y in (f.logistic(), f.TWO), (linear_model.Ridge(), f.RISK), (multiclass.OneVsRestClassifier(f.logistic()), f.THREE):
            with self.subTest(last):
                model, form = f.fit(f.encoded(last), y, f.plain)
                weights = np.vstack([each.coef_ for each in getattr(last, "estimators_", [last])])
                columns = [list(f.TRAIN).index(name.split("__")[1].split("_")[0]) for name in model[0].get_feature_names_out()]
                moved = model[0].transform(form(f.TEST)) - model[0].transform(form(f.TRAIN[:300])).mean(0)
                expected = moved * weights[model.predict(form(f.TEST)) if len(weights) > 1 else 0] @ GROUPS[columns]
                np.testing.assert_allclose(self.shares(model, form), expected, rtol=1e-6, atol=1e-5)

    def test_a_column_that_no_reason_names_is_in_no_share(self) -> None:
        model, form = f.fit(f.xgb(), f.TWO, f.codes)
        whole = self.shares(model, form, BY_NUMBER)
        np.testing.assert_allclose(self.shares(model, form, {name: BY_NUMBER[name] for name in ("rate", "who")}), whole[:, [4, 0]], atol=1e-6)
        self.assertIn("No reason names the columns [0, 1, 2, 4, 7]", str(self.report))

    def test_the_names_are_committed_to_and_a_receipt_has_the_top_ones(self) -> None:
        shares = self.shares(*f.fit(f.xgb()))
        proofs = sliceproof.prove(self.out, f.TEST[:20], self.out.parent / "receipts", slices=1)
        for row in range(0, 20, 4):
            top = [(name, share) for share, name in sorted(zip(shares[row], REASONS, strict=True), reverse=True) if share > 0][:3]
            self.assertEqual([(name, np.float32(share)) for name, share in sliceproof.verify(proofs.receipts[row], proofs.commitment).top_reasons.items()], top)
        file = onnx.load(self.out)
        (entry,) = [entry for entry in file.metadata_props if entry.key == "sliceproof.reasons"]
        entry.value = entry.value.replace("who", "whom")
        onnx.save(file, self.out)
        self.assertNotEqual(sliceproof.commit(self.out, slices=1), proofs.commitment)

    def test_what_has_no_reasons_is_refused(self) -> None:
        for cause, (model, form) in {
            "a sum over trees or over columns": f.fit(f.scaled(neural_network.MLPClassifier(4, max_iter=5)), f.TWO, f.full),
            "no raw score in common": f.fit(ensemble.VotingClassifier([("a", f.xgb()), ("b", f.forest())], voting="soft"), f.TWO, f.full),
            "a stack's last model": f.fit(ensemble.StackingClassifier([("a", f.xgb())], cv=2), f.TWO, f.full),
            "through its PCA": f.fit(f.scaled(decomposition.PCA(4), f.logistic()), f.TWO, f.full),
            "one target": f.fit(f.xgbr(), np.stack([f.RISK, f.COST], 1), f.full),
        }.items():
            with self.subTest(cause), self.assertRaisesRegex(sliceproof.Refused, cause):
                self.shares(model, form, BY_NUMBER)
        model, form = f.fit(f.xgb())
        for cause, reasons in {
            "doesn't take": {"a": ["note"]}, "in two reasons": {"a": ["age"], "b": ["age"]}, "list of one or more": {"a": "age"},
            "name must be": {" ": ["age"]}, "from 1 to 256 names": {},
        }.items():  # fmt: skip
            with self.subTest(cause), self.assertRaisesRegex(ValueError, cause):
                self.shares(model, form, reasons)
        self.assertFalse(self.out.exists())


if __name__ == "__main__":
    unittest.main()
