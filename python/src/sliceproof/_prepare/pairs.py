"""Arithmetic in float32 that keeps what each rounding drops. A pair is a value's nearest float32 and the rest, which together have some 44 bits."""

import functools
from collections.abc import Sequence

import numpy as np

from .functions import div, less
from .graph import Array, Tensor, Value, add, mul, sub, where
from .graph import elementwise as apply

Pair = tuple[Value, Value]


def of_constant(c: Array) -> Pair:
    nearest = c.astype(np.float32).astype(np.float64)
    return nearest, np.subtract(c, nearest, out=np.zeros(c.shape), where=np.isfinite(nearest))


def _two_sum(a: Value, b: Value) -> Pair:
    """Is Knuth's."""
    total = add(a, b)
    of_b = sub(total, a)
    return total, add(sub(a, sub(total, of_b)), sub(b, of_b))


def _halves(x: Value) -> Pair:
    """Splits a float32 into two of twelve bits, as Veltkamp does."""
    if isinstance(x, Tensor):
        scaled = mul(x, 2**12 + 1)
        high = sub(scaled, sub(scaled, x))
    else:
        fraction, exponent = np.frexp(x)
        high = np.asarray(np.ldexp(np.rint(fraction * 2**12), exponent - 12))
    return high, sub(x, high)


def _two_product(a: Value, b: Value) -> Pair:
    """Is Dekker's."""
    rough, of_a = mul(a, b), _halves(a)
    of_b = of_a if b is a else _halves(b)
    return rough, functools.reduce(add, [mul(x, y) for x in of_a for y in of_b], mul(rough, -1))


def _corrected(rough: Value, correction: Value) -> Pair:
    """Near the end of float32's range a correction overflows, and is left out."""
    correction = where(less(apply("Abs", correction), np.inf), correction, 0)
    nearest = add(rough, correction)
    return nearest, sub(correction, sub(nearest, rough))


def total(a: Sequence[Value], b: Sequence[Value]) -> Pair:
    """Adds two doubles, each given as three floats with the largest first. Large parts that cancel do so exactly."""
    (high, of_high), (middle, of_middle) = _two_sum(a[0], b[0]), _two_sum(a[1], b[1])
    rough, rest = _two_sum(high, middle)
    return _corrected(rough, functools.reduce(add, [a[2], b[2], of_middle, of_high, rest]))


def quotient(a: Pair, b: Pair) -> Pair:
    rough = div(a[0], b[0])
    back, rest = product(b, (rough, np.zeros(())))
    return _corrected(rough, div(add(sub(a[0], back), sub(a[1], rest)), b[0]))


def product(x: Pair, gain: Pair) -> Pair:
    high, low = gain
    rough, rest = _two_product(x[0], high)
    return _corrected(rough, add(add(mul(x[0], low), mul(x[1], high)), rest))
