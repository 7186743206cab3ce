"""x[condition][-1], as a classifier that reads its last end token has it.

The number of selected rows depends on the request, and the plain graph has no such shapes. So the selection stays pending, from
its NonZero up to the Gather that takes its first or its last row.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from . import graph as g
from .graph import Shape, Unsupported, Value
from .node import Node

_ONLY_ENDS = "it reads what a NonZero selects, whose size depends on the request: only the first or the last such row can be taken"


@dataclass(frozen=True)
class Selection:
    """The places where a condition holds, or the rows of some data there."""

    condition: Value
    shape: Shape  # with -1 for the number of places
    data: Value | None = None


def is_involved(n: Node) -> bool:
    return any(isinstance(x, Selection) for x in n.inputs) or n.op == "NonZero" and isinstance(n.x, g.Tensor)


def follow(n: Node) -> Selection | Value:
    x, last = n.x, n.inputs[-1]
    match n.op:
        case "NonZero":
            return Selection(g.sub(1, g.elementwise("Equal", x, 0)), (x.ndim, -1))
        case "Transpose" if x.data is None and n.get("perm", [1, 0]) == [1, 0]:
            return Selection(x.condition, x.shape[::-1])
        case "GatherND" if not isinstance(x, Selection) and last.data is None and last.shape[0] == -1 and not n.get("batch_dims", 0):
            if x.shape[: last.condition.ndim] == last.condition.shape:
                return Selection(last.condition, (-1, *x.shape[last.condition.ndim :]), x)
        case "Reshape" if isinstance(x, Selection) and x.data is not None and isinstance(last, np.ndarray) and last.all() and -1 in last:
            shape = tuple(last.tolist())
            if set(shape[: shape.index(-1)]) <= {1} and math.prod(shape) == math.prod(x.shape):
                return replace(x, shape=shape)
        case "Gather" if isinstance(x, Selection) and x.data is not None and isinstance(last, np.ndarray) and last.size == 1:
            axis = n.get("axis", 0) % len(x.shape)
            if x.shape[axis] == -1 and last.item() in (0, -1):
                return g.reshape(_end(n, x.condition, x.data, last.item() == -1), x.shape[:axis] + last.shape + x.shape[axis + 1 :])
    raise Unsupported(_ONLY_ENDS)


def _end(n: Node, condition: Value, data: Value, is_last: bool) -> Value:
    holds = g.reshape(condition, [1, -1])
    n.required.append((g.reduce("ReduceMax", holds, [1]), "selects no row"))
    bids = g.mul(holds, np.arange(1, holds.size + 1)) if is_last else holds
    return g.gather(g.reshape(data, (holds.size, -1)), g.argmax(bids, 1))
