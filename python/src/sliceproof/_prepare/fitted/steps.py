"""scikit-learn's steps before the model: pipelines, choices of columns, encoders, imputers and scalers."""

import copy
from collections.abc import Callable
from typing import Any

import numpy as np

from ..._frames import text_of_gap
from ..graph import Array, Unsupported
from . import exporter, functions
from .features import Coded, Feature, Function, Graph, Matrix, Number, Step, cases_of, is_gap
from .samples import is_sparse, rows_of, unseen, with_columns


def kind_of(step: Any) -> str:
    """Returns the name of the class. A class that is not scikit-learn's may do anything, whatever it derives from."""
    return type(step).__name__ if type(step).__module__.startswith("sklearn.") else f"{type(step).__module__}.{type(step).__name__}"


def picked(x: Matrix, places: Any) -> Matrix:
    return Matrix([x.features[i] for i in places], x.sample.iloc[:, places] if hasattr(x.sample, "iloc") else x.sample[:, places])


def transform(g: Graph, step: Any, x: Matrix) -> Matrix:
    # imbalanced-learn's samplers act only in training.
    if step is None or isinstance(step, str) or hasattr(step, "fit_resample"):
        return x
    sample = step.transform(x.sample.copy())
    if hasattr(step, "steps"):
        for _, each in step.steps:
            x = transform(g, each, x)
        return x
    if hasattr(step, "get_support") and type(step).__module__.startswith("sklearn."):
        return Matrix(picked(x, step.get_support(indices=True)).features, sample)
    features = _STEPS.get(kind_of(step), exporter.transform)(g, step, x, sample)
    if len(features) != sample.shape[1]:
        raise Unsupported(f"prepare misreads its {kind_of(step)}, which gives {sample.shape[1]} columns")
    return Matrix(features, sample)


def _weighted(features: list[Feature], weight: float | None) -> list[Feature]:
    return features if weight is None else [f.through(lambda x: x * weight, [("Mul", (weight,))]) for f in features]


def _by_columns(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    features = []
    for name, part, columns in step.transformers_:
        if part == "drop" or not (places := step._transformer_to_input_indices[name]):
            continue
        if np.isscalar(columns):
            raise Unsupported(f"its {kind_of(part)} takes the column {columns!r} as text: do that step before sending the request, and tie the text to the receipt with bound=")
        features += _weighted(transform(g, part, picked(x, places)).features, (step.transformer_weights or {}).get(name))
    return features


def _union(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    parts = [(transform(g, part, x).features, name) for name, part in step.transformer_list if part != "drop"]
    return [f for features, name in parts for f in _weighted(features, (step.transformer_weights or {}).get(name))]


def _are_same(a: Array | None, b: Array | None) -> bool:
    return a is b if a is None or b is None else np.array_equal(a, b, equal_nan=True)


def _encoder(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    """Asks the encoder what it makes of each category, of a gap, and of an unseen value."""
    count = len(x.features)
    widths = step._n_features_outs if kind_of(step) == "OneHotEncoder" else [sample.shape[1] // count] * count
    starts, given = np.cumsum([0, *widths]), x.sample.toarray() if is_sparse(x.sample) else x.sample

    def answers(i: int, values: list[Any]) -> Array:
        y = step.transform(with_columns(rows_of(given, [0] * len(values)), {i: values}))
        return np.asarray(y[:, starts[i] : starts[i + 1]].toarray() if is_sparse(y) else np.asarray(y)[:, starts[i] : starts[i + 1]])

    def answer(i: int, value: Any) -> Array | None:
        try:
            return answers(i, [value])
        except (ValueError, TypeError):
            return None

    features: list[Feature] = []
    for i, (feature, categories) in enumerate(zip(x.features, step.categories_, strict=True)):
        if isinstance(feature, Coded):
            code, table = feature.code, answers(i, list(feature.table))
        else:
            keys = [key for key in categories.tolist() if not is_gap(key)]
            swapped = [values[0] for op, values in feature.steps or () if op == "Swap"]
            keys += [key for key in swapped if key not in keys]
            *known, gap = cases_of(feature, keys)
            # The encoder may know a gap as None or as NaN.
            gap = next((key for key in categories.tolist()[::-1] if is_gap(key)), gap) if is_gap(gap) else gap
            feature.source.gap = gap if is_gap(gap) else np.nan
            others = [answer(i, gap), answer(i, unseen(feature.source, keys or [0]))]
            if keys and isinstance(keys[0], str):
                other_gap = np.nan if feature.source.gap is None else None
                if not _are_same(other := answer(i, cases_of(feature, [keys[0], other_gap])[1]), others[0]):
                    feature.source.other_gap = text_of_gap(other_gap)
                    keys, others = [*keys, feature.source.other_gap], [other, *others]
            code = g.code(feature.source, keys, [other is None for other in others])
            rows = [answers(i, known)] if known else []
            table = np.concatenate(rows + [np.zeros((1, widths[i])) if other is None else other for other in others])
        features += [Coded(code, column) for column in table.T]
    return features


def _marks(step: Any) -> tuple[Callable[[Array], Array], Any]:
    """Returns an imputer's test of a missing value, and that value unless it is a gap."""
    if isinstance(step.missing_values, (str, int, float, np.number)) and not is_gap(step.missing_values):
        return lambda x: x == step.missing_values, step.missing_values
    return lambda x: x != x, None  # noqa: PLR0124


def _indicator(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    is_missing, value = _marks(step)
    steps: list[Step] = [("Missing", ())] if value is None else [("Swap", (value, np.nan)), ("Missing", ())]

    def of(feature: Feature) -> Feature:
        if isinstance(feature, Number) and feature.source.dtype is object:
            return Coded(g.code(feature.source, [value] * (value is not None)), np.array([1.0, 0, 0] if value is not None else [1.0, 0]))
        return feature.through(lambda x: is_missing(x).astype(np.float32), steps)

    return [of(x.features[i]) for i in step.features_]


def _imputer(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    is_missing, value = _marks(step)
    if is_sparse(x.sample) and value == 0:
        raise Unsupported("it imputes the zeros of a sparse matrix")

    def filled(feature: Feature, fill: Any) -> Feature:
        def function(x: Array) -> Array:
            y = x.astype(object if isinstance(fill, str) else _precision(sample))
            y[is_missing(y)] = fill
            return y

        return feature.through(function, [("Fill", (fill,)) if value is None else ("Swap", (value, fill))])

    # A column that had no value in training is dropped.
    features = [filled(f, fill) for f, fill in zip(x.features, step.statistics_.astype(getattr(step, "_fill_dtype", None) or step.statistics_.dtype).tolist(), strict=True) if not is_gap(fill)]
    return features + (_indicator(g, step.indicator_, x, sample) if step.add_indicator else [])


def _precision(sample: Any) -> Any:
    return np.float32 if all(dtype == np.float32 for dtype in (sample.dtypes if hasattr(sample, "iloc") else [sample.dtype])) else np.float64


def _of_one_column(step: Any, i: int) -> Any:
    """Returns a copy of a step that was fitted column by column, for one of its columns."""
    alone = copy.copy(step)
    for name, value in vars(step).items():
        if name == "feature_names_in_":
            delattr(alone, name)
        elif isinstance(value, np.ndarray) and value.shape[-1:] == (step.n_features_in_,) and name != "references_":
            setattr(alone, name, value[..., i : i + 1])
        elif hasattr(value, "n_features_in_"):
            setattr(alone, name, _of_one_column(value, i))
    alone.n_features_in_, alone._sklearn_output_config = 1, {"transform": "default"}
    return alone


def _scaler_steps(step: Any, i: int) -> list[Step] | None:
    def each(*pairs: tuple[str, Any]) -> list[Step]:
        return [(op, (float(np.broadcast_to(values, step.n_features_in_)[i]),)) for op, values in pairs if values is not None]

    match kind_of(step):
        case "StandardScaler":
            return each(("Sub", step.mean_ if step.with_mean else None), ("Div", step.scale_))
        case "RobustScaler":
            return each(("Sub", step.center_), ("Div", step.scale_))
        case "MinMaxScaler":
            return each(("Sub", -step.min_ / step.scale_), ("Mul", step.scale_), *zip(("Max", "Min"), step.feature_range * step.clip, strict=False))
        case "MaxAbsScaler":
            return each(("Div", step.scale_), *zip(("Max", "Min"), (-1, 1) * getattr(step, "clip", False), strict=False))
        case "PowerTransformer" if step.method == "yeo-johnson":
            return each(("YeoJohnson", step.lambdas_)) + (_scaler_steps(step._scaler, i) or [] if step.standardize else [])
        case "Binarizer":
            return each(("Above", step.threshold))
    return None


def _scaler(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    """Takes any step that has a rising function for each column."""
    from scipy import sparse
    from sklearn import config_context

    if not g.trees_only and _scaler_steps(step, 0) is None:
        return exporter.transform(g, step, x, sample)

    def function(alone: Any) -> Function:
        def apply(values: Array) -> Array:
            column = values.astype(_precision(sample))[:, None]
            column = np.where(column > 0, column, np.nan) if getattr(step, "method", "") == "box-cox" else column
            # A sparse matrix is multiplied by the inverse of a scale, which rounds otherwise.
            with config_context(assume_finite=True):
                y = alone.transform(sparse.csr_matrix(column)).toarray() if is_sparse(x.sample) else alone.transform(column)
            return np.asarray(y)[:, 0]

        return apply

    return [f.through(function(_of_one_column(step, i)), _scaler_steps(step, i)) for i, f in enumerate(x.features)]


def _bins(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    if step.encode == "ordinal" and g.trees_only:
        return _scaler(g, step, x, sample)
    features: list[Feature] = []
    for feature, edges in zip(x.features, step.bin_edges_, strict=True):
        count = len(edges) - 1
        if isinstance(feature, Coded):
            code, bins = feature.code, np.searchsorted(edges[1:-1], feature.table, "right")
        else:
            values = g.numbers([feature], np.float64)
            passed = [g.cast(g.node("GreaterOrEqual", values, np.array(edge)), np.float32) for edge in edges[1:]]
            code, bins = g.chosen(g.cast(g.node("Sum", *passed), np.int64), count + 1), np.arange(count + 1).clip(max=count - 1)
            feature.source.edges.append(edges)
        features += [Coded(code, bins)] if step.encode == "ordinal" else [Coded(code, 1.0 * (bins == k)) for k in range(count)]
    return features


_STEPS: dict[str, Callable[[Graph, Any, Matrix, Any], list[Feature]]] = {
    "ColumnTransformer": _by_columns,
    "FeatureUnion": _union,
    "SimpleImputer": _imputer,
    "MissingIndicator": _indicator,
    "FunctionTransformer": functions.transform,
    "KBinsDiscretizer": _bins,
    **dict.fromkeys(["OneHotEncoder", "OrdinalEncoder", "TargetEncoder"], _encoder),
    **dict.fromkeys(["StandardScaler", "RobustScaler", "MinMaxScaler", "MaxAbsScaler", "Binarizer", "PowerTransformer", "QuantileTransformer"], _scaler),
}
