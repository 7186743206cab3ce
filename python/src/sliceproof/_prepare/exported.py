"""Preparing trees or a quantized model that sliceproof takes as it was exported. The new file is that model's exact form."""

import functools
import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike

from .. import _models, _program
from . import doubles, made, ports
from .comparison import Kind, OfSpread, Trials, compare
from .graph import Array, Unsupported
from .preparation import Rejected, Request, repeated
from .report import MAX_OF_ORIGINAL_SPREAD, Report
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
    requests = [{x.value.name: x.samples[row, ...] for x in inputs} for row in tried]
    path, names, copies = save(model), [value.name for value in model.graph.output], inputs[0].fixed_batch
    runtime = functools.cache(lambda: session(model, 1))

    def answer(run: Callable[[Request], Sequence[Any]], request: Request) -> list[Array]:
        outputs = [_values(model, y) for y in run(repeated(request, copies))]
        return [y[: y.size // copies] for y in outputs]

    original = functools.partial(answer, lambda feeds: runtime().run(None, feeds))
    groups, known = [Trials.of("samples", Kind.SAMPLES, requests, original)], None if labels is None else np.asarray(labels).reshape(-1)[tried]
    try:
        if _has_trees(model):
            groups += made.around(requests, model, _MAX_TRIED, True, original)
            verdict = compare(path, groups, names, OfSpread(tolerance), labels=known, shaken=functools.partial(answer, doubles.shaken(model)))
        else:  # A code that a last bit has moved spreads through a quantized model's later layers.
            verdict = compare(path, groups, names, OfSpread(max(tolerance, MAX_OF_ORIGINAL_SPREAD), np.inf, is_quantized=True), labels=known)
    except Rejected:
        return None
    make_exact(path)
    return _Report(verdict.outputs, None, 0, len(tried), saturated=int(verdict.marked.sum()), row_cost=verdict.row_cost, differing=verdict.differing)


def _values(model: onnx.ModelProto, output: Any) -> Array:
    """Flattens an output of ONNX Runtime. That sorts a ZipMap's keys, while sliceproof keeps the order of the node's labels."""
    if not isinstance(output, list):
        return np.asarray(output).ravel()
    lists = ([*(text.decode() for text in a.strings), *a.ints] for node in model.graph.node if node.op_type == "ZipMap" for a in node.attribute)
    labels = next(labels for labels in lists if set(labels) == output[0].keys())
    return np.array([output[0][label] for label in labels], np.float32)
