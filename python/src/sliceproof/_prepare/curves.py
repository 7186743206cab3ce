"""How far a function of one value can move, around each code of its operand. It is computed, so it may be written in any way."""

import math

import numpy as np

from . import graph as g
from .graph import Array, Tensor
from .quantize import Codes
from .writer import Program

_AROUND = np.concatenate([[0], *(sign * 4.0 ** -np.arange(1, 8) for sign in (-1, 1))])  # in codes
_MAX_TURNS = 1 << 12


class Curve:
    """A function's value at each code, and its least and greatest from half a code below to half a code above."""

    def __init__(self, t: Tensor, x: Tensor, codes: Codes) -> None:
        inner, places = g.ancestors([t], [x]), np.arange(2 * codes.lo - 1, 2 * codes.hi + 2) / 2
        values = dict(zip(inner, Program(inner, [x], threads=1).run({x: places * codes.scale})))
        y = values[t].astype(np.float64)
        self.values = y[1::2]
        self._least, self._greatest = (pick.reduce([y[:-1:2], self.values, y[2::2]]) for pick in (np.fmin, np.fmax))
        # A peak may be narrower than a code. It then lies where some node's operand passes 0, or its two operands cross.
        values[x] = places * codes.scale
        turns = np.concatenate([_zeros(places, gap) for node in inner for gap in _gaps(node, values)] + [np.zeros(0)])
        around = (np.unique(turns)[:_MAX_TURNS, None] + _AROUND).ravel().clip(places[0], places[-1])
        if around.size:
            (y,) = Program([t], [x], threads=1).run({x: around * codes.scale})
            cells = np.rint(around).clip(codes.lo, codes.hi).astype(int) - codes.lo
            with np.errstate(invalid="ignore"):
                np.fmin.at(self._least, cells, y)
                np.fmax.at(self._greatest, cells, y)

    def changes(self, reach: float) -> Array:
        """Says how far the function can be from its value at each code, if its operand is within so many codes of that."""
        cells = max(0, math.ceil(reach - 0.5))
        with np.errstate(invalid="ignore"):
            return np.asarray(np.fmax(widened(self._greatest, cells) - self.values, widened(-self._least, cells) + self.values))


def widened(x: Array, reach: int) -> Array:
    """Returns the greatest of the values that are within so many places of each."""
    x, done = x.copy(), 0
    while step := min(done + 1, reach - done, len(x) - 1) if done < len(x) else 0:
        before = x.copy()
        np.fmax(x[step:], before[:-step], out=x[step:])
        np.fmax(x[:-step], before[step:], out=x[:-step])
        done += step
    return x


def _gaps(node: Tensor, values: dict[Tensor, Array]) -> list[Array]:
    args = [np.asarray(values[x] if isinstance(x, Tensor) else x, np.float64) for x in node.args]
    with np.errstate(invalid="ignore"):
        crosses = [args[0] - args[1]] if node.op in ("Max", "Min", "Less", "Equal") else []
    return [] if g.is_scaling(node) else [x for x in args + crosses if x.ndim]


def _zeros(places: Array, y: Array) -> Array:
    (i,) = np.nonzero((np.sign(y[:-1]) != np.sign(y[1:])) & np.isfinite(y[:-1]) & np.isfinite(y[1:]))
    return np.asarray(places[i] + (places[i + 1] - places[i]) * y[i] / (y[i] - y[i + 1]))
