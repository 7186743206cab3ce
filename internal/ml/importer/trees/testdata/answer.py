"""Runs ONNX Runtime on requests that sit on and beside a model's thresholds.

Usage: answer.py OUT ROWS FILE...

For each file that ONNX Runtime loads, it writes OUT/NAME.json: a list of requests, each with
its outputs, or with none if ONNX Runtime refuses it.
"""

import json
import sys
from pathlib import Path

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper, numpy_helper

from reference import reference_of

DATATYPES = {"f4": "FP32", "f8": "FP64", "i8": "INT64", "i4": "INT32", "i1": "INT8", "u1": "UINT8", "b1": "BOOL"}


def constants(graph):
    """Returns the numbers and the strings that the graph compares things with, and each column's thresholds."""
    numbers, strings, thresholds = [0.0, -0.0, 1.0], ["", "unheard of"], {}
    for node in graph.node:
        lists = {a.name: helper.get_attribute_value(a) for a in node.attribute}
        lists = {k: numpy_helper.to_array(v).ravel().tolist() if isinstance(v, onnx.TensorProto) else v for k, v in lists.items()}
        splits = lists.get("nodes_values") or lists.get("nodes_values_as_tensor") or lists.get("nodes_splits") or []
        for column, value in zip(lists.get("nodes_featureids", []), splits):
            thresholds.setdefault(column, []).append(value)
        for name, values in lists.items():
            if name.startswith(("cats_", "keys_", "classes_", "membership_", "offset")):
                for v in values:
                    (strings if isinstance(v, (bytes, str)) else numbers).append(v.decode() if isinstance(v, bytes) else v)
    return numbers, strings, thresholds


def draw(random, dtype, column, numbers, strings, thresholds, hard):
    if dtype == object:
        return strings[random.integers(len(strings))]
    pool = thresholds.get(column, numbers) if random.random() < 0.7 else numbers
    v = pool[random.integers(len(pool))]
    if not np.isfinite(v) or random.random() < 0.3:
        v = random.normal() * 10.0 ** random.integers(-2, 4)
    if dtype.kind != "f":
        return np.array(np.clip(np.round(v), -2.0**52, 2.0**52)).astype(np.int64).astype(dtype)
    largest = np.finfo(dtype).max
    v = dtype.type(np.clip(v, -largest, largest))
    if hard and random.random() < 0.2:
        return random.choice([np.nan, np.nan, np.nan, largest, -largest, 1e-45])
    return random.choice([v, v, np.nextafter(v, largest), np.nextafter(v, -largest)])


def in_json(v):
    """JSON has null for NaN, and the greatest double stands for an infinity."""
    if not isinstance(v, float):
        return v
    return None if np.isnan(v) else float(np.nan_to_num(v))


def tensor(name, array):
    if isinstance(array, list):  # a ZipMap's, whose keys ONNX Runtime sorts
        return {"name": name, "shape": [len(array), len(array[0])], "datatype": "MAPS", "data": [[str(k), v] for m in array for k, v in m.items()]}
    data = [in_json(v) for v in array.ravel().tolist()]
    return {"name": name, "shape": array.shape, "datatype": DATATYPES.get(array.dtype.str[1:], "BYTES"), "data": data}


def in_order_of_labels(graph, t):
    if t["datatype"] == "MAPS":
        node = next(n for n in graph.node if n.op_type == "ZipMap" and t["name"] in n.output)
        labels = [v.decode() if isinstance(v, bytes) else str(v) for v in helper.get_attribute_value(node.attribute[0])]
        values = dict(t["data"])
        t.update(datatype="FP32", data=[in_json(values[label]) for label in labels])
    return t


def answer(path, rows):
    options = ort.SessionOptions()
    options.intra_op_num_threads = 1
    session = ort.InferenceSession(path, options)
    graph, random = onnx.load(path).graph, np.random.default_rng(0)
    found, reference = constants(graph), reference_of(graph)
    types = {v.name: v.type.tensor_type.elem_type for v in graph.input}
    for row in range(rows):
        inputs = {}
        for v in session.get_inputs():
            shape, dtype = [d if isinstance(d, int) else 1 for d in v.shape], helper.tensor_dtype_to_np_dtype(types[v.name])
            if not v.shape or len(v.shape) == 2 and not isinstance(v.shape[1], int):
                shape = [1, 1 + max(found[2])]
            values = [draw(random, dtype, i, *found, hard=row % 3 == 0) for i in range(int(np.prod(shape)))]
            inputs[v.name] = np.array(values, dtype).reshape(shape)
            if dtype.kind == "f" and any(n.op_type == "Div" for n in graph.node):
                inputs[v.name] += 0  # a request's -0 is 0, and only a division could tell
        try:
            results = session.run(None, inputs)
        except Exception:
            results = []
        outputs = [in_order_of_labels(graph, tensor(v.name, y)) for v, y in zip(session.get_outputs(), results)]
        yield {"inputs": [tensor(name, x) for name, x in inputs.items()], "outputs": outputs, "reference": reference(inputs)}


if __name__ == "__main__":
    ort.set_default_logger_severity(4)
    for path in sys.argv[3:]:
        try:
            answers = list(answer(path, int(sys.argv[2])))
        except Exception as error:
            print(f"{path}: {str(error)[:200]}", file=sys.stderr)
            continue
        (Path(sys.argv[1]) / f"{Path(path).stem}.json").write_text(json.dumps(answers))
