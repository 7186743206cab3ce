"""Taking one request out of a graph whose batch has a fixed size, which exporters bake into its shapes and constants."""

import copy
from collections.abc import Mapping, Sequence

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Unsupported, Value


def first_request(inputs: Sequence[Tensor], results: Sequence[Tensor]) -> dict[Tensor, Tensor]:
    """Maps each tensor to the part of it that belongs to the first row of the inputs. Fails if the graph mixes rows."""
    # An owner has its tensor's rank, and says along its one long axis which request each index belongs to.
    owners: dict[Tensor, Array] = {x: np.arange(x.shape[0]).reshape(-1, *[1] * (x.ndim - 1)) for x in inputs}
    parts: dict[Tensor, Tensor] = {}
    for t in [*inputs, *g.ancestors(results, inputs)]:
        owner = owners[t] = owners[t] if t in owners else _owner(t, owners)
        axis = int(np.argmax(owner.shape))
        mine = np.flatnonzero(owner == 0)
        part = parts[t] = copy.copy(t)
        part.shape = t.shape[:axis] + (len(mine),) + t.shape[axis + 1 :]
        part.size, part.base = t.size // t.shape[axis] * len(mine), parts[t.base]
        part.args = [parts[x] if isinstance(x, Tensor) else _constant(t, x, mine, axis - t.ndim) for x in t.args]
        if t.divisor is not None:
            part.divisor = np.asarray(_constant(t, t.divisor, mine, axis - t.ndim))
        if t.op == "Take" and t.attributes["axis"] == axis:
            places = np.cumsum(owners[t.source] == 0) - 1
            part.attributes = t.attributes | {"indices": places[t.attributes["indices"][mine]]}
    return parts


def keeps_apart(axes: Mapping[Tensor, int], results: Sequence[Tensor]) -> None:
    """Fails if the graph mixes the rows along some axis of each input."""
    owners: dict[Tensor, Array] = {x: np.indices(x.shape, sparse=True)[axis] for x, axis in axes.items()}
    for t in g.ancestors(results, axes):
        owners[t] = _owner(t, owners)


def of_size(x: Tensor, size: int, axis: int = 0) -> Tensor:
    whole = copy.copy(x)
    whole.shape, whole.size, whole.base = (*x.shape[:axis], size, *x.shape[axis + 1 :]), x.size * size, whole
    return whole


def batch_axis(whole: Tensor, part: Tensor) -> int:
    return next(axis for axis, (a, b) in enumerate(zip(whole.shape, part.shape)) if a != b)


def _constant(t: Tensor, c: Array, mine: Array, axis: int) -> Value:
    is_weights = t.op in ("Embed", "Conv", "ConvTranspose") or t.op == "MatMul" and axis >= -2
    return c if is_weights or c.ndim < -axis or c.shape[axis] == 1 else c.take(mine, axis)


def _owner(t: Tensor, owners: dict[Tensor, Array]) -> Array:
    found = [owners[x] for x in t.tensors]
    if t.op in g.MOVES or t.op == "Concat":
        whole = [np.broadcast_to(owners[x] if isinstance(x, Tensor) else found[0], x.shape) for x in t.args]
        moved = np.concatenate(whole, t.attributes["axis"]) if t.op == "Concat" else g.redo(t, whole[0])
        if t.op == "Pad":
            moved = np.pad(whole[0], t.attributes["widths"], mode="edge")
        found = [g.compact(np.asarray(moved))]
    elif t.op == "Embed":
        found = [found[0].reshape(found[0].shape + (1,) * (t.ndim - t.source.ndim))]
    along_rows = t.op in ("Softmax", "LogSoftmax", "Unit", "Normalize", "ArgMax", "MatMul")
    owner = found[0]
    if (
        owner.size == 1
        or owner.size not in owner.shape
        or owner.size != t.shape[min(int(np.argmax(owner.shape)), t.ndim - 1)]
        or along_rows and owner.shape[-1] > 1
        or t.op == "MatMul" and len(found) > 1 and found[1].shape[-2] > 1
        or t.op in ("Conv", "ConvTranspose", "MaxPool", "AveragePool") and len(owner) == 1
        or any(not np.array_equal(other, owner) for other in found)
    ):  # fmt: skip
        raise Unsupported("it mixes the rows of its inputs, so they are one request: give samples one more dimension")
    return owner[..., 0] if t.op == "ArgMax" else owner
