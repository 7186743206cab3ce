"""Fitted models of each library, and the check that sliceproof proves their own predict. make check-fitted runs them all."""

import functools
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import lightgbm
import numpy as np
import pandas as pd
import xgboost
from sklearn import (
    calibration,
    compose,
    decomposition,
    ensemble,
    feature_selection,
    frozen,
    impute,
    linear_model,
    model_selection,
    multiclass,
    multioutput,
    naive_bayes,
    neighbors,
    neural_network,
    pipeline,
    svm,
    tree,
)
from sklearn import preprocessing as pre

import one_answer
import sliceproof
from sliceproof._frames import from_frame
from sliceproof._models import _ports
from sliceproof._objects import as_table

WORDS, NUMBERS = ["kind", "provider"], ["amount", "age", "year", "rate", "urgent"]


def claims(count: int, seed: int) -> pd.DataFrame:
    """Has strings and numbers as categories, gaps, repeated doubles that float32 can't hold, and zeros."""
    r = np.random.default_rng(seed)
    frame = pd.DataFrame({
        "amount": np.where(r.random(count) < 0.1, np.nan, r.lognormal(6, 1, count).round(2)),
        "kind": pd.Categorical(r.choice(np.array(["theft", "fire", "None", "hail storm", np.nan], object), count), ["theft", "fire", "None", "hail storm"]),
        "age": r.integers(18, 90, count),
        "zone": pd.Categorical(r.choice([7, 11, 500, 3, 40], count), [3, 7, 11, 40, 500]),
        "year": r.integers(2020, 2026, count),
        "provider": pd.Categorical([f"P{i}" for i in r.integers(40, size=count)], [f"P{i}" for i in range(40)]),
        "rate": r.integers(-4, 8, count) / 10,
        "urgent": r.random(count) < 0.3,
    })  # fmt: skip
    return frame


TRAIN, TEST = claims(1500, 0), claims(200, 1)
_effects = np.random.default_rng(2).normal(size=41)
RISK = sum(_effects[TRAIN[c].cat.codes] for c in ("kind", "zone", "provider")) + np.log(TRAIN.amount.fillna(50) / 400) + 2 * TRAIN.rate + (TRAIN.rate == 0) + TRAIN.age / 50
RISK = np.asarray(RISK + TRAIN.urgent + (TRAIN.year - 2022) / 4 + np.random.default_rng(3).normal(size=len(TRAIN)))
TWO, THREE, COST = (RISK > np.median(RISK)).astype(int), np.digitize(RISK, np.quantile(RISK, [0.3, 0.7])), np.exp(RISK / 3) * 3000
NAMED = np.array(["low", "middle", "high"])[THREE]

Form = Callable[[pd.DataFrame], Any]


def same(frame: pd.DataFrame) -> Any:
    return frame


def plain(frame: pd.DataFrame) -> Any:
    """As read_csv gives it."""
    return frame.astype({"kind": "str", "provider": "str", "zone": int})


def filled(frame: pd.DataFrame) -> Any:
    return plain(frame).fillna({"kind": "unknown"})


def codes(frame: pd.DataFrame) -> Any:
    return frame.assign(**{c: frame[c].cat.codes.replace(-1, np.nan) for c in [*WORDS, "zone"]}).to_numpy(np.float64)


def full(frame: pd.DataFrame) -> Any:
    return np.nan_to_num(codes(frame)) - [0, 0, 0, 0, 2020, 0, 0, 0]


def singles(frame: pd.DataFrame) -> Any:
    return plain(frame).astype(dict.fromkeys(NUMBERS, np.float32))


def encoded(last: Any, encoder: Any = None, *steps: Any, sparse: float = 0, imputer: Any = None) -> Any:
    numbers = pipeline.make_pipeline(imputer or impute.SimpleImputer(strategy="median"), *(steps or [pre.StandardScaler()]))
    parts = (encoder or pre.OneHotEncoder(handle_unknown="ignore"), [*WORDS, "zone"]), (numbers, NUMBERS)
    return pipeline.make_pipeline(compose.make_column_transformer(*parts, sparse_threshold=sparse), last)


def scaled(*steps: Any) -> Any:
    return pipeline.make_pipeline(pre.StandardScaler(), *steps)


def xgb(kind: Any = xgboost.XGBClassifier, **options: Any) -> Any:
    return kind(**{"n_estimators": 20, "max_depth": 4, "enable_categorical": True, "n_jobs": 1} | options)


def xgbr(**options: Any) -> Any:
    return xgb(xgboost.XGBRegressor, **options)


def lgb(kind: Any = lightgbm.LGBMClassifier, **options: Any) -> Any:
    return kind(**{"n_estimators": 20, "num_leaves": 12, "min_data_per_group": 5, "verbose": -1, "n_jobs": 1} | options)


def lgbr(**options: Any) -> Any:
    return lgb(lightgbm.LGBMRegressor, **options)


def cat(regressor: bool = False, **options: Any) -> Any:
    import catboost

    kind = catboost.CatBoostRegressor if regressor else catboost.CatBoostClassifier
    return kind(**{"iterations": 20, "depth": 4, "verbose": 0, "thread_count": 1, "allow_writing_files": False, "cat_features": [*WORDS, "zone"]} | options)


def hgb(**options: Any) -> Any:
    return ensemble.HistGradientBoostingClassifier(max_iter=20, **options)


def forest(**options: Any) -> Any:
    return ensemble.RandomForestClassifier(10, max_depth=7, random_state=0, **options)


def logistic() -> Any:
    return linear_model.LogisticRegression(max_iter=500)


def fit(model: Any, y: Any = TWO, form: Form = same, **options: Any) -> tuple[Any, Form]:
    return model.fit(form(TRAIN), y, **options), form


def stopped(model: Any, form: Form = same, **options: Any) -> tuple[Any, Form]:
    return model.fit(form(TRAIN[:400]), TWO[:400], eval_set=[(form(TRAIN[400:]), TWO[400:])], **options), form


def xgb_booster(y: Any, **options: Any) -> tuple[Any, Form]:
    return xgboost.train({"nthread": 1} | options, xgboost.DMatrix(TRAIN, y, enable_categorical=True), 10), same


def calibrated(model: Any, method: str) -> Any:
    return calibration.CalibratedClassifierCV(model, method=method, cv=2)


def with_gaps_as(value: float) -> Form:
    return lambda frame: np.nan_to_num(codes(frame), nan=value)


def accented(frame: pd.DataFrame) -> Any:
    return frame.assign(kind=frame.kind.cat.rename_categories({"fire": "Zürich", "None": ""}))


def ratios(frame: pd.DataFrame) -> pd.DataFrame:
    return frame.assign(amount=frame.amount / (frame.age + 1), year=2026 - frame.year, rate=np.sqrt(frame.rate**2 * 3))


ordinal = functools.partial(pre.OrdinalEncoder, handle_unknown="use_encoded_value", unknown_value=-1)
#: make test takes these.
FEW: dict[str, Callable[[], tuple[Any, Form]]] = {
    "xgboost": lambda: stopped(xgb(n_estimators=200, learning_rate=0.8, early_stopping_rounds=3), verbose=False),
    "xgboost_booster_tweedie": lambda: xgb_booster(COST, objective="reg:tweedie"),
    "xgboost_after_sparse_columns": lambda: fit(encoded(xgb(), sparse=1), THREE, plain),
    "lightgbm": lambda: fit(lgb(), NAMED),
    "lightgbm_zero_as_missing_on_codes": lambda: fit(lgbr(zero_as_missing=True), RISK, codes, categorical_feature=[1, 3, 5]),
    "histograms": lambda: fit(hgb()),
    "forest_after_powers": lambda: fit(encoded(forest(), pre.TargetEncoder(), pre.PowerTransformer()), TWO, plain),
    "histograms_after_a_function": lambda: fit(pipeline.make_pipeline(pre.FunctionTransformer(ratios), hgb())),
    "logistic": lambda: fit(encoded(logistic()), NAMED, plain),
    "calibrated_perceptron": lambda: fit(calibrated(encoded(neural_network.MLPClassifier(8, max_iter=30, random_state=0)), "sigmoid"), TWO, plain),
}
MORE: dict[str, Callable[[], tuple[Any, Form]]] = {
    **{f"xgboost_{o}": functools.partial(lambda o: fit(xgbr(objective=o), COST), o) for o in
       ["reg:squarederror", "reg:absoluteerror", "count:poisson", "reg:gamma", "reg:tweedie", "survival:cox"]},
    **{f"lightgbm_{o}": functools.partial(lambda o: fit(lgbr(objective=o), COST), o) for o in ["regression", "regression_l1", "huber", "quantile", "mape", "poisson", "gamma", "tweedie"]},
    **{f"catboost_{o}": functools.partial(lambda o: fit(cat(True, loss_function=o), COST / 3000, filled), o) for o in ["RMSE", "MAE", "Poisson", "Tweedie:variance_power=1.5", "Quantile"]},
    "xgboost_long_gamma": lambda: fit(xgbr(objective="reg:gamma", n_estimators=1000, learning_rate=0.02), COST),
    "xgboost_logistic": lambda: fit(xgbr(objective="reg:logistic", base_score=0.2)),
    "xgboost_quantiles": lambda: fit(xgbr(objective="reg:quantileerror", quantile_alpha=[0.1, 0.9]), RISK),
    "xgboost_classes": lambda: fit(xgb(), THREE),
    "xgboost_softmax": lambda: fit(xgb(objective="multi:softmax"), THREE),
    "xgboost_vector_leaves": lambda: fit(xgb(multi_strategy="multi_output_tree"), THREE, codes),
    "xgboost_labels": lambda: fit(xgb(), np.stack([TWO, THREE == 1, THREE == 2], 1)),
    "xgboost_dart": lambda: fit(xgb(booster="dart", rate_drop=0.3)),
    "xgboost_forest": lambda: fit(xgb(xgboost.XGBRFClassifier)),
    "xgboost_pruned": lambda: fit(xgb(tree_method="exact", gamma=8, enable_categorical=False), TWO, codes),
    "xgboost_missing": lambda: fit(xgb(missing=-999), TWO, with_gaps_as(-999)),
    "xgboost_codes": lambda: fit(xgb(feature_types=list("qcqcqcqq")), TWO, codes),
    "xgboost_accents": lambda: fit(xgb(), TWO, accented),
    "xgboost_booster": lambda: xgb_booster(TWO, objective="binary:logistic", base_score=0.1),
    "xgboost_booster_classes": lambda: xgb_booster(THREE, objective="multi:softprob", num_class=3),
    "xgboost_booster_raw": lambda: xgb_booster(TWO, objective="binary:logitraw"),
    "xgboost_after_scaler": lambda: fit(encoded(xgb()), TWO, plain),
    "xgboost_after_scaler_of_singles": lambda: fit(encoded(xgb()), TWO, singles),
    "xgboost_after_quantiles": lambda: fit(encoded(xgb(), ordinal(), pre.QuantileTransformer(n_quantiles=50)), TWO, plain),
    "xgboost_after_logarithm": lambda: fit(encoded(xgb(), None, pre.FunctionTransformer(np.log1p), pre.MinMaxScaler(clip=True)), TWO, plain),
    "xgboost_after_frames": lambda: fit(pipeline.make_pipeline(compose.make_column_transformer((pre.RobustScaler(), ["amount"]), remainder="passthrough"), xgb()).set_output(transform="pandas")),
    "xgboost_calibrated": lambda: fit(calibrated(xgb(), "sigmoid")),
    "xgboost_search": lambda: fit(model_selection.GridSearchCV(xgb(), {"max_depth": [2, 3]}, cv=2)),
    "xgboost_log_target": lambda: fit(compose.TransformedTargetRegressor(xgbr(), func=np.log1p, inverse_func=np.expm1), COST),
    "lightgbm_two": lambda: fit(lgb(sigmoid=0.7, is_unbalance=True)),
    "lightgbm_stopped": lambda: stopped(lgb(n_estimators=200, learning_rate=0.5), callbacks=[lightgbm.early_stopping(3, verbose=False)]),
    "lightgbm_one_against_all": lambda: fit(lgb(objective="multiclassova"), THREE),
    "lightgbm_dart": lambda: fit(lgb(boosting_type="dart")),
    "lightgbm_forest": lambda: fit(lgb(boosting_type="rf", subsample=0.6, subsample_freq=1)),
    "lightgbm_no_gaps": lambda: fit(lgb(use_missing=False)),
    "lightgbm_sqrt": lambda: fit(lgbr(reg_sqrt=True), RISK),
    "lightgbm_entropy": lambda: fit(lgbr(objective="cross_entropy_lambda"), THREE / 2),
    "lightgbm_accents_and_spaces": lambda: fit(lgb(), TWO, lambda frame: accented(frame).rename(columns={"amount": "amount paid"})),
    "lightgbm_ordered": lambda: fit(lgb(), TWO, lambda frame: frame.assign(zone=frame.zone.cat.as_ordered())),
    "lightgbm_nullable": lambda: fit(lgb(), TWO, lambda frame: frame.astype({"amount": "Float64", "age": "Int64", "urgent": "boolean"})),
    "lightgbm_one_split": lambda: fit(lgb(n_estimators=1, num_leaves=2)),
    "lightgbm_booster": lambda: (lightgbm.train({"objective": "binary", "verbose": -1}, lightgbm.Dataset(TRAIN, TWO), 10), same),
    "lightgbm_after_sparse_columns": lambda: fit(encoded(lgb(), sparse=1), TWO, plain),
    "lightgbm_isotonic": lambda: fit(calibrated(lgb(), "isotonic")),
    "catboost": lambda: fit(cat(), TWO, filled),
    "catboost_classes": lambda: fit(cat(), NAMED, filled),
    "catboost_one_against_all": lambda: fit(cat(loss_function="MultiClassOneVsAll"), NAMED, filled),
    "catboost_combinations": lambda: fit(cat(iterations=200, depth=6), TWO, filled),
    "catboost_one_hot": lambda: fit(cat(one_hot_max_size=50, nan_mode="Max"), TWO, filled),
    "catboost_depthwise": lambda: fit(cat(grow_policy="Depthwise"), TWO, filled),
    "catboost_stopped": lambda: stopped(cat(iterations=100, learning_rate=0.8, early_stopping_rounds=3), filled),
    "catboost_array": lambda: fit(cat(cat_features=None), TWO, codes),
    "catboost_after_scaler": lambda: fit(encoded(cat(cat_features=None)), TWO, plain),
    "histograms_classes": lambda: fit(hgb(), NAMED),
    "histograms_strings": lambda: fit(hgb(categorical_features=[*WORDS, "zone"]), TWO, plain),
    "histograms_codes": lambda: fit(hgb(categorical_features=[1, 3, 5]), TWO, codes),
    "histograms_poisson": lambda: fit(ensemble.HistGradientBoostingRegressor(loss="poisson", max_iter=20), COST),
    "histograms_after_ordinals": lambda: fit(encoded(hgb(categorical_features=[0, 1, 2]), ordinal(unknown_value=np.nan)), TWO, plain),
    "histograms_temperature": lambda: fit(calibrated(hgb(), "temperature"), THREE),
    "histograms_isotonic": lambda: fit(calibrated(hgb(), "isotonic"), THREE),
    "histograms_frozen": lambda: fit(calibrated(frozen.FrozenEstimator(fit(hgb())[0]), "sigmoid")),
    "forest_gaps": lambda: fit(forest(), NAMED, codes),
    "forest_of_objects": lambda: fit(pipeline.make_pipeline(compose.make_column_transformer((ordinal(), [1, 5]), remainder="passthrough"), forest()), TWO, lambda f: filled(f).to_numpy()),
    "forest_strict": lambda: fit(encoded(forest(), pre.OneHotEncoder(drop="first")), THREE, filled),
    "forest_infrequent": lambda: fit(encoded(forest(), pre.OneHotEncoder(max_categories=4, handle_unknown="infrequent_if_exist")), TWO, plain),
    "forest_imputed_strings": lambda: fit(pipeline.make_pipeline(compose.make_column_transformer(
        (pipeline.make_pipeline(impute.SimpleImputer(strategy="most_frequent", add_indicator=True), pre.OneHotEncoder(handle_unknown="ignore")), WORDS),
        (pipeline.make_pipeline(impute.SimpleImputer(strategy="constant", fill_value=0), pre.OneHotEncoder()), ["zone"]),
        (impute.SimpleImputer(add_indicator=True), ["amount"]), (impute.SimpleImputer(missing_values=0), ["rate"])), forest()), TWO, plain),
    "forest_bins": lambda: fit(encoded(forest(), None, pre.KBinsDiscretizer(encode="ordinal")), TWO, plain),
    "forest_hot_bins": lambda: fit(encoded(forest(), None, pre.KBinsDiscretizer()), TWO, plain),
    "forest_selected": lambda: fit(scaled(feature_selection.SelectKBest(k=4), forest()), TWO, full),
    "extra_trees_targets": lambda: fit(ensemble.ExtraTreesRegressor(5, max_depth=6), np.stack([RISK, COST], 1), codes),
    "one_tree": lambda: fit(tree.DecisionTreeClassifier(), THREE, codes),
    "gradient_boosting": lambda: fit(encoded(ensemble.GradientBoostingClassifier(n_estimators=10)), THREE, plain),
    "gradient_boosting_exponential": lambda: fit(ensemble.GradientBoostingClassifier(n_estimators=10, loss="exponential"), TWO, full),
    "gradient_boosting_huber": lambda: fit(ensemble.GradientBoostingRegressor(n_estimators=10, loss="huber"), COST, full),
    "adaboost": lambda: fit(ensemble.AdaBoostClassifier(n_estimators=10), TWO, full),
    "adaboost_classes": lambda: fit(encoded(ensemble.AdaBoostClassifier(n_estimators=10)), THREE, plain),
    "bagging": lambda: fit(ensemble.BaggingClassifier(tree.DecisionTreeClassifier(max_depth=4), 4, max_features=0.7), TWO, codes),
    "several_targets": lambda: fit(multioutput.MultiOutputRegressor(lgbr()), np.stack([RISK, RISK**2], 1)),
    "vote_of_trees": lambda: fit(ensemble.VotingClassifier([("a", xgb()), ("b", lgb()), ("c", hgb())], voting="soft", weights=[1, 2, 3])),
    "vote_with_linear": lambda: fit(encoded(ensemble.VotingClassifier([("a", forest()), ("b", logistic())], voting="soft")), TWO, singles),
    "stack": lambda: fit(ensemble.StackingClassifier([("a", forest()), ("b", scaled(logistic()))], cv=2), TWO, full),
    "stack_of_trees": lambda: fit(ensemble.StackingClassifier([("a", xgb()), ("b", lgb())], cv=2), THREE),
    "stack_ending_in_trees": lambda: fit(ensemble.StackingRegressor([("a", tree.DecisionTreeRegressor(max_depth=3))], tree.DecisionTreeRegressor(max_depth=2), cv=2), RISK, full),
    "isolation_forest": lambda: fit(ensemble.IsolationForest(n_estimators=10, max_features=0.7, contamination=0.1, random_state=0), TWO, codes),
    "forest_of_categorical_numbers": lambda: fit(forest(), TWO, lambda frame: frame.drop(columns=WORDS)),
    "forest_with_nan_as_a_word": lambda: fit(encoded(forest()), TWO, lambda frame: plain(frame).replace({"kind": {"None": "nan"}})),
    "forest_with_none": lambda: fit(encoded(forest()), TWO, lambda frame: plain(frame).assign(provider=frame.provider.astype(object).where(frame.age > 25, None))),
    "lightgbm_after_a_function": lambda: fit(pipeline.make_pipeline(pre.FunctionTransformer(ratios), lgb())),
    "xgboost_after_a_function": lambda: fit(pipeline.make_pipeline(pre.FunctionTransformer(ratios), xgb())),
    "logistic_after_a_function": lambda: fit(pipeline.make_pipeline(pre.FunctionTransformer(ratios), encoded(logistic())), TWO, plain),
    "logistic_ranges": lambda: fit(encoded(logistic(), None, pre.MinMaxScaler()), TWO, plain),
    "logistic_clipped": lambda: fit(pipeline.make_pipeline(pre.MinMaxScaler(clip=True), logistic()), TWO, full),
    "logistic_scaled_twice": lambda: fit(scaled(pre.MaxAbsScaler(), pre.RobustScaler(), logistic()), TWO, full),
    "logistic_array": lambda: fit(scaled(logistic()), TWO, full),
    "logistic_strict": lambda: fit(encoded(logistic(), pre.OneHotEncoder(drop="first"), imputer=impute.SimpleImputer(add_indicator=True)), TWO, filled),
    "logistic_targets": lambda: fit(encoded(logistic(), pre.TargetEncoder(), pre.FunctionTransformer(np.log1p), pre.RobustScaler()), THREE, plain),
    "logistic_powers": lambda: fit(encoded(logistic(), None, pre.StandardScaler(), pre.PowerTransformer()), TWO, plain),
    "logistic_quantiles": lambda: fit(encoded(logistic(), None, pre.QuantileTransformer(n_quantiles=50)), TWO, plain),
    "logistic_bins": lambda: fit(encoded(logistic(), None, pre.KBinsDiscretizer()), TWO, plain),
    "logistic_components": lambda: fit(scaled(decomposition.PCA(4), pre.PolynomialFeatures(), logistic()), TWO, full),
    "logistic_one_against_rest": lambda: fit(encoded(multiclass.OneVsRestClassifier(logistic())), THREE, plain),
    "descent": lambda: fit(encoded(linear_model.SGDClassifier("log_loss", random_state=0)), THREE, plain),
    "ridge": lambda: fit(encoded(linear_model.Ridge()), COST, plain),
    "least_squares": lambda: fit(linear_model.LinearRegression(), RISK, full),
    "least_squares_far_from_zero": lambda: fit(linear_model.LinearRegression(), RISK, lambda frame: full(frame) + [0, 0, 1_700_000_000, 0, 2020, 0, 0, 0]),
    "tweedie": lambda: fit(encoded(linear_model.TweedieRegressor(power=1.5)), COST, plain),
    "margins": lambda: fit(encoded(calibrated(svm.LinearSVC(), "isotonic")), TWO, plain),
    "perceptron": lambda: fit(encoded(neural_network.MLPRegressor(hidden_layer_sizes=(16, 8), activation="tanh", max_iter=30)), RISK, plain),
    "perceptron_classes": lambda: fit(scaled(neural_network.MLPClassifier(16, max_iter=30)), THREE, full),
    "support_vectors": lambda: fit(scaled(svm.SVR()), RISK, full),
    "support_vectors_calibrated": lambda: fit(scaled(calibrated(svm.SVC(), "sigmoid")), TWO, full),
    "bayes": lambda: fit(naive_bayes.GaussianNB(), TWO, full),
    "bayes_far_from_zero": lambda: fit(naive_bayes.GaussianNB(), THREE, lambda frame: full(frame) + [0, 0, 1_700_000_000, 0, 2020, 0, 0, 0]),
    "neighbours": lambda: fit(scaled(neighbors.KNeighborsRegressor()), RISK, full),
}  # fmt: skip


def own_answer(model: Any, rows: Any) -> np.ndarray:
    if hasattr(model, "predict_proba"):
        return model.predict_proba(rows)
    return model.predict(xgboost.DMatrix(rows, enable_categorical=True) if isinstance(model, xgboost.Booster) else rows)


def check(model: Any, rows: Any, path: Path) -> sliceproof.Outputs:
    """Holds a prepared file to the model on rows that prepare has not seen, and to ONNX Runtime in every bit."""
    outputs, expected = sliceproof.run(path, rows), own_answer(model, rows)
    name, proved = next(iter(outputs.items()))
    if name == "probabilities":
        np.testing.assert_allclose(proved[:, 1] if expected.ndim == 1 else proved, expected, rtol=0, atol=1e-5)
    else:
        np.testing.assert_allclose(proved, expected, rtol=5e-5 if np.abs(expected).min() > 100 and expected.dtype == np.float32 else 1e-5, atol=1e-5 * np.abs(expected).mean())
    ports = _ports(path, None)
    table = as_table(rows if hasattr(rows, "iloc") else pd.DataFrame(rows).add_prefix("x"))
    feeds = from_frame(table, ports, True)
    unmarked = [i for i in range(len(proved)) if i not in outputs.marked]
    assert len(unmarked) > 0.9 * len(proved), f"{len(outputs.marked)} rows are marked"
    one_answer.check(path, [{n: x[i : i + 1] for n, x in feeds.items()} for i in unmarked], [{n: y[i : i + 1] for n, y in outputs.items()} for i in unmarked])
    return outputs


def prepare_and_check(make: Callable[[], tuple[Any, Form]], path: Path) -> Any:
    model, form = make()
    report = sliceproof.prepare(model, form(TRAIN[:300]), path, quiet=True)
    check(model, form(TEST), path)
    return report


if __name__ == "__main__":
    warnings.simplefilter("ignore")
    failed = []
    for name, make in (FEW | MORE).items():
        if any(name.startswith(start) for start in sys.argv[1:] or [""]):
            began = time.monotonic()
            try:
                with tempfile.TemporaryDirectory() as folder:
                    report = prepare_and_check(make, Path(folder, "model.onnx"))
                (accuracy,) = report.outputs.values()
                print(f"{name}: within {accuracy.greatest:.1e}, {1000 * report.row_cost:.2g} core-ms a row, {time.monotonic() - began:.1f} s", flush=True)
            except Exception as error:  # noqa: BLE001
                failed.append(name)
                print(f"{name}: FAILED: {type(error).__name__}: {error!s:.600}", flush=True)
    sys.exit(f"failed: {failed}" if failed else 0)
