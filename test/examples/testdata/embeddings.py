"""Sends INT64 inputs to the model of examples/fraud, with the Python client and as tritonclient's binary tensors."""

import json
import sys
from pathlib import Path

import numpy as np
import onnxruntime
import sliceproof
import tritonclient.http as triton

folder, commitment = Path(sys.argv[1]), sys.argv[2]
inputs = {"categories": np.array([[0, 149], [-1, -150], [1, 128]]), "numbers": np.float32([[21, 400], [77, 0], [1e9, -5]])}
expected = onnxruntime.InferenceSession(folder / "model.onnx").run(None, inputs)[0]

client = sliceproof.Client.from_cluster(folder / "cluster", tenant="insurer-01", model="fraud", commitments=[commitment])
np.testing.assert_array_equal(client.score(inputs)["log_odds"], expected)
try:
    client.score(inputs | {"categories": inputs["categories"] + [1, 0]})
    sys.exit("an index out of range was scored")
except sliceproof.Incomplete as refusal:
    assert list(refusal.errors) == [2] and "out of range" in refusal.errors[2], refusal.errors

cluster = json.loads((folder / "cluster/cluster.json").read_text())
server = triton.InferenceServerClient(cluster["gateways"][0].removeprefix("http://"), network_timeout=600)


def infer(categories):
    tensors = [
        triton.InferInput("categories", [1, 2], "INT64").set_data_from_numpy(np.array([categories])),
        triton.InferInput("numbers", [1, 2], "FP32").set_data_from_numpy(inputs["numbers"][1:2]),
    ]
    return server.infer("fraud", tensors, headers={"Authorization": f"Bearer {cluster['tenants']['insurer-01']}"}).as_numpy("log_odds")


np.testing.assert_array_equal(infer([-1, -150]), expected[1:2])
for index in 150, 2**32, 2**63 - 1, -(2**63):
    try:
        infer([0, index])
        sys.exit(f"the index {index} was scored")
    except triton.InferenceServerException as refusal:
        assert refusal.status() == "400" and "out of range" in refusal.message(), refusal
