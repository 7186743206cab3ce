"""Splitting a product by the digits of its operand.

A product's budget bounds the operand's levels times the size of the weights. So the codes are written as x = base·high + low,
and each digit has only √levels. Both go through the same weights, which can then be √levels times finer. The low digit's
product is divided by the base, rounded, and added to the other. It has room for any digits, so it never saturates.

At the utmost precision the weights have a second digit too: REST times what rounding leaves of them. Its product with x / REST
has the worth of the low digit's product, and is added to that, so it needs no rounding of its own.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from .codes import INT16, Coder, Codes, single
from .graph import Shape, Tensor
from .writer import integers

REST = 16


@dataclass(frozen=True)
class Digits(Codes):
    """The high digits of some codes and then the low ones, along a new first axis. Both have the scale of the high."""

    base: int
    apart: tuple[Codes, Codes]  # the same, each at its own scale
    whole: str  # the integers that they stand for


def digits_of(q: Coder, x: str, codes: Codes, shape: Shape, ends: Sequence[int] = ()) -> Digits:
    """Splits the integers x, which have the scale and the range of the codes, and may pass int16. Any near the given ends have saturated."""
    base = math.isqrt(codes.levels) + 2
    lo = codes.lo // base
    like = Codes("", 1, lo, lo + base - 1)
    high = q.apply("Floor", q.apply("Div", q.apply("Add", x, 0.5 - lo), base))
    low = q.apply("Sub", x, q.apply("Mul", high, base))
    upper, lower = (replace(q.clipped(digit, like), scale=single(codes.scale * worth)) for digit, worth in ((high, base), (low, 1)))
    if ends:
        q.writer.ends[upper.name] = [(end - lo) // base for end in ends]
    both = q.writer.concat([q.writer.reshape(digit.name, (1, *shape)) for digit in (upper, lower)], 1)
    return Digits(both, upper.scale, like.lo, like.hi, base, (upper, lower), x)


def products(q: Coder, t: Tensor, digits: Digits, other: str) -> list[str]:
    """Writes the product t of each digit and another operand. The second, which is the low digit's, is base times too large."""
    both = q.writer.write(Tensor(t.op, t.args, (2, *t.shape), **t.attributes), q.values(digits), other)
    return [q.writer.reshape(q.writer.node("Slice", both, integers(i), integers(i + 1), integers(1)), t.shape) for i in (0, 1)]


def for_rests(q: Coder, digits: Digits, shape: Shape) -> Codes:
    """Writes the operand of the weights' second digit. The high digit would not do, since most values may have none."""
    lo, hi = (round(end * (digits.base + 1) / REST) for end in (digits.lo, digits.hi))
    coarse = q.clipped(digits.whole, Codes("", REST, lo, hi))
    return Codes(q.writer.reshape(coarse.name, shape), digits.scale, lo, hi)


def divided(q: Coder, low: str, base: int, unit: float, reach: float, step: float) -> str:
    """Divides a sum by the base, and keeps its unit. reach bounds the sum, in units. The result may be rounded to a multiple of step."""
    units = max(1, math.ceil(reach / base / INT16), math.floor(min(step / unit, reach / base**2)))
    most = math.ceil(reach / base / units)
    rounded = q.clipped(low, Codes("", single(units * base * unit), -most, most))
    return q.times(replace(rounded, scale=single(units * unit)), np.array(units), unit)
