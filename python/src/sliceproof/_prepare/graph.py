"""The plain graph: what a model does to one request, in a few operators on float tensors of known shapes.

Integers and truth values are floats too. What the model computes on one input in doubles or integers, the card computes in
doubles, and any other node reads it rounded to float32.

A value is a Tensor if it depends on the request, and otherwise an array.
The functions here build nodes. They fold constants, and fold gains and biases into the weights that follow them.
"""

import copy
import itertools
import math
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Array: TypeAlias = NDArray[Any]
Shape: TypeAlias = tuple[int, ...]

MOVES = {"Reshape", "Transpose", "Take", "Expand", "Pad"}
COMPARISONS = {"Less", "Equal"}
JUMPS = COMPARISONS | {"Floor", "Ceil", "Round", "Sign", "ThresholdedRelu"}
# A model card can do these to an input, so they are computed before anything is rounded.
CARD_FUNCTIONS = COMPARISONS | {
    "Add",
    "Mul",
    "Div",
    "Max",
    "Min",
    "Where",
    "Abs",
    "Floor",
    "Round",
    "Sqrt",
    "Exp",
    "Log",
    "Pow",
    "Single",  # rounds to float32
}
_LARGEST = 3.4e38, float(np.finfo(np.float64).max)  # what is beyond these is infinite, as a float32 and as a double


class Unsupported(Exception):
    """A node has no equivalent in the plain graph."""


class Tensor:
    """The result of one node."""

    _count = itertools.count()

    def __init__(self, op: str, args: Sequence["Value"], shape: Iterable[int], **attributes: Any) -> None:
        self.op, self.args, self.attributes = op, list(args), attributes
        self.shape: Shape = tuple(int(d) for d in shape)
        self.size, self.ndim = math.prod(self.shape), len(self.shape)
        self.number = next(self._count)  # greater than the numbers of its arguments
        self.base = self  # the earliest tensor of which this one is an elementwise function
        self.raw = False  # whether a model card can compute it from the request
        self.integer = self.strings = False
        self.divisor: Array | None = None  # if it is a Mul by a reciprocal, which stands for a Div
        self.double: bool | None = None  # whether the model computes it in doubles or wide integers, once that is known
        self.choice: tuple[Value, Value, Value] | None = None  # the Where that it stands for
        self.extreme: tuple[str, Value, Value] | None = None  # the Max or the Min that it stands for
        self.guards: list[Tensor] = []  # what must hold for it to be the model's value: see guards.py
        self.weaker: list[Tensor] | None = None  # the guards that replace this one, if samples break it; or None if it must stay

    @property
    def tensors(self) -> list["Tensor"]:
        return [x for x in self.args if isinstance(x, Tensor)]

    @property
    def source(self) -> "Tensor":
        return self.tensors[0]


Value: TypeAlias = Tensor | Array


def ancestors(results: Iterable[Tensor], known: Iterable[Tensor] = ()) -> list[Tensor]:
    """Lists the tensors that some results need besides those known, each after its arguments."""
    seen, pending, found = set(known), list(results), []
    while pending:
        t = pending.pop()
        if t not in seen:
            seen.add(t)
            found.append(t)
            pending += t.tensors
    return sorted(found, key=lambda t: t.number)


def may_be_nan(t: Tensor) -> bool:
    """Whether the card computes t, or it is a function that is not defined everywhere. Once quantized, nothing is NaN."""
    return t.raw or any(x.op in ("Sqrt", "Log", "Pow", "Div", "Exp") for x in ancestors([t], [t.base]))


def needs_double(dtype: np.dtype[Any]) -> bool:
    """Whether a type has values that float32 lacks."""
    return dtype.kind in "iuf" and not np.can_cast(dtype, np.float32)


def is_wide(t: Tensor) -> bool:
    """Whether the card may have more digits of t than float32 holds."""
    if t.op in MOVES or t.op == "Concat":
        return t.raw and any(map(is_wide, t.tensors))
    return t.raw and bool(t.double) and t.op not in COMPARISONS and t.op != "Lookup"


def approximations(t: Tensor) -> list[Tensor]:
    """Lists the exponentials, logarithms and powers from which the card computes t in doubles. Libraries differ on those.

    They don't reach t through an integer, which is exact or marked."""
    steps = ancestors([t], [x for x in ancestors([t]) if x.integer]) if t.raw else []
    return [x for x in steps if x.double and (x.op in ("Exp", "Log") or x.op == "Pow" and x.args[1] not in (2, 3))]


def is_approximate(t: Tensor) -> bool:
    return bool(approximations(t))


def replaced(t: Tensor, old: Tensor, new: Tensor) -> Tensor:
    """Copies a function of one base, with one of its nodes replaced by another function of that base."""
    copies = {old: new}
    for x in ancestors([t], [t.base]):
        if x is not old and not copies.keys().isdisjoint(x.tensors):
            y = copies[x] = copy.copy(x)
            y.args, y.number = [copies.get(v, v) if isinstance(v, Tensor) else v for v in x.args], next(Tensor._count)
    return copies[t]


def jumps(t: Tensor) -> list[Tensor]:
    """Lists the nodes between t and its base that are not continuous."""
    return [x for x in ancestors([t], [t.base]) if x.op in JUMPS]


def only_jumps(t: Tensor) -> bool:
    """Whether t stays the same between its jumps, since every way from its base to it leads through one."""
    return t.base not in ancestors([t], [x for x in jumps(t) if x.integer])


def compact(c: Array) -> Array:
    """Gives length one to every axis along which a constant doesn't change."""
    for axis in range(c.ndim):
        first = c.take([0], axis)
        if (c.take([-1], axis) == first).all() and (c == first).all():
            c = first
    return c.reshape(()) if c.size == 1 else c


def is_integer(x: Value) -> bool:
    return x.integer if isinstance(x, Tensor) else x.dtype != object and bool((x == np.rint(x)).all())


def is_scaling(t: Tensor) -> bool:
    """Whether a node adds or multiplies by a constant, which is then its second argument."""
    return t.op in ("Add", "Mul") and len(t.tensors) == 1 and not isinstance(t.args[1], Tensor)


def affine(t: Tensor) -> tuple[Tensor, Array, Array]:
    """Returns x, gain and bias such that t = x * gain + bias."""
    gain, bias = np.ones(()), np.zeros(())
    while is_scaling(t):
        c = np.asarray(t.args[1])
        gain, bias = (gain * c, bias) if t.op == "Mul" else (gain, bias + gain * c)
        t = t.source
    return t, gain, bias


def _ends_a_layer(t: Tensor) -> bool:
    """Whether t's gain and bias belong to the sum before it, rather than to what follows."""
    leaf = affine(t)[0]
    return leaf.op in ("MatMul", "Conv", "ConvTranspose", "Add") and not leaf.raw


def _moved(op: str, x: Tensor, result: Iterable[int], **attributes: Any) -> Value:
    if is_scaling(x) and op not in ("Pad", "Expand") and x.source.shape == x.shape and not _ends_a_layer(x):
        # Constants move along, so that a later product can take them into its weights.
        node = Tensor(op, [x], result, **attributes)
        c = np.asarray(x.args[1] if x.divisor is None else x.divisor)
        c = np.asarray(redo(node, np.broadcast_to(c, x.shape))) if c.ndim else c
        return elementwise(x.op if x.divisor is None else "Div", redo(node, x.source), c, double=x.double)
    t = Tensor(op, [x], result, **attributes)
    t.raw, t.integer, t.strings = x.raw and op != "Pad", x.integer, x.strings
    return t


def redo(move: Tensor, x: Value) -> Value:
    """Applies to x the rearrangement that a node of MOVES applies to its own argument."""
    match move.op:
        case "Reshape":
            return reshape(x, move.shape)
        case "Expand":
            return expand(x, move.shape)
        case "Transpose":
            return transpose(x, move.attributes["perm"])
        case "Take":
            return take(x, move.attributes["indices"], move.attributes["axis"])
    return pad(x, move.attributes["widths"])


def reshape(x: Value, shape: Iterable[int]) -> Value:
    shape = np.broadcast_to(False, x.size).reshape(tuple(shape)).shape
    if not isinstance(x, Tensor):
        return x.reshape(shape)
    if x.shape == shape:
        return x
    if x.op == "Reshape":
        return reshape(x.source, shape)
    if x.op == "Concat" and x.size == x.shape[x.attributes["axis"]] == max(shape):
        axis = shape.index(x.size)
        return concat([reshape(part, shape[:axis] + (-1,) + shape[axis + 1 :]) for part in x.args], axis)
    return _moved("Reshape", x, shape)


def with_rank(x: Value, rank: int) -> Value:
    return reshape(x, (1,) * (rank - x.ndim) + x.shape)


def transpose(x: Value, perm: Iterable[int]) -> Value:
    perm = [int(axis) for axis in perm]
    if not isinstance(x, Tensor):
        return x.transpose(perm)
    shape, long_axes = [x.shape[axis] for axis in perm], [axis for axis in perm if x.shape[axis] > 1]
    return reshape(x, shape) if long_axes == sorted(long_axes) else _moved("Transpose", x, shape, perm=perm)


def move_axis(x: Value, source: int, destination: int) -> Value:
    perm = [axis for axis in range(x.ndim) if axis != source % x.ndim]
    perm.insert(destination % x.ndim, source % x.ndim)
    return transpose(x, perm)


def take(x: Value, indices: Any, axis: int) -> Value:
    """Picks some places along an axis, as NumPy's take does."""
    axis, indices = axis % x.ndim, np.arange(x.shape[axis])[np.asarray(indices, np.int64)]
    before, after = x.shape[:axis], x.shape[axis + 1 :]
    if not isinstance(x, Tensor):
        return np.asarray(x[(slice(None),) * axis + (indices,)])
    if indices.size == 0:
        return np.zeros(before + indices.shape + after)
    if indices.ndim != 1:
        return reshape(take(x, indices.ravel(), axis), before + indices.shape + after)
    if np.array_equal(indices, np.arange(x.shape[axis])):
        return x
    if x.op == "Concat" and x.attributes["axis"] == axis:
        first = 0
        for part in x.args:
            if first <= indices.min() and indices.max() < first + part.shape[axis]:
                return take(part, indices - first, axis)
            first += part.shape[axis]
    return _moved("Take", x, before + indices.shape + after, indices=indices, axis=axis)


def expand(x: Value, shape: Iterable[int]) -> Value:
    shape = np.broadcast_shapes(x.shape, tuple(shape))
    x = with_rank(x, len(shape))
    if not isinstance(x, Tensor):
        return np.broadcast_to(x, shape)
    return x if x.shape == shape else _moved("Expand", x.source if x.op == "Expand" else x, shape)


def pad(x: Value, widths: Sequence[tuple[int, int]]) -> Value:
    if not isinstance(x, Tensor):
        return np.pad(x, widths)
    return _moved("Pad", x, np.add(x.shape, np.sum(widths, 1)), widths=widths) if np.any(widths) else x


def concat(parts: Sequence[Value], axis: int) -> Value:
    axis %= parts[0].ndim
    flat: list[Value] = []
    for part in parts:
        nested = isinstance(part, Tensor) and part.op == "Concat" and part.attributes["axis"] == axis
        flat += part.args if isinstance(part, Tensor) and nested else [part] * (part.size > 0)
    if len(flat) == 1:
        return flat[0]
    if not any(isinstance(part, Tensor) for part in flat):
        return np.concatenate([np.asarray(part) for part in parts], axis)
    if len(flat) == 2 and isinstance(flat[1], Tensor) and flat[1].op == "Sigmoid" and _is_complement(flat[0], flat[1]):
        logit = flat[1].source  # of a binary classifier, which then ends in its Sigmoid
        return elementwise("Sigmoid", concat([mul(logit, -1), logit], axis))
    shape = list(flat[0].shape)
    shape[axis] = sum(part.shape[axis] for part in flat)
    t = Tensor("Concat", flat, shape, axis=axis)
    t.raw, t.integer = all(isinstance(part, Tensor) and part.raw for part in flat), all(map(is_integer, flat))
    t.strings = t.source.strings
    return t


def _is_complement(x: Value, of: Tensor) -> bool:
    leaf, gain, bias = affine(x) if isinstance(x, Tensor) else (None, x, x)
    return leaf is of and x.shape == of.shape and bool((gain == -1).all() and (bias == 1).all())


_FOLDS: dict[str, Any] = {
    "Add": np.add, "Mul": np.multiply, "Div": np.divide, "Max": np.maximum, "Min": np.minimum, "Pow": np.power,
    "Less": np.less, "Equal": np.equal, "Where": np.where, "Sigmoid": lambda x: 1 / (1 + np.exp(-x)), "Tanh": np.tanh,
}  # fmt: skip


def elementwise(op: str, *operands: Value | float, divisor: Array | None = None, double: bool | None = None, **attributes: Any) -> Value:
    """Applies an elementwise operator of ONNX. The result is a sum, a product, or a function of one tensor."""
    args = [x if isinstance(x, Tensor) else np.asarray(x, np.float64) for x in operands]
    shape = np.broadcast_shapes(*(x.shape for x in args))
    if not any(isinstance(x, Tensor) for x in args):
        return np.asarray(_FOLDS[op](*args), np.float64)
    args = [with_rank(x, len(shape)) if isinstance(x, Tensor) else compact(x) for x in args]
    if op in ("Add", "Mul", "Max", "Min") and not isinstance(args[0], Tensor):
        args.reverse()
    if op == "Equal" and not isinstance(args[1], Tensor) and np.isinf(args[1]).all():  # which a card's JSON can't hold
        wide = double and isinstance(args[0], Tensor) and args[0].raw
        return expand(elementwise("Less", _LARGEST[bool(wide)], mul(args[0], np.sign(args[1]))), shape)
    if op in ("Max", "Min") and isinstance(args[0], Tensor) and not isinstance(args[1], Tensor) and args[1].ndim == 0:
        if is_integer(args[1]) and (bounded := _bounded_first(op, args[0], args[1])) is not None:
            return expand(bounded, shape)
    if op == "Mul" and args[0] is args[1]:
        return elementwise("Pow", args[0], 2)
    if op in ("Add", "Mul", "Div") and not isinstance(args[1], Tensor):
        if op == "Div":
            return expand(elementwise("Mul", args[0], 1 / args[1], divisor=args[1], double=double), shape)
        if (args[1] == (op == "Mul")).all():
            return expand(args[0], shape)
        if op == "Mul" and not args[1].any():
            return np.zeros(shape)
    # Broadcasting comes last, since it multiplies the work.
    args = [_unexpanded(x) for x in args]
    t = Tensor(op, args, np.broadcast_shapes(*(x.shape for x in args)), **attributes)
    base, t.divisor, t.double = t.source.base, divisor, double
    same_base = all(x.base is base for x in t.tensors) and t.shape == base.shape
    in_card = op in CARD_FUNCTIONS and (op != "Pow" or not isinstance(args[1], Tensor) and args[1].ndim == 0)
    # The card's last digits of an approximate value are its own. guards.last_digits watches a jump of it, but can't look
    # behind the base. Such a jump is left to the proof, unless it is a test for NaN or for infinity.
    is_special = op == "Equal" and args[0] is args[1] or op == "Less" and t.source is args[1] and len(t.tensors) == 1 and np.isin(np.asarray(args[0]), _LARGEST).all()
    in_card = in_card and not (op in JUMPS and not is_special and is_approximate(base))
    t.raw = same_base and in_card and all(x.raw for x in t.tensors)
    if (
        t.raw
        or same_base
        and all(isinstance(x, Tensor) or x.ndim == 0 for x in args)
        and not any(x.raw and x is not base for x in t.tensors)
    ):
        t.base = base
    elif len(set(t.tensors)) == 1 and all(isinstance(x, Tensor) or x.ndim == 0 for x in args):
        t.base = t.source
    elif op not in ("Add", "Mul"):
        return expand(_as_arithmetic(op, *args), shape)
    keeps_integers = op in ("Add", "Mul", "Max", "Min", "Where", "Abs", "Single") or op == "Pow" and not isinstance(args[1], Tensor) and bool((args[1] > 0).all())
    keeps_integers = keeps_integers and all(map(is_integer, args))
    t.integer = keeps_integers or op in COMPARISONS or op in ("Floor", "Ceil", "Round", "Sign")
    return expand(t, shape)


def _bounded_first(op: str, x: Tensor, limit: Array) -> Value | None:
    """If x is the greatest or the least of some integers, bounds those instead. They may then be narrow enough to be exact."""
    if not x.integer or x.double is False or x.raw:  # Bytes are narrow enough.
        return None
    if x.op == "ReduceMax":
        return reduce(x.op, elementwise(op, x.source, limit), x.attributes["axes"])
    if x.extreme:
        return elementwise(x.extreme[0], *(elementwise(op, operand, limit) for operand in x.extreme[1:]))
    if x.op == "Reshape" and (y := _bounded_first(op, x.source, limit)) is not None:
        return reshape(y, x.shape)
    if is_scaling(x) and x.op == "Mul" and (np.asarray(x.args[1]) == -1).all():
        y = _bounded_first("Max" if op == "Min" else "Min", x.source, -limit)
        return y if y is None else mul(y, -1)
    return None


def _as_arithmetic(op: str, a: Value, b: Value, *rest: Value) -> Value:
    match op:
        case "Div":
            return mul(a, elementwise("Div", 1, b))
        case "Max" | "Min":
            y = add(b, elementwise(op, sub(a, b), 0))
            if isinstance(y, Tensor):
                y.extreme = op, a, b
            return y
        case "Less" | "Equal":
            return elementwise(op, sub(a, b), 0)
        case "Pow":
            return elementwise("Exp", mul(b, elementwise("Log", a)))
    largest = float(np.finfo(np.float32).max)
    yes, no = (x if isinstance(x, Tensor) else np.clip(x, -largest, largest) for x in (b, rest[0]))
    return add(mul(a, yes), mul(sub(1, a), no))


def add(a: Value | float, b: Value | float) -> Value:
    return elementwise("Add", a, b)


def mul(a: Value | float, b: Value | float) -> Value:
    return elementwise("Mul", a, b)


def sub(a: Value | float, b: Value | float) -> Value:
    return add(a, mul(b, -1))


def where(condition: Value, yes: Value, no: Value) -> Value:
    shape = np.broadcast_shapes(condition.shape, yes.shape, no.shape)
    if not isinstance(condition, Tensor) and (condition.all() or not condition.any()):
        return expand(yes if condition.all() else no, shape)
    condition, yes, no = (_unexpanded(x) for x in (condition, yes, no))
    chosen = elementwise("Where", condition, yes, no)
    if isinstance(chosen, Tensor) and chosen is not condition:
        chosen.choice = condition, yes, no
    return expand(chosen, shape)


def _unexpanded(x: Value) -> Value:
    return compact(x) if not isinstance(x, Tensor) else x.source if x.op == "Expand" else x


def matmul(a: Value, b: Value, double: bool | None = None) -> Value:
    """Multiplies as NumPy's matmul does. In the node, only the right operand may be a constant.

    If the weights take in some gains and biases, the node reads its operand in the type of the first of those."""
    if b.ndim == 1:
        y = matmul(a, reshape(b, (-1, 1)))
        return reshape(y, y.shape[:-1])
    if a.ndim == 1:
        y = matmul(reshape(a, (1, -1)), b)
        return reshape(y, y.shape[:-2] + y.shape[-1:])
    if not isinstance(a, Tensor):
        if isinstance(b, Tensor):
            return move_axis(matmul(move_axis(b, -1, -2), move_axis(a, -1, -2)), -1, -2)
        return np.asarray(a @ b)
    shape = np.broadcast_shapes(a.shape[:-2], b.shape[:-2]) + (a.shape[-2], b.shape[-1])
    if not isinstance(b, Tensor) and b.ndim > 2 and b.size == b.shape[-2] * b.shape[-1]:
        return reshape(matmul(a, b.reshape(b.shape[-2:])), shape)
    if not isinstance(b, Tensor) and b.ndim == 2:
        leaf, gain, bias = affine(a)
        if leaf is not a and leaf.shape == a.shape and gain.shape[-1:] in ((), (gain.size,)) and not _ends_a_layer(a):
            first = ancestors([a], [leaf])[0]
            return add(matmul(leaf, gain.reshape(-1, 1) * b, first.double), (bias + np.zeros(b.shape[0])) @ b)
        if a.op == "Concat" and a.attributes["axis"] == a.ndim - 1:  # each part then keeps a scale of its own
            rows = np.split(b, np.cumsum([part.shape[-1] for part in a.args]))
            total: Value = np.zeros(())
            for part, weights in zip(a.args, rows):
                total = add(total, matmul(part, weights, double))
            return total
    t = Tensor("MatMul", [with_rank(a, len(shape)), with_rank(b, len(shape)) if isinstance(b, Tensor) else b], shape)
    t.integer, t.double = is_integer(a) and is_integer(b), double
    return t


def reduce(op: str, x: Value, axes: Iterable[int]) -> Value:
    """Builds a ReduceSum or a ReduceMax that keeps the axes."""
    axes = tuple(sorted(axis % x.ndim for axis in axes if x.shape[axis] > 1))
    if not isinstance(x, Tensor):
        return np.asarray((np.sum if op == "ReduceSum" else np.max)(x, axes, keepdims=True))
    if not axes:
        return x
    t = Tensor(op, [x], [1 if axis in axes else d for axis, d in enumerate(x.shape)], axes=axes)
    t.integer = x.integer
    return t


def argmax(x: Value, axis: int) -> Value:
    """Finds the first of the greatest values along an axis, which it drops."""
    while isinstance(x, Tensor) and (
        x.op == "Sigmoid" or x.op == "Softmax" and len(x.args) == 1 and axis % x.ndim == x.ndim - 1
    ):
        x = _with_flat_tails(x.source) if x.op == "Sigmoid" else x.source
    x = move_axis(x, axis, -1)
    t = Tensor("ArgMax", [x], x.shape[:-1])
    t.integer = True
    return t


def _with_flat_tails(logits: Tensor) -> Value:
    """Keeps the order of some logits, but brings together those that a Sigmoid of float32 can't tell apart, so that they nearly tie."""
    first, second = logits.args if logits.op == "Concat" and len(logits.args) == 2 else (None, None)
    if isinstance(first, Tensor) and is_scaling(first) and first.source is second:
        if first.op == "Mul" and first.size == 1 and first.args[1] == -1:  # Those of two classes are never in one tail.
            return logits
    if logits.raw:  # The card has no Tanh, and all of this must be one function.
        logits = Tensor("Reshape", [logits], logits.shape)
    middle = elementwise("Min", elementwise("Max", logits, -8), 8)
    return add(middle, elementwise("Tanh", mul(sub(logits, middle), 0.5)))


def normalize(x: Value, axes: Sequence[int], epsilon: float, centered: bool) -> Value:
    """Builds a layer normalization, or an RMS normalization if not centered, with no gain or bias."""
    axes = sorted(axis % x.ndim for axis in axes)
    perm = [axis for axis in range(x.ndim) if axis not in axes] + axes
    moved = transpose(x, perm)
    rows = reshape(moved, moved.shape[: -len(axes)] + (-1,))
    if isinstance(rows, Tensor):
        y: Value = Tensor("Normalize", [rows], rows.shape, epsilon=float(epsilon), centered=centered)
    else:
        rows = rows - centered * rows.mean(-1, keepdims=True)
        y = rows / np.sqrt((rows**2).mean(-1, keepdims=True) + epsilon)
    return transpose(reshape(y, moved.shape), np.argsort(perm))


def gather(data: Value, index: Value) -> Value:
    """Picks rows of data, by indices that may depend on the request."""
    if not isinstance(index, Tensor):
        return take(data, index, 0)
    shape = index.shape + data.shape[1:]
    if isinstance(data, Tensor):
        one_hot = elementwise("Equal", reshape(place(index, data.shape[0]), (-1, 1)), np.arange(data.shape[0]))
        return reshape(matmul(one_hot, reshape(data, (data.shape[0], -1))), shape)
    t = Tensor("Embed", [index, data], shape)
    t.integer, t.strings = is_integer(data), data.dtype == object
    return t


def place(index: Value, length: int) -> Value:
    """Counts a negative index from the end. One that is out of range fares as it would in any table."""
    return gather(np.arange(length), index)


def lookup(x: Value, keys: Array, values: Array, default: float) -> Value:
    """Maps strings or numbers to numbers."""
    if not isinstance(x, Tensor) or not x.raw:
        one_hot = elementwise("Equal", reshape(x, x.shape + (1,)), keys)
        return add(matmul(one_hot, values - default), default)
    t = Tensor("Lookup", [x], x.shape, keys=keys, values=values, default=default)
    t.raw, t.integer = True, is_integer(np.append(values, default))
    return t
