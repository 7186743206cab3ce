"""Random small models whose outputs are integers, with requests that lie near their jumps.

Each result of the prepared model must be ONNX Runtime's, or be marked as saturated, unless the model is refused, or the order
of a sum of floats decides it. Each must be ONNX Runtime's for the prepared file in any case. test_fidelity.py tries a few seeds. To try more: random_models.py FIRST LAST
"""

import json
import re
import sys
import tempfile
import warnings
from collections import Counter
from pathlib import Path

import numpy as np
import onnx
from onnx import helper, numpy_helper

import one_answer
import sliceproof
from sliceproof._prepare.writer import session
from sliceproof._tensors import from_tensors, to_tensors

SAMPLES, CENTERS, AROUND = 300, 3, 60  # The requests lie around a few centers, from whose values the constants are drawn.
COMPARISONS = ["Less", "Greater", "LessOrEqual", "GreaterOrEqual", "Equal"]
ON_ANY = "Add Sub Sub Mul Div Mod Min Max Clip Abs Neg Sign Pow MatMul CumSum ReduceSum ReduceMax ReduceMin ReduceMean ArgMax Where Logic Swap".split()
SUMS = {"MatMul", "CumSum", "ReduceSum", "ReduceMean"}
ON_FLOATS, ON_INTEGERS = ON_ANY + ["Floor", "Ceil", "Round", "Relu", "Sqrt"], ON_ANY + ["Gather", "Narrow"]


class RandomModel:
    def __init__(self, seed):
        self.random = np.random.default_rng(seed)
        self.nodes, self.constants, self.values = [], [], {}
        kinds = self.pick([["int64"], ["int64"] * 2, ["int64", "int64", "float32"], ["float32"] * 2, ["uint8", "int64"], ["float64"], ["float64"] * 2])
        least, width = self.pick([(0, 10), (0, 200), (-1000, 2000), (0, 20_000), (0, 10**6), (10**6, 1000), (17 * 10**8, 5000)])
        centers = least + width * self.random.uniform(0.1, 0.9, (CENTERS, 2))
        self.inputs = {name: self.draw(np.dtype(kind), least, width, centers) for name, kind in zip("abc", kinds)}
        self.values |= self.inputs
        y = "a"
        for _ in range(self.random.integers(1, 8)):
            y = self.step(y)
        if self.values[y].dtype.kind == "f" or self.random.random() < 0.3:
            y = self.cast(y, np.int64) if self.random.random() < 0.4 else self.compared(y)
        small = np.abs(self.values[y]).max() < 128
        self.output = self.cast(y, self.pick([np.int64, np.int32] + [np.int8, bool] * int(small)))
        self.output = self.node("Identity", self.output)

    def pick(self, choices):
        return choices[self.random.integers(len(choices))]

    def draw(self, dtype, least, width, centers):
        """Returns the centers, the other requests and the samples of an input. The centers of all inputs nearly tie."""
        if dtype == np.uint8:
            return self.random.integers(0, 200, (CENTERS * (1 + AROUND) + SAMPLES, 2)).astype(dtype)
        centers = np.rint(centers) + self.random.integers(0, 1 + min(width // 10, 100), centers.shape)
        powers = self.random.uniform({"int64": -4, "float32": -7, "float64": -14}[dtype.name], -2, (CENTERS * AROUND, 1))
        near = np.tile(centers, (AROUND, 1)) + width * 10**powers * self.random.normal(size=(CENTERS * AROUND, 2))
        rows = np.concatenate([centers, near, least + width * self.random.random((SAMPLES, 2)) ** self.pick([1, 1, 4])])
        return (np.rint(rows) if dtype.kind == "i" else rows).astype(dtype)

    def step(self, x):
        dtype = self.values[x].dtype
        if dtype.itemsize == 1 or self.random.random() < 0.12:
            return self.cast(x, self.pick([np.int64, np.int64, np.float32, np.float64]))
        match op := self.pick(ON_FLOATS if dtype.kind == "f" else ON_INTEGERS):
            case "Add" | "Sub" | "Min" | "Max":
                return self.node(op, x, self.other(x))
            case "Mul" if self.random.random() < 0.3 and np.abs(self.values[x]).max() < 10**6:
                return self.node(op, x, self.cast(self.pick(list(self.values)), dtype))
            case "Div" if self.random.random() < 0.3:
                return self.node(op, x, self.node("Add", self.node("Abs", self.cast(self.pick(list(self.inputs)), dtype)), dtype.type(1)))
            case "Mul" | "Div" | "Mod":
                k = dtype.type(self.pick([3, 7, 100, 1003] + [0.1, 0.37] * (dtype.kind == "f")))
                return self.node(op, x, k, **{"fmod": int(dtype.kind == "f")} if op == "Mod" else {})
            case "Clip":
                tie = self.values[x][0, 0]
                return self.node(op, x, tie - dtype.type(self.pick([1, 30])), tie + dtype.type(self.pick([0, 100])))
            case "Pow":
                return self.node(op, x, dtype.type(self.pick([2, 3]))) if np.abs(self.values[x]).max() < 10**5 else x
            case "Sqrt":
                return self.node(op, self.node("Abs", x))
            case "MatMul":
                return self.node(op, x, self.random.integers(-5, 6, (self.values[x].shape[1], 2)).astype(dtype))
            case "CumSum":
                return self.node(op, x, np.int64(1))
            case "Logic":
                return self.node(self.pick(["And", "Or", "Xor"]), self.compared(x), self.compared(self.pick(list(self.values))))
            case "Narrow":
                return self.cast(self.cast(x, self.pick([np.int32, np.int16, np.uint8])), dtype)
            case "ReduceSum" | "ReduceMax" | "ReduceMin" | "ReduceMean":
                return self.node(op, x, np.array([1]))
            case "ArgMax":
                return self.node(op, x, axis=1)
            case "Gather":
                return self.node(op, self.random.integers(0, 50, 20), self.node("Clip", x, np.int64(0), np.int64(19)))
            case "Where":
                return self.node(op, self.compared(self.pick(list(self.values))), x, self.other(x))
            case "Swap":
                joined = self.node("Concat", x, self.cast(self.pick(list(self.inputs)), dtype), axis=1)
                del self.values[joined]  # Its shape suits no other node.
                return self.node("Gather", joined, np.array([2, 0]), axis=1)
        return self.node(op, x)

    def other(self, x):
        """Returns another value of x's type, or a constant that x ties with, or a small one."""
        values, others = self.values[x], [name for name in self.values if name != x]
        if others and self.random.random() < 0.5:
            return self.cast(self.pick(list(self.inputs) if self.random.random() < 0.6 else others), values.dtype)
        return values.dtype.type(self.pick([values[self.random.integers(CENTERS), 0]] * 6 + [0, 1, 150]))

    def compared(self, x):
        x = self.cast(x, np.int64) if self.values[x].dtype.itemsize == 1 else x
        return self.node(self.pick(COMPARISONS), x, self.other(x))

    def cast(self, x, dtype):
        return x if self.values[x].dtype == dtype else self.node("Cast", x, to=helper.np_dtype_to_tensor_dtype(np.dtype(dtype)))

    def node(self, op, *args, **attributes):
        names = [x if isinstance(x, str) else self.constant(x) for x in args]
        self.nodes.append(helper.make_node(op, names, [y := f"v{len(self.nodes)}"], **attributes))
        (self.values[y],) = session(self.model(onnx.ValueInfoProto(name=y)), 1).run(None, self.inputs)
        return y

    def constant(self, value):
        self.constants.append(numpy_helper.from_array(np.asarray(value), f"k{len(self.constants)}"))
        return self.constants[-1].name

    def declared(self, name):
        x = self.values[name]
        return helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(x.dtype), ["N", x.shape[1]])

    def model(self, output):
        graph = helper.make_graph(self.nodes, "random", [*map(self.declared, self.inputs)], [output], self.constants)
        return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 21)], ir_version=10)

    def __str__(self):
        inputs = [f"{name}: {x.dtype} from {x.min():.10g} to {x.max():.10g}" for name, x in self.inputs.items()]
        constants = {c.name: numpy_helper.to_array(c).tolist() for c in self.constants}
        nodes = [f"{n.output[0]} = {n.op_type}{[constants.get(x, x) for x in n.input]} {[(a.name, a.i) for a in n.attribute]}" for n in self.nodes]
        return "\n".join(inputs + nodes)


def verdict(seed, folder):
    """Says how a model fared, or raises an AssertionError for a result that is wrong and not marked."""
    m, source, out, file = RandomModel(seed), folder / "random.onnx", folder / "prepared.onnx", folder / "requests.jsonl"
    onnx.save(m.model(m.declared(m.output)), source)
    try:
        with warnings.catch_warnings(action="ignore"):
            sliceproof.prepare(source, {name: x[-SAMPLES:] for name, x in m.inputs.items()}, out, quiet=True)
    except sliceproof.Refused as refusal:
        return "refused: " + re.sub(r"'\w+'|\d+", "_", str(refusal).replace(str(source), ""))[:150]
    requests = {row: {"id": f"row-{row}", "inputs": to_tensors({name: x[row : row + 1] for name, x in m.inputs.items()})} for row in range(len(m.inputs["a"]))}
    file.write_text("".join(json.dumps(request) + "\n" for request in requests.values()))
    answer = sliceproof._program.run(["model", "run", str(out), "--requests", str(file)], {})
    results = answer["results"]
    proved = np.array([result["outputs"][0]["data"] for result in results])
    marked = np.array(["saturated" in result for result in results])
    unmarked = np.flatnonzero(~marked)
    one_answer.check(out, [{name: x[row : row + 1] for name, x in m.inputs.items()} for row in unmarked], [from_tensors(results[row]["outputs"]) for row in unmarked])
    wrong = np.flatnonzero(~marked & (proved != m.values[m.output]).any(1))
    if wrong.size and any(node.op_type in SUMS | {"Pow"} and m.values[node.output[0]].dtype.kind == "f" for node in m.nodes):
        return "decided by rounding"
    for row in wrong:
        raise AssertionError(f"seed {seed} gives {proved[row]} for {m.values[m.output][row]}, at {[x[row].tolist() for x in m.inputs.values()]}:\n{m}")
    return "marked" if marked.any() else "right"


if __name__ == "__main__":
    verdicts = Counter()
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
            try:
                verdicts[verdict(seed, Path(folder))] += 1
            except Exception as error:
                verdicts["WRONG"] += 1
                print(error if isinstance(error, AssertionError) else f"seed {seed}: {error!r}", end="\n\n", flush=True)
    print(*(f"{count:5} {what}" for what, count in verdicts.most_common()), sep="\n")
    sys.exit(bool(verdicts["WRONG"]))
