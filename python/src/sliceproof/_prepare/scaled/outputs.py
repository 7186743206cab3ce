"""A model's outputs, and the last step that the card may take."""

import math

import numpy as np

from ..graph import Tensor, Unsupported
from . import margins, sums
from .curves import Function
from .program import Node
from .rules import Lowering


def output(lowering: Lowering, t: Tensor) -> tuple[Node, int, str]:
    """Returns an output's integers in their order, the exponent of their unit, and what the card does last."""
    core, then = t.source if t.op == "Reshape" else t, ""
    if core.op in ("Softmax", "LogSoftmax", "Sigmoid", "Exp", "ArgMax"):
        t, then = core.source, core.op
    p, x = lowering.p, lowering.real(t)
    if x.token is not None and p.varies:
        raise Unsupported("an output has values for each token, and with max_length= it can't: pool the tokens, or pick one")
    y, unit = sums.fixed(p, x, is_output=True)
    rows = (math.prod(x.shape[: x.token]), math.prod(x.shape[x.token + 1 :])) if x.token is not None else (y.shape[0] // t.shape[-1], t.shape[-1])
    if rows[0] > 1 and (x.token is not None and rows[1] > 1 or x.token is None and then not in ("", "Sigmoid", "Exp")):
        raise Unsupported("an output has more axes than one for the tokens and one for their values")
    if then in ("ArgMax", "Softmax") and x.token is None:
        lowering.margins.classes(y, unit, lowering.gauge(t), then == "Softmax")
    if then == "Sigmoid":
        lowering.margins.function(Function(x, lambda v: 1 / (1 + np.exp(-v)), lowering.gauge(t)))
    if then == "Exp":
        lowering.faults += margins.overflows(p, y, unit)
    if x.token is None or rows[0] == 1 and rows[1] > 1:
        y = p.sum(x.letter + "o", y.size, (1, (y, "o" + x.letter)))
    return y, round(math.log2(unit)), then
