"""A request's features, which are the inputs that are no tokens.

A feature gets 16 bits, so an amount of 3.50 may be read as 0, and an age of 65 as a little over. The card therefore computes each function of
one feature first, in the model's own types, and only the result is rounded. The card is public. So a function that ends in gains and biases
leaves those to the proof, and the card has no gain or bias for each column.
"""

import functools
import json
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

from .. import functions
from .. import graph as g
from ..graph import Array, Tensor, Unsupported, Value
from ..graph import elementwise as apply
from . import codes
from .program import Node, Program
from .reals import Integers, Real

_HEADROOM = 4  # times the greatest sample: the range of a feature, and the least range of a function
_FEW = 256  # A single integer with no more values is kept exact.
_MOVES = g.MOVES - {"Pad"}
_CASTS = {"Single", "Widened"}
_STAGES = g.CARD_FUNCTIONS - {"Pow"} | _CASTS
# These are spelled in the card's stages, in doubles.
_SPELLED: dict[str, Callable[..., Value]] = functions.FUNCTIONS | functions.IN_CARD | {
    "AtMost": lambda a, b: g.add(apply("Less", a, b), apply("Equal", a, b)),
    "IsNaN": functions.is_nan,
    "IsInf": lambda x, signs: functools.reduce(g.add, [apply("Less", np.finfo(np.float64).max, g.mul(x, sign)) for sign in signs]),
    "Quotient": lambda a, b: apply("Floor", apply("Div", a, b)),
    "Remainder": lambda a, b: g.remainder(a, np.abs(b)),
    "Tanh": lambda x: g.sub(1, apply("Div", 2, g.add(apply("Exp", g.mul(x, 2)), 1))),
}


def _is_number(x: Value) -> bool:
    return not isinstance(x, Tensor) and x.size == 1 and bool(np.isfinite(x) and x != 0)


def _is_linear(t: Tensor) -> bool:
    return t.op in _CASTS or t.op in ("Add", "Mul", "Div") and not isinstance(t.args[1], Tensor)


class Features:
    """Knows which tensors the card can compute, and reads them."""

    def __init__(self, p: Program, samples: Mapping[Tensor, Array], tensors: Sequence[Tensor]) -> None:
        self._p, self._samples = p, samples
        self._columns = {x: (x, np.arange(x.size).reshape(x.shape)) for x in samples}  # of each such tensor: its input, and each element's column
        self._spelled: dict[Tensor, Tensor] = {}
        for t in tensors:
            self._offer(t)

    def _offer(self, t: Tensor, is_spelling: bool = False) -> None:
        if not t.tensors or any(x not in self._columns for x in t.tensors):
            return
        x, columns = self._columns[t.source]
        if t.op in _MOVES:
            self._columns[t] = x, np.asarray(g.redo(t, columns))
        elif t.op in _STAGES:
            constants = [c for c in t.args if not isinstance(c, Tensor)]
            has_weights = _is_linear(t) and not is_spelling and any(c.size > 1 for c in constants)
            is_of_one = all(other is x and (own == columns).all() for other, own in map(self._columns.__getitem__, t.tensors))
            if is_of_one and not has_weights and all(np.isfinite(c).all() for c in constants):
                self._columns[t] = x, np.broadcast_to(columns, t.shape)
        elif t.op in _SPELLED and (t.op not in ("Quotient", "Remainder", "PRelu") or _is_number(t.args[1])):
            wide = g.noted(lambda: _SPELLED[t.op](*t.args, **t.attributes), True, t.origin)
            y: Tensor = wide if t.double else Tensor("Single", [wide], wide.shape)
            for part in g.ancestors([y], t.tensors):
                self._offer(part, True)
            if y in self._columns:
                self._columns[t], self._spelled[t] = self._columns[y], y

    def has(self, t: Tensor) -> bool:
        """Whether t is a feature, or a function of one whose last step is not linear."""
        if t in self._columns and t.op in _MOVES:  # One of some flags is read alone, and so stays exact.
            return t.size == 1 and t.integer and t.source.op != "Input" and self.has(t.source)
        return t in self._columns and not _is_linear(t)

    def read(self, t: Tensor) -> codes.Coded | Real:
        x, columns = self._columns[t]
        name, samples, stages = x.attributes["name"], self._samples[x][:, columns.ravel()].astype(np.float64), list[dict[str, Any]]()
        self._stage(t, np.arange(t.size).reshape(t.shape), stages, {})
        if np.isnan(usual := _run(stages, samples)).any():
            raise Unsupported(f"its input {name!r} has missing values, or values of which the model makes NaN")
        possible = np.nan_to_num(np.concatenate([usual, _run(stages, _grid(stages, samples))]), posinf=0, neginf=0)

        def compute(zero: int, most: int) -> Node:
            attributes: dict[str, Any] = {"columns": columns.ravel().tolist(), "stages": json.dumps(stages), "zero": zero, "max": most}
            return Node(self._p.emit("Compute", [name], **attributes)[0], (t.size,), 0, most)

        lo, hi = int(possible.min(initial=0)), int(possible.max(initial=1))
        if t.size == 1 and t.integer and t is not x and hi - lo < _FEW:
            node = compute(-lo, hi - lo)
            self._p.axes[node.name] = node.letters
            return codes.Coded(node, np.arange(lo, hi + 1.0), ())
        sizes, greatest = np.abs(np.nan_to_num(usual, posinf=0, neginf=0)).max(0) * _HEADROOM, np.abs(possible).max(0)
        sizes = np.maximum(sizes, np.where(sizes > 0, np.minimum(greatest, sizes * _HEADROOM), np.maximum(greatest, t.integer) * _HEADROOM))
        units = 2.0 ** np.ceil(np.log2(np.clip(sizes, 2.0**-18, 2.0**96) / 2**15))
        stages.append({"op": "Mul", "values": (1 / units).tolist()})
        centered = self._p.sum("az", 2**15, (1, (compute(2**15, 2**16 - 1), "a")), (-(2**15),))
        return Real.of(Integers(centered, 2**15 * t.size**0.5), t.shape, None).times(units.reshape(t.shape))

    def _stage(self, t: Value, places: Array, stages: list[dict[str, Any]], known: dict[tuple[Tensor, bytes], int]) -> int:
        """Adds the stages for the elements of t at some places, and returns the number of their vector, as receipt.Stage has it."""
        if not isinstance(t, Tensor):
            stages.append({"op": "Constant", "values": t.ravel()[places.ravel()].astype(np.float64).tolist(), "double": True})
            return len(stages)
        if t.op == "Input":
            return 0
        if t in self._spelled:
            return self._stage(self._spelled[t], places, stages, known)
        if t.op in _MOVES:
            return self._stage(t.source, np.asarray(g.redo(t, np.arange(t.source.size).reshape(t.source.shape))).ravel()[places], stages, known)
        if (key := (t, places.tobytes())) not in known:
            operands = [self._stage(x, np.broadcast_to(np.arange(x.size).reshape(x.shape), t.shape).ravel()[places], stages, known) for x in t.args]
            stages.append({"op": "Copy" if t.op in _CASTS else t.op, "in": operands, "double": bool(t.double) and t.op != "Single"})
            known[key] = len(stages)
        return known[key]


def _run(stages: Sequence[dict[str, Any]], x: Array) -> Array:
    """Computes some stages in doubles, which is near enough to choose a range."""
    vectors = [x]
    with np.errstate(all="ignore"):
        for stage in stages:
            operands = [vectors[k] for k in stage.get("in", ())]
            y = np.array(stage["values"]) if stage["op"] == "Constant" else operands[0] if stage["op"] == "Copy" else apply(stage["op"], *operands)
            vectors.append(np.broadcast_to(np.asarray(y), x.shape))
    return vectors[-1]


def _grid(stages: Sequence[dict[str, Any]], samples: Array) -> Array:
    """Lists values across each column's range, and at and beside each constant."""
    reach = np.abs(np.nan_to_num(samples, posinf=0, neginf=0)).max(0) * _HEADROOM
    near = [np.array(stage["values"]) + step for stage in stages if stage["op"] == "Constant" for step in (-1, 0, 1)]
    return np.concatenate([np.linspace(-reach, reach, 257), np.reshape(near, (-1, len(reach)))])
