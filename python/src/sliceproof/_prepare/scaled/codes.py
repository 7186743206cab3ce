"""Values that have few possibilities, and so are exact: token IDs, masks, positions, counts and exponents."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from ..graph import Array, Unsupported
from .program import Factor, Node, Program, Term

_MAX_CODES = 1 << 20


@dataclass(frozen=True, eq=False)
class Coded:
    """A value that is values[code - code.lo]. A function of it changes only the table."""

    code: Node
    values: Array
    axes: tuple[int, ...]  # of the tensor that it stands for: those of tokens, one for each of the code's. With none the code has one element

    def map(self, f: Callable[[Array], Array]) -> "Coded":
        with np.errstate(all="ignore"):
            return replace(self, values=np.asarray(f(self.values), np.float64))

    @property
    def is_whole(self) -> bool:
        return bool((np.abs(self.values) <= _MAX_CODES).all() and (self.values % 1 == 0).all())

    @property
    def letters(self) -> str:
        return "KT"[2 - len(self.axes) :] or "z"

    def factor(self, axes: tuple[int, ...], node: Node) -> Factor:
        """Reads a node with the code's axes, in a sum whose result has some axes."""
        return node, "".join("KT"[2 - len(axes) :][axes.index(axis)] for axis in self.axes) or "z"


def of_node(node: Node, axes: tuple[int, ...]) -> Coded:
    return Coded(node, np.arange(node.lo, node.hi + 1.0), axes)


def of_tokens(node: Node) -> Coded:
    """Is for a value of each token that is no tensor of the model's, such as an exponent."""
    return of_node(node, () if node.token == "z" else (0,))


def of_constant(p: Program, c: Array) -> Coded:
    """Takes every long axis of a constant for one of tokens."""
    axes = tuple(axis for axis, n in enumerate(c.shape) if n > 1)
    if any(c.shape[axis] != p.tokens for axis in axes) or len(axes) > 2:
        raise Unsupported("it combines integers of each token with a constant that has other axes")
    values, codes = np.unique(c, return_inverse=True)
    return Coded(p.constant(codes.reshape((p.tokens,) * len(axes))), values.astype(np.float64), axes)


def _sum(p: Program, axes: tuple[int, ...], lo: float, hi: float, *terms: Term) -> Node:
    if hi - lo > _MAX_CODES or len(axes) > 2:
        raise Unsupported("its integers have too many possible values, or over two axes of tokens")
    return p.sum("KT"[2 - len(axes) :] or "z", (int(lo), int(hi)), *terms)


def whole(p: Program, x: Coded) -> Node:
    """Computes the values, which must be integers."""
    if not np.isfinite(x.values).all() or (x.values % 1).any():
        raise Unsupported("it needs integers, and may get fractions")
    code, first, slopes = x.code, int(x.values[0]), np.unique(np.diff(x.values))
    if len(slopes) == 1 and slopes[0] == 1 and first == code.lo and code.name not in p.constants:
        return code
    if len(slopes) <= 1 and x.is_whole:
        slope = int(slopes.sum())
        return _sum(p, x.axes, x.values.min(), x.values.max(), (slope, (code, x.letters)), (first - slope * code.lo,))
    return p.gather(x.values, index(p, x))


def index(p: Program, x: Coded) -> Node:
    """Is the place of each value in the table."""
    return whole(p, replace(x, values=np.arange(len(x.values), dtype=np.float64)))


def _axes(*xs: Coded) -> tuple[int, ...]:
    return tuple(sorted({axis for x in xs for axis in x.axes}))


def add(p: Program, x: Coded, y: Coded) -> Coded:
    axes, a, b = _axes(x, y), whole(p, x), whole(p, y)
    return of_node(_sum(p, axes, a.lo + b.lo, a.hi + b.hi, (1, x.factor(axes, a)), (1, y.factor(axes, b))), axes)


def multiply(p: Program, x: Coded, y: Coded) -> Coded:
    axes, a, b = _axes(x, y), whole(p, x), whole(p, y)
    corners = np.outer([a.lo, a.hi], [b.lo, b.hi])
    if bool(x.axes) != bool(y.axes):  # A sum over the one element of a single token would have to be over both factors.
        a, b = (_sum(p, axes, n.lo, n.hi, (1, v.factor(axes, n))) for v, n in ((x, a), (y, b)))
        x, y = replace(x, axes=axes), replace(y, axes=axes)
    return of_node(_sum(p, axes, corners.min(), corners.max(), (1, x.factor(axes, a), y.factor(axes, b))), axes)


def joined(p: Program, *xs: Coded) -> list[Coded]:
    """Gives some values one code."""
    if all((x.code, x.axes) == (xs[0].code, xs[0].axes) for x in xs):
        return list(xs)
    axes, count = _axes(*xs), 1
    terms: list[Term] = []
    places = []
    for x in xs:
        values, ranks = np.unique(x.values, return_inverse=True)
        if 2 * len(values) > len(x.values):  # Fewer codes would not be worth a lookup.
            values, ranks = x.values, np.arange(len(x.values))
        terms.append((count, x.factor(axes, whole(p, replace(x, values=ranks.astype(np.float64))))))
        places.append((values, count))
        count *= len(values)
    code = _sum(p, axes, 0, count - 1, *terms)
    return [Coded(code, values[np.arange(count) // place % len(values)], axes) for values, place in places]


def total(p: Program, x: Coded, axis: int) -> Coded:
    """Adds up the tokens of a request."""
    node, axes = whole(p, x), tuple(a for a in x.axes if a != axis)
    letters = "".join("K" if a == axis else "T" for a in x.axes)
    return of_node(_sum(p, axes, min(node.lo, 0) * p.tokens, max(node.hi, 0) * p.tokens, (1, (node, letters))), axes)


def times_matrix(p: Program, x: Coded, matrix: Array) -> Coded:
    """Multiplies along the tokens by a constant, as a cumulative sum does."""
    node = whole(p, x)
    if len(x.axes) > 1 or (matrix % 1).any() or matrix.min() < 0 or node.lo < 0:
        raise Unsupported("it multiplies integers of each token by a matrix, and not as a cumulative sum does")
    return of_node(_sum(p, x.axes, 0, node.hi * matrix.sum(0).max(), (1, (p.constant(matrix.T), "TK"), (node, "K"))), x.axes)


def greatest(p: Program, x: Coded) -> Coded:
    """Is the maximum over the only axis of tokens."""
    if len(x.axes) != 1:
        raise Unsupported("it takes a maximum of integers that have two axes of tokens")
    values, ranks = np.unique(x.values, return_inverse=True)
    node = whole(p, replace(x, values=ranks.astype(np.float64)))
    return Coded(p.node("Max", [node], (1,), 0, len(values) - 1), values, ())


def places(p: Program, axis: int) -> Coded:
    return of_node(p.constant(np.arange(p.tokens)), (axis,))


def length(p: Program) -> Coded:
    """Is the request's own. A sum over the tokens leaves out the padding."""
    return total(p, of_node(p.constant(np.ones(p.tokens)), (0,)), 0)


def first_greatest(p: Program, x: Coded) -> Coded:
    """Is ArgMax over the only axis of tokens. Each maximum bids its distance from the end."""
    top = greatest(p, x)
    ranks = [v.map(lambda values: np.searchsorted(top.values, values)) for v in (x, top)]
    is_top = add(p, ranks[0], ranks[1].map(np.negative)).map(lambda gap: gap == 0)
    bids = multiply(p, is_top, places(p, x.axes[0]).map(lambda place: p.tokens - 1 - place))
    return greatest(p, bids).map(lambda bid: p.tokens - 1 - bid)


def from_start(p: Program, place: Coded) -> Coded:
    """Counts a negative place from the request's end. One that is before its start stays negative."""
    return add(p, place, multiply(p, place.map(lambda v: v < 0), length(p))) if place.values.min() < 0 else place


def one_hot(p: Program, place: Coded | int, axis: int) -> Coded:
    """Is 1 at one token. A negative place counts from the request's end, and one that it lacks gives zeros."""
    if isinstance(place, int) and (place >= 0 or not p.varies):
        return of_node(p.constant(np.arange(p.tokens) == place % p.tokens), (axis,))
    place = length(p).map(lambda n: n + place) if isinstance(place, int) else from_start(p, place)
    return add(p, places(p, axis), place.map(np.negative)).map(lambda gap: gap == 0)


def marked_if_lacking(p: Program, x: Node, place: Coded | int) -> Node:
    """Returns x, whose use now marks the result of a request that has no token at a place."""
    if isinstance(place, int) and place in (0, -1):
        return x
    return marked(p, x, total(p, one_hot(p, place, 0), 0).map(lambda count: count == 0))


def marked(p: Program, x: Node, is_wrong: Coded) -> Node:
    """Returns x, whose use now marks a result for which a value is true anywhere."""
    if not is_wrong.values.any():
        return x
    while len(is_wrong.axes) > 1:
        is_wrong = total(p, is_wrong, is_wrong.axes[0]).map(lambda count: count > 0)
    return p.marked(x, whole(p, is_wrong))
