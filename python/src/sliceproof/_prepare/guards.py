"""What the plain graph takes for granted of a request. A request of which it isn't true is refused, or reported.

A guard is a tensor that is 1 where all is well. If the card computes it, it is otherwise NaN, which no reading takes. If
the proof computes it, it is otherwise 0, and the result is then marked as saturated.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from . import graph as g
from .graph import Tensor
from .graph import elementwise as apply
from .node import Node
from .writer import Program

EXACT = 1 << 24  # float32 has every integer below this
QUOTIENT = 1 << 20  # the card finds a float's remainder exactly if the quotient is below this
_LIBRARIES = 2.0**-30  # their results in doubles, and the card's, differ by far less than this share
INEXACT = "it hashes, compares or looks up integers beyond 2^24: do that before sending the request"

# These operators tell an integer from its neighbour.
_DIVISIONS = {"Div", "Mod"}
COMPARISONS = {"Equal", "Less", "Greater", "LessOrEqual", "GreaterOrEqual"}
_LOOKUPS = {"Gather", "GatherND", "GatherElements", "OneHot", "OneHotEncoder", "LabelEncoder", "CategoryMapper"}
# These can give an integer that its type doesn't hold.
_OVERFLOWS = {
    *"Cast CastLike Add Sum Sub Mul Div Pow Neg Abs PRelu MatMul Gemm Einsum CumSum ScatterElements".split(),
    *("Reduce" + kind for kind in ("Sum", "Prod", "L1", "L2", "SumSquare")),
}


def _unless_zero(ok: g.Value) -> Tensor:
    guard = apply("Div", ok, ok)
    assert isinstance(guard, Tensor) and guard.raw
    return guard


def marking(ok: g.Value, weaker: list[Tensor] | None = None) -> Tensor:
    """Returns a guard that marks a result, and refuses none. No card has a Sign, so the proof computes it."""
    guard = apply("Sign", ok)
    assert isinstance(guard, Tensor) and not guard.raw
    guard.weaker = weaker
    return guard


def excused(softmaxes: Mapping[Tensor, Tensor], results: Sequence[Tensor], samples: Mapping[Tensor, g.Array]) -> list[Tensor]:
    """Lifts the guard of each softmax from the rows in which some samples break it, unless other weights there change a result."""
    weights, random = list(softmaxes.values()), np.random.default_rng(0)
    # A class may stay the same by chance, so the scores that it comes from are compared too.
    classes = g.ancestors(results, [t for t in g.ancestors(results) if not t.integer])
    compared = [*results, *(x for t in classes for x in t.tensors if not x.integer and not x.strings)]
    before, after = Program([*softmaxes, *weights], list(samples)), Program(compared, [*samples, *weights])
    places = {guard: np.zeros(guard.shape, bool) for guard in softmaxes}
    for row in range(len(next(iter(samples.values())))):
        given = {t: x[row : row + 1] for t, x in samples.items()}
        values = dict(zip([*softmaxes, *weights], before.run(given)))
        broken = {guard: values[guard][0] != 1 for guard in softmaxes if (values[guard] != 1).any()}
        others = {y: np.where(broken[guard], random.dirichlet(np.ones(y.shape[-1])), values[y]) for guard, y in softmaxes.items() if guard in broken}
        if broken and not all(map(np.array_equal, after.run(given | values), after.run(given | values | others))):
            return list(softmaxes)
        places |= {guard: places[guard] | broken[guard] for guard in broken}
    return [marking(g.add(guard, where)) if where.any() else guard for guard, where in places.items() if not where.all()]


def is_marking(guard: Tensor) -> bool:
    return (guard.source if guard.op in g.MOVES else guard).op == "Sign"


def whole(x: Tensor) -> Tensor:
    """Guards an input of floats that is taken for integers. It may still be missing."""
    return _unless_zero(g.sub(1, apply("Less", apply("Floor", x, double=x.double), x, double=x.double)))


def not_missing(n: Node) -> list[Tensor]:
    """Guards a Binarizer against a NaN, which ONNX Runtime refuses."""
    if n.op != "Binarizer" or not g.may_be_nan(n.x):
        return []
    return [(_unless_zero if n.x.raw else marking)(apply("Equal", n.x, n.x))]


def last_digits(jump: Tensor) -> list[Tensor]:
    """Marks a result if the card computes a jump that would go the other way with another library's Exp, Log or Pow."""
    found = []
    for step in dict.fromkeys(step for x in jump.tensors for step in g.approximations(x) if step.base is jump.base):
        is_exact = apply("Equal", step.source, float(step.op != "Exp"), double=True)  # as Exp(0) is, and Log(1) and Pow(1, c)
        outcomes = []
        for factor in (1 - _LIBRARIES, 1 + _LIBRARIES):
            moved = apply("Where", is_exact, step, apply("Mul", step, factor, double=True), double=True)
            assert isinstance(moved, Tensor)
            outcomes.append(g.replaced(jump, step, moved))
        differ = g.add(apply("Less", *outcomes, double=True), apply("Less", *outcomes[::-1], double=True))
        found.append(marking(g.sub(1, differ)))
    return found


def check_table(t: Tensor, grid: g.Array, exact: bool) -> None:
    """Refuses a function that the model computes in doubles or integers, if float32 would move its jumps or round its integers.

    The grid has the values of t's base. Unless those are exact, t is watched, and so a jump may move by one of them."""
    if not (t.integer or g.jumps(t)) or not any(x.double for x in g.ancestors([t], [t.base])):
        return
    (single,), (double,) = (Program([t], [t.base], 1, wide).run({t.base: grid}) for wide in (False, True))
    around = [double] if exact else [np.append(double[1:], double[-1]), double, np.append(double[0], double[:-1])]
    slack = 0 if t.integer else np.ptp(np.append(double[np.isfinite(double)], 0)) / 1000
    if ((single < np.fmin.reduce(around) - slack) | (single > np.fmax.reduce(around) + slack)).any():
        raise g.Unsupported("it needs more digits than float32 has, in a value that comes from bytes or from several inputs: do that before sending the request")


def may_overflow(n: Node, x: Any, dtype: np.dtype[Any]) -> bool:
    """Whether a node's result can pass the limits of its integer type. There ONNX wraps around, and the plain graph doesn't."""
    if not isinstance(x, Tensor) or dtype.kind not in "iu" or dtype == np.int64 or n.op not in _OVERFLOWS:
        return False
    return not (n.op.startswith("Cast") and np.can_cast(n.types[0], dtype))


def fits(x: g.Value, dtype: np.dtype[Any]) -> list[Tensor]:
    """Guards a value against the limits of its integer type."""
    sides = apply("Less", np.iinfo(dtype).min - 0.5, x), apply("Less", x, np.iinfo(dtype).max + 0.5)
    # The proof compares a wide integer exactly only with constants that are near each other, so each side is a guard.
    return [_unless_zero(g.mul(*sides))] if isinstance(x, Tensor) and x.raw else [side for side in sides if isinstance(side, Tensor)]


def is_exact_remainder(n: Node) -> bool:
    """Whether a node is a Mod of floats that the card computes."""
    if n.op != "Mod" or n.types[0] not in (np.float32, np.float64) or not isinstance(n.x, Tensor) or isinstance(n.inputs[1], Tensor):
        return False
    return n.x.raw and not g.is_approximate(n.x) and bool(np.isfinite(n.inputs[1]).all() and n.inputs[1].all())


def quotient(n: Node) -> list[Tensor]:
    """Guards such a Mod, unless float32 has every multiple of its divisor that it needs: that of a power of two."""
    if not is_exact_remainder(n) or (np.abs(np.frexp(n.inputs[1])[0]) == 0.5).all():
        return []
    divisor = np.abs(n.inputs[1]).astype(np.float64)
    wider = 2.0**29 if n.types[0] == np.float64 else 1  # A double has so many times float32's integers.
    limit = (wider * np.where(divisor % 1 == 0, np.maximum(QUOTIENT * divisor, EXACT), QUOTIENT * divisor)).clip(0, 3e38)
    return [_unless_zero(g.sub(1, apply("Less", limit - divisor, apply("Abs", n.x))))]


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
