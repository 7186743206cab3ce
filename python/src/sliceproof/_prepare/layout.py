"""Finding the batch where several of an input's dimensions are open, as in PyTorch's [steps, batch, width].

Only the model can say which it is: no node mixes the rows along it. If the graph is too irregular to show that, two samples
must, by keeping their own results along just one axis.
"""

import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import onnx

from . import batch
from .convert import convert
from .graph import Array, Unsupported
from .ports import Input, as_array, doubled

_MAX_TRIED = 64
_NOISE = 1e-4  # of an output's size. Another size of batch changes the order of a sum
_CLEARLY = 10  # times less than along any other axis: the change that float16, or quantizing a whole batch, may make
_ALONE = 1e9  # stands for the change in a model that takes only one request at a time


def choose(model: onnx.ModelProto, session: Any, choices: Sequence[Sequence[Input]]) -> list[Input]:
    """Takes the ways in which each input's samples fit it, the likeliest first, and returns one for each."""
    layouts = list(itertools.islice(itertools.product(*choices), _MAX_TRIED))
    changes = []
    for inputs in layouts:
        changes.append(_change(session, inputs))
        if changes[-1] < np.inf and _is_batch(model, inputs):
            return list(inputs)
    best, second = np.argsort(changes, kind="stable")[:2]
    # If ONNX Runtime takes none, its own error will say more.
    if max(changes[best], _NOISE / _CLEARLY) * _CLEARLY < changes[second] and not 0.1 < changes[best] < _ALONE or changes[best] == np.inf:
        return list(layouts[best])
    convert(model, {x.value.name: (x.tensor, x.samples.dtype) for x in layouts[best]})  # A refusal of some node says more.
    name = next(ways[0].value.name for ways in choices if len(ways) > 1)
    raise Unsupported(f"several dimensions of its input {name!r} are open, and none keeps two samples apart, or several do: fix all but the batch, or name that one \"batch\"")


def _is_batch(model: onnx.ModelProto, inputs: Sequence[Input]) -> bool:
    if any(x.batch_axis is None for x in inputs):
        return False
    axes = {batch.of_size(x.tensor, 2, x.batch_axis or 0): x.batch_axis or 0 for x in inputs}
    try:
        batch.keeps_apart(axes, convert(model, {x.value.name: (t, x.samples.dtype) for x, t in zip(inputs, axes, strict=True)}).results)
    except (Unsupported, ValueError):
        return False
    return True


def _change(session: Any, inputs: Sequence[Input]) -> float:
    """Returns how much two samples' outputs change if they are run together, over the size of those."""
    first = inputs[0].samples
    rows = [0, next((i for i in range(1, len(first)) if (first[i] != first[0]).any()), 1)]

    def run(some: Sequence[int]) -> list[Array]:
        feeds = {x.value.name: np.concatenate([x.samples[i] for i in some], x.batch_axis or 0) if some[1:] else x.samples[some[0], ...] for x in inputs}
        return [as_array(y) for y in session.run(None, feeds)]

    alone = []
    try:
        alone = [run([i]) for i in rows]
        together = run(rows)
    except Exception:  # noqa: BLE001 ONNX Runtime's errors have no other class in common.
        return _ALONE if alone else np.inf
    if all(map(np.array_equal, *alone)):  # They would show nothing.
        return _ALONE
    return max(map(_distance, together, *alone))


def _distance(both: Array, a: Array, b: Array) -> float:
    if (axis := doubled(both.shape, a.shape)) is None:
        return _ALONE
    apart = np.concatenate([a, b], axis)
    if both.dtype.kind != "f":
        return float(np.mean(both != apart))
    both, apart = (np.nan_to_num(y).astype(np.float64) for y in (both, apart))
    return float(np.abs(both - apart).max() / (np.abs(apart).max() or 1))
