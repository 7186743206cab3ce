"""Compares each test model's constants with its card. It has its own rule of what is secret, which shares nothing with the importer's."""

import json
import re
import warnings
from collections.abc import Iterator
from functools import partialmethod
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import numpy_helper
from skl2onnx import to_onnx
from sklearn import decomposition, ensemble, gaussian_process, linear_model, neighbors, preprocessing
from sklearn.neural_network import MLPRegressor
from sklearn.pipeline import make_pipeline

import sliceproof
import test_fidelity
from cases import CASES, f32, model, normal, random
from sliceproof._tensors import to_tensors
from test_ensembles import EXPORTS

SECRET_ATTRIBUTES = {"coefficients", "intercepts", "support_vectors", "rho", "nodes_values", "class_weights", "target_weights", "base_values"}
LAYERS = {"MatMul", "Gemm", "Einsum", "Conv", "ConvTranspose", "Gather", "LSTM", "GRU", "RNN", "Scan", "LayerNormalization"}
ROOT = Path(__file__).parents[2]
# An exact form finds a float's exponent in this table, which is the same for every model.
POWERS_OF_TWO = 2.0 ** np.arange(-126, 128)


def secrets(graph: onnx.GraphProto) -> Iterator[tuple[str, Any]]:
    """Yields the constants of layers and of trees, and the biases that follow layers."""
    constants = {t.name: numpy_helper.to_array(t) for t in graph.initializer}
    sums: set[str] = set()
    for node in graph.node:
        if node.op_type == "Constant" and node.attribute[0].HasField("t"):
            constants[node.output[0]] = numpy_helper.to_array(node.attribute[0].t)
        given = [constants[name] for name in node.input if name in constants and constants[name].dtype.kind == "f"]
        follows = node.op_type in ("Add", "Reshape", "Cast", "Identity") and not sums.isdisjoint(node.input)
        if follows or node.op_type in LAYERS and given:
            sums.update(node.output)
            yield from ((node.op_type, c) for c in given if not np.array_equal(c, POWERS_OF_TWO))
        yield from ((a.name, a.floats) for a in node.attribute if a.name in SECRET_ATTRIBUTES)


def numbers(value: Any) -> list[float]:
    if isinstance(value, (dict, list)):
        return [x for part in (value.values() if isinstance(value, dict) else value) for x in numbers(part)]
    return [value] if isinstance(value, float) and value * 1024 % 1 else []


class SecrecyTest(test_fidelity.FidelityTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(warnings.catch_warnings(action="ignore"))

    def shown(self, source: Path, published: Path) -> set[str]:
        """Returns the kinds of a file's secrets that a card shows."""
        ports = sliceproof.inspect(published, slices=1)
        card = abs(f32(numbers([ports["inputs"], ports["outputs"]])))
        return {kind for kind, values in secrets(onnx.load(source).graph) if np.isin(abs(f32(values)), card).any()}

    def test_files_that_need_no_preparing(self) -> None:
        # An isotonic calibration's table lists scores that a forest can give.
        public, taken = {"calibrated_isotonic": {"class_weights"}}, 0
        for path in [*EXPORTS.glob("*.onnx"), *(ROOT / "receipt/testdata").glob("*/*.onnx")]:
            with self.subTest(path.stem):
                try:
                    self.assertLessEqual(self.shown(path, path), public.get(path.stem, set()))
                    taken += 1
                except sliceproof.Refused as refusal:
                    self.assertEqual("would show" in str(refusal), path.stem == "pipeline_components")
        self.assertGreater(taken, 40)

    def export(self, path: Path, **options: Any) -> None:
        sliceproof.prepare(path, {name: x[:40] for name, x in np.load(path.with_suffix(".npz")).items()}, self.out, quiet=True, **options)
        self.assertEqual(self.shown(path, self.out), set())

    def hard_case(self, name: str) -> None:
        graph, draw, _ = CASES[name]()
        self.prepare(graph, draw(100))
        self.assertEqual(self.shown(self.source, self.out), set())

    def test_a_learned_step_before_trees_is_refused_until_it_is_prepared(self) -> None:
        x = normal(100, 4)
        stack = ensemble.StackingRegressor([("network", MLPRegressor(hidden_layer_sizes=(5,), max_iter=5))], ensemble.GradientBoostingRegressor(n_estimators=3))
        graphs = [to_onnx(stack.fit(x, x[:, 0]), x[:1])]
        for step in (decomposition.PCA(2), preprocessing.QuantileTransformer(n_quantiles=4)):
            graphs.append(to_onnx(make_pipeline(step, ensemble.GradientBoostingRegressor(n_estimators=3)).fit(x, x[:, 0]), x[:1]))
        trees = to_onnx(ensemble.GradientBoostingRegressor(n_estimators=3).fit(x[:, :1], x[:, 0]), x[:1, :1]).graph.node[0]
        trees.input[:], trees.output[:] = ["h"], ["y"]
        for nodes in [
            "t = Transpose(w) h = MatMul(X, t)",
            "t = Transpose(w) f = Mul(t, t) h = MatMul(X, f)",
            "m = Mul(X, w) h = ReduceSum(m, last)",
            "m = Mul(X, whole) h = ReduceSum(m, last)",
            "t = Transpose(whole) h = MatMul(X, t)",
            "m = Mul(X, w) a, b, c, d = Split<axis = 1, num_outputs = 4>(m) h = Sum(a, b, c, d)",
            "i = Cast<to = 7>(X) e = Gather(table, i) h = ReduceMax(e, last)",
            "d = Sub(X, points) s = ReduceSumSquare(d, last) h = ReduceMin(s)",
        ]:
            graphs.append(model(f"(float[1, 4] X) => (float[1, 1] y) {{ {nodes} }}", w=normal(1, 4), table=normal(9), points=normal(9, 4), whole=f32([[5, -12, 30, 7.5]]), last=[1]))
            graphs[-1].graph.node.append(trees)
        for graph in graphs:
            with self.subTest([node.op_type for node in graph.graph.node[:4]]):
                self.prepare(graph, {"X": x})
                self.assertEqual(self.shown(self.source, self.out), set())
                with self.assertRaisesRegex(sliceproof.Refused, "would show .* sliceproof.prepare"):
                    sliceproof.prove(self.source, {"X": x[:1]}, self.folder / "receipts", slices=1)
        self.assertEqual(len(sliceproof.commit(self.source, slices=1)), 64)  # An auditor may need that of a version which is published.
        requests = self.folder / "requests.jsonl"
        requests.write_text(json.dumps({"inputs": to_tensors({"X": x[:1]})}))
        command = ["model", "run", str(self.source), "--requests", str(requests)]
        self.assertIn("would show", sliceproof._program.run(command, {})["error"])
        (result,) = sliceproof._program.run([*command, "--published"], {})["results"]
        np.testing.assert_allclose(result["outputs"][0]["data"], test_fidelity.session(graphs[-1]).run(None, {"X": x[:1]})[0][0], 1e-5)

    def test_training_rows_are_not_quantized_into_the_card(self) -> None:
        x = normal(30, 3)
        near = neighbors.KNeighborsRegressor(3)
        others = [gaussian_process.GaussianProcessRegressor(alpha=0.1), decomposition.KernelPCA(2, kernel="rbf"), make_pipeline(preprocessing.StandardScaler(), near)]
        for estimator, rows in [(near, x), (near, np.rint(9 * x)), (neighbors.KNeighborsRegressor(2, p=1), x[:5]), *((each, x) for each in others)]:
            with self.subTest(estimator):
                graph = to_onnx(estimator.fit(rows, rows[:, 0]), rows[:1])
                with self.assertRaisesRegex(sliceproof.Refused, "training rows.*leave out bits="):
                    self.prepare(graph, {"X": normal(40, 3)}, bits=16, tolerance=np.inf)
                self.prepare(graph, {"X": normal(9, 3)})
                self.assertEqual(self.shown(self.source, self.out), set())

    def test_prepare_keeps_the_means_of_a_target_encoder(self) -> None:
        x = random.integers(0, 5, (200, 1))
        pipeline = make_pipeline(preprocessing.TargetEncoder(), linear_model.Ridge()).fit(x, x[:, 0] + normal(200))
        for bits in (None, 16):
            self.prepare(to_onnx(pipeline, x[:1]), {"X": x}, bits=bits)
            self.assertFalse(np.isin(f32(pipeline[0].encodings_[0]), f32(numbers(sliceproof.inspect(self.out, slices=1)["inputs"]))).any())


# Each model is a test of its own, so that several processes can share them.
_EXPORTED = list(test_fidelity.ZOO.glob("*.onnx"))
assert len(_EXPORTED) > 10
for _path in _EXPORTED:
    setattr(SecrecyTest, f"test_quantized_export_{_path.stem}", partialmethod(SecrecyTest.export, _path, bits=16, tolerance=np.inf))
    if _path.stem != "doubles-sklearn":
        setattr(SecrecyTest, f"test_export_in_floats_{_path.stem}", partialmethod(SecrecyTest.export, _path))
for _name in CASES:
    setattr(SecrecyTest, "test_hard_case_" + re.sub(r"\W", "_", _name), partialmethod(SecrecyTest.hard_case, _name))
