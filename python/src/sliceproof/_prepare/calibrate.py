"""Finding the range of every tensor: what the samples show, and what no input can exceed."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np
from onnx import TensorProto

from .graph import COMPARISONS, MOVES, Array, Tensor, Value, affine, ancestors
from .linear import is_linear
from .report import MAX_COLUMNS, MIN_GROUP
from .writer import Program

MAX_STANDARDIZED = 1 << 11  # the most columns of an input that each get a size of their own
_BAND = 32  # the ratio of the limits between which a part of an input's tail lies
_VALUES_AT_ONCE = 1 << 25
_VALUES_IN_ALL = 1 << 34

_BYTES = {TensorProto.UINT8: (0, 255), TensorProto.INT8: (-128, 127), TensorProto.BOOL: (0, 1)}
_BOUNDS = {
    **dict.fromkeys([*COMPARISONS, "Sigmoid", "HardSigmoid", "Softmax"], (0, 1)),
    **dict.fromkeys(["Tanh", "Erf", "Sin", "Cos", "Sign", "Softsign"], (-1, 1)),
    **dict.fromkeys(["Abs", "Sqrt", "Softplus", "Exp"], (0, math.inf)),
    **dict.fromkeys(["Gelu", "HardSwish", "Mish"], (-0.375, math.inf)),
}


@dataclass
class Statistics:
    least: Array  # of each element of a raw tensor, or of all of any other
    greatest: Array
    rms: float
    count: int  # of the values seen
    bounds: tuple[float, float] = (-math.inf, math.inf)
    extremes: tuple[Array, Array] | None = None  # as least and greatest, on the rows of extremes.py
    bands: Array | None = None  # of each element of a raw tensor, rising round sizes that part small values from large ones
    small: Array | None = None  # of each element of a last sum, the size below which some samples lie apart from far larger ones

    @property
    def limits(self) -> list[Array]:
        """Lists the bands that some samples are far beyond. An element that has no such samples has infinity in their place."""
        size = np.maximum(self.greatest, -self.least)
        return [np.where(size > 4 * band, band, np.inf) for band in ([] if self.bands is None else self.bands) if (size > 4 * band).any()]

    def reach(self, least: Array, greatest: Array) -> None:
        before = self.extremes or (self.least, self.greatest)
        self.extremes = np.fmin(before[0], least), np.fmax(before[1], greatest)

    def widened(self, most: float) -> "Statistics":
        """Returns the statistics with as much of the extremes as makes the range at most so many times larger."""
        plain = replace(self, extremes=None)
        if self.extremes is None or most == 1:
            return plain
        limit = most * (max(map(abs, plain.range(1))) or 1)
        least, greatest = (np.clip(x, -limit, limit) for x in self.extremes)
        # The columns of an input are brought to one size, so there each one's extremes count as samples do.
        return replace(plain, least=least, greatest=greatest) if least.ndim else replace(plain, extremes=(least, greatest))

    def range(self, caution: float) -> tuple[float, float]:
        """Returns a range that holds zero, and the samples with room to spare.

        The fewer values were seen, the further the next may be. With a caution of 1, the room is twice the range of
        256 values, and half that of four million."""
        lo, hi = float(self.least.min()), float(self.greatest.max())
        room, floor = caution * 2 * (8 / math.log2(max(self.count, 256))) ** 1.4, (hi - lo) / 4 or max(hi, -lo) or 1
        lo, hi = lo - room * max(abs(lo), floor), hi + room * max(abs(hi), floor)
        if self.extremes:
            least, greatest = (1.2 * float(x) for x in self.extremes)
            spare = (greatest - least) / 64  # so that no ordinary value has the code at an end
            lo, hi = min(lo, least - spare), max(hi, greatest + spare)
        return min(max(lo, self.bounds[0]), 0), max(min(hi, self.bounds[1]), 0)


def calibrate(results: Sequence[Tensor], samples: Mapping[Tensor, Array]) -> dict[Tensor, Statistics]:
    """Runs the plain graph on the samples, or on as many as a few minutes allow."""
    tensors = [t for t in ancestors(results) if not t.strings]
    measured = [t for t in tensors if t.raw or t.op not in ("Reshape", "Transpose", "Expand")]
    size, sums = sum(t.size for t in measured), _last_sums(results)
    rows = min(len(next(iter(samples.values()))), max(32, _VALUES_IN_ALL // size))
    program, step = Program(measured, list(samples)), max(1, _VALUES_AT_ONCE // size)
    found = {t: Statistics(np.array(np.inf), np.array(-np.inf), 0, rows * t.size) for t in measured}
    for first in range(0, rows, step):
        for t, values in zip(
            measured, program.run({t: x[first : min(first + step, rows)] for t, x in samples.items()})
        ):
            s, axis = found[t], 0 if t.raw else None
            squares = float(np.vdot(values, values))
            if not math.isfinite(squares):
                values = np.where(np.isfinite(values), values, np.nan).astype(np.float64)
                squares = float(np.nansum(values**2))
            if t.raw and not first and t.size <= MAX_STANDARDIZED:
                s.bands = _bands(values)
            if t in sums and not first and t.size <= MAX_COLUMNS and np.isfinite(small := _small(values)).any():
                s.small = small
            s.least, s.greatest = (
                np.fmin(s.least, np.fmin.reduce(values, axis)),
                np.fmax(s.greatest, np.fmax.reduce(values, axis)),
            )
            s.rms = math.hypot(s.rms, math.sqrt(squares / (rows * t.size)))
    for t in tensors:
        s = found.get(t) or found[t.source]
        never = s.least > s.greatest
        s = found[t] = Statistics(np.where(never, 0, s.least), np.where(never, 0, s.greatest), s.rms, s.count, bands=s.bands, small=s.small if t in sums else None)
        # A reading reports a value that is beyond this guess. Bytes have no reading.
        is_mask = t.op == "Input" and t.raw and t.integer and s.least.min() >= 0 and s.greatest.max() <= 1
        s.bounds = (0, 1) if is_mask else _bounds(t, found)
    return found


def _last_sums(results: Sequence[Tensor]) -> set[Tensor]:
    """Finds the sums of which the results are functions. Those can be small where large inputs are 0, or cancel."""
    sums = {t for t in ancestors(results) if t.op == "ReduceSum" or is_linear(t) and is_linear(affine(t)[0])}
    return {x for t in ancestors(results, sums) for x in t.tensors if x in sums} | sums.intersection(results)


def _sizes(values: Array) -> tuple[Array, Array]:
    """Returns each element's median size, and that of any minority that is far smaller, or else infinity.

    Values that are 0 or missing don't count."""
    sizes = np.sort(np.where(np.abs(values) > 0, np.abs(values), np.inf).astype(np.float64), 0)
    count = np.isfinite(sizes).sum(0, keepdims=True)
    median = np.take_along_axis(sizes, count // 2, 0)[0]
    minority = np.full(median.shape, np.inf)
    for share in (4, 8, 16, 32, 64):
        size = np.take_along_axis(sizes, count // share, 0)[0]
        # Values that pass evenly through 0 would have this size at about 2 * median / share.
        minority = np.where((count[0] // share >= MIN_GROUP) & (8 * share * size < median), size, minority)
    return median, minority


def _small(values: Array) -> Array:
    """Returns for each element a size that parts a small minority from the others, or else most from a few, or else infinity."""
    bulk, minority = (16 * size for size in _sizes(values))
    return np.where(np.isinf(minority) & (np.fmax.reduce(np.abs(values), 0) > 4 * bulk), bulk, minority)


def _bands(values: Array) -> Array:
    """Returns powers of two from some times the median size on, and likewise for any minority that is far smaller."""
    bulk, small = (2 ** np.ceil(np.log2(16 * size)) for size in _sizes(values))
    below = [np.where(small * _BAND**k < bulk, small * _BAND**k, np.inf) for k in range(2)]
    return np.sort([*below, *(bulk * _BAND**k for k in range(3))], 0)


def _bounds(t: Tensor, found: Mapping[Tensor, Statistics]) -> tuple[float, float]:
    def of(x: Value) -> tuple[float, float]:
        return found[x].bounds if isinstance(x, Tensor) else (float(x.min()), float(x.max()))

    def hull(*ranges: tuple[float, float]) -> tuple[float, float]:
        return min(lo for lo, _ in ranges), max(hi for _, hi in ranges)

    def times(a: tuple[float, float], b: tuple[float, float]) -> tuple[float, float]:
        corners = [x * y if x and y else 0 for x in a for y in b]
        return min(corners), max(corners)

    match t.op:
        case "Input" if not t.raw:
            return _BYTES[t.attributes["type"]]
        case "Add" | "Max" | "Min":
            combine = {"Add": sum, "Max": max, "Min": min}[t.op]
            lows, highs = zip(*map(of, t.args))
            return combine(lows), combine(highs)  # type: ignore[operator]
        case "Mul":
            return times(of(t.args[0]), of(t.args[1]))
        case "MatMul":
            return times(times(of(t.args[0]), of(t.args[1])), (t.source.shape[-1],) * 2)
        case "ReduceSum":
            return times(of(t.source), (t.source.size // t.size,) * 2)
        case "Pow" if not isinstance(t.args[1], Tensor) and (t.args[1] % 2 == 0).all():
            return 0, math.inf
        case "Div" if of(t.args[0])[0] >= 0 and of(t.args[1])[0] >= 0:
            return 0, of(t.args[0])[1] / of(t.args[1])[0] if of(t.args[1])[0] else math.inf
        case "Exp" if of(t.source)[1] < 80:
            return 0, math.exp(of(t.source)[1])
        case "Less" if of(t.args[0])[1] < of(t.args[1])[0]:
            return 1, 1
        case "Normalize":
            return -math.sqrt(t.shape[-1]), math.sqrt(t.shape[-1])
        case "ArgMax":
            return 0, t.source.shape[-1] - 1
        case "Embed":
            return of(t.args[1])
        case "Lookup":
            return of(np.append(t.attributes["values"], t.attributes["default"]))
        case "Where":
            return hull(of(t.args[1]), of(t.args[2]))
        case "Pad" | "AveragePool":
            return hull(of(t.source), (0, 0))
    if t.op in MOVES or t.op in ("Concat", "MaxPool", "ReduceMax", "Single"):
        return hull(*map(of, t.args))
    return _BOUNDS.get(t.op, (-math.inf, math.inf))
