"""The operators of files that are quantized already. Their weights are kept, and their activations are floats again."""

from typing import Any

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Unsupported, Value
from .graph import elementwise as apply
from .node import Node, Operator
from .operators import convolution
from .recurrent import unroll


def _along(c: Any, x: Value, axis: int) -> Array:
    """Shapes scales or zero points so that they run along an axis of x."""
    c = np.asarray(c, np.float64)
    return c.reshape([-1] + [1] * (x.ndim - 1 - axis % x.ndim)) if c.size > 1 and c.ndim == 1 else g.compact(c)


def _quantize(n: Node) -> Value:
    scale, zero = (_along(c, n.x, n.get("axis", 1)) for c in (n.constant(1), n.constant(2, 0)))
    limits = np.iinfo(n.constant(2, np.zeros((), np.uint8)).dtype)
    # Saturation stays, since a quantizer drops any Relu that it implies.
    lo, hi = (limits.min - zero) * scale, (limits.max - zero) * scale
    return g.add(g.mul(apply("Min", apply("Max", n.x, lo), hi), 1 / scale), zero)


def _dequantize(n: Node) -> Value:
    scale, zero = (_along(c, n.x, n.get("axis", 1)) for c in (n.constant(1), n.constant(2, 0)))
    return g.mul(g.sub(n.x, zero), scale)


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


def _refuse(n: Node) -> Value:
    raise Unsupported("the file is quantized statically: give it to sliceproof as it is, or prepare the float model")


OPERATORS: dict[str, Operator] = {
    **dict.fromkeys(["QGemm", "QLinearMatMul", "QLinearConv", "QLinearAdd", "QLinearMul", "QLinearConcat"], _refuse),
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
