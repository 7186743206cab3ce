"""Trees and quantized models have one judge: ONNX Runtime's run of the exact form, in any setting, is the receipt in every bit."""

import logging
import warnings
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pandas
from onnx import helper
from onnxruntime.quantization import QuantFormat, quantize_static
from skl2onnx import to_onnx
from sklearn.ensemble import GradientBoostingRegressor, RandomForestClassifier

import one_answer
import sliceproof
import test_fidelity
import test_prepare
from cases import Array, Rows, f32, model, normal, random
from sliceproof._prepare.ports import as_array

Level = onnxruntime.GraphOptimizationLevel


def runtime_outputs(path: Path, rows: Rows, level: Level = Level.ORT_ENABLE_ALL, threads: int = 1, alone: bool = False) -> list[Array]:
    session = one_answer.session(path, level, threads)
    count = len(next(iter(rows.values())))
    batches = [{name: x[i : i + 1] for name, x in rows.items()} for i in range(count)] if alone else [rows]
    runs = [session.run(None, batch) for batch in batches]
    return [np.concatenate([as_array(y) for y in parts]) for parts in zip(*runs, strict=True)]


class ExactTest(test_fidelity.FidelityTest):
    def assert_same_bits(self, got: Array, expected: Array) -> None:
        self.assertEqual(got.dtype, expected.dtype)
        np.testing.assert_array_equal(got.ravel().view(np.uint8), expected.ravel().view(np.uint8))

    def judged(self, rows: Rows) -> list[Array]:
        """Holds each of ONNX Runtime's runs of the new file to the proved outputs, and returns those."""
        with warnings.catch_warnings(action="ignore"):
            proved = list(sliceproof.run(self.out, rows, doubles=True).values())
        for setting in ({}, {"alone": True}, {"threads": 3}, {"level": Level.ORT_DISABLE_ALL}):
            for ours, theirs in zip(proved, runtime_outputs(self.out, rows, **setting), strict=True):
                self.assert_same_bits(theirs, ours)
        return proved

    def judged_as_exported(self, graph: onnx.ModelProto, rows: Rows) -> Array:
        """Returns the last output, which the exported file and its exact form must share."""
        onnx.save(graph, self.source)
        sliceproof.exact(self.source, self.out)
        proved = self.judged(rows)[-1]
        with warnings.catch_warnings(action="ignore"):
            self.assert_same_bits(list(sliceproof.run(self.source, rows).values())[-1], proved)
        return proved

    def test_a_cast_of_an_inputs_function(self) -> None:
        text = "(float[N, 1] x) => (float[N, 1] y) { l = Log(x) e = Exp(l) i = Cast<to = 7>(e) q = Gather(rows, i) y = DequantizeLinear(q, one) }"
        x = f32(np.arange(1, 2000)).reshape(-1, 1)
        proved = self.judged_as_exported(model(text, rows=np.arange(2048).astype(np.uint8), one=f32(1)), {"x": x})
        rounded_once = f32(np.exp(f32(np.log(x.astype(float))).astype(float)))
        np.testing.assert_array_equal(proved.ravel(), rounded_once.astype(int).ravel() % 256)

    def test_the_floor_of_a_quantized_values_gelu(self) -> None:
        text = """(float[N, 1] x) => (float[N, 1] y) { q = QuantizeLinear(x, s, z) d = DequantizeLinear(q, s, z) g = Gelu(d) f = Floor(g)
            r = QuantizeLinear(f, s, z) y = DequantizeLinear(r, s, z) }"""
        self.judged_as_exported(model(text, s=f32(0.1), z=np.uint8(128)), {"x": f32(np.linspace(-9, 3, 121)).reshape(-1, 1)})

    def test_the_floor_of_an_inputs_sigmoid(self) -> None:
        text = """(float[N, 1] x) => (float[N, 1] y) { p = Sigmoid(x) t = Mul(p, ten) f = Floor(t)
            q = QuantizeLinear(f, one, z) y = DequantizeLinear(q, one, z) }"""
        x = f32(np.linspace(-25, 25, 1001)).reshape(-1, 1)
        proved = self.judged_as_exported(model(text, one=f32(1), ten=f32(10), z=np.uint8(0)), {"x": x})
        np.testing.assert_array_equal(proved.ravel(), np.floor(f32(1 / (1 + np.exp(-x.astype(float)))) * f32(10)).ravel())

    def test_trees_after_logarithms_that_lie_on_their_thresholds(self) -> None:
        x = f32(25 * random.integers(1, 200, (600, 3)))
        graph = to_onnx(GradientBoostingRegressor(n_estimators=30).fit(np.log(x), np.log(x).sum(1)), x)
        thresholds = next(a for a in graph.graph.node[0].attribute if a.name == "nodes_values").floats
        thresholds[:] = np.log(f32(25 * np.rint(np.exp(thresholds) / 25).clip(1)))
        graph.graph.node[0].input[0] = "logarithms"
        graph.graph.node.insert(0, helper.make_node("Log", ["X"], ["logarithms"]))
        self.judged_as_exported(graph, {"X": x})

    def transformer(self, form: QuantFormat) -> tuple[onnx.ModelProto, Rows]:
        logging.disable(logging.WARNING)
        path = test_fidelity.ZOO / "ft_transformer-dynamo.onnx"
        samples = dict(np.load(path.with_suffix(".npz")))
        quantize_static(onnx.load(path), self.source, test_prepare.Samples(samples), form)
        return onnx.load(self.source), {name: np.stack([random.choice(column, 300) for column in x.T], 1) for name, x in samples.items()}

    def test_a_transformer_whose_nodes_onnx_runtime_would_fuse(self) -> None:
        self.judged_as_exported(*self.transformer(QuantFormat.QDQ))

    def test_prepare_takes_a_quantized_model_as_it_is(self) -> None:
        for form in QuantFormat:
            graph, rows = self.transformer(form)
            self.assertIn("as it was exported", str(self.prepare(graph, rows)))
            with warnings.catch_warnings(action="ignore"):
                self.assert_same_bits(self.judged(rows)[0], *sliceproof.run(self.source, rows).values())

    def test_prepare_takes_trees_that_compare_doubles(self) -> None:
        frame = pandas.DataFrame(1 + 1e-9 * random.normal(size=(300, 2)), columns=["billed", "paid"])
        forest = RandomForestClassifier(5, random_state=0).fit(1e9 * (frame.to_numpy() - 1), frame["billed"] > frame["paid"])
        graph = to_onnx(forest, frame.to_numpy(), target_opset={"": 18, "ai.onnx.ml": 3})
        self.assertEqual(self.prepare(graph, frame).outputs["output_label"].agreement, 1)
        self.assertEqual(sliceproof.inspect(self.out)["inputs"][0]["columns"], ["billed", "paid"])
        self.judged({"X": random.normal(size=(100, 2))})

    def test_what_prepare_quantizes_is_its_receipt(self) -> None:
        text = """(float[N, 4, 8] x) => (float[N, 4, 3] y) { a = MatMul(x, u) n = LayerNormalization(a, gain) p = Softmax(n)
            g = Gelu(p) s = MatMul(g, v) y = Softmax(s) }"""
        graph = model(text, u=normal(8, 16), v=normal(16, 3), gain=1 + normal(16) / 9)
        for bits in 8, 16:
            self.assertEqual(self.prepare(graph, {"x": normal(400, 4, 8)}, bits=bits, tolerance=1).bits, bits)
            self.judged(rows := {"x": normal(200, 4, 8)})
        proofs = sliceproof.prove(self.out, {"x": rows["x"][:2]}, self.folder / "receipts", slices=1)
        self.assert_same_bits(sliceproof.verify(proofs.receipts[1], proofs.commitment).outputs["y"], runtime_outputs(self.out, rows)[0][1])
        with self.assertRaisesRegex(sliceproof.Refused, "prepared already"):
            sliceproof.prepare(self.out, rows, self.source)

    def test_the_exact_form_judges_receipts_of_the_exported_file(self) -> None:
        x = normal(300, 4)
        self.judged_as_exported(to_onnx(RandomForestClassifier(20, random_state=0).fit(x, x.argmax(1)), x), rows := {"X": normal(8, 4)})
        proofs = sliceproof.prove(self.source, rows, self.folder / "receipts", slices=1)
        commitment, scores = sliceproof.commit(self.out, slices=1), runtime_outputs(self.out, rows)[1]
        for receipt, expected in zip(proofs.receipts, scores, strict=True):
            self.assert_same_bits(sliceproof.verify(receipt, commitment).outputs["output_probability"], expected)

    def test_an_exact_form_may_be_saved_again(self) -> None:
        proved = self.judged_as_exported(*(made := self.transformer(QuantFormat.QOperator)))
        graph = onnx.load(self.out)
        graph.metadata_props.add(key="approved_by", value="the model risk committee")
        onnx.save(graph, self.out, save_as_external_data=True)
        with warnings.catch_warnings(action="ignore"):
            self.assert_same_bits(*sliceproof.run(self.out, made[1]).values(), proved)
            onnx.save(onnx.load(self.out), self.source)
            self.assert_same_bits(*sliceproof.run(self.source, made[1]).values(), proved)
