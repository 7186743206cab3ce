"""What a fit rounds off a stream that is never normalized, which the stream's next sum gets back.

Such a stream is fitted again in every layer. A token with massive values has only a few bits for its other values, so its roundings
add up, and every query attends to that token. The rest of a fit is small, but the importer knows only that it is the difference of two
wide values. So it passes through a curve, whose table bounds it.
"""

from dataclasses import dataclass

import numpy as np

from . import codes
from .codes import Coded
from .program import MAX_SHIFT, WIDE, Node, Program, Term, middles

SHARE = 0.48  # of the range, which the sum may take. Its fit takes a half, and their difference must be in range too
_SHIFT = 5  # of the rest's unit, over the sum's
_FINEST, _DIGITS = 3, 9
_MAX_MULTIPLIER = 2**15  # keeps the rest within a hundredth of the next sum's range


@dataclass(frozen=True)
class Rest:
    """Stands for node·2^exponent."""

    node: Node
    exponent: Coded


def of_fit(p: Program, y: Node, unit: Coded) -> Rest:
    """y is a sum whose tokens have a norm of at most SHARE·WIDE, so that none needs the greatest exponent. One that does is marked."""
    m, e = p.fit(y)
    exponent = codes.of_tokens(e)
    steps = codes.whole(p, exponent.map(lambda e: 2 ** (e + 1) * (e < MAX_SHIFT)))
    wide = p.sum(y.letters, WIDE - 1, (1, (y, y.letters)), (-1, (m, y.letters), (steps, exponent.letters)))
    most = 2 ** (MAX_SHIFT - 1)
    rest = p.curve(wide, _FINEST, _DIGITS, middles(_FINEST, _DIGITS).clip(-most, most) / 2**_SHIFT)
    return Rest(codes.marked(p, rest, exponent.map(lambda e: e >= MAX_SHIFT)), unit.map(lambda u: u + _SHIFT))


def term(p: Program, rest: Rest, shift: int, unit: Coded) -> Term:
    """Is the rest times 2^shift, in a sum's unit. A rest that is too fine or too coarse for that unit is left out."""
    gap = codes.add(p, rest.exponent, unit.map(np.negative))
    by = gap.map(lambda gap: np.floor(2 ** (gap + shift))).map(lambda by: by * (by <= _MAX_MULTIPLIER))
    return 1, (rest.node, "o" + by.letters), (codes.whole(p, by), by.letters)
