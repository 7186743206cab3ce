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
    """Each step_ or image_ method takes a float value, mostly a quantized one, and its shape, and returns another."""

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
        op, since = self.r.choice([("ReduceSum", 13), ("ReduceMean", 18), ("ReduceMax", 18), ("ReduceMin", 18)])
        y = self.listed(op, x, since, axes=self.axes(shape))
        self.nodes[-1].attribute.append(helper.make_attribute("keepdims", self.r.choice([0, 1, 1, 2])))
        return y

    def window(self, shape, op):
        r, n = self.r, max(len(shape) - 2, 1)
        pick = lambda *choices: [r.choice(choices) for _ in range(n)]
        attributes = self.some(strides=pick(1, 2, 2, 3), pads=pick(0, 1, 1, 2) + pick(0, 1, 1))
        if r.random() < 0.25:
            attributes = self.some(strides=pick(1, 2, 3)) | {"auto_pad": r.choice(["SAME_UPPER", "SAME_LOWER", "VALID"])}
        if r.random() < 0.25 and (op != "AveragePool" or self.opset >= 19):
            attributes["dilations"] = pick(1, 2)
        return attributes | {"kernel_shape": pick(1, 2, 2, 3)}

    def image_conv(self, x, shape):
        r, op = self.r, self.r.choice(["Conv", "Conv", "QLinearConv", "ConvTranspose"])
        fan_in, attributes = shape[min(1, len(shape) - 1)], self.window(shape, op)
        group = r.choice([1, 1, 2, fan_in])
        channels = group * r.choice([1, 2, 3])
        dims = [channels, max(fan_in // group, 1)]
        if op == "ConvTranspose":
            dims, group = [fan_in, channels], 1
            attributes |= self.some(output_padding=[r.choice([0, 1])] * len(attributes["kernel_shape"]))
        w = self.matrix(*dims, *attributes["kernel_shape"]), r.uniform(0.005, 0.01), np.int8(r.choice([0, 3]))
        if op != "QLinearConv":
            return self(op, x, self("DequantizeLinear", *w), *[self.vector(channels)][: r.randint(0, 1)], group=group, **attributes)
        a, y = self.grid(np.uint8), self.grid(np.uint8)
        bias = (self.vector(channels) * 900).astype(np.int32)
        return self("DequantizeLinear", self(op, self("QuantizeLinear", x, *a), *a, *w, *y, bias, group=group, **attributes), *y)

    def image_pool(self, x, shape):
        op = self.r.choice(["MaxPool", "MaxPool", "AveragePool", "AveragePool", "GlobalMaxPool", "GlobalAveragePool"])
        attributes = {} if "Global" in op else self.window(shape, op) | self.some(ceil_mode=1)
        x = self.step_binary(self.step_unary(x, shape), [1, *shape[1:2]] + [1] * (len(shape) - 2)) if self.r.random() < 0.2 else x
        attributes |= self.some(count_include_pad=1) if op == "AveragePool" else {}
        if "Average" not in op or self.r.random() < 0.6:
            return self(op, x, **attributes)
        a, y = self.grid(np.uint8), self.grid(np.uint8)
        return self("DequantizeLinear", self("QLinear" + op, self("QuantizeLinear", x, *a), *a, *y, domain=MS, **attributes), *y)

    def image_resize(self, x, shape):
        r, factors = self.r, [1, 1] + [self.r.choice([1, 2, 3, 1.5]) for _ in shape[2:]]
        if r.random() < 0.3:
            return self(r.choice(["DepthToSpace", "SpaceToDepth"]), x, blocksize=2, **(self.some(mode="CRD") if shape[1:2] == [4] else {}))
        if self.opset < 11:
            return self("Resize", x, f32(factors))
        modes = self.some(
            coordinate_transformation_mode=r.choice(["asymmetric", "pytorch_half_pixel", "align_corners"]),
            nearest_mode=r.choice(["floor", "ceil", "round_prefer_ceil"]),
        )
        sizes = [f32([]), np.int64(np.multiply(factors[: len(shape)], shape))] if r.random() < 0.3 else [f32(factors)]
        return self("Resize", x, f32([]), *sizes, **modes)

    def step_pad(self, x, shape):
        pads = [self.r.choice([0, 0, 1, 2, -1]) if i % len(shape) else 0 for i in range(2 * len(shape))]
        mode, value = self.some(mode=self.r.choice(["edge", "reflect", "wrap"])), self.some(value=0.37)
        return self("Pad", x, pads=pads, **mode, **value) if self.opset < 11 else self("Pad", x, np.array(pads), *value.values(), **mode)

    def step_repeat(self, x, shape):
        sizes = np.array([self.r.choice([1, 1, 1, d, 2]) for d in shape])
        return self("Tile", x, sizes) if self.r.random() < 0.5 else self("Expand", x, np.append([2][: self.r.randint(0, 1)], sizes).astype(np.int64))

    def step_where(self, x, shape):
        test = self(self.r.choice(["Less", "Greater", "LessOrEqual", "Equal"]), self.r.choice([x, self.operand(shape)]), self.operand(shape))
        if self.r.random() < 0.4:
            test = self(self.r.choice(["And", "Or", "Xor"]), self("Not", test), self.operand(shape) > 0)
        if self.r.random() < 0.3:
            return self("Mul", x, self("Cast", test, to=TensorProto.FLOAT))
        return self("Where", test, *self.r.sample([x, self.operand(shape)], 2))

    def step_mask(self, x, shape):
        n = shape[-1]
        count = self("Range", *(np.int64(v) for v in self.r.choice([(0, n, 1), (n, 0, -1), (-3, 2 * n - 3, 2)])))
        if self.r.random() < 0.5:
            count = self("Mod", count, np.int64(self.r.choice([2, -3])), **self.some(fmod=1))
        if self.r.random() < 0.5:
            count = self("Trilu", self("Expand", count, np.array([2, n])), np.int64(self.r.randint(-1, 1)), **self.some(upper=0))
            count = self.listed("ReduceSum", count, 13, axes=[0])
        return self("Add", x, self("Mul", self("Cast", count, to=TensorProto.FLOAT), 0.213))

    def step_gather_many(self, x, shape):
        if self.r.random() < 0.5:
            return self("GatherND", x, self.random.integers(-1, 1, (2, self.r.randint(1, len(shape)))))
        return self("GatherElements", x, self.random.integers(-2, 2, [self.r.randint(1, d) for d in shape]), axis=self.axis(shape))

    def step_two_activations(self, x, shape):
        order = [*range(len(shape) - 2), len(shape) - 1, len(shape) - 2][: len(shape)]
        turned = self.fake(self("Transpose", self("Abs", x), perm=[axis % len(shape) for axis in order]))
        weights = self("DequantizeLinear", self.matrix(2, shape[max(len(shape) - 2, 0)]), 0.013)
        return self("MatMul", *self.r.choice([(x, turned), (turned, x), (weights, x)]))

    def step_softmax(self, x, shape):
        axis = self.some(axis=self.axis(shape))
        if self.r.random() < 0.2:
            a, y = self.grid(np.uint8), (1 / 256, np.uint8(0))
            q = self("QLinearSoftmax", self("QuantizeLinear", x, *a), *a, *y, domain=MS, opset=self.r.choice([11, 13]), **axis)
            return self("Tanh", self("DequantizeLinear", q, *y))
        p = self.fake(self("Softmax", x, **axis))
        return self.step_two_activations(p, shape) if self.r.random() < 0.5 else self("Tanh", p)

    def step_argmax(self, x, shape):
        place = self("ArgMax", x, **self.some(axis=self.axis(shape), keepdims=0))
        return self("Gather", self.weights(7, 2), place) if self.r.random() < 0.5 else self("Sin", self("Cast", place, to=TensorProto.FLOAT))

    def step_layer_normalization(self, x, shape):
        op = self.r.choice(["LayerNormalization", "RMSNormalization" if self.opset >= 23 else "SimplifiedLayerNormalization"])
        attributes = self.some(axis=self.axis(shape), epsilon=0.3)
        constants = [self.random.uniform(0.5, 1, shape[attributes.get("axis", -1) :]).astype(f32) for _ in range(2)]
        return self(op, x, *constants[: self.r.randint(1, 2) if op == "LayerNormalization" else 1], **attributes)

    def step_wide(self, x, shape):
        """Adds up products of 16-bit codes, of which all have the unit 2^-16."""

        def codes(y):
            return self("DequantizeLinear", self("QuantizeLinear", self("Clip", y, -3.0, 3.0), 2.0**-8, np.int16(0), domain=MS), 2.0**-8, domain=MS)

        def integers(scale):
            return self("DequantizeLinear", (self.operand(shape) * 0.3 / scale).astype(np.int32), scale)

        stack = self("DequantizeLinear", self.matrix(*self.operand(shape).shape[:-2], shape[-1], self.r.choice([1, shape[-1]])), 2.0**-8)
        x = codes(x)
        terms = [self("Mul", x, integers(2.0**-8)), self("Mul", codes(self("Tanh", x)), x), self("MatMul", x, stack), integers(2.0**-16)]
        total, *others = self.r.sample(terms, self.r.randint(2, 4))
        for term in others:
            total = self("Add", *self.r.sample([total, term], 2))
        return self.step_slice(total, shape) if self.r.random() < 0.3 else total

    def step_categories(self, x, shape):
        keys = [float(self.r.randint(-2, 2)) for _ in range(3)]
        return self("LabelEncoder", self("Round", x), domain=ML, keys_floats=keys, values_floats=[0.31, -1.1, 0.7], **self.some(default_float=0.9))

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
        steps = [getattr(self, name) for name in dir(self) if name.startswith("step_")]
        if r.random() < 0.3:
            dims = r.choice([[2, 7], [4, 4, 6], [1, 5, 4], [3, 6, 5], [2, 3, 3, 4]])
            steps += [self.image_conv, self.image_pool] * 15 + [self.image_resize] * 6
        x = self.embedding(dims[0]) if r.random() < 0.1 else self.input(*dims)
        if r.random() < 0.85:
            x = self.fake(x)
        for _ in range(r.randint(1, 3)):
            if shape := self.shape_of(x):
                x = r.choice(steps + [self.step_reshape])(x, shape)
                x = x if r.random() < 0.2 else self.fake(x)
            if r.random() < 0.25:
                x = self.fake(self.step_shape(x, shape))
        x = x if r.random() < 0.3 else self.fake(x)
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
