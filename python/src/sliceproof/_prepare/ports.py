"""The model's inputs and outputs, which the prepared file keeps as they are."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import onnx
from numpy.typing import ArrayLike
from onnx import TensorProto, helper

from .. import _frames
from . import algebra
from . import graph as g
from .graph import EXACT, Array, Shape, Tensor
from .linear import is_linear
from .quantize import Inexact, Quantizer
from .report import MAX_COLUMNS
from .writer import ML, Program, Writer, integers

MAX_VALUES = 1 << 20  # of all of a request's outputs, as receipt.MaxWidth has it


def declared_inputs(model: onnx.ModelProto) -> list[onnx.ValueInfoProto]:
    constants = {t.name for t in model.graph.initializer}
    return [value for value in model.graph.input if value.name not in constants]


def check_sizes(outputs: Sequence[onnx.ValueInfoProto], sizes: Sequence[int]) -> None:
    if sum(sizes) > MAX_VALUES:
        size, name = max(zip(sizes, (value.name for value in outputs)))
        raise g.Unsupported(
            f"its output {name!r} has {size:,} values a request, and all outputs may have {MAX_VALUES:,}: "
            "end the model at fewer, such as the last position's logits or their ArgMax"
        )


def _declared(value: onnx.ValueInfoProto) -> list[int | None] | None:
    if not value.type.tensor_type.HasField("shape"):
        return None
    return [d.dim_value if d.dim_value > 0 else None for d in value.type.tensor_type.shape.dim]


def _value_info(value: onnx.ValueInfoProto, shape: Shape, batch_axis: int | None) -> onnx.ValueInfoProto:
    dims = ["batch" if axis == batch_axis else d for axis, d in enumerate(shape)]
    return helper.make_tensor_value_info(value.name, value.type.tensor_type.elem_type, dims)


@dataclass
class Input:
    value: onnx.ValueInfoProto
    tensor: Tensor
    samples: Array  # a request's tensor in each row
    batch_axis: int | None  # None if the file takes one request at a time
    fixed_batch: int  # the rows that the original file takes at once

    @property
    def declared(self) -> onnx.ValueInfoProto:
        """The input's declaration, with every dimension fixed but the batch."""
        return _value_info(self.value, self.tensor.shape, self.batch_axis)


def read_input(value: onnx.ValueInfoProto, samples: Mapping[str, ArrayLike]) -> list[Input]:
    """Returns each way in which the samples fit an input, the likeliest first."""
    if value.name not in samples:
        raise ValueError(f"samples lacks the model's input {value.name!r}: give it as {{{value.name!r}: rows}}, or as a column of that name")
    kind, rows = value.type.tensor_type.elem_type, np.asarray(samples[value.name])
    if kind == TensorProto.BFLOAT16:
        raise g.Unsupported(
            f"its input {value.name!r} has the type bfloat16, which no request can hold: export it in float32"
        )
    if kind in (TensorProto.INT16, TensorProto.UINT16, TensorProto.UINT32, TensorProto.UINT64):
        dtype = helper.tensor_dtype_to_np_dtype(kind)
        raise g.Unsupported(f"its input {value.name!r} has the type {dtype}, which no request can hold: export it in int64")
    if rows.dtype == object and kind in (TensorProto.FLOAT, TensorProto.DOUBLE):  # as a frame with pandas' missing values gives
        rows = _frames.convert(f"the samples of {value.name!r}", rows, {"datatype": "FP64"})
    rows = (rows.astype(str) if kind == TensorProto.STRING else rows).astype(helper.tensor_dtype_to_np_dtype(kind))
    ways = []
    for shape, axis, fixed_batch in _request_shapes(value, rows.shape):
        t = Tensor("Input", [], shape, name=value.name, type=kind, batch_axis=axis)
        t.strings, t.double, t.integer = kind == TensorProto.STRING, g.needs_double(rows.dtype), rows.dtype.kind in "iub"
        ways.append(Input(value, t, rows.reshape(-1, *shape), axis, fixed_batch))
    return ways


def _request_shapes(value: onnx.ValueInfoProto, given: Shape) -> list[tuple[Shape, int | None, int]]:
    """Matches the samples' shape to the declared one. Each match is a request's shape, its batch axis, and the fixed batch."""
    dims, row = _declared(value), given[1:]
    dims = [None] * len(given) if dims is None else dims

    def fits(shape: Shape) -> bool:
        return bool(given) and len(shape) == len(dims) and all(d in (None, n) for d, n in zip(dims, shape))

    # A row is a request's tensor, perhaps without its batch axis. A column of single values may lack its last axis too.
    choices = [(row[:axis] + (1,) + row[axis:], axis) for axis in range(len(row) + 1)] + [(row, 0), ((1, 1) + row, 0)]
    named = [axis for axis, d in enumerate(value.type.tensor_type.shape.dim) if "batch" in d.dim_param.lower()]
    fitting = [(shape, axis) for shape, axis in choices if fits(shape)]
    if fitting := [choice for choice in fitting if choice[1] in named] or fitting:
        first_axes = {shape: min(axis for other, axis in fitting if other == shape) for shape, _ in fitting}
        return [(shape, axis if dims and dims[axis] is None and shape[axis] == 1 else None, 1) for shape, axis in first_axes.items()]
    if dims and dims[0] and fits((dims[0], *row)):
        return [((1, *row), 0, dims[0])]
    raise ValueError(f"the samples of {value.name!r} have the shape {given}, but the model takes {dims}")


def numeric(result: Tensor) -> Tensor:
    """Returns the tensor that an output is made of, before any names are given to classes."""
    core = unshaped(result)
    return core.source if core.op == "ZipMap" or _is_label(core) else result


def unshaped(t: Tensor) -> Tensor:
    return t.source if t.op == "Reshape" else t


def _is_label(t: Tensor) -> bool:
    return (
        t.op == "Embed"
        and t.args[1].ndim == 1
        and unshaped(t.source).op == "ArgMax"
        and not np.asarray(t.args[1]).dtype.kind == "f"
    )


def column_sizes(value: onnx.ValueInfoProto, t: Tensor, inputs: Sequence[Input]) -> Array | None:
    """Returns a round size for each column of an output, if they differ too much to share a scale, and need not."""
    if value.type.tensor_type.elem_type not in (TensorProto.FLOAT, TensorProto.DOUBLE) or t.size == 1 or not _is_scalable(t):
        return None
    rows = max(8, min(2000, 2**25 // sum(x.size for x in g.ancestors([t]))))
    (y,) = Program([t], [x.tensor for x in inputs]).run({x.tensor: x.samples[:rows] for x in inputs})
    largest = np.abs(np.where(np.isfinite(y), y, 0)).max(0).astype(np.float64)
    if largest.max() <= 16 * largest[largest > 0].min(initial=np.inf):
        return None
    return np.asarray(2 ** np.ceil(np.log2(np.where(largest > 0, largest, largest.max()).clip(2.0**-60, 2.0**60))))


def _is_scalable(t: Tensor) -> bool:
    """Whether a gain for each column of t reaches some weights before t's columns have shared a scale."""
    if t.size > MAX_COLUMNS or t.size not in t.shape:
        return False
    if t.op == "Reshape" or t.op == "Max" and len(t.tensors) == 1 and not np.asarray(t.args[1]).any():
        return _is_scalable(t.source)
    return not t.integer and (t.op == "Concat" or is_linear(t))


def scaled(t: Tensor, gains: Array) -> Tensor:
    """Multiplies t by positive gains of its own shape, as early as it can."""
    if not _is_scalable(t) or is_linear(t):
        y = algebra.mul(t, gains)
    elif t.op == "Max":
        y = algebra.elementwise("Max", scaled(t.source, gains), 0)
    elif t.op == "Concat":
        axis = t.attributes["axis"]
        shares = np.split(gains, np.cumsum([part.shape[axis] for part in t.args]), axis)
        y = algebra.concat([scaled(x, gain) if isinstance(x, Tensor) else x * gain for x, gain in zip(t.args, shares)], axis)
    else:
        y = algebra.reshape(scaled(t.source, gains.reshape(t.source.shape)), t.shape)
    assert isinstance(y, Tensor)
    return y


def write_output(
    q: Quantizer, value: onnx.ValueInfoProto, result: Tensor, batch_axis: int | None, sizes: Array | None
) -> onnx.ValueInfoProto:
    """Writes the nodes of a quantized output, and returns its declaration. The card multiplies the result by any sizes."""
    w, core, kind = q.writer, unshaped(result), value.type.tensor_type.elem_type
    exact = has_integers(value) and result in q.exact
    if core.op == "ZipMap":
        name = _ending(q, core.source)
    elif _is_label(core):
        name = write_labels(w, value, core, q.argmax(unshaped(core.source)))
    elif core.op == "ArgMax" and kind not in (TensorProto.INT8, TensorProto.UINT8):
        name = q.argmax(core)
    elif kind in (TensorProto.INT8, TensorProto.UINT8):
        codes = q.codes(result, 1 << 16)
        if exact and not q.is_exact(result, codes):
            raise _inexact(value)
        name = w.node("QuantizeLinear", q.values(codes), np.ones((), np.float32), np.zeros((), helper.tensor_dtype_to_np_dtype(kind)))
    else:
        name = _integers(q, value, result) if exact else _ending(q, result)
    if sizes is not None:
        name = w.node("Mul", name, sizes.astype(np.float32))
    return declare(w, value, result, name, batch_axis)


def write_labels(w: Writer, value: onnx.ValueInfoProto, table: Tensor, places: str) -> str:
    """Has the card name the classes that an Embed gives, from their places in its table."""
    labels = np.asarray(table.args[1])
    labels = labels.astype(str).astype(object) if value.type.tensor_type.elem_type == TensorProto.STRING else labels.astype(np.int64)
    return w.node("ArrayFeatureExtractor", labels, places, domain=ML)


def declare(w: Writer, value: onnx.ValueInfoProto, result: Tensor, name: str, batch_axis: int | None) -> onnx.ValueInfoProto:
    """Gives the values of a result the name, the shape and the type of an output, and returns its declaration."""
    if (core := unshaped(result)).op == "ZipMap":
        w.node("ZipMap", w.node("Reshape", name, integers(-1, core.shape[-1])), domain=ML, **core.attributes)
    else:
        if batch_axis:
            perm = [batch_axis + 1, *range(1, batch_axis + 1), 0, *range(batch_axis + 2, result.ndim + 1)]
            name = w.node("Transpose", w.reshape(name, result.shape), perm=perm)
        name = w.node("Reshape", name, integers(*(-1 if axis == batch_axis else d for axis, d in enumerate(result.shape))))
        w.node("Cast", name, to=value.type.tensor_type.elem_type)
    w.nodes[-1].output[0] = value.name
    return value if core.op == "ZipMap" else _value_info(value, result.shape, batch_axis)


def has_integers(value: onnx.ValueInfoProto) -> bool:
    kind = value.type.tensor_type.elem_type
    return bool(kind) and helper.tensor_dtype_to_np_dtype(kind).kind in "iub"


def _inexact(value: onnx.ValueInfoProto) -> Inexact:
    return Inexact(f"its output {value.name!r} has integers that can't be computed exactly, or come from some that are too wide: make it a float")


def _integers(q: Quantizer, value: onnx.ValueInfoProto, t: Tensor) -> str:
    """Writes an output of integers. It may be a class or an id, which is of no use if it is only nearly right."""
    if q.fits(t):
        if q.is_exact(t, codes := q.codes(t, 1 << 16)):
            return codes.name
    elif t.integer and _is_clipped_sum(t) and max(map(abs, q.range(t, 1 << 16))) < EXACT:
        if (name := q.unrounded(t)) and name not in q.writer.inexact:
            return name
    raise _inexact(value)


def _is_clipped_sum(t: Tensor) -> bool:
    if t.op in ("Max", "Min", "Reshape", "Transpose", "Take"):
        return _is_clipped_sum(t.source)
    return is_linear(t) and is_linear(algebra.affine(t)[0])


def _ending(q: Quantizer, t: Tensor) -> str:
    """Leaves a last sum, Softmax or Sigmoid unrounded, for the verifier. Small values then stay apart."""
    if name := q.unrounded(t):
        return name
    if t.op in ("Reshape", "Transpose", "Take") and _ends_in_card(t):
        return q.writer.write(t, _ending(q, t.source))
    return q.writer.write(t, q.values(q.output(t.source))) if _ends_in_card(t) else q.values(q.output(t))


def _ends_in_card(t: Tensor) -> bool:
    if t.op in ("Reshape", "Transpose", "Take"):
        return t.size <= 1024 and _ends_in_card(t.source)
    return t.op in ("Softmax", "Sigmoid") and len(t.args) == 1 and t.size <= 1 << 16


def as_array(output: Any, result: Tensor | None = None) -> Array:
    """Converts an output of ONNX Runtime to an array. A ZipMap gives its values, in the order of its node's labels if that is given."""
    if not isinstance(output, list):
        return np.asarray(output)
    labels = [label for each in result.attributes.values() for label in each] if result and result.op == "ZipMap" else []
    return np.array([[row[label] for label in labels or row] for row in output], np.float32)


def batch_axes(session: Any, inputs: Sequence[Input], results: Sequence[Tensor]) -> list[int | None]:
    """Finds each output's batch axis. If the model takes only one request at a time, its inputs lose theirs."""
    axes: list[int | None] = [0 if t.shape[:1] == (1,) else None for t in results]
    if session and all(x.batch_axis is not None for x in inputs):
        try:
            outputs = session.run(
                None, {x.value.name: np.concatenate([x.samples[0]] * 2, x.batch_axis) for x in inputs}
            )
            axes = [doubled(as_array(y).shape, t.shape) for y, t in zip(outputs, results)]
        except Exception:  # the batch dimension is declared open, but the model can't take another size
            axes = [None]
    if None in axes or any(x.batch_axis is None for x in inputs):
        for x in inputs:
            x.batch_axis = None
        return [None] * len(results)
    return axes


def doubled(two: Shape, one: Shape) -> int | None:
    return next((axis for axis, d in enumerate(one) if d == 1 and two == one[:axis] + (2,) + one[axis + 1 :]), None)
