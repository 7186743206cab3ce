"""Bounding how far each value of the file can be from the float model's, in any result that is not marked as saturated.

Each rounding adds half a step. A sum adds its operands' errors times the sizes of its weights, and what the rounding of those
weights can do. A function adds all that it can move by, outside the places at which doubts.py marks the result.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from . import graph as g
from .graph import Tensor
from .linear import collect, is_linear
from .quantize import FINE, Operand, Quantizer


class Error(NamedTuple):
    most: float
    paths: float  # the ways by which some rounding reaches the value. The more there are, the less likely is the worst case.


EXACT, UNKNOWN = Error(0, 0), Error(math.inf, math.inf)
_BY_PRODUCT = 100  # A factor is bounded by its range, which is some ten times its usual size. So many errors add up to as much.


class Errors:
    def __init__(self, q: Quantizer, through: Callable[[Operand, Error], Error]) -> None:
        """through gives the error of a function, from that of its operand."""
        self._q, self._through = q, through
        self._known: dict[Tensor, Error] = {}

    def of(self, t: Tensor) -> Error:
        """Bounds t in the coarsest form that the file has."""
        if t not in self._known:
            (most, paths), step = self._unrounded(t), self._q.steps.get(t)
            if step == 0 and most:  # An integer that is off is rounded to another.
                step = 1
            self._known[t] = Error(most + step / 2, paths + 1) if step else Error(most, paths)
        return self._known[t]

    def _unrounded(self, t: Tensor) -> Error:
        q, forms = self._q, []
        for operand in q.operands.get(t, []):
            forms.append(self._through(operand, self.of(operand.tensor)))
        for total in q.sums.get(t, []):
            forms.append(_added([Error(total.slack, 0), *(_times(self.of(x), gain, count) for x, gain, count in total.gains)]))
        if is_linear(t) and t not in q.sums and (multiple := collect(t, q.readers).as_multiple()):
            forms.append(_times(self.of(multiple[0]), multiple[1], 1))
        if forms:
            return _worst(forms)
        if t.op in g.MOVES | {"Concat", "MaxPool", "ReduceMax", "Ordinary"}:
            return _worst([self.of(x) for x in t.tensors])
        if t.raw or t.op in ("Input", "ArgMax") or t.base is not t and not is_linear(t):  # The last compares exactly.
            return EXACT
        match t.op:
            case "Embed":
                return UNKNOWN if self.of(t.source).most else EXACT
            case "ReduceSum":
                return _times(self.of(t.source), t.source.size // t.size, t.source.size // t.size)
            case "AveragePool":
                return _times(self.of(t.source), 1, math.prod(t.attributes["kernel_shape"]))
            case "Mul" | "MatMul" if len(t.tensors) == 2:
                (a, b), count = map(self.of, t.tensors), t.source.shape[-1] if t.op == "MatMul" else 1
                size_a, size_b = (max(map(abs, q.range(x, FINE))) for x in t.tensors)
                return _times(_added([_times(a, size_b + b.most, 1), _times(b, size_a, 1)]), count, count * _BY_PRODUCT)
        return UNKNOWN


def _times(error: Error, gain: float, count: int) -> Error:
    return Error(error.most * gain, error.paths * count) if error.most and gain else EXACT


def _added(errors: list[Error]) -> Error:
    return Error(*map(sum, zip(*errors)))


def _worst(errors: list[Error]) -> Error:
    return Error(*map(max, zip(*errors)))
