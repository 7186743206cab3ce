"""Jumps after functions on whose last bits engines don't agree."""

import math

import numpy as np
import onnx
from onnx import helper

import sliceproof
import test_fidelity
from cases import f32, model, normal

TAIL = {"x": f32(np.linspace(-9, 3, 121)).reshape(-1, 1)}
GELU = f32([[x * math.erfc(-x / math.sqrt(2)) / 2] for (x,) in TAIL["x"].tolist()])


class LastBitsTest(test_fidelity.FidelityTest):
    def test_a_cast_of_a_gelu(self) -> None:
        graph = model("(float[N, 1] x) => (float[N, 1] y) { g = Gelu(x) b = Cast<to = 9>(g) y = Cast<to = 1>(b) }")
        self.prepare(graph, {"x": normal(9, 1)})
        np.testing.assert_array_equal(self.last_outputs(TAIL), GELU != 0)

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
        np.testing.assert_array_equal(self.last_outputs(TAIL), np.floor(GELU))
