"""Writes random graphs with trees, of kinds that no exporter writes. A third of them are then damaged.

Usage: odd.py OUT FIRST_SEED COUNT

Leaves are multiples of 1/64, so that sums are exact both in float32 and in fixed point, and labels can be compared.
"""

import math
import random
import sys
from pathlib import Path

import numpy as np
from onnx import AttributeProto, TensorProto, helper, numpy_helper

ML, WIDTH = "ai.onnx.ml", 4
MODES = ["BRANCH_LEQ", "BRANCH_LT", "BRANCH_GTE", "BRANCH_GT", "BRANCH_EQ", "BRANCH_NEQ"]
TRANSFORMS = ["NONE", "SOFTMAX", "LOGISTIC", "SOFTMAX_ZERO"]
THRESHOLDS = [0.0, -0.0, 1, 2, 3, 5, 40, -1, 0.1, -0.1, 1.0000001, 1e-45, 2.0**24, 3.4e38, -3.4e38, math.inf, -math.inf, math.nan]
WORDS = ["", "a", "b", "é", "a longer one"]
FLOAT, DOUBLE, INT64, INT32 = TensorProto.FLOAT, TensorProto.DOUBLE, TensorProto.INT64, TensorProto.INT32


def size(split):
    return 1 + size(split[4]) + size(split[5]) if split else 1


class Graph:
    def __init__(self, seed):
        self.r = random.Random(seed)
        self.opset = self.r.choice([1, 2, 3, 3, 4, 5])
        self.nodes, self.inputs, self.constants = [], [], []

    def node(self, op, *inputs, domain="", outputs=1, **attributes):
        names = [f"v{len(self.nodes)}_{i}" for i in range(outputs)]
        attributes = {name: v for name, v in attributes.items() if not isinstance(v, list) or v}
        self.nodes.append(helper.make_node(op, inputs, names, name=names[0], domain=domain, **attributes))
        return names if outputs > 1 else names[0]

    def input(self, kind, width):
        self.inputs.append(helper.make_tensor_value_info(f"x{len(self.inputs)}", kind, [None, width]))
        return self.inputs[-1].name

    def constant(self, values, dtype=np.float32):
        self.constants.append(numpy_helper.from_array(np.array(values, dtype), f"c{len(self.constants)}"))
        return self.constants[-1].name

    def numbers(self, n):
        return [float(self.r.choice(THRESHOLDS[:10])) for _ in range(n)]

    def column(self):
        """Returns a column of floats."""
        r, kind = self.r, self.r.randrange(7)
        if kind == 0:
            words = r.sample(WORDS, 3)
            encoded = self.node("OneHotEncoder", self.input(TensorProto.STRING, 1), domain=ML, cats_strings=words, zeros=r.randrange(2))
            return self.node("Gather", encoded, self.constant(r.randrange(-3, 3), np.int64), axis=2)
        if kind == 1:
            x = self.node("CategoryMapper", self.input(TensorProto.STRING, 1), domain=ML, cats_strings=r.sample(WORDS, 3), cats_int64s=[5, 1, 2])
        elif kind == 2 and self.opset > 1:
            values = [r.choice(THRESHOLDS) * 1.0 for _ in range(3)]
            keys = r.sample([0.0, 1.0, 0.1, 5.0, math.nan], 3)
            return self.node("LabelEncoder", self.input(FLOAT, 1), domain=ML, keys_floats=keys, values_floats=values, default_float=values[0])
        elif kind == 4:
            other = self.constant([r.choice(WORDS)], object) if r.random() < 0.9 else self.constant([40])
            x = self.node("Equal", self.input(TensorProto.STRING, 1), other)
        elif kind == 3:
            x = self.node("Cast", self.input(r.choice([FLOAT, INT64, DOUBLE]), 1), to=r.choice([INT32, INT64, TensorProto.BOOL]))
        else:
            x = self.input(r.choice([FLOAT, FLOAT, DOUBLE, INT64, INT32]), 1)
        return self.node("Cast", x, to=FLOAT)

    def step(self, x, width):
        """Returns some function of a matrix of floats, of the same shape."""
        r, c = self.r, self.constant(self.numbers(width))
        return r.choice([
            lambda: self.node(r.choice(["Add", "Sub", "Mul", "Div"]), *r.sample([x, c], 2)),
            lambda: self.node(r.choice(["Abs", "Neg", "Floor", "Ceil", "Round", "Sqrt", "Identity"]), x),
            lambda: self.node("Where", self.node(r.choice(["Less", "Greater", "LessOrEqual", "Equal"]), x, c), *r.sample([x, c], 2)),
            lambda: self.node("Where", self.node("IsNaN", x), c, x),
            lambda: self.node("Clip", x, self.constant(-1), self.constant(r.choice([-2, 3]))),
            lambda: self.node("Scaler", x, domain=ML, offset=self.numbers(width), scale=self.numbers(width)),
            lambda: self.node("Imputer", x, domain=ML, imputed_value_floats=self.numbers(width), replaced_value_float=r.choice([math.nan, 1.0])),
            lambda: self.node("Binarizer", x, domain=ML, threshold=1.0),
            lambda: self.node("Normalizer", x, domain=ML, norm=r.choice(["MAX", "L1", "L2"])),
            lambda: self.node("ArrayFeatureExtractor", x, self.constant(r.choices(range(width), k=width), np.int64), domain=ML),
            lambda: self.node("Sub", x, self.node("Slice", x, *[self.constant([v], np.int64) for v in (-1, 2**62, 1)])),
            lambda: self.node("Transpose", self.node("Reshape", x, self.constant([-1, 1], np.int64))),
        ])()

    def features(self):
        if self.r.random() < 0.5:
            kind = self.r.choice([FLOAT, FLOAT, FLOAT, DOUBLE, INT64, INT32])
            return self.input(kind, WIDTH), kind
        x = self.node("Concat", *[self.column() for _ in range(WIDTH)], axis=1)
        for _ in range(self.r.randrange(3)):
            x = self.step(x, WIDTH)
        return x, FLOAT

    def tree(self, depth, modes):
        """Returns None for a leaf, or a split: its mode, column, threshold, rule for NaN and two children."""
        r = self.r
        if depth == 0 or r.random() < 0.15:
            return None
        return r.choice(modes), r.randrange(WIDTH), r.choice(THRESHOLDS), r.randrange(2), self.tree(depth - 1, modes), self.tree(depth - 1, modes)

    def listed(self, prefix, targets, kind):
        r, a = self.r, {}
        modes, least, sparse = r.choice([range(6), [r.randrange(6)], [4]]), r.choice([0, -64]), r.random() < 0.3
        scored = r.choice([targets, targets, targets[:1], targets[-1:]])

        def add(prefix, **values):
            for name, value in values.items():
                a.setdefault(f"{prefix}_{name}", []).append(value)

        def visit(tree, number, split):
            mode, column, threshold, missing, yes, no = split or (0, 0, 0, 0, None, None)
            children = (number + 1, number + 1 + size(yes)) if split else (0, 0)
            add("nodes", treeids=tree, nodeids=number, featureids=column, modes=MODES[mode] if split else "LEAF", values=float(threshold),
                missing_value_tracks_true=missing, truenodeids=children[0], falsenodeids=children[1])
            if split:
                visit(tree, children[0], yes)
                visit(tree, children[1], no)
                return
            for target in r.sample(scored, 1) if sparse else scored:
                add(prefix, treeids=tree, nodeids=number, ids=target, weights=r.randrange(least, 65) / 64)

        for tree in range(r.randint(1, 4)):
            visit(tree, 0, self.tree(4, modes))
        if self.opset >= 3 and kind == DOUBLE and r.random() < 0.5:
            a["nodes_values_as_tensor"] = numpy_helper.from_array(np.array(a.pop("nodes_values")))
        a["base_values"] = [r.randrange(-64, 64) / 64 for _ in range(r.choice([0, len(targets), len(targets), 1]))]
        return a | {"post_transform": r.choice(TRANSFORMS)}

    def ensemble_of_opset_5(self, x, kind, targets):
        r, a = self.r, {}
        dtype, members, leaves, splits = np.float64 if kind == DOUBLE else np.float32, [], [], []

        def visit(split):
            if split is None:
                leaves.append((r.randrange(targets), r.randrange(-64, 65) / 64))
                return len(leaves) - 1, 1
            at = len(splits)
            splits.append(None)
            if split[0] == 6:
                members.extend([*r.sample([0, 1, 2, 3, 5, 40, 0.1], 3), math.nan])
            splits[at] = *split[:4], *visit(split[4]), *visit(split[5])
            return at, 0

        roots = [visit((r.randrange(7), 0, 1, 0, self.tree(3, range(7)), self.tree(3, range(7))))[0] for _ in range(r.randint(1, 3))]
        names = "modes featureids splits missing_value_tracks_true truenodeids trueleafs falsenodeids falseleafs".split()
        a = {f"nodes_{name}": list(values) for name, values in zip(names, zip(*splits))}
        a |= {"leaf_targetids": [t for t, _ in leaves], "leaf_weights": [w for _, w in leaves], "membership_values": members}
        for name, own in {"nodes_modes": np.uint8, "nodes_splits": dtype, "leaf_weights": dtype, "membership_values": dtype}.items():
            a[name] = a[name] and numpy_helper.from_array(np.array(a[name], own))
        return self.node("TreeEnsemble", x, domain=ML, tree_roots=roots, n_targets=targets,
                         aggregate_function=r.randrange(2), post_transform=r.randrange(4), **a)

    def outputs(self):
        r, (x, kind), targets = self.r, self.features(), self.r.randint(1, 3)
        if self.opset == 5:
            return {self.ensemble_of_opset_5(x, kind, targets): kind}
        if targets == 1 or r.random() < 0.3:
            a = self.listed("target", list(range(targets)), kind)
            y = self.node("TreeEnsembleRegressor", x, domain=ML, n_targets=targets, aggregate_function=r.choice(["SUM", "SUM", "AVERAGE"]), **a)
            if a["post_transform"] == "NONE" and self.nodes[-1].attribute[0].s == b"SUM" and r.random() < 0.7:
                y = self.step(y, targets)
            return {y: FLOAT}
        labels = r.choice([{"classlabels_strings": r.sample(WORDS, targets)}, {"classlabels_int64s": r.sample([0, 1, -7, 2**40 + 1], targets)}])
        label, scores = self.node("TreeEnsembleClassifier", x, domain=ML, outputs=2, **self.listed("class", list(range(targets)), kind), **labels)
        return {label: INT64 if "classlabels_int64s" in labels else TensorProto.STRING, scores: FLOAT}

    def damage(self):
        r = self.r
        node = r.choice([n for n in self.nodes if n.attribute] + [n for n in self.nodes if n.op_type.startswith("Tree")] * 5)
        a = r.choice(node.attribute)
        values = a.ints or a.floats or a.strings
        if r.random() < 0.2:
            node.attribute.remove(a)
        elif a.type == AttributeProto.INT:
            a.i = r.choice([-1, 0, 1, 2, 7, 2**32])
        elif values and r.random() < 0.2:
            del values[r.randrange(len(values))]
        elif values:
            values[r.randrange(len(values))] = r.choice([*values, *([-1, 2, 99, 2**32] if a.ints else [])])

    def model(self):
        outputs = [helper.make_tensor_value_info(name, kind, None) for name, kind in self.outputs().items()]
        if self.r.random() < 1 / 3:
            self.damage()
        opsets = [helper.make_opsetid("", 19), helper.make_opsetid(ML, self.opset)]
        return helper.make_model(helper.make_graph(self.nodes, "odd", self.inputs, outputs, self.constants), opset_imports=opsets, ir_version=10)


first, count = map(int, sys.argv[2:])
for seed in range(first, first + count):
    Path(sys.argv[1], f"{seed}.onnx").write_bytes(Graph(seed).model().SerializeToString())
