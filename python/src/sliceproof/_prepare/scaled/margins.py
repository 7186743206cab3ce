"""Marking the results that an activation's error could decide: those beside a jump, on a steep slope, at a near tie of classes, or normalized from little.

No precision gets such a step right for every request. So each has a margin, which is twice the greatest error of its operand in some requests.
That error is measured with a file that ends in the operands.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np

from .. import graph as g
from ..graph import Array, Tensor, Unsupported
from . import codes, curves, sums
from .curves import Function, Gauge
from .program import Node, Program, middles
from .reals import Real

_ABRUPT = 4  # times the steps beside it. A function that is put together from pieces may have no jump where they meet
_LEAST_JUMP, _MOST_CHANGE = 0.01, 0.1  # of a function's spread: a jump that counts, and what a slope may change within the margin
_LEAST_TOKEN_JUMP = 1e-3  # of a function's greatest value
_GRAIN = 2.0**-14  # of an operand's range: about the least error that it has
_DECIDED = 4  # A softmax whose greatest score leads by this changes little.
_FINEST, _DIGITS = 4, 13  # The scores of classes are rounded to these, so that the proof can take their maximum.
_CLEAR = 16  # margins. A normalization of smaller values would magnify their errors to over 3% of the greatest
_MAX_EXPONENT = 88  # The card's Exp takes no greater operand.

# Returns, for each of some values of the original, its samples there and in the new file.
Measure = Callable[[Mapping[str, tuple[Node, int]]], Mapping[str, tuple[Array, Array]]]
# Takes the margin, and the operand's values in some requests. It returns the mark, and says which of those requests have it.
Mark = Callable[[float, Array], tuple[codes.Coded, Array | bool]]


def is_rough(t: Tensor) -> bool:
    """Whether a node may jump, or have a slope with no bound."""
    last = t.args[-1]
    is_root = t.op == "Pow" and (isinstance(last, Tensor) or bool((last < 1).any()))
    return t.op in g.JUMPS | {"AtMost", "Quotient", "Log", "Sqrt", "Tan"} or is_root or t.op == "Div" and isinstance(last, Tensor)


def _steps(y: Function, table: curves.Table) -> tuple[Array, Array]:
    """Returns how far a function changes from each run of its arguments to the next, and how far it jumps there."""
    steps = np.abs(np.diff(table.values))
    jumps = np.where(steps > _ABRUPT * np.maximum(np.roll(steps, 2), np.roll(steps, -2)), steps, 0)
    for gap in y.gaps:  # The values of an Equal's runs don't show it.
        with np.errstate(all="ignore"):
            jumps[np.diff(np.sign(gap(table.arguments))) != 0] = np.inf
    return steps, jumps


def _is_steep(table: curves.Table) -> bool:
    """Whether a smooth function is as good as a jump, as a sigmoid of the difference of two amounts is."""
    moved = np.interp(table.arguments + _GRAIN * table.arguments[-1], table.arguments, table.values)
    return bool(np.abs(moved - table.values).max() > _LEAST_JUMP * np.ptp(table.values))


def _any(p: Program, ones: Node, least: int = 1) -> codes.Coded:
    """Is 1 if so many of a pooled value's channels are."""
    return codes.of_node(p.sum("z", (0, ones.shape[0]), (1, (ones, "oz"))), ()).map(lambda count: count >= least)


@dataclass
class _Watched:
    gauge: Gauge
    x: Real  # the value that the gauge names
    mark: Mark


class Margins:
    def __init__(self, p: Program, real: Callable[[Tensor], Real]) -> None:
        self._p, self._real = p, real
        self._watched: list[_Watched] = []

    def _watch(self, gauge: Gauge | None, mark: Mark) -> None:
        if gauge is None:
            raise Unsupported("it has a jump or a steep slope, and the error of its operand can't be measured")
        self._watched.append(_Watched(gauge, self._real(gauge.tensor), mark))

    def function(self, y: Function) -> None:
        if not y.is_rough and y.base.token is not None:
            return
        table = curves.Table.of(self._p, y)
        if not y.is_rough and not _is_steep(table):
            return
        steps, jumps = _steps(y, table)
        if y.base.token is not None:
            if jumps.max() > _LEAST_TOKEN_JUMP * np.abs(table.values).max():
                raise Unsupported("it compares or rounds an activation of each token, and in most requests rounding would decide one of those")
            return

        def mark(margin: float, samples: Array) -> tuple[codes.Coded, Array]:
            # The samples may all lie on one side. A smooth step's range then says what matters, but a logarithm's is far too wide.
            least = np.ptp(table.values) * (1e-6 if y.is_rough else _LEAST_JUMP / _MOST_CHANGE)
            spread = float(max(np.interp(samples, table.arguments, table.values).std(), least))
            counted = np.where(jumps > _LEAST_JUMP * spread, spread + 1, np.minimum(steps, spread + 1))
            passed, at = np.cumsum(np.append(0, counted)), table.arguments
            below, above = np.searchsorted(at, at - margin) - 1, np.searchsorted(at, at + margin, "right")
            is_near = passed.take(above, mode="clip") - passed.take(below, mode="clip") > _MOST_CHANGE * spread
            return _any(self._p, table.read(self._p, is_near)), is_near.take(np.searchsorted(at, samples), mode="clip").any(1)

        self._watch(y.gauge, mark)

    def classes(self, scores: Node, unit: float, gauge: Gauge | None, is_softmax: bool) -> None:
        """Watches for a second score near the greatest. The margin allows for the errors of both. A softmax is a jump only if those are great."""
        p = self._p
        if is_softmax and _GRAIN * scores.size * unit / 4 <= _LEAST_JUMP:
            return

        def mark(margin: float, samples: Array) -> tuple[codes.Coded, bool]:
            if is_softmax:
                margin = margin + _DECIDED if margin > _MOST_CHANGE else -math.inf
            runs = middles(_FINEST, _DIGITS)
            raised = p.curve(p.sum("zo", scores.size, (1, (scores, "oz"))), _FINEST, _DIGITS, (runs - runs[0]) / 2**_FINEST)
            top = p.sum("z", (0, raised.hi), (1, (p.node("Max", [raised], (1, 1), 0, raised.hi), "za")))
            gaps = p.sum("oz", raised.hi, (1, (top, "z")), (-1, (raised, "zo")))
            within = (margin + np.abs(samples.max(1)).max() * 2.0 ** (2 - _DIGITS)) / unit / 2**_FINEST + 2
            return _any(p, p.curve(gaps, 0, 9, middles(0, 9) <= within), 2), False  # No later step reads an output.

        self._watch(gauge, mark)

    def normalization(self, x: Real, gauge: Gauge | None, epsilon: float, centered: bool) -> None:
        """Watches for a pooled value whose channels are all small. A feature's error is the same however small the feature is."""
        p, n = self._p, x.shape[-1]

        def mark(margin: float, samples: Array) -> tuple[codes.Coded, Array]:
            least = _CLEAR * margin if epsilon < (_CLEAR * margin) ** 2 / n else 0  # A greater epsilon keeps the errors small.
            # The mean is taken off by a layer, whose own error is far below the margin.
            table = curves.Table.of(p, Function(sums.times_matrix(p, x, np.eye(n, dtype=np.float32) - 1 / n) if centered else x, np.abs))
            sizes = np.abs(samples - centered * samples.mean(1, keepdims=True))
            return _any(p, table.read(p, table.values < least), n), sizes.max(1) < least

        self._watch(gauge, mark)

    def marks(self, measure: Measure) -> list[codes.Coded]:
        if not self._watched:
            return []
        ends = {}
        for each in self._watched:
            node, unit = sums.fixed(self._p, each.x, is_output=True)
            ends[each.gauge.name] = node, round(math.log2(unit))
        measured, marks = measure(ends), []
        # A request that has taken the wrong side of one jump is marked, and must not widen the margins of later steps.
        counts = np.ones(len(next(iter(measured.values()))[0]), bool)
        for each in self._watched:
            theirs, ours = (each.gauge.operand(values[counts].astype(np.float64)) for values in measured[each.gauge.name])
            mark, is_marked = each.mark(2 * float(np.abs(theirs - ours).max()), theirs)
            marks.append(mark)
            if not np.all(is_marked):
                counts[counts] = np.logical_not(is_marked)
        return marks


def overflows(p: Program, x: Node, unit: float) -> Sequence[codes.Coded]:
    """Marks an operand that is too great for the card's Exp."""
    if x.hi * unit <= _MAX_EXPONENT:
        return []
    ones = p.curve(x, 0, 9, middles(0, 9) * unit > _MAX_EXPONENT - 1)
    return [codes.of_node(p.sum(x.token, (0, x.shape[0]), (1, (ones, x.letters))), () if x.token == "z" else (0,)).map(lambda count: count > 0)]
