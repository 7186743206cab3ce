"""What a model does to attention's scores before their softmax: gains, biases, and masks in any of their spellings."""

import math
from dataclasses import replace
from typing import Any

import numpy as np

from .. import graph as g
from .. import patterns
from ..graph import Array, Tensor, Unsupported
from . import codes
from .attention import Ramp, Scores
from .codes import Coded
from .program import Program

_LEAST_GAIN = 0.01  # after a mask, which must still hide


def hides(values: Array) -> Array:
    return patterns.hides(values, 1)


def is_hiding(x: Any) -> bool:
    return isinstance(x, np.ndarray) and bool(hides(x).all())


def is_mask_and_bias(t: Tensor, args: list[Any]) -> bool:
    """Whether t joins a bias for each head to a mask, before both are added to the scores."""
    x, *others = args
    has_bias = any(isinstance(y, np.ndarray) and math.prod(y.shape[:-2]) > 1 for y in others)
    return has_bias and isinstance(x, Coded) and (t.op == "Add" and bool(hides(x.values).any()) or t.op == "Where" and any(map(is_hiding, others)))


def _hidden(p: Program, t: Tensor, x: Any) -> Coded:
    x = codes.of_constant(p, x) if isinstance(x, np.ndarray) and x.size > 1 else x
    if not isinstance(x, Coded) or any(axis < t.ndim - 2 for axis in x.axes):
        raise Unsupported("its mask is not one of keys and queries")
    return replace(x, axes=tuple(axis - t.ndim for axis in x.axes))


def _as_scores(p: Program, t: Tensor, x: Any) -> Scores:
    """Splits a mask or a constant into what it hides and what it adds."""
    if isinstance(x, Scores):
        return x
    if isinstance(x, Ramp) and x.slopes.shape[-2:] == (1, 1):
        return Scores(t.shape, ramp=x)
    if isinstance(x, np.ndarray):
        hidden = g.compact(hides(x))
        return Scores(t.shape, bias=g.compact(np.where(hidden, 0, x)), hidden=(_hidden(p, t, hidden),) if hidden.any() else ())
    if not isinstance(x, Coded) or len(np.unique(x.values[~hides(x.values)])) > 1:
        raise Unsupported("it adds to attention's scores something that is neither a constant nor a mask")
    return Scores(t.shape, hidden=(_hidden(p, t, x.map(hides)),))  # A softmax ignores what is added to every score.


def apply(p: Program, t: Tensor, args: list[Any]) -> Scores:
    """Computes an elementwise node, of which an argument is scores."""
    x, last = args[0], args[-1]
    if t.op == "Add":
        x, y = sorted((_as_scores(p, t, arg) for arg in args), key=lambda scores: scores.product is None)
        if y.product is None and not (x.ramp and y.ramp):
            return replace(x, shape=t.shape, bias=x.bias + y.bias, hidden=x.hidden + y.hidden, ramp=x.ramp or y.ramp)
    elif t.op == "Tanh" and isinstance(x, Scores) and not (x.hidden or x.bias.any() or x.ramp or x.cap):
        return replace(x, cap=1)
    elif t.op in ("Mul", "Div") and isinstance(x, Scores) and isinstance(last, np.ndarray) and last.size == 1:
        gain = last.item() if t.op == "Mul" else 1 / last.item()
        if gain > _LEAST_GAIN * bool(x.hidden):
            return replace(x, gain=x.gain * gain, bias=x.bias * gain, ramp=x.ramp and replace(x.ramp, slopes=x.ramp.slopes * gain), cap=x.cap * gain)
    elif t.op == "Max" and isinstance(x, Scores) and is_hiding(last):
        return x
    elif t.op == "Where" and (is_hiding(args[1]) or is_hiding(last)):
        scores = _as_scores(p, t, args[1] if is_hiding(last) else last)
        hidden = _hidden(p, t, x).map(lambda condition: (condition == 0) == is_hiding(last))
        return replace(scores, shape=t.shape, hidden=(*scores.hidden, hidden))
    raise Unsupported(f"there is no rule for such a {t.op} of attention's scores")


def moved(t: Tensor, x: Scores) -> Scores:
    """Regroups the axes of the heads."""
    if t.op not in ("Reshape", "Expand") or t.shape[-2:] != x.shape[-2:]:
        raise Unsupported("it rearranges attention's scores")
    if t.op == "Expand":
        return replace(x, shape=t.shape)
    return replace(x, shape=t.shape, bias=g.compact(np.broadcast_to(x.bias, x.shape).reshape(t.shape)), ramp=x.ramp and _regrouped(x.ramp, (*x.shape[:-2], 1, 1), (*t.shape[:-2], 1, 1)))


def _regrouped(x: Ramp, before: g.Shape, after: g.Shape) -> Ramp:
    return replace(x, slopes=np.broadcast_to(x.slopes, before).reshape(after))


def as_ramp(t: Tensor, args: list[Any]) -> Ramp | None:
    """Recognizes an integer of each token times a constant that differs along other axes."""
    x, c = args[0], args[-1]
    is_by_key = t.op == "Mul" and isinstance(x, Coded) and x.axes == (t.ndim - 1,) and x.is_whole
    return Ramp(x, c) if is_by_key and isinstance(c, np.ndarray) and c.size > 1 and c.shape[-1] == 1 and t.shape[-1] not in c.shape else None


def moved_ramp(t: Tensor, x: Ramp) -> Ramp:
    if t.op not in ("Reshape", "Expand") or t.shape[-1] != t.source.shape[-1]:
        raise Unsupported("it rearranges a product of places and slopes")
    return x if t.op == "Expand" else _regrouped(x, (*t.source.shape[:-1], 1), (*t.shape[:-1], 1))
