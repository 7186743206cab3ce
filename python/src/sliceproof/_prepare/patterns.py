"""Recognizing attention masks and normalizations, which exporters spell out in many ways."""

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Value
from .guards import marking
from .writer import Program

# Adding this much to a score, or less, hides it from a softmax. BERT adds -10,000.
HIDDEN = -5000
_SCALED = -50  # A gain after the mask must leave so much of it.


def softmax(x: Value, axis: int) -> Value:
    """Builds a Softmax. Its second argument, if any, is 0 where a mask hides a score, and otherwise 1.

    That is the model's softmax only if the mask raises no score, and leaves one in each row. Its guards say so."""
    checks: list[Value] = []
    scores, kept = _unmask(x, 1, checks)
    scores, kept = g.move_axis(g.expand(scores, x.shape), axis, -1), g.move_axis(g.with_rank(kept, x.ndim), axis, -1)
    guards = [marking(ok) for ok in (*checks, g.reduce("ReduceMax", kept, [-1])) if isinstance(ok, Tensor)]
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


def _unmask(x: Value, scale: float, checks: list[Value]) -> tuple[Value, Value]:
    """Splits x into its moderate part, and a tensor that is 0 wherever a huge number was taken from it.

    The softmax is of at least scale times x. The checks gain values that are 0 wherever that number was added, or taken twice."""
    everywhere = np.ones(())
    if not isinstance(x, Tensor):
        return np.where(_hides(x, scale), 0, x), g.compact(np.where(_hides(x, scale), 0.0, 1.0))
    leaf, gain, bias = g.affine(x)
    if leaf.integer and gain.ndim == bias.ndim == 0 and -abs(gain) <= min(HIDDEN, _SCALED / scale):
        with np.errstate(invalid="ignore"):
            steps = np.nan_to_num(bias / abs(gain))
        if abs(steps - np.rint(steps)) * abs(gain) < 1e-3 or np.isinf(gain):  # Otherwise a score that is shown is changed too.
            level = g.mul(leaf, np.sign(gain))
            checks += [g.elementwise("Less", level, 0.5 - steps), g.elementwise("Less", -1.5 - steps, level)]
            return np.zeros(()), g.elementwise("Less", HIDDEN, x)
    if x.choice:
        condition, yes, no = x.choice
        if _is_hidden(yes, scale) or _is_hidden(no, scale):
            scores, kept = _unmask(yes if _is_hidden(no, scale) else no, scale, checks)
            return scores, g.mul(kept, condition if _is_hidden(no, scale) else g.sub(1, condition))
        (yes, yes_kept), (no, no_kept) = _unmask(yes, scale, checks), _unmask(no, scale, checks)
        if yes is not x.choice[1] or no is not x.choice[2]:
            return g.where(condition, yes, no), g.where(condition, yes_kept, no_kept)
    if x.op == "Max" and _is_hidden(x.args[1], scale):
        return _unmask(x.args[0], scale, checks)
    if x.op == "Add" and (x.integer or leaf.integer or not x.raw):
        (a, a_kept), (b, b_kept) = (_unmask(part, scale, checks) for part in x.args)
        kept = g.mul(a_kept, b_kept)
        if isinstance(kept, Tensor) or kept.any() and not kept.all():
            return g.add(a, b), kept
    elif x.op in g.MOVES - {"Pad"} or x.op == "Mul" and g.is_scaling(x) and np.all(np.asarray(x.args[1]) > 0):
        scores, kept = _unmask(x.source, scale * float(np.asarray(x.args[1]).min()) if x.op == "Mul" else scale, checks)
        if scores is not x.source and x.op == "Mul":
            return g.mul(scores, x.args[1]), kept
        if scores is not x.source:
            return g.redo(x, g.expand(scores, x.source.shape)), g.redo(x, g.expand(kept, x.source.shape))
    return x, everywhere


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
