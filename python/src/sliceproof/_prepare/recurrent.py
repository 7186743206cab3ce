"""LSTM, GRU and RNN, unrolled over their fixed number of steps."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from . import graph as g
from .graph import Array, Tensor, Unsupported, Value
from .graph import elementwise as apply
from .node import Node, Operator


@dataclass
class _Cell:
    """One direction's weights, with the gates in ONNX's order."""

    node: Node
    recurrent: Sequence[Array]
    recurrent_bias: Sequence[Array]
    peepholes: Array
    functions: Sequence[Callable[[Value], Value]]

    def gate(self, k: int, h: Value) -> Value:
        return g.add(g.matmul(h, self.recurrent[k]), self.recurrent_bias[k])

    def lstm(self, x: Sequence[Value], h: Value, c: Value) -> list[Value]:
        f, squash_input, squash_cell = self.functions
        into, out, forget, new = (g.add(x[k], self.gate(k, h)) for k in range(4))
        into, forget = f(g.add(into, g.mul(c, self.peepholes[0]))), f(g.add(forget, g.mul(c, self.peepholes[2])))
        c = g.add(g.mul(g.sub(1, into) if self.node.get("input_forget") else forget, c), g.mul(into, squash_input(new)))
        return [g.mul(f(g.add(out, g.mul(c, self.peepholes[1]))), squash_cell(c)), c]

    def gru(self, x: Sequence[Value], h: Value) -> list[Value]:
        update, reset = (self.functions[0](g.add(x[k], self.gate(k, h))) for k in range(2))
        kept = g.mul(reset, self.gate(2, h)) if self.node.get("linear_before_reset") else self.gate(2, g.mul(reset, h))
        new = self.functions[1](g.add(x[2], kept))
        return [g.add(new, g.mul(update, g.sub(h, new)))]

    def rnn(self, x: Sequence[Value], h: Value) -> list[Value]:
        return [self.functions[0](g.add(x[0], self.gate(0, h)))]


def _activations(n: Node, names: Sequence[str]) -> list[Callable[[Value], Value]]:
    alphas, betas, clip = iter(n.get("activation_alpha", [])), iter(n.get("activation_beta", [])), n.get("clip")

    def function(name: str) -> Callable[[Value], Value]:
        if name not in ("sigmoid", "tanh", "relu", "hardsigmoid") or clip is not None:
            raise Unsupported(f"it has a clip, or the activation {name}")
        if name == "hardsigmoid":
            alpha, beta = next(alphas, 0.2), next(betas, 0.5)
            return lambda x: apply("Min", apply("Max", g.add(g.mul(x, alpha), beta), 0), 1)
        return lambda x: apply("Max", x, 0) if name == "relu" else apply(name.capitalize(), x)

    return [function(name.lower()) for name in names]


def unroll(n: Node, kind: str, weights: Array, recurrent: Array) -> tuple[Value, ...]:
    gates, defaults = {"LSTM": (4, ["Sigmoid", "Tanh", "Tanh"]), "GRU": (3, ["Sigmoid", "Tanh"]), "RNN": (1, ["Tanh"])}[
        kind
    ]
    directions, width = recurrent.shape[0], recurrent.shape[2]
    batch_first = n.get("layout", 0)
    x = g.move_axis(n.x, 1, 0) if batch_first else n.x
    steps, batch = x.shape[:2]
    biases = n.constant(3, np.zeros((directions, 2 * gates * width))).reshape(directions, 2, -1)
    lengths = g.reshape(n.not_negative(n.input(4, np.full(batch, steps)), "length"), (-1, 1))
    n.required.append((apply("Less", lengths, steps + 1), f"is given a length over {steps}"))
    functions = _activations(n, n.get("activations", defaults * directions))
    outputs, finals = [], []
    for d in range(directions):
        peepholes = n.constant(7, np.zeros((directions, 3 * width)))[d].reshape(3, width)
        cell = _Cell(
            n,
            np.split(recurrent[d].T, gates, 1),
            np.split(biases[d, 1], gates),
            peepholes,
            functions[d * len(defaults) :][: len(defaults)],
        )
        state = [
            np.zeros((batch, width)) if n.input(i) is None else g.take(n.input(i), d, batch_first)
            for i in (5, 6)[: 1 + (kind == "LSTM")]
        ]
        # The inputs of all steps meet their weights in one product.
        driven = g.add(g.matmul(x, weights[d].T), biases[d, 0])
        hidden: dict[int, Value] = {}
        for step in range(steps)[:: -1 if d == 1 or n.get("direction") == "reverse" else 1]:
            parts = [g.take(g.take(driven, step, 0), range(k * width, (k + 1) * width), 1) for k in range(gates)]
            running = apply("Less", step, lengths)
            state = [g.where(running, new, old) for new, old in zip(getattr(cell, kind.lower())(parts, *state), state)]
            hidden[step] = g.reshape(g.mul(state[0], running), (1, 1, batch, width))
        outputs.append(g.concat([hidden[step] for step in range(steps)], 0))
        if n.input(5) is not None or n.input(6) is not None:  # ONNX Runtime ends an empty sequence with 0, and not its first state.
            state = [g.mul(value, apply("Less", 0, lengths)) for value in state]
        finals.append([g.reshape(value, (1, batch, width)) for value in state])
    results = [g.concat(outputs, 1), *(g.concat(values, 0) for values in zip(*finals))]
    return tuple(g.move_axis(y, -2, 0) if batch_first else y for y in results)


def _recurrent(n: Node) -> tuple[Value, ...]:
    if isinstance(n.inputs[1], Tensor) or isinstance(n.inputs[2], Tensor):
        raise Unsupported("its weights depend on the request")
    return unroll(n, n.op, n.inputs[1], n.inputs[2])


OPERATORS: dict[str, Operator] = dict.fromkeys(("LSTM", "GRU", "RNN"), _recurrent)
