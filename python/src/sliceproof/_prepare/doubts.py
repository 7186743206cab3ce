"""Marking a result as saturated where rounding may have decided it.

Most functions turn a small error into a small error. Those that jump don't, such as a comparison, a Floor or an ArgMax. Nor do
those that are steep beside their operand's error, nor a normalization of a row whose values are nearly equal. One rule covers all
but the last: a request is marked if an error within the margin could make a function jump, or move it by over 5% of its size.

The margin is the bound of errors.py, which holds for every request, if at most some thousand roundings lead to the operand. Through
more weights that bound grows far faster than any real error does. The margin is then an estimate from the samples, widened towards
the bound for as long as that marks few of them. An estimate holds only for requests that meet no steeper place than the samples
do, so any other such place is watched too. Watch.estimated says if some margin is no bound.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import cache

import numpy as np
from onnx import TensorProto

from . import graph as g
from .curves import Curve, widened
from .errors import EXACT, UNKNOWN, Error, Errors
from .graph import Array, Tensor
from .linear import is_linear
from .quantize import INT16, Codes, Operand, Quantizer
from .report import MAX_COLUMNS, MAX_ERROR, MAX_SATURATED
from .writer import Program, integers

_MARGIN = 3  # times the error that 95% of the samples keep within, which is the estimate
_BEYOND = 1.5  # times the greatest error of a sample that is not marked, if that is more
_RARE = 0.01  # of the samples, which are too few to show the errors of a place
_SELDOM = 0.1  # of the samples: so few may all be among those that the report doesn't measure
_UNSEEN = 3  # times as steep as at any such sample
_WIDEST = 16  # times the estimate. The errors of some thousands of equal values add up to so much.
_FEW_PATHS = 1 << 10  # a bound on so many errors is not far beyond what they can do
_AFFORDABLE = 0.03  # the share of the samples that may be marked for margins that are wider than the estimates
_STEEP = 0.25  # of its size: a function that an error moves by more is as good as a jump
_FAINT = 2.0**-12  # of its size: a function that moves by less has errors like those of any rounding
_ROUNDING = math.sqrt(1 / 12)  # the RMS error of rounding, in codes
_ORDINARY = 8  # a row is not blamed for the errors before it until it deviates so many times less than most do
_NOISE = 2.0**-20  # of a function's range: float32 can make a jump of this size where there is none
_SLIGHT = 0.01  # of a rounded quantity, and of its range: one unit more or less is then no worse than any other error


class Watch:
    """Adds the marks to a file, given each of q.operands and q.factors for some samples: as the file has it, and as it truly is.

    Margins and errors are in the operand's codes."""

    def __init__(self, q: Quantizer, samples: Mapping[Operand, tuple[Sequence[Array], Sequence[Array]]], is_accurate: Callable[[], bool]) -> None:
        self._is_accurate = cache(is_accurate)  # whether the outputs are, on the samples
        self.marks = False  # whether ordinary requests may be marked
        self.estimated = False  # whether some margin is less than its bound, where that matters
        self._q, self._samples, self.errors = q, samples, Errors(q, self._watch)
        self._marked: Array = np.zeros((), bool)  # the samples that are marked so far
        self._spent: Array = np.zeros((), bool)  # those of them that only the margins beyond the estimates mark
        self._early = set(g.ancestors(x.tensor for x in samples if x.function in q.operands))  # what some function may magnify
        # A function that only another reads, with no rounding between them, is watched as a part of that one.
        runs = {x.function for x in samples if not x.rounded and x.tensor is not x.function.source}.intersection(q.tensors)
        inner = {t.source for t in runs if q.readers[t.source] == 1} - q.doubts
        for t in sorted(q.operands.keys() - inner, key=lambda t: t.number):
            self.errors.of(t)
        for a, b in q.factors:
            self._watch_factor(a, b)
            self._watch_factor(b, a)

    @property
    def spent(self) -> float:
        """The share of the samples that only the margins beyond the estimates mark."""
        return float(self._spent.mean())

    def _watch(self, x: Operand, before: Error) -> Error:
        """Watches a function whose operand has some error. Returns the error that it has in a result that is not marked."""
        q, t, bound = self._q, x.function, before.most / x.codes.scale
        rounded, true = (np.concatenate(values).astype(np.float64) / x.codes.scale for values in self._samples[x])
        errors = np.where(np.isfinite(true), rounded - true, 0)
        typical = float(np.quantile(np.abs(errors), 0.95, axis=0).max())
        if t.op == "Normalize":
            self._watch_flat_rows(x, rounded, errors, bound, _MARGIN * typical)
            return UNKNOWN
        if not bound and not typical and x.tensor.integer:
            return EXACT
        kind = _Ties(q, x, rounded) if t.op in ("ArgMax", "Softmax") else _Places(q, x, rounded)
        greatest = np.abs(errors).reshape(len(errors), -1).max(1)
        estimate = max(_MARGIN * typical, _BEYOND * float(np.where(self._marked, 0, greatest).max()))
        bound = max(bound, typical) * kind.scale
        if t in q.doubts:  # The rounding of inputs is allowed for, whatever share of the samples that marks.
            estimate = max(estimate, q.rounding(x.tensor, x.codes) * kind.scale, 1)
        else:
            estimate = min(estimate, bound)
        tight = before.paths <= _FEW_PATHS and math.isfinite(bound)
        wanted = bound if tight else min(bound, _WIDEST * estimate)
        margin: float | None = None
        if q.tails and not x.rounded and t not in q.doubts and kind.marked(bound).mean() > MAX_SATURATED and self._is_accurate():
            pass  # The bound is for the largest inputs. Those of most samples are read in a far finer part.
        elif tight and (t in q.doubts or not _is_loose(x) and kind.is_steep(bound, _STEEP)):
            margin = max(bound, estimate)
            self._spent = self._spent | kind.marked(margin) & ~kind.marked(estimate)
        elif t in q.doubts or self._is_like_a_jump(x, kind, estimate):
            margin = self._affordable(kind.marked, wanted, estimate, kind.marked(estimate)) or estimate
        elif kind.is_steep(bound, MAX_ERROR) if wanted == bound else kind.is_steep(estimate, _STEEP):
            margin = self._affordable(kind.marked, wanted, estimate, np.zeros((), bool))
        self.estimated |= (margin or 0) < bound and kind.is_steep(bound, MAX_ERROR)
        kind.watch(margin)
        if t in self._early:
            kind.watch_unseen(estimate, ~self._marked)
        self._marked = self._marked | kind.marked()
        self.marks |= kind.write()
        most = kind.error(bound)
        return Error(most, math.inf if _is_loose(x) else before.paths) if most else EXACT

    def _is_like_a_jump(self, x: Operand, kind: "_Ties | _Places", estimate: float) -> bool:
        # One value of a wide layer decides little, so there only its own rounding counts.
        if not kind.is_steep(max(estimate / _MARGIN, 0.5) if x.function.size <= MAX_COLUMNS else 0.5, _STEEP):
            return False
        # In a softmax that is spelled out, every sample is where the Exp is steepest, and the outputs show that it does no harm.
        return not (_is_loose(x) and kind.marked(estimate).mean() > 1 - MAX_SATURATED and self._is_accurate())

    def _watch_flat_rows(self, x: Operand, rows: Array, errors: Array, bound: float, estimate: float) -> None:
        """A normalization's error is its operand's, over the row's deviation."""
        t = x.function

        def deviations(x: Array) -> Array:
            return np.asarray(x.std(-1) if t.attributes["centered"] else np.sqrt((x**2).mean(-1)))

        def marked(least: float) -> Array:
            return np.asarray((deviations(rows) ** 2 + epsilon < math.ceil(least) ** 2).reshape(len(rows), -1).any(1))

        epsilon, most = t.attributes["epsilon"] / x.codes.scale**2, np.median(deviations(rows)) / _ORDINARY
        least = max(_ROUNDING / MAX_ERROR, min(np.median(deviations(errors)) / MAX_ERROR, most))
        wanted = min(bound, _WIDEST * estimate) / _STEEP
        if most < least and marked(least).mean() > 0.5:  # Samples that are flat say nothing of the errors of other rows.
            wanted, most = min(bound / _STEEP, x.codes.levels), math.inf
        least = math.ceil(self._affordable(marked, min(wanted, most), least, marked(least)) or least)
        self.estimated |= max(least, math.sqrt(epsilon)) < bound / _STEEP
        if epsilon < least**2:
            self._q.writer.ends[self._q.floats(t)] = [least]
        self._marked = self._marked | marked(least)
        self.marks |= bool(marked(least).any())

    def _watch_factor(self, x: Operand, other: Operand) -> None:
        """If the other factor of a product is mostly off, the samples show that to be harmless only while x is as small as in them."""
        rounded, true = (np.concatenate(values) for values in self._samples[other])
        counts, off = np.isfinite(true) & (true != 0), np.abs(rounded - true) > MAX_ERROR * np.abs(true)
        sizes = np.abs(np.rint(np.concatenate(self._samples[x][0]) / x.codes.scale)).reshape(len(true), *x.tensor.shape)
        together = tuple(range(1, sizes.ndim))
        # Each column is judged apart, unless there are many, or one of them is always set.
        for shared in [()] * (x.function.size <= MAX_COLUMNS) + [together]:
            is_off = 2 * (counts & off).sum((0, *shared), keepdims=True) > counts.sum((0, *shared), keepdims=True)
            is_off = is_off.any(tuple(axis for axis, d in enumerate(sizes.shape) if d == 1), keepdims=True)[0]
            largest = sizes.max(shared, keepdims=True)
            limits = np.where(is_off, _UNSEEN * largest.max(0) * ((largest > 0).mean(0) > _SELDOM), INT16)
            if (marked := (sizes > limits).any(together)).mean() <= _SELDOM:
                break
        q, units = self._q, replace(x.codes, scale=1)
        for sign, end in ((1, x.codes.hi), (-1, -x.codes.lo)):
            if limits.min() < end:
                q.mark(q.writer.node("Add", q.times(units, np.array(sign), 1), g.compact(-np.minimum(limits, end)).astype(np.float32)))
                self.marks |= not limits.all()
        self._marked = self._marked | marked

    def _affordable(self, marked: Callable[[float], Array], margin: float, least: float, anyway: Array) -> float | None:
        """Narrows a margin until it marks few of the samples, besides those that are marked anyway."""
        while margin >= least and margin > 0.25:
            spent = self._spent | marked(margin) & ~anyway
            if spent.sum() + 1 <= _AFFORDABLE * spent.size:  # A few samples can't show that it marks few.
                self._spent = spent
                return margin
            margin /= math.sqrt(2)
        return None


class _Ties:
    """An ArgMax or a Softmax, which is in doubt where a row's two greatest values are near each other."""

    scale = math.sqrt(2)  # A margin is for errors that are independent. In the worst case two values' add up.

    def __init__(self, q: Quantizer, x: Operand, rounded: Array) -> None:
        self._q, self._codes, self._jumps, self._count = q, x.codes, x.function.op == "ArgMax", rounded.shape[-1]
        best = np.partition(rounded, -2, -1)[..., -2:] if self._count > 1 else rounded * [0, 0] + [0, np.inf]
        self._gaps = (best[..., 1] - best[..., 0]).reshape(len(rounded), -1).min(1)
        self._watched = -1  # the greatest gap that is marked

    def _gap(self, margin: float, share: float = MAX_ERROR) -> int:
        """Values that are further below the greatest have at most some share of the probability between them."""
        below = 0 if self._jumps else math.log(self._count / share) / self._codes.scale
        return math.ceil(min(math.sqrt(2) * margin + below, self._codes.levels)) if self.is_steep(margin, share) else -1

    def _change(self, margin: float) -> float:
        return 1 if self._jumps else math.tanh(math.sqrt(2) * margin * self._codes.scale / 4)

    def is_steep(self, margin: float, share: float) -> bool:
        return self._count > 1 and self._change(margin) > share

    def marked(self, margin: float | None = None) -> Array:
        return np.asarray(self._gaps <= (self._watched if margin is None else self._gap(margin)))

    def watch(self, margin: float | None) -> None:
        self._watched = -1 if margin is None else self._gap(margin)

    def watch_unseen(self, margin: float, rows: Array) -> None:
        least = np.where(rows & ~self.marked(), self._gaps, np.inf).min() - math.log(4 * _UNSEEN) / self._codes.scale
        if not self._jumps:
            self._watched = max(self._watched, math.floor(min(least, self._gap(margin, _FAINT))))

    def error(self, bound: float) -> float:
        if self._jumps:
            return 0
        nats = (self._watched - math.sqrt(2) * bound) * self._codes.scale
        return min(self._change(bound), self._count * math.exp(-max(nats, 0))) + 2.0**-10  # A proof's softmax adds so much.

    def write(self) -> bool:
        """Counts the values of each row that are near its greatest."""
        if self._watched < 0:
            return False
        q, node, last, units = self._q, self._q.writer.node, integers(-1), replace(self._codes, scale=1)
        top = q.clipped(node("ReduceMax", q.values(units), last), units)
        below = node("Add", q.times(units, np.array(1), 1), q.times(top, np.array(-1), 1))
        near = q.clipped(node("Add", below, np.array(self._watched + 1, np.float32)), Codes("", 1, 0, 1))
        q.mark(node("Sub", node("ReduceSum", q.values(near), last), np.ones((), np.float32)))
        return True


class _Places:
    """A function of one value, which is in doubt at some of its operand's codes."""

    scale = 1

    def __init__(self, q: Quantizer, x: Operand, rounded: Array) -> None:
        t, codes = x.function, x.codes
        self._q, self._t, self._operand, self._curve = q, t, x, Curve(t, x.tensor, codes)
        self._sizes = np.fmax(np.abs(self._curve.values), _extent(q, t))
        self._jumps = _near_jumps(q, t, codes) if t in q.doubts else np.zeros(codes.levels, bool)
        self._rows = (np.rint(np.nan_to_num(rounded)).clip(codes.lo, codes.hi) - codes.lo).astype(np.int32).reshape(len(rounded), -1)
        self._margin, self._watched = 0.0, np.zeros(codes.levels, bool)

    def _reach(self, margin: float) -> float:
        return min(margin + 0.5 * (not self._operand.rounded), self._operand.codes.levels)

    def _steep(self, margin: float, share: float) -> Array:
        return np.asarray(self._curve.changes(self._reach(margin)) > share * self._sizes)

    def _near(self, margin: float) -> Array:
        return np.asarray(widened(self._jumps, math.ceil(self._reach(margin))) | self._steep(margin, MAX_ERROR))

    def is_steep(self, margin: float, share: float) -> bool:
        return bool(self._steep(margin, share).any())

    def marked(self, margin: float | None = None) -> Array:
        return np.asarray((self._watched if margin is None else self._near(margin))[self._rows].any(1))

    def watch(self, margin: float | None) -> None:
        if margin is not None:
            self._margin, self._watched = margin, self._near(margin)

    def watch_unseen(self, margin: float, rows: Array) -> None:
        changes = self._curve.changes(self._reach(margin))
        seen = np.fmax.reduce(changes[self._rows[rows & ~self.marked()]], 1, initial=0)
        seen = np.quantile(seen, 1 - _RARE, method="higher") if seen.size else 0
        self._watched = self._watched | (changes > np.fmax(_UNSEEN * seen, _FAINT * self._sizes)) & self._in_range()

    def _in_range(self) -> Array:
        """A value that is rounded, and is beyond its range, is marked for that."""
        if self._t not in self._q.steps or self._q.readers[self._t] > 1:
            return np.ones((), bool)
        lo, hi = self._q.range(self._t, math.inf)
        return np.asarray((lo <= self._curve.values) & (self._curve.values <= hi))

    def error(self, bound: float) -> float:
        # Were a jump beyond the margin to count, all that follows would be marked for its sake.
        changes = self._curve.changes(self._reach(self._margin if self._jumps.any() else bound))
        return float(np.fmax.reduce(changes[~self._watched & self._in_range()], initial=0))

    def write(self) -> bool:
        q, codes, near = self._q, self._operand.codes, self._watched
        if not near.any():
            return False
        # A table says which codes are too near. It has a row for every few of them, if there are more than an index can tell.
        step = math.ceil(codes.levels / INT16)
        table = widened(np.pad(near, (0, step - 1), "edge"), step // 2)[::step]
        shifted = q.writer.node("Sub", self._operand.name, np.array(codes.lo * codes.scale, np.float32))
        row = q.clipped(shifted, Codes("", step * codes.scale, 0, len(table) - 1)).name
        flags = q.writer.node("Gather", table.astype(np.int16), q.writer.node("Cast", row, to=TensorProto.INT64))
        q.mark(q.values(Codes(flags, 1, 0, 1)))
        return True


def _is_loose(x: Operand) -> bool:
    """Whether a function's slope may have no limit. A bound that holds at its steepest is then far beyond its other errors."""
    return any(t.op in ("Exp", "Log", "Pow", "Sqrt", "Div", "Tan") for t in g.ancestors([x.function], [x.tensor]))


def _near_jumps(q: Quantizer, t: Tensor, codes: Codes) -> Array:
    """Says of each code of t's base whether t may jump between it and its neighbours."""
    grid = np.arange(codes.lo, codes.hi + 1) * codes.scale
    extent, near = _extent(q, t), np.zeros(codes.levels, bool)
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
