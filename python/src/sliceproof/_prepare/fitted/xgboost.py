"""XGBoost's trees, from the JSON that it saves."""

import itertools
import json
from typing import Any

import numpy as np

from ..graph import Array, Unsupported
from . import forest, links
from .features import ROUNDING, Graph, Matrix, Number, Scores
from .forest import Forest, Tree
from .samples import categories_of, is_sparse

_LINKS = {
    "Identity": "reg:squarederror reg:linear reg:squaredlogerror reg:pseudohubererror reg:absoluteerror reg:quantileerror binary:logitraw "
    "rank:ndcg rank:map rank:pairwise",
    "Sigmoid": "binary:logistic reg:logistic",
    "Exp": "count:poisson reg:gamma reg:tweedie survival:cox survival:aft",
    "Softmax": "multi:softprob multi:softmax",
}


def booster_of(model: Any) -> Any:
    return model.get_booster() if hasattr(model, "get_booster") else model


def method_of(model: Any) -> str:
    objective = json.loads(booster_of(model).save_config())["learner"]["objective"]["name"]
    gives_probabilities = hasattr(model, "predict_proba") if hasattr(model, "get_booster") else objective in ("binary:logistic", "multi:softprob", "multi:softmax")
    return "predict_proba" if gives_probabilities else "predict"


def names_of(model: Any) -> Any:
    return booster_of(model).feature_names


def predict(model: Any, rows: Any, method: str) -> Any:
    if hasattr(model, "get_booster"):
        return getattr(model, method)(rows)
    import xgboost

    matrix = xgboost.DMatrix(rows, enable_categorical=True)
    if json.loads(model.save_config())["learner"]["objective"]["name"] != "multi:softmax":
        return model.predict(matrix, validate_features=hasattr(rows, "columns"))
    powers = np.exp(model.predict(matrix, output_margin=True).astype(np.float64))  # Its predict gives only the class.
    return powers / powers.sum(1, keepdims=True)


def _tree(saved: dict[str, Any], target: int, weight: float) -> Tree:
    left, right, conditions = np.array(saved["left_children"]), np.array(saved["right_children"]), np.array(saved["split_conditions"], np.float32)
    values: Array = conditions[:, None]
    width = int(saved["tree_param"]["size_leaf_vector"])
    if width > 1 and "leaf_weights" in saved:
        values = np.array(saved["leaf_weights"], np.float32).reshape(-1, width)[np.where(left < 0, right, 0)]
    elif width > 1:
        values = np.array(saved["base_weights"], np.float32).reshape(-1, width)
    spans = zip(saved["categories_nodes"], saved["categories_segments"], saved["categories_sizes"], strict=True)
    members: dict[int, Any] = {node: saved["categories"][start : start + size] for node, start, size in spans}
    swapped = np.isin(np.arange(len(left)), list(members)) & (left >= 0)  # A split's categories go right.
    yes, no, gap_is_yes = np.where(swapped, right, left), np.where(swapped, left, right), np.array(saved["default_left"], bool) != swapped
    limits = np.nextafter(conditions, np.float32(-np.inf))  # It tests for "less".
    cover = np.resize(saved.get("sum_hessian") or [1.0], len(left))
    return Tree(yes, no, np.array(saved["split_indices"]), limits, gap_is_yes, values.astype(np.float64) * weight, cover, target, members)


def _trained_categories(saved: dict[str, Any] | None, given: list[Any]) -> list[Any]:
    """Before release 3.1 XGBoost saved no categories, and took those of each frame."""
    if not saved or not saved["values"] or "offsets" not in saved:
        return saved["values"] if saved and saved["values"] else given
    text = bytes(byte & 255 for byte in saved["values"])
    if text.isascii():
        return [text[start:end].decode() for start, end in itertools.pairwise(saved["offsets"])]
    # XGBoost 3.2 counts a category's characters and saves as many bytes, so the last categories are cut off.
    if not "".join(map(str, given)).encode().startswith(text) or len(given) != len(saved["offsets"]) - 1:
        raise Unsupported("XGBoost has not saved its categories whole, since they are not ASCII: give samples whose categorical columns have the types that they had in training")
    return given


def read(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    booster = booster_of(model)
    learner = json.loads(booster.save_raw("json"))["learner"]
    objective, saved, parameters = learner["objective"]["name"], learner["gradient_booster"], learner["learner_model_param"]
    link = links.link_of(objective, _LINKS)
    width = max(int(parameters["num_class"]), int(parameters.get("num_target", 1)))
    base: Array = np.resize(np.array(parameters["base_score"].strip("[]").split(","), np.float32), width).astype(np.float64)
    base = np.log(base / (1 - base)) if link == "Sigmoid" else np.log(base) if link == "Exp" else base
    if saved["name"] == "gblinear":
        raise Unsupported("its booster is gblinear: use scikit-learn's linear models")
    trees = saved.get("gbtree", saved)["model"]
    count = len(trees["trees"])
    if booster is not model and (best := booster.attr("best_iteration")) is not None:  # Only the wrappers stop there.
        count = trees["iteration_indptr"][int(best) + 1]
    weights = saved.get("weight_drop") or trees.get("weight_drop") or [1.0] * count
    listed = [_tree(trees["trees"][i], trees["tree_info"][i], weights[i]) for i in range(count)]

    features, stored = list(x.features), trees.get("cats", {}).get("enc") or [None] * len(x.features)
    for i, given in enumerate(categories_of(x.sample)):
        if known := _trained_categories(stored[i], given or []):
            if isinstance(feature := features[i], Number):  # XGBoost 3.2 refuses an unseen value, or takes it for a neighbour in their order.
                feature.source.knows_unseen = False
            features[i] = g.coded(feature, known)
            if not stored[i] or not stored[i]["values"]:
                g.notes.add("The model has no list of its categories, so they are numbered as the samples' types number them. Those must be the types of training.")
    gap = getattr(model, "missing", None)
    gap_values = [] if gap is None or np.isnan(gap) else [float(np.float32(gap))]
    sums = forest.write(g, Forest(listed, base, forest.as_float32, gap_values, is_sparse(x.sample)), features)
    g.last_bits = ROUNDING
    if link == "Exp":  # XGBoost rounds the sum to float32 after each tree. Those errors add up as chance does.
        g.rounding = 3 * 2.0**-24 * float(np.abs(base).max() + 1) * (count / width) ** 0.5
    if method != "predict_proba":
        return links.linked(g, sums, link)
    if link not in ("Sigmoid", "Softmax"):
        raise Unsupported(f"its objective, {objective}, gives no probabilities")
    return links.both_classes(g, links.linked(g, sums, link))
