"""Usage: hostile.py DIR FIRST COUNT

Writes COUNT files named SEED.onnx, from the seed FIRST on. Each is a small random graph with odd attributes and
constants, and two in three are then mutated. Many are invalid: the test is of those that the importer takes."""

import random
import sys
from pathlib import Path

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper

from networks import Net, f32

MS, ML = "com.microsoft", "ai.onnx.ml"
UNARY = "Relu Abs Neg Sigmoid Tanh Softplus Softsign Erf LeakyRelu Elu Selu Celu HardSigmoid HardSwish Gelu Mish".split()
BINARY = "Add Sub Mul Max Min Sum PRelu".split()
INTEGERS = [np.int8, np.uint8, np.int32, np.int64]
EDGES = [0, 1, -1, 2, 3, 100, 127, -128, 255, 2**31 - 1, 2**32 + 1, 2**53 + 1, 2**63 - 1, -(2**63)]


class RandomNet(Net):
    """Each step_ method takes a quantized float value and its shape, and returns another value."""

    def __init__(self, r):
        super().__init__(r.getrandbits(32), r.choice(["batch", "batch", 1, 2, 3]), r.random() < 0.2, r.choice([10, r.randint(10, 24), r.randint(10, 24)]))
        self.r = r

    def some(self, **attributes):
        return {name: value for name, value in attributes.items() if self.r.random() < 0.5}

    def axis(self, shape):
        return self.r.randrange(-len(shape), len(shape)) if self.r.random() < 0.3 else self.r.choice([-1, len(shape) - 1, 1])

    def axes(self, shape):
        return [self.axis(shape) for _ in range(self.r.choice([1, 1, 1, 2, 2, 0]))]

    def listed(self, op, x, since, **lists):
        """Adds a node with lists that were attributes before some opset, and are inputs since."""
        if self.opset >= since:
            return self(op, x, *(np.array(v, np.int64) for v in lists.values()))
        y = self(op, x)
        self.nodes[-1].attribute.extend(helper.make_attribute(*item, attr_type=onnx.AttributeProto.INTS) for item in lists.items())
        return y

    def grid(self, dtype=None):
        dtype = dtype or self.r.choice([np.uint8, np.int8])
        return self.r.uniform(0.02, 0.05), dtype(self.r.randint(-20, 20) + (128 if dtype == np.uint8 else 0))

    def fake(self, x):
        grid = self.grid()
        return self("DequantizeLinear", self("QuantizeLinear", x, *grid), *grid)

    def operand(self, shape):
        """Returns floats that broadcast with a shape, or nearly so."""
        own = [self.r.choice([d, d, 1, 2]) if i else self.r.choice([1, 1, 1, d]) for i, d in enumerate(shape)]
        return self.random.normal(size=own[self.r.randint(0, len(own)) :]).astype(f32)

    def matrix(self, *shape):
        return self.random.integers(-60, 60, shape).astype(np.int8)

    def step_unary(self, x, shape):
        op = self.r.choice(UNARY)
        names = onnx.defs.get_schema(op).attributes
        given = self.some(alpha=self.r.choice([0.3, 2.0, -0.7]), beta=0.4, gamma=1.5, approximate=self.r.choice(["tanh", "TANH"]))
        return self(op, x, **{name: value for name, value in given.items() if name in names})

    def step_binary(self, x, shape):
        op, other = self.r.choice(BINARY), self.r.choice([self.operand(shape), self.fake(self("Neg", x))])
        return self(op, *self.r.sample([x, other], 2))

    def step_clip(self, x, shape):
        limits = self.some(min=self.r.uniform(-1, 0.3), max=self.r.uniform(-0.3, 1))
        return self("Clip", x, **limits) if self.opset < 11 else self("Clip", x, limits.get("min", ""), limits.get("max", ""))

    def step_folded(self, x, shape):
        dtype = self.r.choice(INTEGERS)
        a, b = (np.array([self.r.choice(EDGES)]).astype(dtype) for _ in range(2))
        op = self.r.choice("Add Sub Mul Div Max Min Pow Neg Abs Sign Identity".split())
        c = self(op, a) if op in ("Neg", "Abs", "Sign", "Identity") else self(op, a, b)
        c = self("Cast", c, to=self.r.choice([TensorProto.INT8, TensorProto.UINT8, TensorProto.INT32, TensorProto.DOUBLE]))
        return self("Add", x, self("Mul", self("Cast", c, to=TensorProto.FLOAT), 0.0113))

    def step_shape(self, x, shape):
        """Brings out ONNX's shape inference, by which ONNX Runtime folds Shape."""
        ends = self.some(start=self.r.randint(-4, 3), end=self.r.randint(-2, 4)) if self.opset >= 15 else {}
        size = self("Gather", self("Shape", x, **ends), np.int64(self.r.choice([0, 1, -1, -1, -2])))
        return self("Mul", x, self("Cast", size, to=TensorProto.FLOAT))

    def step_product(self, x, shape):
        width, axis = self.r.choice([1, 2, 3, shape[-1]]), self.r.choice([0, 1, 1, -1])
        dims = [shape[-1], width]
        attributes = self.some(transB=self.r.choice([1, 1, 2]), alpha=self.r.choice([0.7, -1.3]), beta=0.6)
        if gemm := self.r.random() < 0.5:
            dims = dims[::-1] if "transB" in attributes else dims
        if self.opset >= 13 and self.r.random() < 0.5:
            w = self("DequantizeLinear", self.matrix(*dims), self.random.uniform(0.01, 0.02, dims[axis]).astype(f32), axis=axis)
        else:
            w = self("DequantizeLinear", self.matrix(*dims), self.r.uniform(0.01, 0.02))
        return self("Gemm", x, w, self.operand([shape[0], width]), **attributes) if gemm else self("MatMul", x, w)

    def step_integer_operator(self, x, shape):
        a, b, y = (self.grid(np.uint8) for _ in range(3))
        q, width = self("QuantizeLinear", x, *a), self.r.choice([2, 3])
        w = self.matrix(shape[-1], width), self.r.uniform(0.01, 0.02), np.int8(self.r.choice([0, 3]))
        other = (self.operand(shape) * 30 + 128).astype(np.uint8)
        bias = (self.operand([shape[0], width]) * 900).astype(np.int32)
        op, inputs, attributes = self.r.choice(
            [
                ("QLinearMatMul", [q, *a, *w, *y], {}),
                ("QGemm", [q, *a, *w, bias, *y], self.some(alpha=self.r.choice([0.7, -1.3]))),
                ("QLinearAdd", [q, *a, other, *b, *y], {}),
                ("QLinearMul", [other, *b, q, *a, *y], {}),
                ("QLinearSigmoid", [q, *a, *y], {}),
                ("QLinearLeakyRelu", [q, *a, *y], self.some(alpha=0.3)),
                ("QLinearConcat", [*y, q, *a, q, *b], {"axis": self.axis(shape)}),
            ]
        )
        return self("DequantizeLinear", self(op, *inputs, domain="" if op == "QLinearMatMul" else MS, **attributes), *y)

    def step_normalize(self, x, shape):
        n = shape[min(1, len(shape) - 1)]
        statistics = [self.random.uniform(0.5, 1.5, n).astype(f32) for _ in range(4)]
        if self.r.random() < 0.3:
            n = self.r.choice([n, 1])
            return self("Scaler", x, domain=ML, offset=statistics[0][:n].tolist(), **self.some(scale=statistics[1][:n].tolist()))
        training = self.some(training_mode=1) if self.opset >= 14 else {}
        y = self("BatchNormalization", x, *statistics, **self.some(epsilon=0.2, momentum=0.5), **training)
        if training or self.r.random() < 0.2:
            self.nodes[-1].output.extend(f"{y}_{i}" for i in range(2 if self.opset >= 14 else 4))
        return y

    def step_reshape(self, x, shape):
        return self.r.choice(
            [
                lambda: self("Reshape", x, np.array(self.r.choice([[0, -1], [0, 1, -1], [-1, shape[-1]], [0, -1, 2], [-1]]))),
                lambda: self("Flatten", x, **self.some(axis=self.axis(shape))),
                lambda: self.listed("Unsqueeze", x, 13, axes=self.axes(shape + [1])),
                lambda: self.listed("Squeeze", x, 13, **self.some(axes=self.axes(shape))),
                lambda: self("Transpose", x, **self.some(perm=[0, *self.r.sample(range(1, len(shape)), len(shape) - 1)])),
                lambda: self("Dropout", x),
            ]
        )()

    def step_slice(self, x, shape):
        bounds = [self.r.choice([self.r.randint(-5, 5), self.r.choice(EDGES)]) for _ in range(2)]
        lists = dict(starts=bounds[:1], ends=bounds[1:], axes=[self.axis(shape)], steps=[self.r.choice([1, 1, 2, -1, -2])])
        if self.r.random() < 0.3:
            piece = self.listed("Slice", self.operand(shape).reshape(-1, 1, 1)[:3].reshape(1, -1), 10, **lists)
            return self("Mul", x, self("Gather", self("Concat", piece, f32([[0.7]]), axis=1), np.int64(0), axis=1))
        return self.listed("Slice", x, 10, **lists)

    def step_pick(self, x, shape):
        indices = self.random.integers(-2, 2, self.r.choice([(), (2,), (1, 2)]))
        if self.r.random() < 0.3:
            return self("ArrayFeatureExtractor", x, indices, domain=ML)
        return self("Gather", x, indices, axis=self.axis(shape))

    def step_split(self, x, shape):
        axis = self.axis(shape)
        sizes = self.some(split=[1, shape[axis % len(shape)] - self.r.choice([1, 1, 2])])
        y = self.listed("Split", x, 13, **sizes)
        attributes = {"axis": axis} | ({"num_outputs": 2} if self.opset >= 18 and not sizes else {})
        self.nodes[-1].attribute.extend(helper.make_attribute(*item) for item in attributes.items())
        self.nodes[-1].output.append(y + "_rest")
        return self.r.choice(self.nodes[-1].output)

    def step_concat(self, x, shape):
        return self("Concat", x, self.fake(self("Abs", x)), axis=self.axis(shape))

    def step_reduce(self, x, shape):
        op, since = self.r.choice([("ReduceSum", 13), ("ReduceMean", 18)])
        y = self.listed(op, x, since, axes=[self.axis(shape)])
        self.nodes[-1].attribute.append(helper.make_attribute("keepdims", self.r.choice([0, 1, 1, 2])))
        return y

    def embedding(self, width):
        """Looks up by a float input, which the graph scales, casts and perhaps clips or casts back."""
        index = self("Mul", self.input(width), self.r.choice([1.0, 1.0, 1e10]))
        index = self("Cast", index, to=self.r.choice([TensorProto.INT32, TensorProto.INT64]))
        if self.r.random() < 0.5:
            index = self("Min", self("Max", self("Cast", index, to=TensorProto.INT64), np.int64(-2)), np.int64(3))
        if self.r.random() < 0.3:
            return self("Cast", index, to=TensorProto.FLOAT)
        return self("Gather", self.weights(7, 2), index)

    def shape_of(self, x):
        inferred = onnx.shape_inference.infer_shapes(self.model(x)).graph.output[0].type.tensor_type.shape
        return [max(d.dim_value, 1) for d in inferred.dim]

    def build(self):
        r = self.r
        dims = r.choice([[2], [3], [4], [2, 3], [3, 3], [1, 2], [2, 2, 2], [1, 1, 3], [2, 1, 1]])
        x = self.fake(self.embedding(dims[0]) if r.random() < 0.1 else self.input(*dims))
        steps = [getattr(self, name) for name in dir(self) if name.startswith("step_")]
        for _ in range(r.randint(1, 3)):
            if shape := self.shape_of(x):
                x = self.fake(r.choice(steps + [self.step_reshape])(x, shape))
            if r.random() < 0.25:
                x = self.fake(self.step_shape(x, shape))
        if r.random() < 0.15:
            op = r.choice(["Softmax", "LogSoftmax", "ArgMax"])
            y = self(op, x, **self.some(axis=self.axis(self.shape_of(x) or [1])))
            return self.model(y, dtype=TensorProto.INT64 if op == "ArgMax" else TensorProto.FLOAT)
        return self.model(x)


def messages(message):
    """Yields a message and all that it holds."""
    yield message
    for field, value in message.ListFields():
        if field.message_type:
            for part in value if field.is_repeated else [value]:
                yield from messages(part)


def any_field(r, model):
    """Clears, sets or repeats any field of any message."""
    parts = list(messages(model))
    kind = r.choice(sorted({part.DESCRIPTOR.full_name for part in parts}))
    message = r.choice([part for part in parts if part.DESCRIPTOR.full_name == kind])
    field = r.choice(message.DESCRIPTOR.fields)
    names = ["", MS, ML, "ai.onnx", "batch", "axis", "alpha", *UNARY[:4], *BINARY[:3]] + [n.output[0] for n in model.graph.node if n.output]
    own = getattr(message, field.name)
    if r.random() < 0.2:
        message.ClearField(field.name)
    elif field.message_type and field.is_repeated:
        alike = [part.SerializeToString() for part in parts if part.DESCRIPTOR == field.message_type]
        own.add().MergeFromString(r.choice(alike + [b""]))
    elif field.message_type:
        own.SetInParent()
    else:
        choices = {field.TYPE_STRING: names, field.TYPE_BYTES: [b"", b"\1", b"tanh"], field.TYPE_FLOAT: [0.0, -1.0, 0.37]}
        value = r.choice(choices.get(field.type, EDGES + list(range(24))))
        if field.is_repeated:
            at = r.randint(0, len(own))
            if r.random() < 0.5 and at < len(own):
                own[at] = value
            else:
                own.insert(at, value)
        else:
            setattr(message, field.name, value)


def wire_type(r, model):
    """Appends a field with any number and wire type, or replaces a scale by what only a careless reader sees."""
    if r.random() < 0.5:
        scale = r.choice([t for t in model.graph.initializer if t.data_type == TensorProto.FLOAT and not t.dims])
        scale.MergeFromString(bytes([9 << 3, 0, 4 << 3]) + bytes([0x80, 0x80, 0x80, 0xF0, 0x03]))
    else:
        wire, content = r.choice([(0, b"\2"), (1, bytes(8)), (2, b"\1\2"), (2, b"\0"), (5, b"\0\0\0\77")])
        r.choice(list(messages(model))).MergeFromString(bytes([r.randint(1, 15) << 3 | wire]) + content)


def listed_data(r, model):
    """Moves a tensor's data to a list, which may be the wrong one."""
    t = r.choice(model.graph.initializer)
    values = numpy_helper.to_array(t).reshape(-1).tolist()
    if r.random() < 0.8:
        t.ClearField("raw_data")
    getattr(t, r.choice([helper.tensor_dtype_to_field(t.data_type), "int32_data", "int64_data", "double_data"])).extend(values)


def local_function(r, model):
    node = r.choice(model.graph.node)
    node.domain = r.choice([node.domain, node.domain, MS, ML, "local"])
    inputs = [f"x{i}" for i in range(len(node.input))]
    opset = helper.make_opsetid("", model.opset_import[0].version)
    model.opset_import.append(helper.make_opsetid(node.domain, 1 if node.domain else opset.version))
    body = [helper.make_node("Neg", inputs[:1], ["y"])]
    model.functions.append(helper.make_function(node.domain, r.choice([node.op_type, "HardSigmoid"]), inputs, ["y"], body, [opset]))


def second_initializer(r, model):
    first = r.choice(model.graph.initializer)
    other = numpy_helper.from_array(numpy_helper.to_array(first) * 2, first.name)
    where = r.randrange(3)
    if where == 0:
        model.graph.initializer.insert(r.choice([0, len(model.graph.initializer)]), other)
    elif where == 1:
        model.graph.node.append(helper.make_node("Constant", [], [first.name], value=other))
    else:
        other.dims[:] = [numpy_helper.to_array(first).size]
        indices = numpy_helper.from_array(np.arange(other.dims[0]))
        model.graph.sparse_initializer.append(helper.make_sparse_tensor(other, indices, first.dims or [1]))


def second_attribute(r, model):
    node = r.choice([n for n in model.graph.node if n.attribute])
    name = r.choice([a.name for a in node.attribute] + ["alpha", "transB", "axis", "value_float", "__axis"])
    node.attribute.insert(r.randint(0, len(node.attribute)), helper.make_attribute(name, r.choice([0, 1, -1, 0.5])))


def declared_shapes(r, model):
    """Declares every shape, and then may lie about the input of a Shape node, or any other."""
    model.CopyFrom(onnx.shape_inference.infer_shapes(model))
    read = [n.input[0] for n in model.graph.node if n.op_type == "Shape"]
    declared = r.choice([v for v in model.graph.value_info if v.name in read] or model.graph.value_info)
    dim = r.choice(declared.type.tensor_type.shape.dim)
    if r.random() < 0.5:
        dim.dim_value = r.randint(1, 4)


def opsets(r, model):
    entry = helper.make_opsetid(r.choice(["", "ai.onnx", ML, "unused"]), r.randint(1, 30))
    model.opset_import.insert(r.randint(0, 1), entry)
    if r.random() < 0.5:
        del model.opset_import[r.randint(0, 1)]


def old_habits(r, model):
    """Changes what must not matter."""
    graph = model.graph
    graph.input.extend(helper.make_tensor_value_info(t.name, t.data_type, t.dims) for t in graph.initializer)
    nodes = r.sample(list(graph.node), len(graph.node))
    for node in nodes:
        node.domain = node.domain or "ai.onnx"
    graph.CopyFrom(helper.make_graph(nodes, "", graph.input, graph.output, graph.initializer, "about"))


MUTATIONS = [any_field] * 6 + [wire_type, listed_data, local_function, second_initializer, second_attribute, declared_shapes, opsets, old_habits]


def file(seed):
    r = random.Random(seed)
    model = RandomNet(r).build()
    for _ in range(r.choice([0, 1, 2])):
        try:
            r.choice(MUTATIONS)(r, model)
        except Exception:
            pass  # it doesn't apply to this model, which stays as far as it got
    data = bytearray(model.SerializeToString())
    if r.random() < 0.1:
        data[r.randrange(len(data))] ^= 1 << r.randrange(8)
    return data


if __name__ == "__main__":
    np.seterr(all="ignore")
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    for seed in range(first, first + count):
        (folder / f"{seed}.onnx").write_bytes(file(seed))
