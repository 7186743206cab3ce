"""scikit-learn's steps before the model: pipelines, choices of columns, encoders, imputers and scalers."""

import copy
import functools
import inspect
from collections.abc import Callable
from typing import Any

import numpy as np

from ..._frames import NAN_TEXT, NONE_TEXT
from ..graph import Array, Unsupported
from . import demands, exporter, functions, jumps, libraries, values
from .features import Coded, Feature, Function, Graph, Matrix, Number, Source, Step, cases_of, gaps_of, is_gap, precision_of
from .samples import is_sparse, rows_of, unseen, with_columns

#: The parameters of the steps whose arithmetic is written out here. A later release may add one that changes it.
_PARAMETERS = {
    "StandardScaler": "with_mean with_std",
    "RobustScaler": "with_centering with_scaling quantile_range unit_variance",
    "MinMaxScaler": "feature_range clip",
    "MaxAbsScaler": "clip",
    "PowerTransformer": "method standardize",
    "SimpleImputer": "missing_values strategy fill_value add_indicator keep_empty_features",
    "MissingIndicator": "missing_values features sparse error_on_new",
    "KBinsDiscretizer": "n_bins encode strategy quantile_method dtype subsample random_state",
    "PolynomialFeatures": "degree interaction_only include_bias order",
    "FunctionTransformer": "func inverse_func validate accept_sparse check_inverse feature_names_out kw_args inv_kw_args",
}


def kind_of(step: Any) -> str:
    """Returns the name of the library's class. It raises Unsupported for a step that may do anything else than that class is known to."""
    kind = libraries.own_class(step)
    for name, parameter in inspect.signature(kind).parameters.items() if kind.__name__ in _PARAMETERS else ():
        if name not in ("copy", *_PARAMETERS[kind.__name__].split()) and getattr(step, name) is not parameter.default:
            raise Unsupported(f"prepare doesn't know the parameter {name} of its {kind.__name__}")
    return kind.__name__


def picked(x: Matrix, places: Any) -> Matrix:
    return Matrix([x.features[i] for i in places], x.sample.iloc[:, places] if hasattr(x.sample, "iloc") else x.sample[:, places])


def transform(g: Graph, step: Any, x: Matrix) -> Matrix:
    # imbalanced-learn's samplers act only in training.
    if step is None or isinstance(step, str) or hasattr(step, "fit_resample") and not hasattr(step, "transform"):
        return x
    if (kind := kind_of(step)) == "Pipeline":
        return functools.reduce(lambda x, each: transform(g, each[1], x), step.steps, x)
    if kind == "FrozenEstimator":
        return transform(g, step.estimator, x)
    sample, read = step.transform(x.sample.copy()), _STEPS.get(kind, exporter.transform)
    sample = sample.to_pandas() if hasattr(sample, "to_pandas") else sample  # set_output may ask for Polars.
    if read not in (_by_columns, _union, _encoder, functions.transform):
        demands.follow(g, x, step.transform)
    features = picked(x, step.get_support(indices=True)).features if hasattr(step, "get_support") else read(g, step, x, sample)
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


def _note_gaps(source: Source, cases: dict[Any, Any], categories: list[Any]) -> None:
    """Learns from an encoder's categories which gaps training had. cases has what the encoder is given for each gap of a request."""
    for category in filter(is_gap, categories):
        # A function may have made the encoder's gap of another value, and then the column's own gap doesn't reach it.
        if is_gap(cases.get(None if category is None else np.nan, cases[np.nan])):
            source.trained_gaps.add(NONE_TEXT if category is None else NAN_TEXT)
    for gap, case in cases.items():
        if case in source.own_fills and case in categories:
            source.trained_gaps.add(NONE_TEXT if gap is None else NAN_TEXT)


def _encoder(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    """Asks the encoder what it makes of each category, of a gap, and of an unseen value."""
    count = len(x.features)
    widths = step._n_features_outs if kind_of(step) == "OneHotEncoder" else [sample.shape[1] // count] * count
    starts, given = np.cumsum([0, *widths]), x.sample.toarray() if is_sparse(x.sample) else x.sample

    def answers(i: int, cases: list[Any]) -> Array:
        y = step.transform(with_columns(rows_of(given, [0] * len(cases)), {i: cases}))
        return np.asarray(y[:, starts[i] : starts[i + 1]].toarray() if is_sparse(y) else np.asarray(y)[:, starts[i] : starts[i + 1]])

    def each_answer(i: int, cases: list[Any]) -> list[Array | None]:
        """Has None for a case that the encoder refuses."""
        try:
            return list(answers(i, cases)[:, None]) if cases else []
        except (ValueError, TypeError):
            return [None] if len(cases) == 1 else each_answer(i, cases[: len(cases) // 2]) + each_answer(i, cases[len(cases) // 2 :])

    features: list[Feature] = []
    for i, (feature, categories) in enumerate(zip(x.features, step.categories_, strict=True)):
        if isinstance(feature, Coded):
            code, table = feature.code, answers(i, list(feature.table))
        else:
            feature = feature if feature.is_as_given else g.settled(feature)
            source, keys = feature.source, feature.with_swapped([key for key in categories.tolist() if not is_gap(key)])
            cases = cases_of(feature, keys)
            _note_gaps(source, dict(zip(gaps_of(source), cases[len(keys) :], strict=True)), categories.tolist())
            # A column of numbers has one gap, which the encoder may know as None.
            cases = [source.gap if is_gap(case) and source.dtype is not object else case for case in cases]
            rows = each_answer(i, cases[: len(keys)]) + [row for case in (*cases[len(keys) :], unseen(source, keys or [0])) for row in each_answer(i, [case])]
            if source.dtype is object:
                source.compare_gaps(rows[-3], rows[-2])
            code = g.code(source, keys, [row is None for row in rows])
            table = np.concatenate([np.zeros((1, widths[i])) if row is None else row for row in rows])
        features += [Coded(code, column) for column in table.T]
    return features


def _marks(step: Any, feature: Feature) -> tuple[Callable[[Array], Array], Any]:
    """Returns an imputer's test of a missing value, and that value unless it is a gap."""
    from sklearn.utils._mask import _get_mask

    if isinstance(feature, Number) and step.missing_values is None:
        feature.source.imputes_none = True
    if isinstance(step.missing_values, (str, int, float, np.number)) and not is_gap(step.missing_values):
        return lambda x: x == step.missing_values, step.missing_values
    # A column of numbers has one gap, whichever the imputer knows.
    return lambda x: _get_mask(x, step.missing_values if x.dtype == object else np.nan), None


def _indicator(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    def of(feature: Feature) -> Feature:
        is_missing, value = _marks(step, feature)
        if isinstance(feature, Number) and feature.source.dtype is object:
            keys = feature.with_swapped([value] * isinstance(value, str))
            table = np.append(is_missing(np.array(cases_of(feature, keys), object)), 0.0)
            feature.source.compare_gaps(table[-3], table[-2])
            return Coded(g.code(feature.source, keys), table)
        if value is not None:
            return values.is_among(values.Value(g, feature, np.dtype(precision_of(x.sample))), [value]).feature  # type: ignore[no-any-return]
        return jumps.defined(g, feature).through(lambda x: is_missing(x).astype(np.float32), [("Missing", ())])

    return [of(x.features[i]) for i in step.features_]


def _imputer(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    if is_sparse(x.sample) and isinstance(step.missing_values, (int, float)) and step.missing_values == 0:
        raise Unsupported("it imputes the zeros of a sparse matrix")

    def filled(feature: Feature, fill: Any) -> Feature:
        is_missing, value = _marks(step, feature)
        if isinstance(fill, str) and isinstance(feature, Number):
            feature.source.dtype = object  # The samples may have only gaps.
            feature.source.own_fills += [fill] * (step.strategy == "constant")
        is_text = isinstance(feature, Number) and feature.source.dtype is object

        def function(x: Array) -> Array:
            y = x.astype(object if is_text else precision_of(sample))
            y[is_missing(y)] = fill
            return y

        return jumps.defined(g, feature).through(function, [("Fill", (fill,)) if value is None else ("Swap", (value, fill))], precision_of(sample))

    # A column that had no value in training is dropped.
    features = [filled(f, fill) for f, fill in zip(x.features, step.statistics_.astype(getattr(step, "_fill_dtype", None) or step.statistics_.dtype).tolist(), strict=True) if not is_gap(fill)]
    return features + (_indicator(g, step.indicator_, x, sample) if step.add_indicator else [])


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


def _scaler_steps(step: Any, i: int, rounds_alike: bool) -> list[Step] | None:
    def each(*pairs: tuple[str, Any]) -> list[Step]:
        number = float if kind_of(step) == "StandardScaler" else np.float64  # Only that one rounds its constants to the columns' type.
        return [(op, (number(np.broadcast_to(given, step.n_features_in_)[i]),)) for op, given in pairs if given is not None]

    match kind_of(step):
        case "StandardScaler":
            return each(("Sub", step.mean_ if step.with_mean else None), ("Div", step.scale_))
        case "RobustScaler":
            return each(("Sub", step.center_), ("Div", step.scale_))
        case "MinMaxScaler":
            # Where float32 stands in for doubles, a column that is far from 0 must be centred first.
            line = [("Mul", step.scale_), ("Add", step.min_)] if rounds_alike else [("Sub", -step.min_ / step.scale_), ("Mul", step.scale_)]
            return each(*line, *zip(("Max", "Min"), step.feature_range * step.clip, strict=False))
        case "MaxAbsScaler":
            return each(("Div", step.scale_), *zip(("Max", "Min"), (-1, 1) * getattr(step, "clip", False), strict=False))
        case "PowerTransformer" if step.method == "yeo-johnson":
            return each(("YeoJohnson", step.lambdas_)) + (_scaler_steps(step._scaler, i, rounds_alike) or [] if step.standardize else [])
    return None


def _scaler(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    """Takes any step that has a rising function for each column."""
    from scipy import sparse
    from sklearn import config_context

    rounds_alike = g.trees_only or precision_of(sample) is np.float32  # whether the file computes in the model's own precision
    if not g.trees_only and _scaler_steps(step, 0, rounds_alike) is None:
        return exporter.transform(g, step, x, sample)

    def function(alone: Any) -> Function:
        def apply(given: Array) -> Array:
            column = given.astype(precision_of(sample))[:, None]
            # Box-Cox refuses what is not positive, and so does the file.
            column = np.maximum(column, np.finfo(column.dtype).smallest_subnormal) if getattr(step, "method", "") == "box-cox" else column
            # A sparse matrix is multiplied by the inverse of a scale, which rounds otherwise.
            with config_context(assume_finite=True):
                y = alone.transform(sparse.csr_matrix(column)).toarray() if is_sparse(x.sample) else alone.transform(column)
            return np.asarray(y)[:, 0]

        return apply

    features = [f.through(function(_of_one_column(step, i)), _scaler_steps(step, i, rounds_alike), precision_of(sample)) for i, f in enumerate(x.features)]
    for feature in features:
        if g.trees_only and hasattr(step, "_scaler") and isinstance(feature, Number):  # A PowerTransformer's own scaler refuses a power that overflows.
            demands.limit_size(g, feature)
    return features


def _binarizer(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    if g.trees_only:
        return _scaler(g, step, x, sample)
    flags = (values.apply(np.greater, value, step.threshold) if isinstance(value.feature, Number) else value.through(lambda v: 1.0 * (v > step.threshold), []) for value in functions.columns_of(g, x))
    return [flag.feature for flag in flags]


def _bins(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    if step.encode == "ordinal" and g.trees_only:
        return _scaler(g, step, x, sample)
    features: list[Feature] = []
    for feature, edges in zip(x.features, step.bin_edges_, strict=True):
        bins = jumps.binned(g, feature, edges[1:-1])
        features += [bins] if step.encode == "ordinal" else [Coded(bins.code, 1.0 * (bins.table == k)) for k in range(len(edges) - 1)]
    return features


def _is_rounded_alike(step: Step) -> bool:
    op, constants = step
    return op in ("Fill", "Swap", "Single", "Add", "Sub", "Mul", "Div", "Max", "Min") and np.array_equal(constants, np.array(constants, np.float32), equal_nan=True)


def _products(g: Graph, step: Any, x: Matrix, sample: Any) -> list[Feature]:
    """Before trees, the card multiplies columns exactly as the model does. It may not show another step's constants."""
    if not g.trees_only or not all(f.is_as_given if isinstance(f, Number) else f.is_whole for f in x.features):
        # A model in float32 rounds its scalers and its products as the proof does.
        are_singles = all(isinstance(f, Number) and f.source.dtype is np.float32 and f.source.column and all(map(_is_rounded_alike, f.steps or ())) for f in x.features)
        return exporter.transform(g, step, x, sample, is_exact=are_singles and precision_of(sample) is np.float32 and step.powers_.sum(1).max() <= 2)
    columns = [values.converted(column, precision_of(sample)) for column in functions.columns_of(g, x)]
    factors = ([columns[i] for i in np.repeat(np.arange(len(powers)), powers)[::-1]] or [values.apply(np.power, columns[0], 0)] for powers in step.powers_)
    return [functools.reduce(functools.partial(values.apply, np.multiply), each).feature for each in factors]


_STEPS: dict[str, Callable[[Graph, Any, Matrix, Any], list[Feature]]] = {
    "ColumnTransformer": _by_columns,
    "FeatureUnion": _union,
    "SimpleImputer": _imputer,
    "MissingIndicator": _indicator,
    "FunctionTransformer": functions.transform,
    "KBinsDiscretizer": _bins,
    "Binarizer": _binarizer,
    "PolynomialFeatures": _products,
    **dict.fromkeys(["OneHotEncoder", "OrdinalEncoder", "TargetEncoder"], _encoder),
    **dict.fromkeys(["StandardScaler", "RobustScaler", "MinMaxScaler", "MaxAbsScaler", "PowerTransformer", "QuantileTransformer"], _scaler),
}
