"""Giving a model inputs that it doesn't read, so that each receipt is tied to those columns too."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import onnx
from onnx import TensorProto, helper

from .._objects import as_table
from .graph import Array


def without(samples: Any, bound: Sequence[str]) -> Any:
    """Returns a frame's other columns."""
    table = as_table(samples) if bound else None
    return samples if table is None else table[[label for label in table.columns if label not in bound]]


def add_inputs(model: onnx.ModelProto, arrays: Mapping[str, Any], bound: Sequence[str]) -> dict[str, Array]:
    """Returns the samples of the new inputs. A column that is an input already is bound as it is, unless that would round it."""
    graph, added = model.graph, {}
    taken = {*(name for node in graph.node for name in node.output), *(tensor.name for tensor in graph.initializer)}
    for name in dict.fromkeys(bound):
        if name in taken:
            raise ValueError(f"the model has a value of its own named {name!r}: rename that bound column")
        if name not in arrays:
            batch = graph.input[0].type.tensor_type.shape.dim[:1]
            graph.input.append(helper.make_tensor_value_info(name, TensorProto.STRING, [batch[0].dim_param or None if batch else None, 1]))
            added[name] = np.full((len(next(iter(arrays.values()))), 1), "", object)
        else:
            _widen(model, name, np.asarray(arrays[name]))
    return added


def _widen(model: onnx.ModelProto, name: str, samples: Array) -> None:
    """Makes an input of float32 one of doubles, which the model rounds itself. Otherwise a receipt would be tied to only seven digits of a number."""
    kind = next(value.type.tensor_type for value in model.graph.input if value.name == name)
    if kind.elem_type in (TensorProto.FLOAT, TensorProto.DOUBLE) and samples.dtype.kind in "fiu" and (np.abs(samples) >= 2**53).any():
        raise ValueError(f"the bound column {name!r} has numbers that a double can't tell apart: bind a copy of the column that the model doesn't read")
    if kind.elem_type == TensorProto.FLOAT:
        kind.elem_type, rounded = TensorProto.DOUBLE, f"sliceproof/bound/{name}"
        for node in model.graph.node:
            node.input[:] = [rounded if x == name else x for x in node.input]
        model.graph.node.insert(0, helper.make_node("Cast", [name], [rounded], to=TensorProto.FLOAT))
