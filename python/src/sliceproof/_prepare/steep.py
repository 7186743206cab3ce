"""Marking the results of a quantized model that a rounding decides. Each function takes a node, the codes of its operand, and how many codes those may be off."""

import math
from dataclasses import replace

import numpy as np
from onnx import TensorProto

from .codes import Coder, Codes
from .graph import Tensor
from .writer import Program, integers

_FAR = 0.05  # of a value's range: the change that marks a result


def mark_slopes(c: Coder, t: Tensor, codes: Codes, doubt: int, ends: tuple[float, float]) -> None:
    """Is for a function of one value, near a jump or a steep slope."""
    grid = np.arange(codes.lo - doubt, codes.hi + doubt + 1)
    (y,) = Program([t], [t.base], 1).run({t.base: grid * codes.scale})
    below, own, above = (y.ravel()[k * doubt :][: codes.levels].astype(np.float64) for k in range(3))
    with np.errstate(invalid="ignore"):
        is_steep = np.maximum(abs(below - own), abs(above - own)) > (0.5 if t.integer else _FAR * (ends[1] - ends[0]))
    if is_steep.any():
        place = c.clipped(c.apply("Sub", c.integers(codes), codes.lo), Codes("", 1, 0, codes.levels - 1))
        flags = c.writer.node("Gather", is_steep.astype(np.int16), c.writer.node("Cast", place.name, to=TensorProto.INT64))
        c.mark(c.values(Codes(flags, 1, 0, 1)))


def mark_flat_rows(c: Coder, t: Tensor, codes: Codes, doubt: int) -> None:
    """Is for a normalization, which enlarges the errors of a row whose values are nearly equal, unless its epsilon is greater."""
    least = doubt / _FAR
    if math.sqrt(t.attributes["epsilon"]) < least * codes.scale:
        low, high = _extreme(c, "ReduceMin", codes), _extreme(c, "ReduceMax", codes)
        c.mark(c.values(_exceeds(c, high, low, least)), 0)


def mark_ties(c: Coder, t: Tensor, codes: Codes, doubt: int) -> None:
    """Is for an ArgMax that the model goes on to compute with."""
    beaten = _exceeds(c, _extreme(c, "ReduceMax", codes), codes, doubt)
    c.mark(c.apply("Sub", c.writer.node("ReduceSum", c.values(beaten), integers(-1)), t.source.shape[-1] - 2), 0)


def _extreme(c: Coder, op: str, codes: Codes) -> Codes:
    return replace(codes, name=c.rounded(c.writer.node(op, c.values(codes), integers(-1)), codes))


def _exceeds(c: Coder, a: Codes, b: Codes, gap: float) -> Codes:
    """Is 1 where a is over so many codes above b, and otherwise 0."""
    unit = 0.5 / gap
    return c.clipped(c.apply("Add", c.times(a, np.array(1), unit), c.times(b, np.array(-1), unit)), Codes("", 1, 0, 1))
