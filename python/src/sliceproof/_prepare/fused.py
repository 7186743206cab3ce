"""Attention as one operator, and the other fusions that ONNX Runtime's optimizers write."""

from typing import Any

import numpy as np

from . import graph as g
from . import operators
from .graph import Unsupported, Value
from .graph import elementwise as apply
from .node import Node, Operator


def _heads(x: Value, heads: int) -> Value:
    """Takes [batch, tokens, heads * width] to [batch, heads, tokens, width]."""
    return x if x.ndim == 4 else g.transpose(g.reshape(x, (*x.shape[:2], heads, -1)), (0, 2, 1, 3))


def _merged(x: Value) -> Value:
    return g.reshape(g.transpose(x, (0, 2, 1, 3)), (x.shape[0], x.shape[2], -1))


def _hide(scores: Value, kept: Value) -> Value:
    return g.where(kept, scores, -np.inf)


def _scores(q: Value, k: Value, scale: float | None) -> Value:
    return g.mul(g.matmul(q, g.move_axis(k, -1, -2)), scale or q.shape[-1] ** -0.5)


def _refuse(n: Node, first_input: int, *attributes: str) -> None:
    if any(x is not None for x in n.inputs[first_input:]) or any(n.get(name) for name in attributes):
        raise Unsupported("it has a cache, a window or rotary embeddings: export attention as separate operators")


def _attention(n: Node) -> Value:
    if n.proto.domain:
        return _projected(n, g.add(g.matmul(n.x, n.inputs[1]), n.input(2, 0)), n.input(3), n.input(5, 0), 6)
    _refuse(n, 4)
    q, k, v = _heads(n.x, n.get("q_num_heads")), *(_heads(x, n.get("kv_num_heads")) for x in n.inputs[1:3])
    k, v = (g.take(x, np.arange(q.shape[1]) * x.shape[1] // q.shape[1], 1) for x in (k, v))
    scores, mask = _scores(q, k, n.get("scale")), n.input(3)
    if n.get("softcap"):
        scores = g.mul(apply("Tanh", g.mul(scores, 1 / n.get("softcap"))), n.get("softcap"))
    kept: Value = np.ones(scores.shape[-1])
    if mask is not None and n.types[3] == bool:
        scores, kept = _hide(scores, mask), mask
    elif mask is not None:
        lowest = np.finfo(np.float32).min  # It hides a place as infinity does, and is the only float that the sum overflows.
        hidden = apply("IsInf", g.add(mask, -1.5e31), signs=[-1]) if isinstance(mask, g.Tensor) else mask <= lowest
        scores, kept = g.add(scores, mask), g.sub(1, hidden)
    if n.get("is_causal"):
        scores, kept = _hide(scores, np.tri(*scores.shape[-2:])), g.mul(kept, np.tri(*scores.shape[-2:]))
    # A row that is hidden entirely has no weights.
    y = g.matmul(g.where(g.reduce("ReduceMax", g.with_rank(kept, scores.ndim), [-1]), g.along("Softmax", scores, -1), 0), v)
    return y if n.x.ndim == 4 else _merged(y)


def _quantized_attention(n: Node) -> Value:
    product = g.matmul(g.sub(n.x, n.input(6, 0)), g.sub(n.inputs[1], n.input(7, 0)))
    return _projected(n, g.add(g.mul(product, g.mul(n.inputs[3], n.inputs[4])), n.inputs[2]), n.input(5), 0, 8)


def _projected(n: Node, qkv: Value, mask: Value | None, bias: Any, inputs: int) -> Value:
    """Builds ONNX Runtime's Attention, from its first product on."""
    _refuse(n, inputs, "do_rotary", "qkv_hidden_sizes")
    if n.op == "Attention" and n.input(4) is not None:
        _refuse(n, 4)
    q, k, v = (g.take(qkv, part, -1) for part in np.split(np.arange(qkv.shape[-1]), 3))
    return _attend(n, q, k, v, mask, bias)


def _multi_head_attention(n: Node) -> Value:
    _refuse(n, 6)
    if n.input(2) is None or any(x.ndim != 3 for x in n.inputs[:3]):
        raise Unsupported("its inputs are packed")
    biases: Any = [0] * 3 if n.input(3) is None else np.split(n.constant(3), [n.x.shape[-1], 2 * n.x.shape[-1]])
    q, k, v = (g.add(x, bias) for x, bias in zip(n.inputs, biases))
    return _attend(n, q, k, v, n.input(4), n.input(5, 0))


def _attend(n: Node, q: Value, k: Value, v: Value, mask: Value | None, bias: Any) -> Value:
    q, k, v = (_heads(x, n.get("num_heads")) for x in (q, k, v))
    scores = g.add(_scores(q, k, n.get("scale")), bias)
    if mask is not None:
        if mask.ndim == 1:  # each text's length
            mask = apply("Less", np.arange(k.shape[2]), g.reshape(mask, (q.shape[0], 1)))
        # ONNX Runtime adds a constant to a hidden score, and does not replace it.
        hidden = apply("Less", g.reshape(mask, (q.shape[0], 1, -1, k.shape[2])), 1)
        scores = g.add(scores, g.mul(hidden, n.get("mask_filter_value", -10000.0)))
    if n.get("unidirectional"):
        scores = _hide(scores, np.tri(*scores.shape[-2:]))
    return _merged(g.matmul(g.along("Softmax", scores, -1), v))


def _embed_layer_normalization(n: Node) -> tuple[Value, ...]:
    x = g.add(g.gather(n.inputs[2], n.not_negative(n.x)), g.gather(n.inputs[3], n.not_negative(n.input(8, np.arange(n.x.shape[1])))))
    if n.input(1) is not None:
        x = g.add(x, g.gather(n.inputs[4], n.not_negative(n.inputs[1])))
    y = g.add(g.mul(g.normalize(x, [-1], n.get("epsilon", 1e-12), centered=True), n.inputs[5]), n.inputs[6])
    return y, g.reshape(g.reduce("ReduceSum", n.input(7, np.zeros(n.x.shape)), [1]), [-1]), x


def _skip_layer_normalization(n: Node) -> tuple[Any, ...]:
    centered = n.op == "SkipLayerNormalization"
    x = g.add(g.add(n.x, n.input(3 + centered, 0)), n.inputs[1])
    y = g.mul(g.normalize(x, [-1], n.get("epsilon", 1e-12), centered), n.inputs[2])
    return g.add(y, n.input(3, 0) if centered else 0), None, None, x


def _activated(n: Node, y: Value) -> Value:
    """Applies the activation of a FusedGemm or a FusedConv."""
    name = n.get("activation")
    given = n.get("activation_params") or [n.get(f"activation_{key}") for key in ("alpha", "beta", "gamma")]
    if name in ("Relu", "Clip"):
        return apply("Min", apply("Max", y, given[0]), given[1]) if name == "Clip" else apply("Max", y, 0)
    attributes = {key: value for key, value in zip(("alpha", "beta", "gamma"), given) if value is not None}
    return apply(name, y, **attributes) if name else y


def _fused_matmul(n: Node) -> Value:
    if n.get("transBatchA") or n.get("transBatchB"):
        raise Unsupported("it transposes its batch")
    return operators.gemm(n)


OPERATORS: dict[str, Operator] = {
    "Attention": _attention,
    "QAttention": _quantized_attention,
    "MultiHeadAttention": _multi_head_attention,
    "EmbedLayerNormalization": _embed_layer_normalization,
    "SkipLayerNormalization": _skip_layer_normalization,
    "SkipSimplifiedLayerNormalization": _skip_layer_normalization,
    "FusedMatMul": _fused_matmul,
    "FusedGemm": lambda n: _activated(n, operators.gemm(n)),
    "FusedConv": lambda n: _activated(
        n, g.add(operators.convolution(n, n.x, n.constant(1), n.input(2)), n.input(3, 0))
    ),
    "FastGelu": lambda n: apply("Gelu", g.add(n.x, n.input(1, 0)), approximate="tanh"),
    "BiasGelu": lambda n: apply("Gelu", g.add(*n.inputs)),
    "QuickGelu": lambda n: g.mul(n.x, apply("Sigmoid", g.mul(n.x, n.get("alpha", 1.702)))),
}
