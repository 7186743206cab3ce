"""The sum of a forest's leaves in fixed point, as ../sums.go defines it."""

import math
import operator
from collections import defaultdict

import numpy as np
from onnx import helper

TESTS = {
    b"BRANCH_LEQ": operator.le, b"BRANCH_LT": operator.lt, b"BRANCH_GTE": operator.ge,
    b"BRANCH_GT": operator.gt, b"BRANCH_EQ": operator.eq, b"BRANCH_NEQ": operator.ne,
}


def reference_of(graph):
    """Returns the function of a request that gives a lone regressor's output, or None for any other graph."""
    node = graph.node[0]
    a = {attribute.name: helper.get_attribute_value(attribute) for attribute in node.attribute}
    if len(graph.node) > 1 or a.get("n_targets") != 1 or "nodes_values" not in a or "target_weights" not in a:
        return lambda inputs: None
    if a.get("aggregate_function", b"SUM") != b"SUM":
        return lambda inputs: None
    places = {key: i for i, key in enumerate(zip(a["nodes_treeids"], a["nodes_nodeids"]))}
    missing = a.get("nodes_missing_value_tracks_true") or [0] * len(places)
    weights, roots = defaultdict(float), {}
    for key, weight in zip(zip(a["target_treeids"], a["target_nodeids"]), a["target_weights"]):
        weights[places[key]] += weight
    for (tree, _), i in places.items():
        roots.setdefault(tree, i)

    def children(i):
        return [places[a["nodes_treeids"][i], a[side][i]] for side in ("nodes_falsenodeids", "nodes_truenodeids")]

    def leaves(i):
        return [weights[i]] if a["nodes_modes"][i] == b"LEAF" else [v for child in children(i) for v in leaves(child)]

    (base,) = a.get("base_values") or [0]
    units = units_of([[base], *map(leaves, roots.values())])

    def reference(inputs):
        (x,) = inputs.values()
        with np.errstate(over="ignore"):
            x = x.ravel().astype(np.float64 if x.dtype == np.float64 else np.float32).tolist()
        reached = [base]
        for i in roots.values():
            while a["nodes_modes"][i] != b"LEAF":
                v = x[a["nodes_featureids"][i]]
                i = children(i)[TESTS[a["nodes_modes"][i]](v, a["nodes_values"][i]) or math.isnan(v) and missing[i] == 1]
            reached.append(weights[i])
        total = 0.0
        for unit in units:
            total += sum(round(v / unit) for v in reached) * unit
            reached = [rest(v, [unit]) for v in reached]
        return [float(np.float32(total))]

    return reference


def rest(v, units):
    for unit in units:
        v -= round(v / unit) * unit
    return v


def units_of(addends):
    """Returns the unit of each part of a sum, given its constant and the values of each tree's leaves."""
    bound = max(sum(max(map(abs, values)) for values in addends), 2.0**-100)
    units = [2.0 ** math.frexp(bound / (2**28 - 1 - len(addends)))[1]]
    while sum(max(abs(rest(v, units)) - abs(v) / 2**24 for v in values) for values in addends) > 0:
        units.append(units[-1] * 2.0 ** (len(addends).bit_length() - 29))
    return units
