"""The jumps of a quantized model that read a rounded value: comparisons, roundings and ArgMax.

No precision gets them right for every request, so each marks the results that lie within a margin of it. The margin is
twice the greatest error that its operand has in any of some requests.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import onnx

from . import algebra, steep
from .codes import Coder, Codes
from .graph import Array, Tensor
from .writer import Program, Writer, session

_ABRUPT = 4  # times the steps beside it. A function that is put together from pieces may have no jump where they meet


@dataclass(frozen=True)
class Jump:
    operand: Tensor
    codes: Codes
    edges: Array | None = None  # of a function: whether it jumps between each code and the next

    def _near(self, margin: int) -> Array:
        passed, codes = np.cumsum(np.append(0, np.asarray(self.edges))), np.arange(self.codes.levels)
        return np.asarray(passed.take(codes + margin, mode="clip") > passed.take(codes - margin, mode="clip"))

    def mark(self, c: Coder, margin: int) -> None:
        if self.edges is None:
            steep.mark_ties(c, self.operand.shape[-1], self.codes, margin)
        else:
            steep.mark_codes(c, self.codes, self._near(margin))

    def marks(self, codes: Array, margin: int) -> bool:
        if self.edges is None:
            return bool(((codes >= codes.max(-1, keepdims=True) - margin).sum(-1) > 1).any())
        return bool(self._near(margin).take(codes - self.codes.lo, mode="clip").any())


def edges(t: Tensor, codes: Codes, known: Sequence[float], is_score: bool) -> Array:
    """Finds the jumps of a function of one value. Two of those that are known may lie between the same codes.

    A score's jump counts only if it is large beside the score, as a price's rounding is not."""
    grid = np.arange(codes.lo - 3, codes.hi + 4) * codes.scale
    y, *inner = (values.ravel().astype(np.float64) for values in Program([t, *algebra.jumps(t)], [t.base], 1).run({t.base: grid}))
    with np.errstate(invalid="ignore"):
        steps = np.abs(np.diff(y))
        found = np.any([np.diff(values) != 0 for values in inner], 0) & (steps > steep.FAR * is_score * np.abs(y[1:]))
    if not algebra.only_jumps(t):
        found &= steps > _ABRUPT * np.fmin(np.roll(steps, 2), np.roll(steps, -2))
    found[np.searchsorted(grid, [edge for edge in known if grid[0] < edge <= grid[-1]]) - 1] = True
    found[[3, -4]] |= found[[2, -3]]
    return np.asarray(found[3:-3])


def margins(w: Writer, jumps: Sequence[Jump], inputs: dict[Tensor, onnx.ValueInfoProto], requests: Sequence[Sequence[Array]]) -> tuple[int, ...]:
    """Returns the margin of each jump that a writer has written, in codes. A request that is marked before it reaches one doesn't count."""
    names = [*(jump.codes.name for jump in jumps), *w.ends]
    quantized = session(w.model(list(inputs.values()), [onnx.ValueInfoProto(name=w.node("Identity", name)) for name in names]))
    floats, runs = Program([jump.operand for jump in jumps], list(inputs)), []
    for request in requests:
        try:
            codes = quantized.run(None, {value.name: x for value, x in zip(inputs.values(), request, strict=True)})
            exact = floats.run({t: x[None] for t, x in zip(inputs, request, strict=True)})
        except Exception:  # noqa: BLE001, S112 ONNX Runtime's errors have no other class in common. The card refuses such a request.
            continue
        if not any(np.isin(x, ends).any() for x, ends in zip(codes[len(jumps) :], w.ends.values(), strict=True)):
            runs.append([(x.astype(np.int32), _error(jump.codes, x, y)) for jump, x, y in zip(jumps, codes, exact, strict=False)])
    found = []
    for i, jump in enumerate(jumps):
        found.append(math.ceil(2 * max((run[i][1] for run in runs), default=0)) + 1)
        runs = [run for run in runs if not jump.marks(run[i][0], found[-1])] or runs
    return tuple(found)


def _error(like: Codes, codes: Array, exact: Array) -> float:
    return float(np.nan_to_num(np.abs(codes - np.clip(exact.astype(np.float64) / like.scale, like.lo, like.hi))).max())
