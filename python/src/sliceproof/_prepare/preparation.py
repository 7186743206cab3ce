"""A model and its samples: reading both, and running the original and the prepared file."""

import copy
import functools
import json
import os
import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import helper
from onnxruntime.capi.onnxruntime_pybind11_state import Fail, InvalidArgument  # type: ignore[import-untyped]

from .. import _program, _tensors
from . import batch, large, layout, ports
from .convert import REQUIRES, Plain, convert
from .graph import Array, Tensor, Unsupported
from .report import Accuracy, compare
from .writer import Program, session

# A pass takes a plain graph and the samples of its inputs, and returns the results and their guards.
Lowering = Callable[[Plain, Mapping[Tensor, Array]], tuple[list[Tensor], list[Tensor]]]
Request = Mapping[str, Array]  # a tensor for each input


@dataclass
class Result:
    """What a file makes of one request."""

    outputs: list[Array]
    is_marked: bool = False  # as saturated, for more than an unknown category
    has_unknown: bool = False  # category
    refusal: str = ""  # why the request has no outputs


@dataclass
class Proved:
    """What sliceproof would prove of some samples."""

    outputs: list[Array]
    marked: Array  # of each, whether its result is marked as saturated, for more than an unknown category
    row_cost: float  # in core-seconds


class Preparation:
    """A model's graph as a pass has lowered it, and the samples."""

    def __init__(self, model: onnx.ModelProto, samples: Mapping[str, ArrayLike], lower: Lowering, labels: ArrayLike | None = None) -> None:
        model = large.inlined(model)
        self.model, values = model, ports.declared_inputs(model)
        choices = [ports.read_input(value, samples) for value in values]
        self.inputs = [ways[0] for ways in choices]
        if not self.inputs:
            raise Unsupported("it has no input")
        self.outputs, self.rows = list(model.graph.output), len(self.inputs[0].samples)
        if self.rows < 2 or any(len(x.samples) != self.rows for x in self.inputs):
            raise ValueError("samples must have the same number of rows for each input, and at least two")
        self.labels = None if labels is None else np.asarray(labels).reshape(-1)
        if self.labels is not None and len(self.labels) != self.rows:
            raise ValueError(f"there are {len(self.labels)} labels for {self.rows} samples")
        load = functools.cache(lambda: _loaded(model))  # That is slow for a large model, which may be refused first.
        if any(len(ways) > 1 for ways in choices) and load():
            self.inputs = layout.choose(model, load(), choices)
        size = self.inputs[0].fixed_batch
        if any(x.fixed_batch != size for x in self.inputs):
            raise ValueError("the model's inputs don't agree on the size of a batch")
        wholes = [x.tensor if size == 1 else batch.of_size(x.tensor, size) for x in self.inputs]
        plain = convert(model, {x.value.name: (t, x.samples.dtype) for x, t in zip(self.inputs, wholes, strict=True)})
        ports.check_sizes(self.outputs, [t.size // size for t in plain.results])
        self.original, self.operators = load(), {node.op for node in plain.nodes}
        results, guards = lower(plain, {t: x.samples for x, t in zip(self.inputs, wholes, strict=True)})
        if size == 1:
            self.results, self.guards = results, guards
            # A module is exported for one request, and the new file can do the same for each row of a batch.
            is_export = any(entry.key == REQUIRES for entry in model.metadata_props)
            if is_export:
                self.inputs = [replace(x, batch_axis=0) for x in self.inputs]
            self.batch_axes = ports.batch_axes(None if is_export else self.original, self.inputs, results)
            return
        parts = batch.first_request(wholes, results + guards)
        for x, whole in zip(self.inputs, wholes, strict=True):
            x.tensor = parts[whole]
        self.results, self.guards = [parts[t] for t in results], [parts[t] for t in guards]
        self.batch_axes = [batch.batch_axis(t, parts[t]) for t in results]

    def on(self, requests: Sequence[Sequence[Array]]) -> "Preparation":
        """Returns the same with other samples."""
        other = copy.copy(self)
        other.inputs = [replace(x, samples=np.stack(rows)) for x, rows in zip(self.inputs, zip(*requests, strict=True), strict=True)]
        return other

    def feeds(self, row: int) -> dict[str, Array]:
        return {x.value.name: x.samples[row : row + 1].reshape(x.tensor.shape) for x in self.inputs}

    def answer(self, run: Callable[[Request], Sequence[Any]], request: Request, copies: int = 1) -> list[Array]:
        """Returns the outputs of a run in ONNX Runtime. A fixed batch is filled with copies of the request."""
        ys = map(ports.as_array, run(repeated(request, copies)), self.results)
        return [np.split(y, copies, axis)[0] if axis is not None else y for y, axis in zip(ys, self.batch_axes, strict=True)]

    def run(self, runner: Any, rows: Array, copies: int = 1) -> list[Array]:
        answers = (self.answer(functools.partial(runner.run, None), self.feeds(row), copies) for row in rows)
        return [np.stack(values) for values in zip(*answers, strict=True)]

    def of_original(self, rows: Array) -> list[Array]:
        try:
            return self.run(self.original, rows, self.inputs[0].fixed_batch)
        except (Fail, InvalidArgument) as error:
            raise ValueError(f"ONNX Runtime refuses a sample: {error}") from None

    @functools.cached_property
    def _reading(self) -> Program:
        return Program([t.source if t.op == "ZipMap" else t for t in self.results], [x.tensor for x in self.inputs])

    def of_graph(self, rows: Array) -> list[Array]:
        """Returns the outputs of prepare's own reading of the model."""
        outputs = zip(*(self._reading.run({x.tensor: x.samples[row : row + 1] for x in self.inputs}) for row in rows), strict=True)
        kinds = [value.type.tensor_type.elem_type or onnx.TensorProto.FLOAT for value in self.outputs]
        return [np.concatenate(y).astype(helper.tensor_dtype_to_np_dtype(kind)) for y, kind in zip(outputs, kinds, strict=True)]

    def broken(self, rows: Array) -> list[Tensor]:
        """Lists the guards that some samples break."""
        return [guard for guard, row in zip(self.guards, self.breaks(self.guards, rows), strict=True) if row.any()] if self.guards else []

    def breaks(self, guards: Sequence[Tensor], rows: Array) -> Array:
        """Says of each guard which of some samples break it."""
        program, found = Program(guards, [x.tensor for x in self.inputs]), []
        for some in np.array_split(rows, -(-len(rows) // 32)):
            found.append([(check != 1).reshape(len(some), -1).any(1) for check in program.run({x.tensor: x.samples[some] for x in self.inputs})])
        return np.concatenate(found, 1)

    def refuse_missing(self, rows: Array, outputs: list[Array]) -> None:
        """Refuses a sample whose NaN reaches an output, since no error can be measured against that."""
        for y in (y for y in outputs if y.dtype.kind == "f"):
            for row in rows[np.isnan(y).reshape(len(rows), -1).any(axis=1)]:
                for x in self.inputs:
                    if x.samples.dtype.kind == "f" and np.isnan(x.samples[row]).any():
                        place = f"{x.value.name}[{row}, {np.isnan(x.samples[row]).argmax()}]"
                        raise ValueError(f"the sample {place} is NaN, and the model does not impute it")

    def accuracies(self, expected: list[Array], outputs: list[Array], rows: Array) -> dict[str, Accuracy]:
        labels = None if self.labels is None else self.labels[rows]
        return {value.name: compare(x, y.reshape(x.shape), labels) for value, x, y in zip(self.outputs, expected, outputs, strict=True)}

    def proved(self, path: Path, rows: Array) -> Proved:
        return run_file(path, {f"sample-{row}": self.feeds(row) for row in rows}, [value.name for value in self.outputs])


def repeated(request: Request, copies: int) -> dict[str, Array]:
    return {name: np.repeat(x, copies, 0) if copies > 1 else x for name, x in request.items()}


def run_each(path: Path, requests: Iterable[Request], names: Sequence[str]) -> tuple[list[Result], float]:
    """Returns each request's outputs of some names, and a row's cost."""
    with tempfile.TemporaryDirectory() as folder:
        lines = Path(folder, "requests.jsonl")
        lines.write_text("".join(json.dumps({"inputs": _tensors.to_tensors(dict(request))}) + "\n" for request in requests))
        answer = _program.run(["model", "run", str(path), "--requests", str(lines), "--list-refusals"], {})
    if "error" in answer:
        reason = answer["error"].removeprefix(f"{path}: ").removeprefix(f"{folder}{os.sep}")
        raise Rejected(f"sliceproof refuses the prepared file: {reason}")

    def read(result: Mapping[str, Any]) -> Result:
        if "refusal" in result:
            return Result([], refusal=result["refusal"])
        outputs, unknown = _tensors.from_tensors(result["outputs"]), [bool(value.get("unknown")) for value in result.get("saturated", [])]
        return Result([outputs[name] for name in names], not all(unknown), any(unknown))

    return list(map(read, answer["results"])), answer["row_core_seconds"]


def run_file(path: Path, requests: Mapping[str, dict[str, Array]], names: Sequence[str]) -> Proved:
    """Is run_each for requests that the file must take, which are given by their names."""
    results, row_cost = run_each(path, requests.values(), names)
    for name, result in zip(requests, results, strict=True):
        if result.refusal:
            raise Rejected(f"the new file refuses {name}: {result.refusal}")
    outputs = [np.stack(y) for y in zip(*(result.outputs for result in results), strict=True)]
    return Proved(outputs, np.array([result.is_marked for result in results]), row_cost)


class Rejected(Unsupported):
    """The importer refuses a prepared file."""


def _loaded(model: onnx.ModelProto) -> Any:
    try:
        # The order in which ONNX Runtime adds leaves depends on its threads.
        return session(model, int(any(node.op_type.startswith("TreeEnsemble") for node in model.graph.node)))
    except Exception:  # noqa: BLE001 ONNX Runtime's errors have no other class in common. It lacks tf2onnx's Erfc, for one.
        return None
