"""Marking a long request whose weights of attention are too coarse.

A query's weights are whole numbers that add up to at most TOTAL. Among thousands of keys each has only a few units. Their roundings mostly
cancel, but those of equal keys don't: 4,000 copies of one code may weigh 5 each where they should weigh 5.75, or 0 where they should weigh 0.45.
"""

import numpy as np

from . import codes
from .program import Node, Program, middles

TOTAL = 23000  # of a query's weights. With more, real models would come within half of the norm at which their result overflows
_MOST_LOST = 0.025  # of the weights. A shorter request than this share of TOTAL can't lose so much
_DIGITS, _LIMB = 11, 1 << 14


def _is_crowded(p: Program) -> bool:
    return p.tokens > _MOST_LOST * TOTAL


def marked_if_short(p: Program, weights: Node) -> Node:
    """Returns the weights, whose use now marks the result if a query's add up to too little."""
    if not _is_crowded(p):
        return weights
    heads, token = weights.letters[:-2], weights.token
    totals = p.sum(heads + token, TOTAL, (1, (weights, f"{heads}K{token}"), (p.constant(np.ones(p.tokens)), "K")))
    is_short = p.curve(totals, 0, _DIGITS, middles(0, _DIGITS) < (1 - _MOST_LOST) * TOTAL)
    count = p.sum(token, (0, int(np.prod(weights.shape[:-2]))), (1, (is_short, heads + token)))
    return codes.marked(p, weights, codes.of_tokens(count).map(lambda n: n > 0))


def marked_if_skewed(p: Program, weights: Node, scores: Node, unit: float, seen: codes.Coded | None) -> Node:
    """Returns a single query's weights, whose use now marks the result if the greatest is not its share of the softmax."""
    if not _is_crowded(p):
        return weights
    # The softmax's sum is computed again, in two limbs.
    kept = codes.whole(p, seen) if seen else p.constant(np.ones(p.tokens))
    raised = p.sum("T", (0, 2 * scores.size), (1, (p.sum("T", (0, 2 * scores.size), (1, (scores, "Tz")), (scores.size,)), "T"), (kept, "T")))
    gaps = p.sum("T", raised.hi, (1, (p.node("Max", [raised], (1,), 0, raised.hi), "z")), (-1, (raised, "T")))
    arguments = middles(0, _DIGITS)
    powers = np.rint(_LIMB**2 * np.exp(-np.abs(arguments) * unit))
    high, low = (p.sum("z", (0, _LIMB * p.tokens), (1, (p.curve(gaps, 0, _DIGITS, limb), "K"), (kept, "K"))) for limb in np.divmod(powers, _LIMB))
    total = p.sum("z", (0, 2 * high.hi), (1, (high, "z")), (1, (p.divide(low, _LIMB), "z")))
    share = TOTAL * _LIMB / np.maximum(arguments, _LIMB)
    greatest = p.node("Max", [p.sum("T", (0, TOTAL), (1, (weights, "Tz")))], (1,), 0, TOTAL)
    for sign in -1, 1:
        limit = p.curve(total, 0, _DIGITS, share * (1 + sign * _MOST_LOST) + sign)
        beyond = p.sum("z", 2 * TOTAL, (sign, (greatest, "z")), (-sign, (limit, "z")))
        weights = codes.marked(p, weights, codes.of_node(beyond, ()).map(lambda v: v > 0))
    return weights
