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
    """Returns the samples of the new inputs. A column that is an input already is bound already."""
    graph, added = model.graph, {}
    taken = {*(name for node in graph.node for name in node.output), *(tensor.name for tensor in graph.initializer)}
    for name in dict.fromkeys(bound):
        if name in taken:
            raise ValueError(f"the model has a value of its own named {name!r}: rename that bound column")
        if name not in arrays:
            batch = graph.input[0].type.tensor_type.shape.dim[:1]
            graph.input.append(helper.make_tensor_value_info(name, TensorProto.STRING, [batch[0].dim_param or None if batch else None, 1]))
            added[name] = np.full((len(next(iter(arrays.values()))), 1), "", object)
    return added
