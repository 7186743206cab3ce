"""Preparing a transformer in norm-scaled rows (docs/guides/pretrained.md).

rules.py has a rule for each operator of the plain graph, and the other modules are the values that those work on. The samples
choose only the inputs' ranges, and test the result against the original.
"""

import json
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper

from .. import exported, large, lines, ports, sweep
from .. import graph as g
from ..convert import Plain, convert
from ..graph import Array, Tensor, Unsupported
from ..report import Report
from . import codes, outputs, rules
from .program import Node, Program
from .reals import Integers, Real
from .texts import NoTransformer, Texts

_LEAST_CLASS = 16
_MAX_SMALL_INPUT = 255
_HEADROOM = 4  # times the greatest sample of a feature: its range

__all__ = ["NoTransformer", "Texts", "has_attention", "prepare"]


def has_attention(model: onnx.ModelProto) -> bool:
    """Whether a model takes integers, which may be tokens, and has a softmax somewhere."""
    kinds = {value.type.tensor_type.elem_type for value in ports.declared_inputs(model)}
    nodes = [*model.graph.node, *(node for function in model.functions for node in function.node)]
    takes_tokens = bool(kinds & {TensorProto.INT64, TensorProto.INT32}) and TensorProto.STRING not in kinds
    return takes_tokens and any(node.op_type == "Softmax" or "Attention" in node.op_type for node in nodes)


def prepare(
    model: onnx.ModelProto, texts: Texts, save: Callable[[onnx.ModelProto], Path], tolerance: float, say: Callable[[str], None]
) -> Report:
    model = large.inlined(model)
    say("scaling the weights")
    path = save(_scaled(model, texts))
    say("comparing with the original")
    report = texts.compare(model, path, tolerance)
    say("writing the exact form")
    exported.make_exact(path)
    return report


def _scaled(model: onnx.ModelProto, texts: Texts) -> onnx.ModelProto:
    p = Program(texts.length, texts.varies)
    tensors = {name: Tensor("Input", [], (1, p.tokens if name in texts.tokens else len(row)), name=name) for name, row in texts.requests[0].items()}
    for name, t in tensors.items():
        t.integer = name in texts.tokens or texts.types[name].kind != "f"
    typed = {name: (t, texts.types[name]) for name, t in tensors.items()}
    plain = convert(model, dict(typed))
    everything = g.ancestors([*plain.results, *plain.required])
    if not texts.varies and not any(t.op == "Softmax" and t.shape[-2:] == (p.tokens, p.tokens) for t in everything):
        raise NoTransformer("it has no attention among its tokens")
    if not texts.varies and any(t.op in g.JUMPS | {"ArgMax"} and not all(map(g.is_integer, t.tensors)) for t in everything):
        raise Unsupported("it has a class or a jump, near which only a calibrated model marks its results")
    if plain.liberties:
        raise NoTransformer(plain.liberties[0])
    counting = sweep.check(model, typed, dict.fromkeys(texts.tokens, 1), range(1, p.tokens + 1)) if texts.is_open else None
    lowering = rules.Lowering(p, {t: _read(p, t, texts, everything) for t in tensors.values()}, counting)
    declared = []
    for value, t, dtype in zip(model.graph.output, plain.results, plain.types, strict=True):
        y, exponent, then = outputs.output(lowering, t)
        if dtype != (np.int64 if then == "ArgMax" else np.float32):
            raise Unsupported(f"its output {value.name!r} is {dtype}, and neither float32 nor an ArgMax")
        p.write(value.name, _guarded(lowering, plain, y), exponent, then)
        dims: list[Any] = ["batch", *t.shape[1:]] if t.shape[:1] == (1,) else list(t.shape or (1,))
        declared.append(helper.make_tensor_value_info(value.name, helper.np_dtype_to_tensor_dtype(dtype), dims))
    batch, inputs = "batch" if all(t.shape[:1] == (1,) for t in plain.results) else 1, []
    for name, t in tensors.items():
        dims = [batch, "length" if texts.varies and name in texts.tokens else t.size]
        inputs.append(helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(texts.types[name]), dims))
    scaled = p.model(inputs, declared)
    if texts.varies:
        helper.set_model_props(scaled, {"sliceproof.lengths": json.dumps([n for n in lines.classes(p.tokens) if n >= min(_LEAST_CLASS, p.tokens)])})
    return scaled


def _read(p: Program, x: Tensor, texts: Texts, tensors: Sequence[Tensor]) -> codes.Coded | Real:
    """Tokens and a single integer are exact. Other features get 16 bits, and these alone are calibrated."""
    name = x.attributes["name"]
    samples = [request[name] for request in texts.requests]
    if name in texts.tokens or x.integer and x.size == 1:
        greatest = _greatest(x, tensors, samples)
        return codes.of_node(Node(p.emit("Read", [name], max=greatest)[0], (x.size,), 0, greatest), (1,) if name in texts.tokens else ())
    if not np.isfinite(samples).all():
        raise Unsupported(f"its input {name!r} has missing values")
    exponents = np.ceil(np.log2(np.maximum(np.abs(samples).max(0), 2.0**-20) * _HEADROOM / 2**15))
    read = Node(p.emit("Quantize", [name], exponents=[int(e) for e in exponents])[0], (x.size,), 0, 2**16 - 1)
    centered = p.sum("az", 2**15, (1, (read, "a")), (-(2**15),))
    return Real.of(Integers(centered, 2**15 * x.size**0.5), x.shape, None).times(2.0**exponents)


def _greatest(x: Tensor, tensors: Sequence[Tensor], samples: Sequence[Array]) -> int:
    """Is the greatest value that a request may have in an input. That is its table's last row, or 1 for a mask."""

    def is_input(t: Tensor) -> bool:
        return t is x or t.op in g.MOVES and is_input(t.source)

    rows = [len(np.asarray(t.args[1])) for t in tensors if t.op == "Embed" and is_input(t.source)]
    greatest = min(rows) - 1 if rows else 1 if max(row.max() for row in samples) <= 1 else _MAX_SMALL_INPUT
    if any(row.min() < 0 or row.max() > greatest or (row % 1).any() for row in samples):
        raise Unsupported(f"its input {x.attributes['name']!r} has other values than the integers from 0 to {greatest}")
    return max(greatest, 1)


def _guarded(lowering: rules.Lowering, plain: Plain, y: Node) -> Node:
    """Marks the requests that ONNX Runtime would refuse, or whose integers would overflow their type there."""
    limits = {t: (1, 1) for t in plain.required} | {r.value: (np.iinfo(r.dtype).min, np.iinfo(r.dtype).max) for r in plain.ranges}
    for t, (least, most) in limits.items():
        if not isinstance(x := lowering.value(t), codes.Coded):
            raise Unsupported(f"{t.origin}: it turns an activation into integers")
        y = codes.marked(lowering.p, y, replace(x, values=1.0 * ((x.values < least) | (x.values > most))))
    return y
