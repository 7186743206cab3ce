"""Small float networks for quantize_static, and QDQ files in the manner of other exporters."""

import math

import numpy as np
from onnx import TensorProto, helper, numpy_helper

f32 = np.float32


class Net:
    """Builds a graph. Calling it adds a node, whose inputs are names or arrays."""

    def __init__(self, seed, batch="batch", constant_nodes=False, opset=20):
        self.random = np.random.default_rng(seed)
        self.batch, self.constant_nodes, self.opset = batch, constant_nodes, opset
        self.nodes, self.initializers, self.inputs = [], [], []

    def input(self, *shape, dtype=TensorProto.FLOAT):
        self.inputs.append(helper.make_tensor_value_info(f"x{len(self.inputs)}", dtype, [self.batch, *shape]))
        return self.inputs[-1].name

    def name(self, x):
        if isinstance(x, str):
            return x
        tensor = numpy_helper.from_array(np.asarray(f32(x) if isinstance(x, float) else x), f"c{len(self.initializers)}")
        if self.constant_nodes:
            return self("Constant", value=tensor)
        self.initializers.append(tensor)
        return tensor.name

    def __call__(self, op, *inputs, **attributes):
        names = [self.name(x) for x in inputs]
        out = f"{op}_{len(self.nodes)}"
        self.nodes.append(helper.make_node(op, names, [out], f"node_{out}", **attributes))
        return out

    def split(self, x, count):
        outs = [f"Split_{len(self.nodes)}_{i}" for i in range(count)]
        self.nodes.append(helper.make_node("Split", [x], outs, f"node_{outs[0]}", axis=1, num_outputs=count))
        return outs

    def weights(self, fan_in, width):
        spread = self.random.uniform(0.5, 2, width) / math.sqrt(fan_in)
        return (self.random.normal(size=(fan_in, width)) * spread).astype(f32)

    def vector(self, width):
        return self.random.normal(0, 0.3, width).astype(f32)

    def gemm(self, x, fan_in, width, **attributes):
        return self("Gemm", x, self.weights(fan_in, width).T.copy(), self.vector(width), transB=1, **attributes)

    def matmul(self, x, fan_in, width):
        return self("Add", self("MatMul", x, self.weights(fan_in, width)), self.vector(width))

    def model(self, *outputs, dtype=TensorProto.FLOAT):
        declared = [helper.make_tensor_value_info(name, dtype, None) for name in outputs]
        graph = helper.make_graph(self.nodes, "main", self.inputs, declared, self.initializers)
        opsets = {"": self.opset} | {node.domain: 1 for node in self.nodes if node.domain}
        return helper.make_model(graph, ir_version=9, opset_imports=[helper.make_opsetid(*item) for item in opsets.items()])


def gelu_by_erf(n, x):
    return n("Mul", n("Mul", x, n("Add", n("Erf", n("Div", x, math.sqrt(2))), 1.0)), 0.5)


def gelu_by_tanh(n, x):
    inner = n("Mul", math.sqrt(2 / math.pi), n("Add", x, n("Mul", 0.044715, n("Pow", x, 3.0))))
    return n("Mul", n("Mul", 0.5, x), n("Add", 1.0, n("Tanh", inner)))


def plain(op, *operands, **attributes):
    return lambda n, x: n(op, x, *operands, **attributes)


ACTIVATIONS = {
    "relu": plain("Relu"),
    "clip": plain("Clip", -0.5, 1.5),
    "sigmoid": plain("Sigmoid"),
    "tanh": plain("Tanh"),
    "leaky": plain("LeakyRelu", alpha=0.1),
    "gelu": plain("Gelu"),
    "gelu_approximate": plain("Gelu", approximate="tanh"),
    "gelu_by_erf": gelu_by_erf,
    "gelu_by_tanh": gelu_by_tanh,
    "silu": lambda n, x: n("Mul", x, n("Sigmoid", x)),
}

RARE_ACTIVATIONS = {
    op.lower(): plain(op)
    for op in "Elu Selu Celu Softplus Softsign HardSigmoid HardSwish Mish ThresholdedRelu Abs Neg Sign Floor Ceil Round Atan Sin Cos".split()
} | {
    "exp": lambda n, x: n("Exp", n("Neg", n("Abs", x))),
    "sinh": lambda n, x: n("Sinh", n("Min", n("Max", x, -2.0), 2.0)),
    "cosh": lambda n, x: n("Cosh", n("Tanh", x)),
    "prelu": lambda n, x: n("PRelu", x, n.vector(29)),
    "log": lambda n, x: n("Log", n("Add", n("Abs", x), 0.5)),
    "sqrt": lambda n, x: n("Sqrt", n("Abs", x)),
    "batchnorm": lambda n, x: n("BatchNormalization", x, 1 + n.vector(29), n.vector(29), n.vector(29), 1 + n.vector(29) ** 2),
}


def perceptron(activation):
    def build(n):
        x = activation(n, n.gemm(n.input(43), 43, 29))
        return n.model(n.gemm(activation(n, n.gemm(x, 29, 29)), 29, 5))

    return build


def with_matmul(n):
    x = n("Relu", n.matmul(n.input(43), 43, 70))
    x = n("Add", n.vector(9), n("MatMul", x, n.weights(70, 9)))
    return n.model(n("MatMul", n("Relu", x), n.weights(9, 4)))


def residual(n):
    x = n("Relu", n.gemm(n.input(43), 43, 65))
    for hidden in (31, 100):
        x = n("Relu", n("Add", x, n.gemm(n("Relu", n.gemm(x, 65, hidden)), hidden, 65)))
    return n.model(n("Sigmoid", n.gemm(x, 65, 1)))


def skip_from_input(n):
    x = n.input(7)
    return n.model(n("Add", n.gemm(n("Relu", n.gemm(x, 7, 3)), 3, 7), x))


def narrow(n):
    x = n("Tanh", n.gemm(n.input(1), 1, 1))
    return n.model(n.matmul(n.gemm(x, 1, 6), 6, 1))


def gemm_attributes(n):
    x = n("Gemm", n.input(12), n.weights(12, 12))
    x = n("Gemm", x, n.weights(12, 12), n.vector(12))
    return n.model(n.gemm(x, 12, 3, alpha=0.5))


def gemm_beta(n):
    return n.model(n.gemm(n.gemm(n.input(12), 12, 8, beta=0.5), 8, 3, alpha=-2.0, beta=3.0))


def towers(n):
    a = n("Relu", n.gemm(n("Flatten", n.input(3, 4)), 12, 10))
    b = n.gemm(n("Reshape", n.input(5, 1), np.array([-1, 5])), 5, 7)
    both = n("Concat", a, b, axis=1)
    return n.model(n.gemm(both, 17, 2), n("Identity", both), n("Squeeze", n.gemm(a, 10, 1), np.array([1])))


def gated(n):
    x = n.input(9)
    return n.model(n.gemm(n("Mul", n.gemm(x, 9, 8), n("Sigmoid", n.gemm(x, 9, 8))), 8, 3))


def float_tail(n):
    return n.model(n("Tanh", n.gemm(n.input(9), 9, 4)))


def dead_units(n):
    """Has units whose weights have decayed to nearly nothing, as trained networks do."""
    weights = n.weights(20, 12) * f32([1, 1, 1, 1, 1, 1, 1e-4, 1e-12, 1e-20, 1e-30, 1e-38, 0])
    return n.model(n.gemm(n("Relu", n("Gemm", n.input(20), weights, n.vector(12))), 12, 3))


FLOAT = {
    f.__name__: f
    for f in (with_matmul, residual, skip_from_input, narrow, gemm_attributes, gemm_beta, towers, gated, float_tail, dead_units)
}
FLOAT |= {name: perceptron(activation) for name, activation in ACTIVATIONS.items()}

# What follows is quantized by hand.


def fake(n, x, scale=0.031, zero=np.uint8(120), **attributes):
    return n("DequantizeLinear", n("QuantizeLinear", x, scale, zero, **attributes), scale, zero, **attributes)


def integer_layer(n, x, scale, fan_in, width, dtype=np.int8, matmul=False, float_bias=False):
    """Has 7-bit weights with a scale and a zero point for each channel."""
    middle = 64 * (dtype == np.uint8)
    zeros = (middle + n.random.integers(-9, 9, width)).astype(dtype)
    scales = (n.random.uniform(0.5, 2, width) / 32 / math.sqrt(fan_in)).astype(f32)
    weights = (middle + n.random.integers(-54, 54, (width, fan_in))).astype(dtype)
    bias = n.vector(width)
    if not float_bias:
        units = f32(scale) * scales
        bias = n("DequantizeLinear", np.rint(bias / units).astype(np.int32), units, axis=0)
    if matmul:
        return n("Add", bias, n("MatMul", x, n("DequantizeLinear", weights.T.copy(), scales, zeros)))
    return n("Gemm", x, n("DequantizeLinear", weights, scales, zeros, axis=0), bias, transB=1)


def like_pytorch(n):
    n.constant_nodes = True
    x = n("QuantizeLinear", n.input(20), 0.031, np.uint8(127))
    for scale, zero, following in ((0.031, 127, 0.02), (0.02, 60, 0.05)):
        x = n("DequantizeLinear", n("Cast", x, to=TensorProto.UINT8), scale, np.uint8(zero))
        zeros = n("ConstantOfShape", np.array([1]), value=numpy_helper.from_array(np.zeros(1, np.int32)))
        bias = n("DequantizeLinear", n.random.integers(-999, 999, 20, np.int32), f32([scale]) * f32(0.01), n("Cast", zeros, to=TensorProto.INT32))
        weights = n("DequantizeLinear", n.random.integers(-63, 63, (20, 20), np.int8), f32([0.01]), np.int8([0]))
        x = n("QuantizeLinear", n("Relu", n("Gemm", x, weights, bias, alpha=1.0, beta=1.0, transB=1)), following, np.uint8(60))
    return n.model(n("DequantizeLinear", x, 0.05, np.uint8(60)))


def trained_with_fake_quantization(n):
    x = n.input(4, 4)
    batch = n("Unsqueeze", n("Gather", n("Shape", x), np.array(0)), np.array([0]))
    x = fake(n, n("Reshape", x, n("Concat", batch, np.array([-1]), axis=0)), zero=np.int8(0))
    for transposed in (False, True):
        weights = n.weights(16, 16).T.copy()
        weights = fake(n, weights, np.abs(weights).max(axis=1) / f32(63), np.zeros(16, np.int8), axis=0)
        if transposed:
            x = n("Add", n("MatMul", x, n("Transpose", weights, perm=[1, 0])), n.vector(16))
        else:
            x = n("Gemm", x, weights, n.vector(16), transB=1)
        x = fake(n, n("Relu", x), zero=np.int8(-100))
    return n.model(x)


def with_float_bias(n):
    return n.model(fake(n, integer_layer(n, fake(n, n.input(30)), 0.031, 30, 11, float_bias=True)))


def with_bias_after_matmul(n):
    return n.model(fake(n, n("Clip", integer_layer(n, fake(n, n.input(30)), 0.031, 30, 11, matmul=True), -1.0, 2.0)))


def with_mixed_types(n):
    x = fake(n, integer_layer(n, fake(n, n.input(30)), 0.031, 30, 11, np.uint8), 0.04, np.int8(-7))
    x = fake(n, n("Identity", x), 0.05, np.uint8(131))
    return n.model(fake(n, integer_layer(n, x, 0.05, 11, 3)))


def with_integer_ports(dtype, element):
    def build(n):
        x = n("DequantizeLinear", n.input(30, dtype=element), 0.013, dtype(90))
        return n.model(n("QuantizeLinear", integer_layer(n, x, 0.013, 30, 4), 0.06, dtype(99)), dtype=element)

    return build


def with_float_function(activation):
    """Leaves a product unquantized until after its activation function."""

    def build(n):
        x = activation(n, integer_layer(n, fake(n, n.input(30)), 0.031, 30, 29, float_bias=True))
        return n.model(fake(n, x, 0.02, np.uint8(50)))

    return build


def with_scaled_tail(n):
    y = fake(n, integer_layer(n, fake(n, n("Relu", n.input(30))), 0.031, 30, 3))
    return n.model(n("Add", n("Mul", y, 1 + n.vector(3)), 100.0), y)


def with_concatenation_added(n):
    x = fake(n, n.input(6))
    both = fake(n, n("Concat", x, fake(n, integer_layer(n, x, 0.031, 6, 3)), x, axis=-1))
    return n.model(fake(n, n("Sub", both, fake(n, integer_layer(n, both, 0.031, 15, 15))), 0.0437))


BY_HAND = {
    f.__name__: f
    for f in (like_pytorch, trained_with_fake_quantization, with_float_bias, with_bias_after_matmul, with_mixed_types, with_scaled_tail, with_concatenation_added)
}
BY_HAND |= {"int8_ports": with_integer_ports(np.int8, TensorProto.INT8), "uint8_ports": with_integer_ports(np.uint8, TensorProto.UINT8)}
BY_HAND |= {
    f"unquantized_{name}": with_float_function(activation)
    for name, activation in (ACTIVATIONS | RARE_ACTIVATIONS).items()
    if name not in ("sin", "cos")
}
