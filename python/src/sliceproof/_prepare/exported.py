"""Preparing trees or a quantized model that sliceproof takes as it was exported. The new file is that model's exact form."""

import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike

from .. import _models, _program
from . import ports
from .graph import Array, Unsupported
from .preparation import Rejected, run_file
from .report import MAX_OF_ORIGINAL_SPREAD, Report, compare, misses
from .writer import session

_MAX_TRIED = 2000


class _Report(Report):
    def __str__(self) -> str:
        _, figures = super().__str__().split("\n", 1)
        return f"The model is as it was exported, in its exact form. Against ONNX Runtime's run of the original, on {self.held_out} samples:\n{figures}"


def _has_trees(model: onnx.ModelProto) -> bool:
    return any(node.op_type.startswith("TreeEnsemble") for node in model.graph.node)


def _is_quantized(model: onnx.ModelProto) -> bool:
    return any("uantize" in node.op_type or node.op_type.startswith("QLinear") for node in model.graph.node)


def make_exact(path: Path) -> None:
    try:
        _models.exact(path, path)
    except _program.Refused as reason:
        raise Unsupported(str(reason).removeprefix(f"{os.path.abspath(path)}: ")) from None


def prepare(
    model: onnx.ModelProto, samples: Mapping[str, ArrayLike], labels: ArrayLike | None, save: Callable[[onnx.ModelProto], Path], tolerance: float
) -> Report | None:
    """Saves the exact form, or returns None if sliceproof doesn't take the model as it is."""
    if not _has_trees(model) and not _is_quantized(model):
        return None
    inputs = [ports.read_input(value, samples)[0] for value in ports.declared_inputs(model)]
    tried = np.sort(np.random.default_rng(0).permutation(min(len(x.samples) for x in inputs))[:_MAX_TRIED])
    requests = {f"sample-{row}": {x.value.name: x.samples[row, ...] for x in inputs} for row in tried}
    path, names = save(model), [value.name for value in model.graph.output]
    try:
        proved = run_file(path, requests, names)
    except Rejected:
        return None

    original, copies = session(model, 1), inputs[0].fixed_batch
    runs = [original.run(None, {name: np.repeat(x, copies, 0) if copies > 1 else x for name, x in request.items()}) for request in requests.values()]
    known = None if labels is None else np.asarray(labels).reshape(-1)[tried]
    measured = {}
    for name, ours, theirs in zip(names, proved.outputs, zip(*runs, strict=True), strict=True):
        expected = np.stack([_values(model, y)[: ours[0].size] for y in theirs])
        measured[name] = compare(expected.reshape(ours.shape), ours, known)
    # A code that a last bit has moved spreads through a quantized model's later layers.
    if missed := misses(measured, tolerance if _has_trees(model) else max(tolerance, MAX_OF_ORIGINAL_SPREAD)):
        raise Unsupported(f"last bits decide its outputs. {'; '.join(missed)}. A greater tolerance= writes the file anyway")
    make_exact(path)
    return _Report(measured, None, 0, len(tried), saturated=int(proved.marked.sum()), row_cost=proved.row_cost)


def _values(model: onnx.ModelProto, output: Any) -> Array:
    """Flattens an output of ONNX Runtime. That sorts a ZipMap's keys, while sliceproof keeps the order of the node's labels."""
    if not isinstance(output, list):
        return np.asarray(output).ravel()
    lists = ([*(text.decode() for text in a.strings), *a.ints] for node in model.graph.node if node.op_type == "ZipMap" for a in node.attribute)
    labels = next(labels for labels in lists if set(labels) == output[0].keys())
    return np.array([output[0][label] for label in labels], np.float32)
