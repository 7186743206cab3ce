"""Holds real exporters' pipelines to ONNX Runtime, on requests that are far from the samples or lie on an edge.

A score with no mark must be right, in float32 or on an edge in doubles, and under 1% of ordinary claims may be marked. SLICEPROOF_SEED draws other claims.
"""

import os
import warnings
from typing import Any

import numpy as np
import onnx
import xgboost
from onnxmltools.convert.xgboost.operator_converters.XGBoost import convert_xgboost
from onnxruntime.transformers.float16 import convert_float_to_float16
from skl2onnx import to_onnx, update_registered_converter
from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes
from skl2onnx.sklapi import CastTransformer
from sklearn import ensemble, preprocessing, svm
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.naive_bayes import GaussianNB
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline

import sliceproof
import test_fidelity
from cases import Array, f32, model, random

update_registered_converter(
    xgboost.XGBClassifier, "XGB", calculate_linear_classifier_output_shapes, convert_xgboost, options={"nocl": [True, False], "zipmap": [True, False]}
)

ROUND = [k * 10**n for n in range(1, 6) for k in range(1, 10)] + [2**n for n in range(4, 18)]


def claims(count: int) -> Array:
    """Returns amounts in cents, premiums, ages and deductibles."""
    amounts = np.round(random.lognormal([6.5, 6], [1.2, 0.5], (count, 2)), 2).clip(1, 50_000)
    return f32(np.c_[amounts, random.integers(18, 80, count), random.choice([100, 250, 500, 1000], count)])


def history() -> tuple[Array, Array]:
    """Returns claims and their labels. A fifth have round amounts, which are suspect."""
    x = claims(800)
    is_round = random.random(len(x)) < 0.2
    x[is_round, 0] = random.choice(np.arange(500, 20_001, 500), is_round.sum())
    return x, np.int64(random.random(len(x)) < 0.05 + 0.6 * is_round + 0.2 * (x[:, 2] < 30) + 0.1 * (x[:, 3] == 250))


def edges(trained: Array) -> Array:
    """Returns training rows, their neighbouring floats, and ordinary claims with one odd value each."""
    odd = f32([0, -0.0, np.nan, -1, 1e-40, 65_504, 65_520, 75_000, 1e9, 3e38, -3e38, *ROUND])
    changed = claims(4 * len(odd))
    changed[np.arange(len(changed)), np.repeat(range(4), len(odd))] = np.tile(odd, 4)
    return np.r_[trained[:300], np.nextafter(trained[:40], f32(0)), np.nextafter(trained[:40], f32(np.inf)), changed]


def vote() -> Any:
    members = [("line", LogisticRegression()), ("trees", xgboost.XGBClassifier(n_estimators=15, max_depth=4, n_jobs=1))]
    return ensemble.VotingClassifier(members, voting="soft", flatten_transform=False)


def in_doubles(step: Any) -> list[Any]:
    return [CastTransformer(np.float64), step, CastTransformer(np.float32)]


class ExportersTest(test_fidelity.FidelityTest):
    def setUp(self) -> None:
        super().setUp()
        random.bit_generator.state = np.random.default_rng(int(os.environ.get("SLICEPROOF_SEED", "0"))).bit_generator.state
        self.enterContext(warnings.catch_warnings(action="ignore"))
        self.x, self.y = history()

    def check(self, graph: onnx.ModelProto, atol: float = 0.002) -> None:
        self.prepare(graph, {"X": claims(2)}, tolerance=np.inf)
        self.assertLess(self.right_or_marked({"X": claims(400)}, atol).mean(), 0.01)
        rows = edges(self.x)
        unmarked = rows[[not test_fidelity.is_marked(result) for result in self.results(test_fidelity.one_by_one({"X": rows}))]]
        self.assertLess(self.disputed({"X": unmarked}, atol).mean(), 0.01)

    def exported(self, *steps: Any) -> onnx.ModelProto:
        pipeline = make_pipeline(*steps).fit(self.x, self.y)
        return to_onnx(pipeline, self.x[:1], options={preprocessing.StandardScaler: {"div": "div"}}, target_opset={"": 18, "ai.onnx.ml": 3})

    def pipelines(self, *lists: list[Any]) -> None:
        for steps in lists:
            with self.subTest([type(step).__name__ for step in steps]):
                self.check(self.exported(*steps))

    def test_support_vector_machines(self) -> None:
        self.pipelines([svm.SVC(gamma="auto")], [svm.SVR(gamma=0.01)], [svm.OneClassSVM(gamma=0.1)], [preprocessing.StandardScaler(), svm.SVC()])

    def test_scalers_before_a_vote_of_trees(self) -> None:
        scalers = [preprocessing.StandardScaler, preprocessing.RobustScaler, preprocessing.MaxAbsScaler]
        self.pipelines(*([*in_doubles(scaler()), vote()] for scaler in scalers), [preprocessing.MinMaxScaler(), vote()])

    def test_other_steps_before_a_vote_of_trees(self) -> None:
        powers = make_column_transformer((preprocessing.PowerTransformer(), [0, 1]), (preprocessing.StandardScaler(), [2, 3]))
        self.pipelines([powers, vote()], *([preprocessing.Normalizer(norm), vote()] for norm in ("max", "l1", "l2")))

    def test_imputers_bins_and_categories(self) -> None:
        encoders = (preprocessing.KBinsDiscretizer(encode="onehot-dense"), [0, 2]), (preprocessing.OneHotEncoder(handle_unknown="ignore"), [3])
        self.pipelines([make_column_transformer(*encoders), LogisticRegression()], [SimpleImputer(), GaussianNB()])

    def test_quantiles_that_repeat(self) -> None:
        self.x[:, 3] = self.x[:, 3] > 250
        graph = self.exported(preprocessing.QuantileTransformer(n_quantiles=8), ensemble.RandomForestClassifier(3, max_depth=4, random_state=0))
        self.prepare(graph, rows := {"X": self.x[:100]})
        self.assertFalse(self.right_or_marked(rows, 0.002).any())
        with self.assertRaisesRegex(sliceproof.Refused, "would show .* sliceproof.prepare"):  # Quantiles are values of training rows.
            sliceproof.run(self.source, rows)

    def test_a_network_that_is_converted_to_float16(self) -> None:
        network = MLPClassifier((8,), activation="tanh", max_iter=30, random_state=0)
        graph = self.exported(preprocessing.StandardScaler(), network)
        self.check(convert_float_to_float16(graph, keep_io_types=True), atol=0.02)

    def test_features_in_the_nodes_that_pytorch_writes(self) -> None:
        digits = "l = Log(a) e = Div(l, ln10) d = Floor(e)"
        for nodes in [
            f"{digits} y = Identity(d)",
            "l = Log(a) e = Div(l, ln2) y = Floor(e)",
            f"{digits} u = Pow(ten, d) q = Div(a, u) y = Floor(q)",
            "r = Sqrt(a) s = Mul(r, r) c = Equal(s, a) y = Cast<to = 1>(c)",
            "r = Pow(a, third) y = Ceil(r)",
            "q = Div(a, b) y = Tanh(q)",
            "g = Cast<to = 10>(a) h = Cast<to = 10>(b) q = Div(g, h) r = Sqrt(q) t = Tanh(r) y = Cast<to = 1>(t)",
        ]:
            with self.subTest(nodes):
                text = f"(float[N, 4] X) => (float[N, 1] y) {{ a, b, age, rest = Split<axis = 1, num_outputs = 4>(X) {nodes} }}"
                self.check(model(text, ln10=float(np.log(10)), ln2=float(np.log(2)), ten=10.0, third=1 / 3))
