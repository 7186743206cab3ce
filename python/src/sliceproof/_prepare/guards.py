"""What a quantized model takes for granted of a request. A request of which it isn't true is refused, or reported.

A guard is a tensor that is 1 where all is well. If the card computes it, it is otherwise NaN, which no reading takes. If
the proof computes it, it is otherwise 0, and the result is then marked as saturated.
"""

from typing import Any

import numpy as np

from . import algebra
from . import graph as g
from .algebra import elementwise as apply
from .graph import EXACT, Tensor
from .node import Node
from .writer import Program


# These operators tell an integer from its neighbour.
_DIVISIONS = {"Div", "Mod"}
COMPARISONS = {"Equal", "Less", "Greater", "LessOrEqual", "GreaterOrEqual"}
_LOOKUPS = {"Gather", "GatherND", "GatherElements", "OneHot", "OneHotEncoder", "LabelEncoder", "CategoryMapper"}


def _unless_zero(ok: g.Value) -> Tensor:
    guard = apply("Div", ok, ok)
    assert isinstance(guard, Tensor) and guard.raw
    return guard


def holding(ok: Tensor) -> Tensor:
    return _unless_zero(ok) if ok.raw else ok


def marking(ok: g.Value) -> Tensor:
    """Returns a guard that marks a result, and refuses none. No card has a Sign, so the proof computes it."""
    guard = apply("Sign", ok)
    assert isinstance(guard, Tensor) and not guard.raw
    return guard


def of_tie(ok: g.Value) -> Tensor:
    guard = marking(ok)
    guard.is_tie = True
    return guard


def is_marking(guard: Tensor) -> bool:
    return (guard.source if guard.op in g.MOVES else guard).op == "Sign"


def whole(x: Tensor) -> Tensor:
    """Guards an input of floats that is taken for integers. It may still be missing."""
    return _unless_zero(algebra.sub(1, apply("Less", apply("Floor", x, double=x.double), x, double=x.double)))


def not_missing(n: Node) -> list[Tensor]:
    """Guards a Binarizer against a NaN, which ONNX Runtime refuses."""
    if n.op != "Binarizer" or not algebra.may_be_nan(n.x):
        return []
    return [(_unless_zero if n.x.raw else marking)(apply("Equal", n.x, n.x))]


def check_table(t: Tensor, grid: g.Array, exact: bool) -> None:
    """Refuses a function that the model computes in doubles or integers, if float32 would move its jumps or round its integers.

    The grid has the values of t's base. Unless those are exact, a jump may move by one of them."""
    if not (t.integer or algebra.jumps(t)) or not any(x.double for x in g.ancestors([t], [t.base])):
        return
    (single,), (double,) = (Program([t], [t.base], 1, wide).run({t.base: grid}) for wide in (False, True))
    around = [double] if exact else [np.append(double[1:], double[-1]), double, np.append(double[0], double[:-1])]
    slack = 0 if t.integer else np.ptp(np.append(double[np.isfinite(double)], 0)) / 1000
    if ((single < np.fmin.reduce(around) - slack) | (single > np.fmax.reduce(around) + slack)).any():
        raise g.Unsupported("it needs more digits than float32 has, in a value that comes from bytes or from several inputs: do that before sending the request")


def fits(x: g.Value, dtype: np.dtype[Any]) -> list[Tensor]:
    """Guards a value against the limits of its integer type."""
    sides = apply("Less", np.iinfo(dtype).min - 0.5, x), apply("Less", x, np.iinfo(dtype).max + 0.5)
    # The proof compares a wide integer exactly only with constants that are near each other, so each side is a guard.
    return [_unless_zero(algebra.mul(*sides))] if isinstance(x, Tensor) and x.raw else [side for side in sides if isinstance(side, Tensor)]


def is_exact_remainder(n: Node) -> bool:
    """Whether a node is a Mod of floats that the card computes."""
    if n.op != "Mod" or n.types[0] not in (np.float32, np.float64) or not isinstance(n.x, Tensor) or isinstance(n.inputs[1], Tensor):
        return False
    return n.x.raw and bool(np.isfinite(n.inputs[1]).all() and n.inputs[1].all())


def quotient(n: Node) -> list[Tensor]:
    """Guards such a Mod against a quotient that is too great for it to be exact."""
    limit = g.remainder_limit(np.abs(n.inputs[1]).astype(np.float64), n.types[0] == np.float64) if is_exact_remainder(n) else None
    return [] if limit is None else [_unless_zero(algebra.sub(1, apply("Less", limit, apply("Abs", n.x))))]


def exact(n: Node) -> list[Tensor]:
    """Guards the integers that a node needs exactly, and those that they are computed from."""
    varying = {x for x in n.inputs if isinstance(x, Tensor)}
    if n.op not in _DIVISIONS | COMPARISONS | _LOOKUPS or n.op not in _LOOKUPS and len({x.base for x in varying}) > 1:
        return []
    indices = n.inputs[1:] if n.op.startswith("Gather") else n.inputs
    as_doubles = n.op in COMPARISONS and n.types[0] == np.float64 and all(x.integer for x in varying)
    operands = [x for x, dtype in zip(n.inputs, n.types) if x is not None and (dtype.kind in "iu" or as_doubles)]
    pending = [x for x in operands if isinstance(x, Tensor) and x.raw and any(x is index for index in indices)]
    constants = [x for x in operands if not isinstance(x, Tensor) and n.op in COMPARISONS]
    constants += [np.array(n.get(name, 0)) for name in ("keys_int64s", "cats_int64s", "keys_tensor")]
    needed: dict[Tensor, None] = dict.fromkeys(pending)
    plain = n.op not in _DIVISIONS
    while pending:
        t = pending.pop()
        if t.op in g.COMPARISONS or t.op == "Lookup":
            continue
        plain = plain and (t.op in g.MOVES | {"Input", "Concat"} or t.op in ("Add", "Max", "Min") and len(t.tensors) == 1)
        constants += [x for x in t.args if not isinstance(x, Tensor)]
        earlier = [x for x in t.tensors if x.integer and x not in needed and t.op != "Floor"]
        # A move's operand may have other columns, which nobody needs exactly.
        needed |= dict.fromkeys(earlier if t.base is not t else [])
        pending += earlier
    # An integer that is only shifted, clipped and compared with small ones stays on its side of them, however it rounds.
    if plain and all(np.abs(c).max() <= EXACT / 8 for c in constants if c.size and c.dtype != object):
        return []
    largest: dict[Tensor, g.Value] = {}
    for t in needed:
        size = apply("Abs", t)
        largest[t.base] = apply("Max", largest[t.base], size) if t.base in largest else size
    return [_unless_zero(apply("Less", size, EXACT)) for size in largest.values()]
