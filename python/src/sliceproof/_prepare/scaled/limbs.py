"""The residual sum after a function, such as a GELU, whose result needs no fit.

A fit of that result would be a fifth of an encoder's cost. But the result is read from a table, so it can be read as two limbs for
nearly nothing. Each limb is so small that its product with the weights stays in range. The low limb's product is then rounded
into the unit of the high limb's, and that one rounding is all that the layer takes.
"""

import numpy as np

from ..graph import Array
from .program import AIM, NORM, Program
from .reals import Dense, Integers, Real, as_dense

_BY = 1 << 14  # divides the low product. A lesser divisor would need a dearer table for its quotients
_CARRY = 40  # what its quotient counts in the high product's unit. With more, the weights gain bits and the function's result loses them
_BASE = _BY / _CARRY
_STREAM, _BIAS = 0.04, 0.02  # the shares of the sum's range that these may take. The product has the rest
# All rows have one unit, so beside a far greater row the others lose their bits. With lesser integers than these, a fit does better.
_LEAST_WEIGHT, _LEAST_GAIN = 200, 4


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
    limbs, bias = [y for y, _ in groups], layer.bias + x.vector(x.bias)
    weights = [layer.weights[:, rows] * np.float32(step * _BASE) for _, rows in groups]

    # A weight's rounding may add a half to its size.
    reach = sum(float(np.abs(w).sum(1, np.float64).max()) * y.size for w, y in zip(weights, limbs, strict=True))
    room = (0.99 - _STREAM - _BIAS) * AIM - sum(y.shape[1] * y.size / 2 for y in limbs)
    unit = max(reach / max(room, 1), float(np.abs(gains).max()) * NORM / (_STREAM * AIM), float(np.linalg.norm(bias)) / (_BIAS * AIM))
    unit = max(unit, *(float(np.abs(w).max()) / 32767 for w in weights))
    if np.median(weights[0].std(1)) <= _LEAST_WEIGHT * unit or np.median(np.abs(gains)) <= _LEAST_GAIN * unit:
        return None

    both = p.sum("loT", AIM, *((1, (p.constant(w / np.float32(unit)), f"o{c}"), (y, f"l{c}T")) for c, w, y in zip("cd", weights, limbs, strict=False)))
    high, low = (
        [(1, (both, "loT"), (p.constant(np.arange(2) == which), "l")), (1, (source.node, "oT"), (p.constant(limb), "o"))]
        for which, limb in enumerate(split(gains / unit * _BASE))
    )
    total = p.sum("oT", AIM, *high, (_CARRY, (p.rounded("oT", _BY, AIM, *low), "oT")), (1, (p.constant(bias / unit), "o")))
    return Integers(total, AIM * len(gains) ** 0.5), unit
