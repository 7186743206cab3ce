"""LightGBM's trees, from the text that it saves."""

from typing import Any

import numpy as np

from ..graph import Array, Unsupported
from . import forest, links
from .features import Graph, Matrix, Number, Scores
from .forest import Forest, Tree
from .samples import categories_of

_LINKS = {
    "Identity": "regression regression_l1 huber fair quantile mape lambdarank rank_xendcg custom",
    "Sigmoid": "binary multiclassova cross_entropy",
    "Exp": "poisson gamma tweedie",
    "Softmax": "multiclass",
    "Softplus": "cross_entropy_lambda",
}
_ZERO = float(np.float32(1e-35))  # LightGBM takes anything up to this for 0
# A split's decision_type has these bits, and above them what it takes for a gap.
_CATEGORICAL, _DEFAULT_LEFT = 1, 2
_NO_GAPS, _ZERO_IS_GAP = 0, 1


def _booster(model: Any) -> Any:
    return model.booster_ if hasattr(model, "fit") else model


def _sections(model: Any, **which: int) -> list[dict[str, str]]:
    """Returns the header and each tree. The text ends at the best iteration, as predict does."""
    text = _booster(model).model_to_string(**which).partition("end of trees")[0]
    return [dict(line.partition("=")[::2] for line in section.split("\n")) for section in text.split("\nTree=")]


def method_of(model: Any) -> str:
    objective = _sections(model, num_iteration=1)[0].get("objective", "custom").split()[0]
    gives_probabilities = hasattr(model, "predict_proba") if hasattr(model, "booster_") else objective in ("binary", "multiclass", "multiclassova")
    return "predict_proba" if gives_probabilities else "predict"


def names_of(model: Any) -> Any:
    names = _booster(model).feature_name()
    return None if names[0] == "Column_0" else names


def predict(model: Any, rows: Any, method: str) -> Any:
    return getattr(model, method if hasattr(model, "booster_") else "predict")(rows)


def _read(x: Array) -> Array:
    return np.where(np.abs(x) <= _ZERO, 0, x.astype(np.float64))


def _read_integers(x: Array) -> Array:
    """LightGBM rounds an array of integers to float32, though not a frame of them. That changes only the large ones."""
    return np.where(np.abs(x) > 1 << 24, x.astype(np.float32), _read(x))


def _tree(saved: dict[str, str], target: int, weight: float) -> Tree:
    """The leaves follow the splits."""
    if saved.get("is_linear") == "1":
        raise Unsupported("it was trained with linear_tree")

    def numbers(name: str, dtype: type = np.int64) -> Array:
        return np.array(saved.get(name, "").split(), dtype)

    values, kinds, limits = numbers("leaf_value", np.float64), numbers("decision_type"), numbers("threshold", np.float64)

    def padded(of_splits: Array, fill: int = 0) -> Array:
        return np.append(of_splits, np.full(len(values), fill, of_splits.dtype))

    bits, bounds = np.unpackbits(numbers("cat_threshold").astype("<u4").view(np.uint8), bitorder="little"), 32 * numbers("cat_boundaries")
    members: dict[int, Any] = {int(i): np.flatnonzero(bits[bounds[int(limits[i])] : bounds[int(limits[i]) + 1]]).tolist() for i in np.flatnonzero(kinds & _CATEGORICAL)}
    gaps, is_number = kinds >> 2, kinds & _CATEGORICAL == 0
    gap_is_yes = is_number & np.where(gaps == _NO_GAPS, limits >= 0, kinds & _DEFAULT_LEFT != 0)
    yes, no = (padded(np.where(child < 0, len(kinds) + ~child, child), -1) for child in (numbers("left_child"), numbers("right_child")))
    cover = np.resize(np.concatenate([numbers("internal_count"), numbers("leaf_count")]), len(yes))
    all_values = np.append(np.zeros(len(kinds)), values * weight)[:, None]
    return Tree(yes, no, padded(numbers("split_feature")), padded(limits), padded(gap_is_yes), all_values, cover, target, members, padded(is_number & (gaps == _ZERO_IS_GAP)))


def read(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    header, *saved = _sections(model)
    objective, *options = header.get("objective", "custom").split()
    link, width = "SignedSquare" if "sqrt" in options else links.link_of(objective, _LINKS), int(header["num_tree_per_iteration"])
    weight = width / len(saved) if "average_output" in header else 1
    trees = [_tree(tree, i % width, weight) for i, tree in enumerate(saved)]

    features, stored = list(x.features), _booster(model).pandas_categorical or []
    places = [i for i, given in enumerate(categories_of(x.sample)) if given is not None]
    if hasattr(x.sample, "columns"):
        if len(places) != len(stored):
            raise Unsupported(f"it was trained on {len(stored)} categorical columns, and the samples have {len(places)}: give those columns the type category")
        for i, known in zip(places, stored, strict=True):
            features[i] = g.coded(features[i], known)
    kind = x.sample.dtype.kind if isinstance(x.sample, np.ndarray) else "f"
    for feature in features:
        if isinstance(feature, Number) and kind in "iu":
            feature.source.rounds_integers = True
    sums = forest.write(g, Forest(trees, np.zeros(width), _read_integers if kind in "iu" else _read, [0.0] * any(np.any(tree.skips) for tree in trees), above=-1), features)
    if method == "decision_function":
        return sums
    if method == "predict_proba" and link not in ("Sigmoid", "Softmax"):
        raise Unsupported(f"its objective, {objective}, gives no probabilities")
    scores = links.linked(g, sums, link, next((float(option[8:]) for option in options if option.startswith("sigmoid:")), 1))
    return links.both_classes(g, scores) if method == "predict_proba" else scores
