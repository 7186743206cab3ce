"""Activations. Each is kept as a linear form until an operator needs its integers, so that gains and biases go into weights."""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import TypeAlias

import numpy as np

from .. import graph as g
from ..graph import Array, Shape, Unsupported
from . import codes
from .codes import Coded
from .program import MAX_SHIFT, NORM, WIDE, Node, Program
from .rests import Rest


@dataclass(eq=False)
class Integers:
    """Stands for node·2^exponent, where a token may have its own exponent."""

    node: Node
    size: float  # bounds the norm of what a token stands for
    is_fitted: bool = False  # whether the importer knows that its tokens have a norm of at most NORM
    exponent: Coded | None = None
    is_centered: bool = False  # whether each token would add up to 0, but for roundings
    # If it is a function's result: that result in two limbs, given the most that the least group's values may be. It returns
    # each group's limbs and rows, and the unit of the low limbs.
    in_limbs: Callable[[float], tuple[list[tuple[Node, Array]], float]] | None = None
    rest: Rest | None = None  # what its fit rounded off, if it is a stream

    @property
    def rows(self) -> int:
        return math.prod(self.node.shape[:-1])


@dataclass(eq=False)
class Dense:
    """A layer whose weights have yet to be rounded."""

    operand: Integers  # which is fitted
    weights: Array  # a row for each result
    bias: Array


@dataclass(eq=False)
class Lookup:
    """Embeddings that have yet to be rounded."""

    table: Array  # a column for each index
    index: Node


Source: TypeAlias = Integers | Dense | Lookup


@dataclass(frozen=True, eq=False)
class Part:
    """At each place of a tensor, one of a source's rows times a gain. Both arrays are broadcast to the tensor's shape."""

    source: Source
    rows: Array
    gain: Array


@dataclass(eq=False)
class Real:
    """A tensor that is the sum of some parts and a bias. The places along all axes but that of the tokens are its channels."""

    shape: Shape
    token: int | None  # the axis of the tokens, unless they have been pooled
    parts: list[Part]
    bias: Array = field(default_factory=lambda: np.zeros(()))

    @staticmethod
    def of(source: Source, shape: Shape, token: int | None, gain: float = 1) -> "Real":
        """Has a source's rows as its channels, in order."""
        channels = tuple(1 if axis == token else n for axis, n in enumerate(shape))
        return Real(shape, token, [Part(source, np.arange(math.prod(channels)).reshape(channels), np.array(gain))])

    @property
    def letter(self) -> str:
        return "z" if self.token is None else "T"

    def spread(self, a: Array) -> Array:
        """Broadcasts an array over the channels. It keeps its own length along the tokens."""
        a = a.reshape((1,) * (len(self.shape) - a.ndim) + a.shape)
        return np.broadcast_to(a, [a.shape[axis] if axis == self.token else n for axis, n in enumerate(self.shape)])

    def columns(self, a: Array) -> Array:
        """Gives an array a row for each channel, and a column for each token or one for all."""
        a = self.spread(a)
        return a.reshape(-1, 1) if self.token is None else np.moveaxis(a, self.token, -1).reshape(-1, a.shape[self.token])

    def vector(self, a: Array) -> Array:
        if (columns := self.columns(a)).shape[1] > 1:
            raise Unsupported("a gain or a bias differs from one token to the next, where only attention's rotation or an embedding's may")
        return columns[:, 0]

    def each(self, f: Callable[[Array], Array], shape: Shape, token: int | None) -> "Real":
        """Rearranges all its arrays alike."""
        parts = [Part(part.source, f(self.spread(part.rows)), f(self.spread(part.gain))) for part in self.parts]
        return Real(shape, token, parts, f(self.spread(self.bias)))

    def times(self, c: Array) -> "Real":
        return replace(self, parts=[replace(part, gain=part.gain * c) for part in self.parts], bias=g.compact(self.bias * c))

    def plus(self, c: Array) -> "Real":
        """A layer takes its own bias, so that a rotation turns that too."""
        (source, rows, gain), *others = ((part.source, part.rows, part.gain) for part in self.parts)
        is_plain = not others and self.columns(c).shape[1] == 1 and (gain == 1).all()
        if is_plain and isinstance(source, Dense) and np.array_equal(self.vector(rows), np.arange(len(source.bias))):
            return replace(self, parts=[Part(replace(source, bias=source.bias + self.vector(c)), rows, gain)])
        return replace(self, bias=self.bias + c)


def summed(shape: Shape, token: int | None, parts: list[Part], bias: Array) -> Real:
    """Merges the parts that read the same row of one source wherever both count."""
    merged: list[Part] = []
    for part in (part for part in parts if part.gain.any()):
        for i, other in enumerate(merged):
            if other.source is part.source:
                counts, other_counts = ((x.gain != 0).any(token, keepdims=True) if token is not None and x.gain.ndim else x.gain != 0 for x in (part, other))
                if ((part.rows == other.rows) | ~counts | ~other_counts).all():
                    merged[i] = Part(part.source, np.where(counts, part.rows, other.rows), part.gain + other.gain)
                    break
        else:
            merged.append(part)
    return Real(shape, token, merged or parts[:1], bias)


def fitted(p: Program, x: Integers, most_up: int = 30) -> Integers:
    """Scales each token to a norm of at most NORM."""
    if x.is_fitted:
        return x
    # A fit only scales down, so small values are first scaled up as far as is safe.
    up = 0 if x.exponent else max(0, min(most_up, math.floor(math.log2(min(WIDE / max(x.node.size, 1), WIDE / 2 / x.size)))))
    m, e = p.fit(p.sum(x.node.letters, x.node.size << up, (1 << up, (x.node, x.node.letters))) if up else x.node)
    exponent = codes.of_tokens(e).map(lambda e: np.minimum(e, MAX_SHIFT) + 1 - up)
    least = exponent.values[0] + (x.exponent.values.max() if x.exponent else 0)
    exponent = codes.add(p, codes.of_tokens(e), x.exponent).map(lambda e: e + 1) if x.exponent else exponent
    # A token that had to be scaled down keeps over a fifth of NORM, so no request has a greater exponent than this.
    most = max(least, math.floor(math.log2(x.size * 5 / NORM)))
    return Integers(m, x.size, True, exponent.map(lambda e: np.minimum(e, most)), in_limbs=x.in_limbs)


def as_dense(p: Program, source: Source, rows: Array, gain: Array, matrix: Array | None = None) -> Dense:
    """Is the layer that gives some rows of a source times a gain, or a matrix times those."""
    if isinstance(source, Dense):
        weights, bias = source.weights[rows] * gain[:, None].astype(np.float32), source.bias[rows] * gain
        return Dense(source.operand, weights, bias) if matrix is None else Dense(source.operand, matrix @ weights, matrix @ bias)
    assert isinstance(source, Integers)
    columns = (np.diag(gain) if matrix is None else matrix * gain.astype(np.float32)).astype(np.float32)
    if not np.array_equal(rows, np.arange(source.rows)):
        weights = np.zeros((source.rows, len(columns)), np.float32)
        np.add.at(weights, rows, columns.T)
        columns = weights.T
    if source.is_centered:  # Training never sees a token's mean, so the weights may answer strongly to the rounding of it.
        columns = columns - columns.mean(1, keepdims=True)
    return Dense(fitted(p, source), columns, np.zeros(len(columns)))
