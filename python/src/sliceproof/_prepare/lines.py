"""Preparing a model whose requests vary in length, in floats, such as one that scores a claim's lines (docs/guides/lengths.md).

The plain graph has fixed shapes. So the model is written out at two odd lengths, and each file is then freed of its length. The two
files must come out the same, or else the model depends on the length in some other way. The second length is over the greatest, so that
its file has every position that a request may have. The importer checks the rest.
"""

import functools
import itertools
import json
import math
from collections.abc import Callable, Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper, numpy_helper

from .._ragged import ragged
from . import doubles, floats, ladder, large, made, ports, sweep
from .comparison import Kind, OfSpread, Trials, compare
from .exported import make_exact
from .graph import Array, Unsupported
from .preparation import Preparation
from .report import Report

KEY, AXIS = "sliceproof.lengths", "length"
_LEAST_WRITTEN = 100  # A length above this is unlike a model's other sizes.
_MAX_TRIED = 200
_ADVICE = "With max_length, a model in floats may do the same for each position, and then take their sum, mean, maximum or softmax"


def classes(max_length: int) -> list[int]:
    """Returns the classes of length: the greatest, up to five powers of two from 4 on, and up to two between the dearest of those."""
    powers = [1 << k for k in range(2, (max_length - 1).bit_length())][-5:]
    between = [length for power in powers if 96 <= (length := power * 3 // 2) < 0.9 * max_length][-2:]
    return sorted([*powers, *between, max_length])


def cast(name: str, values: Any, dtype: np.dtype[Any]) -> Array:
    """Gives samples their input's type. That may round a float, and must change no other value."""
    if dtype.kind not in "iub":
        return np.asarray(values, dtype)
    with np.errstate(invalid="ignore"):
        typed = (given := np.asarray(values)).astype(dtype)
    if (changed := given[typed != given]).size:
        raise ValueError(f"the model takes {dtype} for {name!r}, and a sample has {changed[0]}")
    return typed


def read_samples(model: onnx.ModelProto, samples: Any, max_length: int) -> tuple[list[dict[str, Array]], dict[str, int]]:
    """Returns each sample as a request, and the varying axis of the inputs that have one. A sample has no batch axis, and its length comes first."""
    claims, axes = {}, {}
    for value in ports.declared_inputs(model):
        if value.name not in samples:
            raise ValueError(f"samples lacks the model's input {value.name!r}: give it as {{{value.name!r}: rows}}, or as a column of that name")
        dims, dtype = [d.dim_value for d in value.type.tensor_type.shape.dim], helper.tensor_dtype_to_np_dtype(value.type.tensor_type.elem_type)
        rank = np.ndim(next(iter(samples[value.name])))
        if (batch := len(dims) - rank) not in (0, 1) and (rank, len(dims)) != (0, 2):
            raise ValueError(f"a sample of {value.name!r} has {rank} axes, and the model takes {[d or None for d in dims]}")
        if rank and not dims[batch]:
            axes[value.name], rows = batch, ragged(value.name, samples[value.name], functools.partial(cast, value.name, dtype=dtype))
        else:
            rows = cast(value.name, list(samples[value.name]), dtype)
        claims[value.name] = [np.reshape(row, (1,) * batch + np.shape(row)) for row in rows]
    if not axes:
        raise Unsupported("max_length is given, and no input has an open dimension after the batch: export it with a dynamic axis for the length")
    if len({len(rows) for rows in claims.values()}) > 1:
        raise ValueError("samples must have the same number of rows for each input")
    requests = [dict(zip(claims, request, strict=True)) for request in zip(*claims.values(), strict=True)]
    for row, request in enumerate(requests):
        if len(lengths := {request[name].shape[axis] for name, axis in axes.items()}) > 1 or max(lengths) > max_length:
            raise ValueError(f"in the sample {row}, the inputs {list(axes)} must have one length, of at most {max_length}, and have {sorted(lengths)}")
    return requests, axes


class _Freeing:
    """Rewrites a file in floats that was written for one length, so that it takes any."""

    def __init__(self, model: onnx.ModelProto, axes: Mapping[str, int], length: int) -> None:
        self.model, self.length = model, length
        self.constants = {t.name: t for t in model.graph.initializer}
        self.nodes: list[onnx.NodeProto] = []
        inferred = large.value_info(model)
        self.shapes = {value.name: [d.dim_value or 1 for d in value.type.tensor_type.shape.dim] for value in inferred}
        for value in model.graph.input:
            dims = value.type.tensor_type.shape.dim
            for axis, d in enumerate(dims):
                if axis == axes.get(value.name):
                    d.dim_param = AXIS
                elif not d.dim_value:
                    d.dim_value = 1
        first = next((x for x in model.graph.input if x.name in axes and x.type.tensor_type.elem_type != TensorProto.STRING), None)
        if first is None:
            raise Unsupported("some input that varies in length must have numbers")
        width = int(np.prod([d.dim_value or 1 for d in first.type.tensor_type.shape.dim]))
        values = first.name if first.type.tensor_type.elem_type == TensorProto.FLOAT else self.add("Cast", first.name, to=TensorProto.FLOAT)
        column = self.add("Identity", self.add("Slice", self.add("Reshape", values, np.array([-1, width])), np.array([0]), np.array([1]), np.array([1])))
        self.never = self.add("Less", column, column)  # which has a row for each position
        self.count = self.add("Reshape", self.add("ReduceSum", self.add("Where", self.never, np.float32(0), np.float32(1)), np.array([0])), np.array([1]))

    def add(self, op: str, *inputs: Any, **attributes: Any) -> str:
        name = f"prepared/length_{len(self.nodes)}"
        self.nodes.append(helper.make_node(op, [x if isinstance(x, str) else self.constant(np.asarray(x)) for x in inputs], [name], name, **attributes))
        return name

    def constant(self, value: Array) -> str:
        name = f"prepared/{value.dtype}{value.tolist()}"
        self.constants[name] = numpy_helper.from_array(value, name)
        return name

    def small(self, name: str) -> Array:
        """Returns a constant that may be a shape or a number, and otherwise no values."""
        t = self.constants.get(name)
        return numpy_helper.to_array(t) if t is not None and np.prod(t.dims) <= 16 else np.zeros(0)

    def reshape(self, x: str, shape: list[int]) -> str:
        return self.add("Reshape", x, np.array([-1 if size == self.length else size for size in shape]))

    def respell(self, node: onnx.NodeProto) -> None:
        """Writes two common nodes in the operators that may cross positions: a cut of the first position, and a weighted sum."""
        first = self.shapes.get(node.input[0], [])
        if node.op_type == "Slice":
            starts, ends, axes = (self.small(name).tolist() for name in node.input[1:4])
            if (starts, ends) == ([0], [1]) and first and first[axes[0]] == self.length:
                node.CopyFrom(helper.make_node("Gather", [node.input[0], self.constant(np.array([0]))], node.output, node.name, axis=axes[0]))
        elif node.op_type == "MatMul" and first[-1:] == [self.length] and (second := self.shapes.get(node.input[1])):
            products = self.add("Mul", self.reshape(node.input[0], [*first, 1]), self.reshape(node.input[1], [*second[:-2], 1, *second[-2:]]))
            sums, shape = self.add("ReduceSum", products, np.array([-2])), self.constant(np.array(self.shapes[node.output[0]]))
            node.CopyFrom(helper.make_node("Reshape", [sums, shape], node.output, node.name))

    def free(self, node: onnx.NodeProto) -> None:
        self.respell(node)
        shape = self.small(node.input[1]).tolist() if node.op_type in ("Reshape", "Expand") else []
        if self.length in shape and node.op_type == "Reshape":
            node.input[1] = self.constant(np.array([-1 if size == self.length else abs(size) for size in shape]))
        elif self.length in shape:
            spread = self.add("Reshape", self.never, np.array([-1 if size == self.length else 1 for size in shape]))
            node.input[0] = self.add("Where", spread, node.input[0], node.input[0])
            node.input[1] = self.constant(np.array([1 if size == self.length else size for size in shape]))
        for i, name in enumerate(node.input):
            if (x := self.small(name)).dtype == np.float32 and x.shape == () and x == self.length:  # as in a mean
                node.input[i] = self.count
        self.nodes.append(node)

    def freed(self) -> onnx.ModelProto:
        graph = self.model.graph
        for node in graph.node:
            self.free(node)
        needed = {value.name for value in graph.output} | {name for entry in self.model.metadata_props if entry.value[:1] == "{" for name in json.loads(entry.value)}
        nodes = []
        for node in reversed(self.nodes):
            if needed.intersection(node.output):
                needed.update(node.input)
                nodes.append(node)
        constants = [self.constants[name] for name in sorted(needed & self.constants.keys())]
        graph.CopyFrom(helper.make_graph(nodes[::-1], graph.name, graph.input, graph.output))
        return large.with_constants(self.model, constants)


def _written_lengths(taken: Collection[float], max_length: int) -> list[int]:
    """Returns two primes that are none of a model's sizes and constants, so that each stands only for the length."""

    def prime_over(least: int) -> int:
        return next(n for n in itertools.count(least + 1) if n not in taken and all(n % d for d in range(2, math.isqrt(n) + 1)))

    return [first := prime_over(_LEAST_WRITTEN), prime_over(max(first, max_length))]


def prepare(
    model: onnx.ModelProto, samples: Any, labels: ArrayLike | None, max_length: int, save: Callable[[onnx.ModelProto], Path], tolerance: float
) -> Report:
    """Saves the file. It raises Unsupported if that doesn't give the original's outputs, at the samples' lengths and at those of a ladder."""
    requests, axes = read_samples(model, samples, max_length)
    sizes = {size for t in model.graph.initializer for size in t.dims} | {size for x in requests[0].values() for size in x.shape[2:]}
    constants = made.constants_of(model)
    files, primes = [], _written_lengths({*sizes, *constants}, max_length)
    for length in primes:
        stretched = [ladder.at_length(request, axes, length) for request in (requests[0], requests[-1])]
        try:
            p = Preparation(model, {name: np.stack([request[name] for request in stretched]) for name in requests[0]}, floats.lower)
        except Unsupported as reason:
            raise Unsupported(str(reason).partition(". Otherwise")[0]) from None
        if any(length in t.shape for t in p.results):
            raise Unsupported("an output's length can't vary: end the model in a sum, a mean or a maximum over the positions")
        files.append(_Freeing(floats.written(p), axes, length).freed())
    if files[0] != files[1] or not p.original:
        raise Unsupported(f"it treats some positions unlike others, or computes on their number. {_ADVICE}")
    sweep.check(p.model, {x.value.name: (x.tensor, x.samples.dtype) for x in p.inputs}, axes, [*primes, *range(1, max_length + 1)])
    helper.set_model_props(files[0], {entry.key: entry.value for entry in files[0].metadata_props} | {KEY: json.dumps(classes(max_length))})

    rows = np.sort(np.random.default_rng(0).permutation(len(requests))[:_MAX_TRIED])
    tried, original = [requests[row] for row in rows], functools.partial(p.answer, functools.partial(p.original.run, None))
    groups = [Trials.of("samples", Kind.SAMPLES, tried, original), *made.odd(tried, constants, _MAX_TRIED // 2, original)]
    groups += ladder.trials(requests, axes, ladder.lengths(max_length, constants), original)
    try:
        make_exact(path := save(files[0]))
    except Unsupported as reason:
        raise Unsupported(f"{reason}. {_ADVICE}") from None
    known, shaken = None if labels is None else np.asarray(labels).reshape(-1)[rows], functools.partial(p.answer, doubles.shaken(p.model))
    verdict = compare(path, groups, [value.name for value in p.outputs], OfSpread(tolerance), labels=known, shaken=shaken)
    notes = [f"That is at the length {max_length}. A request is proved in the least of the classes {classes(max_length)} that holds it, or in a longer one."]
    return Report(verdict.outputs, None, 0, len(rows), notes, {}, int(verdict.marked.sum()), verdict.row_cost, verdict.differing)
