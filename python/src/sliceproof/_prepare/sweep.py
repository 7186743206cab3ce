"""Showing that a model does the same at every length.

prepare converts a model at one length, and whatever the model computes from that length becomes a constant. A model that adds 1 to
the score of a claim of 37 lines would so lose that rule, and no sample need show it. So the conversion is repeated at each length,
without any request. Only three things may change with the length:

  - A shape. Each of its dimensions is fixed, or is a multiple of the length or of its square, or is the length plus a constant.
  - A constant that meets the request, such as positions or a causal mask. It is the leading corner of the longest one.
  - A number that is the length itself, or a place that is counted from the end of the positions.
"""

import copy
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import onnx
from onnx import helper, numpy_helper

from .convert import OMITTED, Converter, Scope, Stopped, in_order, name_of, reads, requirements
from .graph import Array, Tensor, Unsupported
from .node import Node

_SHAPES = {("Reshape", 1), ("Expand", 1), ("Tile", 1), ("Split", 1), ("Slice", 2), ("CastLike", 1)}  # inputs that show in the result's shape alone
_MEANS = {"ReduceMean", "GlobalAveragePool"}
_SMALL = 16  # values of a constant that may be a shape
_NOISE = 1e-6  # A kernel may round the last few elements of an array in another way.
ADVICE = "A model may take a mean over the positions, but may not otherwise compute with their number, or branch on it"


@dataclass
class Findings:
    """What the graph of one length doesn't say. A node goes by its name."""

    counting: set[str] = field(default_factory=set)  # the nodes that take the length as a number, as a mean does
    from_the_end: dict[tuple[str, int], bool] = field(default_factory=dict)  # by a node, and a position that it takes at the greatest length
    tables: set[tuple[str, int]] = field(default_factory=set)  # each node that looks up a table with a row for each position, and the greatest length


@dataclass
class _Step:
    """A node that the length reaches."""

    proto: onnx.NodeProto
    kind: bytes  # the node without its names
    inputs: list[str]
    outputs: list[str]
    picks: list[Tensor]
    choices: dict[Hashable, int] = field(default_factory=dict)  # which of several rules a thing has followed so far


def _key(x: Any, is_folded: bool) -> Hashable:
    """Is equal for two inputs with which a node gives results that the sweep can't tell apart."""
    if isinstance(x, Tensor):
        return x.shape, x.integer, x.strings
    if isinstance(x, np.ndarray) and x.size <= _SMALL:
        return x.shape, x.tobytes()
    return x.shape if isinstance(x, np.ndarray) and not is_folded else id(x)


def _picks(results: Sequence[Any], first: int) -> list[Tensor]:
    """Lists the tensors of one node that take a single place, or look up a table. Their numbers are over the first."""
    pending, found = [x for x, _ in results], set()
    while pending:
        if isinstance(t := pending.pop(), Tensor) and t.number > first and t not in found:
            found.add(t)
            pending += t.tensors
    return sorted((t for t in found if t.op == "Embed" or t.op == "Take" and len(t.attributes["indices"]) == 1), key=lambda t: t.number)


def _dimensions(x: Any) -> list[int]:
    return [d for part in x for d in (-1, *_dimensions(part))] if isinstance(x, list) else list(getattr(x, "shape", ()))


def _is_corner(x: Array, longest: Array) -> bool:
    corner = longest[tuple(map(slice, x.shape))]
    if np.array_equal(x, corner):
        return True
    return x.dtype.kind == "f" and np.allclose(x, corner, _NOISE, _NOISE * min(1, np.abs(corner).max()), equal_nan=True)


class _Sweep:
    def __init__(self, model: onnx.ModelProto, inputs: Scope, axes: Mapping[str, int], greatest: int) -> None:
        self.converter, self.axes, self.greatest = Converter(model), axes, greatest
        self.longest, self.steps, self.reached = self._resized(dict(inputs) | {"": OMITTED}, greatest), list[_Step](), set(axes)
        self.findings = Findings()
        self._trace(model.graph, requirements(model))

    def _resized(self, scope: Scope, n: int) -> Scope:
        resized = dict(scope)
        for name, axis in self.axes.items():
            x, dtype = scope[name]
            resized[name] = (y := copy.copy(x)), dtype
            y.shape, y.size = (*x.shape[:axis], n, *x.shape[axis + 1 :]), x.size // x.shape[axis] * n
        return resized

    def _trace(self, graph: onnx.GraphProto, more: Iterable[str] = ()) -> None:
        """Converts a graph at the greatest length, and lists its steps. An If becomes a check of its condition, and its branch."""
        for constant in graph.initializer:
            value = numpy_helper.to_array(constant)
            self.longest.setdefault(constant.name, (value, value.dtype))
        for proto in in_order(graph.node, [*(output.name for output in graph.output), *more]):
            if proto.op_type == "If":
                self._note(proto, [], [])
                branch = self._node(proto, self.longest).get("then_branch" if self.longest[proto.input[0]][0].all() else "else_branch")
                self._trace(branch)
                for x, y in zip(branch.output, proto.output, strict=True):
                    self._convert(helper.make_node("Identity", [x.name], [y], proto.name))
            else:
                self._convert(proto)

    def _convert(self, proto: onnx.NodeProto) -> None:
        results, picks = self._results(proto, self.longest)
        names = [name or f"{proto.output[0]}/{i}" for i, name in enumerate(proto.output[: len(results)])]
        self.longest.update(zip(names, results, strict=False))
        self._note(proto, names, picks)

    def _results(self, proto: onnx.NodeProto, scope: Scope) -> tuple[list[Any], list[Tensor]]:
        first = Tensor("Unknown", [], ()).number
        results = self.converter.node(self._node(proto, scope), scope)
        return results, _picks(results, first)

    def _node(self, proto: onnx.NodeProto, scope: Scope) -> Node:
        return Node(proto, [scope[name] for name in proto.input], self.converter.runtime)

    def _note(self, proto: onnx.NodeProto, outputs: list[str], picks: list[Tensor]) -> None:
        if self.reached.intersection(proto.input if proto.op_type == "If" else reads(proto)):
            if proto.op_type in ("Loop", "Scan"):
                raise Unsupported(f"{name_of(proto)} is a loop that reads the positions, which max_length doesn't allow")
            kind = onnx.NodeProto(op_type=proto.op_type, domain=proto.domain, attribute=proto.attribute, output=[""] * len(outputs))
            self.steps.append(_Step(proto, kind.SerializeToString(), list(proto.input), outputs, picks))
            self.reached.update(outputs)

    def at(self, n: int) -> bool:
        """Returns false if the model has no answer at a length. Like nodes of different layers are converted once."""
        scope, known = self._resized(self.longest, n), dict[Hashable, tuple[list[Any], list[Tensor]]]()
        self.converter.plain.nodes.clear()
        for step in self.steps:
            given = [scope[name] for name in step.inputs]
            is_folded = all(x is None or isinstance(x, np.ndarray) for x, _ in given)
            if step.proto.op_type == "If":
                self._require(given[0][0].all() == self.longest[step.inputs[0]][0].all(), step, n)
                continue
            key = step.kind, *((_key(x, is_folded), dtype) for x, dtype in given)
            if key not in known:
                try:
                    known[key] = self._results(step.proto, scope)
                except (Unsupported, Stopped, ValueError, IndexError):
                    return False
            for name, result in zip(step.outputs, known[key][0], strict=False):
                if type(result[0]) is not type(self.longest[name][0]):  # It is empty.
                    return False
                scope[name] = result
                if not isinstance(result[0], np.ndarray):
                    self._check_shape(step, name, n, result[0])
            if not is_folded:
                self._check_constants(step, n, scope)
                self._check_picks(step, n, known[key][1])
        return True

    def _require(self, holds: Any, step: _Step, n: int) -> None:
        if not holds:
            raise Unsupported(f"{name_of(step.proto)} does something else at the length {n} than at {self.greatest}. {ADVICE}")

    def _follows(self, step: _Step, what: Hashable, n: int, holds: Sequence[bool]) -> int:
        """Holds a thing to one of several rules at all lengths, and returns which."""
        if what not in step.choices and any(holds):
            step.choices[what] = holds.index(True)
        self._require(holds[step.choices.get(what, 0)], step, n)
        return step.choices[what]

    def _check_shape(self, step: _Step, name: str, n: int, x: Any) -> None:
        own, longest = _dimensions(x), _dimensions(self.longest[name][0])
        self._require(len(own) == len(longest), step, n)
        for axis, (d, top) in enumerate(zip(own, longest, strict=True)):
            self._follows(step, (name, axis), n, [d == top, d * self.greatest == top * n, d * self.greatest**2 == top * n**2, d - n == top - self.greatest])

    def _check_constants(self, step: _Step, n: int, scope: Scope) -> None:
        op = step.proto.op_type
        if op in _MEANS and len({each[step.inputs[0]][0].size // each[step.outputs[0]][0].size for each in (scope, self.longest)}) > 1:
            self.findings.counting.add(name_of(step.proto))
        for i, name in enumerate(step.inputs):
            if name in self.reached and isinstance(x := scope[name][0], np.ndarray) and (op, i) not in _SHAPES:
                longest = self.longest[name][0]
                self._check_shape(step, name, n, x)
                is_place = op in ("Gather", "Slice") and i == 1
                moves = self._is_from_the_end(step, n, scope) if is_place else bool((x == n).all() and (longest == self.greatest).all())
                if self._follows(step, i, n, [_is_corner(x, longest), moves]) and not is_place:
                    self.findings.counting.add(name_of(step.proto))

    def _check_picks(self, step: _Step, n: int, picks: list[Tensor]) -> None:
        if [t.op for t in picks] != [t.op for t in step.picks]:  # Of a single position, nothing is taken.
            return
        for i, pair in enumerate(zip(picks, step.picks, strict=True)):
            own, longest = (len(np.asarray(t.args[1])) if t.op == "Embed" else t.source.shape[t.attributes["axis"]] for t in pair)
            if own != longest and pair[0].op == "Embed":
                self._require((own, longest) == (n, self.greatest), step, n)
                self.findings.tables.add((name_of(step.proto), longest))
            elif own != longest:
                place, last = (int(t.attributes["indices"][0]) for t in pair)
                rule = self._follows(step, ("pick", i), n, [place == last, place - own == last - longest])
                self.findings.from_the_end[name_of(step.proto), last] = rule == 1

    def _is_from_the_end(self, step: _Step, n: int, scope: Scope) -> bool:
        """Whether a Gather or a Slice has one place, which keeps its distance from the end of an axis of positions."""
        node = self._node(step.proto, scope)
        axis = np.ravel(node.get("axis", 0) if node.op == "Gather" else node.input(3, [0]))
        place, longest = node.inputs[1], self.longest[step.inputs[1]][0]
        return bool(place.size == 1 and node.x.shape[axis[0]] == n and place - n == longest - self.greatest)


def check(model: onnx.ModelProto, inputs: Scope, axes: Mapping[str, int], lengths: Sequence[int]) -> Findings:
    """Raises Unsupported if the model does something else at some length. axes are those of the inputs' positions.

    The lengths must have those at which the model was converted. A model may have no answer below some length, as if it picks the second token."""
    sweep, refused = _Sweep(model, inputs, axes, max(lengths)), None
    for n in sorted(set(lengths) - {sweep.greatest}, reverse=True):
        if not sweep.at(n):
            refused = n
        elif refused:
            raise Unsupported(f"it takes the length {n}, and not {refused}. {ADVICE}")
    return sweep.findings
