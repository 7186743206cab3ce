"""What a fitted model's steps make of a request's columns, and the ONNX graph that computes it.

A feature is kept as a function of one column for as long as it can be. That function is the step's own transform, so
jumps.py can move a split's threshold back through it exactly, and an encoder becomes a table of what it answered.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from ..._frames import NAN_TEXT, NONE_TEXT, _is_missing
from ..graph import Array, Unsupported
from ..writer import ML, Writer, integers

OPSETS = {"": 21, ML: 4}
Function = Callable[[Array], Array]
#: One ONNX operator, with its second operand if it has one. "Fill" replaces NaN, "Swap" its first value by its second, and "Single" rounds to float32.
Step = tuple[str, tuple[Any, ...]]
_EXCHANGES = "Fill", "Swap", "Single"
_ROUNDINGS = "Floor", "Ceil", "Round", "Trunc"
_JUMPS = *_ROUNDINGS, "Mod", "Swap"
ROUNDING = 2.0**-22  # of a float32: how far a few roundings may move it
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
    trained_gaps: set[str] = field(default_factory=set)  # NONE_TEXT and NAN_TEXT, if training is known to have had None or NaN
    imputes_none: bool = False  # whether an imputer takes None for the gap, and not NaN
    own_fills: list[Any] = field(default_factory=list)  # the strings with which imputers fill gaps, and which training did not choose
    tells_gaps: bool = False  # whether some step treats None unlike NaN
    rounds_integers: bool = False  # whether the model rounds the column to float32 only while its whole matrix is of integers
    root: "Source | None" = None  # for a computed tensor, the column of doubles that it alone depends on, if the card computes it
    is_rounded: bool = False  # whether a proof in floats computes in float32 what the model computes in doubles
    error: str = ""  # for a computed tensor, one of its shape that says how far each value may be from the model's own
    drift: Callable[[], str] | None = None  # for a function's result in floats, writes a tensor that says how far it may be from the float32 of the model's own
    knows_unseen: bool = True  # whether the model's own answer to an unseen category means anything
    edges: list[Array] = field(default_factory=list)  # the values at which some split changes sides
    keys: list[Any] = field(default_factory=list)  # the categories that some step knows
    reason: int = UNNAMED  # of an input's column: its place among the graph's reasons

    @property
    def column(self) -> "Source | None":
        """The request's column of which the card can compute this source in doubles, even for a proof in floats."""
        return self if self.given is not None and self.dtype is not object else self.root

    @property
    def gap(self) -> Any:
        """The gap that training saw, which a table's null stands for."""
        return None if NONE_TEXT in self.trained_gaps or self.imputes_none and not self.trained_gaps else np.nan

    @property
    def has_two_gaps(self) -> bool:
        """Whether training saw both None and NaN, and a null could be either."""
        return self.tells_gaps and len(self.trained_gaps) > 1

    def gap_texts(self) -> dict[str, Any]:
        """Maps the strings that a request may have for a missing value to None or NaN. Python sends the last two, if they are listed."""
        others = {NONE_TEXT: None, NAN_TEXT: np.nan} if self.tells_gaps else {}
        return {GAP_TEXT: self.gap} | {text: gap for text, gap in others.items() if self.has_two_gaps or gap is not self.gap}

    def compare_gaps(self, of_none: Any, of_nan: Any) -> None:
        """Takes a step's answers to each kind of gap. None stands for a refusal."""
        self.tells_gaps |= of_none is not of_nan if of_none is None or of_nan is None else not np.array_equal(of_none, of_nan, equal_nan=True)


@dataclass(frozen=True, eq=False)
class Number:
    """A function of a source. Before an encoder it may be a string."""

    source: Source
    function: Function = lambda x: x
    steps: tuple[Step, ...] | None = ()  # the function in ONNX, or None if only a test of its order can take it
    is_partial: bool = False  # whether a step gives NaN for some numbers
    head: "Number | None" = None  # the function up to its last step that doesn't keep the order, if there is one
    tail: Function = lambda x: x  # the rest of the function, which rises. It may give NaN below some value, as a logarithm does

    def through(self, function: Function, steps: Sequence[Step] | None, precision: Any = np.float64) -> "Number":
        """Adds a function that the model computes in some precision. If that has no steps, it must keep the order."""
        rises, is_partial = True, self.is_partial
        for op, values in steps or ():
            rises &= _keeps_order(op, values) and not (is_partial and op in ("Fill", "Missing"))
            is_partial = is_partial and op not in ("Fill", "Missing") or op in ("Log", "Sqrt") or op == "Pow" and values[0] % 1 != 0
        if steps and precision is np.float32:
            # As in NumPy, Python's own numbers are rounded first, and NumPy's doubles are not.
            steps = [each for op, values in steps for each in ((op, tuple(c if isinstance(c, np.float64) else float(np.float32(c)) for c in values)), ("Single", ()))]
        both = None if steps is None or self.steps is None else (*self.steps, *steps)
        whole = Number(self.source, lambda x: function(self.function(x)), both, is_partial, self.head, lambda x: function(self.tail(x)))
        return whole if rises else replace(whole, head=whole, tail=lambda x: x)

    @property
    def is_as_given(self) -> bool:
        """Whether the steps only put some values in the place of others, as an imputer does."""
        return self.steps is not None and all(op in _EXCHANGES for op, _ in self.steps)

    @property
    def has_holes(self) -> bool:
        """Whether the function may be NaN or infinite anywhere between its ends."""
        return self.head is not None and (self.steps is None or any(op in ("Log", "Sqrt") or op == "Pow" and values[0] != 2 or op == "Swap" and not np.isfinite(values[1]) for op, values in self.steps or ()))

    def with_swapped(self, keys: Sequence[Any]) -> list[Any]:
        """Adds to some categories the values that a step exchanges for others."""
        return list(dict.fromkeys([*keys, *(values[0] for op, values in self.steps or () if op == "Swap" and not is_gap(values[0]))]))


def _keeps_order(op: str, values: Sequence[Any]) -> bool:
    if op in ("Mul", "Div", "Pow"):
        return bool(0 < values[0] < np.inf and (op != "Pow" or values[0] % 2))
    return op not in ("Abs", "Neg", "Swap", "Mod")


@dataclass(frozen=True, eq=False)
class Coded:
    """A function of a category. code is a tensor of one column, which is the place in the table."""

    code: str
    table: Array

    def through(self, function: Function, steps: Sequence[Step] | None, precision: Any = np.float64) -> "Coded":
        return replace(self, table=function(self.table))

    @property
    def is_whole(self) -> bool:
        """Whether the table has only small whole numbers, as a one-hot or an ordinal encoder's has. The card may show those."""
        return bool((np.abs(self.table) < 1 << 16).all() and (self.table % 1 == 0).all())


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


def is_adrift(feature: Feature) -> bool:
    return isinstance(feature, Number) and bool(feature.source.drift or feature.source.error)


def is_gap(value: Any) -> bool:
    return value is None or isinstance(value, (float, np.floating)) and bool(np.isnan(value))


#: The string that clients send for a gap: MissingText of package receipt.
GAP_TEXT = "sliceproof:missing"


def precision_of(sample: Any) -> Any:
    return np.float32 if all(dtype == np.float32 for dtype in (sample.dtypes if hasattr(sample, "iloc") else [sample.dtype])) else np.float64


def element_type(dtype: Any) -> int:
    return int(helper.np_dtype_to_tensor_dtype(np.dtype(dtype)))


class Graph(Writer):
    """With trees_only, it is for the importer of trees, which adds leaves exactly and continues in doubles."""

    def __init__(self, trees_only: bool, tolerance: float, reasons: Sequence[str] = ()) -> None:
        super().__init__()
        self.tolerance = tolerance
        self.reasons = list(reasons)  # their names
        self.behind: dict[str, frozenset[int]] = {}  # for each computed tensor, the reasons of the columns that it is made of
        self.trees_only, self.real = trees_only, np.float64 if trees_only else np.float32
        self.read_as: dict[str, set[Any]] = defaultdict(set)  # the types that each tensor is read in
        self.given: set[str] = set()  # the tensors that some trees were given, even if no split tests them
        self.checks: list[str] = []  # tensors that may refuse a request. The next trees are given them, so that they are computed
        self._picked: dict[tuple[Any, ...], str] = {}
        self.marks: list[str] = []  # tensors of booleans, any of which marks the result
        self.demanded: set[tuple[Feature, str]] = set()  # what demands.py has refused of each feature
        self._texts: list[tuple[onnx.NodeProto, Source, list[Any], Array]] = []  # the lookups of strings, with their keys and places
        self.scores: set[str] = set()  # the tensors that a stack's last model is given
        self.doubts: set[str] = set()  # what could explain a difference from the model's own predict
        self.notes: set[str] = set()  # for the report
        self.last_bits = 2.0**-27 if trees_only else 2.0**-23  # the share of a raw score by which the file may be off. Leaves are added to 28 bits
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

    def error_of(self, source: Source) -> str:
        """Returns a tensor that says how far a source may be from the model's own value, or else nothing."""
        if not source.error and source.tensor in self.inexact:  # An infinity is exact.
            size = self.node("Min", self.node("Abs", source.tensor), np.array(1e30, source.dtype))
            source.error = self.node("Mul", size, np.array(ROUNDING, source.dtype))
        return source.error

    def distance(self, x: str, others: Sequence[str]) -> str:
        """Returns how far some tensors are from x in all, with its rounding. An infinity or a gap is exact."""
        total = self.node("Sum", self.apply("Mul", self.node("Abs", x), ROUNDING), *(self.node("Abs", self.node("Sub", y, x)) for y in others))
        return self.apply("Where", self.apply("Less", total, 1e30), total, 0)

    def drift_of(self, feature: Feature) -> str:
        """Returns a tensor that says how far a feature's float32 may be from the model's own double. Whole numbers are exact, so their ties mark nothing."""
        x, moved = self.dense([feature]), []
        is_exact = self.node("And", self.node("Equal", self.node("Round", x), x), self.apply("Less", self.node("Abs", x), 1 << 24))
        if isinstance(feature, Number) and is_adrift(feature):
            source = feature.source
            drift = self.drift_of(Number(source)) if feature.steps else source.drift() if source.drift else self.pick(source.error, [source.index], source.width)
            moved = [self.dense([replace(feature, source=Source(self.node("Add", self.block([source], np.float32), drift), 0, 1, np.float32))])]
            if not any(op in _ROUNDINGS for op, _ in feature.steps or ()):  # mark_rounding has seen to any other.
                is_exact = self.node("And", is_exact, self.apply("Equal", drift, 0))
        elif isinstance(feature, Number) and feature.steps == () and feature.source.given is not None:
            double = self.block([feature.source], np.float64)
            is_exact = self.apply("Equal", self.cast(self.node("Sub", double, self.cast(self.cast(double, np.float32), np.float64)), np.float32), 0)
        return self.apply("Where", is_exact, 0, self.distance(x, moved))

    def mark_rounding(self, feature: Feature, steps: Sequence[Step]) -> None:
        """Marks a result in floats if a feature's drift could decide to which whole number some further steps round it."""
        if self.trees_only or not isinstance(feature, Number) or feature.steps is None or not is_adrift(feature):
            return
        for k, (op, constants) in enumerate(steps):
            if op in (*_ROUNDINGS, "Mod"):
                operand = replace(feature, steps=(*feature.steps, *steps[:k], *[("Div", constants)] * (op == "Mod")))
                x, drift = self.dense([operand]), self.drift_of(operand)
                low, high = (self._step("Floor" if op == "Mod" else op, self.node(side, x, drift), np.zeros(0, np.float32)) for side in ("Sub", "Add"))
                self.marks.append(self.node("Less", low, high))

    def refuse(self, condition: str) -> None:
        """Has the card refuse a request for which a tensor of booleans is true, by an index outside a table. A proof in floats can only mark it."""
        if self.trees_only:
            self.checks.append(self.node("Gather", np.zeros(1, np.float32), self.cast(condition, np.int64)))
        else:
            self.marks.append(condition)

    def marked(self, y: str) -> str:
        """Makes some scores infinite, and so marks the result, wherever one of the marks is true."""
        if not self.trees_only:  # A lookup that a selector has dropped may still refuse a request.
            readers = Counter(x for node in self.nodes for x in node.input)
            self.marks += [self.apply("Greater", node.output[0], 0) for node in list(self.nodes) if node.output[0] in self.checks and readers[node.input[1]] == 1]
        if not self.marks:
            return y
        count = self.node("ReduceSum", self.join([self.cast(mark, self.real) for mark in self.marks]), integers(1))
        return self.apply("Where", self.apply("Greater", count, 0), np.inf, y)

    def choice(self, condition: str, yes: str | Array, no: str | Array, dtype: Any) -> str:
        """Is Where. No file in floats may hold a NaN, so that is 0 / 0."""

        def held(x: str | Array) -> str | Array:
            if isinstance(x, str) or self.trees_only or not np.isnan(x).any():
                return x
            zeros = self.node("Mul", self.cast(condition, dtype), np.zeros((), dtype))
            return self.node("Div", self.node("Add", zeros, np.nan_to_num(x)), self.node("Add", zeros, (~np.isnan(x)).astype(dtype)))

        return self.node("Where", condition, held(yes), held(no))

    def looked_up(self, code: str, table: Array) -> str:
        """Returns a row of a table, in float32."""
        x = self.reshape(self.node("Gather", np.nan_to_num(table).astype(np.float32), code), table.shape[1:])
        if (gaps := np.isnan(table)).any():  # No file may hold a NaN, so it is 0 / 0.
            x = self.node("Div", x, self.reshape(self.node("Gather", (~gaps).astype(np.float32), code), table.shape[1:]))
        return x

    def cast(self, x: str, dtype: Any) -> str:
        return self.node("Cast", x, to=element_type(dtype))

    def apply(self, op: str, *operands: Any) -> str:
        """Computes on scores. Operands that are no tensors become constants."""
        return self.node(op, *(x if isinstance(x, str) else np.asarray(x, self.real) for x in operands))

    def join(self, parts: Sequence[str]) -> str:
        return self.node("Concat", *parts, axis=1) if len(parts) > 1 else parts[0]

    def pick(self, x: str, places: Sequence[int], width: int) -> str:
        """Picks the same places only once, so that a proof in floats can tell that two functions are of one value."""
        if (key := (x, *places)) not in self._picked:
            self._picked[key] = x if list(places) == list(range(width)) else self.node("Gather", x, integers(*places), axis=1)
        return self._picked[key]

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

    def computed(self, x: str, width: int, dtype: Any, error: str = "") -> list[Feature]:
        return [Number(Source(x, i, width, dtype, error=error)) for i in range(width)]

    def numbers(self, features: Sequence[Number], dtype: Any) -> str:
        """Computes features that have the same kinds of steps."""
        if features[0].steps is None:
            raise Unsupported(f"a step on the column {features[0].source.tensor!r} can be proved only before trees, and only if it keeps the values' order")
        ops = [op for op, _ in features[0].steps]
        inner = dtype if set(ops) <= {"Fill", "Missing", "Single"} or all(f.source.dtype is np.float32 for f in features) else np.float64
        x = self.block([f.source for f in features], inner)
        for k, steps in enumerate(zip(*(f.steps or () for f in features), strict=True)):
            op, constants = ops[k], np.array([values for _, values in steps], inner).T
            x = self._step(op, x, constants)
            # NumPy's functions in float32 are not rounded as the proof's are. Those in doubles differ too little to matter.
            is_single = not self.trees_only and inner is np.float32 or "Single" in ops[k + 1 : k + 2]
            self.inexact.update([x] * (is_single and (op in ("Log", "Exp", "YeoJohnson") or op == "Pow" and not np.isin(constants, [0, 0.5, 1, 2]).all())))
            # Doubles keep the digits of a column that is far from 0. A proof in floats ends them at the first gain, which is secret, unless a jump follows.
            if op in ("Mul", "Div") and dtype is np.float32 and not self.trees_only and set(ops[k:]).isdisjoint(_JUMPS):
                x, inner = self.cast(x, np.float32), np.float32
        return x if inner is dtype else self.cast(x, dtype)

    def _step(self, op: str, x: str, constants: Array) -> str:
        dtype = constants.dtype.type
        match op:
            case "Fill":
                return self.node("Where", self.node("IsNaN", x), constants[0], x)
            case "Swap":
                return self.choice(self.node("Equal", x, constants[0]), constants[1], x, dtype)
            case "Missing":
                return self.cast(self.node("IsNaN", x), dtype)
            case "Single":
                return x if dtype is np.float32 else self.cast(self.cast(x, np.float32), dtype)
            case "Trunc":
                return self.node("Where", self.node("Less", x, np.zeros((), dtype)), self.node("Ceil", x), self.node("Floor", x))
            case "Mod":
                return self.node("Sub", x, self.node("Mul", self.node("Floor", self.node("Div", x, constants[0])), constants[0]))
            case "YeoJohnson":
                return self._yeo_johnson(x, constants[0])
        return self.node(op, x, *constants)

    def _yeo_johnson(self, x: str, powers: Array) -> str:
        one, is_negative = np.ones((), powers.dtype), self.node("Less", x, np.zeros((), powers.dtype))
        power = self.node("Where", is_negative, 2 - powers, powers)
        grown = self.node("Sub", self.node("Exp", self.node("Mul", self.node("Log", self.node("Add", self.node("Abs", x), one)), power)), one)
        return self.node("Div", grown, self.node("Where", is_negative, powers - 2, powers))

    def settled(self, feature: Number) -> Number:
        """Has the graph compute a feature, so that the result is a source. A proof in floats has doubles only for a request's own values."""
        dtype = np.float64 if self.trees_only or feature.source.column else np.float32
        drift = partial(self.drift_of, feature) if is_adrift(feature) else None
        return feature if feature.steps == () else Number(Source(self.numbers([feature], dtype), 0, 1, dtype, root=feature.source.column, drift=drift))

    def rising(self, feature: Number) -> Number:
        """Has the graph compute the part of a feature that loses the order. The steps after that stay unwritten, and so exact and secret."""
        if feature.source.dtype is object:
            raise Unsupported(f"the column {feature.source.tensor!r} has strings, and a step takes it for numbers")
        if not (head := feature.head):
            return feature
        source = self.settled(head).source
        return Number(source, feature.tail, None if feature.steps is None else feature.steps[len(head.steps or ()) :], feature.is_partial, tail=feature.tail)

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
        return self.looked_up(group[0].code, table if weights is None else table @ weights)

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
        return self.node("LabelEncoder", x, domain=ML, **_lookup(keys, values, default))

    def chosen(self, code: str, count: int) -> str:
        """Changes no code. The importer of trees keeps the tests of a category secret only if that is the result of one lookup."""
        return self.find(code, np.arange(count), np.arange(count), count) if self.trees_only else code

    def code(self, source: Source, keys: Sequence[Any], refused: Sequence[bool] = (False,)) -> str:
        """Numbers a source's categories: its keys, its gaps as gaps_of lists them, and last an unseen value. refused says which of the last few refuse a request."""
        source.keys += keys
        if keys and isinstance(keys[0], str):
            source.dtype = object
        count = len(keys) + len(gaps_of(source)) + 1
        places = np.arange(count)
        places[-len(refused) :][list(refused)] = count
        if source.dtype is not object:
            x = self.chosen(self.find(self.block([source], np.float64), np.array([*keys, np.nan], np.float64), places[:-1], places[-1]), count)
        elif taken := {GAP_TEXT, NONE_TEXT, NAN_TEXT}.intersection(keys):
            raise ValueError(f"a category is named {min(taken)!r}, which stands for a missing value in a request")
        else:
            x = self.node("LabelEncoder", self.block([source], object), domain=ML)
            self._texts.append((self.nodes[-1], source, list(keys), places))
        # An index outside its table refuses the request. This also keeps the lookup in the card if no tree tests the column.
        if any(refused) or source.has_two_gaps or self.trees_only and source.dtype is not object:
            self.checks.append(self.node("Gather", np.zeros(count, np.float32), x))
        return x

    def _list_texts(self) -> None:
        """Gives each lookup of strings its keys. Only once all steps have been read is it known which gap each string stands for."""
        for node, source, keys, places in self._texts:
            gaps = {text: places[-3 if gap is None else -2] for text, gap in source.gap_texts().items()}
            gaps |= {GAP_TEXT: len(places)} if source.has_two_gaps else {}
            # The card may keep only this lookup, and would then take the other steps' categories for unknown.
            listed = dict.fromkeys(source.keys, places[-1]) | dict(zip(keys, places, strict=False)) | gaps
            tensors = _lookup(np.array(list(listed), object), np.array(list(listed.values())), places[-1])
            node.attribute.extend(helper.make_attribute(*each) for each in tensors.items())

    def coded(self, feature: Feature, categories: Sequence[Any], unseen: float = np.nan) -> Coded:
        """Returns each value's place among some categories, and NaN for a gap."""
        places = {value: float(i) for i, value in enumerate(categories)}
        if isinstance(feature, Coded):
            code, values = feature.code, list(feature.table)
        else:
            feature = feature if feature.is_as_given else self.settled(feature)
            keys = feature.with_swapped(categories)
            values, code = [*cases_of(feature, keys), object()], self.code(feature.source, keys)
        table = np.array([np.nan if is_gap(value) else places.get(value, unseen) for value in values])
        if isinstance(feature, Number) and feature.source.dtype is object:
            feature.source.compare_gaps(table[-3], table[-2])
        return Coded(code, table)

    def finish(self, inputs: list[onnx.ValueInfoProto], outputs: dict[str, tuple[str, Any, Sequence[int]]]) -> onnx.ModelProto:
        """outputs has each one's tensor, type and shape."""
        self._list_texts()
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


def _lookup(keys: Array, values: Array, default: Any) -> dict[str, Any]:
    tensors = {"keys_tensor": keys, "values_tensor": values, "default_tensor": np.array([default], values.dtype)}
    return {name: numpy_helper.from_array(t) for name, t in tensors.items()}


def _centre(feature: Feature) -> float:
    """Returns a feature's middle if it is far from 0, as a year is. In float32 its product would lose the digits that matter."""
    if isinstance(feature, Coded) or feature.source.given is None or feature.source.dtype is object:
        return 0
    values = feature.function(np.array([np.nan if _is_missing(v) else v for v in np.asarray(feature.source.given)[:1000]], feature.source.dtype))
    middle, spread = np.nanmedian(values), np.nanstd(values)
    return float(np.float32(middle)) if abs(middle) > 16 * spread else 0


def gaps_of(source: Source) -> list[Any]:
    """Lists the gaps that a request can tell apart in a column."""
    return [None, np.nan] if source.dtype is object else [np.nan]


def cases_of(feature: Number, keys: Sequence[Any]) -> list[Any]:
    """Returns what a step is given if the column has each of some keys, or each kind of gap. Only imputers may have come before it."""
    if not feature.is_as_given:
        raise Unsupported(f"it takes a function of the column {feature.source.tensor!r} for a category: encode the column itself")
    if unknown := [key for key in keys if not isinstance(key, (str, int, float, np.number, np.bool_))]:
        raise Unsupported(f"the column {feature.source.tensor!r} has the category {unknown[0]!r}, and a request can hold only strings and numbers: convert it to either")
    if any(isinstance(key, str) for key in keys[:1]):
        feature.source.dtype = object
    return list(feature.function(np.array([*keys, *gaps_of(feature.source)], object if feature.source.dtype is object else np.float64)))
