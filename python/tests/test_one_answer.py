"""A normalization after a sum loses no digits, and prepare tells last bits from its own misreadings."""

from typing import Any
from unittest import mock

import numpy as np
import onnx
from skl2onnx import to_onnx
from sklearn.decomposition import TruncatedSVD
from sklearn.ensemble import GradientBoostingRegressor
from sklearn.pipeline import make_pipeline

import sliceproof
import test_fidelity
from cases import Array, f32, model, normal, random
from sliceproof._prepare import convert
from sliceproof._prepare import graph as g


def months(count: int) -> Array:
    return f32(np.c_[202401 + random.integers(0, 12, count), random.poisson(2, (count, 9))])


class MeansTest(test_fidelity.FidelityTest):
    def equals_float64(self, layer: str, width: int, bias: Array) -> None:
        """The layer takes a month such as 202401 to sums h, which a normalization centres."""
        x, w, v = months(2000), normal(10, width) / 3, normal(width, 2) / f32(width**0.5)
        sums = x.astype(np.float64) @ w + bias
        gain, shift, mean, variance = 1 + normal(width) / 9, normal(width), f32(sums.mean(0)), f32(sums.var(0))
        text = f"""(float[N, 10] x) => (int64[N] label, float[N, 2] logits) {{ {layer} n = BatchNormalization(h, gain, shift, mean, variance)
            r = Relu(n) logits = MatMul(r, v) label = ArgMax<axis = 1, keepdims = 0>(logits) }}"""
        graph = model(text, w=w, bias=bias, v=v, gain=gain, shift=shift, mean=mean, variance=variance)
        self.prepare(graph, {"x": x[:200]})
        logits = np.maximum((sums - mean) / np.sqrt(variance.astype(np.float64) + 1e-5) * gain + shift, 0) @ v
        np.testing.assert_allclose(self.last_outputs({"x": x}), logits, 0, 2e-6)
        np.testing.assert_array_equal(sliceproof.run(self.out, {"x": x})["label"], logits.argmax(1))

    def test_a_wide_layer_of_months(self) -> None:
        self.equals_float64("h = Gemm(x, w, bias)", 256, normal(256))

    def test_a_layer_with_no_bias_that_onnx_runtime_fuses(self) -> None:
        self.equals_float64("h = MatMul(x, w)", 6, np.zeros(6, f32))

    def test_a_convolution(self) -> None:
        x, w, bias = 1000 + normal(50, 2, 5), normal(3, 2, 5), normal(3)
        sums = np.einsum("nck,ock->no", x.astype(np.float64), w) + bias
        text = "(float[N, 2, 5] x) => (float[N, 3, 1] y) { h = Conv(x, w, bias) y = BatchNormalization<epsilon = 0.0>(h, one, zero, mean, one) }"
        self.prepare(model(text, w=w, bias=bias, one=np.ones(3, f32), zero=np.zeros(3, f32), mean=f32(sums.mean(0))), {"x": x})
        np.testing.assert_array_equal(self.last_outputs({"x": x}), f32(sums - f32(sums.mean(0))))

    def test_a_mark_is_named_beside_a_layer_with_two_biases(self) -> None:
        text = "(float[N, 2] x) => (float[N, 2] y) { h = Gemm(x, w, b) s = Add(h, b) y = Sin(s) }"
        with self.assertRaisesRegex(sliceproof.Refused, "angle beyond"):
            self.prepare(model(text, w=normal(2, 2), b=normal(2)), {"x": 1e8 * normal(9, 2)})


class ReadingTest(test_fidelity.FidelityTest):
    def trees_after_a_projection(self) -> tuple[onnx.ModelProto, dict[str, Array]]:
        """Some samples lie on a split, where float32's sum and the exact sum take different sides."""
        x = f32(np.c_[random.integers(2000, 2025, 1900), random.poisson(2, (1900, 3))])
        fitted = make_pipeline(TruncatedSVD(2, random_state=0), GradientBoostingRegressor(n_estimators=20, random_state=0)).fit(x[:400], normal(400))
        return to_onnx(fitted, x[:1]), {"X": x[400:]}

    def test_the_report_counts_the_samples_that_last_bits_decide(self) -> None:
        graph, samples = self.trees_after_a_projection()
        report = self.prepare(graph, samples)
        ours, theirs = self.last_outputs(samples), self.of_original(test_fidelity.session(graph, 1), samples)
        self.assertEqual(report.differing, (abs(ours - theirs) > theirs.std() / 10).sum())
        self.assertGreater(report.outputs["variable"].error_over_spread, 0.01)
        self.assertIn(f"give {report.differing} of them another answer", str(report))
        self.assertFalse(self.disputed(samples, 1e-6).any())

    def test_it_counts_labels_too(self) -> None:
        graph = model("(float[N, 1] x) => (bool[N, 1] y) { s = Sigmoid(x) y = Less(s, tiny) }", tiny=1e-7)
        samples = {"x": f32(np.linspace(-19, 19, 1000))[:, None]}
        with self.assertRaisesRegex(sliceproof.Refused, r"rounding decides its outputs: \d+ of 1000 samples"):
            self.prepare(graph, samples, tolerance=1e-4)
        report = self.prepare(graph, samples)
        differing = (self.last_outputs(samples) != self.of_original(test_fidelity.session(graph, 1), samples)).sum()
        self.assertTrue(report.differing == differing > 0)

    def test_a_root_that_is_nan_only_in_the_original_is_another_answer(self) -> None:
        """As the distance of a sample from its own cluster's centre can be."""
        graph = model("(float[N, 3] x) => (float[N, 1] y) { s = MatMul(x, w) d = Sub(s, one) y = Sqrt(d) }", w=np.ones((3, 1), f32), one=1.0)
        report = self.prepare(graph, {"x": np.r_[1 + abs(normal(50, 3)), f32([[2**24, 1, -(2**24)]])]})
        self.assertEqual((report.differing, report.saturated), (1, 0))
        self.assertLess(report.outputs["y"].greatest, 1e-6)

    def test_a_large_share_is_refused_once(self) -> None:
        """Large terms cancel, as in a component that has no variance. In whatever order float32 adds them, only its rounding is left."""
        large = f32(random.uniform(1e4, 2e4, (500, 32)))
        x = random.permuted(np.c_[large, -large, np.sign(normal(500, 1)) / 1024], axis=1)
        graph = model("(float[N, 65] X) => (float[N, 1] y) { s = MatMul(X, w) y = Sign(s) }", w=np.ones((65, 1), f32))
        with self.assertRaisesRegex(sliceproof.Refused, r"rounding decides its outputs: \d+ of 400 samples.*no variance.*tolerance="):
            self.prepare(graph, {"X": x[100:]})
        self.assertFalse(self.out.exists())
        report = self.prepare(graph, {"X": x[100:]}, tolerance=1)
        self.assertEqual(report.saturated, 0)
        self.assertGreater(report.differing, 100)

    def misread(self, op: str, reading: Any, graph: onnx.ModelProto, samples: dict[str, Array]) -> None:
        self.prepare(graph, samples)
        self.out.unlink()
        with mock.patch.dict(convert.OPERATORS, {op: reading}), self.assertRaisesRegex(sliceproof.Refused, "misread"):
            self.prepare(graph, samples)
        self.assertFalse(self.out.exists())

    def test_a_misreading_is_refused_though_last_bits_decide_other_samples(self) -> None:
        self.misread("MatMul", lambda n: g.mul(g.matmul(*n.inputs), 1.00001), *self.trees_after_a_projection())

    def test_so_is_one_that_a_single_sample_shows(self) -> None:
        x = abs(normal(500, 2))
        x[7, 0] = -3
        self.misread("Abs", lambda n: n.x, model("(float[N, 2] x) => (float[N, 1] y) { a = Abs(x) y = MatMul(a, w) }", w=f32([[1], [0.3]])), {"x": x})

    def test_so_is_the_side_of_a_tie_that_no_rounding_reaches(self) -> None:
        graph = model("(float[N, 1] x) => (bool[N, 1] y) { y = LessOrEqual(x, k) }", k=3.0)
        self.misread("LessOrEqual", lambda n: g.elementwise("Less", *n.inputs), graph, {"x": f32(random.integers(0, 20, (300, 1)))})
