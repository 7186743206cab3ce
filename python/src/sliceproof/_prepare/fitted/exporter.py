"""scikit-learn's other steps and models, which skl2onnx exports. They take and give float32."""

from typing import Any

import numpy as np
from onnx import compose

from ..graph import Array, Unsupported
from ..writer import ML
from .features import OPSETS, ROUNDING, Feature, Graph, Matrix, Number, Scores
from .samples import is_sparse


def _inlined(g: Graph, step: Any, features: str, width: int, options: dict[str, Any] | None) -> list[str]:
    """Returns the outputs."""
    from skl2onnx import to_onnx

    try:
        exported = to_onnx(step, np.zeros((1, width), np.float32), target_opset={"": OPSETS[""], ML: 3}, options=options)
    except Exception as error:  # noqa: BLE001 The exporter's errors have no other class in common.
        reason = "has no converter for it" if type(error).__name__.startswith("Missing") else f"says: {str(error).strip().partition(chr(10))[0]:.200}"
        raise Unsupported(f"prepare doesn't read its {type(step).__name__}, and skl2onnx {reason}") from None
    graph = compose.add_prefix_graph(exported.graph, f"{type(step).__name__}_{len(g.nodes)}/")
    g.node("Identity", features)
    g.nodes[-1].output[0] = graph.input[0].name
    g.nodes += graph.node
    g.constants |= {tensor.name: tensor for tensor in graph.initializer}
    return [value.name for value in graph.output]


def transform(g: Graph, step: Any, x: Matrix, sample: Any, is_exact: bool = False) -> list[Feature]:
    width, behind = sample.shape[1], frozenset().union(*map(g.reasons_behind, x.features))
    if len(behind) > 1:
        g.refuse_reasons(f"prepare can't follow single columns through its {type(step).__name__}: give all of that step's columns one reason")
    features = g.dense(x.features)
    y = g.reshape(g.cast(_inlined(g, step, features, len(x.features), None)[-1], np.float32), [width])
    g.behind[y] = behind
    if is_exact:
        return g.computed(y, width, np.float32)
    # A scaled column that is near 0 has the rounding of its usual values.
    rows = np.asarray(x.sample.toarray() if is_sparse(x.sample) else x.sample, np.float64)
    terms = g.apply("Max", g.apply("Abs", features), np.nan_to_num(np.abs(rows)).mean(0))
    sizes = g.apply("Add", g.apply("Abs", y), g.apply("MatMul", terms, _slopes(step, rows[:1])))
    if type(step).__name__ == "Normalizer":  # It keeps a zero that nothing has rounded, and LightGBM splits beside 0.
        is_rounded = np.array([isinstance(f, Number) and not (f.is_as_given and f.source.given is not None) for f in x.features])
        sizes = g.apply("Mul", sizes, g.apply("Max", g.cast(g.apply("Greater", g.apply("Abs", features), 0), np.float32), is_rounded))
    return g.computed(y, width, np.float32, g.apply("Mul", sizes, ROUNDING))


def _slopes(step: Any, row: Array) -> Array:
    """Says how much each result changes with each column, near a sample. A column's rounding reaches the result so many times."""
    moves = np.maximum(np.abs(row[0]), 1) / 1024
    y = step.transform(np.concatenate([row, row + np.diag(moves)]))
    y = np.asarray(y.toarray() if is_sparse(y) else y, np.float64)
    return np.asarray(np.nan_to_num(np.abs(y[1:] - y[0]) / moves[:, None]))


def read(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    options = {"zipmap": False} if hasattr(model, "classes_") else None
    width = np.asarray(getattr(model, method)(x.sample)).size // x.sample.shape[0]
    outputs = _inlined(g, model, g.dense(x.features), len(x.features), options)
    if method == "predict" or method == "predict_proba":
        return Scores(g.reshape(g.cast(outputs[-1 if method == "predict_proba" else 0], np.float32), [width]), width)
    # A support vector machine of two classes gives its margin as the first score.
    if width > 1 or getattr(model, "probability", False) is True or not hasattr(model, "support_"):
        raise Unsupported(f"prepare can't export the {method} of its {type(model).__name__}")
    return Scores(g.pick(outputs[-1], [0], 2), 1)
