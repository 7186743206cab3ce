"""The operators of ai.onnx.ml, in which skl2onnx writes scikit-learn's linear models and preprocessing."""

import itertools
from typing import Any

import numpy as np

from . import graph as g
from . import trees
from .graph import Array, Tensor, Unsupported, Value
from .graph import elementwise as apply
from .node import Node, Operator
from .operators import reduction


def _listed(n: Node, *names: str) -> Array:
    """Returns whichever of some attributes the node has."""
    values = next(n.get(name) for name in names if n.get(name) is not None and len(n.get(name)))
    return np.array(values, object if isinstance(values[0], str) else None)


def _rows(n: Node) -> Value:
    return g.reshape(n.x, (-1, n.x.shape[-1]))


def _transform(n: Node, scores: Value, name: str = "") -> Value:
    match name or n.get("post_transform", "NONE"):
        case "NONE":
            return scores
        case "LOGISTIC":
            return apply("Sigmoid", scores)
        case "SOFTMAX":
            return g.along("Softmax", scores, -1)
    raise Unsupported(f"its post_transform is {n.get('post_transform')}")


def _linear(n: Node) -> Value:
    weights = np.reshape(n.get("coefficients"), (-1, n.x.shape[-1]))
    return g.add(g.matmul(_rows(n), weights.T), np.array(n.get("intercepts") or 0))


def _linear_classifier(n: Node) -> tuple[Value, Value]:
    scores, labels = _linear(n), _listed(n, "classlabels_ints", "classlabels_strings")
    if scores.shape[-1] == 1:
        scores = g.mul(scores, np.array([-1, 1]))
    return g.gather(labels, g.argmax(scores, -1)), _transform(n, scores)


def _kernel_sums(n: Node, weights: Array) -> Value:
    """Returns the kernel of the input and each support vector, times some weights, plus rho."""
    x, kind = _rows(n), n.get("kernel_type", "LINEAR")
    vectors = np.reshape(n.get("support_vectors"), (-1, x.shape[-1]))
    gamma, offset, degree = n.get("kernel_params", (0, 0, 0))
    if kind == "LINEAR":
        return g.add(g.matmul(x, vectors.T @ weights), np.array(n.get("rho")))
    if kind == "RBF":
        distances = Tensor("Distances", [x, vectors], (x.shape[0], len(vectors)))  # their squares
        kernel = apply("Exp", g.mul(distances, -gamma))
    else:
        inner = g.add(g.mul(g.matmul(x, vectors.T), gamma), offset)
        kernel = apply("Pow", inner, degree) if kind == "POLY" else apply("Tanh", inner)
    return g.add(g.matmul(kernel, weights), np.array(n.get("rho")))


def _svm_regressor(n: Node) -> Value:
    weights = np.reshape(n.get("coefficients"), (-1, 1))
    n.get("kernel_params")  # With no support vectors, they count for nothing.
    y = _kernel_sums(n, weights) if n.get("n_supports") else g.add(g.matmul(_rows(n), weights), np.array(n.get("rho")))
    return g.sub(g.mul(apply("Less", 0, y), 2), 1) if n.get("one_class") else y


def _svm_classifier(n: Node) -> tuple[Value, Value]:
    labels = _listed(n, "classlabels_ints", "classlabels_strings")
    if not n.get("vectors_per_class") or n.get("prob_a") and len(labels) > 2:
        raise Unsupported("it needs support vectors, and for more than two classes scikit-learn's probability=False")
    coefficients = np.reshape(n.get("coefficients"), (len(labels) - 1, -1))
    owner = np.repeat(np.arange(len(labels)), n.get("vectors_per_class"))
    first, second = np.array(list(itertools.combinations(range(len(labels)), 2))).T
    margins = _kernel_sums(
        n,
        np.array(
            [coefficients[j - 1] * (owner == i) + coefficients[i] * (owner == j) for i, j in zip(first, second)]
        ).T,
    )
    one_hot = np.eye(len(labels))
    votes = g.add(g.matmul(apply("Less", 0, margins), one_hot[first] - one_hot[second]), one_hot[second].sum(0))
    if n.get("prob_a"):
        logits = g.mul(g.add(g.mul(margins, n.get("prob_a")[0]), n.get("prob_b")[0]), np.array([-1, 1]))
        scores = apply("Coupled", apply("Sigmoid", logits))
    else:
        scores = _transform(n, g.mul(margins, np.array([-1, 1])) if len(labels) == 2 else margins)
    return g.gather(labels, g.argmax(votes, -1)), scores


def _normalizer(n: Node) -> Value:
    kind = n.get("norm", "MAX")
    if kind == "L2":
        return g.along("Unit", n.x, -1, by_squares=True)
    if kind == "L1" and n.x.op == "Softmax":
        return g.reshape(n.x, n.x.shape)
    # ONNX Runtime's maximum passes over a NaN.
    size = reduction("L1", n.x, [-1]) if kind == "L1" else reduction("Max", apply("Present", n.x), [-1])
    return apply("Div", n.x, apply("Nonzero", size))


def _imputer(n: Node) -> Value:
    missing = n.get("replaced_value_float", 0) if n.get("imputed_value_floats") else n.get("replaced_value_int64", 0)
    values = _listed(n, "imputed_value_floats", "imputed_value_int64s")
    values = values if len(values) == n.x.shape[-1] else values[:1]
    if not np.isnan(missing):
        return g.where(apply("Equal", n.x, missing), values, n.x)
    return g.where(apply("IsNaN", n.x), values, n.x)


def _one_hot_encoder(n: Node) -> Value:
    keys = _listed(n, "cats_int64s", "cats_strings")
    x = n.x
    if n.types[0].kind == "f":
        if np.abs(keys).max() >= g.EXACT:
            raise Unsupported(g.INEXACT)
        x = g.truncate(x)
    # Without a last row, which is all zeros, a request with an unknown category is refused.
    return g.one_hot(g.lookup(x, keys, np.arange(len(keys)), len(keys)), len(keys) + n.get("zeros", 1), len(keys))


def _mapped(x: Any, dtype: np.dtype[Any], keys: Array, values: Array, default: float) -> Value:
    if len(np.unique(keys)) < len(keys):
        raise Unsupported("it lists a key twice")
    if keys.dtype.kind == "f" and (is_gap := np.isnan(keys)).any():  # A card has no NaN. It looks up a known key in its place.
        missing, known = apply("IsNaN", x), keys[~is_gap]
        return g.where(missing, values[is_gap], _mapped(g.where(missing, known[0], x), dtype, known, values[~is_gap], default) if known.size else default)
    if dtype != np.float64:
        return g.lookup(x, keys, values, default)
    if x.op == "Widened" and (possible := keys == keys.astype(np.float32)).any():
        y: Value = g.noted(lambda: g.lookup(x, keys[possible].astype(np.float32), values[possible], default), False, "")
        return y
    return g.wide_lookup(x, keys, values, default)


def _table(n: Node) -> tuple[Array, Array]:
    """Returns the keys and the values of a LabelEncoder or a CategoryMapper."""
    if n.op == "CategoryMapper" or n.get("classes_strings"):
        words = _listed(n, "cats_strings", "classes_strings")
        numbers = np.array(n.get("cats_int64s", range(len(words))), np.int64)
        return (words, numbers) if n.types[0] == object else (numbers, words)
    keys, values = (_listed(n, *(f"{side}_{kind}" for kind in ("strings", "int64s", "floats", "tensor"))) for side in ("keys", "values"))
    return keys, values.astype(np.float32) if n.get("values_floats") else values


def _label_encoder(n: Node) -> Value:
    keys, values = _table(n)
    if keys.dtype.kind == "f" and n.runtime.opsets["ai.onnx.ml"] < 4:  # Until then a NaN equals no key.
        if np.isnan(keys).all():
            raise Unsupported("its only key is NaN, which matches nothing before opset 4 of ai.onnx.ml")
        keys, values = keys[~np.isnan(keys)], values[~np.isnan(keys)]
    if n.types[0] == object and any(t.op == "Embed" for t in g.ancestors([n.x])):
        raise Unsupported("it looks up strings that the model has computed")
    default = {"O": n.get("default_string", "_Unused"), "f": n.get("default_float", 0)}.get(values.dtype.kind, n.get("default_int64", -1))
    table = np.append(values, n.get("default_tensor", default))
    if values.dtype.kind in "iu" and (table != table.astype(np.float32)).any():
        raise Unsupported(g.INEXACT)
    # A card's tables hold float32. They are public, so they may number the categories, but not weigh them as a target encoder does.
    if values.dtype == object or not np.array_equal(table, np.rint(np.nan_to_num(table)).astype(np.float32)):
        places = _mapped(n.x, n.types[0], keys, np.arange(len(keys)), len(keys))
        if values.dtype != object and (is_gap := np.isnan(table)).any():  # No file may hold a NaN, so it is 0 / 0.
            return apply("Div", g.gather(np.where(is_gap, 0, table), places), g.gather(1.0 - is_gap, places))
        return g.gather(table, places)
    return _mapped(n.x, n.types[0], keys, values, table[-1])


def result_type(n: Node, output: int) -> np.dtype[Any]:
    """Returns the type of a result, for any operator here that doesn't keep its operand's."""
    if n.op in ("LabelEncoder", "CategoryMapper"):
        return _table(n)[1].dtype
    if n.op.endswith("Classifier") and output == 0:
        return np.dtype(object if n.get("classlabels_strings") else np.int64)
    return np.dtype(np.float32)


def _array_feature_extractor(n: Node) -> Value:
    index = g.reshape(n.not_negative(n.inputs[1]), [-1])
    y = (
        g.move_axis(g.gather(g.move_axis(n.x, -1, 0), index), 0, -1)
        if isinstance(index, Tensor)
        else g.take(n.x, index, -1)
    )
    return g.with_rank(y, max(2, y.ndim))


def _feature_vectorizer(n: Node) -> Value:
    rows = [g.reshape(x, (x.shape[0], -1)) for x in n.inputs]
    if n.get("inputdimensions") != [x.shape[1] for x in rows]:
        raise Unsupported("it cuts or pads its inputs")
    return g.concat(rows, 1)


def _tree_classifier(n: Node) -> tuple[Value, Value]:
    label, scores, transform = trees.classify(n, _listed(n, "classlabels_int64s", "classlabels_strings"))
    return label, _transform(n, scores, transform)


def _tree_ensemble(n: Node) -> Any:
    raise Unsupported("give a model of trees alone to sliceproof as it is. Beside other models, export them with opset 3 of ai.onnx.ml")


OPERATORS: dict[str, Operator] = {
    "LinearRegressor": lambda n: _transform(n, _linear(n)),
    "LinearClassifier": _linear_classifier,
    "SVMRegressor": _svm_regressor,
    "SVMClassifier": _svm_classifier,
    "Scaler": lambda n: g.mul(g.sub(n.x, np.array(n.get("offset", 0))), np.array(n.get("scale", 1))),
    "Normalizer": _normalizer,
    "Binarizer": lambda n: apply("Less", n.get("threshold", 0), n.x),
    "Imputer": _imputer,
    "OneHotEncoder": _one_hot_encoder,
    "LabelEncoder": _label_encoder,
    "CategoryMapper": _label_encoder,
    "ArrayFeatureExtractor": _array_feature_extractor,
    "FeatureVectorizer": _feature_vectorizer,
    "ZipMap": lambda n: Tensor("ZipMap", [n.x], n.x.shape, **n.attributes),
    "TreeEnsembleRegressor": lambda n: _transform(n, *trees.regress(n)),
    "TreeEnsembleClassifier": _tree_classifier,
    "TreeEnsemble": _tree_ensemble,
}
