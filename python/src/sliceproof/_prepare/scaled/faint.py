"""Marking a word whose embedding is too faint to be normalized.

All rows of a table have one unit, so a small row keeps few bits. That does no harm beside a greater value, such as a position's embedding.
But a normalization of the row alone, or of a pool of such rows, would magnify its roundings.
"""

import numpy as np

from .. import graph as g
from ..graph import Array, Tensor
from .sums import norms

_STEPS = 2**14  # between 0 and a table's greatest value, at least
_MOST_ERROR = 0.005  # of a normalized token's norm
_KEEPING = g.MOVES | {"ReduceSum", "ReduceMax", "Gather", "Pick", "Where", "Mul", "Div", "Single", "Widened"}  # A faint operand gives these a faint result.


def rows(x: Tensor, epsilon: float, centered: bool) -> list[tuple[Tensor, Array]]:
    """Lists the lookups whose rows reach x with nothing added, and says of each row whether it is too faint for x to be normalized."""
    found, pending, seen = [], [(x, 1.0)], set()
    while pending:
        t, gain = pending.pop()
        if t in seen:
            continue
        seen.add(t)
        if t.op == "Embed" and (table := np.asarray(t.args[1])).ndim == 2:
            sizes = norms(table - centered * table.mean(1, keepdims=True)) / table.shape[1] ** 0.5
            error = np.abs(table).max() / _STEPS / 12**0.5
            found.append((t, table.any(1) & (error > _MOST_ERROR * np.sqrt(sizes**2 + epsilon / gain**2))))
        elif t.op in _KEEPING:
            if t.op in ("Mul", "Div") and not isinstance(c := t.args[1], Tensor) and c.size == 1 and c.all():
                gain = gain * c.item() if t.op == "Mul" else gain / c.item()
            pending += [(y, gain) for y in t.tensors if not y.integer]
    return found
