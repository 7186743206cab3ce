"""Functions of one value, and products of two."""

import functools
import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from ..graph import Array, Tensor, Unsupported
from . import limbs, sums
from .program import AIM, MAX_RUN_LOG, Node, Program, middles
from .reals import Dense, Integers, Lookup, Real

_DIGITS = 13  # of an argument
_FINEST = 2.0**-12  # the step between small arguments
_FEW = 64  # One row in so many may get a curve of its own.


@dataclass(frozen=True, eq=False)
class Gauge:
    """A value that has a name in the original, by which the error of some operand can be measured. It is slope·operand + offset."""

    name: str
    tensor: Tensor
    slope: float = 1
    offset: float = 0

    def operand(self, values: Array) -> Array:
        return (values - self.offset) / self.slope


@dataclass(frozen=True, eq=False)
class Function:
    """A function of each of base's values, which may still grow by more nodes."""

    base: Real
    f: Callable[[Array], Array]
    gauge: Gauge | None = None  # of base
    is_linear: bool = True
    is_rough: bool = False  # whether it may jump, or have a slope with no bound
    gaps: tuple[Callable[[Array], Array], ...] = ()  # for each Equal in it: the difference of its operands


@dataclass(frozen=True)
class Table:
    """A function's arguments, and its value for each run of them."""

    x: Node
    finest: int
    arguments: Array  # the middle of each run
    values: Array

    @staticmethod
    def of(p: Program, y: Function) -> "Table":
        return Table.at(*sums.fixed(p, y.base), y.f)

    @staticmethod
    def at(x: Node, unit: float, f: Callable[[Array], Array]) -> "Table":
        finest = int(np.clip(math.floor(math.log2(_FINEST / unit)), 0, MAX_RUN_LOG))
        arguments = middles(finest, _DIGITS) * unit
        with np.errstate(all="ignore"):
            values = np.asarray(f(arguments), np.float64)
        if not np.isfinite(values).all():
            raise Unsupported("a function of an activation can be infinite or NaN")
        return Table(x, finest, arguments, values)

    def step(self, most: float) -> float:
        """Is the unit in which no value passes some size."""
        return max(float(np.abs(self.values).max()), 1e-30) / most

    def read(self, p: Program, integers: Array) -> Node:
        return p.curve(self.x, self.finest, _DIGITS, integers)


def _curve(p: Program, y: Function, most: float) -> tuple[Node, float]:
    """Returns the function's values, as integers of at most some size, and their unit."""
    table = Table.of(p, y)
    return table.read(p, table.values / table.step(most)), table.step(most)


def of_integers(p: Program, x: Node, unit: float, f: Callable[[Array], Array]) -> Node:
    """Applies a function whose results have the unit of its arguments. It is held to the arguments' range."""
    table = Table.at(x, unit, f)
    return table.read(p, np.clip(table.values / unit, x.lo, x.hi))


def _in_limbs(p: Program, y: Function, layer: Dense, unit: float, most: float) -> tuple[list[tuple[Node, Array]], float]:
    """All rows of one curve have one unit. So a layer's few greatest get a curve of their own, and the others keep their bits."""
    reach = sums.reach(layer)
    usual = np.sort(reach)[-1 - len(reach) // _FEW]
    is_great = (reach > usual) & (reach.max() > 1.5 * usual)
    groups = [np.flatnonzero(rows) for rows in (~is_great, is_great) if rows.any()]
    layers = [replace(layer, weights=layer.weights[rows], bias=layer.bias[rows]) for rows in groups]
    tables = [Table.of(p, Function(Real.of(each, (len(each.bias), p.tokens), 1), y.f)) for each in layers]
    step = tables[0].step(most)
    return [(table.read(p, limbs.split(table.values / step)), rows) for table, rows in zip(tables, groups, strict=True)], step / unit


def of_table(y: Function) -> Real | None:
    """Computes a function of the rows of one table exactly, as another table."""
    x, (part, *others) = y.base, y.base.parts
    if others or not isinstance(part.source, Lookup) or x.columns(x.bias).shape[1] > 1 or x.columns(part.gain).shape[1] > 1:
        return None
    rows = part.source.table[x.vector(part.rows)] * x.columns(part.gain) + x.columns(x.bias)
    with np.errstate(all="ignore"):
        return Real.of(Lookup(y.f(rows.astype(np.float32)), part.source.index), x.shape, x.token)


def computed(p: Program, y: Function) -> Real:
    """Its integers are small enough that no token overflows its fit."""
    root = math.sqrt(len(y.base.columns(y.base.bias)))
    node, step = _curve(p, y, 0.9 * AIM / root)
    layer = sums.single_layer(p, y.base) if y.base.token is not None else None
    source = Integers(node, max(node.size, 1) * root, in_limbs=functools.partial(_in_limbs, p, y, layer, step) if layer else None)
    return Real.of(source, y.base.shape, y.base.token, step)


def _factor(p: Program, x: Real | Function, bits: int) -> tuple[Node, Array]:
    """Returns integers of so many bits, and each channel's unit."""
    by = 1 << (30 - bits)
    if isinstance(x, Function):
        node, step = _curve(p, x, AIM / by)
        return node, np.full(node.shape[0], step)
    if layer := sums.single_layer(p, x):
        units = sums.reach(layer) / AIM
        return p.rounded("o" + x.letter, by, AIM * 1.01, *sums.terms_of(p, layer, units, units.shape, "o")), units * by
    if x.token is None:
        return _factor(p, Function(x, lambda v: v), bits)
    raise Unsupported("it multiplies two activations, of which one is neither a function's result nor a layer's straight after a normalization")


def product(p: Program, x: Real | Function, y: Real | Function) -> Real:
    """Is elementwise, as in a gated layer. A function has one unit for all channels, and so needs the more bits."""
    x, y = (y, x) if isinstance(y, Function) and not isinstance(x, Function) else (x, y)
    first, second = (v.base if isinstance(v, Function) else v for v in (x, y))
    if (first.shape, first.token) != (second.shape, second.token):
        raise Unsupported("it multiplies activations of two shapes")
    bits = 16 if isinstance(x, Function) and not isinstance(y, Function) else 15
    (a, a_units), (b, b_units) = _factor(p, x, bits), _factor(p, y, 30 - bits)
    node = p.sum(a.letters, a.size * b.size, (1, (a, a.letters), (b, a.letters)))
    real = Real.of(Integers(node, node.size * math.sqrt(len(a_units))), first.shape, first.token)
    return real.times((a_units * b_units).reshape(real.parts[0].rows.shape))
