"""scikit-learn's models, and those that it makes of other models."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ..graph import Array, Unsupported
from . import demands, exporter, forest, libraries, links, nearest, reasons, steps
from .features import Feature, Graph, Matrix, Scores
from .forest import Forest, Tree
from .steps import kind_of
from .values import FUNCTIONS

_LINKS = {"IdentityLink": "Identity", "LogLink": "Exp"}
_ACTIVATIONS = {"identity": "Identity", "relu": "Relu", "tanh": "Tanh", "logistic": "Sigmoid", "softmax": "Softmax", "exp": "Exp"}


def _is_classifier(model: Any) -> bool:
    return bool(np.size(getattr(model, "classes_", ())))  # CatBoost's regressor has an empty list.


def method_of(model: Any) -> str:
    if hasattr(model, "predict_proba"):
        return "predict_proba"
    if _is_classifier(model):
        raise Unsupported("it is a classifier with no predict_proba: fit it inside a CalibratedClassifierCV")
    if not hasattr(model, "predict"):
        raise Unsupported("it has no predict")
    return "predict"


def names_of(model: Any) -> Any:
    if hasattr(model, "steps") and len(model.steps) == 1:
        return libraries.of(model[0]).names_of(model[0])
    return getattr(model, "feature_names_in_", None)


def predict(model: Any, rows: Any, method: str) -> Any:
    return getattr(model, method)(rows)


def read(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    return _reader(model)(g, model, x, method)


def _reader(model: Any) -> Callable[[Graph, Any, Matrix, str], Scores]:
    kind = libraries.own_class(model)
    is_linear = kind.__module__.startswith("sklearn.linear_model") and hasattr(model, "coef_") or kind.__name__ in ("LinearSVC", "LinearSVR", "LinearDiscriminantAnalysis")
    other = _search if hasattr(model, "best_estimator_") else _linear if is_linear else exporter.read
    return (_MODELS | _OF_MODELS).get(kind.__name__.removesuffix("Classifier").removesuffix("Regressor"), other)


def scores_of(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    """Reads a model of any library."""
    libraries.own_class(model)
    if (library := libraries.of(model)) is None or not hasattr(model, method) and library.read is read:
        raise Unsupported(f"prepare doesn't read the {method} of its {type(model).__name__}")
    # A model of models refuses what those do. A gap or an infinity passes through a sum to the result, which is then marked.
    if library.read is not read or _reader(model) not in (*_OF_MODELS.values(), _search, _linear, _perceptron, _gaussian_bayes):
        demands.follow(g, x, lambda rows: library.predict(model, rows, method))
    scores: Scores = library.read(g, model, x, method)
    return scores


def _pipeline(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    for _, step in model.steps[:-1]:
        x = steps.transform(g, step, x)
    return scores_of(g, model.steps[-1][1], x, method)


def _search(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    return scores_of(g, model.best_estimator_, x, method)


def _tree(fitted: Any, values: Array, target: int = 0) -> Tree:
    return Tree(fitted.children_left, fitted.children_right, fitted.feature, fitted.threshold, fitted.missing_go_to_left, values, fitted.weighted_n_node_samples, target)


def _averaged_trees(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    fitted = [each.tree_ for each in getattr(model, "estimators_", [model])]
    if method == "predict":
        values = [tree.value[:, :, 0] for tree in fitted]
    elif model.n_outputs_ > 1:
        raise Unsupported("it is a classifier of several targets: train a model for each")
    else:  # Of two classes only the second is added up.
        values = [(tree.value[:, 0] / tree.value[:, 0].sum(1, keepdims=True))[:, int(model.n_classes_ == 2) :] for tree in fitted]
    trees = [_tree(tree, each / len(fitted)) for tree, each in zip(fitted, values, strict=True)]
    scores = forest.write(g, Forest(trees, np.zeros(values[0].shape[1]), forest.as_float32), x.features)
    return scores if method == "predict" else links.both_classes(g, scores)


def _boosted(g: Graph, model: Any, sums: Scores, method: str) -> Scores:
    if method == "predict_proba":
        return links.probabilities(g, sums, 2 if model.loss == "exponential" else 1)
    return links.linked(g, sums, _LINKS[type(model._loss.link).__name__]) if method == "predict" else sums


def _gradient_boosting(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    if model.init not in (None, "zero"):
        raise Unsupported("its GradientBoosting starts from another model, by init=")
    trees = [_tree(each.tree_, each.tree_.value[:, 0] * model.learning_rate, k) for row in model.estimators_ for k, each in enumerate(row)]
    base = model._raw_predict_init(np.zeros((1, len(x.features)), np.float32))[0]
    return _boosted(g, model, forest.write(g, Forest(trees, base, forest.as_float32), x.features), method)


def _histogram_boosting(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    def tree(predictor: Any, target: int) -> Tree:
        nodes = predictor.nodes
        bits = np.unpackbits(predictor.raw_left_cat_bitsets.astype("<u4").view(np.uint8), axis=1, bitorder="little")
        members: dict[int, Any] = {int(i): np.flatnonzero(bits[nodes["bitset_idx"][i]]).tolist() for i in np.flatnonzero(nodes["is_categorical"])}
        yes = np.where(nodes["is_leaf"], -1, nodes["left"].astype(int))
        return Tree(yes, nodes["right"], nodes["feature_idx"], nodes["num_threshold"], nodes["missing_go_to_left"], nodes["value"][:, None], nodes["count"], target, members)

    features = steps.transform(g, getattr(model, "_preprocessor", None), x).features
    trees = [tree(predictor, k) for row in model._predictors for k, predictor in enumerate(row)]
    return _boosted(g, model, forest.write(g, Forest(trees, model._baseline_prediction.ravel(), forest.as_float64), features), method)


def _adaboost(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    if method == "predict" or not all(hasattr(each, "tree_") for each in model.estimators_):
        raise Unsupported("of AdaBoost only a classifier of trees can be proved")
    count, shares = model.n_classes_, model.estimator_weights_ / model.estimator_weights_.sum()
    votes = np.array([[-2.0], [2.0]]) if count == 2 else np.where(np.eye(count), 1, -1 / (count - 1))
    trees = [_tree(each.tree_, share * votes[each.tree_.value[:, 0].argmax(1)]) for each, share in zip(model.estimators_, shares, strict=False)]
    sums = forest.write(g, Forest(trees, np.zeros(votes.shape[1]), forest.as_float32), x.features)
    return links.probabilities(g, sums, 1 / (count - 1)) if method == "predict_proba" else sums


def _isolation_forest(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    """The prediction is -1 if the mean depth is below the one that the offset stands for, and otherwise 1."""
    from sklearn.ensemble._iforest import _average_path_length

    trees = []
    for each, places, depths, below in zip(model.estimators_, model.estimators_features_, model._decision_path_lengths, model._average_path_length_per_tree, strict=True):
        trees.append(_tree(each.tree_, (depths + below - 1.0)[:, None] / len(model.estimators_)))
        trees[-1].feature = places[each.tree_.feature.clip(0)] if len(places) < len(x.features) else each.tree_.feature
    least = -np.log2(-model.offset_) * _average_path_length([model.max_samples_])
    # The offset is often one training row's own score, and that row is no outlier.
    depth = forest.write(g, Forest(trees, -least * (1 - 2.0**-21), forest.as_float32), x.features)
    return Scores(g.apply("Where", g.apply("Less", depth.tensor, 0), -1, 1), 1)


def _linear(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    weights = np.atleast_2d(model.coef_.toarray() if hasattr(model.coef_, "toarray") else model.coef_).T
    sums = reasons.of_product(g, x.features, x.sample, weights, model.intercept_) if g.reasons else Scores(g.product(x.features, weights, model.intercept_), weights.shape[1])
    if method != "predict_proba":
        return links.linked(g, sums, _LINKS[type(model._base_loss.link).__name__]) if hasattr(model, "_base_loss") else sums
    if getattr(model, "loss", "") == "modified_huber":
        return links.normalized(g, Scores(g.apply("Add", g.apply("Mul", g.apply("Clip", sums.tensor, -1, 1), 0.5), 0.5), sums.width, sums.shares), 1 / sums.width)
    is_one_against_rest = kind_of(model) == "SGDClassifier" or getattr(model, "multi_class", "") == "ovr" or getattr(model, "solver", "") == "liblinear"
    return links.normalized(g, links.linked(g, sums, "Sigmoid")) if is_one_against_rest else links.probabilities(g, sums)


def _gaussian_bayes(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    """The means are subtracted in doubles. The exporter's float32 would lose the digits of a column that is far from 0."""

    def squared(feature: Feature, mean: float, spread: float) -> Feature:
        return feature.through(lambda v: ((v - mean) / spread) ** 2, [("Sub", (mean,)), ("Div", (spread,)), ("Pow", (2,))])

    logits = []
    for means, spreads, prior in zip(model.theta_.astype(np.float64), np.sqrt(model.var_.astype(np.float64)), model.class_prior_, strict=True):
        logits.append(g.product(list(map(squared, x.features, means, spreads)), np.full((len(means), 1), -0.5), np.log(prior) - np.log(spreads).sum()))
    # Far from all classes, as in a column that never varied, float32 loses the difference between two of them.
    best = g.node("ReduceMax", joined := g.join(logits), np.array([1]))
    error = g.apply("Mul", best, -g.last_bits)
    rivals = g.node("ReduceSum", g.cast(g.apply("Greater", g.apply("Sub", joined, best), g.apply("Sub", np.log(g.tolerance), g.apply("Mul", error, 8))), np.float32), np.array([1]))
    g.marks.append(g.node("And", g.apply("Greater", error, g.tolerance), g.apply("Greater", rivals, 1)))
    return links.probabilities(g, Scores(joined, len(logits)))


def _perceptron(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    g.leave_trees()
    y = g.product(x.features, model.coefs_[0], model.intercepts_[0])
    for weights, bias in zip(model.coefs_[1:], model.intercepts_[1:], strict=True):
        y = g.apply("Add", g.apply("MatMul", g.apply(_ACTIVATIONS[model.activation], y), weights), bias)
    scores = links.linked(g, Scores(y, model.n_outputs_), _ACTIVATIONS[model.out_activation_])
    return links.both_classes(g, scores) if method == "predict_proba" else scores


def _mean(g: Graph, parts: Sequence[Scores], weights: Any = None) -> Scores:
    votes = np.ones(len(parts)) if weights is None else np.array(weights, float)

    def mean(tensors: Sequence[str]) -> str:
        return g.apply("Sum", *(g.apply("Mul", x, vote) for x, vote in zip(tensors, votes / votes.sum(), strict=True)))

    if len(parts) == 1:
        return parts[0]
    return Scores(mean([part.tensor for part in parts]), parts[0].width, tuple(map(mean, zip(*(part.shares for part in parts), strict=True))))


def _calibrator(g: Graph, calibrator: Any, x: str) -> str:
    if hasattr(calibrator, "a_"):
        return g.apply("Sigmoid", g.apply("Sub", g.apply("Mul", x, -calibrator.a_), calibrator.b_))
    g.doubts.add("an isotonic calibration magnifies the rounding of a model in float32, as a sigmoid would not")
    knots, levels = calibrator.X_thresholds_.astype(np.float64), calibrator.y_thresholds_.astype(np.float64)
    if not len(rising := np.flatnonzero(np.diff(levels))):
        return g.apply("Add", g.apply("Mul", x, 0), levels[0])
    # On a steep piece, the score's last bits move the probability by more than the tolerance.
    errors = g.last_bits * np.maximum(np.abs(knots[rising]), 0 if 0 <= knots.min() <= knots.max() <= 1 else 1)
    if (is_steep := np.diff(levels)[rising] * errors > g.tolerance * np.diff(knots)[rising]).any():
        g.marks.append(g.node("And", g.apply("Greater", x, (knots[rising] - errors)[is_steep]), g.apply("Less", x, (knots[rising + 1] + errors)[is_steep])))
    shares = g.apply("Clip", g.apply("Div", g.apply("Sub", x, knots[rising]), np.diff(knots)[rising]), 0, 1)
    return g.apply("Add", g.node("ReduceSum", g.apply("Mul", shares, np.diff(levels)[rising]), np.array([1])), levels[0])


def _calibrated(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    def one(pair: Any) -> Scores:
        has_margins = hasattr(pair.estimator, "decision_function")
        scores = scores_of(g, pair.estimator, x, "decision_function" if has_margins else "predict_proba")
        if pair.method == "temperature":
            logits = scores.tensor if has_margins else g.apply("Log", g.apply("Add", scores.tensor, 1e-12))
            return links.probabilities(g, Scores(logits, scores.width, scores.shares), float(pair.calibrators[0].beta_) * (2 if scores.width == 1 else 1))
        places = range(scores.width)[-len(pair.calibrators) :]
        parts = [_calibrator(g, calibrator, g.pick(scores.tensor, [k], scores.width)) for k, calibrator in zip(places, pair.calibrators, strict=True)]
        return links.normalized(g, Scores(g.join(parts), len(parts), scores.shares), 1 / len(parts) if pair.method == "isotonic" else None)

    return _mean(g, [one(pair) for pair in model.calibrated_classifiers_])


def _voting(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    g.refuse_reasons("the models that vote have no raw score in common")
    return _mean(g, [scores_of(g, each, x, method) for each in model.estimators_], model._weights_not_none)


def _bagging(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    return _mean(g, [scores_of(g, each, steps.picked(x, places), method) for each, places in zip(model.estimators_, model.estimators_features_, strict=True)])


def _stacking(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    g.refuse_reasons("a stack's last model reads other models' scores, and not the columns")
    features: list[Feature] = []
    for each, own in zip(model.estimators_, [own for own in model.stack_method_ if own != "drop"], strict=True):
        scores = scores_of(g, each, x, own)
        g.scores.add(scores.tensor)
        if not g.trees_only:  # Trees would take a NaN that stands for a refusal for a gap.
            g.marks.append(g.node("Not", g.apply("Less", g.apply("Abs", scores.tensor), np.inf)))
        features += g.computed(scores.tensor, scores.width, g.real)[own == "predict_proba" and scores.width == 2 :]
    return scores_of(g, model.final_estimator_, Matrix(features + x.features * model.passthrough, model.transform(x.sample)), method)


def _side_by_side(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    if _is_classifier(model) and kind_of(model) != "OneVsRestClassifier":
        raise Unsupported("it is a classifier of several targets: train a model for each")
    parts = [scores_of(g, each, x, method) for each in model.estimators_]
    scores = Scores(g.join([g.pick(part.tensor, [part.width - 1], part.width) for part in parts]), len(parts), sum((part.shares for part in parts), ()))
    return links.normalized(g, scores, 0 if g.trees_only else None) if method == "predict_proba" and not model.multilabel_ else scores


def _transformed_target(g: Graph, model: Any, x: Matrix, method: str) -> Scores:
    scores, transformer = scores_of(g, model.regressor_, x, method), model.transformer_
    y = scores.tensor
    if kind_of(transformer) == "FunctionTransformer":
        if transformer.inverse_func not in (None, np.exp, np.expm1, np.log, np.log1p, np.log2, np.log10, np.sqrt, np.square, np.abs, np.negative):
            raise Unsupported("its inverse_func is not one of NumPy's exponentials or logarithms")
        for op, values in FUNCTIONS.get(transformer.inverse_func, []):
            y = g.apply(op, y, *values)
    elif kind_of(transformer) in ("StandardScaler", "RobustScaler", "MinMaxScaler", "MaxAbsScaler"):
        zero, one = transformer.inverse_transform(np.outer([0, 1], np.ones(scores.width)))
        y = g.apply("Add", g.apply("Mul", y, one - zero), zero)
    else:
        raise Unsupported(f"its target has passed a {kind_of(transformer)}, which prepare can't undo")
    return Scores(y, scores.width, scores.shares)


_MODELS: dict[str, Callable[[Graph, Any, Matrix, str], Scores]] = {
    **dict.fromkeys(["DecisionTree", "ExtraTree", "RandomForest", "ExtraTrees"], _averaged_trees),
    "GradientBoosting": _gradient_boosting,
    "HistGradientBoosting": _histogram_boosting,
    "AdaBoost": _adaboost,
    "IsolationForest": _isolation_forest,
    "GaussianNB": _gaussian_bayes,
    "MLP": _perceptron,
    "KNeighbors": nearest.neighbours,
    **dict.fromkeys(["KMeans", "MiniBatchKMeans"], nearest.cluster),
}
_OF_MODELS: dict[str, Callable[[Graph, Any, Matrix, str], Scores]] = {
    "Pipeline": _pipeline,
    **dict.fromkeys(["RFE", "RFECV"], lambda g, model, x, method: scores_of(g, model.estimator_, steps.transform(g, model, x), method)),
    "CalibratedClassifierCV": _calibrated,
    "Voting": _voting,
    "Bagging": _bagging,
    "Stacking": _stacking,
    "OneVsRest": _side_by_side,
    "MultiOutput": _side_by_side,
    "TransformedTarget": _transformed_target,
    "FrozenEstimator": lambda g, model, x, method: scores_of(g, model.estimator, x, method),
    **dict.fromkeys(["FixedThreshold", "TunedThresholdClassifierCV"], lambda g, model, x, method: scores_of(g, getattr(model, "estimator_", model.estimator), x, method)),
}
