"""Ordinary models and samples, which prepare must take."""

import unittest

import numpy as np
import pandas
from onnx import TensorProto, helper

import sliceproof
import test_fidelity
from cases import model, normal


class OrdinaryTest(test_fidelity.FidelityTest):
    def test_a_constant_may_be_cast_like_an_input(self) -> None:
        for kind in (np.int64, np.float64):
            self.faithful(model("(float[N, 3] x) => (float[N, 3] y) { c = CastLike(two, x) y = Mul(x, c) }", two=kind(2)), {"x": normal(5, 3)})

    def test_classes_need_not_be_sorted(self) -> None:
        graph, x = model('(float[N, 2] x) => (float[N, 2] y) { y = ai.onnx.ml.ZipMap<classlabels_strings = ["ok", "fraud"]>(x) }'), normal(9, 2)
        maps = helper.make_map_type_proto(TensorProto.STRING, helper.make_tensor_type_proto(TensorProto.FLOAT, []))
        graph.graph.output[0].type.CopyFrom(helper.make_sequence_type_proto(maps))
        self.prepare(graph, {"x": x})
        np.testing.assert_array_equal(sliceproof.run(self.out, {"x": x})["y"], x)

    def test_samples_are_matched_as_any_table_is(self) -> None:
        frame = pandas.DataFrame(normal(9, 2), columns=["amount", "age"])
        capitals = frame[["age", "amount"]].rename(columns=str.upper)
        wide = model("(float[N, 2] x) => (float[N, 1] y) { a, b = Split<axis = 1, num_outputs = 2>(x) y = Sub(a, b) }")
        apart = model("(float[N, 1] amount, float[N, 1] age) => (float[N, 1] y) { y = Sub(amount, age) }")
        for graph, samples, columns in [(wide, capitals, ["amount", "age"]), (apart, capitals, None), (wide, frame.assign(id=range(9)), None)]:
            self.prepare(graph, samples, columns=columns)
            np.testing.assert_array_equal(sliceproof.run(self.out, samples)["y"].ravel(), frame.amount - frame.age)
        self.prepare(wide, frame.rename(columns={"age": "id"}))  # The model needs this one.

    @unittest.expectedFailure  # MO12
    def test_a_file_grows_with_its_categories_and_not_their_square(self) -> None:
        text = f"(int64[N] x) => (float[N, 1] y) {{ h = ai.onnx.ml.OneHotEncoder<cats_int64s = {list(range(500))}>(x) y = MatMul(h, w) }}"
        self.prepare(model(text, w=normal(500, 1)), {"x": np.arange(2)})
        self.assertLess(self.out.stat().st_size, 100_000)

    @unittest.expectedFailure  # MO13
    def test_a_hundred_ids_of_ten_digits_are_categories(self) -> None:
        ids = 10**9 + 7919 * np.arange(100)
        self.faithful(model(f"(int64[N] x) => (float[N, 100] y) {{ y = ai.onnx.ml.OneHotEncoder<cats_int64s = {ids.tolist()}>(x) }}"), {"x": ids[:4]})

    @unittest.expectedFailure  # MO16
    def test_a_picture_of_299_pixels_is_taken(self) -> None:
        self.prepare(model("(float[N, 3, 299, 299] x) => (float[N, 3, 299] y) { y = Gather<axis = 3>(x, first) }", first=0), {"x": normal(2, 3, 299, 299)})
