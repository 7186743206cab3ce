"""Calls a cluster in each way at random times, and prints the waits. It fails if any call does, or if their scores differ."""

import http.client
import json
import random
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import tritonclient.grpc as triton

import sliceproof

WARM_UP, RATE = 6, 3

commitment, seconds = sys.argv[1], float(sys.argv[2])
layout = json.loads(Path("cluster/cluster.json").read_text())
address = layout["gateways"][0].removeprefix("http://")
headers = {"authorization": "Bearer " + layout["tenants"]["insurer-01"]}
tensor = json.loads(Path("claims.jsonl").read_text())["inputs"][0]
values = np.array(tensor["data"], np.float32).reshape(tensor["shape"])
grpc = triton.InferenceServerClient(address)
client = sliceproof.Client.from_cluster("cluster", tenant="insurer-01", model="fraud", commitments=[commitment])


def over_http(method: str, path: str, body: dict[str, Any]) -> Any:
    connection = http.client.HTTPConnection(address)
    connection.request(method, path, json.dumps(body), headers)
    response = connection.getresponse()
    answer = json.load(response)
    connection.close()
    assert response.status == 200, answer
    return answer["outputs"][0]["data"]


def over_grpc() -> Any:
    given = triton.InferInput(tensor["name"], values.shape, "FP32").set_data_from_numpy(values)
    result = grpc.infer("fraud", [given], headers=headers)
    return result.as_numpy(result.get_response().outputs[0].name)


ways: dict[str, Callable[[], Any]] = {
    "PUT and wait": lambda: over_http("PUT", f"/v1/requests/{uuid.uuid4().hex}?wait=60", {"model": "fraud", "inputs": [tensor]}),
    "infer": lambda: over_http("POST", "/v2/models/fraud/infer", {"inputs": [tensor]}),
    "gRPC": over_grpc,
    "Python's client": lambda: next(iter(client.score({tensor["name"]: values}, ids=[uuid.uuid4().hex]).outputs.values())),
}


def timed(way: str) -> float:
    began = time.monotonic()
    score = ways[way]()
    took = time.monotonic() - began
    np.testing.assert_array_equal(np.ravel(score).astype(np.float32), expected)
    return took


expected = np.ravel(over_grpc())
time.sleep(WARM_UP)
calls = []
with ThreadPoolExecutor(64) as pool:
    end = time.monotonic() + seconds - 1
    while time.monotonic() < end:
        way = random.choice(list(ways))
        calls.append((way, pool.submit(timed, way)))
        time.sleep(random.expovariate(RATE * len(ways)))
for way in ways:
    waits = [call.result() for name, call in calls if name == way]
    median, p90 = np.percentile(waits, [50, 90])
    print(f"{way:16} {len(waits)} calls: median {median:.2f} s, p90 {p90:.2f} s, worst {max(waits):.2f} s")
