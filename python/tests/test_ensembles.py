"""Holds models that mix trees with other models to ONNX Runtime."""

from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import helper
from skl2onnx import to_onnx
from sklearn import ensemble
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import sliceproof
import test_fidelity
from cases import f32, model, normal, random

EXPORTS = Path(__file__).parents[2] / "internal/ml/importer/trees/testdata"


def members(*names: str) -> list[tuple[str, Any]]:
    kinds = {
        "forest": ensemble.RandomForestClassifier(9, min_samples_leaf=3, random_state=0),
        "boosted": ensemble.GradientBoostingClassifier(n_estimators=12, random_state=0),
        "line": make_pipeline(StandardScaler(), LogisticRegression()),
        "network": MLPClassifier((6,), solver="lbfgs", alpha=1, tol=0.05, random_state=0),
        "means": ensemble.RandomForestRegressor(5, random_state=0),
        "sums": ensemble.GradientBoostingRegressor(n_estimators=12, random_state=0),
        "ridge": Ridge(),
    }
    return [(name, kinds[name]) for name in names]


class EnsemblesTest(test_fidelity.FidelityTest):
    def exported(self, estimator: Any, classes: Any = None) -> onnx.ModelProto:
        x = normal(400, 4)
        x[:, 3] = x[:, 3] > 0
        y = x[:, 0] - x[:, 1] ** 2 + x[:, 3] + normal(400) / 2
        estimator.fit(x, y if classes is None else np.array(classes)[np.digitize(y, [-0.5, 1][: len(classes) - 1])])
        return to_onnx(estimator, x[:1])

    def test_votes(self) -> None:
        for classes in ([0, 1], [3, 7], ["low", "middle", "high"]):
            for voting in ("soft", "hard"):
                with self.subTest(classes=classes, voting=voting):
                    voters, weights = members("forest", "boosted", "line", "network"), np.array([6, 5, 3, 7])
                    vote = ensemble.VotingClassifier(voters, voting=voting, weights=weights, flatten_transform=False)
                    self.faithful(self.exported(vote, classes), {"X": normal(200, 4)}, atol=1e-6)
        self.faithful(self.exported(ensemble.VotingRegressor(members("means", "sums", "ridge"))), {"X": 3 * normal(200, 4)}, atol=1e-5)

    def test_stacks(self) -> None:
        for classes in ([0, 1], [0, 1, 2]):
            for name, last in members("line", "boosted"):
                with self.subTest(classes=classes, last=name):
                    stack = ensemble.StackingClassifier(members("forest", "boosted", "line"), last, cv=2, passthrough=True)
                    self.faithful(self.exported(stack, classes), {"X": normal(200, 4)}, atol=1e-5)
        stack = ensemble.StackingRegressor(members("means", "ridge"), members("sums")[0][1], cv=2)
        self.faithful(self.exported(stack), {"X": normal(200, 4)}, atol=1e-5)

    def test_each_mode_of_split_at_its_threshold_and_for_a_missing_value(self) -> None:
        limits = f32([-1.5, 0, 0.1, 2, np.inf])
        stumps = [(mode, missing, limit) for mode in ("LEQ", "LT", "GT", "GTE", "EQ", "NEQ") for missing in (0, 1) for limit in limits.tolist()]
        count, graph = len(stumps), model("(float[N, 2] x) => (float[N, K] y) { y = Identity(x) }")
        lists = {
            "nodes_treeids": np.repeat(range(count), 3).tolist(),
            "nodes_nodeids": [0, 1, 2] * count,
            "nodes_featureids": [1, 0, 0] * count,
            "nodes_truenodeids": [1, 0, 0] * count,
            "nodes_falsenodeids": [2, 0, 0] * count,
            "nodes_modes": [name for mode, _, _ in stumps for name in ("BRANCH_" + mode, "LEAF", "LEAF")],
            "nodes_missing_value_tracks_true": [flag for _, missing, _ in stumps for flag in (missing, 0, 0)],
            "nodes_values": [value for _, _, limit in stumps for value in (limit, 0.0, 0.0)],
            "target_treeids": np.repeat(range(count), 2).tolist(),
            "target_ids": np.repeat(range(count), 2).tolist(),
            "target_nodeids": [1, 2] * count,
            "target_weights": [1.0, -1.0] * count,
        }
        graph.graph.node[0].CopyFrom(helper.make_node("TreeEnsembleRegressor", ["x"], ["y"], domain="ai.onnx.ml", n_targets=count, **lists))
        x = np.concatenate([limits[:-1], np.nextafter(limits[:-1], f32(9)), np.nextafter(limits, f32(-9)), f32([np.nan])])
        self.faithful(graph, {"x": np.stack([np.zeros_like(x), x], 1)}, rtol=0)

    def test_trees_as_each_library_exports_them(self) -> None:
        x = normal(120, 6) * f32([1, 10, 1000, 0.01, 1, 1])
        x[:, 4] = random.integers(0, 12, len(x))
        x[2:][random.random(x[2:].shape) < 0.15] = np.nan
        libraries = "xgboost_binary xgboost_classes lightgbm_binary lightgbm_categories lightgbm_words catboost_binary catboost_words boosted_histogram"
        for name in libraries.split():
            with self.subTest(name):
                graph = onnx.load(EXPORTS / f"{name}.onnx")
                self.faithful(graph, {graph.graph.input[0].name: x}, atol=1e-6)

    def test_the_refusals_lead_to_what_works(self) -> None:
        graph, rows = self.exported(ensemble.VotingRegressor(members("means", "ridge"))), {"X": normal(20, 4)}
        with self.assertRaisesRegex(sliceproof.Refused, "trees can't be quantized.*leave out bits="):
            self.prepare(graph, rows, bits="auto")
        with self.assertRaisesRegex(sliceproof.Refused, "pass the model to sliceproof.prepare"):
            sliceproof.run(self.source, rows)
        self.prepare(graph, rows)
        proofs = sliceproof.prove(self.out, rows, self.folder / "receipts", slices=1)
        verified = sliceproof.verify(proofs.receipts[7], proofs.commitment).outputs
        np.testing.assert_array_equal(verified["variable"].ravel(), sliceproof.run(self.out, rows)["variable"][7])
