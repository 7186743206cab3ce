"""Sums before a jump. ONNX fixes no order for their terms, so each is either added in ONNX Runtime's order or gets an error.

The order leaves nothing to mark, but costs some twenty operations for each weight. So it is used for small layers, and for
larger ones if their errors would mark many requests. ties.py carries the errors to the jumps.
"""

import functools
import math
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

import numpy as np

from . import graph as g
from .functions import less
from .graph import Array, Tensor, Value, add, mul, sub, where
from .graph import elementwise as apply
from .spell import MAX_IN_ORDER, stacked_sums

SIMPLE = {"MatMul", "Conv", "ConvTranspose", "AveragePool", "ReduceSum", "Distances"}
COMPOUND = {"Normalize", "Unit", "LogSoftmax", "LogSumExp", "Coupled"}  # these have sums inside

_ROUNDING = 2.0**-24
# What may be added in order: a few weights, many if the samples call for that, and terms with no weights.
_FEW, _FEW_BEFORE_TREES, _MANY, _PLAIN = 1 << 6, 1 << 8, 1 << 12, 1 << 11
# Bounds grow faster than true errors do, and cost up to ten times what they bound. Beyond these, only the last layer gets them.
_MAX_DEPTH, _MAX_WORK, _MAX_WORK_BEFORE_TREES = 16, 1 << 10, 1 << 15


@dataclass(frozen=True)
class Plan:
    in_order: set[Tensor]
    bounded: set[Tensor]
    carries: bool  # whether a bounded sum takes its operands' errors too


def plan(results: Sequence[Tensor], jumps: Collection[Tensor], is_inexact: Callable[[Tensor], bool], is_lavish: bool) -> Plan:
    """Says how to treat each sum before some jumps."""
    tensors = g.ancestors(jumps)
    before_trees = set(g.ancestors([t for t in tensors if t.op == "Features"]))
    in_order, bounded, spent = set(), set(), {"MatMul": 0, "ReduceSum": 0}
    depths: dict[Tensor, int] = {}  # of each value whose last bits may differ: the longest chain of bounded sums that leads to it
    # Distances from training rows are added in order all at once, or left as they are. Bounds would mark the many that tie.
    stacks = {t: parts for t in tensors if (parts := stacked_sums(t))}
    distances = {x for parts in stacks.values() for x in parts}
    scaled = {x for t in tensors if _is_scaling(t) for x in (t, t.source)}  # ONNX Runtime may take such a gain into a product.
    for t in tensors:
        earlier = [depths[x] for x in t.tensors if x in depths]
        if t in stacks and not earlier and all(_has_order(x) and _is_sum(x, False) for x in stacks[t]):
            in_order.add(t)
        # A forest's own vote has a margin for its sum.
        if _is_sum(t, bool(earlier)) and t not in distances and (t in before_trees or not _adds_leaves(t)):
            few = _FEW_BEFORE_TREES if t in before_trees else _FEW
            room = _PLAIN if t.op == "ReduceSum" else _MANY if is_lavish else few
            # Bounds take the sum twice more.
            if _has_order(t) and (t.op != "MatMul" or scaled.isdisjoint([t, t.source])) and spent[t.op] + (cost := t.size * _terms(t) * (3 if earlier else 1)) <= room:
                in_order.add(t)
                spent[t.op] += cost
            else:
                bounded.add(t)
        if t in bounded or is_inexact(t) or earlier and t not in jumps:
            depths[t] = max(earlier, default=0) + (t in bounded)
    work = sum(_work(t) for t in g.ancestors(bounded) if t in depths)
    if max(depths.values(), default=0) > _MAX_DEPTH or work > (_MAX_WORK if bounded.isdisjoint(before_trees) else _MAX_WORK_BEFORE_TREES):
        layers = [t for t in g.ancestors(results) if t.op == "MatMul" and len(t.tensors) == 1 and t.args[1].ndim == 2 and not _is_round(t)]
        return Plan(in_order, bounded.intersection(layers).difference(g.ancestors([t.source for t in layers])), False)
    return Plan(in_order, bounded, True)


def _work(t: Tensor) -> int:
    """Is about what t's bounds cost, in units of one result of a trained layer."""
    if keeps_variance(t) or t.op in g.MOVES | {"Concat"}:
        return 0
    return t.size * (1 if t.op in ("MatMul", "Conv") and not _is_round(t) else 16 if t.op in COMPOUND | {"MatMul"} else 4)


def keeps_variance(t: Tensor) -> bool:
    """Whether t only shifts or clips its operand."""
    return t.op in ("Add", "Max", "Min") and len(t.tensors) == 1 and t.shape == t.source.shape


def _is_sum(t: Tensor, is_near: bool) -> bool:
    """Some sums are the same for every engine unless their operands differ."""
    if t.double or t.integer or t.op not in SIMPLE | COMPOUND | {"Softmax"}:
        return False
    if t.op == "MatMul" and not isinstance(w := t.args[1], Tensor):
        return is_near or bool(np.count_nonzero(w, -2).max() > 1 or not np.isin(w, (-1, 0, 1)).all())
    return is_near or not t.attributes.get("by_squares") or t.shape[-1] > MAX_IN_ORDER


def _is_scaling(t: Tensor) -> bool:
    is_by_number = t.op in ("Mul", "Div") and not isinstance(c := t.args[1], Tensor) and c.size == 1 and abs(math.frexp(c.item())[0]) != 0.5
    return is_by_number and t.origin.endswith(("(Mul)", "(Div)"))


def _adds_leaves(t: Tensor) -> bool:
    return t.op == "ReduceSum" and t.source.op == "Embed" and t.source.source.op == "Leaves"


def _has_order(t: Tensor) -> bool:
    """Leaves have one if ONNX Runtime has one thread."""
    return (t.has_order or _adds_leaves(t)) and _terms(t) <= MAX_IN_ORDER


def _terms(t: Tensor) -> int:
    match t.op:
        case "MatMul" | "Distances":
            return t.args[0].shape[-1]
        case "ReduceSum":
            return t.source.size // t.size
        case "AveragePool":
            return math.prod(t.attributes["kernel_shape"])
    return t.args[1].size // t.shape[1]


def _is_round(t: Tensor) -> bool:
    """Whether a sum has no trained weights. Round ones, as a scorecard has, give ties on which engines agree."""
    return not any((c * 1024 % 1).any() for c in t.args if not isinstance(c, Tensor))


def _like(t: Tensor, *args: Value) -> Tensor:
    """Returns t's sum of other operands."""
    return Tensor(t.op, args, t.shape, **t.attributes)


def _size(x: Value) -> Value:
    return apply("Abs", x)


def _is_large(t: Tensor) -> bool:
    """A large layer's columns are alike, and are not worth more matrices."""
    return t.op == "MatMul" and len(t.tensors) == 1 and t.args[1].ndim == 2 and t.args[1].size > 1 << 16 and not _is_round(t)


def variance(t: Tensor, variances: Sequence[Value | None]) -> Value:
    """Returns the square of a simple sum's error, given those of its operands.

    Weights mix errors of either sign, so their squares add up. This takes one more product, and no root."""
    if len(t.tensors) == 2 or t.op in ("ReduceSum", "AveragePool", "Distances") or _is_round(t):
        return mul(y := error(t, variances), y)
    x, weights = mul(t.source, 2 * _ROUNDING * math.sqrt(_terms(t))), np.asarray(t.args[1])
    return _by_squares(t, add(mul(x, x), 0 if variances[0] is None else variances[0]), weights)


def error(t: Tensor, variances: Sequence[Value | None]) -> Value:
    """Returns a simple sum's error. It holds the usual one several times over. The worst would mark ordinary requests."""
    if t.op == "Distances":  # Its terms are squares, and so can't cancel.
        own = mul(t, (5 + math.sqrt(_terms(t))) * _ROUNDING)
        if variances[0] is None:
            return own
        moved = g.reduce("ReduceSum", variances[0], [-1])
        return add(own, add(mul(apply("Sqrt", mul(t, moved)), 2), moved))
    sizes, terms = [_size(x) for x in t.args], _magnitude(t)
    own = mul(add(mul(terms, 3), mul(_size(t), math.sqrt(_terms(t)))), _ROUNDING)
    if len(t.args) > len(t.tensors) and variances[0] is not None:
        parts = [apply("Sqrt", _by_squares(t, variances[0], np.asarray(t.args[1])))]
    else:
        parts = [_like(t, *sizes[:i], apply("Sqrt", v), *sizes[i + 1 :]) for i, v in enumerate(variances) if v is not None]
    carried = functools.reduce(add, parts) if parts else np.zeros(())
    if _is_round(t):
        own = where(mul(_is_exact(t, sizes, terms), apply("Equal", carried, 0)), 0, own)
    return add(own, carried)


def _magnitude(t: Tensor) -> Value:
    """Is the sum of the sizes of its terms."""
    sizes = [_size(x) for x in t.args]
    return g.reduce("ReduceMax", mul(sizes[0], math.sqrt(_terms(t)) * np.asarray(sizes[1]).max(1)), [-1]) if _is_large(t) else _like(t, *sizes)


def _by_squares(t: Tensor, x: Value, weights: Array) -> Value:
    squares = np.square(weights)
    if _is_large(t):
        return g.expand(g.matmul(x, squares.max(1, keepdims=True)), t.shape)
    # The floor keeps a result from being marked as too small to be accurate.
    floor = 4 * _ROUNDING * (squares.max(-2, keepdims=True) if t.op == "MatMul" else squares.max())
    return _like(t, x, np.maximum(squares, floor * (not _is_round(t))))


def _is_exact(t: Tensor, sizes: Sequence[Value], terms: Value) -> Value:
    """Is 1 where no order rounds anything: there is one term, or all are multiples of the last place of their total."""
    count = functools.partial(_like, t)
    present = [less(0, x) for x in sizes]
    if len(t.tensors) == 2:
        whole = [apply("Equal", apply("Floor", x), x) for x in sizes]
        fit = mul(apply("Equal", count(*map(mul, present, whole)), count(*present)), less(terms, g.EXACT))
    else:
        axes = [] if t.op == "ReduceSum" else [-1] if t.op == "MatMul" else range(1, t.ndim)
        units = 1 / _unit(np.asarray(t.args[1])) if t.args[1:] else _terms(t) if t.op == "AveragePool" else 1
        total = mul(g.reduce("ReduceMax", terms, axes), units)
        is_rounded = sub(1, apply("Equal", sub(add(sizes[0], total), total), sizes[0]))
        fit = apply("Equal", count(is_rounded, *present[1:]), 0)
    return apply("Max", fit, less(count(*present), 1.5 / _terms(t) if t.op == "AveragePool" else 1.5))


def _unit(weights: Array) -> float:
    """Returns the greatest power of two, up to 1, that divides some round weights."""
    return next(2.0**-bits for bits in range(11) if not (weights * 2**bits % 1).any())


def pedigree(t: Tensor) -> Value:
    """Is the same for two sums only if they have the same terms in the same order."""
    random = np.random.default_rng(0).random
    if t.op == "Distances" or len(t.args) > len(t.tensors) and not _is_round(t):
        weights = np.asarray(t.args[1])
        return mul(_magnitude(t), random(len(weights)) @ weights) if t.op == "MatMul" and weights.ndim == 2 else t
    axes = t.attributes["axes"] if t.op == "ReduceSum" else [t.source.ndim - 1] if t.op == "MatMul" else []
    return _like(t, mul(t.source, 1 + random([n if axis in axes else 1 for axis, n in enumerate(t.source.shape)])), *t.args[1:])
