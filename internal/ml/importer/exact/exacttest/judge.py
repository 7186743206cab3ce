"""Reads exacttest's cases from standard input, runs each file in every setting, and fails if any bit of an output differs."""

import json
import math
import multiprocessing
import os
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np
import onnx
import onnxruntime as ort
from onnx import helper

Case = dict[str, Any]
ALL, NONE = ort.GraphOptimizationLevel.ORT_ENABLE_ALL, ort.GraphOptimizationLevel.ORT_DISABLE_ALL
SETTINGS = {"optimized, on one thread": (ALL, 1), "unoptimized, on three threads": (NONE, 3)}
ALONE = 24  # so many requests are also run one at a time


def values(tensors: list[dict[str, Any]]) -> np.ndarray:
    """Returns a row for each request."""
    if tensors[0]["Text"]:
        return np.array([t["Text"] for t in tensors], object)
    return np.array([t["Bits"] for t in tensors], np.uint64).view(np.float64)


def sizes(v: onnx.ValueInfoProto) -> list[int]:
    """Has 0 for an open dimension."""
    return [d.dim_value for d in v.type.tensor_type.shape.dim]


def batch_axis(v: onnx.ValueInfoProto, width: int) -> int | None:
    dims = sizes(v)
    if 0 in dims:
        return dims.index(0)
    return None if math.prod(dims) == width else dims.index(math.prod(dims) // width)


def feed(v: onnx.ValueInfoProto, rows: np.ndarray) -> np.ndarray:
    dims, axis = sizes(v), batch_axis(v, rows.shape[1])
    x = rows.astype(helper.tensor_dtype_to_np_dtype(v.type.tensor_type.elem_type))
    return x.reshape(dims) if axis is None else np.moveaxis(x.reshape(len(x), *dims[:axis], *dims[axis + 1 :]), 0, axis).copy()


def rows_of(graph: onnx.GraphProto, v: onnx.ValueInfoProto, y: Any, width: int) -> np.ndarray:
    if isinstance(y, list):  # a ZipMap's, whose keys ONNX Runtime sorts
        (labels,) = (helper.get_attribute_value(n.attribute[0]) for n in graph.node if v.name in n.output)
        y = np.array([[row[k.decode() if isinstance(k, bytes) else k] for k in labels] for row in y])
    elif axis := batch_axis(v, width):
        y = np.moveaxis(y, axis, 0)
    return np.asarray(y).reshape(-1, width)


def differ(got: np.ndarray, want: np.ndarray) -> np.ndarray:
    if want.dtype == object:
        return np.asarray(got != want)
    got = got.astype(np.float64)
    return np.asarray((got.view(np.uint64) != want.view(np.uint64)) & ~(np.isnan(got) & np.isnan(want)))


def sessions(path: str) -> Iterator[tuple[str, Any]]:
    for setting, (level, threads) in SETTINGS.items():
        options = ort.SessionOptions()
        options.graph_optimization_level, options.intra_op_num_threads = level, threads
        options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        yield setting, ort.InferenceSession(path, options, providers=["CPUExecutionProvider"], enable_fallback=False)


def fault_at_own_lengths(case: Case, graph: onnx.GraphProto) -> str:
    """Runs each request with no padding, and twice over if the file takes a batch."""
    for setting, session in sessions(case["Path"]):
        for inputs, outputs in zip(case["Inputs"], case["Outputs"], strict=True):
            copies = 1 if all(sizes(v)[0] or v.type.tensor_type.shape.dim[0].dim_param == "length" for v in graph.input) else 2
            feeds = {
                v.name: values([x] * copies).astype(helper.tensor_dtype_to_np_dtype(v.type.tensor_type.elem_type)).reshape(-1, *x["Shape"][1:])
                for v, x in zip(graph.input, inputs, strict=True)
            }
            for v, y, want in zip(graph.output, session.run(None, feeds), outputs, strict=True):
                if differ(np.asarray(y).reshape(copies, -1), values([want] * copies)).any():
                    return f"{setting}, {v.name} is {y!r}, not {values([want])!r}, for {feeds}"
    return ""


def fault(case: Case) -> str:
    model = onnx.load(case["Path"])
    onnx.checker.check_model(model, full_check=True)
    if any(entry.key == "sliceproof.lengths" for entry in model.metadata_props):
        return fault_at_own_lengths(case, model.graph)
    graph, count = model.graph, len(case["Inputs"])
    inputs, outputs = ([values(list(port)) for port in zip(*case[side], strict=True)] for side in ("Inputs", "Outputs"))
    fixed = [math.prod(sizes(v)) // x.shape[1] for v, x in zip(graph.input, inputs, strict=True) if all(sizes(v))]
    if fixed:
        batches = list(np.resize(np.arange(count), (-(-count // fixed[0]), fixed[0])))
    else:
        batches = [np.arange(count), *np.arange(min(count, ALONE))[:, None]]
    for setting, session in sessions(case["Path"]):
        for batch in batches:
            results = session.run(None, {v.name: feed(v, x[batch]) for v, x in zip(graph.input, inputs, strict=True)})
            for v, y, want in zip(graph.output, results, outputs, strict=True):
                got = rows_of(graph, v, y, want.shape[1])
                for row, column in np.argwhere(differ(got, want[batch])):
                    request = batch[row]
                    return f"{setting}, {v.name}[{column}] is {got[row, column]!r}, not {want[request, column]!r}, for {[x[request] for x in inputs]}"
    return ""


def judge(case: Case) -> str:
    try:
        return fault(case)
    except Exception as error:  # noqa: BLE001 ONNX Runtime's errors have no other class in common.
        return repr(error)


cases = [case for case in json.load(sys.stdin) if case["Inputs"]]
with multiprocessing.get_context("fork").Pool(min(4, os.cpu_count() or 1)) as pool:
    faults = [f"{case['Name']}: {text[:800]}" for case, text in zip(cases, pool.map(judge, cases, 1), strict=True) if text]
print(*faults, f"{len(faults)} of {len(cases)} files differ, on {sum(len(case['Inputs']) for case in cases)} requests", sep="\n")
sys.exit(bool(faults) or not cases)
