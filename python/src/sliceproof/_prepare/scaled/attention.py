"""Attention. Queries and keys have norms that the importer bounds by their weights' spectral norms, and so then have the scores."""

import math
from dataclasses import dataclass, field, replace

import numpy as np

from .. import graph as g
from ..graph import Array, Shape, Unsupported
from . import codes, crowds, curves, sums
from .codes import Coded
from .crowds import TOTAL
from .program import AIM, NORM, Node, Program, Term
from .reals import Dense, Integers, Part, Real, as_dense

_HEAD = AIM / 2**16 * 0.99  # the norm of a head's query or key, which leaves a margin for the importer's bound
_STEP = 2.0**-10  # between the scores that get different weights
_LEAST_REACH = 256  # of scores. With a finer unit, the distances that weigh anything would take too much of the field
_TURN = 32767


@dataclass(frozen=True, eq=False)
class Ramp:
    """Each key's place times a slope for each head, as in ALiBi. The last axis is the keys'."""

    places: Coded
    slopes: Array


@dataclass(frozen=True, eq=False)
class Scores:
    """Is gain·queries·keys + bias + ramp where it is not hidden. The last two axes are the queries' and the keys'. A mask alone has no product."""

    shape: Shape
    product: tuple[Real, Real] | None = None
    gain: float = 1
    bias: Array = field(default_factory=lambda: np.zeros(()))
    hidden: tuple[Coded, ...] = ()  # whose axes are -2 for the queries, and -1 for the keys
    ramp: Ramp | None = None
    cap: float = 0  # unless it is 0, gain·queries·keys stands for cap·tanh of itself over cap


@dataclass(frozen=True, eq=False)
class Weights:
    """A softmax's result, by head, key and query."""

    shape: Shape
    node: Node
    total: float  # what a query's weights add up to, on average

    @property
    def is_of_tokens(self) -> bool:
        """Whether there is just one weight for each token."""
        return self.node.token == "z"


@dataclass
class _Heads:
    """The distinct heads of queries, keys or values, which are one layer's results."""

    layer: Dense
    count: int
    of_head: Array  # which of them each head is
    turn: Array | None = None  # a rotation: by the half that it gives, the half that it takes, the pair and the token

    @property
    def reach(self) -> Array:
        """Bounds each one's norm."""
        weights = self.layer.weights.reshape(self.count, -1, self.layer.weights.shape[1]).astype(np.float64)
        spectral = np.sqrt(np.linalg.eigvalsh(weights @ weights.transpose(0, 2, 1))[:, -1].clip(0))
        if weights.shape[1] > min(256, weights.shape[2]):  # The importer then takes a looser bound.
            spectral = sums.norms(weights.reshape(self.count, -1))
        product, bias = spectral * NORM, sums.norms(self.layer.bias.reshape(self.count, -1))
        share = float((bias / (product + bias + 1e-30)).max().clip(0, 0.1))
        return np.asarray(np.maximum(np.maximum(product / (1 - share), bias / max(share, 1e-30)), 1e-30))

    def repeated(self, p: Program, x: Node) -> Node:
        if np.array_equal(self.of_head, np.arange(self.count)):
            return x
        return p.sum("h" + x.letters[1:], (x.lo, x.hi), (1, (p.constant(np.eye(self.count)[self.of_head]), "ha"), (x, x.letters)))


def _by_head(x: Real, a: Array) -> Array:
    """Gives one of x's arrays the axes of the heads, of their values and of the tokens."""
    assert x.token is not None
    columns = x.columns(a)
    return columns.reshape(-1, x.shape[-1 if x.token == len(x.shape) - 2 else -2], columns.shape[1])


def _heads(p: Program, x: Real, pairs: Array | None = None) -> _Heads:
    """pairs has a column for each two values that a rotation mixes."""
    source = x.parts[0].source
    if not isinstance(source, Dense) or source.operand.exponent or any(part.source is not source for part in x.parts):
        raise Unsupported("its queries, keys or values are not each one layer's results, straight after a normalization")
    rows, bias = _by_head(x, x.parts[0].rows)[..., 0], _by_head(x, x.bias)
    gain, turn = _by_head(x, x.parts[0].gain), None
    if pairs is not None:
        turn, scale = _rotation(x, pairs)
        rows, gain = rows[:, pairs.ravel()], np.full((*rows.shape, 1), scale)
    if gain.shape[2] > 1 or bias.shape[2] > 1 or (bias.any() if pairs is not None else len(x.parts) > 1):
        raise Unsupported("its queries, keys or values depend on their places, and not by a rotation")
    _, firsts, of_head = np.unique(np.concatenate([rows, gain[..., 0], bias[..., 0]], 1), axis=0, return_index=True, return_inverse=True)
    firsts, of_head = np.sort(firsts), np.argsort(np.argsort(firsts))[of_head.ravel()]
    layer = as_dense(p, source, rows[firsts].ravel(), gain[firsts].ravel())
    return _Heads(replace(layer, bias=layer.bias + bias[firsts].ravel()), len(firsts), of_head, turn)


def _pairs(x: Real) -> Array | None:
    """Finds the values of a head that a rotation mixes. Any that it leaves alone are paired in order."""
    if len(x.parts) != 2:
        return None
    own, other = (_by_head(x, part.rows)[0, :, 0].tolist() for part in x.parts)
    is_mixed = _by_head(x, x.parts[1].gain)[0].any(1)
    partners = {i: own.index(row) for i, row in enumerate(other) if is_mixed[i] and row in own}
    alone = [i for i in range(len(own)) if i not in partners]
    pairs = [(i, j) for i, j in partners.items() if i < j] + list(zip(alone[::2], alone[1::2], strict=False))
    if sorted(np.ravel(pairs)) != list(range(len(own))):
        raise Unsupported("its queries or keys are mixed, and not in pairs")
    return np.array(pairs).T


def _rotation(x: Real, pairs: Array) -> tuple[Array, float]:
    """Returns matrices whose spectral norms are at most 1, and their scale."""
    own = _by_head(x, x.parts[0].rows)[..., 0]
    turn: Array = np.zeros(())
    for part in x.parts:
        rows, gain = _by_head(x, part.rows)[:, pairs, 0], g.compact(_by_head(x, part.gain))
        gain = np.broadcast_to(gain, (1, own.shape[1], x.shape[x.token or 0]))[0][pairs]
        takes = (rows[:, :, None] == own[:, None, pairs]).all(0)
        if (gain.any(-1) & ~takes.any(1)).any():
            raise Unsupported("its heads are not all rotated alike")
        turn = turn + takes[..., None] * gain[:, None]
    scale = float(np.linalg.norm(turn.transpose(2, 3, 0, 1), 2, (2, 3)).max())
    return turn / scale, scale


def _project(p: Program, heads: _Heads, units: Array) -> Node:
    """Returns each head's values in a unit."""
    size = len(heads.layer.bias) // heads.count
    units = np.repeat(units / 2**16, size)
    if heads.turn is None:
        return heads.repeated(p, p.rounded("heT", 1 << 16, AIM * 1.02, *sums.terms_of(p, heads.layer, units, (heads.count, size), "he")))
    y = p.rounded("hfeT", 1 << 15, AIM * 1.02, *sums.terms_of(p, heads.layer, units * _TURN / 2**15, (heads.count, 2, size // 2), "hfe"))
    return heads.repeated(p, p.rounded("hfeT", 1 << 16, AIM * 1.02, (1, (p.constant(heads.turn * _TURN), "fgeT"), (y, "hgeT"))))


def hidden_keys(p: Program, hidden: tuple[Coded, ...]) -> Node:
    """Returns a 0 or a 1 by key and query. A query that sees no key gets no weights, where a float model's are uniform, so it is marked."""
    if not hidden:
        return p.sum("KT", (0, 0), (0, (p.constant([0]), "z")))
    is_seen = hidden[0].map(np.logical_not)
    for other in hidden[1:]:
        is_seen = codes.multiply(p, is_seen, other.map(np.logical_not))
    letters = "".join({-1: "K", -2: "T"}[axis] for axis in is_seen.axes) or "z"
    node = p.sum("KT", (0, 1), (1,), (-1, (codes.whole(p, is_seen), letters)))
    is_constant = is_seen.code.name in p.constants and is_seen.axes == (-2, -1)
    if is_constant and is_seen.values[p.constants[is_seen.code.name].diagonal() - is_seen.code.lo].all():  # as in a causal mask
        return node
    return codes.marked(p, node, (codes.total(p, is_seen, -1) if -1 in is_seen.axes else is_seen).map(lambda seen: seen == 0))


def weigh(p: Program, scores: Node, hidden: Node, unit: float, shape: Shape) -> Weights:
    log = max(0, math.floor(math.log2(_STEP / unit)))
    step = unit * 2**log
    if step > 1 / 64:
        raise Unsupported("its attention's scores could be too far apart")
    powers = p.constant(TOTAL * np.exp(-step * np.arange(math.ceil(math.log(2 * TOTAL) / step) + 2)))
    node = p.node("Softmax", [scores, hidden, powers], scores.shape, 0, TOTAL, log=log)
    return Weights(shape, crowds.marked_if_short(p, node), TOTAL * math.exp(-step / 2))


def softmax(p: Program, x: Scores) -> Weights:
    if x.product is None or x.gain <= 0:
        raise Unsupported("it is a softmax of a mask alone, or of negated scores")
    pairs = _pairs(x.product[0])
    queries, keys = (_heads(p, side, pairs) for side in x.product)
    if len(queries.of_head) != len(keys.of_head):  # One head of keys may be broadcast.
        keys.of_head = np.broadcast_to(keys.of_head, queries.of_head.shape)
    queries = _distinct(p, queries)
    if pairs is None and not x.cap:  # A key's bias adds the same to all of a query's scores.
        keys.layer = replace(keys.layer, bias=np.zeros(len(keys.layer.bias)))
    _balance(queries, keys)
    query_reach, key_reach = queries.reach * x.gain, keys.reach

    # All heads have one unit. A head whose scores have a lesser reach gives up as many bits of its queries as of its keys.
    reach = np.zeros(keys.count)
    np.maximum.at(reach, keys.of_head, query_reach * key_reach[keys.of_head])
    bias = np.broadcast_to(x.bias, x.shape).reshape(-1, *x.shape[-2:]).transpose(0, 2, 1)
    top = float(np.abs(x.bias).max())
    places = codes.whole(p, x.ramp.places) if x.ramp else None
    rise = float(np.abs(x.ramp.slopes).max()) * places.size if x.ramp and places else 0
    unit = max(reach.max(), _LEAST_REACH, 8 * (top + rise)) / _HEAD**2
    # The bias is a whole multiple of its own table, so that layers which have one bias share that.
    multiple = math.floor(top / 32767 / unit)
    unit = top / 32767 / multiple if multiple else unit
    key_units = key_reach / np.sqrt(reach / unit)
    q, k = _project(p, queries, unit / key_units[keys.of_head] / x.gain), _project(p, keys, key_units)

    letters = "h" + "fe"[4 - len(q.shape) :]
    terms: list[Term] = [(max(multiple, 1), (p.constant(bias / (top / 32767 if multiple else unit)), "hKT"))] if top else []
    if x.ramp and places:
        terms.append((1, (p.constant(np.broadcast_to(x.ramp.slopes, (*x.shape[:-2], 1, 1)).ravel() / unit), "h"), (places, "K")))
    product: Term = (1, (q, letters + "T"), (k, letters + "K"))
    if x.cap:
        capped = curves.of_integers(p, p.sum("hKT", 1.2 * _HEAD**2, product), unit, lambda s: x.cap * np.tanh(s / x.cap))
        product = (1, (capped, "hKT"))
    scores = p.sum("hKT", 1.2 * _HEAD**2, product, *terms)
    return weigh(p, scores, hidden_keys(p, x.hidden), unit, x.shape)


def _balance(queries: _Heads, keys: _Heads) -> None:
    """Moves gains between each value of a key and that of its queries, so that their weights have equal norms. No score changes."""
    squares = [sums.norms(side.layer.weights).reshape(side.count, 1 if side.turn is None else 2, -1) ** 2 for side in (queries, keys)]
    of_queries = np.zeros(squares[1].shape)
    np.add.at(of_queries, keys.of_head, squares[0] / np.bincount(keys.of_head)[keys.of_head, None, None])
    of_queries, of_keys = (np.broadcast_to(x.sum(1, keepdims=True) + 1e-30, of_queries.shape) for x in (of_queries, squares[1]))
    gains = (of_keys / of_queries) ** 0.25
    for side, gain in (queries, gains[keys.of_head].ravel()), (keys, 1 / gains.ravel()):
        side.layer = replace(side.layer, weights=side.layer.weights * gain[:, None].astype(np.float32), bias=side.layer.bias * gain)


def of_tokens(p: Program, x: Real, seen: Coded | None) -> Weights:
    """Is the softmax of one score for each token. They are the keys of a single query."""
    wide, unit = sums.fixed(p, x)
    by = 1 << 13
    scores = p.sum("Kz", wide.size // by + 1, (1, (p.divide(wide, by), "zK")))
    if seen is None:
        hidden = p.sum("Kz", (0, 0), (0, (p.constant([0]), "z")))
    else:
        hidden = p.sum("Kz", (0, 1), (1,), (-1, (codes.whole(p, seen), "K")))
        hidden = codes.marked(p, hidden, codes.total(p, seen, seen.axes[0]).map(lambda count: count == 0))
    weights = weigh(p, scores, hidden, unit * by, x.shape)
    return replace(weights, node=crowds.marked_if_skewed(p, weights.node, scores, unit * by, seen))


def _distinct(p: Program, heads: _Heads) -> _Heads:
    """Gives every head its own rows, since each has its own unit."""
    rows = np.arange(len(heads.layer.bias)).reshape(heads.count, -1)[heads.of_head].ravel()
    return _Heads(as_dense(p, heads.layer, rows, np.ones(len(rows))), len(heads.of_head), np.arange(len(heads.of_head)), heads.turn)


def attend(p: Program, weights: Weights, values: Real, shape: Shape) -> Real:
    """Is weights @ values. The weights add up to 1, so the values' bias passes through."""
    if values.token != len(values.shape) - 2:
        raise Unsupported("attention's weights multiply something else than the values of the tokens")
    heads = _heads(p, values)
    heads.of_head = np.broadcast_to(heads.of_head, weights.node.shape[:1])
    layer, size = replace(heads.layer, bias=np.zeros(len(heads.layer.bias))), shape[-1]
    units = sums.reach(layer) / AIM
    by = 1 << 16
    v = heads.repeated(p, p.rounded("heT", by, AIM * 1.01, *sums.terms_of(p, layer, units, (heads.count, size), "he")))
    y = p.sum("heT", TOTAL * v.size, (1, (weights.node, "hKT"), (v, "heK")))
    source = Integers(y, y.size * math.sqrt(len(heads.of_head) * size))

    def spread(a: Array) -> Array:
        return a.reshape(-1, size)[heads.of_head].reshape(*shape[:-2], 1, size)

    rows = np.arange(source.rows).reshape(*shape[:-2], 1, size)
    return Real(shape, len(shape) - 2, [Part(source, rows, spread(units) * by / weights.total)], spread(heads.layer.bias))
