"""Preparing a transformer in norm-scaled rows (docs/guides/pretrained.md).

rules.py has a rule for each operator of the plain graph, and the other modules are the values that those work on. The samples
choose only the features' ranges and the jumps' margins, and test the result against the original.
"""

import json
from collections.abc import Callable, Mapping, Sequence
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
from . import codes, outputs, picks, rules
from .features import Features
from .program import Node, Program
from .texts import NoTransformer, Texts

_LEAST_CLASS = 16
_MAX_SMALL_INPUT = 255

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
    scaled, has_margins = _scaled(model, texts, save)
    path = save(scaled)
    say("comparing with the original")
    report = texts.compare(model, path, tolerance, has_margins)
    say("writing the exact form")
    exported.make_exact(path)
    return report


def _scaled(model: onnx.ModelProto, texts: Texts, save: Callable[[onnx.ModelProto], Path]) -> tuple[onnx.ModelProto, bool]:
    """Also says whether the file marks the results beside some jump."""
    p = Program(texts.length, texts.varies)
    tensors = {name: Tensor("Input", [], (1, p.tokens if name in texts.tokens else len(row)), name=name) for name, row in texts.requests[0].items()}
    for name, t in tensors.items():
        t.integer = name in texts.tokens or texts.types[name].kind != "f"
    typed = {name: (t, texts.types[name]) for name, t in tensors.items()}
    plain = convert(model, scope := dict(typed))
    everything = g.ancestors([*plain.results, *plain.required])
    if not texts.varies and not any(t.op == "Softmax" and t.shape[-2:] == (p.tokens, p.tokens) for t in everything):
        raise NoTransformer("it has no attention among its tokens")
    if not texts.varies and any(t.op in g.JUMPS | {"ArgMax"} and not all(map(g.is_integer, t.tensors)) for t in everything):
        raise Unsupported("it has a class or a jump, near which only a calibrated model marks its results")
    if plain.liberties:
        raise NoTransformer(plain.liberties[0])
    swept = sweep.check(model, typed, dict.fromkeys(texts.tokens, 1), range(1, p.tokens + 1)) if texts.is_open else None
    samples = {t: [request[name] for request in texts.requests] for name, t in tensors.items()}
    exact = {t: _read(p, t, name in texts.tokens, samples[t], everything) for name, t in tensors.items() if name in texts.tokens or t.integer and t.size == 1}
    features = Features(p, {t: np.stack(rows) for t, rows in samples.items() if t not in exact}, everything)
    lowering = rules.Lowering(p, exact, features, {x: name for name, (x, _) in scope.items() if isinstance(x, Tensor)}, swept)
    batch, inputs = "batch" if all(t.shape[:1] == (1,) for t in plain.results) else 1, []
    for name, t in tensors.items():
        dims: list[Any] = [batch, "length" if texts.varies and name in texts.tokens else t.size]
        inputs.append(helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(texts.types[name]), dims))

    def ending_in(ends: Mapping[str, tuple[Node, int, str]], declared: Sequence[onnx.ValueInfoProto]) -> onnx.ModelProto:
        scaled = p.model(picks.moved_back(p, p.needed(ends)), inputs, declared)
        if texts.varies:
            helper.set_model_props(scaled, {lines.KEY: json.dumps([n for n in lines.classes(p.tokens) if n >= min(_LEAST_CLASS, p.tokens)])})
        return scaled

    def measure(values: Mapping[str, tuple[Node, int]]) -> dict[str, tuple[Array, Array]]:
        ends = {f"measured/{name}": (y, exponent, "") for name, (y, exponent) in values.items()}
        declared = [helper.make_tensor_value_info(name, TensorProto.FLOAT, [batch, y.shape[0]]) for name, (y, _, _) in ends.items()]
        return texts.measure(model, save(ending_in(ends, declared)), dict(zip(values, ends, strict=True)))

    ends, declared = {}, []
    for value, t, dtype in zip(model.graph.output, plain.results, plain.types, strict=True):
        ends[value.name] = outputs.output(lowering, t)
        if dtype != (np.int64 if ends[value.name][2] == "ArgMax" else np.float32):
            raise Unsupported(f"its output {value.name!r} is {dtype}, and neither float32 nor an ArgMax")
        dims = ["batch", *t.shape[1:]] if t.shape[:1] == (1,) else list(t.shape or (1,))
        declared.append(helper.make_tensor_value_info(value.name, helper.np_dtype_to_tensor_dtype(dtype), dims))
    refusals, beside_jumps = _refusals(lowering, plain), lowering.margins.marks(measure)
    # A result has one mark, so any output can carry all its causes.
    y, exponent, then = ends[name := declared[0].name]
    for fault in [*lowering.faults, *refusals, *beside_jumps]:
        y = codes.marked(p, y, fault)
    return ending_in(ends | {name: (y, exponent, then)}, declared), any(fault.values.any() for fault in beside_jumps)


def _read(p: Program, x: Tensor, is_tokens: bool, samples: Sequence[Array], tensors: Sequence[Tensor]) -> codes.Coded:
    """Reads tokens, or a single integer, exactly."""
    greatest = _greatest(x, tensors, samples)
    node = p.node("Read", [Node(x.attributes["name"], (x.size,), 0, greatest)], (x.size,), 0, greatest, max=greatest)
    return codes.of_node(node, (1,) if is_tokens else ())


def _greatest(x: Tensor, tensors: Sequence[Tensor], samples: Sequence[Array]) -> int:
    """Is the greatest value that a request may have in an input. That is its table's last row, or 1 for a mask."""

    def is_input(t: Tensor) -> bool:
        return t is x or t.op in g.MOVES and is_input(t.source)

    rows = [len(np.asarray(t.args[1])) for t in tensors if t.op == "Embed" and is_input(t.source)]
    greatest = min(rows) - 1 if rows else 1 if max(row.max() for row in samples) <= 1 else _MAX_SMALL_INPUT
    if any(row.min() < 0 or row.max() > greatest or (row % 1).any() for row in samples):
        raise Unsupported(f"its input {x.attributes['name']!r} has other values than the integers from 0 to {greatest}")
    return max(greatest, 1)


def _refusals(lowering: rules.Lowering, plain: Plain) -> list[codes.Coded]:
    """Is true for the requests that the original would refuse, or whose integers would overflow their type there."""
    limits = {t: (1, 1) for t in plain.required} | {r.value: (np.iinfo(r.dtype).min, np.iinfo(r.dtype).max) for r in plain.ranges}
    faults = []
    for t, (least, most) in limits.items():
        if isinstance(x := lowering.value(t), np.ndarray) and ((least <= x) & (x <= most)).all():  # as that no activation is NaN
            continue
        if not isinstance(x, codes.Coded):
            raise Unsupported(f"{t.origin}: it turns an activation into integers, or requires something of one")
        faults.append(replace(x, values=1.0 * ((x.values < least) | (x.values > most))))
    return faults
