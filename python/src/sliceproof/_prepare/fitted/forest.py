"""Any library's trees in one form, and their ONNX node.

jumps.py moves each threshold back through the steps before the trees, so those steps' constants stay secret.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from onnx import AttributeProto, helper, numpy_helper

from ..graph import Array, Unsupported
from ..writer import ML
from . import jumps, reasons
from .features import Coded, Feature, Function, Graph, Number, Scores, Source

_LARGEST = float(np.finfo(np.float32).max)
_MAX_LISTED = 1 << 12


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
    is_sparse: bool = False  # whether a feature that is 0, before it is read, is a gap
    above: float = np.nextafter(0, -1)  # A feature above this is a category once its fraction is dropped.


def as_float32(x: Array) -> Array:
    return x.astype(np.float32)


def as_float64(x: Array) -> Array:
    return x.astype(np.float64)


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
        self.turns: dict[int, tuple[bool, Array]] = {}  # for a split with secret gaps: its answer for the least values, and where that changes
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
        self._add_number(self.g.rising(feature), at)

    def _whole(self, feature: Number, keys: list[int]) -> Coded:
        """Makes a category of a number, for a model that was trained on codes."""
        g, source = self.g, self.g.settled(feature).source
        source.edges.append(np.array([-1, *keys, keys[-1] + 1], np.float64))
        # A request is marked if the card doesn't list its category. Nor should the list show which categories are tested.
        given = np.asarray([] if source.given is None else source.given, np.float64)
        keys = sorted({*keys, *given[np.isfinite(given)].astype(int).tolist(), *(int(gap) for gap in self.forest.gap_values if np.isfinite(gap)), *range(min(keys[-1], _MAX_LISTED))})
        x = g.block([source], np.float32 if self.forest.read is as_float32 else np.float64)
        x = g.cast(x, np.float64)
        x = g.node("Floor", g.node("Where", g.node("Greater", x, np.array(self.forest.above, np.float64)), g.node("Abs", x), x))
        return Coded(g.code(Source(x, 0, 1, np.float64), keys), np.array([*keys, np.nan, -2.0**30]))

    def _add_coded(self, feature: Coded, at: Array) -> None:
        nodes, values = self.nodes, self.forest.read(feature.table).astype(np.float64)
        is_nan, is_skipped, whole = np.isnan(values), np.isin(values, self.forest.gap_values) | (feature.table == 0) & self.forest.is_sparse, np.trunc(values)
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
        nodes, source, forest = self.nodes, feature.source, self.forest
        if source.drift:  # Trees that round the value themselves don't mind its last rounding.
            error = source.drift() if feature.is_as_given and forest.read is as_float32 else self.g.drift_of(Number(source))
            source = replace(source, tensor=self.g.node("Identity", source.tensor), error=error)

        def function(x: Array) -> Array:
            return forest.read(feature.function(x)).astype(np.float64)

        def span(rising: Function, value: float) -> tuple[float, float]:
            low, high = jumps.least_above(rising, [np.nextafter(value, -np.inf), value], source)
            return -np.inf if value == -np.inf else low, high

        limits, which = np.unique(nodes.limit[at], return_inverse=True)
        self.threshold[at] = jumps.least_above(function, limits, source)[which]
        self._note(source, self.threshold[at])
        undefined = [(-np.inf, jumps.defined_from(function, source))]  # The logarithm of 0 is no gap.
        skipped = [span(function, value) for value in forest.gap_values] + ([span(feature.function, 0)] if forest.is_sparse else [])
        of_gap = feature.function(np.array([np.nan], source.dtype))
        of_nan, skips, gap_is_yes = float(forest.read(of_gap)[0]), np.asarray(nodes.skips)[at], nodes.gap_is_yes[at]
        is_skipped = of_nan in forest.gap_values or forest.is_sparse and of_gap[0] == 0
        self.nan_is_yes[at] = np.where(np.isnan(of_nan) | skips & is_skipped, gap_is_yes, of_nan <= nodes.limit[at])
        for skip, yes in sorted(set(zip(skips.tolist(), gap_is_yes.tolist(), strict=True))):
            gaps, some = tuple((low, high) for low, high in undefined + skipped * skip if low < high or np.isnan(high) > np.isnan(low)), at[(skips == skip) & (gap_is_yes == yes)]
            if gaps and self.g.trees_only and not feature.is_as_given:  # Where a scaler gives 0 is its mean, which the card may not show.
                self._note(source, np.ravel(gaps))
                self.turns |= {i: _turns(self.threshold[i], gaps, yes) for i in some.tolist()}
                gaps = ()
            self.input[some] = self._place(_Moved(source, gaps, (-np.inf if yes else np.inf) if gaps else 0))
            if gaps:  # A moved value must take its side of any threshold.
                self.threshold[some] = np.where(np.isnan(self.threshold[some]) & (not yes), np.inf, self.threshold[some])

    def _note(self, source: Source, thresholds: Array) -> None:
        inner = thresholds[np.abs(thresholds) < _LARGEST]
        self.is_narrow &= source.dtype is np.float32 or bool((as_float32(np.nextafter(inner, -np.inf)) < as_float32(inner)).all())

    def write(self, dtype: Any) -> tuple[list[str], Array]:
        """Returns the node's input, and each split's column in it. If some sources are inexact, there are two inputs, with their least and their greatest values."""
        g = self.g
        plain = [key for key in self.inputs if isinstance(key, _Moved) and not key.gaps]
        moved = [key for key in self.inputs if isinstance(key, _Moved) and key.gaps]
        tests = [key for key in self.inputs if isinstance(key, str)]
        errors = {key.source.tensor: error for key in plain + moved if (error := g.error_of(key.source))}
        if not g.trees_only:  # A proof in floats would leave out a spare column.
            g.marks, g.checks = g.marks + [g.apply("Greater", check, 0) for check in g.checks], []
        last = [g.cast(g.join(tests + g.checks), dtype)] if tests or g.checks else []

        def joined(op: str) -> str:
            shifted = {tensor: g.node(op, tensor, error) for tensor, error in errors.items()}
            sources = {key: replace(key.source, tensor=shifted.get(key.source.tensor, key.source.tensor)) for key in plain + moved}
            parts = [g.block([sources[key] for key in plain], dtype)] if plain else []
            for key in moved:
                x, y = g.block([key.source], key.source.dtype), g.block([sources[key]], dtype)
                for low, high in key.gaps:
                    inside = jumps.reaches(g, x, low, key.source.dtype) if low > -np.inf else g.node("Not", g.node("IsNaN", x))
                    inside = inside if np.isnan(high) else g.node("And", inside, g.node("Not", jumps.reaches(g, x, high, key.source.dtype)))
                    y = g.node("Where", inside, np.array(key.end, dtype), y)
                parts.append(y)
            return g.join(parts + last)

        g.checks, order = [], [self.inputs[key] for key in plain + moved] + [self.inputs[key] for key in tests]
        return [joined(op) for op in ("Sub", "Add")[: 1 + bool(errors)]], np.argsort(order)[self.input]


def _turns(threshold: float, gaps: Sequence[tuple[float, float]], gap_is_yes: bool) -> tuple[bool, Array]:
    """Returns a split's answer for the least values, and the values at which that changes. NaN stands for a limit that no value reaches."""
    starts = np.unique([-np.inf, threshold, *np.ravel(gaps)])
    starts = starts[~np.isnan(starts)]
    answers = np.where(np.any([(low <= starts) & ~(high <= starts) for low, high in gaps], 0), gap_is_yes, ~(threshold <= starts))
    return bool(answers[0]), starts[1:][np.diff(answers)]


def _listed(splits: _Splits, kept: Array, tree: Array, columns: Array) -> dict[str, Array]:
    """Returns the attributes of the nodes. A split whose answer changes several times becomes a chain of splits that share its children, which the importer joins again."""
    nodes = splits.nodes
    rows = {"nodeids": kept, "treeids": tree[kept], "featureids": columns[kept], "values": splits.threshold[kept], "missing_value_tracks_true": splits.nan_is_yes[kept]}
    rows |= {"truenodeids": nodes.yes[kept], "falsenodeids": nodes.no[kept]}
    added: list[tuple[Any, ...]] = []
    for i, (is_yes, turns) in splits.turns.items():
        sides, chain = (nodes.yes[i], nodes.no[i])[:: 1 if is_yes else -1], []
        numbers = [i, *(len(nodes.yes) + len(added) + k for k in range(len(turns) - 1)), sides[len(turns) % 2]]
        for k, turn in enumerate(turns if len(turns) else [np.nan]):
            chain.append((numbers[k], tree[i], columns[i], turn, (splits.nan_is_yes[i] == is_yes) == (k % 2 == 0), sides[k % 2], numbers[k + 1] if len(turns) else sides[1]))
        for each, value in zip(rows.values(), chain[0], strict=True):
            each[np.searchsorted(kept, i)] = value
        added += chain[1:]
    if added:
        rows = {name: np.append(each, more) for (name, each), more in zip(rows.items(), zip(*added, strict=True), strict=True)}
        rows = {name: each[np.argsort(rows["treeids"], kind="stable")] for name, each in rows.items()}
    # No value is above infinity, and every value is at most that.
    values, is_leaf = rows["values"], rows["truenodeids"] < 0
    modes = np.select([is_leaf, np.isnan(values), values == -np.inf], [b"LEAF", b"BRANCH_LEQ", b"BRANCH_GT"], b"BRANCH_LT")
    return rows | {"modes": modes, "values": np.where(values > -np.inf, values, np.inf)} | {name: rows[name].clip(0) for name in ("truenodeids", "falsenodeids")}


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
        if source.given is None and not g.trees_only:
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
    inputs, columns = splits.write(dtype)

    tree = np.searchsorted(roots, np.arange(len(nodes.yes)), "right") - 1
    width, targets = nodes.values.shape[1], np.array([each.target for each in forest.trees])
    count, named = len(forest.base), len(g.reasons)
    terms = leaves.repeat(width), (targets[tree[leaves], None] + np.arange(width)).ravel(), nodes.values[leaves].ravel()
    if named:
        parts = reasons.portions(g, features)[np.where(nodes.yes < 0, 0, nodes.feature).clip(max=len(features) - 1)]
        terms = _add_shares(terms, forest.base, reasons.along_paths(levels, nodes.yes, nodes.no, nodes.values, nodes.cover, parts), tree, targets)
    (at, target, weight), base = terms, np.pad(forest.base, (0, count * named))
    if len(inputs) > 1:  # One more sum tells whether both inputs reach the same leaves.
        order = np.argsort(np.append(at, leaves), kind="stable")
        names = np.random.default_rng(0).integers(1 << 24, size=len(leaves)) // len(roots)
        at, target, weight = (np.append(*pair)[order] for pair in ((at, leaves), (target, np.full(len(leaves), len(base))), (weight, names)))
        base = np.append(base, 0)
    listed = {f"nodes_{name}": values for name, values in _listed(splits, kept, tree, columns).items()}
    attributes = [AttributeProto(name="nodes_modes", type=AttributeProto.STRINGS, strings=listed.pop("nodes_modes").tolist())]
    for name, values in {"nodes_values": listed.pop("nodes_values"), "target_weights": weight, "base_values": base}.items():
        attributes.append(helper.make_attribute(name + "_as_tensor", numpy_helper.from_array(values.astype(dtype))))
    # The helper of ONNX looks at each value of a list in Python.
    listed |= {"target_treeids": tree[at], "target_nodeids": at, "target_ids": target}
    attributes += [AttributeProto(name=name, type=AttributeProto.INTS, ints=values.ravel().astype(int).tolist()) for name, values in listed.items()]
    sums = []
    for x in inputs:
        sums.append(g.node("TreeEnsembleRegressor", x, domain=ML, n_targets=len(base)))
        g.nodes[-1].attribute.extend(attributes)
    if len(sums) > 1:
        g.marks.append(g.node("Not", g.node("Equal", *(g.pick(y, [len(base) - 1], len(base)) for y in sums))))
    return reasons.with_shares(g, g.cast(g.pick(sums[0], range(count * (1 + named)), len(base)), g.real), count)
