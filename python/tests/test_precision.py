"""Tests of how bits="auto" reaches its tolerance, on small models that are hard in the ways that trained ones are."""

import math
from typing import Any
from unittest import mock

import numpy as np
import onnx

import sliceproof
import test_fidelity
from cases import Array, Rows, f32, model, normal, random
from sliceproof._prepare.preparation import Preparation
from sliceproof._prepare.quantize import Precision
from sliceproof._prepare.rewrite import rewrite
from sliceproof._prepare.search import Quantizing
from sliceproof._prepare.writer import session


class PrecisionTest(test_fidelity.FidelityTest):
    def error(self, rows: Rows) -> float:
        """Returns the relative error of the proved outputs. None may be marked, and ONNX Runtime must run the file on a batch."""
        expected, of_runtime = (session(onnx.load(path)).run(None, dict(rows))[0] for path in (self.source, self.out))
        proved = sliceproof.run(self.out, rows)
        self.assertEqual(proved.marked, [])
        return float(max(np.linalg.norm(y - expected) for y in (proved["y"], of_runtime)) / np.linalg.norm(expected))

    def source_bytes(self) -> int:
        """Returns the size of the quantized model inside the new file, without the tables that its exact form spells out."""
        file = onnx.load(self.out)
        return int(file.functions[0].ByteSize() + sum(t.ByteSize() for t in file.graph.initializer if not t.name.startswith("exact/")))

    def layers(self) -> onnx.ModelProto:
        """Has products of three lengths, which rounding harms unequally."""
        text = """(float[N, 16] x) => (float[N, 8] y) { a = MatMul(x, w0) b = Tanh(a) c = MatMul(b, w1) d = Relu(c)
            e = MatMul(d, w2) f = Relu(e) y = MatMul(f, w3) }"""
        sizes = 16, 6000, 64, 600, 8
        return model(text, **{f"w{i}": normal(n, sizes[i + 1]) / f32(n**0.5) for i, n in enumerate(sizes[:-1])})

    def test_a_smaller_tolerance_is_met_at_a_greater_cost_and_with_no_more_weights(self) -> None:
        graph, samples, costs, sizes = self.layers(), {"x": normal(200, 16)}, [], []
        for tolerance in (0.05, 0.005, 0.001):
            costs.append(self.prepare(graph, samples, bits="auto", tolerance=tolerance).row_cost)
            sizes.append(self.source_bytes())
            self.assertLess(self.error({"x": f32(random.uniform(-2, 2, (50, 16)))}), tolerance)
        self.assertEqual(costs, sorted(set(costs)))
        self.assertLess(max(sizes), 1.05 * min(sizes))

    def test_the_scores_of_many_classes_keep_their_labels_where_the_model_is_unsure(self) -> None:
        text = "(float[N, 16] x) => (float[N, 1000] y) { a = MatMul(x, w) b = Relu(a) c = MatMul(b, v) d = Tanh(c) y = MatMul(d, u) }"
        w, v = normal(16, 4000) / 4, normal(4000, 32) / 64
        w[:, 0], v[0], v[:, 0] = 4 * w[:, 0], 0, 10 * v[:, 0]  # One neuron sets the range, and one column the unit.
        u = normal(32, 1000) * f32(np.arange(32) > 0)[:, None]
        self.prepare(model(text, w=w, v=v, u=u), {"x": normal(200, 16)}, bits="auto")
        self.assertLess(self.error({"x": f32(random.uniform(-1.7, 1.7, (50, 16)))}), 0.0016)

    def test_a_difference_of_two_large_values_has_no_bias(self) -> None:
        text = """(float[N, 300] a, float[N, 300] b) => (float[N, 1] y) { p = ReduceMax(a, last) q = ReduceMax(b, last) y = Sub(p, q) }"""
        for spread in (1, 2, 3):
            rows = {"a": 100 + normal(2000, 300), "b": 100 + spread * normal(2000, 300)}
            self.prepare(model(text, last=[1]), rows, bits="auto", tolerance=0.008)
            errors = sliceproof.run(self.out, rows)["y"].ravel() - (rows["a"].max(1) - rows["b"].max(1))
            self.assertLess(abs(errors.mean()), errors.std() / 4)

    def test_an_outlying_token_costs_the_others_no_accuracy_wherever_it_is(self) -> None:
        text = """(float[N, 12, 32] x, bool[N, 12, 1] huge) => (float[N, 12, 32] y) { f = Cast<to = 1>(huge) m = Mul(f, spike) r = Add(x, m)
            a = LayerNormalization(r, ones) b = MatMul(a, w) s = Add(r, b) y = LayerNormalization(s, ones) }"""
        graph = model(text, spike=f32(np.eye(32)[3] * 2000 - np.eye(32)[9] * 2000), ones=np.ones(32, np.float32), w=normal(32, 32) / 8)
        first, anywhere = np.tile(np.arange(12)[:, None] == 0, (200, 1, 1)), random.random((40, 12, 1)) < 0.2
        samples, rows = {"x": normal(200, 12, 32), "huge": first}, {"x": normal(40, 12, 32), "huge": anywhere}
        self.prepare(graph, samples, bits=16, tolerance=math.inf)
        self.assertGreater(self.error(rows), 0.02)
        self.prepare(graph, samples, bits="auto")
        self.assertLess(self.error(rows), 0.005)

    def test_a_feed_forward_block_whose_neurons_are_mostly_silent_is_accurate_or_marked(self) -> None:
        text = """(float[N, 64] x) => (float[N, 64] y) { n = LayerNormalization(x, gain) p = MatMul(n, w) a = Add(p, b) h = Gelu(a)
            q = MatMul(h, v) s = Add(q, n) y = LayerNormalization(s, gain) }"""
        gain, w, b = f32(random.uniform(0.5, 1.5, 64)), normal(64, 512) / 8, np.full(512, -2, np.float32)
        w[:, 0], b[0] = 40 * w[:, 0], -60
        self.prepare(model(text, gain=gain, w=w, b=b, v=normal(512, 64) / 4), {"x": normal(400, 64)}, bits="auto", tolerance=0.004)
        self.assertLess(self.error({"x": normal(50, 64)}), 0.004)
        with self.assertWarnsRegex(UserWarning, r"begins \[1\]"):
            self.assertEqual(sliceproof.run(self.out, {"x": np.stack([normal(64), gain * w[:, 0]])}).marked, [1])

    def test_products_of_two_activations_are_split_too(self) -> None:
        def draw(count: int) -> dict[str, Array]:
            return {name: normal(count, 2, 4, 300) * f32(np.where(np.arange(300), 1, 40) if name == "a" else np.arange(300) > 0) for name in "ab"}

        for nodes in ("t = Transpose<perm = [0, 1, 3, 2]>(b) y = MatMul(a, t)", "y = Mul(a, b)"):
            with self.subTest(nodes):
                graph = model(f"(float[N, 2, 4, 300] a, float[N, 2, 4, 300] b) => (float[N, 2, 4, K] y) {{ {nodes} }}")
                samples = draw(100)
                plain = self.prepare(graph, samples, bits=16, tolerance=math.inf).outputs["y"].error
                self.prepare(graph, samples, bits="auto", tolerance=plain / 3)
                self.assertLess(self.error(draw(3)), plain / 3)

    def test_nor_have_log_likelihoods(self) -> None:
        text = "(float[N, 8] x) => (float[N, 1] y) { p = MatMul(x, w) l = Add(p, b) s = LogSoftmax(l) y = ReduceMax(s, last) }"
        for _ in range(4):
            graph = model(text, w=normal(8, 500), b=f32(60 * (np.arange(500) < 100)), last=[1])
            p = Preparation(graph, {"x": normal(200, 8)}, rewrite)
            quantizing, rows = Quantizing(p), np.arange(p.rows)
            (ours,) = p.run(session(quantizing.written(quantizing.statistics(rows), Precision(16, 1e-3))), rows)
            errors = ours - p.of_original(rows)[0]
            self.assertLess(abs(errors.mean()), errors.std() / 2)

    def language_model(self, outputs: str, ending: str, positions: int = 6) -> tuple[onnx.ModelProto, dict[str, Any]]:
        """Has more tokens than an int16 has values, and logits that lie far from zero, as GPT-2 does."""
        text = f"(int64[N, {positions}] ids) => ({outputs}) {{ e = Gather(table, ids) h = Tanh(e) p = MatMul(h, w) logits = Add(p, b) {ending} }}"
        constants = {"table": normal(500, 24), "w": normal(24, 40_000), "b": normal(40_000) - 80, "last": np.array(-1), "k": [3]}
        return model(text, **constants), {"ids": random.integers(0, 500, (120, positions))}

    def test_the_endings_of_a_language_model(self) -> None:
        for outputs, ending in [
            ("int64[N, 6] y", "y = ArgMax<axis = 2, keepdims = 0>(logits)"),
            ("float[N, V] y", "y = Gather<axis = 1>(logits, last)"),
            ("int64[N, 3] y, float[N, 3] scores", "row = Gather<axis = 1>(logits, last) scores, y = TopK(row, k)"),
        ]:
            with self.subTest(ending):
                graph, samples = self.language_model(outputs, ending)
                report = self.prepare(graph, samples, bits="auto")
                self.assertGreaterEqual(report.outputs["y"].agreement, 0.99)
                self.assertEqual(report.saturated, 0)

    def test_a_vocabularys_unlikely_tokens_count_in_its_likelihoods(self) -> None:
        graph, samples = self.language_model("float[N, 6] y", "axes = Constant<value_ints = [2]>() y = ReduceLogSumExp<keepdims = 0>(logits, axes)")
        self.assertLess(self.prepare(graph, samples, bits=16, tolerance=math.inf).outputs["y"].greatest, 0.03)

    def test_a_texts_cross_entropy(self) -> None:
        ending = """t = Transpose<perm = [0, 2, 1]>(logits) pads = Constant<value_ints = [0, 0, 0, 1]>() end = Constant<value_int = 7>()
            labels = Pad(next, pads, end) y = SoftmaxCrossEntropyLoss<reduction = "none">(t, labels)"""
        graph, samples = self.language_model("float[N, 6] y", ending)
        graph.graph.input.append(onnx.helper.make_tensor_value_info("next", onnx.TensorProto.INT64, ["N", 5]))
        samples["next"] = random.integers(1, 40_000, (len(samples["ids"]), 5))
        rows = {"ids": samples["ids"][:2], "next": np.array([[0, 1, 255, 256, 32_768], [39_935, 39_936, 39_999, 0, 500]])}
        for bits, most in ((None, 1e-5), ("auto", 0.001)):
            self.prepare(graph, samples, bits=bits)
            self.assertLess(self.error(rows), most)

    def test_all_of_a_language_models_logits_are_refused_before_it_is_run(self) -> None:
        graph, samples = self.language_model("float[N, T, V] y", "y = Identity(logits)", 64)
        with mock.patch("sliceproof._prepare.preparation.session") as loads, self.assertRaisesRegex(sliceproof.Refused, "2,560,000 values.*last position"):
            self.prepare(graph, samples, bits="auto")
        loads.assert_not_called()
