"""Jumps after sums, whose terms each engine adds in an order of its own. The new file has one answer, so nothing is marked."""

from typing import Any

import numpy as np
import onnx
from skl2onnx import to_onnx
from sklearn.cluster import KMeans
from sklearn.compose import make_column_transformer
from sklearn.decomposition import PCA, TruncatedSVD
from sklearn.ensemble import BaggingClassifier, ExtraTreesClassifier, RandomForestClassifier, RandomForestRegressor, StackingClassifier
from sklearn.linear_model import Ridge
from sklearn.neighbors import KNeighborsClassifier, KNeighborsRegressor
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import KBinsDiscretizer, PowerTransformer, StandardScaler

import test_fidelity
from cases import TIES, Array, f32, model, normal, random


def forest() -> RandomForestRegressor:
    return RandomForestRegressor(20, max_depth=10, random_state=0)


def years(columns: int) -> Array:
    return np.c_[2000 + random.integers(0, 25, 1000), random.integers(0, 10, (1000, columns - 1))]


class PipelinesTest(test_fidelity.FidelityTest):
    def ordinary(self, x: Array, *steps: Any, y: Array | None = None, trained: int = 400, atol: float = 1e-5, **options: Any) -> None:
        """Holds all but a few new rows to the original, in float32 or in doubles. The float32 run alone differs on up to a tenth."""
        x = f32(x)
        fitted = make_pipeline(*steps).fit(x[:trained], normal(trained) if y is None else y[:trained])
        self.prepare(to_onnx(fitted, x[:1], options=options or None), {"X": x[:100]}, tolerance=TIES)
        self.assertLess(self.disputed({"X": x[trained:]}, atol).mean(), 0.01)

    def test_trees_after_four_projections(self) -> None:
        """Some rows lie exactly on a split, and each must take the side that the reference gives it: a sum, with the mean after it, rounds once.

        The weights are drawn, since a PCA of whitened columns is whichever rotation the processor's rounding picks."""

        def product(x: Array, w: Array, mean: Array | float = 0) -> Array:
            return f32((x[:, :, None].astype(np.float64) * w).sum(1) - mean)

        x = f32(random.integers(0, 10, (1000, 3)))
        steps = make_pipeline(PCA(), StandardScaler(), PCA(), TruncatedSVD(2, random_state=0), PCA()).fit(x)
        first, scaler, second, third, fourth = (step for _, step in steps.steps)
        for step in first, second, third, fourth:
            step.components_, step.mean_ = normal(*step.components_.shape), normal(step.n_features_in_)
        scaler.mean_, scaler.scale_ = normal(3), 1 + abs(normal(3))
        scaled = product(x - first.mean_, first.components_.T, scaler.mean_) * (1 / scaler.scale_)
        projected = product(product(product(scaled - second.mean_, second.components_.T), third.components_.T, fourth.mean_), fourth.components_.T)
        trees = forest().fit(projected[:400], normal(400))
        graph = to_onnx(make_pipeline(steps, trees), x[:1])
        self.prepare(graph, {"X": x[:100]}, tolerance=TIES)
        np.testing.assert_allclose(self.last_outputs({"X": x[400:]}).ravel(), trees.predict(projected[400:]), 1e-5, 1e-5)

    def test_bins_between_two_layers(self) -> None:
        self.ordinary(random.integers(0, 10, (1000, 3)), PCA(), KBinsDiscretizer(30, encode="onehot-dense", quantile_method="linear"), Ridge())

    def test_bins_after_a_power_transformer(self) -> None:
        x = np.c_[random.poisson(2, 500), normal(500)]
        self.ordinary(x, PowerTransformer(), KBinsDiscretizer(2, encode="onehot-dense", quantile_method="linear"), Ridge())

    def test_trees_after_forests(self) -> None:
        first = [("a", RandomForestClassifier(10, random_state=0)), ("b", ExtraTreesClassifier(10, random_state=0))]
        stack = StackingClassifier(first, RandomForestClassifier(11, random_state=0), cv=2)
        self.ordinary(normal(1000, 3), stack, y=random.integers(0, 2, 1000), zipmap=False)

    def test_neighbours_that_are_almost_equally_near(self) -> None:
        self.ordinary(random.integers(0, 10, (700, 3)), StandardScaler(), KNeighborsRegressor(), trained=100)

    def test_many_neighbours(self) -> None:
        self.ordinary(random.poisson(2, (830, 10)), StandardScaler(), KNeighborsRegressor(), trained=800)
        self.assertLess(sum(node.op_type.startswith("ReduceSum") for node in onnx.load(self.out).graph.node), 10)

    def test_other_neighbours_that_tie(self) -> None:
        x, y = random.poisson(2, (200, 5)), random.integers(0, 2, 200)
        self.ordinary(x, KNeighborsRegressor(p=3), trained=60)
        self.ordinary(x, BaggingClassifier(KNeighborsClassifier(), n_estimators=4, random_state=0), y=y, trained=30, zipmap=False)

    def test_manhattans_distance(self) -> None:
        self.ordinary(random.poisson(2, (1100, 10)), StandardScaler(), KNeighborsRegressor(p=1), trained=100)

    def test_neighbours_in_three_hundred_columns(self) -> None:
        """Many distances tie, so the float32 run differs from one of ONNX Runtime's settings to another. The judge is NumPy's."""
        x, y = f32(random.poisson(0.3, (160, 300)) / 10), normal(60)
        self.prepare(to_onnx(KNeighborsRegressor().fit(x[:60], y), x[:1]), {"X": x[60:]}, tolerance=TIES)
        distances = np.sqrt(f32(np.square(x[60:, None] - x[:60]).sum(2, np.float64)))
        nearest = distances.argsort(1, kind="stable")[:, :5]
        np.testing.assert_allclose(self.last_outputs({"X": x[60:]}).ravel(), y[nearest].mean(1), 1e-5, 1e-6)

    def test_clusters_of_years(self) -> None:
        self.ordinary(years(4), KMeans(5, random_state=0), atol=1e-3)

    def test_many_clusters_of_years(self) -> None:
        rows = np.random.default_rng(1)
        self.ordinary(np.c_[rows.integers(2005, 2025, 700), rows.poisson(2, (700, 9))], KMeans(60, random_state=0), atol=1e-3)

    def test_auto_keeps_in_floats_what_no_precision_can_hold(self) -> None:
        x = f32(years(4))
        self.assertIsNone(self.prepare(to_onnx(KMeans(5, random_state=0).fit(x), x[:1]), {"X": x[:100]}, bits="auto", tolerance=0.05).bits)
        self.assertFalse(self.disputed({"X": x[100:200]}, 1e-3).any())

    def test_a_year_before_a_wide_projection(self) -> None:
        self.ordinary(years(30), TruncatedSVD(10, random_state=0), forest())

    def test_a_year_beside_inexact_columns(self) -> None:
        self.ordinary(years(10), make_column_transformer((PowerTransformer(), list(range(1, 10))), remainder="passthrough"), TruncatedSVD(5, random_state=0), forest())

    def test_a_year_among_three_hundred_columns(self) -> None:
        self.ordinary(years(300), TruncatedSVD(5, random_state=0), forest())

    def test_a_layer_that_marks_few_requests_stays_cheap(self) -> None:
        x = normal(400, 32)
        graph = to_onnx(make_pipeline(PCA(), forest()).fit(x, normal(400)), x[:1])
        self.assertLess(self.prepare(graph, {"X": x}).row_cost, 0.01)


class DepthTest(test_fidelity.FidelityTest):
    def at_the_jump(self, nodes: str, shape: tuple[int, ...], is_rounded_once: bool = True, **constants: Any) -> None:
        """The nodes give one value v, which is compared. Tries requests that are as near that jump as bisection gets them.

        If the proof rounds each node once, they must all fall as they do in doubles."""
        ports = f"(float[N, {', '.join(map(str, shape))}] x) => (float[N, 1] y)"
        value = test_fidelity.session(model(f"{ports} {{ {nodes} y = Identity(v) }}", **constants), 1)

        def of(x: Array) -> Array:
            return np.concatenate([value.run(None, {"x": row[None]})[0] for row in x]).reshape(-1, *[1] * len(shape))

        x = 1000 + normal(200, *shape)
        x = x[np.argsort(of(x).ravel())]
        low, high, limit = x[:100], x[100:], of(x[99:101]).mean()
        for _ in range(16):
            is_below = of(middle := (low + high) / 2) <= limit
            low, high = np.where(is_below, middle, low), np.where(is_below, high, middle)
        self.prepare(model(f"{ports} {{ {nodes} b = Greater(v, limit) y = Cast<to = 1>(b) }}", limit=f32(limit), **constants), {"x": x[::10]})
        near = {"x": np.concatenate([low, high])}
        if is_rounded_once:
            self.rounded_once(near)
        else:
            self.disputed(near, 0)
        self.assertLess(self.disputed({"x": x}, 0).mean(), 0.05)  # Two of them define the limit, and their mean is 1,000 times their spread.

    def test_layers(self) -> None:
        w = normal(20, 20)
        inner = "".join(f"p{i + 1} = MatMul(h{i}, u) h{i + 1} = {('Relu', 'Tanh')[i % 2]}(p{i + 1}) " for i in range(3))
        self.at_the_jump(f"h0 = Gemm(x, w, c) {inner} v = MatMul(h3, z)", (20,), w=w, c=-1000 * w.sum(0), u=normal(20, 20) / 5, z=normal(20, 1))

    def test_a_batch_normalization(self) -> None:
        constants = {"g": normal(12), "bias": normal(12), "mean": 1000 + normal(12), "var": 9 + normal(12), "z": normal(12, 1)}
        self.at_the_jump("q = BatchNormalization(x, g, bias, mean, var) v = MatMul(q, z)", (12,), is_rounded_once=False, **constants)

    def test_weights_that_onnx_runtime_does_not_pack(self) -> None:
        self.at_the_jump("z = Transpose(w) v = MatMul(x, z)", (12,), w=normal(1, 12))

    def test_a_wide_network(self) -> None:
        w = normal(20, 1100)
        self.at_the_jump("h = Gemm(x, w, c) r = Relu(h) v = MatMul(r, z)", (20,), w=w, c=-1000 * w.sum(0), z=normal(1100, 1))

    def test_a_plain_sum(self) -> None:
        self.at_the_jump("v = ReduceSum(x, last)", (10,), last=[1])

    def test_round_weights(self) -> None:
        self.at_the_jump("v = MatMul(x, w)", (80,), w=f32(random.integers(-4, 5, (80, 1))) / 2)

    def test_a_normalization(self) -> None:
        w = normal(12, 12)
        self.at_the_jump("h = Gemm(x, w, c) n = LayerNormalization(h, g) v = MatMul(n, z)", (12,), is_rounded_once=False, w=w, c=-1000 * w.sum(0), g=normal(12), z=normal(12, 1))

    def test_a_convolution(self) -> None:
        w = normal(3, 2, 3)
        nodes = "h = Conv(x, w, c) p = MaxPool<kernel_shape = [2]>(h) a = AveragePool<kernel_shape = [3]>(p) f = Flatten(a) v = MatMul(f, z)"
        self.at_the_jump(nodes, (2, 6), is_rounded_once=False, w=w, c=-1000 * w.sum((1, 2)), z=normal(3, 1))

    def test_a_product_of_two_activations(self) -> None:
        self.at_the_jump("r = Unsqueeze(x, one) k = Unsqueeze(x, two) p = MatMul(r, k) v = Flatten(p)", (10,), one=[1], two=[2])

    def test_exact_sums_tie_with_no_mark(self) -> None:
        x = np.r_[f32(random.integers(0, 3, (100, 80))) / 4, np.eye(2, 80, dtype="f4") * f32(0.1)]
        for nodes in ("s = ReduceSum(x, last)", "s = MatMul(x, w)"):
            text = f"(float[N, 80] x) => (float[N, 3] y) {{ {nodes} b = Equal(s, limits) y = Cast<to = 1>(b) }}"
            self.prepare(model(text, last=[1], w=np.ones((80, 1), "f4"), limits=f32([0.1, 20, 20.25])), {"x": x[:2]})
            self.assertFalse(self.right_or_marked({"x": x}, 0).any())

    def test_a_larger_network_is_no_dearer_for_ending_in_a_jump(self) -> None:
        text = "(float[N, 8] x) => (float[N, 1] y) { a = MatMul(x, u) s = Sigmoid(a) t = Tanh(a) h = Mul(s, t) p = MatMul(h, v) q = MatMul(p, w) y = %s(q) }"
        weights, samples = {"u": normal(8, 100), "v": normal(100, 8), "w": normal(8, 1)}, {"x": normal(9, 8)}
        plain, jumping = (self.prepare(model(text % op, **weights), samples).row_cost for op in ("Neg", "Sign"))
        self.assertLess(jumping, 1.5 * plain)

    def test_the_rows_of_a_fixed_batch_stay_apart(self) -> None:
        graph = model("(float[4, 80] x) => (float[4, 1] y) { s = MatMul(x, w) r = Floor(s) y = Identity(r) }", w=np.ones((80, 1), "f4"))
        self.assertEqual(self.prepare(graph, {"x": normal(8, 80)}).saturated, 0)
