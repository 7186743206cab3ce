"""Has a cluster score claims of 1 to 7 lines, from our client and from Triton's: python any_length.py CLUSTER"""

import json
import os
import sys
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pandas
import tritonclient.grpc
import tritonclient.http

import sliceproof
from test_lengths import claims, lines_model

cluster = sys.argv[1]
layout = json.loads(Path(cluster, "cluster.json").read_text())
os.environ["SLICEPROOF_SALT_KEY"] = os.path.abspath("salt.key")

onnx.save(lines_model("p = ReduceMean<keepdims = 0>(x, one)"), "float.onnx")
sliceproof.prepare("float.onnx", claims(20), "model.onnx", max_length=7, quiet=True)
version = sliceproof.publish("model.onnx", "lines", cluster, slices=1, activate=True)
client = sliceproof.Client.from_cluster(cluster, tenant="insurer-01", model="lines", commitments=[version])

given, session = claims(12), onnxruntime.InferenceSession("model.onnx")
given["kind"][0], given["amounts"][0] = given["kind"][0][:1], given["amounts"][0][:1]
requests = [{name: rows[i][None] for name, rows in given.items()} for i in range(12)]
want = np.concatenate([session.run(None, request)[0] for request in requests])

np.testing.assert_array_equal(client.score(pandas.DataFrame(given | {"age": given["age"][:, 0]}))["y"], want)
np.testing.assert_array_equal(client.submit(given, job="night").scores()["y"], want)
for least, length_class in (0, 4), (5, 7):
    discreet = sliceproof.Client.from_cluster(cluster, tenant="insurer-01", model="lines", commitments=[version], least_length=least)
    discreet.score(requests[0], ids=[least], receipts="receipts")
    proved = sliceproof.verify(sliceproof.extract("receipts", least), version)
    assert proved.length_class == length_class and (proved.outputs["y"] == want[0]).all(), proved

headers = {"authorization": "Bearer " + layout["tenants"]["insurer-01"]}
for triton in tritonclient.grpc, tritonclient.http:
    server = triton.InferenceServerClient(layout["gateways"][0].removeprefix("http://"))
    for row, parameters in (0, {"least_length": 7}), (1, None):
        inputs = [triton.InferInput(name, list(x.shape), "INT64" if name == "kind" else "FP32").set_data_from_numpy(x) for name, x in requests[row].items()]
        np.testing.assert_array_equal(server.infer("lines", inputs, headers=headers, parameters=parameters).as_numpy("y")[0], want[row])
