"""Building the graph that is quantized. These functions mirror those of graph.py, and rewrite the arithmetic as they go.

Each result is a sum, a product, or a function of one tensor, which is all that codes can do. Gains and biases are folded
into the weights that follow them. What the model computes on one input is marked as raw, and left to the card.
"""

from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np

from . import graph as g
from .graph import CARD_FUNCTIONS, JUMPS, Array, Tensor, Value, ancestors, compact, expand, is_integer, reduce, unexpanded

_LARGEST = 3.4e38, float(np.finfo(np.float64).max)  # what is beyond these is infinite, as a float32 and as a double


def may_be_nan(t: Tensor) -> bool:
    """Whether the card computes t, or it is a function that is not defined everywhere. Once quantized, nothing is NaN."""
    return t.raw or any(x.op in ("Sqrt", "Log", "Pow", "Div", "Exp") for x in ancestors([t], [t.base]))


def jumps(t: Tensor) -> list[Tensor]:
    """Lists the nodes between t and its base that are not continuous."""
    return [x for x in ancestors([t], [t.base]) if x.op in JUMPS]


def only_jumps(t: Tensor) -> bool:
    """Whether t stays the same between its jumps, since every way from its base to it leads through one."""
    return t.base not in ancestors([t], [x for x in jumps(t) if x.integer])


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


def moved(x: Value, move: Callable[[Value], Value]) -> Value:
    """Rearranges x. Its gain and bias move along, so that a later product can take them into its weights."""
    y = move(x)
    if y is x or not (isinstance(x, Tensor) and is_scaling(x) and x.source.shape == x.shape) or _ends_a_layer(x):
        return y
    c = np.asarray(x.args[1] if x.divisor is None else x.divisor)
    c = np.asarray(move(np.broadcast_to(c, x.shape))) if c.ndim else c
    return elementwise(x.op if x.divisor is None else "Div", moved(x.source, move), c, double=x.double)


def redo(move: Tensor, x: Value) -> Value:
    return g.redo(move, x) if move.op in ("Pad", "Expand") else moved(x, lambda y: g.redo(move, y))


def reshape(x: Value, shape: Iterable[int]) -> Value:
    return moved(x, lambda y: g.reshape(y, shape))


def with_rank(x: Value, rank: int) -> Value:
    return moved(x, lambda y: g.with_rank(y, rank))


def concat(parts: Sequence[Value], axis: int) -> Value:
    if len(parts) == 2 and isinstance(parts[1], Tensor) and parts[1].op == "Sigmoid" and _is_complement(parts[0], parts[1]):
        logit = parts[1].source  # of a binary classifier, which then ends in its Sigmoid
        return elementwise("Sigmoid", g.concat([mul(logit, -1), logit], axis))
    return g.concat(parts, axis)


def _is_complement(x: Value, of: Tensor) -> bool:
    leaf, gain, bias = affine(x) if isinstance(x, Tensor) else (None, x, x)
    return leaf is of and x.shape == of.shape and bool((gain == -1).all() and (bias == 1).all())


def elementwise(op: str, *operands: Value | float, divisor: Array | None = None, double: bool | None = None, **attributes: Any) -> Value:
    """Applies an elementwise operator of ONNX. The result is a sum, a product, or a function of one tensor."""
    args = [x if isinstance(x, Tensor) else np.asarray(x, np.float64) for x in operands]
    shape = np.broadcast_shapes(*(x.shape for x in args))
    if not any(isinstance(x, Tensor) for x in args):
        return g.elementwise(op, *args)
    args = [with_rank(x, len(shape)) if isinstance(x, Tensor) else compact(x) for x in args]
    if op in ("Add", "Mul", "Max", "Min") and not isinstance(args[0], Tensor):
        args.reverse()
    if op == "Equal" and not isinstance(args[1], Tensor) and np.isinf(args[1]).all():  # which a card's JSON can't hold
        wide = double and isinstance(args[0], Tensor) and args[0].raw
        return expand(elementwise("Less", _LARGEST[bool(wide)], mul(args[0], np.sign(args[1]))), shape)
    if op in ("Max", "Min") and isinstance(args[0], Tensor) and not isinstance(args[1], Tensor):
        bounded = _bounded_first(op, args[0], args[1]) if args[1].ndim == 0 and is_integer(args[1]) else None
        if bounded is not None:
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
    args = [unexpanded(x) for x in args]
    t = Tensor(op, args, np.broadcast_shapes(*(x.shape for x in args)), **attributes)
    base, t.divisor, t.double = t.source.base, divisor, double
    same_base = all(x.base is base for x in t.tensors) and t.shape == base.shape
    in_card = op in CARD_FUNCTIONS and (op != "Pow" or not isinstance(args[1], Tensor) and args[1].ndim == 0)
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
    t.integer = g.gives_integers(op, args)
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


def _if_chosen(x: Value, condition: Value, truth: bool) -> Value:
    """Makes a quotient 0 where a test of its divisor drops it, as in Where(b > 0, a / b, 0). Otherwise 1 / 0 would mark the result."""
    if not isinstance(x, Tensor) or not isinstance(condition, Tensor) or x.base is condition.base:
        return x
    leaf, gain, bias = affine(x)
    if leaf.op != "Mul" or len(leaf.tensors) != 2:
        return x
    for a, b in leaf.tensors, leaf.tensors[::-1]:
        if b.base is condition.base and any(t.op == "Div" for t in ancestors([b], [b.base])):
            return add(mul(mul(a, elementwise("Where", condition, *((b, 0) if truth else (0, b)))), gain), bias)
    return x


def where(condition: Value, yes: Value, no: Value) -> Value:
    shape = np.broadcast_shapes(condition.shape, yes.shape, no.shape)
    if not isinstance(condition, Tensor) and (condition.all() or not condition.any()):
        return expand(yes if condition.all() else no, shape)
    condition, yes, no = (unexpanded(x) for x in (condition, yes, no))
    chosen = elementwise("Where", condition, _if_chosen(yes, condition, True), _if_chosen(no, condition, False))
    if isinstance(chosen, Tensor) and chosen is not condition:
        chosen.choice = condition, yes, no
    return expand(chosen, shape)


def matmul(a: Value, b: Value, double: bool | None = None) -> Value:
    """If the weights take in some gains and biases, the node reads its operand in the type of the first of those."""
    if isinstance(a, Tensor) and not isinstance(b, Tensor) and b.ndim == 2:
        leaf, gain, bias = affine(a)
        if leaf is not a and leaf.shape == a.shape and gain.shape[-1:] in ((), (gain.size,)) and not _ends_a_layer(a):
            first = ancestors([a], [leaf])[0]
            return add(matmul(leaf, gain.reshape(-1, 1) * b, first.double), (bias + np.zeros(b.shape[0])) @ b)
        if a.op == "Concat" and a.attributes["axis"] == a.ndim - 1:  # each part then keeps a scale of its own
            rows = np.split(b, np.cumsum([part.shape[-1] for part in a.args[:-1]]))
            total: Value = np.zeros(())
            for part, weights in zip(a.args, rows, strict=True):
                total = add(total, matmul(part, weights, double))
            return total
    y: Value = g.noted(lambda: g.matmul(a, b), double, "")
    return y
