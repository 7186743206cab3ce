"""Tests of sliceproof.prepare. They need the program sliceproof, on the PATH or in SLICEPROOF_BIN.

test_fidelity.py has more of the default.
"""

import contextlib
import json
import logging
import math
import os
import subprocess
import sys
import tempfile
import unittest
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import onnx
import onnxruntime
import pandas
from onnx import parser
from onnxruntime.quantization import CalibrationDataReader, QuantFormat, quantize_dynamic, quantize_static
from skl2onnx import to_onnx
from sklearn.datasets import load_digits
from sklearn.naive_bayes import BernoulliNB

import one_answer
import sliceproof
from sliceproof._prepare.doubles import InDoubles
from sliceproof._tensors import from_tensors, to_tensors

ZOO = Path(os.environ.get("FLOAT_MODELS", Path(__file__).parent / "zoo"))
random = np.random.default_rng(0)
onnxruntime.set_default_logger_severity(3)  # it would warn of every constant that a model doesn't use

QUANTIZED = {"bits": "auto", "tolerance": 0.05}
ON_TIES = random.normal(size=(1000, 3)) * 10.0 ** random.integers(-6, -1, (1000, 1))  # steps from a tie, some far below float32's


def normal(*shape):
    return random.normal(size=shape).astype(np.float32)


class Samples(CalibrationDataReader):
    def __init__(self, samples):
        self.feeds = iter([dict(samples)])

    def get_next(self):
        return next(self.feeds, None)


class PrepareTest(unittest.TestCase):
    options = {}

    def setUp(self):
        random.bit_generator.state = np.random.default_rng(0).bit_generator.state  # no test depends on those before it
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.out = self.folder / "prepared.onnx"

    def prepare(self, *args, **options):
        return sliceproof.prepare(*args, **self.options | options)

    def model(self, text, opset=21, **constants):
        model = parser.parse_model(f'<ir_version: 10, opset_import: ["": {opset}, "com.microsoft": 1, "ai.onnx.ml": 4]> test {text}')
        model.graph.initializer.extend(
            onnx.numpy_helper.from_array(np.asarray(c), name) for name, c in constants.items()
        )
        onnx.save(model, self.folder / "float.onnx")
        return self.folder / "float.onnx"

    def accurate(self, model, samples, limit=0.01, out=None, **options):
        report = self.prepare(model, samples, out or self.out, quiet=True, **options)
        for accuracy in report.outputs.values():
            self.assertLess(accuracy.error_over_spread or 0, limit, model)
        return report

    def agrees(self, model, inputs, **tolerance):
        """Holds the proved outputs to the float model's. A warning that a value saturated fails too."""
        with warnings.catch_warnings(action="error"):
            (proved,) = sliceproof.run(self.out, inputs).values()
        np.testing.assert_allclose(proved.ravel(), self.run_all(model, inputs).ravel(), **tolerance)

    def agrees_or_warns(self, model, inputs, **tolerance):
        with contextlib.suppress(UserWarning):
            self.agrees(model, inputs, **tolerance)

    def marked_unless_right(self, model, inputs, expected=None, **tolerance):
        """Holds each row that is not marked as saturated to the float model's. Returns the share of those that are.

        A file in floats must also give those rows in ONNX Runtime, in every bit."""
        rows = range(len(next(iter(inputs.values()))))
        requests = [{"id": f"row-{i}", "inputs": to_tensors({name: x[i : i + 1] for name, x in inputs.items()})} for i in rows]
        (self.folder / "rows.jsonl").write_text("".join(json.dumps(request) + "\n" for request in requests))
        results = sliceproof._program.run(["model", "run", str(self.out), "--requests", str(self.folder / "rows.jsonl")], {})["results"]
        proved = np.concatenate([y for result in results for y in from_tensors(result["outputs"]).values()])
        marked = np.array([any(not value.get("unknown") for value in result.get("saturated", [])) for result in results])
        np.testing.assert_allclose(proved[~marked], (self.run_all(model, inputs) if expected is None else expected)[~marked], **tolerance)
        if one_answer.is_in_floats(self.out):
            unmarked = np.flatnonzero(~marked)
            one_answer.check(self.out, [{name: x[i : i + 1] for name, x in inputs.items()} for i in unmarked], [from_tensors(results[i]["outputs"]) for i in unmarked])
        return marked.mean()

    def on_ties(self, model, inputs, **tolerance):
        """Is marked_unless_right for rows that last bits decide. A file in floats must mark none, and give what each node's doubles give."""
        if not one_answer.is_in_floats(self.out):
            return PrepareTest.marked_unless_right(self, model, inputs, **tolerance)
        expected = InDoubles(onnx.load(model), inputs).run(None, inputs)[-1]
        self.assertEqual(PrepareTest.marked_unless_right(self, model, inputs, expected, **tolerance), 0)
        return 0

    def run_all(self, path, samples):
        """Returns the last output, for all the samples as one batch."""
        y = one_answer.session(path).run(None, dict(samples))[-1]
        return np.array([list(row.values()) for row in y]) if isinstance(y, list) else y

    def with_rules(self, nodes, gain, rules):
        """Prepares a softmax of scores that some flags change. Returns a function that tries other flags, and says if they are marked."""
        text = "(float[N, 3] x, int64[N, 3] rule) => (float[N, 3] y) { f = Cast<to = 1>(rule) p = Mul(f, gain) %s y = Softmax(z) }"
        model = self.model(text % nodes, gain=np.float32(gain), heat=np.float32(5000), bias=np.float32([0, 1, 2]))
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, {"x": normal(200, 3), "rule": np.resize(rules, (200, 3))}, self.out, quiet=True)
        return lambda *rule: self.marked_unless_right(model, {"x": normal(20, 3) / 2, "rule": np.tile(rule, (20, 1))}, atol=0.05)

    def with_ignored_rows(self):
        """Prepares two rows of weights, in whose samples only the first is ever hidden, and is then not used."""
        text = """(float[N, 2, 3] x, int64[N, 2, 1] hidden, float[N, 2, 1] used) => (float[N, 2, 3] y) {
            f = Cast<to = 1>(hidden) p = Mul(f, huge) z = Add(x, p) w = Softmax(z) y = Mul(w, used) }"""
        model, hidden = self.model(text, huge=np.float32(-1e4)), random.integers(0, 2, (200, 2, 1)) * [[1], [0]]
        self.accurate(model, {"x": normal(200, 2, 3), "hidden": hidden, "used": np.float32(1 - hidden)})
        return lambda *flags: self.marked_unless_right(
            model, {"x": normal(1, 2, 3), "hidden": np.reshape(flags[0], (1, 2, 1)), "used": np.float32(flags[1]).reshape(1, 2, 1)}, atol=0.05
        )

    def with_lost_reciprocals(self, nodes, zeros):
        """Prepares a sum of flags over years, on samples that have no flag and some years of 0. Holds flagged requests to be right or marked."""
        text = """(bool[N, 1, 2] flag, float[N, 1, 2] years) => (float[N, 1, 1] y) {
            f = Cast<to = 1>(flag) d = Add(years, tiny) b = ReduceMean(years, last) %s y = Add(s, b) }"""
        model, years = self.model(text % nodes, tiny=np.float32(1e-6), last=[2]), random.integers(1, 8, (400, 1, 2))
        self.accurate(model, {"flag": np.zeros((400, 1, 2), bool), "years": np.float32(years * (random.random(years.shape) >= zeros))}, limit=0.05)
        self.marked_unless_right(model, {"flag": np.ones((20, 1, 2), bool), "years": np.float32(years[:20])}, atol=0.05, rtol=0.05)

    def costs(self, rest, **constants):
        """A model of two kinds of claim and an age. The last of each kind is dear, and is in no sample."""
        text = """(int64[N, 2] kinds, float[N, 1] age) => (float[N, 1] y) {
            e = Gather(one_hot, kinds) f = Flatten(e) x = Concat<axis = 1>(f, age) %s }"""
        samples = {"kinds": random.integers(0, 3, (400, 2)), "age": normal(400, 1)}
        rare = {"kinds": np.array([[3, 0], [1, 3], [3, 3]]), "age": normal(3, 1)}
        return self.model(text % rest, one_hot=np.eye(4, dtype=np.float32), **constants), samples, rare

    def scores_any_byte(self, dtype, nodes, most):
        text = "(%s[N, 6] x) => (float[N, 1] y) { f = Cast<to = 1>(x) %s }" % (dtype.__name__, nodes)
        model = self.model(text, v=normal(6, 6), w=np.abs(normal(6, 1)))
        self.accurate(model, {"x": random.integers(0, most + 1, (400, 6))}, 0.006)
        corners = random.choice([np.iinfo(dtype).min, np.iinfo(dtype).max], (300, 6))
        self.agrees(model, {"x": corners.astype(dtype)}, rtol=0.003, atol=1)

    def capped_ratio(self):
        """Prepares a model whose amounts differ widely, and returns it with its samples."""
        model = self.model("(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { r = Div(a, b) y = Min(r, one) }", one=np.float32(1))
        x = {name: np.float32(random.lognormal(8, 1.3, (600, 1))) for name in "ab"}
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, x, self.out, quiet=True)
        return model, x

    def gap_is_right_or_refused(self, model, **others):
        """Tries a model of the gap between two wide integers on some that are near each other."""
        try:
            self.prepare(model, {name: random.integers(0, 10**6, (600, 1)) for name in "ab"} | others, self.out, quiet=True)
        except sliceproof.Refused:
            return
        b = random.integers(0, 10**6, (600, 1))
        self.marked_unless_right(model, {"a": b + random.integers(10, 190, (600, 1)), "b": b} | others, rtol=0)


class UnmarkedTest(PrepareTest):
    def marked_unless_right(self, model, inputs, **tolerance):
        self.assertEqual(share := super().marked_unless_right(model, inputs, **tolerance), 0)
        return share


class FloatTest(UnmarkedTest):
    """Models whose quantized forms are wrong, or are marked, for some requests."""

    def test_a_few_large_samples_leave_ordinary_scores_accurate(self):
        text, w = "(float[N, 2] x) => (float[N, 1] y) { %s }", np.float32([[0.8], [2]])
        x = np.float32([random.lognormal(7, 0.7, 2000), random.integers(18, 90, 2000)]).T
        x[::100, 0] = random.uniform(5e6, 1e7, 20)
        model = self.model(text % "y = MatMul(x, w)", w=w)
        self.accurate(model, {"x": x[:1500]})
        self.agrees(model, {"x": x[1500:]}, rtol=0.005, atol=5)
        self.agrees(model, {"x": np.float32([[amount, 40] for amount in np.geomspace(100, 1e7, 200)])}, rtol=0.005, atol=5)

    def test_a_mask_that_raises_a_score_or_hides_a_row_in_a_few_samples_is_added_as_it_is(self):
        for gain, rules in [(1e4, [0] * 299 + [1]), (-1e4, [0, 0, 1] * 99 + [1] * 3)]:
            marked = self.with_rules("z = Add(x, p)", gain, rules)
            self.assertEqual([marked(0, 0, 0), marked(0, 0, 1), marked(1, 1, 1), marked(1, 2, 2)], [0] * 4)

    def test_any_byte_is_scored_though_the_samples_are_0_or_1(self):
        for dtype in (np.uint8, np.int8):
            for nodes in ("y = MatMul(b, w)", "c = MatMul(b, v) d = Relu(c) y = MatMul(d, w)"):
                with self.subTest(dtype=dtype, nodes=nodes):
                    self.scores_any_byte(dtype, "a = MatMul(f, v) b = Relu(a) " + nodes, 1)

    def test_a_few_large_samples_leave_ordinary_scores_accurate_where_most_are_zero(self):
        text, w = "(float[N, 2] x) => (float[N, 1] y) { %s }", np.float32([[0.8], [0]])
        x = np.float32([random.lognormal(7, 0.7, 2000), random.integers(18, 90, 2000)]).T
        sparse = x * (random.random((2000, 1)) < 0.4)
        x[::100, 0] = sparse[::100, 0] = random.uniform(5e6, 1e7, 20)
        for nodes, deductible, rows in [
            ("s = Gemm(x, w, b) y = Relu(s)", 1200, x),
            ("s = Gemm(x, w, b) y = Relu(s)", 5000, x),  # most of the payouts are then the large ones
            ("s = Gemm(x, w, b) y = Max(s, b)", -1200, x - np.float32([1500, 0])),
            ("y = MatMul(x, w)", 0, sparse),
        ]:
            with self.subTest(nodes, deductible=deductible):
                model = self.model(text % nodes, w=w, b=np.float32([-deductible]))
                self.accurate(model, {"x": rows})
                self.agrees(model, {"x": rows}, rtol=0.005, atol=10)

    def test_a_hidden_row_that_only_a_request_uses_is_right_or_reported(self):
        self.with_ignored_rows()([1, 0], [1, 1])

    def test_a_row_that_two_unlike_constants_hide_is_right_or_reported(self):
        text = """(float[N, 3] x, bool[N, 3] hidden) => (float[N, 3] y) {
            f = Cast<to = 1>(hidden) p = Mul(f, large) q = Mul(f, huge) s = Add(x, p) z = Add(s, q) y = Softmax(z) }"""
        model, hidden = self.model(text, large=np.float32(-1e4), huge=np.float32(-1e9)), random.random((400, 3)) < [0.3, 0, 0]
        x = 10 * normal(400, 3)
        x[:4], hidden[:4] = normal(4, 3), True
        self.prepare(model, {"x": x, "hidden": hidden}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": np.float32([[-20, 0, 0]]), "hidden": hidden[:1]}, atol=0.05)

    def test_a_hidden_row_of_equal_scores_is_not_reported(self):
        text = """(int64[N, 6] ids, int64[N, 6] hidden, float[N, 1, 8] x) => (float[N, 1, 1] y) {
            e = Gather(table, ids) q = MatMul(e, w) s = Squeeze(q, last) f = Cast<to = 1>(hidden) p = Mul(f, huge) z = Add(s, p)
            a = Softmax(z) u = Unsqueeze(a, middle) v = MatMul(u, e) j = Add(v, x) y = MatMul(j, w) }"""
        model = self.model(text, table=normal(20, 8), w=normal(8, 1) / 3, huge=np.float32(-1e4), last=[2], middle=[1])
        hidden = np.int64(np.arange(6) >= random.integers(-6, 7, (200, 1)))
        samples = {"ids": random.integers(1, 20, (200, 6)) * (1 - hidden), "hidden": hidden, "x": normal(200, 1, 8)}
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, samples, self.out, quiet=True)
        self.assertLess(self.marked_unless_right(model, samples, atol=0.05), 0.2)

    def test_rare_flags_times_factors_that_are_nearly_zero_are_not_reported(self):
        ports = "".join(f"bool[N, 1] flag{i}, float[N, 1] age{i}, " for i in range(8))
        terms = "".join(f"f{i} = Cast<to = 1>(flag{i}) e{i} = Mul(age{i}, rate) d{i} = Exp(e{i}) m{i} = Mul(f{i}, d{i}) " for i in range(8))
        model = self.model(f"({ports}float[N, 1] x) => (float[N, 1] y) {{ {terms} y = Sum(x, m0, m1, m2, m3, m4, m5, m6, m7) }}", rate=np.float32(-10))
        samples = {f"flag{i}": random.random((400, 1)) < 0.06 for i in range(8)} | {f"age{i}": np.exp(normal(400, 1)) for i in range(8)}
        samples["x"] = normal(400, 1)
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, samples, self.out, quiet=True)
        self.assertLess(self.marked_unless_right(model, samples, atol=0.05), 0.2)

    def test_a_factor_that_is_lost_in_a_minority_of_the_samples_is_reported(self):
        self.with_lost_reciprocals("m = Div(f, d) s = ReduceSum(m, last)", 0.6)

    def test_a_factor_that_is_lost_in_a_product_of_matrices_is_reported(self):
        self.with_lost_reciprocals("q = Reciprocal(d) t = Transpose<perm = [0, 2, 1]>(q) s = MatMul(f, t)", 0.12)

    def test_an_output_that_is_exactly_zero_for_all_samples_is_prepared(self):
        text = "(float[N, 8] x) => (float[N, 1] p, float[N, 1] y) { h = MatMul(x, v) a = Relu(h) s = MatMul(a, w) z = Sub(s, six) p = Sigmoid(z) y = Relu(z) }"
        model = self.model(text, v=normal(8, 16) / 3, w=normal(16, 1) / 4, six=np.float32(6))
        self.prepare(model, {"x": normal(200, 8)}, self.out, quiet=True)

    def test_a_branch_that_is_the_same_for_all_samples_is_right_or_reported(self):
        text = """(float[N, 3] x, int64[N, 3] a, uint8[N, 3] f) => (float[N, 3] y) {
            v = Cast<to = 1>(a) g = Cast<to = 1>(f) p = Mul(g, gain) cap = Sub(p, half) m = Min(v, cap) u = ReduceMean(m, last) n = Sub(m, u) y = Add(n, x) }"""
        model = self.model(text, gain=np.float32(2e4), half=np.float32(1e4), last=[1])
        samples = {"x": normal(200, 3), "a": np.zeros((200, 3), np.int64), "f": np.ones((200, 3), np.uint8)}
        self.prepare(model, samples, self.out, quiet=True)
        self.marked_unless_right(model, samples | {"f": random.integers(1, 4, (200, 3), np.uint8)}, atol=0.1)

    def test_any_function_scores_bytes_that_are_hundreds_of_times_the_samples(self):
        for function in ("b = Abs(a)", "b = LeakyRelu(a)", "b = Gelu(a)", "b = Softplus(a)", "b = Elu(a)", "b = Tanh(a)", "s = Sigmoid(a) b = Mul(a, s)"):
            with self.subTest(function):
                self.scores_any_byte(np.uint8, "a = MatMul(f, v) %s y = MatMul(b, w)" % function, 1)

    def test_a_product_of_activations_scores_bytes_that_are_hundreds_of_times_the_samples(self):
        self.scores_any_byte(np.uint8, "a = MatMul(f, v) c = Relu(a) d = MatMul(c, v) b = Mul(a, d) y = MatMul(b, w)", 1)

    def test_a_computed_index_that_is_outside_its_table_is_marked(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { i = Add(a, b) y = Gather(table, i) }"
        self.accurate(self.model(text, table=normal(10)), {name: random.integers(0, 5, (200, 1)) for name in "ab"})
        with self.assertWarnsRegex(UserWarning, "have no result"):
            sliceproof.run(self.out, {"a": np.array([[5]]), "b": np.array([[5]])})

    def test_a_classifier_with_a_few_large_samples_marks_few_results(self):
        text = "(float[N, 2] x) => (int64[N] y) { s = Gemm(x, w, b) y = ArgMax<axis = 1, keepdims = 0>(s) }"
        model = self.model(text, w=np.float32([[0.001, -0.001], [0.02, -0.02]]), b=np.float32([-2, 2]))
        x = np.float32([random.lognormal(7, 0.7, 2000), random.integers(18, 90, 2000)]).T
        x[::100, 0] = random.uniform(5e6, 1e7, 20)
        with warnings.catch_warnings(action="ignore"):
            self.assertFalse(self.prepare(model, {"x": x}, self.out, quiet=True).often_saturated)

    def test_rounding_errors_that_add_up_are_reported_where_the_margin_is_an_estimate(self):
        text = "(float[N, 4000] x) => (float[N, 1] y) { h = MatMul(x, v) a = Relu(h) s = MatMul(a, w) c = Greater(s, k) y = Cast<to = 1>(c) }"
        model = self.model(text, v=np.ones((4000, 2), np.float32), w=np.ones((2, 1), np.float32), k=np.float32(20))
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, {"x": normal(200, 4000)}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": np.linspace([0.002] * 4000, 0.003, 30, dtype=np.float32)}, atol=0.01)

    def test_a_few_large_samples_leave_the_ordinary_scores_of_a_bounded_function_unmarked(self):
        x = np.float32([random.lognormal(7, 0.7, 2000), random.integers(18, 90, 2000)]).T
        x[::100, 0] = random.uniform(5e6, 1e7, 20)
        for nodes in ("y = Sigmoid(s)", "y = Clip(s, zero, cap)"):
            with self.subTest(nodes):
                text = "(float[N, 2] x) => (float[N, 1] y) { s = Gemm(x, w, b) %s }" % nodes
                model = self.model(text, w=np.float32([[0.001], [0.02]]), b=np.float32([-2]), zero=np.float32(0), cap=np.float32(3))
                self.accurate(model, {"x": x})
                self.agrees(model, {"x": x}, atol=0.03)

    def test_inputs_that_are_nearly_zero_make_no_miss(self):
        model = self.model("(float[N, 12] x) => (float[N, 12] y) { y = Tanh(x) }")
        self.accurate(model, {"x": np.float32(random.beta(0.15, 0.5, (2000, 12)))})

    def test_a_minority_of_small_samples_keeps_its_digits(self):
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=np.float32([[0.8], [2]]))
        for every, times in ((4, 10_000), (20, 10_000), (8, 1000), (4, 100_000)):
            with self.subTest(every=every, times=times):
                x = np.float32([random.uniform(100, 1000, 1000) * times, random.integers(18, 90, 1000)]).T
                x[::every, 0] /= times
                self.accurate(model, {"x": x})
                self.agrees(model, {"x": x}, rtol=1e-6)

    def test_a_jump_of_doubles_on_which_libraries_agree_is_not_marked(self):
        x = np.exp(random.uniform(0, 10, (400, 1))) * (random.random((400, 1)) < 0.7)
        edges = np.array([[np.nextafter(1, 0)], [1], [np.nextafter(1, 2)], [1e-17], [100], [709], [710]])
        for nodes in [
            "l = Log(x) c = IsInf(l) y = Where(c, zero, l)",
            "e = Exp(x) c = IsInf(e) y = Cast<to = 11>(c)",
            "s = Add(x, one) l = Log(s) c = Greater(l, zero) y = Cast<to = 11>(c)",
            "l = Log(x) c = LessOrEqual(l, zero) y = Cast<to = 11>(c)",
            "l = Log(x) c = Greater(l, one) y = Cast<to = 11>(c)",
            "l = Log(x) f = Floor(l) c = Greater(x, zero) y = Where(c, f, zero)",
            "s = Add(x, one) l = Log(s) f = Floor(l) i = Cast<to = 7>(f) y = Gather(table, i)",
            "n = Neg(x) e = Exp(n) c = Less(e, one) y = Cast<to = 11>(c)",
        ]:
            with self.subTest(nodes):
                model = self.model("(double[N, 1] x) => (double[N, 1] y) { %s }" % nodes, zero=np.float64(0), one=np.float64(1), table=np.arange(12.0) % 3)
                self.accurate(model, {"x": x})
                self.assertEqual(self.marked_unless_right(model, {"x": x}, atol=0.1), 0)
                self.marked_unless_right(model, {"x": np.r_[edges, math.e + np.arange(-9, 9)[:, None] * 2.0**-51]}, atol=0.1)

    def test_an_exponential_of_doubles_that_is_just_below_1_is_right(self):
        model = self.model("(double[N, 1] x) => (double[N, 1] y) { n = Neg(x) e = Exp(n) c = Less(e, one) y = Cast<to = 11>(c) }", one=np.float64(1))
        self.accurate(model, {"x": random.uniform(0, 10, (400, 1)) * (random.random((400, 1)) < 0.7)})
        self.marked_unless_right(model, {"x": np.r_[3e-16, np.geomspace(1e-18, 1e-11, 99)][:, None]}, atol=0.1)

    def test_a_jump_of_a_logarithm_whose_columns_were_moved_is_not_marked(self):
        text = "(double[N, 2] x) => (double[N, 2] y) { l = Log(x) t = Gather<axis = 1>(l, swap) c = Greater(t, one) y = Cast<to = 11>(c) }"
        model, x = self.model(text, swap=[1, 0], one=np.float64(1)), {"x": random.uniform(0, 100, (400, 2)) * (random.random((400, 2)) < 0.7)}
        with warnings.catch_warnings(action="ignore"):
            self.prepare(model, x, self.out, quiet=True)
        self.assertLess(self.marked_unless_right(model, x, atol=0.1), 0.2)

    def test_a_capped_ratio_of_small_amounts_is_right_or_marked(self):
        self.marked_unless_right(self.capped_ratio()[0], {name: np.float32(random.uniform(1, 200, (400, 1))) for name in "ab"}, atol=0.1)

    def test_a_capped_ratio_of_ordinary_amounts_is_seldom_marked(self):
        self.assertLess(self.marked_unless_right(*self.capped_ratio(), atol=0.1), 0.2)


class HardRequestsTest(UnmarkedTest):
    """Requests near a jump or a tie, or unlike the samples.

    Each test is named for the report that a quantized model would owe. Floats must be right wherever there is a result, or be refused.
    """

    def refuses(self, model, samples):
        with self.assertRaisesRegex(sliceproof.Refused, r"computes in doubles|beyond 2\^24"):
            self.prepare(model, samples, self.out, quiet=True)

    def offsets(self, width):
        """Rows of distinct steps from a tie. The least is a dozen of float32's, since the order of a sum decides what is nearer."""
        return random.permuted(np.tile([-3, 3, 6], (1000, 1)), axis=1)[:, :width] * 10.0 ** random.integers(-6, -1, (1000, 1))

    def near_a_tie(self, nodes, most, by):
        text = "(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { d = Sub(a, b) %s }"
        model = self.model(text % nodes, zero=np.float32(0), one=np.float32(1), k=np.float32(1000))
        samples = {name: np.float32(random.uniform(0, most, (400, 1))) for name in "ab"}
        self.prepare(model, samples, self.out, quiet=True)
        self.marked_unless_right(model, {"a": samples["b"] + by * normal(400, 1), "b": samples["b"]}, atol=0.5)

    def nearly_whole_sums(self):
        n, p = random.integers(150, 200, (100, 1)), random.uniform(70, 90, (100, 1))
        return n, np.float32(np.c_[p, n - p + 0.005 * normal(100, 1)])

    def test_rows_that_are_hidden_entirely_are_not_reported_if_the_samples_show_no_harm(self):
        marked = self.with_rules("z = Add(x, p)", -1e9, [0, 0, 1, 1, 1, 1])
        self.assertEqual([marked(1, 1, 1), marked(1, 2, 2)], [0, 0])

    def test_a_row_that_is_hidden_unevenly_is_reported_though_the_samples_hide_rows_evenly(self):
        self.with_rules("z = Add(x, p)", -1e9, [0, 0, 2, 1, 1, 1])(1, 2, 2)

    def test_a_row_that_two_masks_hide_is_reported_unless_it_is_uniform(self):
        text = """(float[%s, 3] x, int64[%s, 3] a, int64[%s, 3] b) => (float[%s, 3] y) {
            f = Cast<to = 1>(a) g = Cast<to = 1>(b) p = Mul(f, huge) q = Mul(g, huge) s = Add(x, p) z = Add(s, q) y = Softmax(z) }"""
        pairs = self.model(text % ((2,) * 4), huge=np.float32(-1e9)).rename(self.folder / "pairs.onnx")
        model, a = self.model(text % (("N",) * 4), huge=np.float32(-1e9)), random.integers(0, 2, (200, 3))
        for prepared in (model, pairs):
            self.accurate(prepared, {"x": 4 * normal(200, 3), "a": a, "b": (1 - a) * random.integers(0, 2, (200, 1))})
            for x, b in [(1, [0, 0, 1]), (1, [0, 1, 1]), (40, [0, 0, 1])]:  # Beside the constant, 40 is not lost.
                request = {"x": np.float32([[x, 0, 0]]), "a": np.array([[1, 1, 0]]), "b": np.array([b])}
                self.marked_unless_right(model, request, atol=0.05)

    def test_a_hidden_row_is_excused_only_where_the_samples_ignore_it(self):
        marked = self.with_ignored_rows()
        self.assertEqual([marked([1, 0], [0, 1]), marked([0, 1], [1, 1])], [0, 0])

    def test_a_hidden_row_is_reported_if_the_samples_show_that_it_is_not_uniform(self):
        for nodes, huge in [
            ('s = Not(hidden) m = Cast<to = 6>(s) y = com.microsoft.MultiHeadAttention<num_heads = 1>(x, x, x, "", m)', 0),
            ("d = Cast<to = 11>(x) f = Cast<to = 11>(h) p = Mul(f, huge) z = Add(d, p) w = Softmax(z) y = Cast<to = 1>(w)", np.float64(-1e9)),
            ("u = Where(h, huge, x) z = Div(u, heat) w = Softmax(z) n = IsNaN(w) y = Where(n, zero, w)", np.finfo(np.float32).min),
        ]:
            with self.subTest(nodes):
                text = "(float[N, 3, 3] x, bool[N, 3] hidden) => (float[N, 3, 3] y) { h = Unsqueeze(hidden, axis) %s }"
                model = self.model(text % nodes, huge=huge, zero=np.float32(0), heat=np.float32(0.5), axis=[1])
                hidden = random.random((400, 3)) < [0.3, 0, 0]
                hidden[1:3] = True
                if isinstance(huge, np.float64):
                    self.refuses(model, {"x": normal(400, 3, 3), "hidden": hidden})
                    continue
                self.prepare(model, {"x": normal(400, 3, 3), "hidden": hidden}, self.out, quiet=True)
                self.marked_unless_right(model, {"x": normal(20, 3, 3), "hidden": np.ones((20, 3), bool)}, atol=0.1)
                self.marked_unless_right(model, {"x": normal(20, 3, 3), "hidden": hidden[-20:]}, atol=0.1)

    def test_a_raised_score_is_reported_though_the_samples_show_no_harm_in_it(self):
        self.with_rules("z = Add(x, p)", -1e4, [0, 0, 1, -1, -1, -1])(0, 0, -1)

    def test_a_rule_is_not_excused_by_a_class_that_the_samples_have_anyway(self):
        text = "(float[N, 3] x, int64[N, 3] rule) => (int64[N, 1] y) { f = Cast<to = 1>(rule) p = Mul(f, gain) z = Add(x, p) w = Softmax(z) y = ArgMax<axis = 1>(w) }"
        for gain, rule in [(1e4, [1, 0, 0]), (-1e4, [1, 1, 1])]:
            model, x, rules = self.model(text, gain=np.float32(gain)), normal(200, 3), np.zeros((200, 3), np.int64)
            x[0], rules[0] = [2, 0, 0], rule
            self.accurate(model, {"x": x, "rule": rules})
            self.marked_unless_right(model, {"x": x, "rule": np.tile(rule, (200, 1))})

    def test_a_factor_that_rounding_has_lost_is_reported_once_the_other_is_not_zero(self):
        text = "(bool[N, 2] flag, float[N, 2] a, float[N, 2] years) => (float[N, 2] y) { f = Cast<to = 1>(flag) d = Add(years, tiny) %s y = Add(r, years) }"
        for nodes, seen in [("r = Div(f, d)", 0), ("r = Div(f, d)", 1), ("n = Neg(f) q = Div(a, d) r = Mul(n, q)", 0)]:
            with self.subTest(nodes, seen=seen):
                model = self.model(text % nodes, tiny=np.float32(1e-6))
                samples = {"flag": np.zeros((400, 2), bool), "a": 1 + np.abs(normal(400, 2)), "years": np.float32(random.integers(0, 8, (400, 2)))}
                samples["flag"][:seen], samples["years"][:seen] = True, 2
                self.prepare(model, samples, self.out, quiet=True)
                self.marked_unless_right(model, samples, atol=0.05)
                self.marked_unless_right(model, samples | {"flag": random.random((400, 2)) < 0.5}, atol=0.05, rtol=0.05)

    def test_a_flat_row_is_reported_though_the_samples_show_the_errors_of_no_other(self):
        text = """(float[N, 3] x, int64[N, 3] a, uint8[N, 3] f) => (float[N, 3] y) {
            v = Cast<to = 1>(a) g = Cast<to = 1>(f) p = Mul(g, gain) cap = Sub(p, half) m = Min(v, cap) n = LayerNormalization(m, ones) y = Add(n, x) }"""
        model = self.model(text, gain=np.float32(2e4), half=np.float32(1e4), ones=np.ones(3, np.float32))
        samples = {"x": normal(200, 3), "a": np.zeros((200, 3), np.int64), "f": np.ones((200, 3), np.uint8)}
        self.prepare(model, samples, self.out, quiet=True)
        self.marked_unless_right(model, samples | {"f": random.integers(1, 4, (200, 3), np.uint8)}, atol=0.1)

    def test_a_few_large_hidden_values_do_not_hide_the_errors_of_most_rows(self):
        text = """(float[N, 3] a, float[N, 3] b) => (float[N, 3] y) { p = Mul(a, b) m = ReduceMax(p, last) y = Sub(p, m) }"""
        a, b = random.uniform(1, 3, (2, 400, 3)).astype(np.float32)
        a[:4, 0] = b[:4, 0] = 48
        model = self.model(text, last=[1])
        self.prepare(model, {"a": a, "b": b}, self.out, quiet=True)
        self.marked_unless_right(model, {"a": a[4:], "b": b[4:]}, atol=0.4)

    def test_a_tie_of_sigmoids_that_have_saturated_is_reported(self):
        text = "(float[N, 4] x) => (int64[N, 1] y) { s = MatMul(x, w) p = Sigmoid(s) y = ArgMax<axis = 1>(p) }"
        model = self.model(text, w=(w := 8 * normal(4, 3)))
        self.prepare(model, {"x": normal(1000, 4)}, self.out, quiet=True)
        scores = (x := normal(2000, 4)) @ w
        self.assertLess(self.on_ties(model, {"x": x}), 0.1)
        # Only where two sigmoids are a few steps apart can a library's last digits decide which is greater. From 20 on both are 1.
        second, first = np.sort(1 / (1 + np.exp(-np.float64(scores))))[:, 1:].T
        self.marked_unless_right(model, {"x": x[(first - second > 1e-6) | (np.abs(scores - 17) > 3).all(1) & (scores > 20).any(1)]})

    def test_integers_that_must_be_rounded_are_reported_near_a_tie(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { %s y = Cast<to = 1>(c) }"
        b = random.integers(1, 50_000, (1000, 1))
        self.refuses(self.model(text % "p = Mul(a, b) c = Less(p, large)", large=5 * 10**8), {"a": b, "b": b})
        for nodes, a in [
            ("s = Add(a, b) c = Div(s, k)", 80_000 - b - 10_000),
            ("d = Sub(a, b) s = Abs(d) c = Less(s, k)", b + 10_000 - 40_000),
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, k=40_000)
                self.accurate(model, {name: random.integers(0, 60_000, (400, 1)) for name in "ab"})
                self.marked_unless_right(model, {"a": a + random.integers(-20, 21, a.shape), "b": b + 10_000}, atol=0.01)
                self.marked_unless_right(model, {name: random.integers(0, 60_000, (1000, 1)) for name in "ab"}, atol=0.01)

    def test_a_computed_float_is_reported_near_a_jump(self):
        text = "(float[N, 8] x) => (float[N, 1] y) { h = Tanh(x) s = MatMul(h, w) %s y = Cast<to = 1>(c) }"
        for nodes, tie in [
            ("c = Greater(s, k)", 0.7),
            ("c = Floor(s)", 1),
            ("c = Ceil(s)", -1),
            ("c = Round(s)", 0.5),
            ("c = Sign(s)", 0),
            ("c = Cast<to = 7>(s)", -1),
            ("c = ThresholdedRelu(s)", 1),
            ("d = Sub(s, k) e = Abs(d) c = Less(e, tiny)", 0.7),
            ("p = Sigmoid(s) c = GreaterOrEqual(p, k)", math.log(0.7 / 0.3)),
        ]:
            with self.subTest(nodes):
                w = np.float32([3, 0.5, -0.3, 0.2, 0.1, -0.2, 0.3, 0.4])[:, None]
                model, x = self.model(text % nodes, w=w, k=np.float32(0.7), tiny=np.float32(1e-5)), normal(1000, 8) / 4
                self.prepare(model, {"x": normal(400, 8)}, self.out, quiet=True)
                near = tie + self.offsets(1)
                x[:, :1] = np.arctanh((near - np.tanh(x[:, 1:]) @ w[1:]) / 3)
                self.marked_unless_right(model, {"x": x}, atol=0.01)
                self.marked_unless_right(model, {"x": normal(1000, 8)}, atol=0.01)
                x[:, :1] = np.arctanh((tie + ON_TIES[:, :1] - np.tanh(x[:, 1:]) @ w[1:]) / 3)
                if one_answer.is_in_floats(self.out):  # A constant that is added next is a term of the sum.
                    model = self.model(text % nodes.replace("Sub(s, k)", "Gemm<beta = -1.0>(h, w, k)"), w=w, k=np.float32(0.7), tiny=np.float32(1e-5))
                self.on_ties(model, {"x": x}, atol=0.01)

    def test_a_class_is_reported_if_it_nearly_ties(self):
        text = "(float[N, 4] x) => (%s y) { h = Tanh(x) s = MatMul(h, w) %s }"
        w = np.eye(4, 3, dtype=np.float32) + normal(4, 3) / 10
        for output, nodes in [
            ("int64[N]", "y = ArgMax<axis = 1, keepdims = 0>(s)"),
            ("float[N, 1]", "i = ArgMin<axis = 1>(s) y = Gather(table, i)"),
            ("int64[N, 2]", "best, y = TopK(s, k)"),
        ]:
            with self.subTest(nodes):
                model = self.model(text % (output, nodes), w=w, table=normal(3), k=[2])
                self.accurate(model, {"x": normal(400, 4)})
                near = 0.3 + self.offsets(3)
                self.marked_unless_right(model, {"x": np.arctanh(near @ np.linalg.pinv(w)).astype(np.float32)}, atol=0.01)
                self.marked_unless_right(model, {"x": normal(1000, 4)}, atol=0.01)
                self.on_ties(model, {"x": np.float32(np.arctanh((0.3 + ON_TIES) @ np.linalg.pinv(w)))}, atol=0.01)

    def test_a_jump_that_is_small_beside_the_samples_is_reported(self):
        text = "(float[N, 3] x) => (float[N, 1] y) { s = ReduceSum(x, axis) c = Greater(s, k) y = Where(c, s, zero) }"
        model = self.model(text, axis=[1], k=np.float32(500), zero=np.float32(0))
        for most in (1e5, 1e7):
            with self.subTest(most=most):
                self.accurate(model, {"x": np.float32(random.uniform(0, most, (400, 3)))})
                near = np.float32(random.dirichlet([3, 3, 3], 200) * random.uniform(450, 550, (200, 1)))
                self.marked_unless_right(model, {"x": near}, rtol=0.5)
                self.marked_unless_right(model, {"x": np.float32(random.uniform(0, most, (400, 3)))}, atol=most / 100)

    def test_a_function_that_is_as_steep_as_a_jump_is_reported_there(self):
        text = "(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { d = Sub(a, b) %s }"
        for nodes in ("y = Sigmoid(d)", "y = Tanh(d)", "y = Clip(d, zero, one)", "s = Sigmoid(d) y = Add(s, one)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, zero=np.float32(0), one=np.float32(1))
                samples = {name: np.float32(random.uniform(0, 100_000, (400, 1))) for name in "ab"}
                self.prepare(model, samples, self.out, quiet=True)
                self.marked_unless_right(model, {"a": samples["b"] + 10 * normal(400, 1), "b": samples["b"]}, atol=0.1)
                self.marked_unless_right(model, samples, atol=0.1)

    def test_a_softmax_that_is_as_steep_as_a_jump_is_reported_there(self):
        model = self.model("(float[N, 2] x) => (float[N, 2] y) { s = MatMul(x, w) y = Softmax(s) }", w=np.float32([[1, -1], [-1, 1]]))
        x = np.float32(random.uniform(0, 100_000, (400, 2)))
        self.accurate(model, {"x": x})
        self.marked_unless_right(model, {"x": x[:, :1] + 5 * normal(400, 2)}, atol=0.1)

    def test_a_rounded_price_is_not_reported_but_a_rounded_index_is(self):
        text = "(float[N, 8] x) => (float[N, 1] y) { s = Gemm(x, w, b) %s }"
        constants = {"w": 300 * normal(8, 1), "b": np.float32([5000]), "h": np.float32(100), "table": normal(1000), "ten": np.float32(10)}
        for nodes in ("c = Mul(s, h) r = Round(c) y = Div(r, h)", "y = Round(s)", "r = Ceil(s) y = Max(r, h)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, **constants)
                self.accurate(model, {"x": normal(400, 8)})
                self.agrees(model, {"x": normal(200, 8)}, rtol=0.005)
        model = self.model(text % "d = Div(s, ten) i = Cast<to = 7>(d) y = Gather(table, i)", **constants)
        self.prepare(model, {"x": normal(400, 8)}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": normal(1000, 8)}, atol=0.01)

    def test_a_rounded_quantity_that_is_compared_with_a_float_is_reported(self):
        text = "(float[N, 2] x, float[N, 1] l) => (float[N, 1] y) { s = ReduceSum(x, axis) f = Floor(s) m = Mul(f, k) c = Greater(m, l) y = Cast<to = 1>(c) }"
        for k in (1, 2.5):
            with self.subTest(k=k):
                model = self.model(text, axis=[1], k=np.float32(k))
                self.accurate(model, {"x": np.float32(random.uniform(50, 120, (1000, 2))), "l": np.float32(k * random.uniform(100, 240, (1000, 1)))}, 0.05)
                n, p = random.integers(150, 200, (100, 1)), random.uniform(70, 90, (100, 1))
                self.marked_unless_right(model, {"x": np.float32(np.c_[p, n - p + 0.005 * normal(100, 1)]), "l": np.float32(k * (n - 0.5))}, atol=0.01)

    def test_many_comparisons_get_the_precision_that_marks_few_results(self):
        text = "(float[N, 32] x) => (float[N, 45] y) { s = MatMul(x, w) c = Greater(s, zero) y = Cast<to = 1>(c) }"
        model = self.model(text, w=normal(32, 45), zero=np.float32(0))
        self.accurate(model, {"x": normal(400, 32)}, 0.05)
        self.marked_unless_right(model, {"x": normal(1000, 32)}, atol=0.01)

    def test_a_request_whose_rounding_errors_add_up_is_reported_near_a_jump(self):
        text = "(float[N, 400] x) => (float[N, 1] y) { s = MatMul(x, w) c = Greater(s, k) y = Cast<to = 1>(c) }"
        model = self.model(text, w=np.ones((400, 1), np.float32), k=np.float32(5))
        self.prepare(model, {"x": normal(400, 400)}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": np.linspace([0.011] * 400, 0.014, 60, dtype=np.float32)}, atol=0.01)

    def test_inputs_whose_rounding_errors_add_up_are_reported_near_a_tie_of_classes(self):
        text = "(float[N, 400] x) => (int64[N] y) { s = Gemm(x, w, b) y = ArgMax<axis = 1, keepdims = 0>(s) }"
        model = self.model(text, w=np.float32([[1, -1]] * 400), b=np.float32([-5, 5]))
        self.accurate(model, {"x": normal(400, 400)})
        self.marked_unless_right(model, {"x": np.linspace([0.011] * 400, 0.014, 60, dtype=np.float32)})

    def test_hidden_values_whose_rounding_errors_add_up_are_reported_near_a_jump(self):
        text = "(float[N, 400] x) => (float[N, 1] y) { h = MatMul(x, v) a = Tanh(h) s = MatMul(a, w) c = Greater(s, k) y = Cast<to = 1>(c) }"
        model = self.model(text, v=np.eye(400, dtype=np.float32), w=np.ones((400, 1), np.float32), k=np.float32(5))
        self.prepare(model, {"x": normal(400, 400)}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": np.linspace([0.011] * 400, 0.014, 60, dtype=np.float32)}, atol=0.01)

    def test_a_rounded_sum_that_is_guarded_against_overflow_is_reported(self):
        model = self.model("(float[N, 2] x) => (int32[N, 1] y) { s = ReduceSum(x, axis) y = Cast<to = 6>(s) }", axis=[1])
        self.prepare(model, {"x": np.float32(random.uniform(50, 120, (600, 2)))}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": self.nearly_whole_sums()[1]}, rtol=0)

    def test_a_peak_that_is_narrower_than_a_code_is_reported(self):
        self.near_a_tie("e = Sub(d, one) p = Abs(e) m = Sub(one, p) r = Relu(m) s = Div(d, k) t = Tanh(s) y = Add(r, t)", 1_000_000, 1)

    def test_functions_that_are_steep_only_together_are_reported(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { s = MatMul(x, v) %s t = Gemm(h, w, b) y = Tanh(t) }"
        for nodes in ("h = Sigmoid(s)", "h = Softmax(s)", "p = Abs(s) q = Add(p, one) r = Div(s, q) m = Relu(r) h = Sqrt(m)"):
            with self.subTest(nodes):
                constants = {"v": np.float32([[1, -1], [-1, 1]]) / 300, "w": np.float32([[300], [0]]), "b": np.float32([-150]), "one": np.float32(1)}
                model, x = self.model(text % nodes, **constants), np.float32(random.uniform(0, 100_000, (400, 2)))
                self.prepare(model, {"x": x}, self.out, quiet=True)
                self.marked_unless_right(model, {"x": np.float32(x[:, :1] + np.c_[random.uniform(-20, 120, 400), np.zeros(400)])}, atol=0.5)

    def test_a_steep_softmax_is_reported_where_the_scores_that_are_not_masked_nearly_tie(self):
        text = "(float[N, 3] x, bool[N, 3] kept) => (float[N, 3] y) { s = MatMul(x, w) z = Where(%s, s, huge) p = Softmax(z) y = Tanh(p) }"
        for mask in ("kept", "fixed"):
            with self.subTest(mask):
                constants = {"w": np.eye(3, dtype=np.float32) + np.float32(0.01), "fixed": [True, True, False]}
                model = self.model(text % mask, huge=np.float32(-1e9), **constants)
                samples = {"x": np.float32(random.uniform(0, 5000, (400, 3))), "kept": np.c_[np.ones((400, 2)), random.random(400) < 0.5] > 0}
                self.prepare(model, samples, self.out, quiet=True)
                x = np.float32(random.uniform(0, 2500, (400, 1)) + normal(400, 3) + [0, 0, 2000])
                self.marked_unless_right(model, {"x": x, "kept": np.tile([True, True, False], (400, 1))}, atol=0.1)
                self.marked_unless_right(model, samples, atol=0.1)

    def test_two_jumps_at_one_place_are_reported(self):
        for nodes in (
            "q = Div(d, k) u = Ceil(q) y = Where(c, u, zero)",
            "p = Abs(d) u = Div(d, p) y = Where(c, u, zero)",
        ):
            with self.subTest(nodes):
                self.near_a_tie("c = Greater(d, zero) " + nodes, 10_000, 1)

    def test_two_jumps_of_a_sum_at_one_place_are_reported(self):
        text = "(float[N, 3] x) => (float[N, 1] y) { t = ReduceSum(x, axis) s = Sub(t, k) c = Greater(s, zero) %s }"
        for nodes in (
            "u = Sign(s) y = Where(c, u, zero)",
            "e = Greater(t, k) u = And(e, c) y = Cast<to = 1>(u)",
            "l = LessOrEqual(s, zero) u = Where(c, t, zero) y = Where(l, zero, u)",
        ):
            with self.subTest(nodes):
                model = self.model(text % nodes, axis=[1], k=np.float32(1500), zero=np.float32(0))
                self.prepare(model, {"x": np.float32(random.uniform(0, 1000, (400, 3)))}, self.out, quiet=True)
                near = np.float32(random.dirichlet([30, 30, 30], 200) * random.uniform(1499.9, 1500.1, (200, 1)))
                self.marked_unless_right(model, {"x": near}, rtol=0.1, atol=0.1)

    def test_rows_in_which_a_large_input_is_zero_are_scored_rightly_or_reported(self):
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { y = ReduceSum(x, axis) }", axis=[1])
        x = np.float32([random.uniform(1e6, 1e7, 2000), random.uniform(50, 500, 2000)]).T
        x[::4, 0] = 0
        self.prepare(model, {"x": x}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": x[:200]}, rtol=0.25)

    def test_rows_in_which_large_inputs_cancel_are_scored_rightly_or_reported(self):
        text = "(float[N, 1] loss, float[N, 1] paid) => (float[N, 1] y) { d = Sub(loss, paid) %s }"
        loss = np.float32(random.uniform(5e6, 1e7, (2000, 1)))
        x = {"loss": loss, "paid": np.float32(random.uniform(0, 4e6, (2000, 1)))}
        x["paid"][::4] = loss[::4] - random.uniform(50, 500, (500, 1))
        for nodes in ("y = Identity(d)", "y = Abs(d)", "r = Relu(d) y = MatMul(r, w)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, w=np.float32([[0.8]]))
                self.prepare(model, x, self.out, quiet=True)
                self.marked_unless_right(model, {name: rows[:200] for name, rows in x.items()}, rtol=0.25)

    def test_a_steep_function_is_reported_however_it_is_written(self):
        for nodes in ("p = Relu(d) m = Sub(d, one) q = Relu(m) y = Sub(p, q)", "p = Abs(d) q = Add(p, one) y = Div(d, q)", "y = Atan(d)"):
            with self.subTest(nodes):
                self.near_a_tie(nodes, 100_000, 10)

    def test_a_sigmoid_of_two_amounts_that_are_near_each_other_is_reported(self):
        model = self.model("(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { d = Sub(a, b) y = Sigmoid(d) }")
        b = np.float32(random.uniform(0, 100_000, (400, 1)))
        self.prepare(model, {"a": b + np.float32(random.uniform(-1000, 1000, (400, 1))), "b": b}, self.out, quiet=True)
        self.marked_unless_right(model, {"a": b + 5 * normal(400, 1), "b": b}, atol=0.5)

    def test_rounding_errors_that_add_up_are_reported_behind_a_softmax_or_a_maximum(self):
        text = "(float[N, 400] x) => (float[N, 1] y) { s = Gemm(x, w, b) %s c = Greater(q, k) y = Cast<to = 1>(c) }"
        for nodes in ("p = Softmax(s) q = Gather<axis = 1>(p, first)", "q = ReduceMax(s, axis)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, w=np.float32([[1, -1]] * 400), b=np.float32([-5, 5]), k=np.float32(0.5), first=[0], axis=[1])
                self.prepare(model, {"x": normal(400, 400)}, self.out, quiet=True)
                self.marked_unless_right(model, {"x": np.linspace([0.011] * 400, 0.014, 60, dtype=np.float32)}, atol=0.01)

    def test_a_minority_of_small_samples_is_scored_rightly_or_reported(self):
        model = self.model("(float[N, 1] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=np.float32([[0.8]]))
        x = np.float32(random.uniform(1e6, 1e7, (400, 1)))
        x[::4] /= 10_000
        self.prepare(model, {"x": x}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": x}, rtol=0.2)

    def test_a_power_or_a_logarithm_of_doubles_is_reported_near_a_jump(self):
        for nodes, k, ties in [("p = Pow(x, k)", 0.5, np.arange(1, 32) ** 2), ("l = Log(x) p = Div(l, k)", math.log(2), 2 ** np.arange(10))]:
            with self.subTest(nodes):
                model = self.model("(double[N, 1] x) => (double[N, 1] y) { %s y = Floor(p) }" % nodes, k=k)
                x = {"x": random.uniform(1, 1000, (400, 1))}
                self.accurate(model, x, 0.05)
                self.marked_unless_right(model, {"x": np.float64(ties[:, None])}, atol=0.1)
                self.marked_unless_right(model, {"x": np.outer(ties, [1 - 1e-12, 1 + 1e-12]).reshape(-1, 1)}, atol=0.1)
                self.marked_unless_right(model, x, atol=0.1)

    def test_a_computed_double_is_not_taken_for_its_own_rounding(self):
        text = "(double[N, 2] x) => (float[N, 1] y) { m = %s f = Cast<to = 1>(m) %s c = Less(d, m) y = Cast<to = 1>(c) }"
        for total in ("ReduceMax(x, axis)", "MatMul(x, w)"):
            for back in ("d = Cast<to = 11>(f)", "e = Cast<to = 11>(f) d = Abs(e)", "e = Abs(f) d = Cast<to = 11>(e)"):
                with self.subTest(total, back=back):
                    model, x = self.model(text % (total, back), axis=[1], w=[[0.3], [0.7]]), {"x": random.uniform(1, 100, (200, 2))}
                    self.refuses(model, x)

    def test_a_normalization_reports_just_the_rows_that_it_would_get_wrong(self):
        text = "(float[N, 16] x) => (float[N, 16] y) { %s }"
        for nodes, level in [
            ("y = LayerNormalization(x, gain)", 1),
            ("y = RMSNormalization<epsilon = 1e-12>(x, gain)", 0),
            ("h = MatMul(x, w) y = LayerNormalization<epsilon = 1e-12>(h, gain)", 0),
            ("h = Tanh(x) s = Add(h, x) y = LayerNormalization<epsilon = 0.0>(s, gain)", 1),
            ("h = LpNormalization(x) y = Mul(h, four)", 0),
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, 23, gain=np.ones(16, np.float32), w=normal(16, 16), four=np.float32(4))
                self.accurate(model, {"x": normal(400, 16)})
                flat = level + normal(1000, 16) * 10 ** random.uniform(-4, 0, (1000, 1))
                self.marked_unless_right(model, {"x": flat.astype(np.float32)}, atol=0.25)
                self.agrees(model, {"x": normal(400, 16) / 2}, atol=0.1)

    def test_a_row_of_nearly_equal_values_is_normalized_rightly_or_reported(self):
        model = self.model("(float[N, 4] x) => (float[N, 4] y) { y = LayerNormalization(x, gain) }", gain=np.ones(4, np.float32))
        self.accurate(model, {"x": normal(400, 4)})
        self.agrees_or_warns(model, {"x": 1 + normal(100, 4) / 100}, atol=0.15)

    def test_a_row_that_a_normalization_divides_by_zero_is_reported(self):
        text = "(float[N, 4] x) => (float[N, 4] y) { y = LayerNormalization<epsilon = 0.0>(x, gain) }"
        self.accurate(self.model(text, gain=np.ones(4, np.float32)), {"x": normal(200, 4)})
        with self.assertWarnsRegex(UserWarning, "have no result"):
            sliceproof.run(self.out, {"x": np.zeros((1, 4), np.float32)})

    def test_a_capped_gap_of_wide_integers_is_compared_rightly_or_reported(self):
        text = "(int64[N, 1] a, int64[N, 1] b, int64[N, 1] z) => (int64[N, 1] y) { d = Sub(a, b) e = Abs(d) m = Min(e, cap) %s }"
        for nodes in ("c = Greater(m, z) y = Cast<to = 7>(c)", "j = Concat<axis = 1>(m, z) y = ArgMax<axis = 1>(j)"):
            with self.subTest(nodes):
                self.gap_is_right_or_refused(self.model(text % nodes, cap=200), z=random.integers(0, 100, (600, 1)))

    def test_a_jump_of_a_product_that_would_be_rounded_is_refused(self):
        text = "(int64[N, 2] a, int64[N, 2] b) => (int64[N, 1] y) { p = Mul(a, b) %s }"
        for nodes in ("c = Less(p, large) f = Cast<to = 7>(c) y = ReduceSum(f, axis)", "i = ArgMax<axis = 1>(p) y = Add(i, axis)"):
            with self.subTest(nodes):
                model, x = self.model(text % nodes, large=5 * 10**8, axis=[1]), {name: random.integers(0, 60_000, (400, 2)) for name in "ab"}
                self.refuses(model, x)

    def test_a_rounded_quantity_that_is_clipped_to_one_unit_is_reported(self):
        text = "(float[N, 2] x, float[N, 1] l) => (float[N, 1] y) { s = ReduceSum(x, axis) f = Floor(s) d = Sub(f, l) y = Clip(d, zero, one) }"
        model = self.model(text, axis=[1], zero=np.float32(0), one=np.float32(1))
        self.accurate(model, {"x": np.float32(random.uniform(50, 120, (600, 2))), "l": np.float32(random.uniform(100, 240, (600, 1)))}, 0.05)
        n, x = self.nearly_whole_sums()
        self.marked_unless_right(model, {"x": x, "l": np.float32(n - 1)}, atol=0.5)

    def test_an_output_of_integers_that_is_a_rounded_sum_is_exact_or_reported(self):
        model = self.model("(float[N, 2] x) => (int64[N, 1] y) { s = ReduceSum(x, axis) y = Cast<to = 7>(s) }", axis=[1])
        self.prepare(model, {"x": np.float32(random.uniform(50, 120, (600, 2)))}, self.out, quiet=True)
        self.marked_unless_right(model, {"x": self.nearly_whole_sums()[1]}, rtol=0)

    def test_mapped_doubles_that_float32_takes_for_one_are_told_apart_or_reported(self):
        table = 'keys_strings = ["a", "b"], values_tensor = double[2] {0.1, 0.100000000001}, default_tensor = double[1] {0.0}'
        text = "(string[N] x) => (float[N] y) { l = ai.onnx.ml.LabelEncoder<%s>(x) c = Greater(l, k) y = Cast<to = 1>(c) }"
        model, x = self.model(text % table, k=0.1), {"x": random.choice(["a", "b", "c"], 300).astype(object)}
        self.refuses(model, x)


class QuantizedTest(PrepareTest):
    options = QUANTIZED

    def is_not_quantized(self, reason, model, samples):
        with self.assertRaisesRegex(sliceproof.Refused, reason):
            self.prepare(model, samples, self.out, bits=16, quiet=True)
        self.assertIsNone(self.prepare(model, samples, self.out, quiet=True).bits)

    def test_exported_models_are_accurate(self):
        def check(path):
            self.accurate(path, np.load(path.with_suffix(".npz")), 0.02, self.folder / path.name)

        paths = sorted(ZOO.glob("*.onnx"))
        self.assertGreater(len(paths), 30)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check, paths))

    def test_dynamic_quantization_is_undone(self):
        logging.disable(logging.WARNING)
        for name in ("roberta-script14", "lstm-script14", "cnn-keras", "perceptron-sklearn"):
            quantize_dynamic(onnx.load(ZOO / f"{name}.onnx"), self.folder / "dynamic.onnx", per_channel=True)
            samples = np.load(ZOO / f"{name}.npz")
            self.assertIn("quantized already", str(self.accurate(self.folder / "dynamic.onnx", samples, 0.02)))
            # The report's reference is our own reading of the file, so hold that against the float model too.
            original, prepared = (self.run_all(path, samples) for path in (ZOO / f"{name}.onnx", self.out))
            self.assertLess(np.linalg.norm(original - prepared), 0.05 * np.linalg.norm(original), name)

    def test_a_file_of_integer_operators_is_read(self):
        logging.disable(logging.WARNING)
        static = self.folder / "static.onnx"
        for name in ("cnn-dynamo", "cnn-keras", "dlrm-script17", "ft_transformer-dynamo"):
            samples = np.load(ZOO / f"{name}.npz")
            quantize_static(onnx.load(ZOO / f"{name}.onnx"), static, Samples(samples), QuantFormat.QOperator, per_channel=True)
            self.accurate(static, samples, 0.02)
            original, prepared = (self.run_all(path, samples) for path in (ZOO / f"{name}.onnx", self.out))
            self.assertLess(np.linalg.norm(original - prepared), 0.05 * np.linalg.norm(original), name)

    def test_a_file_that_a_mask_has_ruined_is_refused(self):
        logging.disable(logging.WARNING)
        static, samples = self.folder / "static.onnx", np.load(ZOO / "roberta-script14.npz")
        for form in QuantFormat:
            with np.errstate(all="ignore"):
                quantize_static(onnx.load(ZOO / "roberta-script14.onnx"), static, Samples(samples), form)
            with self.assertRaisesRegex(sliceproof.Refused, "mask ruined the calibration: prepare the float model"):
                self.prepare(static, samples, self.out)

    def test_an_output_that_says_nothing_is_refused(self):
        # Its error is tiny beside its size, and all of its spread.
        model = self.model(
            "(float[N, 5] x) => (float[N, 1] y) { z = MatMul(x, w) a = Add(z, b) y = Abs(a) }",
            w=normal(5, 1),
            b=np.float32(1e4),
        )
        self.is_not_quantized("of its spread", model, {"x": normal(200, 5)})

    def test_a_small_column_beside_a_large_one_is_accurate(self):
        text = "(float[N, 4] x) => (float[N, 2] y) { %s }"
        w, b = np.float32([[5000, 0], [2000, 0], [0, 0.1], [0, 0.05]]), np.float32([20_000, 0.5])
        constants = {"w": w, "b": b, "u": w[:, :1], "v": w[:, 1:], "ub": b[:1], "vb": b[1:], "sizes": b, "m": normal(4, 2)}
        for nodes in (
            "y = Gemm(x, w, b)",
            "h = Tanh(x) s = Gemm(h, w, b) y = Relu(s)",
            "cost = Gemm(x, u, ub) risk = Gemm(x, v, vb) y = Concat<axis = 1>(cost, risk)",
            "cost = Gemm(x, u, ub) s = Gemm(x, v, vb) risk = Sigmoid(s) y = Concat<axis = 1>(cost, risk)",
            "s = MatMul(x, m) h = Tanh(s) y = Mul(h, sizes)",
        ):
            with self.subTest(nodes):
                model, x = self.model(text % nodes, **constants), {"x": normal(200, 4)}
                self.accurate(model, {"x": normal(400, 4)})
                expected = self.run_all(model, x)
                np.testing.assert_array_less((sliceproof.run(self.out, x)["y"] - expected).std(0), 0.02 * expected.std(0))
        model = self.model(text % "s = Gemm(x, w, b) y = Abs(s)", **constants)
        self.is_not_quantized("in some column", model, {"x": normal(400, 4)})

    def test_the_report_shows_what_happens_to_the_few_scores_that_are_not_zero(self):
        # The inputs are ordinary. It is the Exp that makes a few scores far larger than the others.
        text = "(float[N, 2] x) => (float[N, 1] y) { s = MatMul(x, w) e = Exp(s) d = Sub(e, k) r = Relu(d) y = Abs(r) }"
        model, x = self.model(text, w=np.float32([[1], [16]]), k=np.float32(2)), normal(2000, 2)
        x[:, 1] = np.where(random.random(2000) < 0.02, 1, random.uniform(0, 0.01, 2000))
        x[:, 0] /= 2
        self.is_not_quantized("in its typical rows", model, {"x": x})

    def test_the_report_is_of_samples_that_were_not_calibrated_on(self):
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=np.ones((2, 1), np.float32))
        saturated = 0
        for outlier in range(8):
            x = normal(8, 2)
            x[outlier] = 1000
            report = self.prepare(model, {"x": x}, self.out, tolerance=math.inf, quiet=True)
            saturated += "saturated" in str(report)
        self.assertEqual(saturated, report.held_out)

    def test_weights_stay_out_of_the_card(self):
        w = normal(5)
        model = self.model("(float[N, 5] x) => (float[N, 1] y) { z = Mul(x, w) y = ReduceSum(z, axes) }", w=w, axes=[1])
        self.accurate(model, {"x": normal(200, 5)})
        graph = onnx.load(self.out).graph
        self.assertFalse(
            [t for t in graph.initializer if t.data_type == onnx.TensorProto.FLOAT and np.prod(t.dims) > 1]
        )

    def test_a_softmax_of_very_wide_scores_is_refused_for_that(self):
        text = "(float[N, 6] x) => (float[N, 2] y) { s = MatMul(x, w) p = Softmax(s) y = MatMul(p, v) }"
        w, v = (np.cos(np.arange(a * b, dtype=np.float32)).reshape(a, b) for a, b in ((6, 4), (4, 2)))
        samples = {"x": np.random.default_rng(0).normal(0, 30_000, (200, 6))}
        with self.assertRaisesRegex(sliceproof.Refused, "scores of a softmax span"):
            self.prepare(self.model(text, w=w, v=v), samples, self.out)

    def test_a_hidden_layer_that_a_few_large_samples_ruin_is_refused(self):
        x = np.float32([random.lognormal(7, 0.7, 2000), random.integers(18, 90, 2000)]).T
        x[::100, 0] = random.uniform(5e6, 1e7, 20)
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { s = MatMul(x, w) y = Abs(s) }", w=np.float32([[0.8], [2]]))
        self.is_not_quantized("in its typical rows", model, {"x": x})

    def test_products_are_split_where_16_bits_miss(self):
        # Large weights that cancel leave a small result, which their rounding would drown.
        w, basis = normal(4, 4), np.linalg.qr(normal(2000, 8))[0].astype(np.float32)
        noise = normal(2000, 4)
        w = basis[:, :4] @ w / 3 + 3 * (noise - basis @ (basis.T @ noise))
        model = self.model("(float[N, 2000] x) => (float[N, 4] y) { y = MatMul(x, w) }", w=w)
        samples = {"x": normal(200, 8) @ basis.T}
        with self.assertRaisesRegex(sliceproof.Refused, "not accurate"):
            self.prepare(model, samples, self.out, bits=16, quiet=True)
        plain = self.prepare(model, samples, self.out, bits=16, tolerance=math.inf, quiet=True).outputs["y"].error
        self.assertIn("split in two", str(self.accurate(model, samples, plain / 3)))

    def test_operators_on_images(self):
        for nodes in [
            "y = LRN<size = 3, alpha = 0.5>(x)",
            "y = ConvTranspose<group = 2, strides = [2, 2], pads = [1, 0, 0, 1]>(x, w)",
            'y = ConvTranspose<auto_pad = "SAME_UPPER", strides = [2, 4]>(x, w)',
            'y = ConvTranspose<auto_pad = "SAME_LOWER", strides = [2, 1]>(x, w)',
            "y = ConvTranspose<output_shape = [96, 98], strides = [2, 2]>(x, w)",
            "a = Tanh(x) y = Resize(a, , scales)",  # whose output is irregular along two axes
        ]:
            model = self.model(
                "(float[N, 4, 48, 48] x) => (float[N, C, H, W] y) { %s }" % nodes,
                w=normal(4, 2, 3, 3),
                scales=np.float32([1, 1, 1.5, 1.5]),
            )
            self.accurate(model, {"x": normal(8, 4, 48, 48)})

    def test_a_huge_constant_that_raises_a_score_is_not_dropped_as_a_mask(self):
        for gain, rules, raising in [(1e4, [0] * 3, 1), (-1e4, [0, 0, 1], -1), (-1e9, [0, 0, 1], -1)]:
            with self.subTest(gain=gain):
                marked = self.with_rules("z = Add(x, p)", gain, rules)
                self.assertEqual([marked(0, 0, 0), marked(0, 0, raising)], [0, 1])

    def test_a_row_that_a_mask_hides_entirely_is_right_or_reported(self):
        for nodes, gain, rules in [
            ("z = Add(x, p)", -1e4, [0, 0, 1]),
            ("z = Add(x, p)", -1e9, [0, 0, 1]),
            ("z = Add(p, bias)", -1e9, [0, 0, 1]),
        ]:
            with self.subTest(nodes, gain=gain):
                marked = self.with_rules(nodes, gain, rules)
                self.assertEqual([marked(0, 0, 1), marked(1, 1, 1), marked(1, 2, 2)], [0, 1, 1])

    def test_a_nan_is_not_binarized(self):
        text = "(float[N, 3] a, float[N, 3] b) => (float[N, 3] y) { %s y = ai.onnx.ml.Binarizer(s) }"
        samples, ones = {"a": 0.2 + np.abs(normal(200, 3)), "b": 0.2 + np.abs(normal(200, 3))}, np.ones((1, 3), np.float32)
        self.accurate(self.model(text % "s = Log(a)"), samples)
        with self.assertRaises(sliceproof.Refused):
            sliceproof.run(self.out, {"a": np.nan * ones, "b": ones})
        self.accurate(self.model(text % "t = Add(a, b) s = Log(t)"), samples, limit=0.2)
        with self.assertWarns(UserWarning):
            sliceproof.run(self.out, {"a": -1.5 * ones, "b": ones})

    def test_a_model_that_is_not_accurate_is_not_written(self):
        model = self.model("(float[N, 3] a, float[N, 3] b) => (float[N, 3] y) { p = Mul(a, b) m = ReduceMax(p, last) y = Sub(p, m) }", last=[1])
        a, b = random.uniform(1, 3, (2, 400, 3)).astype(np.float32)
        a[:4, 0] = b[:4, 0] = 200
        self.out.write_text("an earlier file")
        with self.assertRaisesRegex(sliceproof.Refused, "in its typical rows.*greater tolerance=.*leave out bits="):
            self.prepare(model, {"a": a, "b": b}, self.out, bits=16, quiet=True)
        self.assertEqual(self.out.read_text(), "an earlier file")
        self.assertEqual({path.name for path in self.folder.iterdir()}, {model.name, self.out.name})

    def test_a_remainder_of_floats_is_exact_or_refused(self):
        times = np.concatenate([np.arange(-300, 300), random.integers(-1_000_000, 1_000_000, 600)])[:, None]
        for k in np.float32([0.1, -2 * math.pi, 7, 365.25]):
            with self.subTest(k=k):
                model = self.model("(float[N, 1] x) => (float[N, 1] y) { y = Mod<fmod = 1>(x, k) }", k=k)
                self.accurate(model, {"x": 100 * k * normal(200, 1)})
                self.agrees(model, {"x": np.float32(times * np.float64(k))}, atol=abs(k) / 100)
                with self.assertRaisesRegex(sliceproof.Refused, r'input "x": data\[0\]'):
                    sliceproof.run(self.out, {"x": np.float32([[1e7 * k]])})

    def test_any_byte_is_scored(self):
        hidden = "a = MatMul(f, v) b = Relu(a) y = MatMul(b, w)"
        for dtype in (np.uint8, np.int8):
            for nodes, most in (("y = MatMul(f, w)", 1), ("y = MatMul(f, w)", 4), (hidden, 4)):
                with self.subTest(dtype=dtype, nodes=nodes, most=most):
                    self.scores_any_byte(dtype, nodes, most)

    def test_an_activation_that_saturates_is_reported(self):
        # Each input is in range, but no sample has them all on one side.
        text = "(float[N, 100] x) => (float[N, 1] y) { a = MatMul(x, v) b = Relu(a) y = MatMul(b, w) }"
        model = self.model(text, v=np.ones((100, 2), np.float32), w=np.ones((2, 1), np.float32))
        self.accurate(model, {"x": normal(400, 100)})
        x = np.float32([[0.1] * 100, [-3] * 100, [3] * 100])
        self.agrees(model, {"x": x[:2]}, atol=0.5)
        with self.assertWarnsRegex(UserWarning, "1 of 3 rows have values outside"):
            sliceproof.run(self.out, {"x": x})
        with self.assertWarnsRegex(UserWarning, "1 of 3 rows have values outside"):
            proofs = sliceproof.prove(self.out, {"x": x}, self.folder / "receipts", slices=1)
        verifier = [sys.executable, "-B", Path(__file__).parents[2] / "reference/verify.py", "--model", proofs.commitment]
        result = json.loads(subprocess.check_output([*verifier, proofs.receipts[2]]))
        self.assertEqual(result["saturated"], [{"input": "", "index": -1}])
        with self.assertWarnsRegex(UserWarning, "outside the model's range"):
            self.assertEqual(sliceproof.verify(proofs.receipts[2], proofs.commitment).saturated, [("", -1)])
        with warnings.catch_warnings(action="error"):
            self.assertEqual(sliceproof.verify(proofs.receipts[0], proofs.commitment).saturated, [])

    def test_a_category_that_there_is_no_room_for_is_reported(self):
        v = np.float32([1, 2, 3, 4, 0, 1, 2, 3, 1])[:, None] * np.abs(normal(1, 6))
        rest = "a = MatMul(x, v) b = Exp(a) y = MatMul(b, w)"
        model, samples, rare = self.costs(rest, v=v * np.float32([[0.1], [0.1], [0.1], [3]] * 2 + [[0.1]]), w=np.abs(normal(6, 1)))
        self.assertIn("rare ones may saturate", str(self.accurate(model, samples)))
        with self.assertWarnsRegex(UserWarning, "3 of 3 rows have values outside"):
            sliceproof.run(self.out, rare)

    def test_an_integer_that_float32_lacks_is_refused(self):
        text = "(int64[N, 1] x) => (float[N, 1, 1] y) { %s e = Gather(table, i) y = MatMul(e, w) }"
        constants = {"table": normal(1000, 4), "w": normal(4, 1), "k": 1000, "prime": 31, "day": 16_777_217}
        for nodes, most, beyond in [
            ("i = Mod(x, k)", 16_000_000, 20_000_001),
            ("h = Mul(x, prime) i = Mod(h, k)", 500_000, 600_001),
            ("b = Less(x, day) i = Cast<to = 7>(b)", 16_000_000, 16_777_216),
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, **constants)
                self.accurate(model, {"x": random.integers(0, most, (400, 1))}, math.inf)
                self.agrees(model, {"x": random.integers(0, most, (50, 1))}, atol=0.05)
                with self.assertRaisesRegex(sliceproof.Refused, r'input "x": data\[0\]'):
                    sliceproof.run(self.out, {"x": np.array([[beyond]])})
                with self.assertRaisesRegex(sliceproof.Refused, "beyond 2\\^24"):
                    self.prepare(model, {"x": np.full((8, 1), beyond)}, self.out)

    def test_integers_of_several_inputs_are_compared_exactly(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { %s y = Cast<to = 1>(c) }"
        for nodes, gap in [
            ("c = Equal(a, b)", 0),
            ("c = GreaterOrEqual(a, b)", 0),
            ("d = Sub(a, b) c = Sign(d)", 0),
            ("d = Sub(a, b) c = Less(d, gap)", 30),
            ("d = Sub(a, b) r = Reshape(d, shape) c = Greater(r, gap)", 70_000),
            ("d = Sub(a, b) e = Abs(d) c = LessOrEqual(e, gap)", 30),
        ]:
            for least, most in ((18_000, 20_000), (-99_999, 99_999), (0, 16_000_000)):
                with self.subTest(nodes=nodes, most=most):
                    model = self.model(text % nodes, gap=gap, shape=[-1, 1])
                    a, b, near = random.integers(least, most, (3, 400, 1))
                    self.accurate(model, {"a": a + gap, "b": b})
                    self.agrees(model, {"a": near + gap + random.integers(-2, 3, (400, 1)), "b": near}, atol=0.01)
        with self.assertWarnsRegex(UserWarning, "outside the model's range"):
            sliceproof.run(self.out, {"a": np.array([[2**24 + 1]]), "b": np.array([[2**24 - 30]])})
        with self.assertRaisesRegex(sliceproof.Refused, "beyond 2\\^24"):
            self.prepare(model, {"a": a + 20_000_000, "b": b + 20_000_000}, self.out)

    def test_an_integer_that_is_compared_as_a_double_is_exact_or_refused(self):
        text = "(int64[N, 1] x) => (float[N, 1] y) { d = Cast<to = 11>(x) c = Less(d, day) y = Cast<to = 1>(c) }"
        with self.assertRaisesRegex(sliceproof.Refused, "beyond 2\\^24"):
            self.prepare(self.model(text, day=20240101.0), {"x": random.integers(20230101, 20250101, (200, 1))}, self.out)

    def test_an_integer_that_its_type_cannot_hold_is_refused(self):
        model = self.model("(int64[N, 1] x) => (float[N, 1] y) { c = Cast<to = 2>(x) y = Cast<to = 1>(c) }")
        self.accurate(model, {"x": random.integers(0, 250, (200, 1))})
        self.agrees(model, {"x": np.array([[0], [255]])}, atol=0.01)
        for x in (-1, 256):
            with self.assertRaisesRegex(sliceproof.Refused, r'input "x": data\[0\]'):
                sliceproof.run(self.out, {"x": np.array([[x]])})

    def test_a_computed_integer_is_reported_just_if_it_overflows(self):
        text = "(%s[N, 1] a, %s[N, 1] b) => (float[N, 1] y) { %s y = Cast<to = 1>(c) }"
        for dtype, nodes, most, fits, overflows in [
            (np.uint8, "c = Add(a, b)", 100, (200, 55), (200, 56)),
            (np.uint8, "c = Mul(a, b)", 15, (15, 17), (16, 16)),
            (np.int8, "s = Abs(a) c = Max(s, b)", 100, (-127, 0), (-128, 0)),
            (np.int8, "s = Min(a, b) c = Cast<to = 2>(s)", 100, (0, 5), (-1, 5)),
            (np.int64, "s = Add(a, b) c = Cast<to = 5>(s)", 16_000, (16_384, 16_383), (16_384, 16_384)),
            (np.int64, "s = Add(a, b) c = Cast<to = 12>(s)", 100, (5, -5), (5, -6)),
            (np.int32, "c = Mul(a, b)", 40_000, (46_000, 46_000), (47_000, 47_000)),
        ]:
            with self.subTest(nodes, dtype=dtype):
                model = self.model(text % (dtype.__name__, dtype.__name__, nodes))
                self.accurate(model, {name: random.integers(0, most, (400, 1)) for name in "ab"})
                self.agrees(model, {name: dtype([[x]]) for name, x in zip("ab", fits)}, rtol=0.01, atol=0.5)
                with self.assertWarnsRegex(UserWarning, "outside the model's range"):
                    sliceproof.run(self.out, {name: dtype([[x]]) for name, x in zip("ab", overflows)})
                with self.assertRaisesRegex(sliceproof.Refused, "a sample overflows"):
                    self.prepare(model, {name: np.full((8, 1), x) for name, x in zip("ab", overflows)}, self.out)

    def test_large_multiples_of_integers_are_compared_exactly(self):
        text = "(int64[N, 2] a, int64[N, 1] b) => (float[N, 2] y) { e = Mul(a, k) f = Mul(b, l) d = Sub(e, f) %s y = Cast<to = 1>(c) }"
        for nodes, k, l, gap in [
            ("c = Greater(e, f)", 100, 43, 0),
            ("c = Equal(e, f)", 4001, 3999, 0),
            ("c = Less(d, gap)", 100, 43, 100_000),
            ("s = Abs(d) c = LessOrEqual(s, gap)", -365, 12, 377),
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, k=k, l=l, gap=gap)
                self.accurate(model, {"a": random.integers(-9_000_000, 9_000_000, (200, 2)), "b": random.integers(-9_000_000, 9_000_000, (200, 1))})
                times = random.integers(-2000, 2000, (400, 1))
                a, b = l * times + gap // k + random.integers(-1, 2, (400, 2)), k * times + random.integers(-1, 2, (400, 1))
                self.agrees(model, {"a": a, "b": b}, atol=0.01)

    def test_a_power_of_a_constant_integer_is_exact(self):
        for base in (2, 3, -2, -1):
            with self.subTest(base):
                model = self.model("(int64[N, 1] x) => (int64[N, 1] y) { y = Pow(k, x) }", k=base)
                x = {"x": random.integers(-2, 8, (200, 1))}
                self.accurate(model, x)
                self.agrees(model, x, rtol=0)

    def test_a_function_of_several_inputs_that_float32_would_round_is_refused(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { s = Add(a, b) h = Mul(s, prime) m = Mod(h, k) y = Gather(table, m) }"
        with self.assertRaisesRegex(sliceproof.Refused, "more digits than float32 has"):
            self.prepare(self.model(text, prime=1_000_003, k=97, table=normal(97)), {name: random.integers(0, 10, (200, 1)) for name in "ab"}, self.out)

    def test_an_input_that_the_model_clamps_does_not_saturate(self):
        text = "(float[N, 4] x) => (float[N, 1] y) { %s y = MatMul(a, w) }"
        for node in ("a = Relu(x)", "a = Clip(x, lo, hi)", "a = Min(x, hi)"):
            with self.subTest(node):
                model, samples = self.model(text % node, w=normal(4, 1), lo=np.float32(-1), hi=np.float32(1)), {"x": normal(400, 4)}
                self.accurate(model, samples)
                self.agrees(model, samples, atol=0.05)
                if node != "a = Clip(x, lo, hi)":
                    with self.assertWarnsRegex(UserWarning, "outside the model's range"):
                        sliceproof.run(self.out, {"x": np.float32([[100, -100, 0, 0]])})

    def test_a_model_is_taken_though_its_rare_categories_cannot_be_quantized(self):
        text = """(float[N, 3] x, int64[N] kind) => (float[N, 3] y) {
            e = Gather(table, kind) s = Add(e, x) q = Mul(s, s) p = Softmax(q) y = MatMul(p, w) }"""
        model = self.model(text, table=np.float32([[1, 0, 0], [0, 1, 0], [0, 0, 1], [400, 0, 0]]), w=normal(3, 3))
        self.assertIn("rare ones may saturate", str(self.accurate(model, {"x": normal(400, 3), "kind": random.integers(0, 3, 400)}, 0.02)))

    def test_a_file_with_less_room_is_tried_if_sliceproof_refuses_one(self):
        model, samples, _ = self.costs("y = MatMul(x, w)", w=normal(9, 1))
        answers = [{"error": "could overflow"}]

        def run(*args, real=sliceproof._program.run):
            return answers.pop() if answers else real(*args)

        with mock.patch("sliceproof._program.run", run):
            self.assertIn("rare ones may saturate", str(self.accurate(model, samples)))

    def test_a_negative_index_into_an_activation_counts_from_the_end(self):
        text = "(float[N, 2, 3] x, int64[N, 2, 1] i) => (float[N, 2, K] y) { h = Tanh(x) %s }"
        for node in ("y = GatherElements<axis = 2>(h, i)", "u = ReduceMax(h, last) y = ScatterElements<axis = 2>(h, i, u)"):
            with self.subTest(node):
                model = self.model(text % node, last=[2])
                self.accurate(model, {"x": normal(200, 2, 3), "i": random.integers(0, 3, (200, 2, 1))})
                self.agrees(model, {"x": normal(50, 2, 3), "i": random.integers(-3, 3, (50, 2, 1))}, atol=0.05)
                with self.assertRaisesRegex(sliceproof.Refused, "out of range"):
                    sliceproof.run(self.out, {"x": normal(1, 2, 3), "i": np.array([[[3], [0]]])})

    def test_a_fraction_is_refused_where_every_sample_is_0_or_1(self):
        model = self.model("(float[N, 2] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=np.float32([[100], [7]]))
        self.accurate(model, {"x": random.integers(0, 2, (200, 2))})
        with self.assertRaisesRegex(sliceproof.Refused, r"data\[1\].* 0.4"):
            sliceproof.run(self.out, {"x": np.float32([[1, 0.4]])})

    def test_codes_may_have_their_type_in_an_attribute(self):
        text = """(float[N, 2] x) => (float[N, 1] y) {
            h = Tanh(x) q = QuantizeLinear<output_dtype = 3>(h, s) d = DequantizeLinear(q, s) y = MatMul(d, w) }"""
        model = self.model(text, s=np.float32(0.008), w=np.float32([[1.5], [0.7]]))
        self.accurate(model, {"x": normal(200, 2)})
        self.agrees(model, {"x": normal(20, 2) / 2}, atol=0.03)

    def test_a_quantized_file_is_held_against_its_own_outputs(self):
        # This one rounds on purpose, and prepare takes its activations for floats.
        text = "(float[N, 2] x) => (float[N, 2] y) { h = Tanh(x) q = QuantizeLinear(h, s, z) y = DequantizeLinear(q, s, z) }"
        model = self.model(text, s=np.float32(1), z=np.int8(0))
        with self.assertRaisesRegex(sliceproof.Refused, "depends on the rounding of its own activations"):
            self.prepare(model, {"x": normal(200, 2)}, self.out, quiet=True)

    def test_an_output_of_wide_integers_that_would_be_rounded_is_refused(self):
        text = "(float[N, 2] x) => (int64[N, 1] y) { s = ReduceSum(x, axis) %s }"
        for nodes in ("y = Cast<to = 7>(s)", "c = Greater(s, k) y = Where(c, id, other)"):
            with self.subTest(nodes), self.assertRaisesRegex(sliceproof.Refused, "output 'y' has integers .* make it a float"):
                model = self.model(text % nodes, axis=[1], k=np.float32(50_000), id=100_003, other=70_001)
                self.prepare(model, {"x": np.float32(random.uniform(0, 50_000, (400, 2)))}, self.out, quiet=True)

    def test_an_output_of_integers_gets_the_bits_that_keep_it_exact_or_is_refused(self):
        text = "(int64[N, 2] a, int64[N, 2] b) => (int64[N, 1] y) { s = Add(a, b) y = %s(s, axis) }"
        for op in ("ReduceMax", "ReduceMin", "ReduceSum"):
            with self.subTest(op):
                model, x = self.model(text % op, axis=[1]), {name: random.integers(0, 500, (400, 2)) for name in "ab"}
                self.accurate(model, x)
                self.agrees(model, x, rtol=0)
                with self.assertRaisesRegex(sliceproof.Refused, "make it a float"):
                    self.prepare(model, {name: x[name] * [201, 1] for name in x}, self.out, quiet=True)

    def test_an_output_of_integers_that_a_request_can_take_beyond_float32_is_refused(self):
        model = self.model("(int64[N, 1] a, int64[N, 1] b) => (int64[N, 1] y) { p = Mul(a, k) q = Mul(b, k) y = Sub(p, q) }", k=101)
        b = random.integers(0, 200_000, (400, 1))
        with self.assertRaisesRegex(sliceproof.Refused, "make it a float"):
            self.prepare(model, {"a": b + random.integers(0, 1000, (400, 1)), "b": b}, self.out, quiet=True)

    def test_strings_that_the_model_computes_are_refused_unless_they_are_classes(self):
        words = 'ai.onnx.ml.CategoryMapper<cats_strings = ["a", "b"], cats_int64s = [0, 1]>'
        for text in ("(string[N] y) { y = %s(x) }" % words, "(int64[N] y) { s = %s(x) y = %s(s) }" % (words, words)):
            with self.subTest(text), self.assertRaisesRegex(sliceproof.Refused, "strings"):
                self.prepare(self.model("(int64[N] x) => " + text), {"x": random.integers(0, 3, 100)}, self.out)

    def test_a_cast_to_a_short_type_is_refused(self):
        text = "(float[N, 1] x) => (float[N, 1] y) { h = %s f = Cast<to = 1>(h) c = Greater(f, k) y = Cast<to = 1>(c) }"
        kinds = onnx.TensorProto
        casts = [f"Cast<to = {to}>(x)" for to in (kinds.BFLOAT16, kinds.FLOAT8E4M3FN, kinds.FLOAT8E5M2, kinds.INT4)]
        for cast in casts:
            with self.subTest(cast), self.assertRaisesRegex(sliceproof.Refused, "export the model in float32"):
                model = self.model(text % cast, k=np.float32(2048))  # 2048.5 is not greater, once it is rounded
                self.prepare(model, {"x": np.float32(random.uniform(0, 4000, (300, 1)))}, self.out, quiet=True)

    def test_a_model_that_takes_quantized_codes_for_integers_is_refused(self):
        text = "(float[N, 2] x) => (float[N, 2] y) { q = QuantizeLinear(x, step, zero) r = Identity(q) %s }"
        for nodes in ("i = Cast<to = 7>(r) y = Gather(table, i)", "d = Div(r, zero) y = Cast<to = 1>(d)"):
            with self.subTest(nodes), self.assertRaisesRegex(sliceproof.Refused, "takes the codes of a quantized value for integers"):
                model = self.model(text % nodes, step=np.float32(0.5), zero=np.uint8(100), table=normal(256))
                self.prepare(model, {"x": normal(300, 2)}, self.out, quiet=True)


class EitherTest(PrepareTest):
    """What holds with bits= and without."""

    options = QUANTIZED

    def test_a_data_frame_is_the_samples_of_the_only_input(self):
        model = self.model("(float[N, 4] x) => (float[N, 2] y) { y = MatMul(x, w) }", w=normal(4, 2))
        self.accurate(model, pandas.DataFrame(normal(400, 4), columns=list("abcd")))

    def test_the_file_keeps_its_ports_and_gains_a_salt(self):
        salts = set()
        for _ in range(2):
            self.accurate(ZOO / "ordinal-sklearn.onnx", np.load(ZOO / "ordinal-sklearn.npz"))
            before, after = onnx.load(ZOO / "ordinal-sklearn.onnx"), onnx.load(self.out)
            onnx.checker.check_model(after, full_check=True)
            ports = [
                [(v.name, v.type.tensor_type.elem_type) for v in (*m.graph.input, *m.graph.output)]
                for m in (before, after)
            ]
            self.assertEqual(*ports)
            self.assertIn(("sliceproof.rules", "0.3.1"), [(entry.key, entry.value) for entry in after.metadata_props])
            salts |= {entry.value for entry in after.metadata_props if entry.key == "sliceproof.salt"}
        self.assertEqual([len(salt) for salt in salts], [64, 64])

    def test_the_auc_is_reported(self):
        x, w = normal(4000, 5), normal(5, 1)
        model = self.model("(float[N, 5] x) => (float[N, 1] y) { z = MatMul(x, w) y = Sigmoid(z) }", w=w)
        labels = (x @ w > 0).ravel()
        self.assertAlmostEqual(self.accurate(model, {"x": x}, labels=labels).outputs["y"].auc, 1, 3)
        self.assertAlmostEqual(self.accurate(model, {"x": x}, labels=~labels).outputs["y"].float_auc, 0)

    def test_the_place_of_the_greatest_input_can_be_rounded(self):
        text = "(float[N, 6] x) => (float[N, 1] y) { a = ArgMax<axis = 1>(x) f = Cast<to = 1>(a) y = Round(f) }"
        self.accurate(self.model(text), {"x": np.random.default_rng(0).normal(size=(500, 6))})

    def test_every_blocking_node_is_named(self):
        text = "(float[N, 4] x) => (float[N, 4] y) { a = %s(x) b = Relu(a) y = Hardmax(b) }"
        for first in ("com.microsoft.Nothing", "Asinh"):  # of which ONNX Runtime can't run the former either
            with self.assertRaisesRegex(sliceproof.Refused, r"'a' \(\w+\).*; node 'y' \(Hardmax\).*extract_model") as refusal:
                self.prepare(self.model(text % first), {"x": normal(8, 4)}, self.out)
            self.assertNotIn("Relu", str(refusal.exception))
            self.assertFalse(self.out.exists())
        onnx.utils.extract_model(self.folder / "float.onnx", self.folder / "cut.onnx", ["a"], ["b"])
        self.accurate(self.folder / "cut.onnx", {"a": np.arcsinh(normal(200, 4))})

    def test_weights_that_are_all_zero(self):
        text = "(float[N, 3] x) => (float[N, 3] y) { a = Tanh(x) b = MatMul(a, w) y = Add(b, x) }"
        self.accurate(self.model(text, w=np.zeros((3, 3), np.float32)), {"x": normal(200, 3)})

    def test_operators_that_onnx_has_dropped(self):
        text = """(float[N, 2, 6, 6] x) => (float[N, 2, 3, 4] y) {
            a = ImageScaler<scale = 2.0, bias = [1.0, -1.0]>(x) b = Crop<border = [2, 1, 0, 2]>(a) y = Affine<alpha = 3.0, beta = 1.0>(b) }"""
        self.accurate(self.model(text, 8), {"x": normal(50, 2, 6, 6)})

    def test_scattering_by_indices_of_the_request(self):
        text = """(float[N, 6] x, int64[N, 2] places, float[N, 2] updates) => (float[N, 6] y) {
            y = ScatterElements<axis = 1, reduction = "%s">(x, places, updates) }"""
        for reduction in ("none", "add", "max"):
            samples = {"x": normal(200, 6), "places": random.integers(0, 6, (200, 2)), "updates": normal(200, 2)}
            self.accurate(self.model(text % reduction), samples)

    def test_a_fixed_batch_is_taken_apart_unless_its_rows_mix(self):
        text = """(float[3, 4] x) => (float[2, 3] y) {
            a = Reshape(x, pairs) b = Concat<axis = 1>(a, ones) c = MatMul(b, w) d = Reshape(c, rows) e = %s(d) y = Transpose(e) }"""
        constants = {"pairs": [6, 2], "ones": np.ones((6, 1), np.float32), "w": normal(3, 1), "rows": [3, 2]}
        self.accurate(self.model(text % "Tanh", **constants), {"x": normal(200, 4)})
        mixing = self.model(text % "Softmax<axis = 0>", **constants)
        with self.assertRaisesRegex(sliceproof.Refused, "give samples one more dimension"):
            self.prepare(mixing, {"x": normal(200, 4)}, self.out)
        self.accurate(mixing, {"x": normal(200, 3, 4)})

    def test_the_batch_need_not_come_first(self):
        text = "(float[5, N, 3] x) => (float[5, 1, N, 4] y, float[1, N, 4] h) { y, h = GRU<hidden_size = 4>(x, w, r) }"
        model, x = self.model(text, w=normal(1, 12, 3), r=normal(1, 12, 4) / 2), normal(100, 5, 3)
        self.accurate(model, {"x": x})
        original, prepared = (self.run_all(path, {"x": x.swapaxes(0, 1)}) for path in (model, self.out))
        np.testing.assert_allclose(prepared, original, atol=0.05)

    def test_each_kind_of_mask(self):
        samples = {"x": normal(200, 4, 4), "mask": random.integers(0, 2, (200, 1, 4))}  # some hide a whole row
        for masked in [
            "kept = Cast<to = 9>(mask) z = Where(kept, x, huge)",
            "hidden = Equal(mask, zero) z = Where(hidden, huge, x)",
            "m = Cast<to = 1>(mask) h = Sub(one, m) a = Mul(h, huge) b = Add(a, causal) c = Max(b, huge) z = Add(x, c)",
        ]:
            text = (
                "(float[N, 4, 4] x, int64[N, 1, 4] mask) => (float[N, 4, 4] y) { %s p = Softmax(z) y = MatMul(p, x) }"
            )
            huge = np.finfo(np.float32).min
            constants = {"huge": huge, "zero": 0, "one": np.float32(1), "causal": np.triu(np.full((4, 4), huge), 1)}
            self.accurate(self.model(text % masked, **constants), samples)

    def test_the_greatest_sigmoid_of_an_input_is_found(self):
        model = self.model("(float[N, 4] x) => (int64[N, 1] y) { p = Sigmoid(x) y = ArgMax<axis = 1>(p) }")
        self.accurate(model, {"x": normal(200, 4)})
        self.assertLess(self.marked_unless_right(model, {"x": normal(200, 4)}), 0.1)

    def test_a_float_that_is_cast_to_a_double_is_looked_up_among_many_keys(self):
        text = "(float[N, 1] x) => (int64[N, 1] y) { d = Cast<to = 11>(x) y = ai.onnx.ml.LabelEncoder<keys_tensor = double[101] {0.1, %s}, values_int64s = %s>(d) }"
        model = self.model(text % (", ".join(f"{i}.0" for i in range(100)), list(range(101))))
        self.accurate(model, {"x": np.float32(random.integers(0, 100, (200, 1)))})
        self.assertEqual(self.marked_unless_right(model, {"x": np.float32([[0.1], [7], [7.5]])}), 0)

    def test_a_constant_that_is_scaled_down_afterwards_is_no_mask(self):
        self.with_rules("s = Add(x, p) z = Div(s, heat)", -1e4, [0] * 3)(0, 0, 1)

    def test_an_empty_sequence_ends_as_in_onnx_runtime(self):
        text = """(float[N, 3, 2] x, int32[N] n) => (float[N, 4] y) {
            t = Transpose<perm = [1, 0, 2]>(x) rows = Shape(n) dims = Concat<axis = 0>(one, rows, one) first = Expand(learned, dims)
            %s<hidden_size = 4>(t, w, r, , n, %s) y = Squeeze(h, zero) }"""
        for node, gates, states in [("a, h = RNN", 1, "first"), ("a, h = GRU", 3, "first"), ("a, h = LSTM", 4, "first"), ("a, b, h = LSTM", 4, ", first")]:
            with self.subTest(node):
                constants = {"w": normal(1, 4 * gates, 2) / 2, "r": normal(1, 4 * gates, 4) / 2, "learned": normal(1, 1, 4) / 2}
                model = self.model(text % (node, states), one=[1], zero=[0], **constants)
                self.accurate(model, {"x": normal(200, 3, 2), "n": random.integers(1, 4, 200)})
                self.marked_unless_right(model, {"x": normal(8, 3, 2) / 2, "n": np.int32([0, 1, 2, 3] * 2)}, atol=0.05)

    def test_a_softmax_that_leaves_out_scores_of_zero_is_refused(self):
        text = """(float[N, 2] x) => (float[N, 2] y) { l, y = ai.onnx.ml.LinearClassifier<
            coefficients = [1.0, 0.0, 0.0, 1.0], intercepts = [0.0, 0.0], classlabels_ints = [0, 1], post_transform = "SOFTMAX_ZERO">(x) }"""
        with self.assertRaisesRegex(sliceproof.Refused, "its post_transform is SOFTMAX_ZERO"):
            self.prepare(self.model(text), {"x": normal(100, 2)}, self.out, quiet=True)

    def test_a_key_of_doubles_is_not_rounded_for_a_float_and_may_not_be_listed_twice(self):
        text = """(float[N] x) => (int64[N] y) { d = Cast<to = 11>(x)
            y = ai.onnx.ml.LabelEncoder<keys_tensor = double[3] {1.0, 2.0, %s}, values_int64s = [10, 20, 30]>(d) }"""
        samples = {"x": np.float32(random.integers(0, 4, 200))}
        self.accurate(model := self.model(text % "0.1"), samples)
        self.assertEqual(self.marked_unless_right(model, {"x": np.float32([1, 2, 0.1])}, atol=0.1), 0)
        with self.assertRaisesRegex(sliceproof.Refused, "lists a key twice"):
            self.prepare(self.model(text % "2.0"), samples, self.out, quiet=True)

    def test_a_low_bias_is_no_mask(self):
        model = self.model(
            "(float[N, 2] x) => (float[N, 2] y) { a = MatMul(x, w) z = Add(a, b) y = Softmax(z) }",
            w=np.float32([[3.1, 0], [0, 1]]),
            b=np.float32([-6169, 0]),
        )
        self.accurate(model, {"x": normal(200, 2) + np.float32([1990, 0])})

    def test_a_function_is_given_room_beyond_its_domain(self):
        text = "(float[N, 3] x) => (float[N, 3] y) { a = MatMul(x, w) b = Sqrt(a) y = MatMul(b, w) }"
        self.accurate(self.model(text, w=np.abs(normal(3, 3))), {"x": np.abs(normal(200, 3))})

    def test_fused_attention(self):
        samples = {"ids": random.integers(0, 50, (100, 6)), "mask": np.arange(6) < random.integers(2, 7, (100, 1))}
        shapes = {"words": (50, 8), "places": (6, 8), "gain": (8,), "bias": (8,), "w": (8, 24), "b": (24,)}
        for attention in [
            "a = com.microsoft.Attention<num_heads = 2>(e, w, b, lengths)",
            "a = com.microsoft.Attention<num_heads = 2, unidirectional = 1>(e, w, b, mask)",
            "a = com.microsoft.MultiHeadAttention<num_heads = 2>(e, e, e, b, mask)",
            "a = Attention<q_num_heads = 2, kv_num_heads = 2, is_causal = 1, softcap = 2.0>(e, e, e)",
        ]:
            text = """(int32[N, 6] ids, int32[N, 6] mask) => (float[N, 6, 8] y) {
                e, lengths = com.microsoft.EmbedLayerNormalization(ids, , words, places, , gain, bias, mask)
                %s y = com.microsoft.SkipLayerNormalization(a, e, gain, bias) }"""
            self.accurate(
                self.model(text % attention, 23, **{name: normal(*s) / 2 for name, s in shapes.items()}), samples
            )

    def test_a_stack_of_weights_and_the_best_few(self):
        text = "(float[N, 3, 1, 4] x) => (float[N, 3, 1, 2] y, int64[N, 3, 1, 2] places) { z = MatMul(x, w) y, places = TopK(z, k) }"
        self.accurate(self.model(text, w=normal(3, 4, 9), k=[2]), {"x": normal(200, 3, 1, 4)})

    def test_a_missing_value_passes_no_comparison(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { b = %s f = Cast<to = 1>(b) y = MatMul(f, w) }"
        for comparison in ("GreaterOrEqual(x, t)", "LessOrEqual(x, t)", "LessOrEqual(t, x)", "Greater(x, t)"):
            for samples in (normal(200, 2), random.integers(0, 2, (200, 2))):
                model = self.model(text % comparison, t=np.float32([1, 0]), w=np.float32([[5], [1]]))
                self.accurate(model, {"x": samples})
                self.agrees(model, {"x": np.float32([[np.nan, 1], [1, np.nan], [1, 0], [0, 1]])}, atol=0.01)

    def test_a_quotient_falls_into_the_same_bin(self):
        # In float32, 41 times the reciprocal of 41 is less than 1.
        text = "(float[N, 1] x) => (float[N, 1] y) { q = Div(x, k) r = Reshape(q, shape) y = Floor(r) }"
        model = self.model(text, k=np.float32(41), shape=[-1, 1])
        self.accurate(model, {"x": random.uniform(0, 1000, (200, 1))})
        self.agrees(model, {"x": np.arange(0, 1000, 41, np.float32)[:, None]}, atol=0.01)

    def test_a_remainder_of_a_sum_of_integers_by_a_fraction_is_exact(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { s = Add(a, b) f = Cast<to = 1>(s) y = Mod<fmod = 1>(f, k) }"
        model, x = self.model(text, k=np.float32(0.3)), {name: random.integers(0, 50, (400, 1)) for name in "ab"}
        self.accurate(model, x)
        self.agrees(model, x, atol=0.01)

    def test_integers_are_divided_exactly(self):
        near = np.arange(-1001, 1002)
        x = np.concatenate([near, near + 16_000_000, near - 16_000_000, near + 9_000_000])[:, None]
        for k in (1000, 41, -7):
            for nodes in ("r = Mod(x, k)", "r = Mod<fmod = 1>(x, k)", "q = Div(x, k) r = Mod(q, k)"):
                model = self.model("(int64[N, 1] x) => (float[N, 1] y) { %s y = Cast<to = 1>(r) }" % nodes, k=k)
                self.accurate(model, {"x": random.integers(-16_000_000, 16_000_000, (200, 1))}, bits=16)
                self.agrees(model, {"x": x}, atol=0.01)

    def test_a_category_that_no_sample_has_is_scored(self):
        w = np.float32([300, 1500, 2500, 90000, 0, 100, 700, 40000, 90])[:, None]
        hidden = {"v": w * np.abs(normal(1, 6)) + 50 * normal(9, 6), "u": np.abs(normal(6, 6)), "w": np.abs(normal(6, 1))}
        # The limits are about what the ordinary rows get if no room is left for the dear ones.
        for rest, constants, limit in [
            ("y = MatMul(x, w)", {"w": w}, 0.0015),
            ("z = MatMul(x, w) y = Exp(z)", {"w": w / 15000}, 0.0018),
            ("a = MatMul(x, v) b = Relu(a) c = MatMul(b, u) d = Relu(c) y = MatMul(d, w)", hidden, 0.005),
        ]:
            with self.subTest(rest):
                model, samples, rare = self.costs(rest, **constants)
                self.accurate(model, samples, limit)
                self.agrees(model, rare, rtol=0.002)

    def test_a_poisson_model_scores_all_inputs_that_are_in_range(self):
        model, samples = ZOO / "poisson-sklearn.onnx", np.load(ZOO / "poisson-sklearn.npz")
        self.accurate(model, samples, 0.005)
        corners = random.choice([-1, 1], (300, 6)) * 1.2 * np.minimum(samples["X"].max(0), -samples["X"].min(0))
        self.agrees(model, {"X": corners.astype(np.float32)}, rtol=0.02)

    def test_a_computed_index_counts_from_the_end_or_is_reported(self):
        text = """(int64[N, 1] a, int64[N, 1] b) => (float[N, 1, 1] y) {
            m = Mul(a, k) i = Add(m, b) e = Gather(table, i) y = MatMul(e, w) }"""
        model = self.model(text, k=100, table=normal(1000, 4), w=normal(4, 1))
        self.accurate(model, {"a": random.integers(0, 10, (400, 1)), "b": random.integers(0, 100, (400, 1))})
        self.agrees(model, {"a": np.array([[-1], [0], [0], [9]]), "b": np.array([[4], [-1], [0], [99]])}, atol=0.05)
        with self.assertWarnsRegex(UserWarning, "outside the model's range"):
            sliceproof.run(self.out, {"a": np.array([[10]]), "b": np.array([[0]])})

    def test_an_activation_outside_the_domain_of_a_function_is_reported(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { a = MatMul(x, w) %s }"
        for nodes in (
            "y = Sqrt(a)",
            "y = Log(a)",
            "y = Pow(a, k)",
            "b = Log(a) y = Sigmoid(b)",
            "b = Sqrt(a) y = MatMul(b, one)",
        ):
            with self.subTest(nodes):
                model = self.model(text % nodes, w=np.ones((2, 1), np.float32), k=np.float32(0.7), one=np.float32([[1]]))
                self.accurate(model, {"x": np.abs(normal(200, 2))})
                self.agrees(model, {"x": np.float32([[0.5, 0.5], [2, -0.1]])}, atol=0.02)
                with self.assertWarnsRegex(UserWarning, "outside the model's range"):
                    sliceproof.run(self.out, {"x": np.float32([[-0.1, -0.1]])})

    def test_a_nan_that_the_model_deals_with_is_dealt_with_alike(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { a = MatMul(x, w) b = Sqrt(a) %s }"
        for nodes in (
            "c = Greater(a, zero) y = Where(c, b, zero)",
            "c = IsNaN(b) y = Where(c, k, b)",
            "c = LessOrEqual(b, k) y = Cast<to = 1>(c)",
        ):
            with self.subTest(nodes):
                model = self.model(text % nodes, w=np.ones((2, 1), np.float32), zero=np.float32(0), k=np.float32(0.7))
                self.accurate(model, {"x": np.abs(normal(200, 2))})
                self.agrees(model, {"x": np.float32([[0.5, 0.5], [0.1, 0.1], [-0.1, -0.1]])}, atol=0.02)

    def test_bytes_that_overflow_wrap_around_or_are_reported(self):
        model = self.model("(uint8[N, 1] x) => (float[N, 1] y) { c = Sub(x, k) y = Cast<to = 1>(c) }", k=np.uint8(3))
        self.accurate(model, {"x": random.integers(3, 250, (200, 1))})
        self.agrees_or_warns(model, {"x": np.uint8([[0]])}, atol=0.5)

    def test_an_input_that_overflows_int32_wraps_around_or_is_reported(self):
        text = "(int64[N, 1] x) => (float[N, 1] y) { i = Cast<to = 6>(x) c = Greater(i, k) y = Cast<to = 1>(c) }"
        model = self.model(text, k=np.int32(0))
        self.accurate(model, {"x": random.integers(-100, 100, (200, 1))})
        with contextlib.suppress(sliceproof.Refused):
            self.agrees_or_warns(model, {"x": np.array([[2**31 + 5]])}, atol=0.01)

    def test_int32_inputs_beyond_float32s_integers_are_added_and_subtracted(self):
        text = "(int32[N, 1] a, int32[N, 1] b) => (float[N, 1] y) { s = %s(a, b) f = Cast<to = 1>(s) y = MatMul(f, w) }"
        for op, a, b in [("Add", (0, 3e7), (0, 3e6)), ("Sub", (1.6e9, 1.7e9), (1.3e9, 1.6e9)), ("Add", (0, 1e9), (0, 1e9))]:
            with self.subTest(op, a=a):
                model = self.model(text % op, w=np.float32([[0.008]]))
                samples = {name: random.integers(*limits, (400, 1)).astype(np.int32) for name, limits in (("a", a), ("b", b))}
                self.accurate(model, samples)
                self.agrees(model, samples, atol=0.008 * a[1] / 200)
        with self.assertWarnsRegex(UserWarning, "outside the model's range"):
            sliceproof.run(self.out, {"a": np.int32([[2**30]]), "b": np.int32([[2**30]])})

    def test_an_overflow_in_a_branch_that_is_not_taken_does_no_harm(self):
        text = "(uint8[N, 1] x) => (float[N, 1] y) { c = Greater(x, k) d = Sub(x, k) e = Mul(d, two) s = Where(c, e, zero) y = Cast<to = 1>(s) }"
        model, x = self.model(text, k=np.uint8(18), two=np.uint8(2), zero=np.uint8(0)), np.arange(146, dtype=np.uint8)[:, None]
        self.accurate(model, {"x": x})
        self.agrees(model, {"x": x}, atol=0.01)
        with self.assertWarnsRegex(UserWarning, "outside the model's range"):
            sliceproof.run(self.out, {"x": np.uint8([[146]])})
        text = "(float[N, 1] x) => (float[N, 1] y) { c = IsNaN(x) i = Cast<to = 6>(x) s = Where(c, none, i) y = Cast<to = 1>(s) }"
        model, x = self.model(text, none=np.int32(-1)), np.float32(random.uniform(0, 100, (200, 1)))
        x[::10] = np.nan
        self.accurate(model, {"x": x})
        self.agrees(model, {"x": x}, atol=0.01)

    def test_large_multiples_of_integers_are_compared_rightly_or_reported(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { e = Mul(a, k) f = Mul(b, l) c = Greater(e, f) y = Cast<to = 1>(c) }"
        model = self.model(text, k=100, l=43)
        self.accurate(model, {name: random.integers(0, 1_000_000, (200, 1)) for name in "ab"})
        times = random.integers(0, 10_000, (200, 1))
        self.agrees_or_warns(model, {"a": 43 * times + random.integers(0, 2, (200, 1)), "b": 100 * times}, atol=0.01)

    def test_floats_of_several_inputs_are_compared_exactly(self):
        text = "(float[N, 2] a, float[N, 1] b) => (float[N, 2] y) { %s y = Cast<to = 1>(c) }"
        b = np.concatenate([np.float32([[0], [1], [-4096]]), normal(300, 1) * np.float32(10) ** random.integers(-3, 4, (300, 1))]).astype(np.float32)
        for nodes, k in [("c = Greater(a, b)", 1), ("c = Equal(a, b)", 1), ("m = Mul(b, k) c = LessOrEqual(a, m)", 0.43), ("d = Sub(a, b) c = Sign(d)", 1)]:
            with self.subTest(nodes):
                model, tie = self.model(text % nodes, k=np.float32(k)), np.repeat(b * np.float32(k), 2, 1)
                self.accurate(model, {"a": 5000 * normal(200, 2), "b": 5000 * normal(200, 1)})
                self.agrees(model, {"a": np.nextafter(tie, tie * random.integers(0, 3, tie.shape).astype(np.float32)), "b": b}, atol=0.01)
                self.marked_unless_right(model, {"a": np.float32([[2e-30, 1], [2e9, 1]]), "b": np.float32([[1e-30], [1e9]])}, atol=0.01)

    def test_a_softmax_that_is_spelled_out_marks_few_results_though_its_scores_are_far_apart(self):
        text = """(float[N, 4] x) => (float[N, 2] y) {
            q = Mul(x, x) s = MatMul(q, w) m = ReduceMax(s, axis) d = Sub(s, m) e = Exp(d) t = ReduceSum(e, axis) y = Div(e, t) }"""
        model = self.model(text, w=-200 * np.eye(4, 2, dtype=np.float32), axis=[1])
        x = normal(400, 4) / 2 + np.eye(4, dtype=np.float32)[random.integers(0, 2, 400)] * 8
        self.assertLess(self.accurate(model, {"x": x}, 0.05).saturated, 10)

    def test_two_comparisons_that_make_no_jump_are_not_reported(self):
        text = "(float[N, 2] x) => (float[N, 1] y) { s = ReduceSum(x, axis) %s }"
        nodes = "c = Greater(s, zero) l = Less(s, zero) n = Neg(s) u = Where(l, n, zero) y = Where(c, s, u)"
        model = self.model(text % nodes, axis=[1], zero=np.float32(0))
        self.accurate(model, {"x": normal(400, 2)})
        self.agrees(model, {"x": normal(200, 2) / 100}, atol=0.05)

    def test_doubles_that_are_joined_or_also_cast_are_compared_exactly(self):
        text = "(double[N, 1] a, double[N, 1] b) => (float[N, 2] y) { %s y = Cast<to = 1>(c) }"
        for nodes in ("j = Concat<axis = 1>(a, b) c = Greater(j, k)", "f = Cast<to = 1>(a) d = Cast<to = 11>(f) p = Greater(d, k) q = Greater(a, k) c = Concat<axis = 1>(q, p)", "j = Concat<axis = 1>(a, b) n = IsNaN(j) i = Where(n, k, j) c = Greater(i, k)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, k=np.float64(1.7e9))
                self.accurate(model, {name: random.uniform(1.6e9, 1.8e9, (300, 1)) for name in "ab"})
                x = {name: 1.7e9 + random.uniform(-60, 60, (20, 1)) for name in "ab"}
                with contextlib.suppress(UserWarning), warnings.catch_warnings(action="error"):
                    np.testing.assert_allclose(sliceproof.run(self.out, x, doubles=True)["y"], self.run_all(model, x), atol=0.02)

    def test_doubles_are_compared_with_constants_exactly(self):
        text = "(double[N, 2] x) => (float[N, 2] y) { %s y = Cast<to = 1>(c) }"
        for nodes, k in [
            ("c = Greater(x, k)", 0.1),
            ("c = LessOrEqual(k, x)", 1_700_000_001.5),
            ("c = Equal(x, k)", [0.3, 20240101]),
            ("t = Gather<axis = 1>(x, swap) c = GreaterOrEqual(t, k)", 1 / 3),
            ("f = Cast<to = 1>(x) d = Cast<to = 11>(f) c = Greater(d, k)", 0.5),
            ("l = Less(x, k) m = Neg(x) c = Where(l, m, x)", 0.7),
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, k=np.float64(k), swap=[1, 0])
                self.accurate(model, {"x": k * random.uniform(0, 2, (200, 2))})
                x = {"x": k * (1 + random.integers(-2, 3, (100, 2)) * 1e-12)}
                with warnings.catch_warnings(action="error"):
                    np.testing.assert_allclose(sliceproof.run(self.out, x, doubles=True)["y"], self.run_all(model, x), atol=0.02)

    def test_a_double_just_below_a_whole_number_is_floored_rightly_or_reported(self):
        model = self.model("(double[N, 1] x) => (float[N, 1] y) { c = Floor(x) y = Cast<to = 1>(c) }")
        self.accurate(model, {"x": random.uniform(0, 10, (200, 1))})
        with contextlib.suppress(UserWarning), warnings.catch_warnings(action="error"):
            self.assertEqual(sliceproof.run(self.out, {"x": np.array([[3 - 1e-12]])}, doubles=True)["y"], 2)

    def test_an_input_of_doubles_is_computed_on_exactly(self):
        whole = random.integers(1, 100, (100, 2))
        for nodes, ties in [
            ("c = Floor(x)", whole),
            ("c = Cast<to = 7>(x)", whole),
            ("q = Div(x, k) t = Gather<axis = 1>(q, swap) c = Floor(t)", whole // 10 * 4.9),
            ("s = Add(x, late) t = Sub(s, late) c = Round(t)", whole + 0.5),
            ("m = Mod<fmod = 1>(x, k) c = Less(m, one)", whole // 10 * 4.9),
            ("s = Mul(x, k) f = Cast<to = 1>(s) c = Cast<to = 7>(f)", whole / 4.9),
        ]:
            with self.subTest(nodes):
                model = self.model("(double[N, 2] x) => (float[N, 2] y) { %s y = Cast<to = 1>(c) }" % nodes, k=4.9, swap=[1, 0], late=1.7e9, one=1.0)
                self.accurate(model, {"x": random.uniform(0, 100, (200, 2))})
                self.assertEqual(self.marked_unless_right(model, {"x": ties * (1 + random.integers(-2, 3, ties.shape) * 1e-12)}, atol=0.1), 0)

    def test_integers_beyond_float32_are_rounded_where_the_model_rounds_them(self):
        text = "(int64[N, 1] x) => (float[N, 1] y) { %s }"
        scaler = "s = ai.onnx.ml.Scaler<offset = [1700000000.0], scale = [0.01]>(x) "
        x = {"x": 1_700_000_000 + random.integers(-500, 500, (400, 1))}
        for nodes in [
            scaler + "y = ai.onnx.ml.Binarizer(s)",
            scaler + "y = MatMul(s, w)",
            "f = Cast<to = 1>(x) s = Sub(f, near) y = MatMul(s, w)",
            "d = Sub(x, epoch) s = Cast<to = 1>(d) y = MatMul(s, w)",
        ]:
            with self.subTest(nodes):
                model = self.model(text % nodes, w=np.float32([[0.37]]), near=np.float32(1.7e9), epoch=1_700_000_001)
                self.accurate(model, x)
                self.agrees(model, x, atol=0.01 * np.ptp(self.run_all(model, x)))

    def test_imputed_integers_are_divided_as_integers(self):
        text = "(int64[N, 1] x) => (float[N, 1] y) { i = ai.onnx.ml.Imputer<imputed_value_int64s = [5]>(x) d = Div(i, k) y = Cast<to = 1>(d) }"
        model, x = self.model(text, k=7), {"x": random.integers(0, 500, (200, 1))}
        self.accurate(model, x)
        self.agrees(model, x, atol=0.1)

    def test_a_category_of_floats_is_found_as_onnx_runtime_finds_it(self):
        one_hot = "h = ai.onnx.ml.OneHotEncoder<cats_int64s = [-1, 0, 1, 2]>(x) f = Flatten(h) y = MatMul(f, w)"
        labels = "i = ai.onnx.ml.LabelEncoder<keys_tensor = double[3] {0, 1, 2}, values_int64s = [10, 20, 30], default_int64 = 40>(x) y = Cast<to = 1>(i)"
        for kind, dtype, nodes in [("float", np.float32, one_hot), ("double", np.float64, one_hot), ("double", np.float64, labels)]:
            with self.subTest(nodes, kind=kind):
                model = self.model("(%s[N, 1] x) => (float[N, 1] y) { %s }" % (kind, nodes), w=np.float32([[10], [20], [30], [40]]))
                self.accurate(model, {"x": dtype(random.integers(-1, 4, (200, 1)))})
                x = dtype(np.add.outer(np.arange(-2, 4), [0, -1e-12, 1e-12, 0.5]).reshape(-1, 1))
                self.assertEqual(self.marked_unless_right(model, {"x": x}, atol=1), 0)

    def test_the_sum_in_naive_bayes_marks_few_results(self):
        pixels, digits = (rows[:1000] for rows in load_digits(return_X_y=True))
        x = np.float32(pixels)
        model = to_onnx(BernoulliNB().fit(x, digits), x[:1], options={"zipmap": False}, target_opset={"": 17, "ai.onnx.ml": 3})
        onnx.save(model, self.folder / "float.onnx")
        report = self.accurate(self.folder / "float.onnx", {"X": x})
        self.assertLess(report.saturated, 0.05 * report.held_out)

    def test_a_sure_class_is_not_held_to_the_size_of_its_log_probability(self):
        model = self.model("(float[N, 8] x) => (float[N, 2] y) { s = MatMul(x, w) y = LogSoftmax(s) }", w=3 * normal(8, 2))
        self.accurate(model, x := {"x": normal(1000, 8)})
        self.assertLess(self.marked_unless_right(model, x, atol=0.05), 0.05)

    def test_an_input_of_integers_beyond_float32_is_shifted_exactly(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (int64[N, 1] y) { d = Sub(a, epoch) %s }"
        for nodes in ("y = Identity(d)", "e = Abs(d) c = Less(e, b) y = Cast<to = 7>(c)"):
            with self.subTest(nodes):
                model, gap = self.model(text % nodes, epoch=1_700_000_001), random.integers(0, 5000, (400, 1))
                x = {"a": 1_700_000_001 + gap, "b": gap + random.integers(-2, 3, gap.shape)}
                self.accurate(model, x)
                self.agrees(model, x, rtol=0)

    def test_doubles_that_float32_cannot_tell_apart_are_compared_rightly_or_reported(self):
        model = self.model("(double[N, 1] x) => (float[N, 1] y) { c = Greater(x, k) y = Cast<to = 1>(c) }", k=0.5)
        self.accurate(model, {"x": random.uniform(0, 1, (200, 1))})
        with contextlib.suppress(UserWarning), warnings.catch_warnings(action="error"):
            self.assertEqual(sliceproof.run(self.out, {"x": np.array([[0.5 + 1e-12]])}, doubles=True)["y"], 1)

    def test_a_comparison_that_makes_no_jump_is_not_reported(self):
        text = "(float[N, 8] x) => (float[N, 200] y) { s = MatMul(x, w) c = Greater(s, zero) m = Mul(s, k) y = Where(c, s, m) }"
        model = self.model(text, w=normal(8, 200), zero=np.float32(0), k=np.float32(0.1))
        self.accurate(model, {"x": normal(400, 8)})
        self.agrees(model, {"x": np.concatenate([normal(200, 8), np.zeros((1, 8), np.float32)])}, atol=0.1)

    def test_a_relu_of_an_input_beside_an_activation_does_not_saturate(self):
        text = "(float[N, 4] x) => (float[N, 1] y) { h = MatMul(x, v) c = Concat<axis = 1>(h, x) a = Relu(c) y = MatMul(a, w) }"
        model, samples = self.model(text, v=normal(4, 4), w=normal(8, 1)), {"x": normal(400, 4)}
        self.accurate(model, samples)
        self.agrees(model, samples, atol=0.05)

    def test_floats_that_nearly_tie_are_compared_rightly_or_reported(self):
        model = self.model("(float[N, 1] a, float[N, 1] b) => (float[N, 1] y) { c = Greater(a, b) y = Cast<to = 1>(c) }")
        self.accurate(model, {name: random.uniform(0, 10_000, (200, 1)) for name in "ab"})
        self.agrees_or_warns(model, {"a": np.float32([[5000.01]]), "b": np.float32([[5000]])}, atol=0.01)

    def test_a_sequence_is_refused_where_a_tensor_is_needed(self):
        for node in (
            "s = SequenceMap<body = each (float[N, 4] a) => (float[N, 4] b) { b = Relu(a) }>(both)",
            "s = SequenceErase(both)",
            "o = Optional(both) s = OptionalGetElement(o)",
        ):
            text = "(float[N, 4] x) => (float[N, 4] y) { both = SequenceConstruct(x, x) %s y = SequenceAt(s, first) }"
            with self.assertRaisesRegex(sliceproof.Refused, r"node '[so]' \(\w+\): prepare doesn't know"):
                self.prepare(self.model(text % node, first=0), {"x": normal(8, 4)}, self.out)

    def test_an_output_of_wide_integers_has_their_values(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (int64[N, 1] y) { %s }"
        for nodes in ("d = Sub(a, b) y = Max(d, zero)", "y = Sub(a, b)", "m = Mul(a, three) y = Add(m, b)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, zero=0, three=3)
                self.accurate(model, {"a": random.lognormal(9, 1, (2000, 1)).astype(int), "b": random.integers(60_000, 100_000, (2000, 1))})
                self.agrees(model, {"a": random.integers(0, 150_000, (200, 1)), "b": random.integers(60_000, 100_000, (200, 1))}, rtol=0)

    def test_an_output_of_rounded_integers_is_refused_beside_a_watched_comparison(self):
        text = """(int64[N, 1] a, int64[N, 1] b, float[N, 2] x) => (int64[N, 1] y) {
            d = Sub(a, b) e = Abs(d) m = Min(e, cap) s = ReduceSum(x, axis) c = Greater(s, one) f = Cast<to = 7>(c) y = Mul(m, f) }"""
        self.gap_is_right_or_refused(self.model(text, cap=200, axis=[1], one=np.float32(1)), x=np.float32(random.uniform(0, 1, (600, 2))))

    def test_an_output_of_bytes_that_would_be_rounded_is_refused(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (uint8[N, 1] y) { d = Sub(a, b) e = Abs(d) m = Min(e, cap) y = Cast<to = 2>(m) }"
        self.gap_is_right_or_refused(self.model(text, cap=200))

    def test_an_index_of_rounded_integers_is_refused(self):
        text = "(int64[N, 1] a, int64[N, 1] b) => (float[N, 1] y) { d = Sub(a, b) e = Abs(d) m = Min(e, cap) y = Gather(table, m) }"
        self.gap_is_right_or_refused(self.model(text, cap=200, table=np.arange(201, dtype=np.float32) % 2))

    def test_a_mean_of_integers_is_an_integer_and_their_root_is_refused(self):
        text = "(int64[N, 3] a) => (float[N, 1] y) { m = %s(a, axis) c = Greater(m, k) y = Cast<to = 1>(c) }"
        model, x = self.model(text % "ReduceMean", axis=[1], k=100), {"a": random.integers(-100, 300, (400, 3))}
        self.accurate(model, x)
        self.agrees(model, {"a": np.array([[100, 100, 102], [100, 101, 102]])}, atol=0.01)
        with self.assertRaisesRegex(sliceproof.Refused, "ReduceL2.*cast them to floats"):
            self.prepare(self.model(text % "ReduceL2", axis=[1], k=100), x, self.out)

    def test_a_flag_that_is_a_capped_maximum_of_wide_integers_is_prepared(self):
        model = self.model("(int64[N, 4] a) => (int64[N, 1] y) { m = ReduceMax(a, axis) y = Min(m, one) }", axis=[1], one=1)
        x = {"a": random.integers(1000, 100_000, (600, 4)) * (random.random((600, 4)) < 0.2)}
        self.accurate(model, x)
        self.agrees(model, x, rtol=0)

    def test_the_greatest_or_least_of_wide_integers_is_exact_once_it_is_bounded(self):
        text = "(int64[N, 2] a, int64[N, 2] b) => (int64[N, K] y) { %s }"
        for nodes in ("m = Max(a, b) y = Min(m, cap)", "m = ReduceMin(a, axis) y = Clip(m, one, cap)", "s = Min(a, b) m = ReduceMax<keepdims = 1>(s, axis) y = Min(m, cap)"):
            with self.subTest(nodes):
                model = self.model(text % nodes, axis=[1], one=1, cap=200)
                x = {name: np.int64(10 ** random.uniform(-1, 6, (600, 2))) for name in "ab"}
                self.accurate(model, x)
                self.agrees(model, x, rtol=0)

    def test_labels_and_mapped_categories_are_divided_as_integers(self):
        floats, words = {"x": normal(300, 2)}, {"x": random.choice(["a", "b", "c"], 300).astype(object)}
        machine = "support_vectors = [1.0, 0.0, 0.0, 1.0], vectors_per_class = [1, 1], kernel_params = [0.0, 0.0, 0.0], rho = [0.0]"
        for x, kind, node in [
            (floats, "float[N, 2]", "l, p = ai.onnx.ml.LinearClassifier<coefficients = [1.0, 0.0, 0.0, 1.0], intercepts = [0.0, 0.0], classlabels_ints = [3, 8]>"),
            (floats, "float[N, 2]", "l, p = ai.onnx.ml.SVMClassifier<%s, coefficients = [1.0, -1.0], classlabels_ints = [3, 8]>" % machine),
            (words, "string[N]", 'l = ai.onnx.ml.CategoryMapper<cats_strings = ["a", "b"], cats_int64s = [5, 9]>'),
            (words, "string[N]", 'l = ai.onnx.ml.LabelEncoder<keys_strings = ["a", "b"], values_tensor = int64[2] {5, 9}, default_tensor = int64[1] {-3}>'),
        ]:
            for op, k in (("Div", 2), ("Mod", -7)):
                with self.subTest(node, op=op):
                    model = self.model("(%s x) => (float[N] y) { %s(x) d = %s(l, k) y = Cast<to = 1>(d) }" % (kind, node, op), k=k)
                    self.accurate(model, x)
                    self.assertLess(self.marked_unless_right(model, x, atol=0.01), 0.05)

    def test_a_category_that_is_mapped_to_an_integer_which_float32_lacks_is_refused(self):
        table = 'cats_strings = ["a", "b"], cats_int64s = [16777216, 16777217]'
        text = "(string[N] x) => (float[N] y) { l = ai.onnx.ml.CategoryMapper<%s>(x) d = Sub(l, k) y = Cast<to = 1>(d) }"
        with self.assertRaisesRegex(sliceproof.Refused, "integers beyond 2"):
            self.prepare(self.model(text % table, k=1 << 24), {"x": random.choice(["a", "b"], 100)}, self.out, quiet=True)

    def test_a_byte_may_be_both_an_index_and_a_number(self):
        text = "(uint8[N, 1] k) => (float[N, 3] y) { i = Cast<to = 7>(k) g = Gather(table, i) e = Flatten(g) f = Cast<to = 1>(k) m = MatMul(f, w) y = Add(%s) }"
        for operands in ("e, m", "m, e"):
            with self.subTest(operands):
                self.accurate(self.model(text % operands, table=normal(6, 3), w=normal(1, 3)), {"k": random.integers(0, 6, (200, 1))})

    def test_weights_may_be_stored_as_short_floats(self):
        text = "(int64[N] i) => (float[N, 2] y) { e = Gather(table, i) f = Cast<to = 1>(e) v = Cast<to = 1>(w) y = MatMul(f, v) }"
        self.accurate(self.model(text, table=np.float16(normal(9, 4)), w=np.float16(normal(4, 2))), {"i": random.integers(0, 9, 200)})

    def test_an_input_of_a_type_that_no_request_can_hold_is_refused(self):
        model = self.model("(uint32[N, 1] x) => (float[N, 1] y) { y = Cast<to = 1>(x) }")
        with self.assertRaisesRegex(sliceproof.Refused, "has the type uint32, which no request can hold"):
            self.prepare(model, {"x": random.integers(0, 100, (20, 1))}, self.out)

    def test_wrong_samples(self):
        model = self.model("(float[N, 5] x) => (float[N, 5] y) { y = Neg(x) }")
        for samples, message in [
            ({}, "lacks"),
            ({"x": normal(9, 4)}, "the shape"),
            ({"x": normal(1, 5)}, "at least two"),
            ({"x": np.where(np.arange(500).reshape(100, 5) == 7, np.nan, 1)}, r"x\[1, 2\] is NaN"),
        ]:
            with self.assertRaisesRegex(ValueError, message):
                self.prepare(model, samples, self.out)


@unittest.skipUnless(os.environ.get("SLICEPROOF_THOROUGH"), "make check-prepare runs these")
class EitherInFloatsTest(EitherTest):
    options = {}


if __name__ == "__main__":
    unittest.main()
