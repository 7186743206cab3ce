"""Random fitted pipelines, each prepared on few samples and then held to its own predict on later, odder rows.

They are made of all that docs/reference/prepare.md lists, and of some things that it doesn't. The judge shares nothing with prepare's comparison.
make test tries a few seeds, and make check-fitted thousands:

    python random_pipelines.py FIRST COUNT [PROCESSES]
"""

import collections
import concurrent.futures
import importlib.util
import json
import sys
import tempfile
import time
import warnings
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import xgboost
from sklearn import (
    calibration,
    cluster,
    compose,
    decomposition,
    ensemble,
    feature_selection,
    impute,
    linear_model,
    model_selection,
    multiclass,
    naive_bayes,
    neighbors,
    neural_network,
    pipeline,
    svm,
    tree,
)
from sklearn import preprocessing as pre

import fitted_models as f
import one_answer
import sliceproof
import user_functions as functions
from sliceproof._frames import from_frame
from sliceproof._models import _ports
from sliceproof._objects import as_table
from sliceproof._tensors import from_tensors, to_tensors

MAX_REFUSED = 0.02  # of the pipelines that have only what the reference lists
WORDS, OTHERS = ["kind", "provider"], ["count", "year", "day", "urgent"]
ODD_VALUES = {
    "amount": [0, -999, -1, 0.01, 2000, 1500, 1e5, 3e5, 1e7], "premium": [0, 0, -999, 0.01, 50, 600, 1e5], "rate": [0, 0.1, 0.3, -0.2, 1, -1, 30],
    "age": [0, -999, *range(17, 91), 120], "count": [-1, 0, 12, 1000], "year": [0, 1999, 2019, 2031], "day": [20180101, 20210317, 20210318, 20210319, 20301231],
}  # fmt: skip


class Capped(pipeline.Pipeline):
    def predict(self, x: Any) -> Any:
        return super().predict(x).clip(max=1e5)

    def predict_proba(self, x: Any) -> Any:
        return np.where(np.asarray(x)[:, :1] == 3e5, 0.5, super().predict_proba(x))


class OwnScaler(pre.StandardScaler):
    def transform(self, x: Any) -> Any:
        return np.clip(super().transform(x), -50, 50)


class Draw:
    """One random table and pipeline."""

    def __init__(self, seed: int, attempt: int) -> None:
        self.random, self.is_listed, self.parts = np.random.default_rng([seed, attempt]), True, []
        self.task = self.pick("task", two=5, three=2, cost=3)
        self.gaps = self.pick("gaps", none=3, nan=4, python_none=2, both=1)
        self.types = self.pick("types", plain=6, singles=2, categories=2, nullable=1)
        self.others = [name for name in OTHERS if self.random.random() < (0.15 if name == "day" else 0.5)]
        self.has_zeros, self.has_trees, self.is_in_floats = self.random.random() < 0.3, False, False
        self.form = self.pick("form", columns=7, own_categories=1, numbers=2, matrix=2, integers=0.5)

    def pick(self, what: str, **weights: float) -> str:
        choice = str(self.random.choice(list(weights), p=np.array(list(weights.values())) / sum(weights.values())))
        self.parts.append(f"{what}={choice}")
        return choice

    def one(self, *choices: Any) -> Any:
        return choices[self.random.integers(len(choices))]

    def claims(self, count: int) -> pd.DataFrame:
        r = self.random
        frame = pd.DataFrame({
            "amount": r.lognormal(6.5, 1, count).round(2), "premium": r.lognormal(6, 0.5, count).round(2) * (r.random(count) > 0.03 * self.has_zeros),
            "age": r.integers(18, 91, count), "rate": r.integers(0, 8, count) / 10, "count": r.poisson(1, count), "year": r.integers(2020, 2026, count),
            "day": 20210300 + r.integers(1, 32, count), "urgent": r.random(count) < 0.3, "zone": r.choice([3, 7, 11, 40], count),
            "kind": pd.Series(r.choice(["theft", "fire", "None", "hail storm"], count), dtype=object), "provider": pd.Series([f"P{i}" for i in r.integers(25, size=count)], dtype=object),
        })  # fmt: skip
        if self.gaps != "none":
            frame["amount"] = frame.amount.mask(r.random(count) < 0.1)
            for gap in {"nan": [np.nan], "python_none": [None], "both": [None, np.nan]}[self.gaps]:
                frame["kind"] = pd.Series([gap if r.random() < 0.1 else kind for kind in frame.kind], dtype=object)
        return frame

    def shaped(self, frame: pd.DataFrame) -> Any:
        """Gives some claims the form and the types that the model takes."""
        numbers = [*functions.COLUMNS, *self.others]
        frame = frame[numbers + [*WORDS, "zone"] * (self.form in ("columns", "own_categories"))]
        if self.types == "singles":
            frame = frame.astype(dict.fromkeys(numbers, np.float32))
        if self.form == "integers":
            return frame.fillna(0).to_numpy(np.int64)
        if self.form == "matrix":
            return frame.to_numpy(np.float32 if self.types == "singles" else np.float64)
        if self.types == "nullable":
            frame = frame.astype({"count": "Int64"} if "count" in frame else {}).astype({"urgent": "boolean"} if "urgent" in frame else {})
        if self.form == "own_categories" or self.form == "columns" and self.types == "categories":
            known = {"kind": ["theft", "fire", "None", "hail storm"], "provider": [f"P{i}" for i in range(25)], "zone": [3, 7, 11, 40]}
            frame = frame.astype({name: pd.CategoricalDtype(list(dict.fromkeys([*each, *frame[name].dropna()]))) for name, each in known.items()})
        return frame

    def targets(self, frame: pd.DataFrame) -> Any:
        risk = np.log((frame.amount.fillna(3000) + 9) / (frame.premium + 99)) + (frame.age < 30) + 2 * frame.rate + frame.kind.isna() + (frame.kind == "fire") + (frame.day > 20210317)
        risk = np.asarray(risk + frame.zone % 3 / 2 + frame["count"] / 2 + (frame.year - 2022) / 4 + self.random.normal(size=len(frame)), float)
        return np.exp(risk / 3) * 3000 if self.task == "cost" else np.digitize(risk, np.quantile(risk, [0.6] if self.task == "two" else [0.3, 0.7]))

    def function(self, of_frame: bool) -> Any:
        choices = functions.OF_EITHER | (functions.OF_FRAMES if of_frame else {})
        if of_frame and self.random.random() < 0.08:
            choices, self.is_listed = functions.UNKNOWN, False
        return pre.FunctionTransformer(choices[self.pick("function", **dict.fromkeys(choices, 1))])

    def numeric_steps(self, may_have_function: bool, of_frame: bool) -> list[Any]:
        steps = [self.function(of_frame)] if may_have_function and self.random.random() < 0.5 else []
        match self.pick("imputer", none=3, plain=4, indicator=1, of_zeros=0.3):
            case "plain":
                steps.append(impute.SimpleImputer(strategy=self.one("mean", "median", "most_frequent", "constant")))
            case "indicator":
                steps.append(impute.SimpleImputer(add_indicator=True))
            case "of_zeros":
                steps += [impute.SimpleImputer(), impute.SimpleImputer(missing_values=0, add_indicator=self.one(True, False))]
        scalers = {
            "standard": pre.StandardScaler(), "robust": pre.RobustScaler(), "min_max": pre.MinMaxScaler(clip=self.one(True, False)), "max_abs": pre.MaxAbsScaler(),
            "yeo_johnson": pipeline.make_pipeline(pre.StandardScaler(), pre.PowerTransformer()), "box_cox": pre.PowerTransformer("box-cox"), "quantiles": pre.QuantileTransformer(n_quantiles=10), "own": OwnScaler(),
        }  # fmt: skip
        scaler = self.pick("scaler", none=2, standard=5, robust=1, min_max=2, max_abs=1, yeo_johnson=0.7, box_cox=0.5, quantiles=0.3, own=0.15)
        lasts = {
            "bins": pre.KBinsDiscretizer(self.one(4, 6, 12), encode=self.one("onehot", "onehot-dense", "ordinal"), strategy=self.one("uniform", "quantile")),
            "binarizer": pre.Binarizer(threshold=self.one(0.0, 0.3, 0.5)), "abs": pre.FunctionTransformer(np.abs), "products": pre.PolynomialFeatures(interaction_only=True),
            "selected": feature_selection.VarianceThreshold(), "pca": decomposition.PCA(2), "normalized": pre.Normalizer(), "splines": pre.SplineTransformer(),
        }  # fmt: skip
        last = self.pick("last", none=12, bins=2, binarizer=0.7, abs=0.5, products=0.7, selected=0.5, pca=0.8, normalized=0.3, splines=0.1)
        self.is_listed &= scaler != "own" and last != "splines"
        self.is_in_floats |= last in ("products", "pca", "normalized")
        return steps + [each[name] for each, name in ((scalers, scaler), (lasts, last)) if name != "none"]

    def word_steps(self) -> list[Any]:
        imputer = {
            "constant": impute.SimpleImputer(strategy="constant"), "frequent": impute.SimpleImputer(strategy="most_frequent", add_indicator=False),
            "of_none": impute.SimpleImputer(missing_values=None, strategy="constant"), "of_any": impute.SimpleImputer(missing_values=pd.NA, strategy="constant"),
            "fillna": pre.FunctionTransformer(lambda x: x.astype(object).fillna("unknown").replace({"hail storm": "fire"})),
        }.get(self.pick("word_imputer", none=5, constant=2, frequent=1, of_none=0.5, of_any=0.5, fillna=0.7))  # fmt: skip
        return [imputer] * (imputer is not None) + [self.encoder()]

    def encoder(self) -> Any:
        return {
            "ignoring": pre.OneHotEncoder(handle_unknown="ignore"), "strict": pre.OneHotEncoder(drop=self.one(None, "first")), "ordinal": f.ordinal(unknown_value=self.one(-1, np.nan)),
            "infrequent": pre.OneHotEncoder(max_categories=4, handle_unknown="infrequent_if_exist"), "target": pre.TargetEncoder(target_type="continuous" if self.task == "cost" else "auto"),
        }[self.pick("encoder", ignoring=4, strict=1, ordinal=2, infrequent=1, target=1)]  # fmt: skip

    def estimator(self, may_wrap: bool = True) -> Any:
        def either(classifier: Any, regressor: Any, **options: Any) -> Any:
            return (regressor if self.task == "cost" else classifier)(**options)

        boosters = {"xgboost": 4, "lightgbm": 3, "histograms": 2} | ({"catboost": 0.7} if importlib.util.find_spec("catboost") and self.form != "own_categories" else {})
        of_trees = boosters | {"forest": 2, "extra": 0.5, "tree": 0.5, "boosting": 0.7}
        others = {"linear": 5, "perceptron": 0.7, "neighbours": 0.4, "vectors": 0.2, "other": 0.5}
        wrappers = {"calibrated": 1.5 * (self.task != "cost"), "vote": 0.8, "stack": 0.6, "bagging": 0.4, "search": 0.3, "rest_or_log": 0.6} if may_wrap else {}
        kind = self.pick("model", **(boosters if self.form == "own_categories" else of_trees | others | wrappers))
        self.has_trees, self.is_in_floats = self.has_trees or kind in of_trees, self.is_in_floats or kind in others
        match kind:
            case "xgboost":
                options = {"objective": self.one("reg:squarederror", "reg:tweedie")} if self.task == "cost" else {}
                return either(f.xgb, f.xgbr, n_estimators=8, missing=self.one(np.nan, np.nan, np.nan, np.inf, -999, 0), **options)
            case "lightgbm":
                return either(f.lgb, f.lgbr, n_estimators=8, zero_as_missing=self.one(False, False, True))
            case "catboost":
                return f.cat(self.task == "cost", iterations=8, cat_features=None, nan_mode=self.one("Min", "Max"))
            case "histograms":
                return either(ensemble.HistGradientBoostingClassifier, ensemble.HistGradientBoostingRegressor, max_iter=8, max_leaf_nodes=12)
            case "forest":
                return either(ensemble.RandomForestClassifier, ensemble.RandomForestRegressor, n_estimators=5, max_depth=6, random_state=0)
            case "extra":
                return either(ensemble.ExtraTreesClassifier, ensemble.ExtraTreesRegressor, n_estimators=5, max_depth=6, random_state=0)
            case "tree":
                return either(tree.DecisionTreeClassifier, tree.DecisionTreeRegressor, max_depth=7, random_state=0)
            case "boosting":
                return either(ensemble.GradientBoostingClassifier, ensemble.GradientBoostingRegressor, n_estimators=6, random_state=0)
            case "linear":
                return self.one(linear_model.Ridge(), linear_model.PoissonRegressor(max_iter=30)) if self.task == "cost" else linear_model.LogisticRegression(max_iter=50)
            case "perceptron":
                return either(neural_network.MLPClassifier, neural_network.MLPRegressor, hidden_layer_sizes=6, max_iter=15, random_state=0)
            case "neighbours":
                return either(neighbors.KNeighborsClassifier, neighbors.KNeighborsRegressor, n_neighbors=3)
            case "vectors":
                return svm.SVR() if self.task == "cost" else calibration.CalibratedClassifierCV(svm.LinearSVC(random_state=0), cv=2)
            case "other":
                return cluster.KMeans(4, random_state=0) if self.task == "cost" else naive_bayes.GaussianNB()
            case "calibrated":
                return calibration.CalibratedClassifierCV(self.estimator(False), method=self.pick("calibration", sigmoid=1, isotonic=1), cv=2)
            case "vote":
                members = [("a", self.estimator(False)), ("b", self.estimator(False))]
                return ensemble.VotingRegressor(members) if self.task == "cost" else ensemble.VotingClassifier(members, voting="soft")
            case "stack":
                return either(ensemble.StackingClassifier, ensemble.StackingRegressor, estimators=[("a", self.estimator(False)), ("b", self.estimator(False))], cv=2)
            case "bagging":
                return either(ensemble.BaggingClassifier, ensemble.BaggingRegressor, estimator=self.estimator(False), n_estimators=2, max_features=0.8, random_state=0)
            case "search":
                return model_selection.GridSearchCV(self.estimator(False), {}, cv=2)
        if self.task == "cost":
            return compose.TransformedTargetRegressor(self.estimator(False), func=np.log1p, inverse_func=np.expm1)
        return multiclass.OneVsRestClassifier(self.estimator(False))

    def model(self) -> Any:
        def chain(steps: list[Any]) -> Any:
            return pipeline.make_pipeline(*steps) if steps else "passthrough"

        if self.form in ("columns", "numbers"):
            parts = [(chain(self.numeric_steps(True, True)), functions.COLUMNS)]
            parts += [(chain(self.word_steps()), WORDS), (self.encoder(), ["zone"])] if self.form == "columns" else []
            rest = self.one("passthrough", pre.StandardScaler(), pre.StandardScaler(), "drop")
            steps = [compose.make_column_transformer(*parts, remainder=rest, sparse_threshold=self.one(0, 0.3, 1))]
        else:
            steps = [] if self.form == "own_categories" or self.random.random() < 0.2 else self.numeric_steps(not self.others, False)
        model = pipeline.make_pipeline(*steps, self.estimator())
        if self.has_trees and self.is_in_floats:  # The reference asks for that.
            self.types, self.form = "singles", "matrix" if self.form == "integers" else self.form
            self.parts.append("types=singles")
        if self.random.random() < 0.01:
            self.is_listed = False
            return Capped(model.steps)
        return model if steps else model[0]

    def later(self) -> Iterator[tuple[str, Any]]:
        """Yields fresh rows, and then odd ones. A group has one type for each column, as a frame of such rows would."""
        yield "ordinary", self.shaped(self.claims(150))
        rows = self.claims(150)
        for name, values in ODD_VALUES.items():
            rows[name] = np.where(self.random.random(len(rows)) < 0.2, self.random.choice(values, len(rows)), rows[name])
        yield "odd", self.shaped(rows)
        for name in "amount", "premium", "age", "count":
            yield f"no {name}", self.shaped(self.claims(8).assign(**{name: np.nan}))
        if self.form in ("columns", "own_categories"):
            for name, value in ("kind", np.nan), ("kind", None), ("provider", np.nan), ("kind", "flood"), ("zone", 8):
                yield f"{name}={value}", self.shaped(self.claims(6).assign(**{name: pd.Series([value] * 6, dtype=object if name in WORDS else int)}))


@dataclass
class Outcome:
    seed: int
    verdict: str  # "right", "refused", "unlisted and refused" or "WRONG"
    detail: str = ""
    withheld: dict[str, float] = field(default_factory=dict)  # about what share of each group is marked or refused, though the model takes it
    seconds: float = 0  # of prepare


def fitted(seed: int) -> tuple[Draw, Any, Any]:
    """Draws until a pipeline can be fitted. Returns it with its training rows."""
    for attempt in range(100):
        draw = Draw(seed, attempt)
        model, train = draw.model(), draw.claims(400)
        try:
            model.fit(rows := draw.shaped(train), draw.targets(train))
            if np.isfinite(answers := f.own_answer(model, rows.copy())).all() and np.ptp(answers, axis=0).max() > 0:
                return draw, model, rows
        except Exception:  # noqa: BLE001, S112 Many pipelines make no sense, such as a logarithm of 0 before a linear model.
            continue
    raise AssertionError(f"no pipeline of the seed {seed} can be fitted")


def requests_of(ports: Any, rows: Any) -> list[dict[str, Any]]:
    arrays = from_frame(as_table(rows), ports, True) if hasattr(rows, "iloc") else {"X": rows.astype(np.float64 if ports[0]["datatype"] == "FP64" else np.float32)}
    return [{"inputs": to_tensors({name: x[i : i + 1] for name, x in arrays.items()})} for i in range(len(rows))]


def own_answers(model: Any, rows: Any, places: Any) -> list[Any]:
    """Has None for each row that the model refuses."""
    try:
        return list(f.own_answer(model, (rows.iloc[places].reset_index(drop=True) if hasattr(rows, "iloc") else rows[places]).copy())) if len(places) else []
    except (ValueError, TypeError, xgboost.core.XGBoostError):
        if hasattr(rows, "iloc") and (nullable := [name for name, dtype in rows.dtypes.items() if dtype in ("Int64", "boolean")]):  # A request can't say which gap it has.
            return own_answers(model, rows.astype(dict.fromkeys(nullable, float)), places)
        return [None] if len(places) == 1 else [y for half in np.array_split(places, 2) for y in own_answers(model, rows, half)]


def judge(seed: int) -> Outcome:
    with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"), tempfile.TemporaryDirectory() as folder:
        draw, model, train = fitted(seed)
        path, count = Path(folder, "model.onnx"), draw.one(2, 5, 30, 100)
        about = f"{count} samples, {' '.join(draw.parts)}"
        try:
            began = time.monotonic()
            sliceproof.prepare(model, train[:count], path, quiet=True)
        except Exception as error:  # noqa: BLE001 A crash counts as a refusal, and says so.
            is_named = isinstance(error, sliceproof.Refused)
            return Outcome(seed, "refused" if draw.is_listed or not is_named else "unlisted and refused", f"{about}: {type(error).__name__}: {' '.join(str(error).split()):.700}")
        outcome, groups, ports = Outcome(seed, "right", about, seconds=time.monotonic() - began), list(draw.later()), _ports(path, None)
        requests = Path(folder, "requests.jsonl")
        try:
            requests.write_text("".join(json.dumps(request) + "\n" for _, rows in groups for request in requests_of(ports, rows)))
        except TypeError as error:
            return Outcome(seed, "refused", f"{about}: the client refuses its rows: {error!s:.200}")
        results = iter(sliceproof._program.run(["model", "run", str(path), "--requests", str(requests), "--list-refusals"], {})["results"])
        usual = float(np.sqrt(np.mean(np.square(f.own_answer(model, train.copy()), dtype=float)))) if not hasattr(model, "predict_proba") else 1
        for what, rows in groups:
            own = [next(results) for _ in range(len(rows))]
            scored = np.flatnonzero(["refusal" not in result and "saturated" not in result for result in own])
            withheld = np.flatnonzero(["refusal" in result or any(what == "ordinary" or not mark.get("unknown") for mark in result.get("saturated", ())) for result in own])
            if len(withheld) and (share := np.mean([y is not None for y in own_answers(model, rows, withheld[:8])]) * len(withheld) / len(rows)):
                outcome.withheld[what] = round(float(share), 2)
            # The reference allows more to XGBoost's exponential objectives, and to rows that are far from the samples in floats.
            allowed = 1e-3 if what == "odd" and one_answer.is_in_floats(path) else 5e-5 if "xgboost" in about and usual != 1 else 1e-5
            for i, expected in zip(scored, own_answers(model, rows, scored), strict=True):
                ours = next(iter(from_tensors(own[i]["outputs"]).values())).ravel()
                if expected is None or not np.allclose(ours, expected, allowed * (usual != 1), allowed * usual, equal_nan=True):
                    row = rows.iloc[i].to_dict() if hasattr(rows, "iloc") else rows[i].tolist()
                    return Outcome(seed, "WRONG", f"{about}: {what}: {ours} for {expected}, of {row}")
        return outcome


if __name__ == "__main__":
    first, count, processes = (*map(int, sys.argv[1:]), 1)[:3]
    verdicts: collections.Counter[str] = collections.Counter()
    with concurrent.futures.ProcessPoolExecutor(processes) as pool:
        for each in pool.map(judge, range(first, first + count)):
            verdicts[each.verdict] += 1
            print(f"{each.seed} {each.verdict} {each.seconds:.1f} s, withheld {each.withheld}: {each.detail}", flush=True)
    print(dict(verdicts))
    sys.exit(bool(verdicts["WRONG"]) or verdicts["refused"] > MAX_REFUSED * count)
