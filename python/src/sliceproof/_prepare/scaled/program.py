"""Writing the integer program. internal/ml/importer/scaled says what each operator computes, and proves every range again."""

import hashlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
import onnx
from onnx import helper, numpy_helper

from .. import large
from ..graph import Array, Shape, Unsupported

DOMAIN = "sliceproof.scaled"
NORM = 32000  # bounds the norm of a token that has been fitted
NORMALIZED = NORM - 256  # the norm of one that has been normalized
WIDE = 2**30 - 2**24  # bounds every value
AIM = 1.03e9  # what sums are scaled to, which leaves room for roundings
MAX_SHIFT = 14
MAX_RUN_LOG = 16


def middles(finest: int, digits: int) -> Array:
    """Lists the middle of each run of a curve's arguments, as model.Grid cuts them."""
    logs = np.repeat(np.arange(finest, MAX_RUN_LOG + 1), 1 << (digits - 1))
    logs = np.concatenate([logs[: 1 << (digits - 1)], logs, np.full(WIDE >> MAX_RUN_LOG, MAX_RUN_LOG)])
    lengths = 2.0**logs
    starts = np.cumsum(lengths) - lengths
    upwards = (starts + (lengths - 1) / 2)[starts <= WIDE]
    return np.concatenate([-1 - upwards[::-1], upwards])


@dataclass(frozen=True)
class Node:
    """A tensor of integers, and the range that the importer will find at most."""

    name: str
    shape: Shape
    lo: int
    hi: int

    @property
    def size(self) -> int:
        return max(-self.lo, self.hi)

    @property
    def token(self) -> str:
        """The letter of the last axis. A pooled value is a single token."""
        return "z" if self.shape[-1] == 1 else "T"

    @property
    def letters(self) -> str:
        return "abcd"[: len(self.shape) - 1] + self.token


@dataclass(frozen=True)
class Step:
    """What becomes one node of the file."""

    op: str
    inputs: list[str]
    outputs: list[str]
    attributes: dict[str, Any]


Factor: TypeAlias = tuple[Node, str]
Term: TypeAlias = tuple[Any, ...]  # a coefficient, and up to two factors


class Program:
    """The steps and constants so far. The letters T and K name axes of tokens."""

    def __init__(self, tokens: int, varies: bool) -> None:
        self.tokens, self.varies = tokens, varies
        self.steps: list[Step] = []
        self.axes: dict[str, str] = {}  # the letters of each step's results
        self.picks: dict[str, str] = {}  # by each Sum that picks a token: its weights, which are 1 at that token
        self.constants: dict[str, Array] = {}
        self._made: dict[str, list[str]] = {}  # so that nothing is computed twice

    def constant(self, values: Any) -> Node:
        values = np.rint(values)
        lo, hi = float(values.min()), float(values.max())
        if not -WIDE <= lo <= hi <= WIDE:
            raise Unsupported("a constant is not finite, or is too great for its scale")
        values = np.ascontiguousarray(values, np.int16 if -(2**15) <= lo and hi < 2**15 else np.int32)
        name = "scaled/" + hashlib.sha256(f"{values.dtype}{values.shape}".encode() + values.tobytes()).hexdigest()[:24]
        self.constants[name] = values
        return Node(name, values.shape, int(lo), int(hi))

    def emit(self, op: str, inputs: Sequence[str], outputs: int = 1, **attributes: Any) -> list[str]:
        key = repr((op, inputs, attributes))
        if key not in self._made:
            self._made[key] = names = [f"scaled/{op}_{len(self.steps)}" + "_exponent" * i for i in range(outputs)]
            self.steps.append(Step(op, list(inputs), names, attributes))
        return self._made[key]

    def node(self, op: str, inputs: Sequence[Node], shape: Shape, lo: int, hi: int, **attributes: Any) -> Node:
        y = Node(self.emit(op, [x.name for x in inputs], **attributes)[0], shape, lo, hi)
        has_keys = len(shape) > 1 and op != "Max" and any(self.axes.get(x.name, "")[-2:-1] == "K" for x in inputs)
        self.axes[y.name] = attributes["equation"].split("->")[1] if op == "Sum" else y.letters[:-2] + "K" + y.token if has_keys else y.letters
        return y

    def sum(self, result: str, bounds: float | tuple[int, int], *terms: Term) -> Node:
        """bounds is a range, or the size of the greatest value."""
        terms = tuple(term for term in terms if term[0] or len(term) > 1)
        missing = set(result) & set("TK") - {letter for term in terms for _, letters in term[1:] for letter in letters}
        if not self.varies:  # Only a factor can say how long such an axis is.
            terms += tuple((0, (self.constant(np.zeros(self.tokens)), letter)) for letter in sorted(missing))
        factors = [factor for term in terms for factor in term[1:]]
        lengths = {"T": self.tokens, "K": self.tokens} | {letter: n for x, letters in factors for letter, n in zip(letters, x.shape, strict=True)}
        equation = "+".join(",".join(letters for _, letters in term[1:]) for term in terms) + "->" + result
        lo, hi = bounds if isinstance(bounds, tuple) else (-int(bounds) - 1, int(bounds) + 1)
        shape, coefficients = tuple(lengths.get(letter, 1) for letter in result), [int(term[0]) for term in terms]
        return self.node("Sum", [x for x, _ in factors], shape, lo, hi, equation=equation, coefficients=coefficients)

    def rounded(self, result: str, by: int, size: float, *terms: Term) -> Node:
        """Divides a sum of at most some size, to the nearest integer."""
        return self.divide(self.sum(result, size + by // 2, *terms, (by // 2,)), by)

    def divide(self, x: Node, by: int) -> Node:
        return self.node("Divide", [x], x.shape, x.lo // by, x.hi // by, by=by)

    def gather(self, table: Any, index: Node) -> Node:
        values = self.constant(table)
        return self.node("Gather", [values, index], values.shape[:-1] + index.shape, values.lo, values.hi)

    def curve(self, x: Node, finest: int, digits: int, values: Array) -> Node:
        """The last axis of values has an integer for each of the middles."""
        table, first = self.constant(values), -values.shape[-1] // 2
        return self.node("Curve", [x, table], table.shape[:-1] + x.shape, table.lo, table.hi, finest=finest, digits=digits, first=first)

    def fit(self, x: Node) -> tuple[Node, Node]:
        """Returns m and e, where x is about m·2^(e + 1)."""
        m, e = self.emit("Fit", [x.name], 2)
        self.axes |= {m: x.letters, e: x.token}
        return Node(m, x.shape, -NORM, NORM), Node(e, x.shape[-1:], 0, MAX_SHIFT + 1)

    def marked(self, x: Node, ones: Node) -> Node:
        """Returns x, whose use now marks the result if ones has a 1."""
        return self.node("Mark", [x, ones], x.shape, x.lo, x.hi)

    def needed(self, outputs: Mapping[str, tuple[Node, int, str]]) -> list[Step]:
        """Lists the steps of some outputs. Each has its integers, the exponent of their unit, and what the card does last."""
        names, steps = set[str](), []
        writes = [Step("Write", [x.name], [name], {"exponent": exponent, "then": then}) for name, (x, exponent, then) in outputs.items()]
        for step in reversed(self.steps + writes):
            if step.op == "Write" or names.intersection(step.outputs):
                names.update(step.inputs)
                steps.append(step)
        return steps[::-1]

    def model(self, steps: Sequence[Step], inputs: Sequence[onnx.ValueInfoProto], outputs: Sequence[onnx.ValueInfoProto]) -> onnx.ModelProto:
        needed, nodes = {name for step in steps for name in step.inputs}, []
        for step in steps:
            lowered = {"equation": step.attributes["equation"].lower()} if step.op == "Sum" and not self.varies else {}  # No axis varies.
            nodes.append(helper.make_node(step.op, step.inputs, step.outputs, domain=DOMAIN, **step.attributes | lowered))
        graph = helper.make_graph(nodes, "scaled", inputs, outputs)
        opsets = [helper.make_opsetid("", 18), helper.make_opsetid(DOMAIN, 1)]
        model = helper.make_model(graph, opset_imports=opsets, ir_version=10, producer_name="sliceproof.prepare")
        return large.with_constants(model, (numpy_helper.from_array(values, name) for name, values in self.constants.items() if name in needed))
