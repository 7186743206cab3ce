"""The residual sum after a function, such as a GELU, whose result needs no fit.

A fit of that result would be a fifth of an encoder's cost. But the result is read from a table, so it can be read as two limbs for
nearly nothing. Each limb is so small that its product with the weights stays in range. The low limb's product is then rounded
into the unit of the high limb's, and that one rounding is all that the layer takes.
"""

import numpy as np

from ..graph import Array
from .program import AIM, NORM, Node, Program, Term
from .reals import Dense, Integers, Real, as_dense

_BY = 1 << 15  # divides the low product. Other divisors would need tables of their own
_CARRY = 40  # what its quotient counts in the high product's unit. With more, the weights gain bits and the function's result loses them
_BASE = _BY / _CARRY
_LEAST_GAIN = 4  # of the stream. With less, the sum would be too small for a fit to scale it
_STREAM = 0.08  # the share of the range that the stream and the bias may each take


def split(values: Array) -> Array:
    """Returns the high limbs, and the low ones, in the unit of the latter."""
    high = np.rint(values / _BASE)
    return np.stack([high, values - high * _BASE])


def residual(p: Program, x: Real) -> tuple[Integers, float] | None:
    """Returns the sum and its unit, if x is a normalization's result plus a layer of a function's."""
    if len(x.parts) != 2 or x.token is None or x.columns(x.bias).shape[1] > 1:
        return None
    update, stream = sorted(x.parts, key=lambda part: isinstance(part.source, Integers))
    if not isinstance(update.source, Dense) or not (in_limbs := update.source.operand.in_limbs) or not isinstance(source := stream.source, Integers):
        return None
    if not source.is_fitted or source.exponent or len(source.node.shape) > 2 or not np.array_equal(x.vector(stream.rows), np.arange(source.rows)):
        return None
    layer, gains = as_dense(p, update.source, x.vector(update.rows), x.vector(update.gain)), x.vector(stream.gain)
    groups, step = in_limbs(_BASE**2 / 2)
    weights, bias = [layer.weights[:, rows] * np.float32(step * _BASE) for _, rows in groups], layer.bias + x.vector(x.bias)

    # A weight's rounding may add a half to its size.
    reach = sum(float(np.abs(w).sum(1, np.float64).max()) * limbs.size for w, (limbs, _) in zip(weights, groups, strict=True))
    room = AIM * (1 - 2 * _STREAM) - sum(len(rows) * limbs.size / 2 for limbs, rows in groups)
    greatest = max(float(np.abs(gains).max()) * NORM, float(np.linalg.norm(bias)))
    unit = max(reach / max(room, 1), greatest / (_STREAM * AIM), *(float(np.abs(w).max()) / 32767 for w in weights))
    if np.median(np.abs(gains)) < _LEAST_GAIN * unit:
        return None
    products: list[Term] = [(1, (p.constant(w / np.float32(unit)), f"o{c}"), (limbs, f"l{c}T")) for c, w, (limbs, _) in zip("cd", weights, groups, strict=False)]
    both = p.sum("loT", AIM, *products)

    def limb(which: int, gains: Array) -> list[Term]:
        return [(1, (both, "loT"), (p.constant(np.arange(2) == which), "l")), (1, (source.node, "oT"), (p.constant(gains), "o"))]

    high_gains, low_gains = split(gains / unit * _BASE)
    carry: Node = p.rounded("oT", _BY, AIM, *limb(1, low_gains))
    total = p.sum("oT", AIM, *limb(0, high_gains), (_CARRY, (carry, "oT")), (1, (p.constant(bias / unit), "o")))
    return Integers(total, AIM * len(gains) ** 0.5), unit
