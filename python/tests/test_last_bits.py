"""Jumps after functions on whose last bits engines don't agree."""

import unittest
import warnings

import numpy as np
import onnx
from onnx import helper

import sliceproof
import test_fidelity
from cases import f32, model, normal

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

    @unittest.expectedFailure  # NM3
    def test_a_cast_of_an_inputs_function_needs_no_preparing(self) -> None:
        text = "(float[N, 1] x) => (float[N, 1] y) { l = Log(x) e = Exp(l) i = Cast<to = 7>(e) q = Gather(rows, i) y = DequantizeLinear(q, one) }"
        self.take_unprepared(model(text, rows=np.arange(2048).astype(np.uint8), one=f32(1)))
        self.right_or_marked({"x": f32(np.arange(1, 2000)).reshape(-1, 1)}, 0)

    @unittest.expectedFailure  # NM3
    def test_nor_does_the_floor_of_a_quantized_values_gelu(self) -> None:
        text = """(float[N, 1] x) => (float[N, 1] y) { q = QuantizeLinear(x, s, z) d = DequantizeLinear(q, s, z) g = Gelu(d) f = Floor(g)
            r = QuantizeLinear(f, s, z) y = DequantizeLinear(r, s, z) }"""
        self.take_unprepared(model(text, s=f32(0.1), z=np.uint8(128)))
        self.right_or_marked(TAIL, 0)
