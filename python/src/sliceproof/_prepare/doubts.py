"""Marking a result as saturated where rounding may have decided it.

Most functions turn a small error into a small error. Two kinds don't: those that jump, such as a comparison, a Floor or an
ArgMax, and a normalization of a row whose values are nearly equal. The error of their operand is measured on the samples, and a
request that comes too close for that error is marked.
"""

import math
from collections.abc import Mapping
from dataclasses import replace

import numpy as np
from onnx import TensorProto

from . import graph as g
from .graph import Array, Tensor
from .linear import is_linear
from .quantize import INT16, Codes, Quantizer
from .report import MAX_ERROR
from .writer import Program, integers

_MARGIN = 3  # times the error that 95% of the samples keep within
_ROUNDING = math.sqrt(1 / 12)  # the RMS error of rounding, in codes
_ORDINARY = 8  # a row is not blamed for the errors before it until it deviates so many times less than most do
_NOISE = 2.0**-20  # of a function's range: float32 can make a jump of this size where there is none
_SLIGHT = 0.01  # of a rounded quantity, and of its range: one unit more or less is then no worse than any other error


def mark(q: Quantizer, t: Tensor, rounded: Array, true: Array) -> bool:
    """Watches one of q.doubts, given its operand's values for some samples. Says whether ordinary requests may be marked."""
    codes = q.doubts[t]
    rounded, true = rounded.astype(np.float64) / codes.scale, true.astype(np.float64) / codes.scale
    errors = np.where(np.isfinite(true), rounded - true, 0)
    if t.op == "Normalize":
        return _mark_flat_rows(q, t, codes, rounded, errors)
    margin = _MARGIN * float(np.quantile(np.abs(errors), 0.95, axis=0).max()) + 0.5 * (t in q.narrowed)
    # The samples' rounding errors mostly cancel. Those of a request's equal values add up, in both values of a tie.
    margin = max(margin, q.rounding(operand(t), codes) * math.sqrt(2 if t.op == "ArgMax" else 1))
    if operand(t).integer and codes.scale == 1 and not margin:
        return False
    return (_mark_near_ties if t.op == "ArgMax" else _mark_near_jumps)(q, t, codes, max(margin, 1))


def operand(t: Tensor) -> Tensor:
    return t.source if t.op in ("Normalize", "ArgMax") else t.base


def measured(q: Quantizer, t: Tensor) -> str:
    """Names the value of the file that has the error of t's operand."""
    return q.floats(t.base) if t in q.narrowed else q.values(q.doubts[t])


def _mark_flat_rows(q: Quantizer, t: Tensor, codes: Codes, rows: Array, errors: Array) -> bool:
    """A normalization's error is its operand's, over the row's deviation."""

    def deviations(x: Array) -> Array:
        return np.asarray(x.std(-1) if t.attributes["centered"] else np.sqrt((x**2).mean(-1)))

    before = min(np.median(deviations(errors)) / MAX_ERROR, np.median(deviations(rows)) / _ORDINARY)
    least, epsilon = math.ceil(max(_ROUNDING / MAX_ERROR, before)), t.attributes["epsilon"] / codes.scale**2
    if epsilon < least**2:
        q.writer.ends[q.floats(t)] = [least]
    return bool((deviations(rows) ** 2 + epsilon < least**2).any())


def _mark_near_ties(q: Quantizer, t: Tensor, codes: Codes, margin: float) -> bool:
    """Counts the values of each row that are near its greatest."""
    node, last, units = q.writer.node, integers(-1), replace(codes, scale=1)
    top = q.clipped(node("ReduceMax", q.values(units), last), units)
    below = node("Add", q.times(units, np.array(1), 1), q.times(top, np.array(-1), 1))
    near = q.clipped(node("Add", below, np.array(math.ceil(math.sqrt(2) * margin) + 1, np.float32)), Codes("", 1, 0, 1))
    q.mark(node("Sub", node("ReduceSum", q.values(near), last), np.ones((), np.float32)))
    return True


def _mark_near_jumps(q: Quantizer, t: Tensor, codes: Codes, margin: float) -> bool:
    near = _near_jumps(q, t, codes)
    if not near.any():
        return False
    # A table says which codes are too near. It has a row for every few of them, if there are more than an index can tell.
    step = math.ceil(codes.levels / INT16)
    reach, places = math.ceil(margin) + step // 2, np.arange(0, codes.levels + step - 1, step)
    below = np.concatenate([[0], np.cumsum(near)])
    table = below[np.minimum(places + reach + 1, codes.levels)] > below[np.maximum(places - reach, 0)]
    shifted = q.writer.node("Sub", q.values(codes), np.array(codes.lo * codes.scale, np.float32))
    row = q.clipped(shifted, Codes("", step * codes.scale, 0, len(table) - 1)).name
    flags = q.writer.node("Gather", table.astype(np.int16), q.writer.node("Cast", row, to=TensorProto.INT64))
    q.mark(q.values(Codes(flags, 1, 0, 1)))
    return True


def _near_jumps(q: Quantizer, t: Tensor, codes: Codes) -> Array:
    """Says of each code of t's base whether t may jump between it and its neighbours."""
    grid, s = np.arange(codes.lo, codes.hi + 1) * codes.scale, q.statistics[t]
    extent, near = _extent(q, t), np.zeros(codes.levels, bool)
    if not g.jumps(t):  # It is only steep, and so is watched wherever a code more or less matters.
        (y,) = Program([t], [t.base], threads=1).run({t.base: grid})
        rises = np.abs(np.diff(y, prepend=y[0], append=y[-1])) > MAX_ERROR * (s.bounds[1] - s.bounds[0])
        near = rises[:-1] | rises[1:]
    for jump in g.jumps(t):
        results, *tensors = Program([jump, *jump.tensors], [t.base], threads=1).run({t.base: grid})
        args = [(tensors.pop(0) if isinstance(x, Tensor) else x).astype(np.float64) for x in jump.args]
        with np.errstate(invalid="ignore", divide="ignore"):
            x = args[0] - args[1] if len(args) > 1 else args[0]
            edge, outcomes = _nearest_edge(jump, x)
            moves = np.abs(np.diff(x, prepend=x[0], append=x[-1]))
            close = np.abs(x - edge) < np.fmax(moves[:-1], moves[1:])
            # The jump may not show in t, as in Where(x > 0, x, 0). So t is computed at the edge, with each outcome.
            at_edge = grid + codes.scale * np.nan_to_num((edge - x) / np.gradient(x)).clip(-1, 1)
            if jump.op not in g.COMPARISONS:
                outcomes = [np.clip(y, np.fmin.reduce(results), np.fmax.reduce(results)) for y in outcomes]
            given = Program([t], [t.base, jump], threads=1)
            ys = [given.run({t.base: at_edge, jump: np.broadcast_to(y, grid.shape)})[0] for y in outcomes]
            if len(g.jumps(t)) > 1:  # Two jumps at one place can hide each other, unless they are made together.
                ys += [_from_side(t, at_edge, side * codes.scale / 8) for side in (-1, 1)]
            slight = 0 if t.integer else _NOISE * extent
            if jump.op in ("Floor", "Ceil", "Round"):
                slight = np.fmax(slight, np.fmin(_SLIGHT * np.fmin.reduce(np.abs(ys)), _slight_jump(q, t)))
            undefined = np.isnan(ys).any(0) & ~np.isnan(ys).all(0)  # as in Where(x > 0, x / Abs(x), 0), which may jump
            near |= close & (undefined | (np.fmax.reduce(ys) - np.fmin.reduce(ys) > slight))
    return near


def _from_side(t: Tensor, places: Array, shift: float) -> Array:
    """Computes t at some values of its base, with the outcomes that its jumps have a little to one side."""
    outcomes = Program(g.jumps(t), [t.base], threads=1).run({t.base: places + shift})
    return Program([t], [t.base, *g.jumps(t)], threads=1).run({t.base: places, **dict(zip(g.jumps(t), outcomes))})[0]


def _slight_jump(q: Quantizer, t: Tensor) -> float:
    """Says how large a jump of t is slight beside all that is computed from it.

    That is 0 unless t is only scaled, moved, bounded and added up on its way to outputs of floats."""
    gains = {t: 1.0}  # how far a change of 1 in a value of t can move each tensor
    for x in q.tensors:
        if not gains.keys().isdisjoint(x.tensors):
            gains[x] = _gain(q, x, t, gains)
            if x in q.doubts or gains[x] == math.inf:
                return 0
    if t not in q.tensors or not q.exact.isdisjoint(gains):  # The former is a guard.
        return 0
    return _SLIGHT * min(_extent(q, x) / gain for x, gain in gains.items() if gain)


def _gain(q: Quantizer, x: Tensor, t: Tensor, gains: Mapping[Tensor, float]) -> float:
    def size(v: g.Value) -> float:
        return float(np.abs([q.statistics[v].least.min(), q.statistics[v].greatest.max()] if isinstance(v, Tensor) else v).max())

    moves = [gains.get(v, 0) if isinstance(v, Tensor) else 0 for v in x.args]
    if x.op == "Add":
        return sum(moves)
    if is_linear(x) or x.op == "Mul" and not any(v.integer for v in x.tensors if v in gains):
        return moves[0] * size(x.args[1]) + moves[1] * size(x.args[0])
    # Bounds can leave one column a single unit, which the extent of all the columns would hide.
    bounds = x.op in ("Max", "Min") and (x.size == 1 or x.base in (t, t.base))
    return max(moves) if bounds or x.op in g.MOVES | {"Concat", "ReduceSum"} else math.inf


def _extent(q: Quantizer, t: Tensor) -> float:
    return float(q.statistics[t].greatest.max() - q.statistics[t].least.min())


def _nearest_edge(jump: Tensor, x: Array) -> tuple[Array | float, list[Array | float]]:
    """Returns the place nearest to x at which a node jumps, and what it gives around there."""
    match jump.op:
        case "Floor":
            return np.rint(x), [np.rint(x) - 1, np.rint(x)]
        case "Ceil":
            return np.rint(x), [np.rint(x), np.rint(x) + 1]
        case "Round":
            return np.floor(x) + 0.5, [np.floor(x), np.floor(x) + 1]
        case "Sign":
            return 0, [-1, 0, 1]
        case "ThresholdedRelu":
            return jump.attributes.get("alpha", 1), [0, x]
    return 0, [0, 1]
