"""The one comparison refuses a file that is not the model's, though no sample shows it."""

from typing import Any
from unittest import mock

import numpy as np
from skl2onnx import to_onnx
from sklearn.cluster import KMeans

import sliceproof
import test_fidelity
from cases import f32, model, normal, random
from sliceproof._prepare import conditions, convert
from sliceproof._prepare import graph as g
from sliceproof._prepare.preparation import run_each


class ComparisonTest(test_fidelity.FidelityTest):
    def test_two_samples_show_that_rounding_decides_too_many_labels(self) -> None:
        """A year's square leaves float32 few digits for a distance, so about one label in twenty is another."""
        x = f32(np.c_[random.integers(2019, 2025, 500), normal(500, 4)])
        clusters = KMeans(6, random_state=0).fit(x)
        clusters.cluster_centers_ = x[:6] + normal(6, 5) / 9
        for count in 2, 500:
            with self.subTest(count), self.assertRaisesRegex(sliceproof.Refused, r"rounding decides its outputs: \d+ of \d+"):
                self.prepare(to_onnx(clusters, x[:1]), {"X": x[:count]})
        self.assertFalse(self.out.exists())
        clusters.cluster_centers_[:, 0] -= 2022
        x[:, 0] -= 2022
        self.prepare(to_onnx(clusters, x[:1]), {"X": x[:2]})
        self.assertLess((sliceproof.run(self.out, {"X": x})["label"] != clusters.predict(x)).mean(), 0.01)

    def misread(self, op: str, reading: Any, nodes: str, where: str, **constants: Any) -> None:
        graph, samples = model(f"(float[N, 3] x) => (float[N, 3] y) {{ {nodes} }}", **constants), {"x": 1 + abs(normal(50, 3))}
        self.prepare(graph, samples)
        with mock.patch.dict(convert.OPERATORS, {op: reading}), self.assertRaisesRegex(sliceproof.Refused, f"requests with {where}.*misread"):
            self.prepare(graph, samples)

    def test_a_misreading_of_negative_numbers(self) -> None:
        self.misread("Abs", lambda n: n.x, "a = Abs(x) y = Add(a, x)", "a negative number")

    def test_a_misreading_at_a_constant(self) -> None:
        self.misread("LessOrEqual", lambda n: g.elementwise("Less", *n.inputs), "b = LessOrEqual(x, k) y = Where(b, x, one)", "one of its constants", k=65.0, one=1.0)

    def test_a_misreading_of_gaps(self) -> None:
        self.misread("IsNaN", lambda n: g.elementwise("Less", n.x, -1e30), "b = IsNaN(x) c = Less(x, k) d = Or(b, c) y = Cast<to = 1>(d)", "a gap", k=2.0)

    def test_a_request_that_the_original_refuses_may_have_no_unmarked_score(self) -> None:
        graph = model("(int64[N, 1] x) => (float[N, 1] y) { y = ai.onnx.ml.ArrayFeatureExtractor(table, x) }", table=normal(1, 9))
        samples = {"x": random.integers(0, 9, (20, 1))}
        self.prepare(graph, samples)
        with mock.patch.object(conditions, "limits", lambda plain: []), self.assertRaisesRegex(sliceproof.Refused, "the original refuses one of .* with no mark"):
            self.prepare(graph, samples)

    def test_one_run_tells_which_requests_a_file_refuses(self) -> None:
        x = normal(50, 1)
        self.prepare(model("(float[N, 1] x) => (float[N, 1] y) { y = MatMul(x, w) }", w=f32([[2]])), {"x": x}, bits=16)
        results, _ = run_each(self.out, [{"x": row[None]} for row in (f32([np.nan]), x[0], f32([np.nan]), x[1])], ["y"])
        self.assertEqual(["it is missing" in result.refusal for result in results], [True, False, True, False])
        np.testing.assert_allclose([results[1].outputs[0][0], results[3].outputs[0][0]], 2 * x[:2], atol=1e-2)
