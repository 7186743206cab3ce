"""Convolutions and pools, as slices of their operand and products of matrices. Each function takes the plain graph's node."""

import functools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from . import graph as g
from .graph import Array, Shape, Tensor, Value


def pad(x: Value, widths: Iterable[Sequence[int]], fill: float = 0) -> Value:
    """Joins constants to both ends of each axis. A negative width cuts values off."""
    for axis, (before, after) in enumerate(widths):
        x = g.take(x, range(max(-before, 0), x.shape[axis] + min(after, 0)), axis)
        ends = [np.full((*x.shape[:axis], max(n, 0), *x.shape[axis + 1 :]), fill, np.float32) for n in (before, after)]
        x = g.concat([ends[0], x, ends[1]], axis)
    return x


def _windows(x: Value, a: Mapping[str, Any], kernel: Sequence[int], result: Shape, outside: float, beyond: float) -> list[Value]:
    """Returns what each place of a kernel sees. The pads hold outside, and what ceil_mode adds to them holds beyond."""
    rank, shape = len(kernel), np.array(result[2:])
    strides, dilations = (np.array(a.get(name, [1] * rank)) for name in ("strides", "dilations"))
    total = np.maximum((shape - 1) * strides + (np.array(kernel) - 1) * dilations + 1 - x.shape[2:], 0)
    same = {"SAME_UPPER": [total // 2, total - total // 2], "SAME_LOWER": [total - total // 2, total // 2]}
    before, after = same.get(a.get("auto_pad", ""), np.reshape(a.get("pads", [0] * 2 * rank), (2, -1)))
    x = pad(x, [(0, 0), (0, 0), *zip(before, after, strict=True)], outside)
    seen = [pad(x, [(0, 0), (0, 0), *((0, n) for n in np.maximum(total - before - after, 0))], beyond)]
    for i in range(rank):
        seen = [g.take(y, k * dilations[i] + strides[i] * np.arange(shape[i]), 2 + i) for y in seen for k in range(kernel[i])]
    return seen


def _convolve(x: Value, weights: Array, a: Mapping[str, Any], result: Shape) -> Value:
    seen, groups, each = _windows(x, a, weights.shape[2:], result, 0, 0), a.get("group", 1), weights.shape[1]
    if groups == len(weights) and each == 1:
        y = functools.reduce(g.add, (g.mul(g.move_axis(x, 1, -1), w) for x, w in zip(seen, weights.reshape(groups, -1).T, strict=True)))
    else:
        parts = []
        for k, w in enumerate(np.split(weights, groups)):
            patches = g.concat([g.take(x, k * each + np.arange(each), 1) for x in seen], 1)
            parts.append(g.matmul(g.move_axis(patches, 1, -1), np.moveaxis(w, 1, -1).reshape(len(w), -1).T))
        y = g.concat(parts, -1)
    return g.move_axis(y, -1, 1)


def convolution(t: Tensor, x: Value, weights: Array) -> Value:
    return _convolve(x, weights, t.attributes, t.shape)


def transposed_convolution(t: Tensor, x: Value, weights: Array) -> Value:
    """Spreads the operand out with zeros, and convolves that with the mirrored kernel. The node has one group."""
    rank = x.ndim - 2
    strides, dilations = (t.attributes.get(name, [1] * rank) for name in ("strides", "dilations"))
    for i, cut in enumerate(t.attributes.get("pads", [0] * rank)[:rank]):
        rows = g.move_axis(x, 2 + i, -1)
        spread = g.where(np.arange(strides[i]) == 0, g.reshape(rows, (-1, 1)), 0)
        reach, length = (weights.shape[2 + i] - 1) * dilations[i], rows.shape[-1] * strides[i]
        spread = pad(g.reshape(spread, (-1, length)), [(0, 0), (reach - cut, t.shape[2 + i] + cut - length)])
        x = g.move_axis(g.reshape(spread, (*rows.shape[:-1], -1)), -1, 2 + i)
    return _convolve(x, np.flip(weights.swapaxes(0, 1), tuple(range(2, 2 + rank))), {"dilations": dilations}, t.shape)


def max_pool(t: Tensor, x: Value) -> Value:
    seen = _windows(x, t.attributes, t.attributes["kernel_shape"], t.shape, -np.inf, -np.inf)
    return functools.reduce(functools.partial(g.elementwise, "Max"), seen)


def average_pool(t: Tensor, x: Value) -> Value:
    def sums(x: Value, outside: float) -> Value:
        return functools.reduce(g.add, _windows(x, t.attributes, t.attributes["kernel_shape"], t.shape, outside, 0))

    return g.elementwise("Div", sums(x, 0), sums(np.ones((1, 1, *x.shape[2:])), t.attributes.get("count_include_pad", 0)))
