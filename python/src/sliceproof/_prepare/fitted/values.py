"""One value that a user's function computes, and the operations on such values that prepare knows. Each follows NumPy's rules of types."""

import collections
import functools
import numbers
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..._frames import _is_missing
from . import jumps
from .features import ROUNDING, Coded, Feature, Function, Graph, Number, Source, Step, cases_of, is_adrift

FUNCTIONS: dict[Any, list[Step]] = {
    np.log: [("Log", ())], np.log1p: [("Add", (1,)), ("Log", ())], np.log2: [("Log", ()), ("Div", (np.log(2),))], np.log10: [("Log", ()), ("Div", (np.log(10),))],
    np.exp: [("Exp", ())], np.expm1: [("Exp", ()), ("Sub", (1,))], np.sqrt: [("Sqrt", ())], np.square: [("Pow", (2,))],
    np.abs: [("Abs", ())], np.fabs: [("Abs", ())], np.negative: [("Neg", ())], np.positive: [],
    np.floor: [("Floor", ())], np.ceil: [("Ceil", ())], np.rint: [("Round", ())], np.trunc: [("Trunc", ())],
}  # fmt: skip
_ARITHMETIC: dict[Any, str] = {np.add: "Add", np.subtract: "Sub", np.multiply: "Mul", np.divide: "Div", np.power: "Pow", np.maximum: "Max", np.minimum: "Min"}
_COMPARISONS: dict[Any, str] = {np.less: "Less", np.less_equal: "LessOrEqual", np.greater: "Greater", np.greater_equal: "GreaterOrEqual", np.equal: "Equal"}
_LOGIC: dict[Any, str] = {np.logical_and: "And", np.logical_or: "Or", np.logical_xor: "Xor", np.logical_not: "Not"}
_OF_FLAGS: dict[Any, Any] = {
    np.bitwise_and: np.logical_and, np.bitwise_or: np.logical_or, np.bitwise_xor: np.logical_xor, np.invert: np.logical_not,
    np.add: np.logical_or, np.multiply: np.logical_and,
}  # fmt: skip
_BOOL, _TEXT = np.dtype(bool), np.dtype(object)


class Unknown(BaseException):
    """A function has done something that prepare can't follow. It is no Exception, so that neither the function nor a library passes over it."""


@dataclass(frozen=True, eq=False)
class Value:
    g: Graph
    feature: Feature
    dtype: np.dtype[Any]  # which the function sees
    flag: str = ""  # the tensor of booleans that the feature is made of, if there is one
    is_nullable: bool = False  # whether a gap is pandas' NA, and not NaN

    def through(self, function: Function, steps: Sequence[Step]) -> "Value":
        """An integer is followed as a double, since a request may have a fraction or a gap in its place."""
        if self.dtype == _TEXT:
            raise Unknown("it computes on strings")
        dtype = function(np.ones(1, self.dtype)).dtype
        precision = np.float32 if dtype == np.float32 else np.float64
        self.g.mark_rounding(self.feature, steps)
        return Value(self.g, self.feature.through(lambda x: function(x.astype(precision)), steps, precision), dtype)


def _dtype(x: Any) -> Any:
    """Python's own numbers take the other operand's type."""
    return x.dtype if isinstance(x, (Value, np.generic)) else x


def _graph(operands: Sequence[Any]) -> Graph:
    return next(x.g for x in operands if isinstance(x, Value))


def _is_text(x: Any) -> bool:
    return isinstance(x, str) or isinstance(x, Value) and x.dtype == _TEXT


def _tensor(g: Graph, x: Any, precision: Any) -> Any:
    if _is_text(x) or not isinstance(x, (Value, numbers.Real, np.bool_)):
        raise Unknown(f"it computes on {'strings' if _is_text(x) else type(x).__name__}")
    if not isinstance(x, Value):
        return np.array(x, precision)
    if isinstance(x.feature, Number):
        return g.numbers([x.feature], precision)
    if g.trees_only and x.feature.is_whole:
        return g.cast(g.find(x.feature.code, np.arange(len(x.feature.table)), x.feature.table.astype(np.float32), 0), precision)
    return g.cast(g.dense([x.feature]), precision)


def _column(operands: Sequence[Any]) -> Source | None:
    """Returns the request's column, if all operands are functions of one."""
    columns = {x.feature.source.column if isinstance(x.feature, Number) else None for x in operands if isinstance(x, Value)}
    return columns.pop() if len(columns) == 1 else None


def _precision(dtype: Any, operands: Sequence[Any]) -> Any:
    """A proof in floats has doubles only for a function of one column, with finite constants."""
    is_finite = not any(isinstance(x, numbers.Real) and np.isinf(float(x)) for x in operands)
    return np.float32 if dtype == np.float32 else np.float64 if _column(operands) and is_finite else _graph(operands).real


def _drift(g: Graph, x: Any) -> Any:
    return g.drift_of(x.feature) if isinstance(x, Value) else np.array(0 if not np.isfinite(x) or float(np.float32(x)) == x else ROUNDING * abs(x), np.float32)


def _computed(x: str, dtype: Any, operands: Sequence[Any], drift: Callable[[], str]) -> Value:
    precision = _precision(dtype, operands)
    source = Source(x, 0, 1, precision, root=_column(operands) if precision is np.float64 else None, is_rounded=precision is np.float32 and dtype == np.float64)
    if precision is np.float32 and not _graph(operands).trees_only and (dtype != np.float32 or any(isinstance(x, Value) and is_adrift(x.feature) for x in operands)):
        source.drift = functools.cache(drift)
    return Value(_graph(operands), Number(source), np.dtype(dtype))


def _flag(x: str, *operands: Any) -> Value:
    g = _graph(operands)
    return Value(g, Number(Source(g.cast(x, np.float32), 0, 1, np.float32, root=_column(operands))), _BOOL, x)


def _looked_up(g: Graph, feature: Any, keys: Sequence[Any], answer: Callable[[Any], Any]) -> Coded:
    """Returns a number for each string. Only the keys and the gaps have answers of their own."""
    known = feature.with_swapped([key for key in keys if isinstance(key, str)])
    # The card marks a string that it doesn't list. One that the samples repeat is a category, and no text to keep secret.
    counts = collections.Counter(text for text in feature.source.given if isinstance(text, str)) if keys else {}
    known = list(dict.fromkeys([*known, *(text for text, count in counts.items() if count > 1)]))
    table = np.array([*map(answer, cases_of(feature, known)), answer(object())], np.float64)
    feature.source.compare_gaps(table[-3], table[-2])
    return Coded(g.code(feature.source, known), table)


def passes(g: Graph, feature: Feature, keys: Sequence[Any], test: Callable[[Any], bool]) -> str:
    """Returns a tensor of whether a test holds of a string."""
    found = _looked_up(g, feature, keys, test)
    return g.node("Greater", g.looked_up(found.code, found.table[:, None]), np.zeros((), np.float32))


def is_among(x: Any, values: Sequence[Any]) -> Any:
    """As in pandas, a gap is among values that have one."""
    known, has_gap = [value for value in values if not _is_missing(value)], any(map(_is_missing, values))
    if not isinstance(x, Value):
        return has_gap if _is_missing(x) else x in known
    if x.dtype == _TEXT:
        return _flag(passes(x.g, x.feature, known, lambda text: has_gap if _is_missing(text) else text in known), x)
    cuts = [value for value in known if not isinstance(value, str)]
    return _flag(jumps.holds(x.g, x.feature, lambda v: np.any([np.isnan(v) & has_gap, *(v == cut for cut in cuts)], 0), cuts), x)


def _refuse_na(*operands: Any) -> None:
    """A test of pandas' NA is neither true nor false, and each later step has its own way with that."""
    for x in operands:
        if isinstance(x, Value) and x.is_nullable and not x.flag:
            x.g.refuse(is_among(x, [np.nan]).flag)


def _truth(g: Graph, x: Any) -> Any:
    if not isinstance(x, Value):
        return np.array(bool(x))
    _refuse_na(x)
    return x.flag or g.node("Not", is_among(x, [0]).flag)


def _compared(function: Any, a: Any, b: Any) -> Value:
    g = _graph([a, b])
    _refuse_na(a, b)
    x, constant = (a, b) if isinstance(a, Value) else (b, a)
    if function is np.equal and not isinstance(constant, Value):
        return is_among(x, [] if _is_missing(constant) else [constant])  # type: ignore[no-any-return]
    if isinstance(constant, numbers.Real) and x.dtype != _TEXT:
        return _flag(jumps.holds(g, x.feature, lambda v: function(v, b) if x is a else function(a, v), [float(constant)]), x)
    precision = _precision(dtype := np.result_type(_dtype(a), _dtype(b)), [a, b])
    # A proof in floats can subtract two of a request's doubles, though it can't compare them.
    if precision is np.float32 and dtype != np.float32 and _column([a]) and _column([b]):
        difference = g.cast(g.node("Sub", _tensor(g, a, np.float64), _tensor(g, b, np.float64)), np.float32)
        return _flag(g.node(_COMPARISONS[function], difference, np.zeros((), np.float32)), a, b)
    sides = _tensor(g, a, precision), _tensor(g, b, precision)
    if not g.trees_only and precision is np.float32 and any(isinstance(x, Value) and is_adrift(x.feature) for x in (a, b)):
        g.marks.append(g.node("Less", g.node("Abs", g.node("Sub", *sides)), g.node("Add", _drift(g, a), _drift(g, b))))
    return _flag(g.node(_COMPARISONS[function], *sides), a, b)


def apply(function: Any, *operands: Any) -> Any:
    """Applies one of NumPy's ufuncs. A request is refused if a short or unsigned integer would wrap around."""
    y = _applied(function, *operands)
    if isinstance(y, Value) and y.dtype.kind in "iu" and y.dtype != np.int64:
        least, most = float(np.iinfo(y.dtype).min), float(np.iinfo(y.dtype).max)
        y.g.refuse(jumps.holds(y.g, y.feature, lambda v: (v < least) | (v > most), [least, most]))
    return y


def _applied(function: Any, *operands: Any) -> Any:
    if not any(isinstance(x, Value) for x in operands):
        return function(*operands)
    g, a, b = _graph(operands), operands[0], operands[-1]
    if function in FUNCTIONS:
        return a.through(function, FUNCTIONS[function])
    if function in (np.isnan, np.isinf, np.isfinite):
        found = is_among(a, [np.nan] * (function is not np.isinf) + [-np.inf, np.inf] * (function is not np.isnan))
        return apply(np.logical_not, found) if function is np.isfinite else found
    if function is np.reciprocal and a.dtype.kind == "f":
        return apply(np.divide, 1, a)
    if function is np.sign:
        return where(apply(np.greater, a, 0), 1, where(apply(np.less, a, 0), -1, a))
    if function is np.not_equal:
        return apply(np.logical_not, _compared(np.equal, a, b))
    if function in _COMPARISONS:
        return _compared(function, a, b)
    if function in _OF_FLAGS and all(isinstance(x, bool) or getattr(x, "dtype", None) == _BOOL for x in operands):
        for x in (x for x in operands if isinstance(x, Value) and not x.flag):  # With a gap, the column would not be of booleans.
            g.refuse(jumps.holds(g, x.feature, np.isnan))
        function = _OF_FLAGS[function]
    if function in _LOGIC:
        return _flag(g.node(_LOGIC[function], *(_truth(g, x) for x in operands)), *operands)
    if function in (np.floor_divide, np.remainder) and isinstance(b, numbers.Real) and 0 < float(b) == np.floor(float(b)):
        steps: list[Step] = [("Div", (float(b),)), ("Floor", ())] if function is np.floor_divide else [("Mod", (float(b),))]
        return a.through(lambda x: function(x, b), steps)
    if not (op := _ARITHMETIC.get(function)):
        raise Unknown(f"it calls {function.__name__}")
    x, constant = (a, b) if isinstance(a, Value) else (b, a)
    if isinstance(constant, (numbers.Real, np.bool_)) and (x is a or op not in ("Sub", "Div", "Pow")):
        return x.through(lambda v: function(v, constant), [(op, (float(constant),))])
    return _combined(op, a, b, function(*(np.ones(1, x.dtype) if isinstance(x, Value) else x for x in operands)).dtype)


def _combined(op: str, a: Any, b: Any, dtype: Any) -> Value:
    g, precision = _graph([a, b]), _precision(dtype, [a, b])
    sides = [_tensor(g, a, precision), _tensor(g, b, precision)]
    # A proof in floats can add two of a request's doubles, to some 44 bits.
    are_columns = all(isinstance(x, Value) and isinstance(x.feature, Number) and x.feature.steps == () and x.feature.source.given is not None for x in (a, b))
    is_precise = are_columns and op in ("Add", "Sub") and precision is np.float32 and dtype == np.float64
    y = g.cast(g.node(op, _tensor(g, a, np.float64), _tensor(g, b, np.float64)), np.float32) if is_precise else g.node(op, *sides)

    def drift() -> str:
        moved = [g.node(op, *(g.node("Add", side, _drift(g, x)) if k == i else side for k, side in enumerate(sides))) for i, x in enumerate((a, b)) if isinstance(x, Value)]
        is_exact = g.apply("Equal", g.node("Add", _drift(g, a), _drift(g, b)), 0)
        if op in ("Sub", "Div") and _column([a]) and _column([b]):  # A claim that is paid in full gives exactly 0 or 1.
            is_exact = g.node("Or", is_exact, _compared(np.equal, a, b).flag)
        return g.apply("Where", is_exact, 0, g.apply("Mul", g.distance(sides[0], []), 2.0**-20) if is_precise else g.distance(y, moved))

    return _computed(y, dtype, [a, b], drift)


def where(condition: Any, yes: Any, no: Any) -> Any:
    if not isinstance(condition, Value):
        return yes if condition else no
    yes, no = (np.nan if not isinstance(x, Value) and _is_missing(x) else x for x in (yes, no))
    if _is_text(yes) or _is_text(no):
        raise Unknown("it chooses between strings")
    g, dtype = condition.g, np.result_type(_dtype(yes), _dtype(no))
    precision = _precision(dtype, [condition, yes, no])
    y = g.choice(_truth(g, condition), _tensor(g, yes, precision), _tensor(g, no, precision), precision)
    return _computed(y, dtype, [condition, yes, no], lambda: g.node("Where", _truth(g, condition), _drift(g, yes), _drift(g, no)))


def filled(x: Any, fill: Any) -> Any:
    if not isinstance(x, Value) or isinstance(fill, Value) or _is_missing(fill):
        return where(is_among(x, [np.nan]), fill, x)
    if x.dtype == _TEXT and isinstance(fill, str):
        return Value(x.g, x.feature.through(lambda v: np.array([fill if _is_missing(text) else text for text in v], object), [("Fill", (fill,))]), _TEXT)
    if _is_text(x) or _is_text(fill):
        raise Unknown("it mixes strings and numbers in a column")
    return Value(x.g, jumps.defined(x.g, x.feature), x.dtype).through(lambda v: np.where(np.isnan(v), fill, v), [("Fill", (fill,))])


def mapped(x: Any, table: Mapping[Any, Any], keeps_others: bool) -> Any:
    """Is pandas' replace, or else its map. As there, a key of another type matches nothing."""
    if not isinstance(x, Value):
        raise Unknown("it maps a constant")
    table = {old: new for old, new in table.items() if _is_missing(old) or _is_text(old) == _is_text(x)}
    if isinstance(x.feature, Number) and x.feature.is_as_given and x.feature.source.given is not None:  # No request has an infinity.
        table = {old: new for old, new in table.items() if _is_missing(old) or old not in (np.inf, -np.inf)}
    gap = next((new for old, new in table.items() if _is_missing(old)), np.nan)
    if keeps_others and _is_text(x) and all(_is_missing(new) or isinstance(new, str) for new in table.values()):
        swap = np.vectorize(lambda text: gap if _is_missing(text) and not _is_missing(gap) else table.get(text, text), [object])
        return Value(x.g, x.feature.through(swap, [("Swap", pair) for pair in table.items()]), _TEXT)
    if any(map(_is_text, table.values())) or keeps_others and _is_text(x):
        raise Unknown("it maps to strings, or mixes them with numbers")
    if _is_text(x):
        found = _looked_up(x.g, x.feature, list(table), lambda text: gap if _is_missing(text) else table.get(text, np.nan))
        return Value(x.g, found, np.dtype(np.float64))
    if keeps_others and len(table) == 1 and isinstance(x.feature, Number) and x.feature.is_as_given:  # An encoder can still take the column.
        ((old, new),) = table.items()
        new = np.nan if _is_missing(new) else new
        return filled(x, new) if _is_missing(old) else x.through(lambda v: np.where(v == old, new, v), [("Swap", (old, new))])
    return functools.reduce(lambda y, pair: where(is_among(x, [pair[0]]), pair[1], y), table.items(), x if keeps_others else np.nan)


def rounded(x: Any, decimals: int) -> Any:
    if not isinstance(x, Value) or x.dtype == _TEXT:
        return x if _is_text(x) else np.round(x, decimals)
    first, last = ("Mul", "Div") if decimals > 0 else ("Div", "Mul")
    steps: list[Step] = [(first, (10.0 ** abs(decimals),)), ("Round", ()), (last, (10.0 ** abs(decimals),))]
    return x.through(lambda v: np.round(v, decimals), steps if decimals else steps[1:2])


def converted(x: Any, dtype: Any) -> Any:
    """Is astype. A gap has no integer, and nor has a value beyond the type, so a request that gives one is refused."""
    if str(dtype) == "category" or np.dtype(dtype) == _TEXT:
        return x
    if not isinstance(x, Value):
        return np.dtype(dtype).type(x)
    if (dtype := np.dtype(dtype)) == x.dtype and dtype.kind not in "iub" or x.flag and dtype.kind in "fiub":
        return Value(x.g, x.feature, dtype, x.flag)
    if dtype.kind == "b":
        return _flag(_truth(x.g, x), x)
    if dtype in (np.float32, np.float64):
        return x.through(lambda v: v.astype(dtype), [("Identity", ())] * (dtype == np.float32))
    if dtype.kind not in "iu" or x.dtype == _TEXT:
        raise Unknown(f"it converts a column to {dtype}")
    least, end = float(np.iinfo(dtype).min), float(np.iinfo(dtype).max + 1)
    x.g.refuse(jumps.holds(x.g, x.feature, lambda v: ~((least <= v) & (v < end)), [least, end]))
    return Value(x.g, x.through(np.trunc, FUNCTIONS[np.trunc]).feature, dtype)
