"""When a result in floats is the model's. Each condition is a guard: a tensor that is 1 where all is well, and whose origin says what it stands for."""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from . import graph as g
from . import zeros
from .convert import Plain, Range
from .functions import HALF_LIMIT, MAX_ANGLE, is_nan, less
from .graph import Tensor, Unsupported, Value, mul, sub, where
from .graph import elementwise as apply

_HIDE_NAN = g.COMPARISONS | {"AtMost", "IsNaN", "IsInf", "Lookup", "ThresholdedRelu", "Pow"}
_ARITHMETIC = {"Add", "Mul", "Div", "Abs", "Max", "Min", "Half", "Single", "Widened"}


def limits(plain: Plain) -> list[Tensor]:
    """Returns the guards that every sample must pass."""
    guards = [guard for each in plain.ranges for guard in _guard(functools.partial(_fits, each), False, f"{each.origin} overflows {each.dtype}")]
    for node in plain.nodes:
        if node.op == "Binarizer":
            guards += _guard(functools.partial(apply, "Equal", node.x, node.x), False, "a Binarizer is given a NaN")
    guards += plain.required
    return guards + [guard for t in g.ancestors(plain.results + guards) for guard in _limits(t)]


def doubts(plain: Plain) -> tuple[list[Tensor], list[Tensor]]:
    """Returns the guards of what two engines may compute differently, and the values of the request in which a -0 would matter."""
    tensors = g.ancestors(plain.results)
    guards = list(plain.attending)
    uses, signs = _Uses(tensors, plain.results), zeros.Signs(g.ancestors(filter(None, map(zeros.divisor, tensors))))
    signed: set[Tensor] = set()

    def unless(fault: Callable[[Tensor], Value], x: Tensor, t: Tensor, what: str) -> None:
        guards.extend(_guard(lambda: sub(1, mul(fault(x), uses.of(t))), False, f"{t.origin} {what}"))

    # A NaN that reaches an output marks the result anyway.
    hidden = set(g.ancestors([t for t in tensors if t.op in _HIDE_NAN]))
    for t in plain.spread_nan:
        if t in hidden:
            unless(is_nan, t, t, "is given a NaN")
    for t in tensors:
        if t.op == "Half":
            unless(functools.partial(_overflows_half, is_score=uses.is_score(t)), t.source, t, "overflows float16")
        elif x := zeros.divisor(t):
            # A Where after a quotient commonly drops it for either zero, and only the proof can tell that.
            if (given := signs.rests_on(x)) is None or given and isinstance(uses.of(t), Tensor):
                unless(lambda y: apply("Equal", y, 0), x, t, "divides by a zero whose sign is not certain")
            else:
                signed |= given
    return guards, sorted(signed, key=lambda t: t.number)


def _overflows_half(x: Tensor, is_score: bool) -> Value:
    """A mask often takes a softmax's scores below the range of float16, where they have no weight either way."""
    size = x if is_score else apply("Abs", x)
    return mul(sub(1, less(size, HALF_LIMIT)), less(size, np.inf))


class _Uses:
    """Knows what reads each tensor."""

    def __init__(self, tensors: Sequence[Tensor], results: Sequence[Tensor]) -> None:
        self._readers: dict[Tensor, list[Tensor]] = defaultdict(list)
        self._scores: set[Tensor] = set()
        for t in [Tensor("Output", results, ()), *reversed(tensors)]:
            passing = _ARITHMETIC - {"Mul", "Div", "Abs"} | g.MOVES | {"Where"}
            if t.op == "Softmax" or t.op in passing and self._scores.issuperset(self._readers[t]):
                self._scores.add(t)
            for x in t.tensors:
                self._readers[x].append(t)

    def is_score(self, t: Tensor) -> bool:
        """Whether t only adds to the scores of a softmax."""
        return t in self._scores

    def of(self, t: Tensor) -> Value:
        """Is 0 where a Where drops t, as in Where(b > 0, a / b, 0), and otherwise 1."""
        while len(readers := self._readers[t]) == 1 and readers[0].op in _ARITHMETIC:
            t = readers[0]
        if len(readers) == 1 and readers[0].op == "Where" and t is not (condition := readers[0].args[0]):
            return condition if t is readers[0].args[1] else sub(1, condition)
        return np.ones(())


def _guard(make: Callable[[], Value], double: bool | None, fault: str) -> list[Tensor]:
    guard = g.noted(make, double, fault)
    return [guard] if isinstance(guard, Tensor) else []


def _fits(each: Range) -> Value:
    x, limits = apply("Single", each.value), np.iinfo(each.dtype)
    return where(each.used, mul(less(limits.min - 1, x), less(x, limits.max + 1)), 1)


def _limits(t: Tensor) -> list[Tensor]:
    """Returns the guards of a node that ONNX Runtime may refuse, or whose spelling has a limit."""

    def guard(make: Callable[[], Value], fault: str, double: bool | None = False) -> list[Tensor]:
        return _guard(make, double, f"{t.origin} {fault}")

    def within(limit: Value | float) -> Value:
        return sub(1, less(limit, apply("Abs", t.args[0])))

    match t.op:
        case "Quotient":
            return guard(lambda: less(0, t.args[1]), "divides an integer by 0")
        case "ArgMax" if g.may_be_nan(t.source):
            return guard(lambda: sub(1, is_nan(g.reduce("ReduceMax", t.source, [-1]))), "is given a NaN")
        case "Dropped":
            return guard(lambda: less(-np.inf, g.reduce("ReduceMax", t, [-1])), "has too few finite values to choose from")
        case "Sin" | "Cos" | "Tan":
            return guard(lambda: within(MAX_ANGLE), f"is given an angle beyond {MAX_ANGLE:.1e}")
        case "Remainder":
            if isinstance(divisor := t.args[1], Tensor) or not np.isfinite(divisor).all() or not divisor.all():
                raise Unsupported(f"{t.origin} has a divisor that is not a finite constant other than 0")
            if (limit := g.remainder_limit(np.abs(divisor), bool(t.double))) is not None:
                return guard(lambda: within(limit), "is given over 2^20 times its divisor", t.double)
    return []
