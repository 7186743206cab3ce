"""Guarding the model's jumps against the last bits of a function such as Log, on which no two engines agree.

Each such function's result gets a least and a greatest value that hold ours and ONNX Runtime's. Rounding keeps the order of
numbers, so the same nodes, run on those bounds, bound whatever follows. A jump that is the same at all of them is the model's.
A sum is inexact too, for the order of its terms. sums.py says which ones get bounds, and how wide.

Any engine gives equal results for equal operands, so those tie everywhere. A bounded value's pedigree tells them from
results that are equal only here: it is the same formula, with the inexact functions left out.
"""

import functools
import itertools
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from . import graph as g
from . import spell, sums
from .functions import MAX_PRODUCTS, is_whole, less
from .graph import Tensor, Value, add, mul, sub, where
from .graph import elementwise as apply

Bounds = tuple[Value, Value]

NEAR_TIE = "is so near a tie that float32's last bits decide it"
_UNIT = 2.0**-23  # of float32's last place
_LOG_UNIT, _EXP_UNIT = 2.0**-50, 1.8e-13  # what stands for it in the card's series for doubles
_JUMPS = g.JUMPS | {"AtMost", "Lookup", "Remainder", "Leaves", "ArgMax"}
# These grow with each of their operands.
_RISING = g.MOVES | {"Concat", "Add", "Max", "Min", "Where", "Sqrt", "Single", "Widened", "Present"}
_RISING |= {"ReduceMax", "ReduceSum", "SumInOrder", "Gather", "Pick", "Dropped", "Features", "MaxPool", "Centered"}
_EXACT = {"Mul", "Div", "Abs", "Nonzero", "LeakyRelu", "PRelu", "HardSigmoid", "HardSwish", "Softsign", "ThresholdedRelu", "Remainder"}
# How far two engines may differ in a function: in units of its result's last place, and of that of 1.
_ERRORS: dict[str, tuple[float, float]] = {
    **dict.fromkeys(("Log", "Exp"), (5, 0)),
    "Tanh": (5, 0),  # ONNX Runtime's is within 2.8 for every float32, and ours within 1.5
    **dict.fromkeys(("Erf", "Atan", "Sinh", "Cosh", "Softplus"), (10, 0)),
    "Sigmoid": (0, 2.5),
    **dict.fromkeys(("Sin", "Cos", "Tan", "Elu", "Selu", "Celu", "Gelu", "Mish"), (10, 3)),
}
# ONNX Runtime's Sigmoid and Tanh can pass 1, just before the operands from which they are 1 for every engine.
_RANGES = {"Sigmoid": (0, 2), **dict.fromkeys(("Erf", "Sin", "Cos"), (-1, 1))}
_FLAT = {"Sigmoid": 18, "Tanh": 10}
_AGREED_POWER = 2**16  # Engines agree in every bit of the logarithms of the powers of two up to this.
_CHOICES = {"Max", "Min", "ReduceMax"}


def plan(results: Sequence[Tensor], is_lavish: bool = False) -> sums.Plan:
    return sums.plan(results, _jumps(results), _is_inexact, is_lavish)


def _jumps(results: Sequence[Tensor]) -> set[Tensor]:
    tensors = g.ancestors(results)
    counted = {*results, *(x for t in tensors for x in t.tensors if not (_is_clamp(t) and x is t.args[0]))}
    return {t for t in counted if t.op in _JUMPS} - {test for t in tensors for test in _segment_tests(t)}


def guards(results: Sequence[Tensor], how: sums.Plan, margin: float = 1) -> list[Tensor]:
    """The margin multiplies the errors of sums."""
    jumps, near, found = _jumps(results), _Near(how, margin), []
    for t in g.ancestors(jumps):
        if t in jumps and (t.op == "Leaves" or any(x in near.bounds for x in t.tensors)):
            is_summed = not near.summed.isdisjoint(t.tensors)
            fault = f"{t.origin} is so near a jump that the last bits of an earlier function decide it"
            fault = f"{t.origin} {NEAR_TIE}" if is_summed or t.op == "ArgMax" else fault
            found += g.noted(functools.partial(_steady, t, near.features if t.op == "Leaves" else near.bounds, near.pedigrees, is_summed), False, fault)
        near.follow(t, t in how.bounded)
    return found


class _Near:
    """Has what is known of each inexact value. Only the nodes that some guard needs get into the file."""

    def __init__(self, how: sums.Plan, margin: float) -> None:
        self._how, self._margin = how, margin
        self.bounds: dict[Tensor, Bounds] = {}
        self.features: dict[Tensor, Bounds] = {}  # of trees. Only the splits on a request's way count, so their ranks have no guards
        self.pedigrees: dict[Tensor, Value] = {}
        self.summed: set[Tensor] = set()  # the values whose bounds have a sum's error
        self._variances: dict[Tensor, Value] = {}  # of sums, and of what only shifts or clips them. The next sum needs no more

    def follow(self, t: Tensor, is_sum: bool) -> None:
        is_near = any(x in self.bounds for x in t.tensors)
        note = functools.partial(g.noted, double=_is_fine(t) if _is_inexact(t) else t.double, origin=t.origin)
        if is_sum and t.op in sums.COMPOUND:
            self._follow_parts(t)
        elif is_sum and t.op in sums.SIMPLE:
            variances = note(lambda: [self._variance(x) for x in t.args])
            self.bounds[t] = note(lambda: _around((t, t), mul(sums.error(t, variances), self._margin)))
            self._variances[t], self.pedigrees[t] = note(lambda: (sums.variance(t, variances), sums.pedigree(t)))
        elif is_near and t in self._how.in_order:
            self.bounds[t], self.pedigrees[t] = note(lambda: _in_order(t, self.bounds[t.source])), note(lambda: sums.pedigree(t))
        elif is_sum or _is_inexact(t) or is_near and t.op in _RISING | _EXACT | {"Pow", "Softmax"}:
            (self.features if t.op == "Features" else self.bounds)[t] = note(lambda: _bounds(t, self.bounds))
            self.pedigrees[t] = note(lambda: _pedigree(t, self.pedigrees))
            if sums.keeps_variance(t) and t.source in self._variances:
                self._variances[t] = self._variances[t.source]
        else:
            return
        self.summed.update([t] * (is_sum or not self.summed.isdisjoint(t.tensors)))

    def _follow_parts(self, t: Tensor) -> None:
        y = g.noted(lambda: spell.node(t, t.args), False, t.origin)
        for part in g.ancestors([y], t.tensors):
            self.follow(part, part.op in sums.SIMPLE)
        # Engines spell it in other ways, so even an exact sum inside leaves a few roundings.
        self.bounds[t] = g.noted(lambda: _around(self.bounds.get(y, (t, t)), mul(apply("Min", apply("Abs", t), 1e36), 2 * _UNIT)), False, t.origin)
        self.pedigrees[t] = self.pedigrees.get(y, t)

    def _variance(self, x: Value) -> Value | None:
        if not isinstance(x, Tensor) or x not in self.bounds or not self._how.carries:
            return None
        if x in self._variances:
            return self._variances[x]
        radius = apply("Max", sub(x, self.bounds[x][0]), sub(self.bounds[x][1], x))
        return mul(radius, radius)


def _around(bounds: Bounds, error: Value) -> Bounds:
    return sub(bounds[0], error), add(bounds[1], error)


def _in_order(t: Tensor, ends: Bounds) -> Bounds:
    """Bounds a sum in order, which rises with each of its terms."""
    if t.op == "MatMul":
        rises, rows = np.asarray(t.args[1]).T >= 0, [g.reshape(end, (-1, 1, end.shape[-1])) for end in ends]
        ends = g.expand(where(rises, *rows), (1, *rises.shape)), g.expand(where(rises, *rows[::-1]), (1, *rises.shape))
    return spell.ordered(t, [ends[0], *t.args[1:]]), spell.ordered(t, [ends[1], *t.args[1:]])


def _is_clamp(t: Tensor) -> bool:
    """Whether t chooses between the two values that it compares. That is no jump."""

    def same(a: Value, b: Value) -> bool:
        return a is b if isinstance(a, Tensor) or isinstance(b, Tensor) else np.array_equal(a, b)

    if t.op != "Where" or not isinstance(test := t.args[0], Tensor) or test.op not in ("Less", "AtMost"):
        return False
    return any(all(map(same, sides, t.args[1:])) for sides in (test.args, test.args[::-1]))


def _segment_tests(t: Tensor) -> list[Tensor]:
    """If t is a value's offset from the start of its segment, lists the comparisons that find that. An interpolation has no jump there."""
    if t.op != "Add" or len(t.tensors) != 2 or (start := t.tensors[1]).op != "Mul" or start.source.op != "Embed":
        return []
    tests = [x for x in g.ancestors([start], [t.source]) if x.op in ("Less", "AtMost") and x.tensors == [t.source]]
    return [x for x in tests if x.double and all(np.isin(c, np.asarray(start.source.args[1])).all() for c in x.args if not isinstance(c, Tensor))]


def _pedigree(t: Tensor, pedigrees: Mapping[Tensor, Value]) -> Value:
    operands = [pedigrees.get(x, x) if isinstance(x, Tensor) else x for x in t.args]
    if _is_inexact(t):  # Each function has a gain of its own.
        return mul(functools.reduce(lambda a, b: add(a, mul(b, np.pi)), operands), 0.9 ** (1 + [*_ERRORS, "Pow", "Half"].index(t.op)))
    if t.op not in _CHOICES:
        return operands[0] if t.op in ("Sqrt", "Softmax") else _on(t, pedigrees)
    is_chosen = apply("Equal", t, t.args[0])
    return _on(t, {t.source: where(is_chosen, operands[0], -np.inf)}) if t.op == "ReduceMax" else where(is_chosen, *operands)


def _is_inexact(t: Tensor) -> bool:
    if t.op == "Pow" and not isinstance(t.args[1], Tensor) and t.args[1].size == 1 and t.args[1].item() in (-1, 0.5, 1, 2, 3):
        return False
    return (t.op in _ERRORS or t.op in ("Pow", "Half")) and not t.integer


def _is_fine(t: Tensor) -> bool:
    """Whether the card computes a function in doubles. It has no Tanh or Erf, and no float that the proof has computed."""
    return bool(t.double) and t.op not in ("Tanh", "Erf") and (t.source.op != "Widened" or g.is_given(t.source.source))


def _on(t: Tensor, others: Mapping[Tensor, Value]) -> Tensor:
    """Returns t's node with others in place of some operands."""
    y = Tensor(t.op, [others.get(x, x) if isinstance(x, Tensor) else x for x in t.args], t.shape, **t.attributes)
    y.integer, y.double = t.integer, t.double
    return y


def _corners(t: Tensor, bounds: Mapping[Tensor, Bounds]) -> list[Value]:
    """Returns t, and its node on each choice of its operands' bounds."""
    near = [x for x in dict.fromkeys(t.tensors) if x in bounds]
    return [t, *(_on(t, dict(zip(near, ends, strict=True))) for ends in itertools.product(*(bounds[x] for x in near)) if ends)]


def _extremes(values: Sequence[Value]) -> Bounds:
    return functools.reduce(functools.partial(apply, "Min"), values), functools.reduce(functools.partial(apply, "Max"), values)


def _bounds(t: Tensor, bounds: Mapping[Tensor, Bounds]) -> Bounds:
    gain = t.args[1] if t.op in ("Mul", "Div") and not isinstance(t.args[1], Tensor) else np.zeros(())
    if t.op in _RISING or (gain > 0).all() or (gain < 0).all():
        low, high = (_on(t, {x: bounds[x][end] for x in t.tensors if x in bounds}) for end in (0, 1))
        return (high, low) if (gain < 0).all() else (low, high)
    if t.op == "Softmax":
        width = g.reduce("ReduceMax", apply("Present", sub(*bounds[t.source][::-1])), [-1]) if t.source in bounds else 0
        return _around((t, t), mul(t, add(width, 4 * _UNIT)))
    if t.op == "Half":  # ONNX Runtime may leave the rounding out.
        return _extremes([*_corners(t, bounds), *bounds.get(t.source, [t.source])])
    least, greatest = _extremes(_corners(t, bounds))
    if not _is_inexact(t):
        return least, greatest
    error = apply("Min", _error(t), 1e36)  # An infinity is its own bounds.
    least, greatest = sub(least, error), add(greatest, error)
    return (apply("Max", least, _RANGES[t.op][0]), apply("Min", greatest, _RANGES[t.op][1])) if t.op in _RANGES else (least, greatest)


def _error(t: Tensor) -> Value:
    size, x, unit = apply("Abs", t), t.args[0], _UNIT if not _is_fine(t) else _LOG_UNIT if t.op == "Log" else _EXP_UNIT
    if t.op != "Pow":
        relative, absolute = _ERRORS[t.op]
        error = add(mul(size, relative * unit), absolute * unit)
        if t.op in _FLAT and not t.double:
            error = where(less(apply("Abs", x) if t.op == "Tanh" else x, _FLAT[t.op]), error, 0)
        if t.op == "Log" and _is_fine(t):  # Engines agree on which side of 1 the logarithm of each double lies.
            error = apply("Min", error, mul(apply("Abs", sub(t, 1)), 0.25))
            error = where(mul(is_whole(x), is_whole(apply("Div", _AGREED_POWER, x))), 0, error)
        if t.op == "Exp":  # So small an operand gives 1.
            return where(less(apply("Abs", x), 2.0**-55), 0, error)
        return error if t.op == "Softplus" else where(apply("Equal", x, 0), 0, error)
    p, logarithm = t.args[1], apply("Min", apply("Abs", apply("Log", size)), 750)
    is_exact = add(mul(mul(is_whole(x), is_whole(p)), less(logarithm, np.log(g.EXACT))), add(apply("Equal", x, 1), apply("Equal", p, 0)))
    units = add(mul(logarithm, 4), add(mul(apply("Min", apply("Abs", p), MAX_PRODUCTS), 0.5), 4))
    return where(less(0, is_exact), 0, mul(mul(size, unit), units))


def _steady(t: Tensor, bounds: Mapping[Tensor, Bounds], pedigrees: Mapping[Tensor, Value], is_summed: bool) -> list[Value]:
    """Returns the guards of a jump. A NaN passes them, since it is one for every engine."""
    if t.op == "ArgMax":
        return [_unrivalled(t.source, bounds[t.source], pedigrees[t.source])]
    if any(not isinstance(c, Tensor) and np.isinf(c).all() for c in t.args):
        return []
    if is_summed and t.op in ("Floor", "Ceil", "Round"):  # A price's last cent is little more than the layer's own error.
        return [sub(1, mul(less(*_extremes(_corners(t, bounds))), less(sub(*bounds[t.source][::-1]), 2.0**-10)))]
    if len(t.tensors) != 2 or not all(x in bounds for x in t.tensors):
        return [sub(1, less(*_extremes(sides))) for sides in _sides(t, bounds)]
    tests = g.noted(lambda: [apply("Equal", *t.tensors), apply("Equal", *(pedigrees[x] for x in t.tensors))], t.double, t.origin)
    # One value is at its least on both sides, or at its greatest, as in p == max(p).
    return [sub(1, where(mul(*tests), less(*_extremes([*sides[:2], sides[-1]])), less(*_extremes(sides)))) for sides in _sides(t, bounds)]


def _unrivalled(x: Tensor, bounds: Bounds, pedigree: Value) -> Value:
    """Is 1 if all the values that could be a row's greatest are one value, or are exact."""
    low, high = bounds
    is_out = less(high, g.reduce("ReduceMax", low, [-1]))

    def greatest(y: Value) -> Value:
        return g.reduce("ReduceMax", where(is_out, -np.inf, y), [-1])

    differ = add(*(less(mul(greatest(mul(y, -1)), -1), greatest(y)) for y in (x, pedigree)))
    return sub(1, less(0, mul(differ, greatest(less(low, high)))))


def _sides(t: Tensor, bounds: Mapping[Tensor, Bounds]) -> Iterator[list[Value]]:
    """Yields lists of values that say on which side of a jump the bounds lie."""
    match t.op:
        case "Equal":
            for args in (t.args, t.args[::-1]):
                test = Tensor("Less", args, t.shape)
                test.double = t.double
                yield _corners(test, bounds)
        case "ThresholdedRelu":
            yield [less(t.attributes.get("alpha", 1), end) for end in bounds[t.source]]
        case "Lookup":
            yield [apply("Sign", sub(g.reshape(end, (*t.shape, 1)), t.attributes["keys"])) for end in bounds[t.source]]
        case "Remainder":
            low, high = (_on(t, {t.source: end}) for end in bounds[t.source])
            yield [less(high, low), np.zeros(())]
        case "Leaves":
            x = next(x for x in reversed(g.ancestors([t])) if x.op == "Features")
            if x in bounds:
                yield [t, *(_again(t, {x: end}) for end in bounds[x])]
        case _:
            yield _corners(t, bounds)


def _again(t: Tensor, others: dict[Tensor, Value]) -> Value:
    for x in g.ancestors([t], list(others)):
        others[x] = _on(x, others)
    return others[t]
