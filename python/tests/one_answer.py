"""The judge of a file in floats: ONNX Runtime's run of that file, in any setting, is the proved result in every bit."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
import onnx
import onnxruntime

from sliceproof._prepare.floats import FORMAT
from sliceproof._prepare.graph import Array
from sliceproof._prepare.ports import as_array

Level = onnxruntime.GraphOptimizationLevel


def is_in_floats(path: Path) -> bool:
    return any(entry.key == FORMAT for entry in onnx.load(path).metadata_props)


def session(path: Path | str, level: Level = Level.ORT_ENABLE_ALL, threads: int = 1) -> onnxruntime.InferenceSession:
    """By default ONNX Runtime would pin a spinning thread to each of the machine's cores."""
    options = onnxruntime.SessionOptions()
    options.graph_optimization_level, options.intra_op_num_threads, options.log_severity_level = level, threads, 4
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    return onnxruntime.InferenceSession(path, options)


def _bits(y: Array) -> Array:
    return y.ravel().astype(np.float64).view(np.int64) if y.dtype.kind == "f" else y.ravel().astype(str if y.dtype.kind in "OU" else np.int64)


def check(path: Path, requests: Sequence[Mapping[str, Array]], proved: Sequence[Mapping[str, Array]]) -> None:
    """Takes requests whose results are not marked, and their outputs. Tries some alone, and all in a batch: by default, with three threads, and unoptimized."""
    if not requests:
        return
    default = session(path, Level.ORT_ENABLE_ALL, 1)
    takes_batches = all(value.shape and not isinstance(value.shape[0], int) for value in default.get_inputs())
    alone = [[i] for i in range(len(requests))]
    together = [list(range(len(requests)))] if takes_batches else alone
    settings = {
        "one at a time": (default, alone[:: 1 + len(alone) // 50] if takes_batches else alone),
        "in a batch": (default, together * takes_batches),
        "with threads": (session(path, Level.ORT_ENABLE_ALL, 3), together),
        "unoptimized": (session(path, Level.ORT_DISABLE_ALL, 1), together),
    }
    for setting, (runner, batches) in settings.items():
        for batch in batches:
            feeds = {name: np.concatenate([requests[i][name] for i in batch]) for name in requests[0]}
            for name, theirs in zip(proved[0], runner.run(list(proved[0]), feeds), strict=True):
                ours = np.concatenate([proved[i][name].ravel() for i in batch])
                np.testing.assert_array_equal(_bits(ours), _bits(as_array(theirs)), f"{name}, {setting}")
