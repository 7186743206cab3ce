"""Models that answer by the nearest of some points. If two points are so nearly as far that rounding could choose between them, the result is marked."""

from functools import partial
from typing import Any

import numpy as np

from ..graph import Array
from ..writer import integers
from . import exporter
from .features import Graph, Matrix, Scores, precision_of

_ROUNDING = 2.0**-21  # a few of float32's last places


def _mean_of_nearest(g: Graph, x: Matrix, points: Array, count: int, answers: Array, is_single: bool = False) -> Scores:
    """is_single says that the model itself computes its distances in float32."""
    middle = np.median(points, 0).astype(np.float32)
    row = g.dense([f.through(partial(np.add, -centre), [("Sub", (centre,))]) for f, centre in zip(x.features, middle.tolist(), strict=True)])
    offsets = g.apply("Sub", g.reshape(row, [1, len(middle)]), points.astype(np.float64) - middle)
    squares = g.node("ReduceSumSquare", offsets, integers(2), keepdims=0)
    least = g.node("TopK", squares, integers(count + 1), largest=0)
    g.nodes[-1].output.append(places := least + "/places")
    last, following = (g.pick(least, [k], count + 1) for k in (count - 1, count))
    own = g.apply("Add", following, g.apply("Mul", g.node("ReduceL2", row, integers(1)), g.apply("Sqrt", following)))
    # scikit-learn computes a distance from the squares of both ends, which are not centred.
    error = g.apply("Add", own, g.apply("Mul", g.node("ReduceSumSquare", g.apply("Add", row, middle), integers(1)), 1 if is_single else 2.0**-29))
    g.marks.append(g.node("Not", g.node("Greater", g.apply("Sub", following, last), g.apply("Mul", error, _ROUNDING))))
    chosen = g.node("Gather", answers.astype(np.float32), g.pick(places, range(count), count + 1))
    return Scores(g.node("ReduceMean", chosen, integers(1), keepdims=0), answers.shape[1])


def cluster(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    centres = model.cluster_centers_
    return _mean_of_nearest(g, x, centres, 1, np.arange(len(centres))[:, None], precision_of(x.sample) is np.float32)


def neighbours(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    points = model._fit_X.toarray() if hasattr(model._fit_X, "toarray") else np.asarray(model._fit_X)
    is_plain = model.effective_metric_ == "euclidean" and model.weights == "uniform" and model.n_neighbors < len(points)
    if not is_plain or method == "predict_proba" and model.outputs_2d_:
        return exporter.read(g, model, x, method)
    answers = np.eye(len(model.classes_))[model._y] if method == "predict_proba" else model._y.reshape(len(points), -1)
    return _mean_of_nearest(g, x, points, model.n_neighbors, answers)
