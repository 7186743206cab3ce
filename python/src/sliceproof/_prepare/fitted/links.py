"""From sums to what a model's method gives."""

from ..graph import Unsupported
from ..writer import integers
from .features import Graph, Scores


def both_classes(g: Graph, second: Scores) -> Scores:
    """Takes the second class's probability, or else those of all classes."""
    return Scores(g.join([g.apply("Sub", 1, second.tensor), second.tensor]), 2, second.shares) if second.width == 1 else second


def normalized(g: Graph, scores: Scores, if_all_zero: float | None = None) -> Scores:
    """Takes each class's probability against all others. if_all_zero is what each class gets if all of those are 0.

    It is None where only float32's underflow makes them so. The result is then NaN, and marked."""
    if scores.width == 1:
        return both_classes(g, scores)
    total = g.node("ReduceSum", scores.tensor, integers(1))
    y = g.apply("Div", scores.tensor, total)
    return Scores(y if if_all_zero is None else g.apply("Where", g.apply("Greater", total, 0), y, g.apply("Add", total, if_all_zero)), scores.width, scores.shares)


def linked(g: Graph, sums: Scores, link: str, gain: float = 1) -> Scores:
    x = sums.tensor if gain == 1 else g.apply("Mul", sums.tensor, gain)
    match link:
        case "Identity" | "Exp" | "Sigmoid" | "Softmax" | "Relu" | "Tanh":
            x = g.apply(link, x)
        case "Softplus":
            x = g.apply("Add", g.apply("Max", x, 0), g.apply("Log", g.apply("Add", g.apply("Exp", g.apply("Neg", g.apply("Abs", x))), 1)))
        case "SignedSquare":
            x = g.apply("Mul", x, g.apply("Abs", x))
    return Scores(x, sums.width, sums.shares)


def probabilities(g: Graph, sums: Scores, gain: float = 1) -> Scores:
    """Takes the logit of the second class, or else those of all classes."""
    return both_classes(g, linked(g, sums, "Sigmoid" if sums.width == 1 else "Softmax", gain))


def link_of(objective: str, links: dict[str, str]) -> str:
    """links maps each link to its objectives, with spaces between them."""
    for link, objectives in links.items():
        if objective in objectives.split():
            return link
    raise Unsupported(f"prepare doesn't know its objective, {objective}")
