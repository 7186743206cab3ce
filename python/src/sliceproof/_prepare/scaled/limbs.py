"""The residual sum after a function, such as a GELU, whose result needs no fit.

A fit of that result would be a fifth of an encoder's cost. But the result is read from a table, so it can be read as two limbs for
nearly nothing. Each limb is so small that its product with the weights stays in range. The low limb's product is then rounded
into the unit of the high limb's, and that one rounding is all that the layer takes.
"""

import math
from collections.abc import Sequence

import numpy as np

from ..graph import Array
from . import codes
from .program import AIM, NORM, Node, Program, Term
from .reals import Dense, Integers, Real, as_dense

_BY = 1 << 14  # divides the low product. A lesser divisor would need a dearer table for its quotients
_CARRY = 28  # what its quotient counts in the high product's unit. With more, the weights gain bits and the function's result loses them
_BASE = _BY / _CARRY
_LEAST_GAIN = 4  # of the stream. With less, the sum would be too small for a fit to scale it
# The shares of the sum's range. The product has the rest.
_STREAM, _BIAS, _OUTLIERS = 0.04, 0.02, 0.26
_FEW = 64  # One row in so many may be an outlier.


def split(values: Array) -> Array:
    """Returns the high limbs, and the low ones, in the unit of the latter."""
    high = np.rint(values / _BASE)
    return np.stack([high, values - high * _BASE])


def outliers(reach: Array) -> Array:
    """Marks the few rows that would cost the others their bits, if they all had one unit."""
    usual = np.sort(reach)[-1 - len(reach) // _FEW]
    return np.asarray((reach > usual) & (reach.max() > 1.5 * usual))


def _unit(weights: Sequence[Array], limbs: Sequence[Node], share: float) -> float:
    """Is the least unit in which the product keeps to a share of the range. A weight's rounding may add a half to its size."""
    reach = sum(float(np.abs(w).sum(1, np.float64).max()) * y.size for w, y in zip(weights, limbs, strict=True))
    room = share * AIM - sum(y.shape[1] * y.size / 2 for y in limbs)
    return max(reach / max(room, 1), *(float(np.abs(w).max()) / 32767 for w in weights), 1e-30)


def _product(p: Program, weights: Sequence[Array], limbs: Sequence[Node], unit: float, *fractions: Term) -> list[Term]:
    """fractions are in the low product's unit, and share its rounding."""
    both = p.sum("loT", AIM, *((1, (p.constant(w / np.float32(unit)), f"o{c}"), (y, f"l{c}T")) for c, w, y in zip("cd", weights, limbs, strict=False)))
    high, low = ((1, (both, "loT"), (p.constant(np.arange(2) == which), "l")) for which in range(2))
    return [high, (_CARRY, (p.rounded("oT", _BY, AIM, low, *fractions), "oT"))]


def _of_outliers(p: Program, weights: Sequence[Array], limbs: Sequence[Node], unit: float, rows: Array) -> Term:
    """Computes a few great rows in a coarser unit. Their worst case is far beyond the range, so a token that passes their share is marked."""
    own = [w[rows] for w in weights]
    coarser = math.ceil(_unit(own, limbs, 0.99) / unit)
    m, e = p.fit(p.sum("oT", AIM, *_product(p, own, limbs, unit * coarser)))
    by, most = codes.of_tokens(e).map(lambda e: coarser * 2 ** (e + 1)), math.floor(_OUTLIERS * AIM / NORM)
    y = p.sum("fT", NORM * most, (1, (m, "fT"), (codes.whole(p, by.map(lambda v: np.minimum(v, most))), "T")))
    return 1, (p.constant(np.eye(len(rows))[:, rows]), "of"), (codes.marked(p, y, by.map(lambda v: v > most)), "fT")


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
    is_great = outliers(np.abs(layer.weights).sum(1))
    usual = [w * ~is_great[:, None] for w in weights]
    unit = _unit(usual, limbs, 0.99 - _STREAM - _BIAS - _OUTLIERS * is_great.any())
    unit = max(unit, float(np.abs(gains).max()) * NORM / (_STREAM * AIM), float(np.linalg.norm(bias)) / (_BIAS * AIM))
    if np.median(np.abs(gains)) < _LEAST_GAIN * unit:
        return None
    high, low = ((1, (source.node, "oT"), (p.constant(limb), "o")) for limb in split(gains / unit * _BASE))
    terms = [*_product(p, usual, limbs, unit, low), high, (1, (p.constant(bias / unit), "o"))]
    if is_great.any():
        terms.append(_of_outliers(p, weights, limbs, unit, is_great))
    return Integers(p.sum("oT", AIM, *terms), AIM * len(gains) ** 0.5), unit
