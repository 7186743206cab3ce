"""Prepares three of scikit-learn's models on data frames, and has a cluster score them by name: python from_a_frame.py CLUSTER"""

import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import onnx
import onnxruntime
import pandas
from skl2onnx import to_onnx
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, PowerTransformer

import sliceproof

cluster, random = sys.argv[1], np.random.default_rng(0)
layout = json.loads(Path(cluster, "cluster.json").read_text())
os.environ["SLICEPROOF_SALT_KEY"] = os.path.abspath("salt.key")


def publish(name: str, graph: onnx.ModelProto, samples: pandas.DataFrame) -> tuple[str, sliceproof.Client]:
    onnx.save(graph, "float.onnx")
    sliceproof.prepare("float.onnx", samples, "model.onnx", quiet=True)
    version = sliceproof.publish("model.onnx", name, cluster, slices=1, activate=True)
    return version, sliceproof.Client.from_cluster(cluster, tenant="insurer-01", model=name, commitments=[version])


def submit(name: str, version: str, table: str) -> tuple[list[float], str]:
    """Returns the scores, and the warnings."""
    Path("claims.csv").write_text(table)
    command = ["site/bin/sliceproof", "submit", "claims.csv", "--name", name, "--model", version, "--out", name, "--dir", cluster, "--tenant", "insurer-01"]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    return [json.loads(line)["outputs"][0]["data"][0] for line in Path(name, "results.jsonl").read_text().splitlines()], said


def infer(name: str, body: dict[str, Any]) -> tuple[int, dict[str, Any]]:
    headers = {"Authorization": "Bearer " + layout["tenants"]["insurer-01"]}
    try:
        with urllib.request.urlopen(urllib.request.Request(f"{layout['gateways'][0]}/v2/models/{name}/infer", json.dumps(body).encode(), headers)) as answer:
            return answer.status, json.load(answer)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def one_wide_input() -> None:
    x = random.normal(size=(100, 3)).astype(np.float32)
    version, client = publish("wide", to_onnx(LinearRegression().fit(x, x @ [3, 1, -1]), x[:1]), pandas.DataFrame(x, columns=["amount", "age", "days"]))
    (by_table,), _ = submit("wide", version, "days,age,amount\n-1,0,1\n")
    by_frame = client.score(pandas.DataFrame({"Days": [-1], "age": [0], "amount": [1]}))["variable"].item()
    request = {"inputs": [{"name": "X", "shape": [1, 3], "datatype": "FP32", "data": [1, 0, -1]}]}
    _, answer = infer("wide", request | {"commitments": [version]})
    np.testing.assert_allclose([by_table, by_frame, *answer["outputs"][0]["data"]], [4, 4, 4], 1e-5)
    assert infer("wide", request | {"parameters": {"commitments": "ab" * 32}})[0] == 412
    assert infer("wide", request | {"parameters": {"sallt": "00"}})[0] == 400


def a_pipeline() -> None:
    makes = pandas.Series(random.choice(["Audi", "Audi", "Fiat", ""], 200), dtype=object)
    frame = pandas.DataFrame({"make": makes, "deductible": random.choice([300, 400], 200)})
    strings = make_pipeline(SimpleImputer(missing_values="", strategy="most_frequent"), OneHotEncoder(handle_unknown="ignore"))
    encoder = make_column_transformer((strings, ["make"]), (OneHotEncoder(handle_unknown="ignore"), ["deductible"]))
    fitted = make_pipeline(encoder, LinearRegression()).fit(frame, 5 * (makes == "Fiat") + frame.deductible / 100)
    version, client = publish("pipeline", to_onnx(fitted, frame[:1]), frame)
    claims = pandas.DataFrame({"deductible": [300, 400, 450, 300], "make": ["Fiat", None, "Audi", "fiat"]})
    expected = fitted.predict(claims.fillna(""))
    scores, said = submit("pipeline", version, claims.to_csv(sep=";", index=False))
    np.testing.assert_allclose(scores, expected, 1e-5)
    assert '"deductible"[0] (unknown)' in said, said
    with warnings.catch_warnings(action="ignore"):
        scored = client.score(claims)
    np.testing.assert_allclose(scored["variable"].ravel(), expected, 1e-5)
    assert scored.saturated == {scored.ids[2]: [("deductible", 0)], scored.ids[3]: [("make", 0)]}, scored.saturated
    inputs = [("make", "BYTES", "Audi"), ("deductible", "INT64", 450)]
    _, answer = infer("pipeline", {"inputs": [{"name": name, "shape": [1, 1], "datatype": kind, "data": [value]} for name, kind, value in inputs]})
    np.testing.assert_allclose(answer["outputs"][0]["data"], expected[2:3], 1e-5)
    assert answer["parameters"]["saturated"] == '"deductible"[0] (unknown)', answer


def in_every_bit() -> None:
    """Verified receipts must equal ONNX Runtime's run of the published file."""
    frame = pandas.DataFrame(random.lognormal(size=(200, 3)).astype(np.float32), columns=["amount", "age", "days"])
    fitted = make_pipeline(PowerTransformer(), MLPClassifier((8,), activation="tanh", solver="lbfgs", tol=0.05, random_state=0))
    fitted.fit(x := frame.to_numpy(), x[:, 0] > x[:, 1])
    _, client = publish("network", to_onnx(fitted, x[:1], options={"zipmap": False}), frame)
    (expected,) = onnxruntime.InferenceSession("model.onnx").run(["probabilities"], {"X": x[:16]})
    assert client.score(frame[:16])["probabilities"].tobytes() == expected.tobytes()


one_wide_input()
a_pipeline()
in_every_bit()
