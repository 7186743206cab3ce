"""Any library's trees in one form, and their ONNX node.

A split tests a feature, which some steps have computed from a column. Those steps are not written. If they keep the
values' order, a search with the steps' own code finds the least value of the column that passes the split, and that becomes
the threshold. So no rounding can send a request another way than in training, and the steps' constants stay secret.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from onnx import AttributeProto, helper, numpy_helper

from ..graph import Array, Unsupported
from ..writer import ML
from . import reasons
from .features import Coded, Feature, Function, Graph, Number, Scores, Source

_LARGEST = float(np.finfo(np.float32).max)
_MAX_LISTED = 1 << 12
_GRID = np.concatenate([-np.geomspace(1e30, 1e-30, 200), [0], np.geomspace(1e-30, 1e30, 200)])


@dataclass
class Tree:
    """Each array has an entry for each node, and node 0 is the root."""

    yes: Array  # the child for a value that is at most the limit, or is among the members. It is -1 in a leaf
    no: Array
    feature: Array
    limit: Array
    gap_is_yes: Array
    values: Array  # a row for each node, which a leaf adds to the scores from the target on
    cover: Array  # the weight of the training rows that reached the node. With it, each split has a share of a leaf's value
    target: int = 0
    members: dict[int, Sequence[int]] = field(default_factory=dict)  # for the splits of categories
    skips: Array | bool = True  # whether the split takes the forest's gap_values for gaps


@dataclass
class Forest:
    trees: list[Tree]
    base: Array  # of each score
    read: Function  # what the library does to a feature first, such as rounding it to float32
    gap_values: Sequence[float] = ()  # which stand for a gap, as NaN does
    above: float = np.nextafter(0, -1)  # A feature above this is a category once its fraction is dropped.


def as_float32(x: Array) -> Array:
    return x.astype(np.float32)


def as_float64(x: Array) -> Array:
    return x.astype(np.float64)


def _least_above(function: Function, limits: Array, dtype: Any) -> Array:
    """Returns, for each limit, the least value that a rising function takes above it. That is infinite if there is none."""
    whole = np.dtype(f"i{np.dtype(dtype).itemsize}")

    def value(key: Array) -> Array:  # The floats of one sign have the order of their bits.
        return np.asarray(np.copysign(np.abs(key).astype(whole).view(dtype), key), dtype)

    top = int(np.array(_LARGEST, dtype).view(whole))
    low, high = np.full(len(limits), -top - 1), np.full(len(limits), top + 1)
    while (low + 1 < high).any():
        middle = np.where(low + 1 < high, (low >> 1) + (high >> 1) + (low & high & 1), high)
        passes = (function(value(middle.clip(-top, top))) > limits) | (middle == high)
        low, high = np.where(passes, low, middle), np.where(passes, middle, high)
    return np.where(high > top, np.inf, value(high.clip(-top, top))).astype(np.float64)


def _rises(values: Array) -> bool:
    """NaN may come first, as for a logarithm."""
    ordered = np.where(np.isnan(values), -np.inf, values)
    return bool((ordered[1:] >= ordered[:-1]).all())


@dataclass(frozen=True)
class _Moved:
    """A source in which the values that count as gaps are moved to one end."""

    source: Source
    gaps: tuple[tuple[float, float], ...] = ()  # each from its first value, and up to its second
    end: float = 0


class _Splits:
    """Turns every split into a test of whether one of the node's inputs is below a threshold."""

    def __init__(self, g: Graph, forest: Forest, nodes: Tree) -> None:
        self.g, self.forest, self.nodes = g, forest, nodes
        self.inputs: dict[_Moved | str, int] = {}  # A string is a tensor that is 0 for yes, and 1 for no.
        self.input, self.threshold, self.nan_is_yes = np.zeros(len(nodes.yes), int), np.zeros(len(nodes.yes)), np.zeros(len(nodes.yes), bool)
        self.is_narrow = True  # whether each test gives the same answer once its source is rounded to float32

    def _place(self, key: _Moved | str) -> int:
        return self.inputs.setdefault(key, len(self.inputs))

    def add(self, feature: Feature, at: Array) -> None:
        """Takes the splits of one feature."""
        if isinstance(feature, Number) and (sets := [self.nodes.members[i] for i in at if i in self.nodes.members]):
            feature = self._whole(feature, sorted(set().union(*sets)))
        if isinstance(feature, Coded):
            self._add_coded(feature, at)
            return
        if feature.source.dtype is object:
            raise Unsupported(f"the column {feature.source.tensor!r} has strings, and the trees take numbers there")
        grid = np.sort(np.append(_GRID, [values[0] for op, values in feature.steps or () if op == "Swap"]))
        self._add_number(feature if _rises(feature.function(grid.astype(feature.source.dtype))) else self.g.settled(feature), at)

    def _whole(self, feature: Number, keys: list[int]) -> Coded:
        """Makes a category of a number, for a model that was trained on codes."""
        g, source = self.g, self.g.settled(feature).source
        source.edges.append(np.array([-1, *keys, keys[-1] + 1], np.float64))
        # A request is marked if the card doesn't list its category. Nor should the list show which categories are tested.
        given = np.asarray([] if source.given is None else source.given, np.float64)
        keys = sorted({*keys, *given[np.isfinite(given)].astype(int).tolist(), *map(int, self.forest.gap_values), *range(min(keys[-1], _MAX_LISTED))})
        x = g.block([source], np.float32 if self.forest.read is as_float32 else np.float64)
        x = g.cast(x, np.float64)
        x = g.node("Floor", g.node("Where", g.node("Greater", x, np.array(self.forest.above, np.float64)), g.node("Abs", x), x))
        return Coded(g.code(Source(x, 0, 1, np.float64), keys), np.array([*keys, np.nan, -2.0**30]))

    def _add_coded(self, feature: Coded, at: Array) -> None:
        nodes, values = self.nodes, self.forest.read(feature.table).astype(np.float64)
        is_nan, is_skipped, whole = np.isnan(values), np.isin(values, self.forest.gap_values), np.trunc(values)
        known: dict[Any, int] = {}
        for i in at.tolist():
            members, skips = nodes.members.get(i), np.asarray(nodes.skips)[i]
            if (test := (nodes.limit[i] if members is None else tuple(members), nodes.gap_is_yes[i], skips)) not in known:
                yes = values <= nodes.limit[i] if members is None else np.isin(whole, members) & (values > self.forest.above)
                yes = np.where(is_nan | is_skipped & skips, nodes.gap_is_yes[i], yes)
                rare = bool(yes.any() and (yes.mean() < 0.5 or yes.all()))
                keys = np.flatnonzero(yes == rare)
                known[test] = self._place(self.g.find(feature.code, keys, np.full(len(keys), not rare, np.float32), rare))
            self.input[i], self.threshold[i] = known[test], 0.5

    def _add_number(self, feature: Number, at: Array) -> None:
        nodes, source = self.nodes, feature.source

        def function(x: Array) -> Array:
            return self.forest.read(feature.function(x)).astype(np.float64)

        def least_above(limits: Any, rising: Function = function) -> Array:
            found = _least_above(rising, np.asarray(limits, np.float64), source.dtype)
            inner = found[np.abs(found) < _LARGEST]
            source.edges.append(inner)
            self.is_narrow &= source.dtype is np.float32 or bool((as_float32(np.nextafter(inner, -np.inf)) < as_float32(inner)).all())
            return found

        limits, which = np.unique(nodes.limit[at], return_inverse=True)
        self.threshold[at] = least_above(limits)[which]
        of_nan, of_least = function(np.array([np.nan, -_LARGEST], source.dtype))
        undefined = [(-np.inf, least_above([0], lambda x: ~np.isnan(function(x)))[0])] if np.isnan(of_least) else []  # The logarithm of 0 is no gap.
        skipped = [tuple(least_above([np.nextafter(value, -np.inf), value])) for value in self.forest.gap_values]
        skips, gap_is_yes = np.asarray(nodes.skips)[at], nodes.gap_is_yes[at]
        self.nan_is_yes[at] = np.where(np.isnan(of_nan) | skips & (of_nan in self.forest.gap_values), gap_is_yes, of_nan <= nodes.limit[at])
        for skip, yes in sorted(set(zip(skips.tolist(), gap_is_yes.tolist(), strict=True))):
            gaps = tuple((low, high) for low, high in undefined + skipped * skip if low < high)
            self.input[at[(skips == skip) & (gap_is_yes == yes)]] = self._place(_Moved(source, gaps, (-np.inf if yes else np.inf) if gaps else 0))

    def write(self, dtype: Any) -> tuple[str, Array]:
        """Returns the node's input, and each split's column in it."""
        g = self.g
        plain = [key for key in self.inputs if isinstance(key, _Moved) and not key.gaps]
        moved = [key for key in self.inputs if isinstance(key, _Moved) and key.gaps]
        tests = [key for key in self.inputs if isinstance(key, str)]
        parts = [g.block([key.source for key in plain], dtype)] if plain else []
        for key in moved:
            y = x = g.block([key.source], dtype)
            for low, high in key.gaps:
                inside = g.node("And", g.node("GreaterOrEqual", x, np.array(max(low, -_LARGEST), dtype)), g.node("Less", x, np.array(min(high, _LARGEST), dtype)))
                y = g.node("Where", inside, np.array(key.end, dtype), y)
            parts.append(y)
        parts += [g.cast(g.join(tests + g.checks), dtype)] if tests or g.checks else []
        g.checks, order = [], [self.inputs[key] for key in plain + moved] + [self.inputs[key] for key in tests]
        return g.join(parts), np.argsort(order)[self.input]


def refuse_gaps(g: Graph, features: Sequence[Feature]) -> None:
    """Is for a model whose own predict refuses a gap that no step has filled."""
    numbers = [f for f in features if isinstance(f, Number) and f.source.dtype is not object]
    if sources := [f.source for f in numbers if np.isnan(f.function(np.full(1, np.nan, f.source.dtype))[0])]:
        g.checks.append(g.node("Gather", np.zeros(1, np.float32), g.cast(g.node("IsNaN", g.block(sources, np.float32)), np.int64)))


def _joined(trees: Sequence[Tree]) -> tuple[Tree, Array]:
    """Returns the nodes of all trees, numbered in one sequence, and the number of each tree's root."""
    sizes = [len(tree.yes) for tree in trees]
    roots = np.cumsum([0, *sizes[:-1]])

    def whole(name: str) -> Array:
        return np.concatenate([np.broadcast_to(getattr(tree, name), size) for tree, size in zip(trees, sizes, strict=True)])

    yes, no = (np.where(whole("yes") < 0, -1, whole(name).astype(int) + np.repeat(roots, sizes)) for name in ("yes", "no"))
    members = {int(root + i): each for tree, root in zip(trees, roots, strict=True) for i, each in tree.members.items()}
    values = np.concatenate([tree.values for tree in trees])
    return Tree(yes, no, whole("feature"), as_float64(whole("limit")), whole("gap_is_yes") != 0, values, whole("cover"), 0, members, whole("skips")), roots


def _add_shares(terms: tuple[Array, Array, Array], base: Array, paths: Iterable[tuple[Array, Array]], tree: Array, targets: Array) -> tuple[Array, Array, Array]:
    """Adds the leaves' shares to their values. Each term has a leaf, a target and a weight. The shares of each score follow all the scores."""
    every = [terms]
    for leaves, shares in paths:
        leaf, score, reason = np.nonzero(shares)
        every.append((leaves[leaf], len(base) + (targets[tree[leaves[leaf]]] + score) * shares.shape[2] + reason, shares[leaf, score, reason]))
    at, target, weight = map(np.concatenate, zip(*every, strict=True))
    unit = reasons.unit_of(tree[at], target, weight, np.pad(base, (0, max(0, target.max() + 1 - len(base)))))
    weight = np.where(target < len(base), weight, np.round(weight / unit) * unit)
    order = np.argsort(at, kind="stable")  # ONNX Runtime takes a leaf's weights only if they are together.
    return at[order], target[order], weight[order]


def write(g: Graph, forest: Forest, features: Sequence[Feature]) -> Scores:
    """Returns the sums of the leaves and the base."""
    for source in dict.fromkeys(f.source for f in features if isinstance(f, Number)):
        g.given.add(source.tensor)
        if source.tensor in g.scores:
            g.leave_trees()
        if source.given is None and source.dtype is np.float32:
            g.doubts.add("a step that mixes columns before its trees is computed in float32, so last bits can move a value across a split")
        elif source.dtype is not object and not source.keys and source.given is not None and source.given.dtype.name == "category":
            g.code(source, source.given.dtype.categories.tolist())  # which tells clients that the column is meant by its values
    nodes, roots = _joined(forest.trees)
    levels = [roots]  # A pruned tree keeps nodes that nothing leads to.
    while len(inner := levels[-1][nodes.yes[levels[-1]] >= 0]):
        levels.append(np.concatenate([nodes.yes[inner], nodes.no[inner]]))
    kept = np.sort(np.concatenate(levels))
    inner, leaves = kept[nodes.yes[kept] >= 0], kept[nodes.yes[kept] < 0]
    if not len(inner):
        raise Unsupported("its trees have no split, so it gives every request the same score")
    splits, by_feature = _Splits(g, forest, nodes), inner[np.argsort(nodes.feature[inner], kind="stable")]
    with np.errstate(all="ignore"):
        for at in np.split(by_feature, np.flatnonzero(np.diff(nodes.feature[by_feature])) + 1):
            splits.add(features[nodes.feature[at[0]]], at)
    if not splits.is_narrow and not g.trees_only:
        raise Unsupported("its trees tell doubles apart, and beside other models they are proved in float32: give the samples' numbers as float32, to which requests are then rounded")
    dtype = np.float32 if splits.is_narrow else np.float64
    x, columns = splits.write(dtype)

    tree = np.searchsorted(roots, np.arange(len(nodes.yes)), "right") - 1
    width, targets = nodes.values.shape[1], np.array([each.target for each in forest.trees])
    count, named = len(forest.base), len(g.reasons)
    terms = leaves.repeat(width), (targets[tree[leaves], None] + np.arange(width)).ravel(), nodes.values[leaves].ravel()
    if named:
        parts = reasons.portions(g, features)[np.where(nodes.yes < 0, 0, nodes.feature).clip(max=len(features) - 1)]
        terms = _add_shares(terms, forest.base, reasons.along_paths(levels, nodes.yes, nodes.no, nodes.values, nodes.cover, parts), tree, targets)
    (at, target, weight), base = terms, np.pad(forest.base, (0, count * named))
    lists = {
        "nodes_treeids": tree[kept], "nodes_nodeids": kept, "nodes_featureids": columns[kept], "nodes_missing_value_tracks_true": splits.nan_is_yes[kept],
        "nodes_truenodeids": nodes.yes[kept].clip(0), "nodes_falsenodeids": nodes.no[kept].clip(0),
        "target_treeids": tree[at], "target_nodeids": at, "target_ids": target,
    }  # fmt: skip
    y = g.node("TreeEnsembleRegressor", x, domain=ML, n_targets=len(base))
    attributes = g.nodes[-1].attribute
    # The helper of ONNX looks at each value of a list in Python.
    attributes.extend(AttributeProto(name=name, type=AttributeProto.INTS, ints=values.ravel().astype(int).tolist()) for name, values in lists.items())
    attributes.add(name="nodes_modes", type=AttributeProto.STRINGS, strings=np.where(nodes.yes[kept] < 0, b"LEAF", b"BRANCH_LT").tolist())
    for name, values in {"nodes_values": splits.threshold[kept], "target_weights": weight, "base_values": base}.items():
        attributes.append(helper.make_attribute(name + "_as_tensor", numpy_helper.from_array(values.astype(dtype))))
    return reasons.with_shares(g, g.cast(y, g.real), count)
