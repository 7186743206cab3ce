"""Marking the results of a quantized model that a rounding decides. A doubt is how many codes a node's operand may be off."""

import math
from dataclasses import replace

import numpy as np
from onnx import TensorProto

from .codes import Coder, Codes
from .graph import Array, Tensor
from .writer import Program, integers

FAR = 0.05  # of a value's range: the change that marks a result


def mark_slopes(c: Coder, t: Tensor, codes: Codes, doubt: int, ends: tuple[float, float]) -> None:
    """Is for a function of one value, near a jump or a steep slope."""
    grid = np.arange(codes.lo - doubt, codes.hi + doubt + 1)
    (y,) = Program([t], [t.base], 1).run({t.base: grid * codes.scale})
    below, own, above = (y.ravel()[k * doubt :][: codes.levels].astype(np.float64) for k in range(3))
    with np.errstate(invalid="ignore"):
        is_steep = np.maximum(abs(below - own), abs(above - own)) > (0.5 if t.integer else FAR * (ends[1] - ends[0]))
    mark_codes(c, codes, is_steep)


def mark_codes(c: Coder, codes: Codes, is_marked: Array) -> None:
    if is_marked.any():
        place = c.clipped(c.apply("Sub", c.integers(codes), codes.lo), Codes("", 1, 0, codes.levels - 1))
        flags = c.writer.node("Gather", is_marked.astype(np.int16), c.writer.node("Cast", place.name, to=TensorProto.INT64))
        c.mark(c.values(Codes(flags, 1, 0, 1)))


def mark_flat_rows(c: Coder, t: Tensor, codes: Codes, doubt: int) -> None:
    """Is for a normalization, which enlarges the errors of a row whose values are nearly equal, unless its epsilon is greater."""
    least = doubt / FAR
    if math.sqrt(t.attributes["epsilon"]) < least * codes.scale:
        low, high = _extreme(c, "ReduceMin", codes), _extreme(c, "ReduceMax", codes)
        c.mark(c.values(_exceeds(c, high, low, least)), 0)


def mark_faint(c: Coder, t: Tensor, codes: Codes, doubt: int) -> None:
    """Is for a picture or a signal that a convolution reads. If every channel is nearly flat, only a few codes say what it shows."""
    channels = math.prod(t.shape[:2])
    flat = replace(codes, name=c.rounded(c.writer.reshape(c.values(codes), (channels, t.size // channels)), codes))
    varies = _exceeds(c, _extreme(c, "ReduceMax", flat), _extreme(c, "ReduceMin", flat), doubt / FAR)
    c.mark(c.writer.node("ReduceMax", c.values(varies), integers(1)), 0)


def mark_ties(c: Coder, count: int, codes: Codes, doubt: int) -> None:
    """Is for an ArgMax of so many values."""
    beaten = _exceeds(c, _extreme(c, "ReduceMax", codes), codes, doubt)
    c.mark(c.apply("Sub", c.writer.node("ReduceSum", c.values(beaten), integers(-1)), count - 2), 0)


def _extreme(c: Coder, op: str, codes: Codes) -> Codes:
    return replace(codes, name=c.rounded(c.writer.node(op, c.values(codes), integers(-1)), codes))


def _exceeds(c: Coder, a: Codes, b: Codes, gap: float) -> Codes:
    """Is 1 where a is over so many codes above b, and otherwise 0."""
    unit = 0.5 / gap
    return c.clipped(c.apply("Add", c.times(a, np.array(1), unit), c.times(b, np.array(-1), unit)), Codes("", 1, 0, 1))
