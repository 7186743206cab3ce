"""The operators of files that are quantized already. Their weights are kept, and their activations are floats again."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from onnx import TensorProto, helper

from . import graph as g
from . import operators
from .graph import Array, Tensor, Unsupported, Value
from .graph import elementwise as apply
from .node import Node, Operator
from .operators import convolution
from .recurrent import unroll

_MAX_SCALE = 1e6  # no activation is that coarse, but one that a mask has stretched often is

_CODES = np.dtype(np.float32, metadata={"codes": True})  # the type of a file's codes, which are floats here and are not rounded


def is_codes(dtype: np.dtype[Any]) -> bool:
    return "codes" in (dtype.metadata or {})


def result_type(n: Node, output: int) -> np.dtype[Any]:
    if n.op == "DequantizeLinear" and n.get("output_dtype"):
        return np.dtype(helper.tensor_dtype_to_np_dtype(n.get("output_dtype")))
    gives_codes = n.op.startswith("QLinear") or n.op.endswith(("QuantizeLinear", "Integer")) or n.op == "QGemm" and n.input(7) is not None
    return _CODES if gives_codes and output == 0 else np.dtype(np.float32)


def _along(c: Any, x: Value, axis: int) -> Array:
    """Shapes scales or zero points so that they run along an axis of x."""
    c = np.asarray(c, np.float64)
    return c.reshape([-1] + [1] * (x.ndim - 1 - axis % x.ndim)) if c.size > 1 and c.ndim == 1 else g.compact(c)


def _quantize(n: Node) -> Value:
    zero = np.zeros((), helper.tensor_dtype_to_np_dtype(n.get("output_dtype") or TensorProto.UINT8))
    return _codes(n.x, n.constant(1), n.constant(2, zero), _axis(n))


def _axis(n: Node) -> int:
    if n.get("block_size"):
        raise Unsupported("it has a scale for each block of an activation")
    return int(n.get("axis", 1))


def _codes(x: Value, scale: Array, zero: Array, axis: int = 1) -> Value:
    if not np.all(scale < _MAX_SCALE):
        raise Unsupported("its scale shows that an attention mask ruined the calibration: prepare the float model")
    limits = np.iinfo(zero.dtype)
    scale, zero = _along(scale, x, axis), _along(zero, x, axis)
    # Saturation stays, since a quantizer drops any Relu that it implies.
    lo, hi = (limits.min - zero) * scale, (limits.max - zero) * scale
    return g.add(g.mul(apply("Min", apply("Max", x, lo), hi), 1 / scale), zero)


def _dequantize(n: Node) -> Value:
    return _values(n, 0, _axis(n))


def _values(n: Node, i: int, axis: int = 1) -> Value:
    """Dequantizes the i-th input, which its scale and its zero point follow."""
    x = n.inputs[i]
    return g.mul(g.sub(x, _along(n.constant(i + 2, 0), x, axis)), _along(n.constant(i + 1), x, axis))


def _in_floats(n: Node, op: str, inputs: Sequence[Value], output: int) -> Value:
    """Applies the float operator behind a QLinear one, and quantizes by the scale and zero point at an input."""
    if n.get("channels_last"):
        raise Unsupported("its channels come last, as in a file that ONNX Runtime has optimized")
    proto = helper.make_node(op, [""] * len(inputs), ["y"])
    proto.attribute.extend(a for a in n.proto.attribute if a.name in n.attributes.keys() - {"channels_last", "opset"})
    plain = Node(proto, [(x, np.dtype(np.float32)) for x in inputs], n.runtime)
    y: Value = operators.OPERATORS[op](plain)
    if n.input(output) is None:
        return y
    return _codes(y, n.constant(output), n.constant(output + 1, np.zeros((), np.uint8)))


def _qlinear(n: Node) -> Value:
    operands = range(0, len(n.inputs) - 2, 3)
    axis = -1  # of a MatMul's weights
    return _in_floats(n, n.op.removeprefix("QLinear"), [_values(n, i, axis) for i in operands], 3 * len(operands))


def _qlinear_concat(n: Node) -> Value:
    return _in_floats(n, "Concat", [_values(n, i) for i in range(2, len(n.inputs), 3)], 0)


def _qlinear_conv(n: Node) -> Value:
    weights = _values(n, 3, 0)
    bias = n.constant(8, np.zeros(len(n.constant(3)))) * n.constant(1) * n.constant(4)
    return _in_floats(n, "Conv", [_values(n, 0), weights, bias], 6)


def _qgemm(n: Node) -> Value:
    bias = n.constant(6, 0) * n.constant(1) * n.constant(4) * n.get("alpha", 1)
    return _in_floats(n, "Gemm", [_values(n, 0), _values(n, 3, 0 if n.get("transB") else 1), np.asarray(bias)], 7)


def _matmul_integer(n: Node) -> Value:
    return g.matmul(g.sub(n.x, n.input(2, 0)), g.sub(n.inputs[1], n.input(3, 0)))


def _conv_integer(n: Node) -> Value:
    weights = n.constant(1)
    return convolution(n, g.sub(n.x, n.input(2, 0)), weights - _along(n.constant(3, 0), weights, 0), None)


def _dynamic_matmul(n: Node) -> Value:
    return g.add(g.mul(g.matmul(n.x, g.sub(n.constant(1), n.constant(3, 0))), n.constant(2)), n.input(4, 0))


def _matmul_to_float(n: Node) -> Value:
    product = g.matmul(g.sub(n.x, n.input(4, 0)), g.sub(n.inputs[1], n.input(5, 0)))
    return g.add(g.mul(product, g.mul(n.inputs[2], n.inputs[3])), n.input(6, 0))


def _matmul_n_bits(n: Node) -> Value:
    """Unpacks the weights by multiplying them by the identity."""
    k = n.x.shape[-1]
    (rows,) = n.evaluate(np.eye(k + 1, k, dtype=n.types[0]))
    return g.add(g.matmul(n.x, rows[:k] - rows[k]), rows[k])


def _dynamic_lstm(n: Node) -> tuple[Value, ...]:
    def weights(i: int, scale: int) -> Array:
        codes = n.constant(i).astype(np.float64).transpose(0, 2, 1)
        return np.asarray(
            (codes - n.constant(scale + 1).reshape(len(codes), -1, 1)) * n.constant(scale).reshape(len(codes), -1, 1)
        )

    return unroll(n, "LSTM", weights(1, 8), weights(2, 10))


def _dynamic_quantize(n: Node) -> tuple[Value, Value, Value]:
    x = n.x if isinstance(n.x, Tensor) else np.asarray(n.x, np.float64)
    return x, np.ones((), np.float32), np.zeros((), np.float32)


OPERATORS: dict[str, Operator] = {
    **{"QLinear" + op: _qlinear for op in "MatMul Add Mul Sigmoid LeakyRelu Softmax AveragePool GlobalAveragePool".split()},
    "QLinearConcat": _qlinear_concat,
    "QLinearConv": _qlinear_conv,
    "QGemm": _qgemm,
    "QuantizeLinear": _quantize,
    "DequantizeLinear": _dequantize,
    "DynamicQuantizeLinear": _dynamic_quantize,
    "MatMulInteger": _matmul_integer,
    "ConvInteger": _conv_integer,
    "DynamicQuantizeMatMul": _dynamic_matmul,
    "MatMulIntegerToFloat": _matmul_to_float,
    "MatMulNBits": _matmul_n_bits,
    "DynamicQuantizeLSTM": _dynamic_lstm,
}
# These round an activation, and the plain graph doesn't. The others have only quantized weights.
ROUNDING = OPERATORS.keys() - {"DequantizeLinear", "MatMulNBits"} | {"QAttention"}
