"""Recognizing attention masks and normalizations, which exporters spell out in many ways."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Value
from .guards import marking
from .writer import Program

# Adding this much to a score, or less, hides it from a softmax. BERT adds -10,000.
HIDDEN = -5000
_SCALED = -50  # A gain after the mask must leave so much of it.
_VAST = -1e30  # Two constants below this may add up to infinity.
_UNKNOWN = -math.inf  # stands for a constant that is not followed, since a row of these is never taken for uniform
_LOST = 2.0**-25  # float32 loses a score that is at most this share of the constant to which it is added
_WIDEST_SCORE = 1 << 17  # no softmax has codes for more


class _Mask(NamedTuple):
    kept: Value  # 0 where a score is hidden, and otherwise 1
    depths: dict[float, Value]  # how many times each huge constant is in each place
    added: bool = False  # whether some of them are added to the scores, rather than put in their place

    def moved(self, move: Callable[[Value], Value]) -> "_Mask":
        return _Mask(move(self.kept), {c: move(depth) for c, depth in self.depths.items()}, self.added)

    def flat(self, c: float) -> "_Mask":
        """Returns the mask that has one constant in all the places that this one hides."""
        return self._replace(depths={c: g.sub(1, self.kept)} if self.depths else {})


def softmax(x: Value, axis: int) -> Value:
    """Builds a Softmax. Its second argument, if any, is 0 where a mask hides a score, and otherwise 1.

    That is the model's softmax only if the mask raises no score, and leaves one in each row. Its guards say so.
    A row that is hidden entirely is uniform here. If ordinary requests have such rows, it is enough that the model's are too."""
    checks: list[tuple[Value, Value]] = []
    scores, mask = _unmask(x, 1, checks)
    scores, mask = g.move_axis(g.expand(scores, x.shape), axis, -1), mask.moved(lambda y: g.move_axis(g.with_rank(y, x.ndim), axis, -1))
    kept, guards = mask.kept, [guard for not_raised, once in checks for guard in (marking(not_raised), marking(once, weaker=[]))]
    if isinstance(shown := g.reduce("ReduceMax", kept, [-1]), Tensor):
        guards.append(marking(shown, [marking(g.add(shown, _is_uniform(scores, mask)))] if isinstance(scores, Tensor) else None))
    if not isinstance(scores, Tensor):
        weights = g.mul(np.exp(scores - scores.max(-1, keepdims=True)), kept)
        total = g.elementwise("Max", g.reduce("ReduceSum", weights, [-1]), 1e-6)
        if isinstance(total, Tensor):
            total.guards = guards
        return g.move_axis(g.elementwise("Div", weights, total), -1, axis)
    masked = isinstance(kept, Tensor) or not kept.all()
    y = Tensor("Softmax", [scores, kept] if masked else [scores], scores.shape)
    y.guards = guards
    return g.move_axis(y, -1, axis)


def _hides(c: Array, scale: float) -> Array:
    """Says which constants belong to an attention mask: huge negative ones, low multiples of 1,000, and float16's least.

    A learned bias can be as low as a mask, but it won't be one of those values."""
    with np.errstate(invalid="ignore"):
        return np.asarray(((c <= -1e8) | (c <= HIDDEN) & (c % 1000 == 0) | (c == -65504)) & (c <= _SCALED / scale))


def _is_hidden(x: Value, scale: float) -> bool:
    return not isinstance(x, Tensor) and bool(_hides(x, scale).all())


def _unmask(x: Value, scale: float, checks: list[tuple[Value, Value]]) -> tuple[Value, _Mask]:
    """Splits x into its moderate part, and the huge numbers that were taken from it.

    The softmax is of at least scale times x. The checks gain pairs of values, which are 0 wherever such a number was added, and
    wherever it was taken twice."""
    if not isinstance(x, Tensor):
        hidden = _hides(x, scale)
        depths: dict[float, Value] = {float(c): g.compact(np.where(x == c, 1.0, 0.0)) for c in np.unique(x[hidden])}
        return np.where(hidden, 0, x), _Mask(g.compact(np.where(hidden, 0.0, 1.0)), depths)
    leaf, gain, bias = g.affine(x)
    if leaf.integer and gain.ndim == bias.ndim == 0 and -abs(gain) <= min(HIDDEN, _SCALED / scale):
        with np.errstate(invalid="ignore"):
            steps = np.nan_to_num(bias / abs(gain))
        if abs(steps - np.rint(steps)) * abs(gain) < 1e-3 or np.isinf(gain):  # Otherwise a score that is shown is changed too.
            level = g.mul(leaf, np.sign(gain))
            checks.append((g.elementwise("Less", level, 0.5 - steps), g.elementwise("Less", -1.5 - steps, level)))
            return np.zeros(()), _Mask(g.elementwise("Less", HIDDEN, x), {-abs(float(gain)): g.sub(-np.rint(steps), level)})
    if x.choice:
        condition = x.choice[0]
        (yes, a), (no, b) = (_unmask(branch, scale, checks) for branch in x.choice[1:])
        depths = _summed(*({c: g.mul(depth, share) for c, depth in m.depths.items()} for m, share in ((a, condition), (b, g.sub(1, condition)))))
        if _is_hidden(x.choice[2], scale):
            return yes, _Mask(g.mul(a.kept, condition), depths, a.added)
        if _is_hidden(x.choice[1], scale):
            return no, _Mask(g.mul(b.kept, g.sub(1, condition)), depths, b.added)
        if yes is not x.choice[1] or no is not x.choice[2]:
            return g.where(condition, yes, no), _Mask(g.where(condition, a.kept, b.kept), depths, a.added or b.added)
    if x.op == "Max" and _is_hidden(x.args[1], scale):
        (scores, mask), floor = _unmask(x.args[0], scale, checks), np.asarray(x.args[1])
        return scores, mask.flat(float(floor) if floor.ndim == 0 and all(c <= floor for c in mask.depths) else _UNKNOWN)
    if x.op == "Add" and (x.integer or leaf.integer or not x.raw):
        (first, a), (second, b) = (_unmask(part, scale, checks) for part in x.args)
        kept = g.mul(a.kept, b.kept)
        if isinstance(kept, Tensor) or kept.any() and not kept.all():
            return g.add(first, second), _Mask(kept, _summed(a.depths, b.depths), added=True)
    elif x.op in g.MOVES - {"Pad"} or x.op == "Mul" and g.is_scaling(x) and np.all(np.asarray(x.args[1]) > 0):
        factor = np.asarray(x.args[1] if x.op == "Mul" else 1)
        scores, mask = _unmask(x.source, scale * float(factor.min()), checks)
        if scores is not x.source and x.op == "Mul":
            scaled = mask.flat(_UNKNOWN) if factor.ndim else mask._replace(depths={c * float(factor): d for c, d in mask.depths.items()})
            return g.mul(scores, factor), scaled
        if scores is not x.source:

            def moved(y: Value) -> Value:
                return g.redo(x, g.expand(y, x.source.shape))

            return moved(scores), mask.moved(moved)
    return x, _Mask(np.ones(()), {})


def _summed(a: dict[float, Value], b: dict[float, Value]) -> dict[float, Value]:
    return {c: g.add(a.get(c, 0), b.get(c, 0)) for c in a | b}


def _is_uniform(scores: Tensor, mask: _Mask) -> Value:
    """Says of each row that is hidden entirely whether the model gives all its places one weight.

    It does if each constant was taken equally often from all of them, with a finite result in which float32 has lost the scores."""
    size = g.mul(g.reduce("ReduceMax", g.elementwise("Abs", scores), [-1]), g.sub(1, g.reduce("ReduceMax", mask.kept, [-1])))
    uneven: Value = np.zeros(())
    vast, losing = uneven, uneven  # how many constants of the row are vast, and how many lose its scores
    for c, depth in mask.depths.items():
        deepest, lost = g.reduce("ReduceMax", depth, [-1]), -c * _LOST if mask.added else math.inf
        if depth.shape[-1] > 1:
            uneven = g.add(uneven, g.add(deepest, g.reduce("ReduceMax", g.mul(depth, -1), [-1])))
        vast = g.add(vast, g.mul(deepest, 2 if c == _UNKNOWN else c < _VAST))
        if lost > 1:
            losing = g.add(losing, g.mul(deepest, 1 if lost > _WIDEST_SCORE else g.elementwise("Less", size, lost)))
    return g.elementwise("Less", g.add(uneven, g.add(g.elementwise("Less", 1.5, vast), g.elementwise("Less", losing, 0.5))), 0.5)


_IN_NORMALIZATION = {"Add", "Mul", "Div", "Pow", "Sqrt", "Max", "Abs", "ReduceSum", "Reshape", "Expand"}


def as_normalization(y: Tensor) -> Value:
    """Returns y as a Normalize node with a gain and a bias, if it behaves like one, and otherwise y itself."""
    near: set[Tensor] = set()
    pending = [y]
    while pending and len(near) < 40:
        t = pending.pop(0)
        if t not in near:
            near.add(t)
            pending += t.tensors if t.op in _IN_NORMALIZATION else []
    sums = [t for t in near if t.op == "ReduceSum" and t.source.shape == y.shape]
    if not sums or not any(t.op in ("Sqrt", "Pow") and t.size < y.size for t in near):
        return y
    last = max(sums, key=lambda t: t.number)
    # The operand is among the tensors that every path to y passes through.
    operands = [x for x in near if x.shape == y.shape and x.number < last.number and _only_reads(y, x, near)]
    for centered in (True, False):
        for x in sorted(operands, key=lambda t: -t.number):
            found = _probe(x, y, last.attributes["axes"], centered)
            if found is not None:
                return found
    return y


def _only_reads(y: Tensor, x: Tensor, near: set[Tensor]) -> bool:
    between, pending = {x}, [y]
    while pending:
        t = pending.pop()
        if t not in between:
            if t not in near or t.op not in _IN_NORMALIZATION:
                return False
            between.add(t)
            pending += t.tensors
    return True


def _probe(x: Tensor, y: Tensor, axes: tuple[int, ...], centered: bool) -> Value | None:
    """Finds the gain, bias and epsilon from three trial inputs, and tests them on three more."""
    random, small = np.random.default_rng(0), 2.0**-10
    along = [d if axis in axes else 1 for axis, d in enumerate(x.shape)]
    signs = np.broadcast_to(np.resize([1.0, -1.0], along), x.shape)
    tests = [(random.normal(size=x.shape) + 0.5) * size for size in (0.01, 1, 30)]
    trials = np.stack([signs / small, -signs / small, signs * small, *tests])
    (results,) = Program([y], [x], threads=1).run({x: trials})
    high, low, faint, *tested = results.astype(np.float64)
    plain = np.asarray(g.normalize(signs, axes, 0, centered))
    with np.errstate(all="ignore"):
        gain, bias = (high - low) / 2 / plain, (high + low) / 2
        shrunk = np.sum((faint - bias) * gain * plain) / np.sum((gain * plain) ** 2)
        epsilon = max(0, small**2 * np.mean((signs / plain) ** 2) * (1 / shrunk**2 - 1))
        for trial, result in zip(tests, tested):
            expected = np.asarray(g.normalize(trial, axes, epsilon, centered)) * gain + bias
            if not np.abs(result - expected).max() <= 2e-3 * np.abs(gain).max():
                return None
    return g.add(g.mul(g.normalize(x, axes, epsilon, centered), gain), bias)
