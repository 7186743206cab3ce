"""Deciding a jump as the model decides it.

A split, a bin or a comparison tests a feature, which some steps have computed from a column. Those steps are not written. If they keep
the values' order, a search with the steps' own code finds the least value of the column that passes the test, and that becomes the
threshold. So no rounding can send a request another way than the model does.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from ..graph import Array
from .features import ROUNDING, Coded, Feature, Function, Graph, Number, Source


def least_above(function: Function, limits: Any, source: Source) -> Array:
    """Returns, for each limit, the least value of a source that a rising function takes above it. That is NaN if not even infinity will do."""
    dtype, limits = source.dtype, np.asarray(limits, np.float64)
    whole = np.dtype(f"i{np.dtype(dtype).itemsize}")

    def value(key: Array) -> Array:  # The floats of one sign have the order of their bits.
        return np.asarray(np.copysign(np.abs(key).astype(whole).view(dtype), key), dtype)

    top = int(np.array(np.inf, dtype).view(whole))
    low, high = np.full(len(limits), -top - 1), np.full(len(limits), top + 1)
    while (low + 1 < high).any():
        middle = np.where(low + 1 < high, (low >> 1) + (high >> 1) + (low & high & 1), high)
        passes = (function(value(middle.clip(-top, top))) > limits) | (middle == high)
        low, high = np.where(passes, low, middle), np.where(passes, middle, high)
    found = np.where(high > top, np.nan, value(high.clip(-top, top))).astype(np.float64)
    source.edges.append(found[np.isfinite(found)])
    return found


def defined_from(function: Function, source: Source) -> float:
    """Returns the value below which a rising function gives NaN, as a logarithm does."""
    if not np.isnan(function(np.array([-np.finfo(source.dtype).max], source.dtype))[0]):
        return -np.inf
    return float(least_above(lambda x: ~np.isnan(function(x)), [0], source)[0])


def defined(g: Graph, feature: Feature) -> Feature:
    """Makes a gap of each value of the source for which a feature is NaN. A step that fills gaps then keeps the order."""
    if isinstance(feature, Coded) or not feature.is_partial or not g.trees_only:
        return feature
    feature = g.rising(feature)
    source, function = feature.source, feature.function
    if not (least := defined_from(function, source)) > -np.inf:
        return replace(feature, is_partial=np.isnan(least))

    def raised(values: Array) -> Array:
        return function(np.maximum(values, least))

    x = g.block([source], source.dtype)
    y = g.choice(reaches(g, x, least, source.dtype), x, np.array(np.nan, source.dtype), source.dtype)
    return Number(replace(source, tensor=y, index=0, width=1), raised, feature.steps, tail=raised)


def pieces(g: Graph, feature: Number, cuts: Sequence[float]) -> tuple[Source, Array, Array]:
    """Cuts a feature's source wherever the feature reaches or leaves some values. Returns the source, each piece's start, and the feature there and for a gap."""
    feature = g.rising(feature)
    source, limits = feature.source, np.array([*cuts, *np.array(cuts, np.float32)], np.float64)  # A float32 is compared with a constant's float32.
    starts = least_above(feature.function, np.unique([limits, np.nextafter(limits, -np.inf)]), source)
    starts = np.unique([-np.inf, defined_from(feature.function, source), *starts])
    inside = starts = starts[~np.isnan(starts)]
    if source.given is not None:  # No request has an infinity.
        starts = starts[starts < np.inf]
        inside = np.maximum(starts, -np.finfo(source.dtype).max)
    return source, starts, feature.function(np.append(inside, np.nan).astype(source.dtype))


def reaches(g: Graph, x: str, start: float, dtype: Any) -> str:
    """Tests whether x is at least some value. The card of a file in floats can hold no infinity."""
    return g.node("GreaterOrEqual", x, np.array(start, dtype)) if start < np.inf else g.node("Greater", x, np.array(np.finfo(dtype).max, dtype))


def _mark_near(g: Graph, source: Source, jumps: Array) -> None:
    """Marks a result in floats if the rounding of a computed source could decide a jump."""
    if g.trees_only or source.dtype is not np.float32:
        return
    x, jumps = g.pick(source.tensor, [source.index], source.width), jumps[np.isfinite(jumps)]
    error: Any = g.pick(source.error, [source.index], source.width) if source.error else None
    if source.drift and len(ordinary := jumps[np.abs(jumps) < 1e30]):  # Rounded operands may move a value off a round jump too.
        drift = source.drift()
        reach = g.apply("Where", g.apply("Greater", drift, 0), g.node("Add", drift, g.distance(x, [])), 0)
        g.marks.append(g.apply("Less", g.apply("Abs", g.apply("Sub", x, np.where(np.abs(ordinary) < 1e-30, 0, ordinary))), reach))
    if source.is_rounded and not error:  # A value that lies on a round jump, such as 0.5, is exact.
        jumps = jumps[np.abs(jumps - np.round(jumps * 16) / 16) > ROUNDING * np.maximum(np.abs(jumps), 1)]
        error = ROUNDING * np.abs(jumps)
    if error is not None and len(jumps):
        g.marks.append(g.apply("Less", g.apply("Abs", g.apply("Sub", x, jumps)), error))


def holds(g: Graph, feature: Feature, test: Function, cuts: Sequence[float] = ()) -> str:
    """Returns a tensor of whether a test holds of a feature. The test's answer may change only at the cuts, and for NaN."""
    if isinstance(feature, Coded):
        return g.node("Greater", g.node("Gather", test(feature.table).astype(np.float32), feature.code), np.zeros((), np.float32))
    source, starts, values = pieces(g, feature, cuts)
    *answers, of_gap = test(values)
    changes = starts[1:][np.diff(answers)]
    x = g.block([source], source.dtype if len(changes) else np.float32)
    _mark_near(g, source, changes)
    flips = [reaches(g, x, change, source.dtype) for change in changes]
    flips += [g.node("IsNaN", x)] if of_gap != answers[0] else []
    y = flips[0] if flips else g.node("Less", x, x)
    for flip in flips[1:]:
        y = g.node("Xor", y, flip)
    return g.node("Not", y) if answers[0] else y


def binned(g: Graph, feature: Feature, edges: Array) -> Coded:
    """Returns the number of some rising edges that a feature has reached."""
    if isinstance(feature, Coded):
        return Coded(feature.code, np.searchsorted(edges, feature.table, "right"))
    source, starts, values = pieces(g, feature, edges.tolist())
    bins = np.searchsorted(edges, values, "right")
    changes = np.flatnonzero(np.diff(bins[:-1])) + 1
    x = g.block([source], source.dtype)
    _mark_near(g, source, starts[changes])
    passed = [g.cast(reaches(g, x, start, source.dtype), np.float32) for start in starts[changes]]
    gap = g.node("Mul", g.cast(g.node("IsNaN", x), np.float32), np.array(len(changes) + 1, np.float32))
    code, count = g.cast(g.node("Sum", gap, *passed), np.int64), len(changes) + 2
    # In floats the table takes the code into the proof. The card would show each split's bins, and take the others for unknown categories.
    return Coded(g.chosen(code, count) if g.trees_only else g.node("Gather", np.arange(count), code), bins[[0, *changes, -1, -1]])
