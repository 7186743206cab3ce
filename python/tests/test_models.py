"""Tests of the functions that take a model's file. test/users starts a cluster, and runs:
python test_models.py CLUSTER MODEL.onnx COMMITMENT"""

import importlib.metadata
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

import numpy as np
import pandas
from onnx import parser

import one_answer
import sliceproof

cluster, onnx, commitment = sys.argv[1:]
session = one_answer.session(onnx)
x = np.random.default_rng(0).normal(size=(5, session.get_inputs()[0].shape[1])).astype(np.float32) / 2
(expected,) = session.run(None, {"claim": x})


class TestModels(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_the_wheel_has_its_own_program(self):
        self.assertEqual(Path(sliceproof._program._program()).parents[1], Path(sliceproof.__file__).parents[1])
        self.assertEqual(sliceproof._program.run(["version"], {})["version"], importlib.metadata.version("sliceproof"))

    def test_each_row_gets_a_receipt_for_its_own_values(self):
        proofs = sliceproof.prove(onnx, {"claim": x}, self.folder, slices=3)
        self.assertEqual(proofs.commitment, commitment)
        for row, (receipt, salt) in enumerate(zip(proofs.receipts, proofs.salts, strict=True)):
            proved = sliceproof.verify(receipt, commitment, id=str(row), inputs={"claim": x[row : row + 1]}, salt=salt)
            np.testing.assert_array_equal(proved.outputs["score"], expected[row : row + 1], strict=True)
        with self.assertRaises(sliceproof.Refused):
            sliceproof.verify(proofs.receipts[0], commitment, inputs={"claim": x[1:2]}, salt=proofs.salts[0])

    def test_run_and_inspect(self):
        np.testing.assert_array_equal(sliceproof.run(onnx, {"claim": x})["score"], expected, strict=True)
        with self.assertWarnsRegex(UserWarning, "1 of 1 rows"):
            sliceproof.run(onnx, {"claim": x[:1] + 1e6})
        self.assertEqual([port["name"] for port in sliceproof.inspect(onnx)["inputs"]], ["claim"])

    def test_a_file_is_inspected_once_for_many_runs_but_again_once_it_has_changed(self) -> None:
        path = self.folder / "model.onnx"
        with mock.patch.object(sliceproof._program, "run", wraps=sliceproof._program.run) as program:
            for more in b"", b"", b"\x32\x01x":  # which is a doc_string
                path.write_bytes(Path(onnx).read_bytes() + more)
                sliceproof.run(path, {"claim": x})
        self.assertEqual([call.args[0][1] for call in program.call_args_list], ["inspect", "run", "run", "inspect", "run"])

    def test_an_error_names_the_row(self):
        bad = x.copy()
        bad[3, 7] = np.nan
        with self.assertRaisesRegex(sliceproof.Refused, r"^row 3: .*claim.*\[7\]"):
            sliceproof.prove(onnx, {"claim": bad}, self.folder)

    def test_a_data_frame_is_the_values_of_the_only_input(self):
        frame = pandas.DataFrame(x.astype(np.float64), index=[9, 7, 5, 3, 1]).add_prefix("column ")
        np.testing.assert_array_equal(sliceproof.run(onnx, frame, columns_in_order=True)["score"], expected, strict=True)
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="fraud", commitments=[commitment])
        np.testing.assert_array_equal(client.score(frame, columns_in_order=True)["score"], expected, strict=True)
        with self.assertRaisesRegex(ValueError, "columns_in_order=True"):
            client.score(frame)
        proofs = sliceproof.prove(onnx, frame, self.folder, slices=3, columns_in_order=True)
        for inputs in frame.iloc[[2]], {"claim": x[2:3]}:
            sliceproof.verify(proofs.receipts[2], commitment, inputs=inputs, salt=proofs.salts[2])
        for receipt in proofs.receipts[2], b"no receipt":
            with self.assertRaises(sliceproof.Refused):
                sliceproof.verify(receipt, commitment, inputs=frame.iloc[[3]], salt=proofs.salts[2])
        with self.assertRaisesRegex(ValueError, "takes 43 values in order, and the data frame has 44 columns"):
            sliceproof.run(onnx, frame.assign(label=1), columns_in_order=True)
        with self.assertRaisesRegex(TypeError, "'column 3' .* takes numbers"):
            sliceproof.run(onnx, frame.astype({"column 3": str}), columns_in_order=True)

    def test_a_data_frame_goes_by_the_names_on_the_card(self):
        names = [f'"a", {i}' for i in range(x.shape[1])]
        frame = pandas.DataFrame(x, columns=names).iloc[:, ::-1].assign(label=1)
        published = sliceproof.publish(onnx, "named", cluster, slices=2, columns=names, activate=True)
        self.assertEqual(published, sliceproof.commit(onnx, slices=2, columns=names))
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="named", commitments=[published])
        for outputs in sliceproof.run(onnx, frame, columns=names), client.score(frame):
            np.testing.assert_array_equal(outputs["score"], expected, strict=True)
        proofs = sliceproof.prove(onnx, frame, self.folder, slices=2, columns=names)
        proved = sliceproof.verify(proofs.receipts[2], published, inputs=frame.iloc[[2]], salt=proofs.salts[2])
        np.testing.assert_array_equal(proved.outputs["score"], expected[2:3])

    def test_each_claim_has_a_row_whatever_the_shape_of_its_output(self):
        for shape, want in ([1, 2], (3, 2)), ([2], (3, 2)), ([2, 1], (3, 2, 1)):
            results = [[{"name": "y", "datatype": "FP32", "shape": shape, "data": [n, -n]}] for n in range(3)]
            with self.subTest(shape):
                y = sliceproof._tensors.stack(results)["y"]
                self.assertEqual((y.shape, y[1].ravel().tolist()), (want, [1, -1]))

    def test_each_claim_has_a_row_whatever_the_shape_of_its_input(self):
        rows = np.arange(12, dtype=np.float32).reshape(2, 2, 3)
        text = """<ir_version: 10, opset_import: ["": 21]> g (float[2, batch, 3] x) => (float[2, batch, 3] y) <float s = {1.0}> {
            q = QuantizeLinear(x, s) d = DequantizeLinear(q, s) y = Neg(d) }"""
        (model := self.folder / "steps.onnx").write_bytes(parser.parse_model(text).SerializeToString())
        published = sliceproof.publish(model, "steps-first", cluster, slices=1, activate=True)
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="steps-first", commitments=[published])
        for inputs in {"x": rows}, {"x": rows[:, :, None]}, pandas.DataFrame(rows.reshape(2, 6)):
            for outputs in sliceproof.run(model, inputs), client.score(inputs):
                np.testing.assert_array_equal(outputs["y"], -rows[:, :, None], strict=True)
        proofs = sliceproof.prove(model, {"x": rows}, self.folder, slices=1)
        sliceproof.verify(proofs.receipts[1], published, inputs={"x": rows[1:]}, salt=proofs.salts[1])
        for call in client.score, lambda inputs: sliceproof.run(model, inputs):
            with self.assertRaisesRegex(sliceproof.Refused, "the model takes"):
                call({"x": rows.reshape(2, 3, 2)})

    def test_results_of_versions_with_other_outputs_are_all_kept(self):
        def result(**outputs):
            return [{"name": name, "datatype": "FP32", "shape": [1, len(data)], "data": data} for name, data in outputs.items()]

        with self.assertWarnsRegex(UserWarning, "differ in the output"):
            outputs = sliceproof._tensors.stack([result(same=[1], wider=[2], old=[3]), result(same=[4], wider=[5, 6], new=[7])])
        lists = {name: [row if row is None else row.tolist() for row in rows] for name, rows in outputs.items()}
        self.assertEqual(lists, {"same": [[1], [4]], "wider": [[2], [5, 6]], "old": [[3], None], "new": [None, [7]]})

    def test_replacing_receipts_gives_a_warning(self):
        (self.folder / "0.receipt").touch()
        with self.assertWarnsRegex(UserWarning, "already had receipts"):
            sliceproof.prove(onnx, {"claim": x[:1]}, self.folder, slices=1)

    def test_an_unknown_tenant_is_named(self):
        with self.assertRaisesRegex(ValueError, "no tenant 'acne'.*insurer-01"):
            sliceproof.Client.from_cluster(cluster, tenant="acne", model="fraud", commitments=[commitment])

    def test_a_published_model_scores(self):
        published = sliceproof.publish(onnx, "from-python", cluster, slices=2, activate=True)
        self.assertEqual(published, sliceproof.commit(onnx, slices=2))
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="from-python", commitments=[published])
        np.testing.assert_array_equal(client.score({"claim": x})["score"], expected)

    def test_a_file_and_its_exact_form_are_one_version(self):
        sliceproof.exact(onnx, exact := self.folder / "exact.onnx")
        published = sliceproof.publish(exact, "exact", cluster, slices=2, activate=True)
        self.assertEqual(sliceproof.publish(onnx, "exact", cluster, slices=2), published)
        client = sliceproof.Client.from_cluster(cluster, tenant="insurer-02", model="exact", commitments=[published])
        np.testing.assert_array_equal(client.score({"claim": x})["score"], *one_answer.session(exact).run(None, {"claim": x}))


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
