"""Runs test_prepare's hard models and requests with bits="auto". Each must be right, be marked, or be refused."""

import contextlib
import warnings
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np

import sliceproof
import test_prepare
from test_prepare import ON_TIES, normal

# These are about what only a file in floats does.
OF_FLOATS = {"test_a_power_or_a_logarithm_of_doubles_is_reported_near_a_jump"}


class QuantizedMarksTest(test_prepare.PrepareTest):
    options = {"bits": "auto"}  # noqa: RUF012
    offsets = test_prepare.HardRequestsTest.offsets
    near_a_tie = test_prepare.HardRequestsTest.near_a_tie
    nearly_whole_sums = test_prepare.HardRequestsTest.nearly_whole_sums

    def refuses(self, model: Any, samples: Any) -> None:
        """Floats refuse these models. Quantizing may take one, and must then get its samples right."""
        self.prepare(model, samples, self.out, quiet=True)
        self.marked_unless_right(model, samples, atol=0.1)

    @contextlib.contextmanager
    def subTest(self, *args: Any, **params: Any) -> Iterator[None]:
        # A UserWarning is raised for a mark, by the tests that expect none in floats.
        with super().subTest(*args, **params), contextlib.suppress(sliceproof.Refused, UserWarning):
            yield


class JumpsTest(test_prepare.PrepareTest):
    def ratio(self, nodes: str) -> Any:
        """Prepares a network of a ratio that is 0 for a count of 0, holds it to mark few claims, and returns the report."""
        text = f"""(float[N, 1] a, float[N, 1] n) => (float[N, 1] y) {{ {nodes}
            x = Concat<axis = 1>(m, a, n) h = MatMul(x, w) r = Relu(h) y = MatMul(r, v) }}"""
        model = self.model(text, zero=np.float32(0), two=np.float32(2), w=normal(3, 8), v=normal(8, 1))
        samples, later = ({"a": np.float32(1.5 + np.tanh(normal(800, 1))), "n": np.float32(np.arange(800)[:, None] % 4)} for _ in range(2))
        report = self.prepare(model, samples, self.out, bits="auto", quiet=True)
        self.assertLess(self.marked_unless_right(model, later, atol=0.05), 0.01)
        return report

    def test_a_quotient_that_is_dropped_marks_nothing(self) -> None:
        self.assertIsNotNone(self.ratio("q = Div(a, n) c = Greater(n, zero) m = Where(c, q, zero)").bits)
        self.assertIsNotNone(self.ratio("q = Div(a, n) s = Mul(q, two) c = Equal(n, zero) m = Where(c, a, s)").bits)

    def test_a_small_model_that_marks_its_own_samples_is_kept_in_floats(self) -> None:
        self.ratio("q = Div(a, n) t = Tanh(q) c = Greater(n, zero) m = Where(c, t, zero)")

    def test_an_ordinary_classifier_stays_quantized_and_marks_only_near_ties(self) -> None:
        w = np.eye(4, 3, dtype=np.float32) + normal(4, 3) / 10
        for nodes in ["y = ArgMax<axis = 1>(s)", "p = Softmax(s) y = ArgMax<axis = 1>(p)", "m = ReduceMax(s, last) c = Greater(m, k) y = Cast<to = 7>(c)"]:
            for bits in ("auto", 16):
                with self.subTest(nodes, bits=bits):
                    model = self.model(f"(float[N, 4] x) => (int64[N, K] y) {{ h = Tanh(x) s = MatMul(h, w) {nodes} }}", w=w, k=np.float32(0.3), last=[1])
                    self.assertEqual(self.prepare(model, {"x": normal(800, 4)}, self.out, bits=bits, quiet=True).bits, 16)
                    self.marked_unless_right(model, {"x": np.float32(np.arctanh((0.3 + ON_TIES) @ np.linalg.pinv(w)))})
                    self.assertLess(self.marked_unless_right(model, {"x": normal(3000, 4)}), 0.01)

    def test_samples_whose_sigmoids_have_saturated_are_no_reason_to_refuse(self) -> None:
        model = self.model("(float[N, 4] x) => (int64[N, 1] y) { s = MatMul(x, w) p = Sigmoid(s) y = ArgMax<axis = 1>(p) }", w=4 * np.eye(4, 3, dtype=np.float32) + 0.1)
        x = {"x": np.r_[np.float32([[2.3, 2.8, 0, 0]]), normal(800, 4)]}
        self.prepare(model, x, self.out, bits="auto", quiet=True)
        self.assertLess(self.marked_unless_right(model, x), 0.01)

    def test_a_band_that_the_card_computes_is_right_on_its_edge(self) -> None:
        model = self.model("(float[N, 1] x) => (float[N, 1] y) { l = Log(x) e = Div(l, ln) y = Floor(e) }", ln=np.float32(np.log(10)))
        self.assertEqual(self.prepare(model, {"x": np.exp(8 + 2 * normal(200, 1))}, self.out, bits=16, quiet=True).bits, 16)
        self.assertEqual([self.marked_unless_right(model, {"x": np.float32([[x]])}) for x in (9999, 10_000, 10_001)], [0, 0, 0])


class LargeModelsTest(test_prepare.PrepareTest):
    """Over 2^20 weights make a model large. Its scores are steep for a few requests, which its RMS error doesn't show."""

    def holds(self, bits: int | str, gain: float) -> Any:
        text = "(float[N, 8] x) => (float[N, 1] y) { a = MatMul(x, u) h = Relu(a) b = MatMul(h, v) g = Relu(b) s = MatMul(g, w) y = Sigmoid(s) }"
        model = self.model(text, u=normal(8, 1024) / 3, v=normal(1024, 1024) / 32, w=normal(1024, 1) * gain / 32)
        report = self.prepare(model, {"x": normal(800, 8)}, self.out, bits=bits, quiet=True)
        self.assertLess(self.marked_unless_right(model, {"x": normal(2000, 8)}, atol=0.01), 0.01)
        return report

    def test_a_large_model_that_misses_the_tolerance_is_kept_in_floats(self) -> None:
        self.assertIsNone(self.holds(16, 12).bits)

    def test_a_large_model_takes_a_finer_precision_if_that_will_do(self) -> None:
        self.assertEqual(self.holds("auto", 60).bits, 16)


class FaintPicturesTest(test_prepare.PrepareTest):
    def test_a_picture_is_marked_if_all_its_channels_are_faint(self) -> None:
        """make check-trained has a model that needs this mark. Here the search is made to choose a doubt."""
        text = "(float[N, 2, 8, 8] x) => (float[N, 3] y) { a = Conv(x, u) h = Relu(a) f = Flatten(h) y = MatMul(f, w) }"
        with mock.patch("sliceproof._prepare.search._DOUBTS", (4,)):
            self.prepare(self.model(text, u=normal(4, 2, 3, 3), w=normal(144, 3)), {"x": normal(400, 2, 8, 8)}, self.out, bits=16, quiet=True)
        contrasts = np.float32([[1, 1], [1e-3, 1], [1, 1e-3], [1e-3, 1e-3]])[..., None, None]
        colour = np.float32([0.5, -0.5])[:, None, None]
        with self.assertWarns(UserWarning):
            self.assertEqual(list(sliceproof.run(self.out, {"x": colour + contrasts * normal(4, 2, 8, 8)}).marked), [3])


def _quantized(test: Callable[[Any], None]) -> Callable[[QuantizedMarksTest], None]:
    def run(self: QuantizedMarksTest) -> None:
        with warnings.catch_warnings(action="ignore"), self.subTest():
            test(self)

    return run


for _name, _test in (vars(test_prepare.FloatTest) | vars(test_prepare.HardRequestsTest)).items():
    if _name.startswith("test_") and _name not in OF_FLOATS:
        setattr(QuantizedMarksTest, _name, _quantized(_test))
