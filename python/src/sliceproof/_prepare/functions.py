"""ONNX's functions of one value, and Pow, in the arithmetic and the few functions that a proof of floats has."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from . import graph as g
from .graph import Tensor, Value, add, mul, sub, where
from .graph import elementwise as apply

MAX_ANGLE = 1.5e6  # An angle has under 2^20 quarter turns, so their product with four bits of π/2 is exact.
MAX_PRODUCTS = 64  # A whole power up to this is multiplied out.
HALF_LIMIT = 65520  # the least number that float16 rounds to infinity


def div(a: Value | float, b: Value | float) -> Value:
    return apply("Div", a, b)


def less(a: Value | float, b: Value | float) -> Value:
    return apply("Less", a, b)


def is_nan(x: Value) -> Value:
    return apply("Equal", apply("Equal", x, x), 0)


def is_whole(x: Value) -> Value:
    return apply("Equal", apply("Floor", x), x)


def _is_odd(whole: Value) -> Value:
    return less(mul(apply("Floor", mul(whole, 0.5)), 2), whole)


def _series(square: Value, coefficients: Sequence[float]) -> Value:
    y: Value = np.array(coefficients[-1])
    for c in coefficients[-2::-1]:
        y = add(mul(y, square), c)
    return y


def _base(x: Value) -> Value:
    """A power of -∞ that is not whole is that of ∞."""
    return where(apply("Equal", mul(x, 0.5), x), apply("Abs", x), x)


def _whole_power(x: Value, n: int) -> Value:
    if n == 1:
        return x
    half = _whole_power(x, n // 2)
    return mul(mul(half, half), x if n % 2 else 1)


def power(x: Value, p: Value, double: bool) -> Value:
    """Multiplies out a small constant power, since the proof's Pow is dear."""
    if not isinstance(p, Tensor) and p.size == 1 and 0 < abs(n := p.item()) <= MAX_PRODUCTS and 2 * n % 1 == 0:
        x = _base(x) if n % 1 else x
        y = mul(_whole_power(x, int(abs(n))) if abs(n) >= 1 else 1, apply("Sqrt", x) if n % 1 else 1)
        return y if n > 0 else div(1, y)
    return _power_of_doubles(x, p) if double else apply("Pow", x, p)


def _power_of_doubles(x: Value, p: Value) -> Value:
    # Only a whole power of a negative number is defined. Any other leaves the logarithm a NaN.
    whole = is_whole(p)
    with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
        size = apply("Exp", mul(p, apply("Log", where(whole, apply("Abs", x), _base(x)))))
        # A round number, such as 10^5 or 16^0.25, must come out exactly, and the card's Exp has only some 42 bits.
        nearest = apply("Round", size)
        size = where(less(apply("Abs", sub(size, nearest)), mul(size, 2.0**-40)), nearest, size)
    is_one = less(0, add(apply("Equal", p, 0), apply("Equal", x, 1)))
    return where(is_one, 1, where(mul(whole, _is_odd(p)), mul(size, g.sign(x)), size))


def _sine(x: Value, quarters: int = 0) -> Value:
    """Is the sine of x plus some quarter turns, by Cody and Waite's reduction and Taylor's series."""
    turns, left = apply("Round", mul(x, 2 / math.pi)), math.pi / 2
    for bits in range(3, 32, 4):
        part = left - left % 2.0**-bits
        x, left = sub(x, mul(turns, part)) if part else x, left - part
    x = sub(x, mul(turns, left + 6.123233995736766e-17))  # The last is what a double lacks of π/2.
    sine, cosine = (_series(mul(x, x), [(-1) ** k / math.factorial(2 * k + odd) for k in range(6)]) for odd in (1, 0))
    turns = add(turns, quarters)
    y = where(_is_odd(turns), cosine, mul(x, sine))
    return where(_is_odd(apply("Floor", mul(turns, 0.5))), mul(y, -1), y)


def _atan(x: Value) -> Value:
    size = apply("Abs", x)
    small = apply("Min", size, div(1, size))
    half = div(small, add(apply("Sqrt", add(mul(small, small), 1)), 1))  # the tangent of half of the angle
    angle = mul(half, _series(mul(half, half), [2 * (-1) ** k / (2 * k + 1) for k in range(9)]))
    return mul(where(less(1, size), sub(math.pi / 2, angle), angle), g.sign(x))


def _cosh(x: Value) -> Value:
    root = apply("Exp", mul(apply("Abs", x), 0.5))  # Exp itself would overflow before its half does.
    return add(mul(mul(root, 0.5), root), div(0.5, mul(root, root)))


def _softplus(x: Value) -> Value:
    small = apply("Exp", mul(apply("Abs", x), -1))
    near_one = add(small, 1)
    # The quotient makes up for what the sum has lost.
    logarithm = where(less(1, near_one), mul(apply("Log", near_one), div(small, sub(near_one, 1))), small)
    return add(apply("Max", x, 0), logarithm)


def _gelu(x: Value, approximate: str = "none") -> Value:
    if approximate == "tanh":
        inner = apply("Tanh", mul(x, add(mul(mul(x, x), 0.044715 * math.sqrt(2 / math.pi)), math.sqrt(2 / math.pi))))
    else:
        inner = apply("Erf", mul(x, math.sqrt(0.5)))
    return mul(mul(x, 0.5), add(inner, 1))


def _elu(x: Value, alpha: float = 1, width: float = 1) -> Value:
    return where(less(x, 0), mul(sub(apply("Exp", div(x, width)), 1), alpha), x)


def _hard_sigmoid(x: Value, alpha: float = 0.2, beta: float = 0.5) -> Value:
    return apply("Min", apply("Max", add(mul(x, alpha), beta), 0), 1)


def _half(x: Value) -> Value:
    """Rounds to float16: by Veltkamp's splitting, or if that is subnormal to a multiple of 2^-24."""
    size, scaled = apply("Abs", x), mul(x, 2**13 + 1)
    finite = where(less(size, 2.0**-14), mul(apply("Round", mul(x, 2.0**24)), 2.0**-24), sub(scaled, sub(scaled, x)))
    return where(less(size, HALF_LIMIT), finite, mul(x, np.inf))


# Each takes a node's arguments and attributes.
FUNCTIONS: dict[str, Callable[..., Value]] = {
    "Atan": _atan,
    "Ceil": lambda x: mul(apply("Floor", mul(x, -1)), -1),
    "Celu": lambda x, alpha=1: _elu(x, alpha, alpha),
    "Cos": lambda x: _sine(x, 1),
    "Cosh": _cosh,
    "Elu": _elu,
    "Gelu": _gelu,
    "Half": _half,
    "HardSigmoid": _hard_sigmoid,
    "HardSwish": lambda x: mul(x, _hard_sigmoid(x, 1 / 6)),
    "LeakyRelu": lambda x, alpha=0.01: where(less(x, 0), mul(x, alpha), x),
    "Mish": lambda x: mul(x, apply("Tanh", _softplus(x))),
    "PRelu": lambda x, slope: where(less(0, x), x, mul(x, slope)),
    "Selu": lambda x, alpha=1.67326319, gamma=1.05070102: mul(_elu(x, alpha), gamma),
    "Sigmoid": lambda x: div(1, add(apply("Exp", mul(x, -1)), 1)),
    "Sign": lambda x: where(less(0, x), 1, where(less(x, 0), -1, x)),
    "Sin": _sine,
    "Sinh": lambda x: mul(apply("Tanh", x), _cosh(x)),
    "Softplus": _softplus,
    "Softsign": lambda x: div(x, add(apply("Abs", x), 1)),
    "Tan": lambda x: div(_sine(x), _sine(x, 1)),
    "ThresholdedRelu": lambda x, alpha=1: where(less(alpha, x), x, 0),
}
# The proof has these functions of float32, and a card must spell them.
IN_CARD: dict[str, Callable[..., Value]] = {"Pow": _power_of_doubles, "Sigmoid": FUNCTIONS["Sigmoid"]}
