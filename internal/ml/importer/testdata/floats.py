"""Usage: floats.py DIR FIRST COUNT [VERSION]

Writes COUNT files in floats named SEED.onnx, from the seed FIRST on. Those of version 2 have no calls yet. Each is a small random graph with odd attributes and
constants, and half are then mutated. Many are invalid: the test is of those that the importer takes."""

import contextlib
import random
import sys
from pathlib import Path

import numpy as np
import onnx
from hostile import MUTATIONS
from onnx import TensorProto, helper, numpy_helper

Value = tuple[str, tuple[int, ...]]  # a name, and the shape of one request


class Graph:
    """Each step_ method takes a proved float value, and returns another."""

    def __init__(self, r: random.Random, version: str) -> None:
        self.version = version
        self.r, self.random = r, np.random.default_rng(r.getrandbits(32))
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[onnx.TensorProto] = []
        self.inputs: list[onnx.ValueInfoProto] = []
        self.values: list[Value] = []

    def __call__(self, op: str, *operands: object, **attributes: object) -> str:
        names = []
        for x in operands:
            if not isinstance(x, str):
                self.constants.append(numpy_helper.from_array(np.asarray(x), f"c{len(self.constants)}"))
            names.append(x if isinstance(x, str) else self.constants[-1].name)
        self.nodes.append(helper.make_node(op, names, [f"t{len(self.nodes)}"], **attributes))
        return self.nodes[-1].output[0]

    def floats(self, *shape: int) -> np.ndarray:
        """Some are zero, and some are of another size than the rest."""
        sizes = self.r.choice([[1], [1], [1, 0], [1, 0.01, 4], [1, 1, 1e-40]])
        return np.float32(self.random.normal(size=shape) * self.random.choice(sizes, shape))

    def source(self) -> Value:
        shape, parts = (1, *(self.r.randint(1, 4) for _ in range(self.r.randint(1, 3)))), []
        for _ in range(self.r.choice([1, 1, 2, 3])):
            x, kind = f"x{len(self.inputs)}", self.r.choice([TensorProto.FLOAT] * 3 + [TensorProto.INT64, TensorProto.UINT8])
            self.inputs.append(helper.make_tensor_value_info(x, kind, ["batch", *shape[1:]]))
            if self.r.random() < 0.3:
                x = self("Mul", self("Cast", x, to=TensorProto.DOUBLE), self.random.normal(size=shape[-1]))
            parts.append(self("Cast", x, to=TensorProto.FLOAT))
        return self("Identity", self("Concat", *parts, axis=-1)), (*shape[:-1], shape[-1] * len(parts))

    def operand(self, shape: tuple[int, ...]) -> object:
        """Returns a value or a constant that broadcasts to a shape."""
        fitting = [x for x, own in self.values if len(own) == len(shape) and all(a in (1, b) for a, b in zip(own, shape, strict=True))]
        if self.r.random() < 0.5:
            return self.r.choice(fitting)
        return self.floats(*[self.r.choice([d, d, 1]) for d in shape][self.r.randint(0, len(shape)) :])

    def axis(self, shape: tuple[int, ...]) -> int:
        return self.r.randrange(-len(shape), len(shape))

    def step_unary(self, x: str, shape: tuple[int, ...]) -> Value:
        op = self.r.choice(["Neg", "Abs", "Round", "Floor", "Exp", "Log", "Sqrt", "Tanh", "Erf"] + ["Sigmoid"] * (self.version == "2"))
        return self(op, self("Add", self("Abs", x), np.float32(0.1)) if op in ("Log", "Sqrt") else x), shape

    def step_binary(self, x: str, shape: tuple[int, ...]) -> Value:
        op = self.r.choice(["Add", "Sub", "Mul", "Mul", "Div", "Max", "Min"] + ["Pow"] * (self.version == "2"))
        return self(op, *self.r.sample([x, self.operand(shape)], 2)), shape

    def step_where(self, x: str, shape: tuple[int, ...]) -> Value:
        condition = self(self.r.choice(["Less", "Less", "Equal"]), x, self.operand(shape))
        return self("Where", condition, self.operand(shape), self.operand(shape)), shape

    def step_cast(self, x: str, shape: tuple[int, ...]) -> Value:
        for _ in range(self.r.randint(1, 2)):
            x = self("Cast", x, to=getattr(TensorProto, self.r.choice(["BOOL", "INT64", "INT32", "INT8", "UINT8", "DOUBLE"])))
        return self("Cast", x, to=TensorProto.FLOAT), shape

    def step_reduce(self, x: str, shape: tuple[int, ...]) -> Value:
        axes, keeps = tuple({self.axis(shape) % len(shape) for _ in range(2)}), self.r.random() < 0.7
        y = self(self.r.choice(["ReduceSum", "ReduceMax"]), x, axes, keepdims=int(keeps))
        return y, np.zeros(shape).sum(axes, keepdims=keeps).shape

    def step_weights(self, x: str, shape: tuple[int, ...]) -> Value:
        k = self.r.randint(1, 5)
        return self("MatMul", x, self.floats(*self.r.choice([(), (), shape[:-2]]), shape[-1], k)), (*shape[:-1], k)

    def step_layer(self, x: str, shape: tuple[int, ...]) -> Value:
        k = self.r.randint(1, 5)
        y = self("Gemm", self("Flatten", x, axis=-1), self.floats(shape[-1], k), self.floats(k))
        return self("Gelu", y, approximate=self.r.choice(["none", "tanh"])), (int(np.prod(shape[:-1])), k)

    def step_product(self, x: str, shape: tuple[int, ...]) -> Value:
        order = [*range(len(shape) - 2), len(shape) - 1, len(shape) - 2]
        return self("MatMul", x, self("Transpose", self("Tanh", x), perm=order)), (*shape[:-1], shape[-2])

    def step_embed(self, x: str, shape: tuple[int, ...]) -> Value:
        columns = self.r.choice([(), (2,)])
        return self("Gather", self.floats(self.r.choice([3, 9]), *columns), self("Cast", x, to=TensorProto.INT64)), shape + columns

    def step_transpose(self, x: str, shape: tuple[int, ...]) -> Value:
        order = self.r.sample(range(len(shape)), len(shape))
        return self("Transpose", x, perm=order), tuple(shape[axis] for axis in order)

    def step_pick(self, x: str, shape: tuple[int, ...]) -> Value:
        axis = self.axis(shape)
        places = self.random.integers(-shape[axis], shape[axis], self.r.randint(1, 12))
        return self("Gather", x, places, axis=axis), np.zeros(shape).take(places, axis).shape

    def step_concat(self, x: str, shape: tuple[int, ...]) -> Value:
        axis, parts = self.axis(shape), [x, self("Neg", x), self.floats(*shape), np.ones(shape, np.float32)]
        return self("Concat", *self.r.sample(parts, 3), axis=axis), np.concatenate([np.zeros(shape)] * 3, axis).shape

    def step_expand(self, x: str, shape: tuple[int, ...]) -> Value:
        wider = tuple(self.r.choice([1, 2]) if d == 1 else d for d in shape)
        return self("Reshape", self("Expand", x, wider), (1, -1, wider[-1])), (1, int(np.prod(wider[:-1])), wider[-1])

    def build(self) -> onnx.ModelProto:
        self.values = [self.source() for _ in range(self.r.randint(1, 2))]
        steps = [getattr(self, name) for name in dir(self) if name.startswith("step_")]
        for _ in range(self.r.randint(1, 7)):
            with contextlib.suppress(IndexError, ValueError):  # the value has too few axes for this step
                self.values.append(self.r.choice(steps)(*self.r.choice(self.values[-2:])))
        y = self.values[-1][0]
        if self.r.random() < 0.2:
            y = self("Softmax", self("Identity", y))
        if self.version == "2":
            y = self("Identity", y)
        live = {y}  # ONNX Runtime would run the other nodes too, and could refuse a request for an index that no output needs
        for node in reversed(self.nodes):
            live.update(node.input if node.output[0] in live else [])
        nodes = [node for node in self.nodes if node.output[0] in live]
        graph = helper.make_graph(nodes, "floats", self.inputs, [helper.make_tensor_value_info(y, TensorProto.FLOAT, None)], self.constants)
        model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 21)], ir_version=10)
        helper.set_model_props(model, {"sliceproof.floats": self.version})
        return model


if __name__ == "__main__":
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    for seed in range(first, first + count):
        r = random.Random(seed)
        model = Graph(r, (sys.argv[4:] or ["1"])[0]).build()
        for _ in range(r.choice([0, 0, 1, 2])):
            with contextlib.suppress(Exception):  # it doesn't apply to this model, which stays as far as it got
                r.choice(MUTATIONS)(r, model)
        (folder / f"{seed}.onnx").write_bytes(model.SerializeToString())
