"""Holds what prepare writes by default to ONNX Runtime, on requests that its samples don't resemble.

With SLICEPROOF_THOROUGH, as in make check-prepare, it tries more random models, and proves more.
"""

import json
import os
import subprocess
import sys
import tempfile
import unittest
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import pandas
from skl2onnx import to_onnx
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder

import one_answer
import random_models
import sliceproof
from cases import CASES, Array, Rows, f32, model, normal, random, reseed
from sliceproof._prepare import doubles, floats
from sliceproof._prepare.ports import as_array
from sliceproof._prepare.preparation import Preparation
from sliceproof._prepare.writer import session
from sliceproof._tensors import from_tensors, to_tensors

THOROUGH = bool(os.environ.get("SLICEPROOF_THOROUGH"))
ZOO = Path(os.environ.get("FLOAT_MODELS", Path(__file__).parent / "zoo"))
Failure = onnxruntime.capi.onnxruntime_pybind11_state


def one_by_one(rows: Rows) -> list[Rows]:
    return [{name: x[i : i + 1] for name, x in rows.items()} for i in range(len(next(iter(rows.values()))))]


def is_marked(result: dict[str, Any]) -> bool:
    """An unknown category is no mark."""
    return any(not value.get("unknown") for value in result.get("saturated", []))


class FidelityTest(unittest.TestCase):
    def setUp(self) -> None:
        reseed()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.source, self.out = self.folder / "float.onnx", self.folder / "prepared.onnx"

    def prepare(self, graph: onnx.ModelProto, samples: Any, **options: Any) -> Any:
        onnx.save(graph, self.source)
        return sliceproof.prepare(self.source, samples, self.out, quiet=True, **options)

    def results(self, requests: list[Rows]) -> list[dict[str, Any]]:
        """Runs the new file. If that is in floats, each result that is not marked must be ONNX Runtime's for the same file, in every bit."""
        file = self.folder / "requests.jsonl"
        file.write_text("".join(json.dumps({"inputs": to_tensors(request)}) + "\n" for request in requests))
        answer = sliceproof._program.run(["model", "run", str(self.out), "--requests", str(file)], {})
        self.assertNotIn("error", answer)
        if one_answer.is_in_floats(self.out):
            unmarked = [(request, result) for request, result in zip(requests, answer["results"], strict=True) if not is_marked(result)]
            one_answer.check(self.out, [request for request, _ in unmarked], [from_tensors(result["outputs"]) for _, result in unmarked])
        return list(answer["results"])

    def agrees(self, rows: Rows, rtol: float = 1e-5, atol: float = 0, of_spread: float = 0) -> None:
        """A result must be marked if ONNX Runtime refuses its request or gives what no result can hold, and must otherwise be the same."""
        requests = one_by_one(rows)
        runtime, pairs = session(onnx.load(self.source), 1), []
        for request, result in zip(requests, self.results(requests), strict=True):
            try:
                expected = [as_array(y) for y in runtime.run(None, request)]
            except (Failure.Fail, Failure.InvalidArgument):
                expected = [np.array(np.nan)]
            has_none = any(y.dtype.kind == "f" and not np.isfinite(y).all() for y in expected)
            self.assertEqual("saturated" in result, has_none, f"{request} gives {result['outputs']} for {expected}")
            pairs += [] if has_none else [list(zip(from_tensors(result["outputs"]).values(), expected, strict=True))]
        self.assertTrue(pairs)
        for output in zip(*pairs, strict=True):
            got, expected = (np.stack([y.ravel() for y in side]) for side in zip(*output, strict=True))
            if expected.dtype.kind == "f":
                np.testing.assert_allclose(got, expected, rtol, atol + of_spread * expected.std(0, np.float64).max())
            else:
                np.testing.assert_array_equal(got, expected)

    def right_or_marked(self, rows: Rows, atol: float) -> Array:
        """Holds the last output of each result that is not marked to ONNX Runtime's, and says which are marked. An unknown category excuses nothing."""
        requests = one_by_one(rows)
        runtime, results = session(onnx.load(self.source), 1), self.results(requests)
        marked = np.array([is_marked(result) for result in results])
        for i in np.flatnonzero(~marked):
            got, expected = list(from_tensors(results[i]["outputs"]).values())[-1], as_array(runtime.run(None, requests[i])[-1])
            np.testing.assert_allclose(got.ravel(), expected.ravel(), 1e-5, atol, err_msg=str(requests[i]))
        return marked

    def last_outputs(self, rows: Rows) -> Array:
        """Returns the last output of each request. No result may be marked."""
        results = self.results(one_by_one(rows))
        self.assertEqual([i for i, result in enumerate(results) if is_marked(result)], [])
        return np.stack([list(from_tensors(result["outputs"]).values())[-1].ravel() for result in results])

    def of_original(self, runtime: Any, rows: Rows) -> Array:
        return np.stack([as_array(runtime.run(None, request)[-1]).ravel() for request in one_by_one(rows)])

    def in_doubles(self, rows: Rows, is_shaken: bool = False) -> doubles.InDoubles:
        return doubles.InDoubles(onnx.load(self.source), one_by_one(rows)[0], is_shaken)

    def rounded_once(self, rows: Rows) -> None:
        """No result may be marked, and each must equal the original's when each node of that computes in doubles and rounds once."""
        np.testing.assert_array_equal(self.last_outputs(rows), self.of_original(self.in_doubles(rows), rows))

    def disputed(self, rows: Rows, atol: float) -> Array:
        """Says which results are neither the original's in float32 nor the original's in doubles. No result may be marked.

        A result may be disputed only if other last bits move the original's own."""
        ours, shaken = self.last_outputs(rows), self.in_doubles(rows, is_shaken=True)
        single, double = (self.of_original(runtime, rows) for runtime in (session(onnx.load(self.source), 1), self.in_doubles(rows)))
        is_disputed = ~np.isclose(ours, single, 1e-5, atol).all(1) & ~np.isclose(ours, double, 1e-5, atol).all(1)
        for i in np.flatnonzero(is_disputed):
            again = self.of_original(shaken, {name: x[[i] * 100] for name, x in rows.items()})
            self.assertGreaterEqual(2 * np.abs(again - single[i]).max(), np.abs(ours[i] - single[i]).max(), f"row {i} gives {ours[i]} for {single[i]}")
        return is_disputed

    def faithful(self, graph: onnx.ModelProto, rows: Rows, **tolerance: float) -> None:
        """Prepares a model on its first two rows, and tries it on all."""
        self.prepare(graph, {name: x[:2] for name, x in rows.items()})
        self.agrees(rows, **tolerance)


class CasesTest(FidelityTest):
    def check(self, name: str) -> None:
        graph, draw, odd = CASES[name]()
        self.assertEqual(self.prepare(graph, draw(100)).saturated, 0)
        ordinary = draw(400 if THOROUGH else 100)
        # ONNX Runtime's own Exp has only a few bits where its result is subnormal.
        tolerance = 0.01 if name == "subnormals" else 2e-4
        self.agrees({key: np.concatenate([x, *([odd[key]] if odd else [])]) for key, x in ordinary.items()}, tolerance, of_spread=tolerance)


def _test_of(name: str) -> Callable[[CasesTest], None]:
    return lambda self: self.check(name)


for _name in CASES:
    setattr(CasesTest, f"test_{_name}", _test_of(_name))


def spread_out(rows: int, low: float, high: float) -> Array:
    """Returns a column with both signs and magnitudes from 10^low to 10^high. It begins with ordinary values."""
    sizes = random.choice([-1, 1], rows) * 10 ** random.uniform(low, high, rows)
    return f32(np.r_[0.5, 0.75, 0, 1, -1, 2, -2.5, sizes])[:, None]


class OperatorsTest(FidelityTest):
    def side_by_side(self, nodes: list[str], x: Array, tolerance: dict[str, float], **constants: Any) -> None:
        """Tries some functions of x as the outputs of one model."""
        outputs = ", ".join(f"float[N, 1] y{i}" for i in range(len(nodes)))
        body = " ".join(f"y{i} = {node}" for i, node in enumerate(nodes))
        self.faithful(model(f"(float[N, 1] x) => ({outputs}) {{ {body} }}", **constants), {"x": x}, **tolerance)

    def test_activations(self) -> None:
        names = ["Sigmoid", "Elu", "Selu", "Celu<alpha=2.0>", "Softplus", "Softsign", "Mish", "HardSwish", "HardSigmoid", "LeakyRelu", "ThresholdedRelu", "Gelu", "Tanh", "Erf"]
        self.side_by_side([f"{name}(x)" for name in (*names, 'Gelu<approximate="tanh">')], spread_out(300, -8, 4), {"rtol": 2e-6, "atol": 1e-6})

    def test_roundings_and_signs_are_exact(self) -> None:
        self.side_by_side([f"{name}(x)" for name in ["Ceil", "Floor", "Round", "Sign", "Abs", "Neg", "Relu"]], spread_out(300, -44, 38), {"rtol": 0})

    def test_angles(self) -> None:
        self.side_by_side(["Sin(x)", "Cos(x)", "Atan(x)"], spread_out(500, -10, 6), {"rtol": 1e-6, "atol": 2e-7})
        self.assertIn("saturated", self.results([{"x": f32([[2e6]])}])[0])
        self.side_by_side(["Tan(x)", "Sinh(x)", "Cosh(x)"], np.r_[spread_out(300, -10, 1.9), f32([[89], [90]])], {"rtol": 2e-5})

    def test_powers(self) -> None:
        powers = {"a": 2.0, "b": -3.0, "c": 0.0, "d": 13.0}
        self.side_by_side([*(f"Pow(x, {name})" for name in powers), "Pow(a, x)"], spread_out(200, -3, 2), {"atol": 1e-37}, **powers)
        self.side_by_side(["Pow(x, a)", "Pow(x, b)", "Pow(x, c)"], spread_out(200, -9, 9), {}, a=0.37, b=1.5, c=0.5)
        rows = {"x": spread_out(300, -1, 1), "p": f32(random.integers(-6, 7, (307, 1)) / 2)}
        self.faithful(model("(float[N, 1] x, float[N, 1] p) => (float[N, 1] y) { y = Pow(x, p) }"), rows)

    def test_convolutions_and_pools(self) -> None:
        for nodes in [
            "y = Conv<group = 2, strides = [2, 1], dilations = [1, 2], pads = [2, 0, 1, 1]>(x, w, b)",
            'y = Conv<group = 4, auto_pad = "SAME_LOWER", strides = [2, 2]>(x, each)',
            "y = ConvTranspose<group = 2, strides = [2, 3], dilations = [2, 1], pads = [1, 0, 0, 3], output_padding = [1, 0]>(x, w)",
            'y = ConvTranspose<auto_pad = "SAME_UPPER", strides = [2, 2]>(x, w)',
            "y = MaxPool<kernel_shape = [3, 2], strides = [2, 2], pads = [1, 0, 1, 0], ceil_mode = 1>(x)",
            "y = AveragePool<kernel_shape = [3, 3], strides = [2, 2], pads = [1, 1, 1, 1], ceil_mode = 1, count_include_pad = 1>(x)",
            'y = AveragePool<kernel_shape = [2, 3], auto_pad = "SAME_UPPER">(x)',
            "y = Pad(x, pads, fill)",
            'y = Resize<mode = "linear">(x, , scales)',
            "y = LRN<size = 3>(x)",
        ]:
            with self.subTest(nodes):
                constants = {"w": normal(4, 2, 3, 2), "b": normal(4), "each": normal(4, 1, 2, 3), "pads": [0, 0, 1, -1, 0, 0, 0, 2], "fill": -1e9}
                graph = model(f"(float[N, 4, 6, 7] x) => (float[N, C, H, W] y) {{ {nodes} }}", scales=f32([1, 1, 2, 1.5]), **constants)
                self.faithful(graph, {"x": normal(4, 4, 6, 7)}, atol=1e-5)

    def test_rows_of_zeros_of_ties_and_of_missing_values(self) -> None:
        x = np.r_[normal(20, 5) * f32(10) ** random.integers(-12, 12, (20, 1)).astype(f32), f32([[0] * 5, [3] * 5, [1, 7, 7, -2, 7]])]
        for nodes in [
            "y = LpNormalization(x)",
            "y = LpNormalization<p = 1>(x)",
            'y = ai.onnx.ml.Normalizer<norm = "MAX">(x)',
            "y = LogSoftmax(x)",
            "y = ReduceLogSumExp(x, last)",
            "v, i = TopK<largest = 0>(x, three) f = Cast<to = 1>(i) y = Concat<axis = 1>(v, f)",
            "i = ArgMax<axis = 1, select_last_index = 1>(x) l = Div(x, zero) j = Max(x, l) k = IsNaN(j) c = Where(k, zero, x) y = GatherElements<axis = 1>(c, i)",
        ]:
            with self.subTest(nodes):
                self.faithful(model(f"(float[N, 5] x) => (float[N, K] y) {{ {nodes} }}", last=[1], three=[3], zero=0.0), {"x": x}, atol=1e-6)

    def test_a_triangle_of_infinities_is_a_mask(self) -> None:
        text = "(float[N, 3, 3] x) => (float[N, 3, 3] y) { a = Abs(x) i = Div(a, zero) t = Trilu(i, one) z = Sub(x, t) y = Softmax(z) }"
        self.faithful(model(text, zero=0.0, one=1), {"x": normal(10, 3, 3)}, atol=1e-6)

    def test_fused_attention_hides_a_whole_row_as_onnx_runtime_does(self) -> None:
        mask = np.r_[np.ones((2, 4), bool), np.zeros((1, 4), bool), random.random((20, 4)) < 0.5]
        for nodes in [
            'm = Cast<to = 6>(mask) y = com.microsoft.MultiHeadAttention<num_heads = 2>(x, x, x, "", m)',
            'm = Cast<to = 6>(mask) y = com.microsoft.MultiHeadAttention<num_heads = 2, unidirectional = 1>(x, x, x, "", m)',
            "u = Unsqueeze(mask, axes) m = Expand(u, square) y = Attention<q_num_heads = 2, kv_num_heads = 2>(x, x, x, m)",
            "u = Unsqueeze(mask, axes) m = Expand(u, square) y = Attention<q_num_heads = 2, kv_num_heads = 2, is_causal = 1>(x, x, x, m)",
            *(
                f"u = Unsqueeze(mask, axes) k = Expand(u, square) m = Where(k, zero, {low}) y = Attention<q_num_heads = 2, kv_num_heads = 2>(x, x, x, m)"
                for low in ("lowest", "infinite")
            ),
        ]:
            with self.subTest(nodes):
                constants = {"axes": [1, 2], "square": [1, 1, 4, 4], "zero": 0.0, "lowest": np.finfo(f32).min, "infinite": -np.inf}
                graph = model(f"(float[N, 4, 4] x, bool[N, 4] mask) => (float[N, 4, 4] y) {{ {nodes} }}", 23, **constants)
                self.faithful(graph, {"x": normal(23, 4, 4), "mask": mask}, atol=2e-3)

    def test_classes_may_be_strings_or_any_integers(self) -> None:
        text = "(float[N, 2] x) => (%s[N] y) { y, p = ai.onnx.ml.LinearClassifier<coefficients = %s, intercepts = [0.0, 0.0, 0.0], %s>(x) }"
        for kind, labels in [("string", 'classlabels_strings = ["low", "São Paulo", ""]'), ("int64", "classlabels_ints = [16777217, -3, 9000000001]")]:
            with self.subTest(kind):
                self.faithful(model(text % (kind, normal(6).tolist(), labels)), {"x": normal(50, 2)})

    def test_a_support_vector_machines_probabilities_are_libsvms(self) -> None:
        text = """(float[N, 1] x) => (float[N, 2] p) { y, p = ai.onnx.ml.SVMClassifier<kernel_type = "LINEAR", kernel_params = [0.0, 0.0, 0.0],
            support_vectors = [1.0, -1.0], vectors_per_class = [1, 1], coefficients = [0.5, -0.5], rho = [0.1],
            prob_a = [-1.0], prob_b = [0.2], classlabels_ints = [0, 1]>(x) }"""
        x = f32(np.r_[-2, 2, np.linspace(-6, 6, 200), np.linspace(0, 0.2, 50), -30, -8, 8, 30])
        self.faithful(model(text), {"x": x[:, None]}, rtol=1e-4, atol=2e-7)

    def test_strings_are_imputed_before_they_are_encoded(self) -> None:
        frame = pandas.DataFrame({name: random.choice(["a", "a", "b", "c", ""], 300).astype(object) for name in ("make", "town")})
        for imputer in (SimpleImputer(missing_values="", strategy=strategy) for strategy in ("constant", "most_frequent")):
            encoder = make_column_transformer((make_pipeline(imputer, OneHotEncoder(handle_unknown="ignore")), list(frame)))
            graph = to_onnx(make_pipeline(encoder, LinearRegression()).fit(frame, normal(300)), frame)
            for bits, error in ((None, 1e-6), (16, 1e-3)):
                with self.subTest(imputer.strategy, bits=bits):
                    self.prepare(graph, frame, bits=bits)
                    self.agrees({name: frame[[name]].to_numpy() for name in frame}, atol=error)

    def test_strings_that_are_chosen_and_not_encoded_are_refused_by_name(self) -> None:
        graph = model("(bool[N] c, string[N] a, string[N] b) => (string[N] y) { y = Where(c, a, b) }")
        with self.assertRaisesRegex(sliceproof.Refused, r"node 'y' \(Where\) chooses among strings"):
            self.prepare(graph, {"c": np.array([True, False]), "a": ["p", "q"], "b": ["r", "s"]})

    def test_an_output_that_has_an_inner_value_s_name_is_refused_by_that_name(self) -> None:
        graph = model("(float[N, 2] x) => (float[N, 2] embedding) { embedding = Relu(x) h = Tanh(embedding) embedding = Exp(h) }")
        for bits in (None, 16):
            with self.assertRaisesRegex(sliceproof.Refused, "two of its nodes write a value named 'embedding'.*export it under another"):
                self.prepare(graph, {"x": normal(9, 2)}, bits=bits)

    def test_a_value_of_float16_is_rounded_to_it(self) -> None:
        halves = np.arange(0, 0x7C00, 37, np.uint16)
        ties = (f32(halves.view(np.float16)) + f32((halves + 1).view(np.float16))) / 2
        x = np.r_[spread_out(300, -9, 4.8), f32(np.r_[ties, -np.nextafter(ties, 0), 65519.99])[:, None]]
        graph = model("(float[N, 1] x) => (float[N, 1] y) { h = Cast<to = 10>(x) p = Mul(h, k) y = Cast<to = 1>(p) }", k=np.float16(0.3))
        self.prepare(graph, {"x": x[:7]})
        np.testing.assert_array_equal(sliceproof.run(self.out, {"x": x})["y"], f32(np.float16(x) * np.float16(0.3)))
        self.assertIn("saturated", self.results([{"x": f32([[65520]])}])[0])

    def test_categories_are_found_among_computed_values(self) -> None:
        text = """(int64[N] a, int64[N] b) => (float[N] y) { s = Add(a, b)
            y = ai.onnx.ml.LabelEncoder<keys_int64s = [3, 4, -1], values_floats = [0.1, 0.2, 0.3], default_float = -7.0>(s) }"""
        self.faithful(model(text), {name: random.integers(-3, 4, 60) for name in "ab"}, rtol=0)


class WideNumbersTest(FidelityTest):
    def test_two_times_in_milliseconds_are_subtracted_and_compared_exactly(self) -> None:
        text = """(int64[N, 1] a, int64[N, 1] b) => (int64[N, 1] days, bool[N, 1] late, float[N, 1] gap) {
            d = Sub(a, b) days = Div(d, day) late = GreaterOrEqual(a, b) s = Add(a, b) gap = Cast<to = 1>(s) }"""
        b = random.integers(17 * 10**11, 18 * 10**11, (200, 1))
        self.faithful(model(text, day=86_400), {"a": b + np.int64(spread_out(193, 0, 7)), "b": b}, rtol=0)
        for a in (b[:1] + 2**24, b[:1] * 100):
            self.assertIn("saturated", self.results([{"a": a, "b": b[:1]}])[0])

    def test_a_wide_integer_is_hashed_exactly(self) -> None:
        text = "(int64[N] x) => (float[N] y) { h = Mul(x, prime) i = Mod(h, k) y = Gather(table, i) }"
        self.faithful(model(text, prime=31, k=1009, table=normal(1009)), {"x": random.integers(-(10**13), 10**13, 200)}, rtol=0)
        self.assertIn("saturated", self.results([{"x": np.array([2**50 + 1])}])[0])

    def test_a_quotient_by_zero_and_an_overflow_are_marked(self) -> None:
        graph = model("(int32[N] a, int32[N] b) => (int32[N] y) { y = Div(a, b) }")
        self.faithful(graph, {"a": np.int32(random.integers(-(10**7), 10**7, 200)), "b": np.int32(np.r_[1, 2, random.integers(-4, 5, 198)])})
        self.prepare(model("(uint8[N] a, uint8[N] b) => (uint8[N] y) { y = Add(a, b) }"), {name: np.uint8([1, 2]) for name in "ab"})
        self.assertEqual(["saturated" in r for r in self.results([{"a": np.uint8([200]), "b": np.uint8([b])} for b in (55, 56)])], [False, True])

    def test_huge_floats_that_are_cast_to_integers_are_exact_or_marked(self) -> None:
        for nodes, x in [("m = Mul(i, i)", [1e12, 1, 1]), ("m = ReduceSum(i, last)", [2.0**60, 1, -(2.0**60)])]:
            with self.subTest(nodes):
                text = f"(float[N, 3] x) => (float[N, K] y) {{ i = Cast<to = 7>(x) {nodes} y = Cast<to = 1>(m) }}"
                self.faithful(model(text, last=[1]), {"x": 99 * normal(9, 3)})
                self.assertIn("saturated", self.results([{"x": f32([x])}])[0])

    def test_doubles_are_standardized_without_losing_their_digits_or_showing_the_weights(self) -> None:
        text = """(double[N, 1] a, double[N, 1] b) => (float[N, 2] y) { x = Concat<axis = 1>(a, b)
            y = ai.onnx.ml.Scaler<offset = [1700000000.0, 12.625], scale = [0.37, 3.25]>(x) }"""
        self.faithful(model(text), {"a": 1.7e9 + np.float64(spread_out(200, -6, 8)), "b": random.normal(12.625, 1e-6, (207, 1))}, rtol=3e-7)
        self.assertNotRegex(json.dumps(sliceproof.inspect(self.out, slices=1)), r"12\.625|3\.25\b")

    def test_a_jump_after_a_function_of_a_double_is_within_its_tolerance(self) -> None:
        for nodes, jump in [("f = Log(x) c = Greater(f, one)", np.e), ("e = Sub(x, one) f = Exp(e) c = Less(f, one)", 1)]:
            graph = model(f"(double[N, 1] x) => (bool[N, 1] c) {{ {nodes} }}", one=np.array(1.0))
            self.faithful(graph, {"x": jump * (1 + np.array([-0.5, 0.5, -1e-12, 1e-12])[:, None])})

    def test_what_needs_more_than_float32_is_refused_by_name(self) -> None:
        doubles = {name: random.normal(size=(400, 2)) for name in "ab"}
        for nodes in ("y = MatMul(a, w)", "y = Mul(a, b)", "s = Add(a, b) y = Floor(s)"):
            with self.subTest(nodes):
                graph = model(f"(double[N, 2] a, double[N, 2] b) => (double[N, 2] y) {{ {nodes} }}", w=random.normal(size=(2, 2)))
                with self.assertRaisesRegex(sliceproof.Refused, r"node 'y' \(\w+\) computes in doubles.*bits="):
                    self.prepare(graph, doubles)
                self.assertFalse(self.out.exists())
                self.prepare(graph, doubles, bits="auto", tolerance=0.1)
                self.out.unlink()
        with self.assertRaisesRegex(sliceproof.Refused, r"node 'y' \(Mul\) gives an integer beyond 2\^24"):
            self.prepare(model("(int64[N] a, int64[N] b) => (int64[N] y) { y = Mul(a, b) }"), {name: np.array([5, 50_001]) for name in "ab"})

    def test_random_models_near_their_jumps(self) -> None:
        verdicts = Counter(random_models.verdict(seed, self.folder) for seed in range(100 if THOROUGH else 60))
        self.assertGreater(verdicts["right"], verdicts.total() / 2, verdicts)
        self.assertLessEqual(verdicts["decided by rounding"] + verdicts["marked"], verdicts.total() / 100, verdicts)


class WholeModelsTest(FidelityTest):
    def test_exported_models(self) -> None:
        paths = sorted(ZOO.glob("*.onnx"))
        self.assertGreater(len(paths), 30)
        for path in (path for path in paths if path.stem != "doubles-sklearn"):
            with self.subTest(path.stem):
                report = sliceproof.prepare(path, np.load(path.with_suffix(".npz")), self.out, tolerance=5e-4, quiet=True)
                self.assertEqual((report.bits, report.saturated), (None, 0))
                onnx.checker.check_model(self.out, full_check=True)
                if THOROUGH or path in paths[::4]:  # ONNX Runtime takes seconds to load a network's new file.
                    p = Preparation(onnx.load(path), np.load(path.with_suffix(".npz")), floats.lower)
                    self.assertFalse(any(map(is_marked, self.results([p.feeds(row) for row in range(p.rows if THOROUGH else 4)]))))

    def test_proved_outputs_are_those_that_were_run(self) -> None:
        for name in ["columns-sklearn"] + ["gru-dynamo", "cnn-keras", "encoder-keras"] * THOROUGH:
            with self.subTest(name):
                samples = np.load(ZOO / f"{name}.npz")
                sliceproof.prepare(ZOO / f"{name}.onnx", samples, self.out, quiet=True)
                rows = {key: x[:1] for key, x in samples.items()}
                proofs = sliceproof.prove(self.out, rows, self.folder / name, slices=1)
                verified = sliceproof.verify(proofs.receipts[0], proofs.commitment).outputs
                np.testing.assert_equal(verified, sliceproof.run(self.out, rows))
                one_answer.check(self.out, [{key: x.astype(object) if x.dtype.kind == "U" else x for key, x in rows.items()}], [verified])

    def test_the_report_gives_the_difference_and_names_bits_if_a_row_is_dear(self) -> None:
        for tokens, is_dear in ((1, False), (200, True)):
            graph = model(f"(float[N, {tokens}, 64] x) => (float[N, {tokens}, 64] y) {{ h = MatMul(x, w) y = Gelu(h) }}", w=normal(64, 64) / 8)
            report = self.prepare(graph, {"x": normal(2, tokens, 64)})
            self.assertTrue(0 < report.outputs["y"].greatest < 1e-5 and report.row_cost > 0)
            self.assertEqual("bits=" in str(report), is_dear)

    def test_the_last_digits_of_onnx_runtime_refuse_no_model(self) -> None:
        # Its Sigmoid is off by up to 10^-7, which is all of a rare event's probability.
        self.prepare(model("(float[N, 2] x) => (float[N, 2] y) { y = Sigmoid(x) }"), {"x": normal(100, 2) - f32(17)})
        # Two rows that are the same give a column near 0 no spread.
        x, w = normal(1, 300), normal(300, 200)
        self.prepare(model("(float[N, 300] x) => (float[N, 200] y) { y = Gemm(x, w, b) }", w=w, b=f32(np.arange(200) - x @ w)), {"x": np.r_[x, x]})

    def test_the_tolerance_chooses_the_bits_and_logits_have_an_agreement(self) -> None:
        graph, samples = model("(float[N, 8] x) => (float[N, 5] y) { h = Tanh(x) y = MatMul(h, w) }", w=normal(8, 5)), {"x": normal(2000, 8)}
        coarse, fine = (self.prepare(graph, samples, bits="auto", tolerance=tolerance) for tolerance in (0.5, 0.001))
        self.assertEqual((coarse.bits, fine.bits), (8, 16))
        self.assertTrue(0.9 < coarse.outputs["y"].agreement < fine.outputs["y"].agreement)
        with self.assertRaisesRegex(sliceproof.Refused, 'with 8 bits it is not accurate.*bits="auto"'):
            self.prepare(graph, samples, bits=8, tolerance=0.001)
        for options in ({"bits": 7}, {"bits": "16"}, {"tolerance": 0}, {"tolerance": float("nan")}):
            with self.assertRaises(ValueError):
                self.prepare(graph, samples, **options)

    def test_inputs_and_outputs_of_float16_become_float32(self) -> None:
        w, x = np.float16([[0.3], [-0.7], [0.2]]), normal(200, 3)
        for bits in (None, "auto"):
            self.prepare(model("(float16[N, 3] x) => (float16[N, 1] y) { y = MatMul(x, w) }", w=w), {"x": np.float16(x)}, bits=bits)
            np.testing.assert_allclose(sliceproof.run(self.out, {"x": x})["y"], x @ f32(w), atol=0.004, strict=True)

    def test_a_model_in_float16_is_taken_either_way(self) -> None:
        text = "(float[N, 3] x) => (float[N, 1] y) { h = Cast<to = 10>(x) p = MatMul(h, w) y = Cast<to = 1>(p) }"
        for bits in (None, "auto"):
            self.prepare(model(text, w=np.float16([[0.3], [-0.7], [0.2]])), {"x": normal(200, 3)}, bits=bits)
            self.agrees({"x": normal(50, 3) / 2}, atol=2e-3)

    def test_quantized_activations_need_bits(self) -> None:
        text = "(float[N, 3] x) => (float[N, 1] y) { q, s, z = DynamicQuantizeLinear(x) p = MatMulInteger(q, w, z) f = Cast<to = 1>(p) y = Mul(f, s) }"
        graph = model(text, w=np.int8([[3], [-70], [2]]))
        with self.assertRaisesRegex(sliceproof.Refused, "is quantized already.*bits="):
            self.prepare(graph, {"x": normal(200, 3)})
        self.assertEqual(self.prepare(graph, {"x": normal(200, 3)}, bits="auto").saturated, 0)

    def test_a_dynamically_quantized_file_is_not_refused_for_its_own_noise(self) -> None:
        text = "(float[N, 2] x) => (float[N, 1] y) { q, s, z = DynamicQuantizeLinear(x) p = MatMulInteger(q, w, z) f = Cast<to = 1>(p) y = Mul(f, s) }"
        report = self.prepare(model(text, w=np.int8([[0], [1]])), {"x": normal(400, 2) * f32([2000, 1])}, bits="auto")
        self.assertGreater(report.original["y"].error_over_spread, 0.5)

    def test_an_output_that_is_too_large_is_refused_before_any_work(self) -> None:
        graph = model("(float[N, 1] x) => (float[N, 64, 50000] logits) { logits = Expand(x, shape) }", shape=[1, 64, 50_000])
        for bits in (None, 16):
            with self.assertRaisesRegex(sliceproof.Refused, "'logits' has 3,200,000 values a request, and all outputs may have 1,048,576"):
                self.prepare(graph, {"x": normal(2, 1)}, bits=bits)

    @unittest.skipUnless(hasattr(os, "sched_setaffinity"), "needs Linux")
    def test_threads_stay_on_the_cores_that_the_process_may_use(self) -> None:
        onnx.save(model("(float[2] x) => (float[2] y) { y = Relu(x) }"), self.source)
        script = """if True:
            import os, sys
            os.sched_setaffinity(0, allowed := {min(os.sched_getaffinity(0))})
            import onnx
            from sliceproof._prepare.writer import session
            before = len(os.listdir("/proc/self/task"))
            kept = session(onnx.load(sys.argv[1]))
            assert len(os.listdir("/proc/self/task")) <= before + 1"""
        subprocess.run([sys.executable, "-c", script, self.source], check=True)


class ColumnsTest(FidelityTest):
    def setUp(self) -> None:
        super().setUp()
        self.graph = model("(float[N, 3] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=f32([[3], [1], [-1]]))
        self.frame = pandas.DataFrame(normal(200, 3) * f32([1000, 1, 1]), columns=["amount", "age", "days"])

    def score(self, table: str) -> float:
        (file := self.folder / "claims.csv").write_text(table)
        answer = sliceproof._program.run(["model", "run", str(self.out), "--requests", str(file)], {})
        return float(answer["results"][0]["outputs"][0]["data"][0])

    def test_names_come_from_a_frame_or_an_option(self) -> None:
        for samples, options in [
            (self.frame, {}),
            ({"x": self.frame}, {"bits": 16}),
            ({"x": self.frame.to_numpy()}, {"columns": self.frame.columns}),
            (self.frame[["days", "amount", "age"]], {"columns": {"x": ["amount", "age", "days"]}, "bits": 16}),
        ]:
            with self.subTest(options=options):
                self.prepare(self.graph, samples, **options)
                self.assertAlmostEqual(self.score("days,age,amount\n-1,0,1000\n"), 3001, delta=2)

    def test_the_float_files_names_are_kept_whatever_the_frames_order(self) -> None:
        onnx.helper.set_model_props(self.graph, {"sliceproof.columns": json.dumps({"x": list(self.frame.columns)})})
        for samples in ({"x": self.frame.to_numpy()}, self.frame[["days", "amount", "age"]]):
            self.prepare(self.graph, samples)
            self.assertEqual(self.score("days,age,amount\n-1,0,1\n"), 4)

    def test_a_frame_may_have_missing_values_and_unknown_categories(self) -> None:
        text = """(float[N, 1] age, string[N, 1] kind) => (float[N, 1] y) { n = IsNaN(age) a = Where(n, usual, age)
            k = ai.onnx.ml.LabelEncoder<keys_strings = ["a"], values_floats = [2.0], default_float = 1.0>(kind) y = Add(a, k) }"""
        frame = pandas.DataFrame({"age": pandas.Series([30, pandas.NA, 50], dtype=object), "kind": ["a", "b", "b"]})
        self.assertEqual(self.prepare(model(text, usual=40.0), frame).saturated, 0)
        self.assertEqual(self.score("kind,age\na,\n"), 42)

    def test_wrong_names(self) -> None:
        for samples, columns, message in [
            ({"x": self.frame.to_numpy()}, ["a", "b"], "has 3 values, and there are 2 names"),
            ({"x": self.frame.to_numpy()}, ["a", "b", "a"], "2 columns have the name 'a'"),
            ({"x": self.frame.to_numpy()}, {"z": ["a"]}, "the model's inputs are"),
            ({"x": self.frame.to_numpy()}, "abc", "a list of names"),
            (self.frame, ["amount", "age", "weeks"], "has no column 'weeks'"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(ValueError, message):
                self.prepare(self.graph, samples, columns=columns)


if __name__ == "__main__":
    unittest.main()
