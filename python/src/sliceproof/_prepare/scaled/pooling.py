"""From a request's tokens to one vector: a pick, a sum, a mean or a maximum."""

import math
from dataclasses import dataclass, replace

import numpy as np

from ..graph import Array, Shape, Unsupported
from . import codes, sums
from .attention import Weights
from .codes import Coded
from .crowds import TOTAL
from .program import NORM, WIDE, Node, Program
from .reals import Integers, Part, Real, fitted, summed


@dataclass(frozen=True, eq=False)
class Weighted:
    """Each token times a small integer, such as a mask's, or times a softmax's weight."""

    x: Real
    weights: Coded | Weights
    is_hiding: bool = False  # whether a token whose weight is 0 is minus infinity instead, as before a maximum or a softmax


@dataclass(frozen=True, eq=False)
class Pooled:
    """The sum of weighted tokens, which may yet be divided by the sum of the weights."""

    x: Real  # as if there were one token, with the sum of the integers in place of its own
    count: Coded
    tokens: Weighted


def _tokens(p: Program, x: Real) -> Real:
    """Returns x as one part, whose integers are shorts with no exponent."""
    (part, *others) = x.parts
    is_ready = not others and isinstance(part.source, Integers) and part.source.is_fitted and not part.source.exponent
    if is_ready and x.columns(x.bias).shape[1] == x.columns(part.gain).shape[1] == 1:
        return x
    wide, unit = sums.fixed(p, x)
    node = p.divide(wide, 1 << 15)
    y = Real.of(Integers(node, node.size * len(x.columns(x.bias)) ** 0.5), x.shape, x.token, unit * 2**15)
    return y.plus(np.array(unit * 2**14))  # A Divide rounds down.


def _without_tokens(x: Real, source: Integers, gain: float = 1) -> Real:
    """Is x with other integers, which are one token."""
    shape: Shape = tuple(1 if axis == x.token else n for axis, n in enumerate(x.shape))
    return Real(shape, None, [Part(source, x.parts[0].rows, x.parts[0].gain * gain)], x.bias)


def _weighted_sum(p: Program, x: Real, weights: Node, letters: str, most: int) -> tuple[Node, float]:
    source = x.parts[0].source
    assert isinstance(source, Integers)
    inner = source.node.letters[:-1]
    return p.sum(inner + "z", source.node.size * most, (1, (source.node, inner + "K"), (weights, letters))), source.size


def picked(p: Program, x: Real, place: Coded | int) -> Real:
    """A place that the request lacks marks its result.

    The pick is a softmax that hides all other tokens. The importer knows that its weights add up to 1, and so that the norm is kept."""
    x, one_hot = _tokens(p, x), codes.one_hot(p, place, 0)
    hidden = p.sum("Kz", (0, 1), (1,), (-1, (codes.whole(p, one_hot), "K")))
    weights = p.node("Softmax", [hidden, hidden, p.constant([1, 0])], hidden.shape, 0, 1, log=0)
    node, _ = _weighted_sum(p, x, weights, "Kz", 1)
    p.picks[node.name] = weights.name
    node = codes.marked_if_lacking(p, node, place)
    source = x.parts[0].source
    assert isinstance(source, Integers)
    return _without_tokens(x, replace(source, node=node))


def total(p: Program, y: Weighted) -> Pooled | Real:
    x = _tokens(p, y.x)
    if isinstance(y.weights, Weights):
        node, size = _weighted_sum(p, x, y.weights.node, "Kz", TOTAL)
        return _without_tokens(x, Integers(node, size * TOTAL), 1 / y.weights.total)
    weights = codes.whole(p, y.weights)
    if weights.lo < 0 or NORM * 1.1 * weights.hi * p.tokens > WIDE:
        raise Unsupported("it weighs the tokens by integers that may be negative, or too great")
    node, size = _weighted_sum(p, x, weights, "K", weights.hi * p.tokens)
    return Pooled(_without_tokens(x, Integers(node, size * weights.hi * p.tokens)), codes.total(p, y.weights, y.weights.axes[0]), y)


def as_sum(p: Program, y: Pooled) -> Real:
    """Every token has added the bias."""
    count = codes.whole(p, y.count)
    counts = Integers(p.sum("az", (count.lo, count.hi), (1, (count, "z"))), count.hi)
    return summed(y.x.shape, None, [*y.x.parts, Part(counts, np.zeros((), int), y.x.bias)], np.zeros(()))


def mean(p: Program, y: Pooled, divisor: Coded) -> Real:
    """The divisor must be the sum of the weights, but for what keeps that from 0."""
    source, counts = y.x.parts[0].source, y.count.values
    assert isinstance(source, Integers)
    if divisor.code != y.count.code or not np.allclose(divisor.values[counts > 0], counts[counts > 0], 1e-4, 0):
        raise Unsupported("it divides a sum of tokens by something else than their number")
    size, m = source.size / counts.max(), fitted(p, source)
    assert m.exponent
    # The count's power of two goes into the exponent, and the rest of it into a multiplier from 2^14 to 2^15.
    log = y.count.map(lambda n: np.floor(np.log2(np.maximum(n, 1))))
    by = replace(log, values=np.rint(2.0 ** (15 + log.values) / np.maximum(counts, 1)))
    exponent = codes.add(p, m.exponent, log.map(lambda k: -15 - k))
    # A mean is no longer than the longest token, and a sum that was scaled down has over a fifth of NORM. So no request has a greater exponent.
    most = max(m.exponent.values.min(), math.floor(math.log2(size * 5 / NORM))) - 14
    node = p.sum(m.node.letters, NORM << 15, (1, (m.node, m.node.letters), (codes.whole(p, by), "z")))
    node = codes.marked(p, node, y.count.map(lambda n: n == 0))
    return replace(y.x, parts=[replace(y.x.parts[0], source=Integers(node, size * 1.01, False, exponent.map(lambda e: np.minimum(e, most))))])


def mean_of_layer(p: Program, tokens: Weighted, matrix: Array, shape: Shape) -> Real:
    """Is a mean @ matrix. A mean is mostly the same in all requests, so its rounding would be great beside what tells them apart.

    The layer is therefore taken of each token, whose roundings the mean then averages."""
    pooled = total(p, replace(tokens, x=sums.times_matrix(p, tokens.x, matrix)))
    assert isinstance(pooled, Pooled)
    return mean(p, pooled, pooled.count).each(lambda a: a.reshape(shape), shape, None)


def greatest(p: Program, x: Real, seen: Coded | None) -> Real:
    """Is each channel's maximum over the tokens that are seen."""
    x = _tokens(p, x)
    (part,) = x.parts
    assert isinstance(part.source, Integers)
    node, rows, gain = part.source.node, x.vector(part.rows), x.vector(part.gain)
    if len(node.shape) > 2 or not np.array_equal(rows, np.arange(part.source.rows)):
        raise Unsupported("it takes the maximum of rearranged tokens")
    raised = p.sum("oT", (0, 2 * node.size), (1, (node, "oT"), (p.constant(np.where(gain < 0, -1, 1)), "o")), (node.size,))
    if seen:
        raised = p.sum("oT", (0, raised.hi), (1, (raised, "oT"), (codes.whole(p, seen), "T")))
        raised = codes.marked(p, raised, codes.total(p, seen, seen.axes[0]).map(lambda count: count == 0))
    top = p.sum("oz", node.size, (1, (p.node("Max", [raised], (len(rows), 1), 0, raised.hi), "oz")), (-node.size,))
    return _without_tokens(replace(x, parts=[replace(part, gain=np.abs(part.gain))]), Integers(top, node.size * len(rows) ** 0.5))
