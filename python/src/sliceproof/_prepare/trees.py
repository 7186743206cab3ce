"""Decision trees beside other models: in a vote, in a stack, or behind a network.

A proof takes small integers down a tree at little cost. So each feature becomes its rank among its thresholds, a node
Leaves takes the ranks to the number of a leaf in each tree, and the leaves' values are looked up and added as floats.
Where the standard is vague, this does what ONNX Runtime does.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Unsupported, Value
from .graph import elementwise as apply
from .node import Node

_MAX_NODES = 1 << 21
Key = tuple[int, int]  # a tree's number in the file, and that of a node in it


class Mode(NamedTuple):
    negated: bool
    takes_limit: bool = False  # whether the threshold itself counts as above
    equates: bool = False


_MODES = {
    "BRANCH_GT": Mode(False),
    "BRANCH_LEQ": Mode(True),
    "BRANCH_GTE": Mode(False, takes_limit=True),
    "BRANCH_LT": Mode(True, takes_limit=True),
    "BRANCH_EQ": Mode(False, equates=True),
    "BRANCH_NEQ": Mode(True, equates=True),
}


class Test(NamedTuple):
    """Asks whether a column's value is one of some members or, if there are none, above a limit."""

    column: int
    limit: float
    members: tuple[float, ...]
    missing: bool  # the answer for a NaN


@dataclass
class TreeNode:
    key: Key
    test: Test | None = None  # which a leaf lacks
    child: int = 0  # where a split leads if its test fails. If it holds, it leads to the next node


@dataclass(frozen=True)
class Ensemble:
    values: Value  # for each row and tree, what its leaf gives to each target
    base: Array
    used: Array  # of each target, whether some leaf has a weight for it
    certain: Array  # of each target, whether every request reaches such a leaf
    has_negative: bool

    def total(self) -> Value:
        return g.take(g.reduce("ReduceSum", self.values, [1]), 0, 1)


def _reals(n: Node, name: str) -> Array:
    return np.asarray(n.get(name, n.get(name + "_as_tensor", [])), np.float32)


def ensemble(n: Node, kind: str, targets: int) -> Ensemble:
    """Reads a regressor, whose weights are named for a target, or a classifier, whose are named for a class."""
    if n.types[0] == np.float64:
        raise Unsupported("its trees compare doubles, and beside other models they are proved in float32: export the model in float32")
    weights: dict[Key, list[tuple[int, float]]] = {}
    listed = [n.get(f"{kind}_{name}") for name in ("treeids", "nodeids", "ids")]
    for tree, node, target, weight in zip(*listed, _reals(n, f"{kind}_weights").tolist(), strict=True):
        if not 0 <= target < targets:
            raise Unsupported("it has a weight for a target that doesn't exist")
        weights.setdefault((tree, node), []).append((target, weight))
    nodes = _unfolded(n)
    leaves = [node.key for node in nodes if not node.test]
    table, given = np.zeros((len(leaves), targets)), np.zeros((len(leaves), targets), bool)
    for i, key in enumerate(leaves):
        for target, weight in weights.get(key, []):
            table[i, target], given[i, target] = table[i, target] + weight, True
    firsts = np.sort(np.unique([tree for tree, _ in leaves], return_index=True)[1])
    values = g.gather(table, _reached(g.reshape(n.x, (-1, n.x.shape[-1])), nodes))
    return Ensemble(values, _reals(n, "base_values"), given.max(0), np.logical_and.reduceat(given, firsts).max(0), bool((table < 0).any()))


def _unfolded(n: Node) -> list[TreeNode]:
    """Lists the nodes of each tree, each before its children. A subtree that several splits share is listed for each."""
    trees = n.get("nodes_treeids")
    keys, yes, no = (list(zip(trees, n.get(f"nodes_{name}nodeids"), strict=True)) for name in ("", "true", "false"))
    places, modes, columns = {key: i for i, key in enumerate(keys)}, n.get("nodes_modes"), n.get("nodes_featureids")
    values, tracks = _reals(n, "nodes_values"), n.get("nodes_missing_value_tracks_true") or [0] * len(keys)
    if len(places) < len(keys) or any(mode != "LEAF" and not (a in places and b in places) for mode, a, b in zip(modes, yes, no, strict=True)):
        raise Unsupported("it lists a node twice, or a split leads to one that doesn't exist")

    def split(i: int) -> tuple[Test, list[Key]]:
        """Returns a split's test, and where it leads if that fails and if it holds."""
        if np.isnan(values[i]) or modes[i] not in _MODES or _MODES[modes[i]].takes_limit and values[i] == -np.inf:
            raise Unsupported(f"a split has the mode {modes[i]} and the threshold {values[i]}")
        mode, chain = _MODES[modes[i]], [i]
        # LightGBM's set of categories is a chain of equalities that lead to one place.
        while modes[i] == modes[j := places[no[chain[-1]]]] == "BRANCH_EQ" and (columns[j], yes[j]) == (columns[i], yes[i]) and j not in chain:
            chain.append(j)
        limit = float(np.nextafter(values[i], np.float32(-np.inf)) if mode.takes_limit else values[i])
        missing = (modes[i] == "BRANCH_NEQ" or any(tracks[j] for j in chain)) != mode.negated
        return Test(columns[i], limit, tuple(values[chain].tolist()) * mode.equates, missing), [no[chain[-1]], yes[i]][:: -1 if mode.negated else 1]

    nodes: list[TreeNode] = []
    for root in np.sort(np.unique(trees, return_index=True)[1]):
        at = len(nodes)
        nodes.append(TreeNode(keys[root]))
        while at < len(nodes):
            if modes[i := places[nodes[at].key]] != "LEAF":
                nodes[at].test, children = split(i)
                nodes[at].child = len(nodes)
                nodes += map(TreeNode, children)
            if (at := at + 1) > _MAX_NODES:
                raise Unsupported(f"its trees have over {_MAX_NODES:,} nodes, or a cycle")
    return nodes


def _reached(x: Value, nodes: list[TreeNode]) -> Value:
    """Returns the number, among all the leaves, of the one that each row reaches in each tree."""
    trees = np.array([node.key[0] for node in nodes])
    owners, leaves = np.cumsum(np.diff(trees, prepend=trees[0]) != 0), [i for i, node in enumerate(nodes) if not node.test]
    if len(leaves) == len(nodes):
        return np.tile(owners, (x.shape[0], 1))
    ranks, places = _features(Tensor("Features", [x], x.shape), list(dict.fromkeys(node.test for node in nodes if node.test)))
    features, thresholds = zip(*(places[node.test] if node.test else (0, 0) for node in nodes), strict=True)
    attributes = {
        "n_targets": int(owners[-1]) + 1,
        "nodes_treeids": owners.tolist(),
        "nodes_nodeids": list(range(len(nodes))),
        "nodes_modes": ["BRANCH_LT" if node.test else "LEAF" for node in nodes],
        "nodes_featureids": features,
        "nodes_values": list(map(float, thresholds)),
        "nodes_truenodeids": [node.child for node in nodes],
        "nodes_falsenodeids": [node.child + bool(node.test) for node in nodes],
        "target_treeids": owners[leaves].tolist(),
        "target_nodeids": leaves,
        "target_ids": owners[leaves].tolist(),
        "target_weights": list(map(float, range(len(leaves)))),
    }
    reached = Tensor("Leaves", [ranks], (x.shape[0], owners[-1] + 1), **attributes)
    reached.integer = True
    return reached


def _features(x: Value, tests: list[Test]) -> tuple[Value, dict[Test, tuple[int, int]]]:
    """Returns a row of small integers, and for each test one of its columns and the least value there for which the test holds."""
    if not all(0 <= test.column < x.shape[1] for test in tests):
        raise Unsupported("a split reads a column that the input lacks")
    limits: dict[int, list[float]] = {}
    for test in (test for test in tests if not test.members):
        limits.setdefault(test.column, []).append(test.limit)
    edges = dict(sorted(((column, np.unique(each)) for column, each in limits.items()), key=lambda pair: -len(pair[1])))
    sets = list(dict.fromkeys((test.column, test.members) for test in tests if test.members))
    parts = _ranks(g.take(x, list(edges), 1), list(edges.values())) if edges else []
    if sets:
        longest = max(len(members) for _, members in sets)
        equal = apply("Equal", g.take(x, [[column] for column, _ in sets], 1), np.array([np.resize(members, longest) for _, members in sets]))
        parts.append(g.reshape(g.reduce("ReduceMax", equal, [-1]), (x.shape[0], -1)))
    ranks, features = g.concat(parts, 1), {feature: i for i, feature in enumerate([*((column, ()) for column in edges), *sets])}

    # A NaN has the rank 0. For the tests that it passes, a copy of the feature gives it the greatest.
    raised = {feature: len(features) + i for i, feature in enumerate(dict.fromkeys((test.column, test.members) for test in tests if test.missing))}
    if raised:
        is_nan = apply("IsNaN", g.take(x, [column for column, _ in raised], 1))
        greatest = np.array([1 if members else len(edges[column]) for column, members in raised])
        ranks = g.concat([ranks, g.where(is_nan, greatest, g.take(ranks, [features[feature] for feature in raised], 1))], 1)

    def place(test: Test) -> tuple[int, int]:
        below = 0 if test.members else int(np.searchsorted(edges[test.column], test.limit))
        return (raised if test.missing else features)[test.column, test.members], below + 1

    return ranks, {test: place(test) for test in tests}


def _ranks(x: Value, lists: list[Array]) -> list[Value]:
    """Counts the edges below each column by a binary search, and returns the columns in parts. The longest lists come first.

    After k steps, column c has reached the place c·2^k + j, where j is the first k bits of its rank."""
    bits = np.array([len(edges).bit_length() for edges in lists])
    padded = [np.append(edges, np.full((1 << b) - len(edges), np.inf)) for edges, b in zip(lists, bits, strict=True)]
    places: Value = np.arange(len(lists))[None]
    parts: list[Value] = []
    for k in range(bits[0]):
        going, left = int((bits > k).sum()), int((bits > k + 1).sum())
        middles = np.concatenate([edges[(len(edges) >> k + 1) - 1 :: len(edges) >> k] for edges in padded[:going]])
        places = g.take(places, range(going), 1)
        places = g.add(g.mul(places, 2), apply("Less", g.gather(middles, places), g.take(x, range(going), 1)))
        if left < going:
            parts.insert(0, g.sub(g.take(places, range(left, going), 1), np.arange(left, going) << k + 1))
    return parts


def regress(n: Node) -> tuple[Value, str]:
    """Returns the scores, and the post_transform that is left to apply."""
    targets, aggregate, transform = n.get("n_targets"), n.get("aggregate_function", "SUM"), n.get("post_transform", "NONE")
    e = ensemble(n, "target", targets)
    if aggregate not in ("SUM", "AVERAGE") or e.base.any() and not e.certain.all():
        raise Unsupported("it must add up or average its trees, and if it has base values, give every request a score for each target")
    total = apply("Div", e.total(), e.values.shape[1] if aggregate == "AVERAGE" else 1)
    return g.add(total, e.base if e.base.size else 0), transform if targets > 1 else "NONE"


def classify(n: Node, labels: Array) -> tuple[Value, Value, str]:
    """Returns the label, the scores, and the post_transform that is left to apply."""
    e, transform = ensemble(n, "class", len(labels)), n.get("post_transform", "NONE")
    has_one_score = len(labels) == 2 and not e.used[1]
    if (e.base.any() or e.has_negative or len(labels) == 2 and not has_one_score) and not e.certain[: 1 if has_one_score else None].all():
        raise Unsupported("some class has a score for only some requests")
    base = np.append(e.base, np.zeros(len(labels) - len(e.base)))
    scores = g.add(total := e.total(), base)
    if len(labels) > 2:
        return g.gather(labels, g.argmax(scores, 1)), scores, transform
    if labels.dtype != object and e.used.all() and labels.tolist() != [0, 1]:
        raise Unsupported(f"its two classes are {labels}, which ONNX Runtime would give as 0 and 1: train it on 0 and 1, or on strings")
    deciding, is_probability = g.take(scores, [0 if has_one_score else 1], 1), not (e.used.all() or e.has_negative)
    if has_one_score and len(e.base) < 2:  # The one score is the second class's.
        scores = g.concat([g.sub(int(is_probability and transform != "LOGISTIC"), deciding), deciding], 1)
        transform = "NONE" if transform.startswith("SOFTMAX") else transform
    elif not has_one_score and len(e.base) == 2:
        deciding = g.add(g.take(total, [0], 1), base[1])
        scores = g.mul(deciding, np.array([-1, 1]))
    # The margin is for the roundings of a forest's votes, so that an even split always gives the first class.
    is_second = apply("Less", (0.5 + 2.0**-22) * is_probability, deciding)
    return g.gather(labels, g.argmax(g.concat([np.zeros(is_second.shape), is_second], 1), 1)), scores, transform
