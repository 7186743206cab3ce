"""The sum of a forest's leaves in fixed point, as docs/reference/models.md defines it."""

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

    def largest(i):
        return abs(weights[i]) if a["nodes_modes"][i] == b"LEAF" else max(map(largest, children(i)))

    def reference(inputs):
        (x,) = inputs.values()
        with np.errstate(over="ignore"):
            x = x.ravel().astype(np.float64 if x.dtype == np.float64 else np.float32).tolist()
        (base,) = a.get("base_values") or [0]
        bound = max(abs(base) + sum(map(largest, roots.values())), 2.0**-100)
        unit = 2.0 ** math.frexp(bound / (2**28 - 2 - len(roots)))[1]
        total = round(base / unit)
        for i in roots.values():
            while a["nodes_modes"][i] != b"LEAF":
                v = x[a["nodes_featureids"][i]]
                i = children(i)[TESTS[a["nodes_modes"][i]](v, a["nodes_values"][i]) or math.isnan(v) and missing[i] == 1]
            total += round(weights[i] / unit)
        return [float(np.float32(total * unit))]

    return reference
