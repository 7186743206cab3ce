"""Scores a claim with an unmodified tritonclient, and compares with ONNX Runtime."""

import json
import sys

import numpy as np
import onnxruntime
import tritonclient.http as triton

address, token, claim_file, model_file = sys.argv[1:]
with open(claim_file) as f:
    claim = json.load(f)
tensor = claim["inputs"][0]
values = np.array(tensor["data"], np.float32).reshape(tensor["shape"])
expected = onnxruntime.InferenceSession(model_file).run(None, {tensor["name"]: values})[0]

client = triton.InferenceServerClient(address, network_timeout=600)
headers = {"Authorization": f"Bearer {token}"}
assert client.is_server_live()
assert client.get_server_metadata()["name"] == "sliceproof"
metadata = client.get_model_metadata("fraud", headers=headers)
assert metadata["inputs"][0]["shape"] == [-1, *values.shape[1:]], metadata
assert metadata["outputs"][0]["shape"] == [-1, *expected.shape[1:]], metadata
output = metadata["outputs"][0]["name"]

for binary, compression in (True, None), (False, None), (True, "gzip"), (True, "deflate"):
    given = triton.InferInput(tensor["name"], tensor["shape"], "FP32")
    given.set_data_from_numpy(values, binary_data=binary)
    result = client.infer(
        "fraud",
        [given],
        outputs=None if binary else [triton.InferRequestedOutput(output, binary_data=False)],
        request_id="triton",
        parameters=claim["parameters"],
        headers=headers,
        request_compression_algorithm=compression,
    )
    np.testing.assert_array_equal(result.as_numpy(output), expected)

headers = {"Authorization": f"Bearer {token}"}  # the client has written into the old one
rows = np.concatenate([values, -values, values / 2])
several = triton.InferInput(tensor["name"], rows.shape, "FP32")
several.set_data_from_numpy(rows)
result = client.infer("fraud", [several], request_id="rows", parameters=claim["parameters"], headers=headers)
session = onnxruntime.InferenceSession(model_file)
np.testing.assert_array_equal(result.as_numpy(output), [session.run(None, {tensor["name"]: row[None]})[0][0] for row in rows])
assert result.get_response()["parameters"]["ids"] == "rows.0,rows.1,rows.2"

active = result.get_response()["model_version"]
for status, options in (
    ("412", {"parameters": {"commitments": "0" * 64}}),
    ("400", {"parameters": {"commitment": active}}),
    ("400", {"timeout": 1000}),
    ("400", {"priority": 1}),
    ("400", {"sequence_id": 7}),
):
    try:
        client.infer("fraud", [several], request_id="pinned", headers=dict(headers), **options)
        sys.exit(f"{options} was ignored")
    except triton.InferenceServerException as refusal:
        assert refusal.status() == status, refusal
client.infer("fraud", [several], request_id="rows", headers=dict(headers), parameters=claim["parameters"] | {"commitments": active})

try:
    client.infer("fraud", [given])
    sys.exit("a call without a token was served")
except triton.InferenceServerException as refusal:
    assert refusal.status() == "401", refusal
