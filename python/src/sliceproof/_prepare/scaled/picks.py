"""Computing the last layer for just the token that the head picks.

Only the keys and the values of that layer are needed for every token. So each pick is moved back through the steps that treat
every token alone, for as long as nothing else reads them. No result changes.
"""

from collections.abc import Sequence
from dataclasses import replace

from .program import Program, Step

# The inputs that may have a value for each token of the step's result.
_BY_TOKEN = {"Divide": [0], "Curve": [0], "Gather": [1], "Fit": [0], "Normalize": [0, 1], "Softmax": [0, 1], "Mark": [0, 1]}


def _by_token(p: Program, step: Step) -> dict[int, str] | None:
    """Returns the axes of the inputs of which a token's result needs only that token, or None if the step can't be computed for one."""
    if step.op != "Sum":
        return {i: axes for i in _BY_TOKEN[step.op] if (axes := p.axes[step.inputs[i]]).endswith("T")} if step.op in _BY_TOKEN else None
    terms, result = step.attributes["equation"].split("->")
    factors = [(axes, "," in term) for term in terms.split("+") for axes in term.split(",") if axes]
    own = {i: axes for i, (axes, _) in enumerate(factors) if "T" in axes}
    # The importer bounds a rotation by its constant's spectral norm, which it would not know of a picked one.
    is_rotation = any(factors[i][1] and step.inputs[i] in p.constants for i in own)
    return own if all(axes.endswith("T") for axes in [result, *own.values()]) and not is_rotation else None


def _needed_for_one(p: Program, steps: Sequence[Step]) -> dict[str, str]:
    """Returns the weights of the pick for each value of which nothing else is read."""
    readers: dict[str, set[str | None]] = {}  # None stands for one that reads every token
    found: dict[str, str] = {}
    for step in reversed(steps):
        wanted = {weights for name in step.outputs for weights in readers.get(name, ())}
        weights, own = wanted.pop() if len(wanted) == 1 else None, _by_token(p, step)
        if weights and own is not None:
            found |= dict.fromkeys(step.outputs, weights)
        else:
            weights, own = p.picks.get(step.outputs[0]), {0: ""}
        for i, name in enumerate(step.inputs):
            readers.setdefault(name, set()).add(weights if i in own else None)
    return found


def moved_back(p: Program, steps: Sequence[Step]) -> list[Step]:
    """The steps must all be needed."""
    narrowed, result = _needed_for_one(p, steps), dict[str, Step]()
    for step in steps:
        inputs, attributes = list(step.inputs), dict(step.attributes)
        if step.outputs[0] in p.picks and inputs[0] in narrowed:
            axes = p.axes[step.outputs[0]]
            inputs, attributes["equation"] = inputs[:1], f"{axes}->{axes}"
        elif weights := narrowed.get(step.outputs[0]):
            for i, axes in (_by_token(p, step) or {}).items():
                if (x := inputs[i]) not in narrowed:
                    inputs[i] = f"{x} at {weights}"
                    result.setdefault(inputs[i], Step("Sum", [x, weights], [inputs[i]], {"equation": f"{axes},Tz->{axes[:-1]}z", "coefficients": [1]}))
            if step.op == "Sum":
                attributes["equation"] = attributes["equation"].replace("T", "z")
        result[step.outputs[0]] = replace(step, inputs=inputs, attributes=attributes)
    return list(result.values())
