"""What a fitted model's steps make of a request's columns, and the ONNX graph that computes it.

A feature is kept as a function of one column for as long as it can be. That function is the step's own transform, so
forest.py can move a split's threshold back through it exactly, and an encoder becomes a table of what it answered.
"""

from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from ..._frames import _is_missing
from ..graph import Array, Unsupported
from ..writer import ML, Writer, integers

OPSETS = {"": 21, ML: 4}
Function = Callable[[Array], Array]
#: One ONNX operator, with its second operand if it has one. "Fill" replaces NaN, and "Swap" its first number by its second.
Step = tuple[str, tuple[float, ...]]
UNNAMED = -1  # the reason of a column that no reason names


class NeedsFloats(Exception):
    """The model has a part that the importer of trees doesn't take."""


@dataclass(eq=False)
class Source:
    """One column of an input, or of a tensor that the graph has computed."""

    tensor: str
    index: int
    width: int  # of the tensor
    dtype: Any  # float32, float64, or object for strings
    given: Any = None  # the column of all samples
    gap: Any = np.nan  # or None, if an encoder was fitted with that
    other_gap: str | None = None  # the string for NaN or None, whichever is not the gap, if an encoder tells them apart
    knows_unseen: bool = True  # whether the model's own answer to an unseen category means anything
    edges: list[Array] = field(default_factory=list)  # the values at which some split changes sides
    keys: list[Any] = field(default_factory=list)  # the categories that some step knows
    reason: int = UNNAMED  # of an input's column: its place among the graph's reasons


@dataclass(frozen=True, eq=False)
class Number:
    """A function of a source. Before an encoder it may be a string."""

    source: Source
    function: Function = lambda x: x
    steps: tuple[Step, ...] | None = ()  # the function in ONNX, or None if only trees can take it

    def through(self, function: Function, steps: Sequence[Step] | None) -> "Number":
        both = None if steps is None or self.steps is None else (*self.steps, *steps)
        return replace(self, function=lambda x: function(self.function(x)), steps=both)


@dataclass(frozen=True, eq=False)
class Coded:
    """A function of a category. code is a tensor of one column, which is the place in the table."""

    code: str
    table: Array

    def through(self, function: Function, steps: Sequence[Step] | None) -> "Coded":
        return replace(self, table=function(self.table))


Feature = Number | Coded


@dataclass
class Matrix:
    """What one step hands to the next."""

    features: list[Feature]
    sample: Any  # what the step really gave for some samples. It shows the types, the names and whether it is sparse


@dataclass(frozen=True)
class Scores:
    tensor: str
    width: int
    shares: tuple[str, ...] = ()  # if reasons were asked for: for each raw score behind these, a tensor with a column for each reason


def is_gap(value: Any) -> bool:
    return value is None or isinstance(value, (float, np.floating)) and bool(np.isnan(value))


#: The string that clients send for a gap: MissingText of package receipt.
GAP_TEXT = "sliceproof:missing"


def element_type(dtype: Any) -> int:
    return int(helper.np_dtype_to_tensor_dtype(np.dtype(dtype)))


class Graph(Writer):
    """With trees_only, it is for the importer of trees, which adds leaves exactly and continues in doubles."""

    def __init__(self, trees_only: bool, reasons: Sequence[str] = ()) -> None:
        super().__init__()
        self.reasons = list(reasons)  # their names
        self.behind: dict[str, frozenset[int]] = {}  # for each computed tensor, the reasons of the columns that it is made of
        self.trees_only, self.real = trees_only, np.float64 if trees_only else np.float32
        self.read_as: dict[str, set[Any]] = defaultdict(set)  # the types that each tensor is read in
        self.given: set[str] = set()  # the tensors that some trees were given, even if no split tests them
        self.checks: list[str] = []  # tensors that may refuse a request. The next trees are given them, so that they are computed
        self.scores: set[str] = set()  # the tensors that a stack's last model is given
        self.doubts: set[str] = set()  # what could explain a difference from the model's own predict
        self.notes: set[str] = set()  # for the report
        self.rounding = 0.0  # the share of a prediction by which the library's own float32 sum may be off

    def leave_trees(self) -> None:
        if self.trees_only:
            raise NeedsFloats

    def node(self, op: str, *inputs: str | Array, domain: str = "", **attributes: Any) -> str:
        y = super().node(op, *inputs, domain=domain, **attributes)
        self.behind[y] = frozenset().union(*(self.behind.get(x, ()) for x in inputs if isinstance(x, str)))
        return y

    def reasons_behind(self, feature: Feature) -> frozenset[int]:
        if isinstance(feature, Coded):
            return self.behind[feature.code]
        return self.behind[feature.source.tensor] if feature.source.given is None else frozenset([feature.source.reason])

    def refuse_reasons(self, cause: str) -> None:
        if self.reasons:
            raise Unsupported(f"it can't have reasons=, since {cause}")

    def cast(self, x: str, dtype: Any) -> str:
        return self.node("Cast", x, to=element_type(dtype))

    def apply(self, op: str, *operands: Any) -> str:
        """Computes on scores. Operands that are no tensors become constants."""
        return self.node(op, *(x if isinstance(x, str) else np.asarray(x, self.real) for x in operands))

    def join(self, parts: Sequence[str]) -> str:
        return self.node("Concat", *parts, axis=1) if len(parts) > 1 else parts[0]

    def pick(self, x: str, places: Sequence[int], width: int) -> str:
        return x if list(places) == list(range(width)) else self.node("Gather", x, integers(*places), axis=1)

    def block(self, sources: Sequence[Source], dtype: Any) -> str:
        """Returns some sources side by side."""
        runs: list[list[Source]] = []
        for source in sources:
            if (source.dtype is object) != (dtype is object):
                raise Unsupported(f"the column {source.tensor!r} has strings, and a step takes it for numbers")
            self.read_as[source.tensor].add(np.float32 if source.dtype is np.float32 else dtype)
            if not runs or runs[-1][0].tensor != source.tensor:
                runs.append([])
            runs[-1].append(source)
        parts = [self.pick(run[0].tensor, [source.index for source in run], run[0].width) for run in runs]
        x = self.join(parts if dtype is object else [self.cast(part, dtype) for part in parts])
        self.behind[x] = frozenset().union(*(self.reasons_behind(Number(source)) for source in sources))
        return x

    def computed(self, x: str, width: int, dtype: Any) -> list[Feature]:
        return [Number(Source(x, i, width, dtype)) for i in range(width)]

    def numbers(self, features: Sequence[Number], dtype: Any) -> str:
        """Computes features that have the same kinds of steps."""
        if features[0].steps is None:
            raise Unsupported(f"a step on the column {features[0].source.tensor!r} can be proved only before trees, and only if it keeps the values' order")
        rounds = all(op in ("Fill", "Missing") for op, _ in features[0].steps) or all(f.source.dtype is np.float32 for f in features)
        inner = dtype if rounds else np.float64
        x = self.block([f.source for f in features], inner)
        for steps in zip(*(f.steps or () for f in features), strict=True):
            op, constants = steps[0][0], np.array([values for _, values in steps], inner).T
            match op:
                case "Fill":
                    x = self.node("Where", self.node("IsNaN", x), constants[0], x)
                case "Swap":
                    x = self.node("Where", self.node("Equal", x, constants[0]), constants[1], x)
                case "Missing":
                    x = self.cast(self.node("IsNaN", x), inner)
                case "Above":
                    x = self.cast(self.node("Greater", x, constants[0]), inner)
                case "YeoJohnson":
                    x = self._yeo_johnson(x, constants[0])
                case _:
                    x = self.node(op, x, *constants)
            # Doubles keep the digits of a column that is far from 0. A proof in floats ends them at the first gain, which is secret.
            if op in ("Mul", "Div") and not self.trees_only:
                x, inner = self.cast(x, np.float32), np.float32
        return x if inner is dtype else self.cast(x, dtype)

    def _yeo_johnson(self, x: str, powers: Array) -> str:
        one, is_negative = np.ones((), powers.dtype), self.node("Less", x, np.zeros((), powers.dtype))
        power = self.node("Where", is_negative, 2 - powers, powers)
        grown = self.node("Sub", self.node("Exp", self.node("Mul", self.node("Log", self.node("Add", self.node("Abs", x), one)), power)), one)
        return self.node("Div", grown, self.node("Where", is_negative, powers - 2, powers))

    def settled(self, feature: Number) -> Number:
        """Has the graph compute a feature, so that the result is a source."""
        return feature if feature.steps == () else Number(Source(self.numbers([feature], np.float64), 0, 1, np.float64))

    def _groups(self, features: Sequence[Feature]) -> list[list[int]]:
        groups: dict[Any, list[int]] = defaultdict(list)
        for i, f in enumerate(features):
            groups[f.code if isinstance(f, Coded) else None if f.steps is None else (f.source.dtype, *(op for op, _ in f.steps))].append(i)
        return list(groups.values())

    def _group(self, group: list[Any], weights: Array | None = None) -> str:
        if isinstance(group[0], Number):
            x = self.numbers(group, np.float32)
            return x if weights is None else self.node("MatMul", x, weights.astype(np.float32))
        table = np.stack([f.table for f in group], 1).astype(np.float64)
        table = table if weights is None else table @ weights
        x = self.reshape(self.node("Gather", np.nan_to_num(table).astype(np.float32), group[0].code), table.shape[1:])
        if (gaps := np.isnan(table)).any():  # No file may hold a NaN, so it is 0 / 0.
            x = self.node("Div", x, self.reshape(self.node("Gather", (~gaps).astype(np.float32), group[0].code), table.shape[1:]))
        return x

    def dense(self, features: Sequence[Feature]) -> str:
        """Returns the features in float32."""
        self.leave_trees()
        groups = self._groups(features)
        x = self.join([self._group([features[i] for i in group]) for group in groups])
        return self.pick(x, np.argsort(np.concatenate(groups)).tolist(), len(features))

    def product(self, features: Sequence[Feature], weights: Array, bias: Any) -> str:
        """Returns features @ weights + bias. A category's share is one row of a table, however many features it has."""
        scores = [f.source for f in features if isinstance(f, Number) and f.steps == () and f.source.tensor in self.scores]
        if self.trees_only and len(scores) == len(features):
            self.notes.add("The card shows the weights of the stack's last model.")
            x = self.block(scores, np.float64)
            return self.apply("Add", self.join([self.node("ReduceSum", self.apply("Mul", x, column), integers(1)) for column in weights.T]), bias)
        self.leave_trees()
        centres = np.array([_centre(f) for f in features])
        features = [f.through(partial(np.add, -centre), [("Sub", (centre,))]) if centre else f for f, centre in zip(features, centres, strict=True)]
        total = np.asarray(bias + centres @ weights, np.float32)
        for group in self._groups(features):
            total = self.node("Add", self._group([features[i] for i in group], weights[group]), total)  # type: ignore[assignment]
        return str(total)

    def find(self, x: str, keys: Array, values: Array, default: Any) -> str:
        """Maps each key to its value."""
        tensors = {"keys_tensor": keys, "values_tensor": values, "default_tensor": np.array([default], values.dtype)}
        return self.node("LabelEncoder", x, domain=ML, **{name: numpy_helper.from_array(t) for name, t in tensors.items()})

    def chosen(self, code: str, count: int) -> str:
        """Changes no code. The importer of trees keeps the tests of a category secret only if that is the result of one lookup."""
        return self.find(code, np.arange(count), np.arange(count), count) if self.trees_only else code

    def code(self, source: Source, keys: Sequence[Any], refused: Sequence[bool] = (False, False)) -> str:
        """Numbers a source's categories. A gap follows the keys, and an unseen value comes last. refused says which of the last few refuse a request."""
        source.keys += [key for key in keys if key != source.other_gap]
        count, places = len(keys), np.arange(len(keys) + 2)
        places[-len(refused) :][list(refused)] = count + 2
        if keys and isinstance(keys[0], str):
            source.dtype = object
        if source.dtype is not object:
            x = self.find(self.block([source], np.float64), np.array([*keys, np.nan], np.float64), places[:-1], places[-1])
            x = self.chosen(x, count + 2)
        elif GAP_TEXT in keys:
            raise ValueError(f"a category is named {GAP_TEXT!r}, which stands for a missing value in a request")
        else:
            x = self.find(self.block([source], object), np.array([*keys, GAP_TEXT], object), places[:-1], places[-1])
        # An index outside its table refuses the request. This also keeps the lookup in the card if no tree tests the column.
        if not self.trees_only:
            return self.node("Gather", np.arange(count + 2), x) if any(refused) else x
        if any(refused) or source.dtype is not object:
            self.checks.append(self.node("Gather", np.zeros(count + 2, np.float32), x))
        return x

    def coded(self, feature: Feature, categories: Sequence[Any], unseen: float = np.nan) -> Coded:
        """Returns each value's place among some categories, and NaN for a gap."""
        places = {value: float(i) for i, value in enumerate(categories)}
        if isinstance(feature, Coded):
            code, values = feature.code, list(feature.table)
        else:
            code, values = self.code(feature.source, list(categories)), [*cases_of(feature, categories), object()]
        return Coded(code, np.array([np.nan if is_gap(value) else places.get(value, unseen) for value in values]))

    def finish(self, inputs: list[onnx.ValueInfoProto], outputs: dict[str, tuple[str, Any, Sequence[int]]]) -> onnx.ModelProto:
        """outputs has each one's tensor, type and shape."""
        declared = []
        for name, (x, dtype, shape) in outputs.items():
            self.cast(self.reshape(x, shape), dtype)
            self.nodes[-1].output[0] = name
            declared.append(helper.make_tensor_value_info(name, element_type(dtype), ["batch", *shape]))
        graph = helper.make_graph(self.nodes, "fitted", inputs, declared, list(self.constants.values()))
        return helper.make_model(graph, opset_imports=[helper.make_opsetid(*pair) for pair in OPSETS.items()], ir_version=10)

    def declared(self, name: str, sources: Sequence[Source]) -> onnx.ValueInfoProto:
        """An input is of doubles only if some step tells two doubles apart that are one float32."""
        kind = TensorProto.STRING if sources[0].dtype is object else TensorProto.DOUBLE if np.float64 in self.read_as[name] else TensorProto.FLOAT
        return helper.make_tensor_value_info(name, kind, ["batch", len(sources)])


def _centre(feature: Feature) -> float:
    """Returns a feature's middle if it is far from 0, as a year is. In float32 its product would lose the digits that matter."""
    if isinstance(feature, Coded) or feature.source.given is None or feature.source.dtype is object:
        return 0
    values = feature.function(np.array([np.nan if _is_missing(v) else v for v in np.asarray(feature.source.given)[:1000]], feature.source.dtype))
    middle, spread = np.nanmedian(values), np.nanstd(values)
    return float(np.float32(middle)) if abs(middle) > 16 * spread > 0 else 0


def cases_of(feature: Number, keys: Sequence[Any]) -> list[Any]:
    """Returns what a step is given if the column has each of some keys, or a gap. Only imputers may have come before it."""
    if feature.steps is None or any(op not in ("Fill", "Swap") for op, _ in feature.steps):
        raise Unsupported(f"it takes a function of the column {feature.source.tensor!r} for a category: encode the column itself")
    is_text = feature.source.dtype is object or any(isinstance(key, str) for key in keys[:1])
    return list(feature.function(np.array([*keys, np.nan], object if is_text else np.float64)))
