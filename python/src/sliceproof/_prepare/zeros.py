"""The sign of a divisor that is zero, which decides between two infinities.

The proof's arithmetic keeps it as IEEE 754 does. But a request's -0 enters the proof as 0, the card's results lose their sign,
integers have none, and ONNX Runtime's choices and sums give either zero.
"""

import numpy as np

from . import graph as g
from .graph import Tensor, Value

_NEVER_NEGATIVE = g.COMPARISONS | {"Abs", "AtMost", "IsNaN", "IsInf", "ArgMax", "Exp", "Log", "Sigmoid", "Softmax", "Softplus", "Cosh", "Nonzero"}
# These give -0 only for an operand of -0.
_PASSING = g.MOVES | {"Concat", "Sqrt", "Floor", "Single", "Widened", "Half"}
_CHOOSING = {"Max", "Min", "Where", "ReduceMax", "ReduceSum", "MatMul", "Embed", "Lookup", "Gather", "Pick", "AveragePool", "MaxPool"}
_SIGNED = {"Add", "Mul", "Div", "Round", "Ceil", "Tanh", "Embed"}


def divisor(t: Tensor) -> Tensor | None:
    """Returns the operand of a node whose zeros give infinities of either sign, if it has one."""
    if t.op not in ("Div", "Pow") or t.args[0] is t.args[1]:  # 0 / 0 has no sign.
        return None
    x, p = t.args[t.op == "Div"], t.args[1]
    matters = t.op == "Div" or isinstance(p, Tensor) or ((p < 0) & (p % 2 == 1)).any()
    return x if matters and isinstance(x, Tensor) else None


class Signs:
    """Knows of each tensor whether its zeros have ONNX Runtime's signs, provided that some values of the request are not -0."""

    def __init__(self, tensors: list[Tensor]) -> None:
        self._positive: set[Tensor] = set()  # those that have no -0
        self._rests_on: dict[Tensor, frozenset[Tensor]] = {}  # for those whose signs are right, those values of the request
        for t in tensors:
            self._add(t)

    def rests_on(self, t: Tensor) -> frozenset[Tensor] | None:
        return self._rests_on.get(t)

    def _is_positive(self, x: Value) -> bool:
        return x in self._positive if isinstance(x, Tensor) else x.dtype.kind != "f" or not np.signbit(x[x == 0]).any()

    def _add(self, t: Tensor) -> None:
        operands = t.args[t.op in ("Where", "Embed", "Lookup", "Gather", "Pick") :]
        last = t.args[-1] if t.args else t
        is_square = t.op == "Mul" and t.args[0] is last or t.op == "Pow" and not isinstance(last, Tensor) and (last % 2 == 0).all()
        is_scaled = t.op in ("Mul", "Div") and not isinstance(last, Tensor) and (last > 0).all()
        if t.op in _NEVER_NEGATIVE or is_square or t.op == "Input":
            operands, is_positive = [], True
        elif t.op == "Add" and any(map(self._is_positive, operands)):  # A sum is -0 only if both of its terms are.
            positive = [x for x in operands if self._is_positive(x)]
            operands, is_positive = [min(positive, key=lambda x: len(self._rests_on[x]) if isinstance(x, Tensor) else 0)], True
        else:
            is_positive = (t.op in _PASSING | _CHOOSING or bool(is_scaled)) and all(map(self._is_positive, operands))
        tensors = [x for x in operands if isinstance(x, Tensor)]
        keeps_sign = t.op in _PASSING | _SIGNED and not t.double and not (t.op == "Mul" and t.integer)
        if is_positive or keeps_sign and all(x in self._rests_on for x in tensors):
            self._positive.update([t] * is_positive)
            is_read = g.is_given(t) and not t.integer and not t.strings and t.op != "Expand"
            self._rests_on[t] = frozenset([t]) if is_read else frozenset().union(*(self._rests_on[x] for x in tensors))
