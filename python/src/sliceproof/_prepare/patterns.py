"""Recognizing attention masks and normalizations, which exporters spell out in many ways."""

import numpy as np

from . import algebra
from . import graph as g
from .graph import Array, Tensor, Value
from .guards import marking
from .writer import Program

# Adding this much to a score, or less, hides it from a softmax. BERT adds -10,000.
HIDDEN = -5000
_SCALED = -50  # A gain after the mask must leave so much of it.


def softmax(x: Value) -> Value:
    """Builds a Softmax along the last axis. Its second argument, if any, is 0 where a mask hides a score, and otherwise 1.

    That is the model's softmax only if the mask raises no score, and leaves one in each row. Its guards say so.
    A row that is hidden entirely is uniform here."""
    checks: list[Value] = []
    scores, kept = _unmask(x, 1, checks)
    scores, kept = g.expand(scores, x.shape), algebra.with_rank(kept, x.ndim)
    guards = [marking(check) for check in (*checks, g.reduce("ReduceMax", kept, [-1])) if isinstance(check, Tensor)]
    if not isinstance(scores, Tensor):
        weights = algebra.mul(np.exp(scores - scores.max(-1, keepdims=True)), kept)
        total = algebra.elementwise("Max", g.reduce("ReduceSum", weights, [-1]), 1e-6)
        if isinstance(total, Tensor):
            total.guards = guards
        return algebra.elementwise("Div", weights, total)
    masked = isinstance(kept, Tensor) or not kept.all()
    y = Tensor("Softmax", [scores, kept] if masked else [scores], scores.shape)
    y.guards = guards
    return y


def hides(c: Array, scale: float) -> Array:
    """Says which constants belong to an attention mask: huge negative ones, low multiples of 1,000, and float16's least.

    A learned bias can be as low as a mask, but it won't be one of those values."""
    with np.errstate(invalid="ignore"):
        return np.asarray(((c <= -1e8) | (c <= HIDDEN) & (c % 1000 == 0) | (c == -65504)) & (c <= _SCALED / scale))


def _is_hidden(x: Value, scale: float) -> bool:
    return not isinstance(x, Tensor) and bool(hides(x, scale).all())


def _unmask(x: Value, scale: float, checks: list[Value]) -> tuple[Value, Value]:
    """Splits x into its moderate part, and a value that is 0 where a huge number was taken from it, and otherwise 1.

    The softmax is of at least scale times x. The checks gain values that are 0 wherever such a number was added."""
    if not isinstance(x, Tensor):
        hidden = hides(x, scale)
        return np.where(hidden, 0, x), g.compact(np.where(hidden, 0.0, 1.0))
    leaf, gain, bias = algebra.affine(x)
    if leaf.integer and gain.ndim == bias.ndim == 0 and -abs(gain) <= min(HIDDEN, _SCALED / scale):
        with np.errstate(invalid="ignore"):
            steps = np.nan_to_num(bias / abs(gain))
        if abs(steps - np.rint(steps)) * abs(gain) < 1e-3 or np.isinf(gain):  # Otherwise a score that is shown is changed too.
            checks.append(algebra.elementwise("Less", algebra.mul(leaf, np.sign(gain)), 0.5 - steps))
            return np.zeros(()), algebra.elementwise("Less", HIDDEN, x)
    if x.choice:
        condition = x.choice[0]
        (yes, a), (no, b) = (_unmask(branch, scale, checks) for branch in x.choice[1:])
        if _is_hidden(x.choice[2], scale):
            return yes, algebra.mul(a, condition)
        if _is_hidden(x.choice[1], scale):
            return no, algebra.mul(b, algebra.sub(1, condition))
        if yes is not x.choice[1] or no is not x.choice[2]:
            return algebra.where(condition, yes, no), algebra.where(condition, a, b)
    if x.op == "Max" and _is_hidden(x.args[1], scale):
        return _unmask(x.args[0], scale, checks)
    if x.op == "Add" and (x.integer or leaf.integer or not x.raw):
        (first, a), (second, b) = (_unmask(part, scale, checks) for part in x.args)
        kept = algebra.mul(a, b)
        if isinstance(kept, Tensor) or kept.any() and not kept.all():
            return algebra.add(first, second), kept
    elif x.op in g.MOVES - {"Pad"} or x.op == "Mul" and algebra.is_scaling(x) and np.all(np.asarray(x.args[1]) > 0):
        factor = np.asarray(x.args[1] if x.op == "Mul" else 1)
        scores, kept = _unmask(x.source, scale * float(factor.min()), checks)
        if scores is not x.source and x.op == "Mul":
            return algebra.mul(scores, factor), kept
        if scores is not x.source:
            return algebra.redo(x, g.expand(scores, x.source.shape)), algebra.redo(x, g.expand(kept, x.source.shape))
    return x, np.ones(())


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
    return algebra.add(algebra.mul(g.normalize(x, axes, epsilon, centered), gain), bias)
