"""The model's inputs and outputs, which the prepared file keeps as they are."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper

from . import graph as g
from .graph import Array, Shape, Tensor, Value
from .quantize import Quantizer
from .writer import ML, integers


def _declared(value: onnx.ValueInfoProto) -> list[int | None] | None:
    if not value.type.tensor_type.HasField("shape"):
        return None
    return [d.dim_value if d.dim_value > 0 else None for d in value.type.tensor_type.shape.dim]


def _value_info(value: onnx.ValueInfoProto, shape: Shape, batch_axis: int | None) -> onnx.ValueInfoProto:
    dims = ["batch" if axis == batch_axis else d for axis, d in enumerate(shape)]
    return helper.make_tensor_value_info(value.name, value.type.tensor_type.elem_type, dims)


@dataclass
class Input:
    declared: onnx.ValueInfoProto  # with every dimension but the batch fixed
    tensor: Tensor
    samples: Array  # a request's tensor in each row
    batch_axis: int | None  # None if the file takes one request at a time


def read_input(value: onnx.ValueInfoProto, samples: Mapping[str, ArrayLike]) -> Input:
    if value.name not in samples:
        raise ValueError(f"samples lacks the model's input {value.name!r}")
    kind = value.type.tensor_type.elem_type
    rows = np.asarray(samples[value.name])
    rows = (
        rows.astype(str).astype(object)
        if kind == TensorProto.STRING
        else rows.astype(helper.tensor_dtype_to_np_dtype(kind))
    )
    dims = _declared(value)
    dims = [None] * rows.ndim if dims is None else dims
    row = rows.shape[1:]
    # A row is a request's tensor, perhaps without its batch axis. A column of single values may lack its last axis too.
    choices = [(row[:axis] + (1,) + row[axis:], axis) for axis in range(len(row) + 1)] + [(row, 0), ((1, 1) + row, 0)]
    named = [axis for axis, d in enumerate(value.type.tensor_type.shape.dim) if "batch" in d.dim_param.lower()]
    for shape, axis in sorted(choices, key=lambda choice: choice[1] not in named):
        if rows.ndim and len(shape) == len(dims) and all(d in (None, n) for d, n in zip(dims, shape)):
            is_open = bool(dims) and dims[axis] is None and shape[axis] == 1
            t = Tensor("Input", [], shape, name=value.name, type=kind, batch_axis=axis * is_open)
            t.strings = kind == TensorProto.STRING
            t.raw, t.integer = (
                True,
                rows.dtype.kind in "iub" or rows.dtype.kind == "f" and bool(np.isin(rows, (0, 1)).all()),
            )
            return Input(
                _value_info(value, shape, axis if is_open else None),
                t,
                rows.reshape(-1, *shape),
                axis if is_open else None,
            )
    raise ValueError(
        f"the samples of {value.name!r} have the shape {rows.shape}, but the model takes {dims}: give a row for each request, "
        "and export the model with a batch of one, or an open one"
    )


def numeric(result: Value) -> Tensor:
    """Returns the tensor that an output is made of, before any names are given to classes."""
    if not isinstance(result, Tensor):
        raise g.Unsupported("an output doesn't depend on the inputs: remove it from the graph")
    core = _unshaped(result)
    return core.source if core.op == "ZipMap" or _is_label(core) else result


def _unshaped(t: Tensor) -> Tensor:
    return t.source if t.op == "Reshape" else t


def _is_label(t: Tensor) -> bool:
    return (
        t.op == "Embed"
        and t.args[1].ndim == 1
        and _unshaped(t.source).op == "ArgMax"
        and not np.asarray(t.args[1]).dtype.kind == "f"
    )


def write_output(
    q: Quantizer, value: onnx.ValueInfoProto, result: Tensor, batch_axis: int | None
) -> onnx.ValueInfoProto:
    """Writes the nodes of an output, and returns its declaration."""
    w, core, kind = q.writer, _unshaped(result), value.type.tensor_type.elem_type
    if core.op == "ZipMap":
        name = w.node(
            "ZipMap",
            w.node("Reshape", _ending(q, core.source), integers(-1, core.shape[-1])),
            domain=ML,
            **core.attributes,
        )
    else:
        if _is_label(core):
            labels = np.asarray(core.args[1]).astype(str if kind == TensorProto.STRING else np.int64)
            name = w.node(
                "ArrayFeatureExtractor",
                labels.astype(object) if kind == TensorProto.STRING else labels,
                q.argmax(_unshaped(core.source)),
                domain=ML,
            )
        elif core.op == "ArgMax":
            name = q.argmax(core)
        elif helper.tensor_dtype_to_np_dtype(kind).kind in "iub":
            name = q.codes(result, 1 << 16).name if result.integer else _ending(q, result)
        else:
            name = _ending(q, result)
        if batch_axis:
            name = w.node(
                "Transpose",
                w.reshape(name, result.shape),
                perm=[batch_axis + 1, *range(1, batch_axis + 1), 0, *range(batch_axis + 2, result.ndim + 1)],
            )
        name = w.node(
            "Reshape", name, integers(*(-1 if axis == batch_axis else d for axis, d in enumerate(result.shape)))
        )
        name = w.node("Cast", name, to=kind)
    w.nodes[-1].output[0] = value.name
    return value if core.op == "ZipMap" else _value_info(value, result.shape, batch_axis)


def _ending(q: Quantizer, t: Tensor) -> str:
    """Leaves a last Softmax or Sigmoid unrounded, for the verifier to compute. Small probabilities then stay apart."""
    if t.op in ("Reshape", "Transpose", "Take") and _ends_in_card(t):
        return q.writer.write(t, _ending(q, t.source))
    return q.writer.write(t, q.values(q.output(t.source))) if _ends_in_card(t) else q.values(q.output(t))


def _ends_in_card(t: Tensor) -> bool:
    if t.op in ("Reshape", "Transpose", "Take"):
        return t.size <= 1024 and _ends_in_card(t.source)
    return t.op in ("Softmax", "Sigmoid") and len(t.args) == 1 and t.size <= 1 << 16


def as_array(output: Any) -> Array:
    """Takes an output of ONNX Runtime. A ZipMap's is its values."""
    return (
        np.array([list(row.values()) for row in output], np.float32) if isinstance(output, list) else np.asarray(output)
    )


def batch_axes(session: Any, inputs: Sequence[Input], results: Sequence[Tensor]) -> list[int | None] | None:
    """Finds each output's batch axis, or returns None if the model takes one request at a time."""
    if any(x.batch_axis is None for x in inputs):
        return None
    try:
        outputs = session.run(None, {x.declared.name: np.concatenate([x.samples[0]] * 2, x.batch_axis) for x in inputs})
    except Exception:  # the batch is open only in name
        return None
    axes: list[int | None] = []
    for y, t in zip(map(as_array, outputs), results):
        doubled = [axis for axis, (two, one) in enumerate(zip(y.shape, t.shape)) if (two, one) == (2, 1)]
        if y.ndim != t.ndim or y.size != 2 * t.size or not doubled:
            return None
        axes.append(doubled[0])
    return axes


def to_tensors(feeds: Mapping[str, Array]) -> list[dict[str, Any]]:
    """Returns the tensors of a request file."""
    tensors = []
    for name, x in feeds.items():
        datatype = "BYTES" if x.dtype == object else x.dtype.name.upper().replace("FLOAT", "FP")
        data = [None if v != v else v for v in x.ravel().tolist()]  # a missing float is null
        tensors.append({"name": name, "shape": x.shape or [1], "datatype": datatype, "data": data})
    return tensors
