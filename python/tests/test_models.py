"""Tests of the functions that take a model's file. test/users_test.go starts a cluster, and runs:
python test_models.py CLUSTER MODEL.onnx COMMITMENT"""

import importlib.metadata
import sys
import tempfile
import unittest
from pathlib import Path

import numpy as np
import onnxruntime
import pandas

import sliceproof

cluster, onnx, commitment = sys.argv[1:]
session = onnxruntime.InferenceSession(onnx)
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

    def test_an_error_names_the_row(self):
        bad = x.copy()
        bad[3, 7] = np.nan
        with self.assertRaisesRegex(sliceproof.Refused, r"^row 3: .*claim.*\[7\]"):
            sliceproof.prove(onnx, {"claim": bad}, self.folder)

    def test_a_data_frame_that_does_not_fit_is_explained(self):
        frame = pandas.DataFrame(x)
        with self.assertRaisesRegex(sliceproof.Refused, r"no input .*frame\[columns\]"):
            sliceproof.run(onnx, frame)
        np.testing.assert_array_equal(sliceproof.run(onnx, {"claim": frame.astype("float32")})["score"], expected)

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


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
