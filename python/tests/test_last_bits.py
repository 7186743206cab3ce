"""Jumps after functions on whose last bits engines don't agree."""

import unittest
import warnings

import numpy as np
import onnx
from onnx import helper

import sliceproof
import test_fidelity
from cases import f32, model, normal, random

TAIL = {"x": f32(np.linspace(-9, 3, 121)).reshape(-1, 1)}


class LastBitsTest(test_fidelity.FidelityTest):
    def test_prepare_guards_a_cast_of_a_gelu(self) -> None:
        graph = model("(float[N, 1] x) => (float[N, 1] y) { g = Gelu(x) b = Cast<to = 9>(g) y = Cast<to = 1>(b) }")
        with warnings.catch_warnings(action="ignore"):
            self.prepare(graph, {"x": normal(9, 1)})
        self.assertFalse(self.right_or_marked(TAIL, 0)[-20:].any())

    def take_unprepared(self, graph: onnx.ModelProto) -> None:
        onnx.save(graph, self.source)
        self.out = self.source

    def test_a_floor_of_a_gelu_in_floats_must_be_prepared(self) -> None:
        graph = model("(float[N, 1] x) => (float[N, 1] y) { p = Identity(x) g = Gelu(p) f = Floor(g) y = Identity(f) }")
        helper.set_model_props(graph, {"sliceproof.floats": "1"})
        self.take_unprepared(graph)
        with self.assertRaisesRegex(sliceproof.Refused, "last bits.*prepare"):
            sliceproof.run(self.out, TAIL)
        self.out = self.folder / "prepared.onnx"
        self.prepare(graph, {"x": normal(9, 1)})
        self.assertFalse(self.right_or_marked(TAIL, 0)[-20:].any())

    def test_a_cast_of_an_inputs_function_needs_no_preparing(self) -> None:
        text = "(float[N, 1] x) => (float[N, 1] y) { l = Log(x) e = Exp(l) i = Cast<to = 7>(e) q = Gather(rows, i) y = DequantizeLinear(q, one) }"
        self.take_unprepared(model(text, rows=np.arange(2048).astype(np.uint8), one=f32(1)))
        self.right_or_marked({"x": f32(np.arange(1, 2000)).reshape(-1, 1)}, 0)
        self.assertLess(self.right_or_marked({"x": f32(random.uniform(1, 2000, (500, 1)))}, 0).mean(), 0.01)

    def test_nor_do_trees_after_the_floor_of_a_logarithm(self) -> None:
        tree = """nodes_treeids = [0, 0, 0], nodes_nodeids = [0, 1, 2], nodes_modes = ["BRANCH_LEQ", "LEAF", "LEAF"], nodes_featureids = [0, 0, 0],
            nodes_values = [0.5, 0.0, 0.0], nodes_truenodeids = [1, 0, 0], nodes_falsenodeids = [2, 0, 0], n_targets = 1,
            target_treeids = [0, 0], target_nodeids = [1, 2], target_ids = [0, 0], target_weights = [3.0, 5.0]"""
        text = f"""(float[N, 2] x) => (float[N, 1] y) {{ a, b = Split<axis = 1, num_outputs = 2>(x) l = Log(b) e = Exp(l) f = Floor(e) d = Sub(a, f)
            y = ai.onnx.ml.TreeEnsembleRegressor<{tree}>(d) }}"""
        self.take_unprepared(model(text))
        whole = f32(np.arange(1, 500)).repeat(2).reshape(-1, 2)
        self.assertEqual(self.right_or_marked({"x": whole}, 0)[0], False)  # The logarithm of 1 is exact.
        self.assertFalse(self.right_or_marked({"x": whole + f32(0.5)}, 0).any())
        self.assertEqual(self.results([{"x": f32([[7, 186]])}])[0]["saturated"], [{"input": "x", "index": 1}])

    @unittest.expectedFailure  # NM3
    def test_nor_does_the_floor_of_a_quantized_values_gelu(self) -> None:
        text = """(float[N, 1] x) => (float[N, 1] y) { q = QuantizeLinear(x, s, z) d = DequantizeLinear(q, s, z) g = Gelu(d) f = Floor(g)
            r = QuantizeLinear(f, s, z) y = DequantizeLinear(r, s, z) }"""
        self.take_unprepared(model(text, s=f32(0.1), z=np.uint8(128)))
        self.right_or_marked(TAIL, 0)
