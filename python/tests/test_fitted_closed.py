"""A fitted model's file is right, marked or refused on requests that its samples don't resemble, and ordinary models are taken."""

import json
import re
import unittest
from functools import partialmethod
from typing import Any
from unittest import mock

import numpy as np
import pandas as pd
import xgboost
from sklearn import calibration, cluster, compose, decomposition, ensemble, feature_selection, impute, linear_model, neighbors, pipeline
from sklearn import preprocessing as pre

import fitted_models as f
import random_pipelines
import sliceproof
import test_fitted
import user_functions
from sliceproof._models import _ports
from sliceproof._tensors import from_tensors

NUMBERS = user_functions.COLUMNS


def claims(count: int, seed: int) -> pd.DataFrame:
    draw = random_pipelines.Draw(seed, 0)
    draw.gaps, draw.has_zeros = "none", False
    return draw.claims(count)


TRAIN, LATER = claims(1000, 1), claims(200, 2)
FRAUDS = (np.log(TRAIN.amount / TRAIN.premium) + (TRAIN.age < 30) + (TRAIN.kind == "fire") + 2 * TRAIN.rate + np.random.default_rng(0).normal(size=1000) > 1.5).to_numpy(int)


def chain(*steps: Any) -> Any:
    return pipeline.make_pipeline(*steps)


class ClosedTest(test_fitted.FittedCase):
    def scored(self, model: Any, rows: Any, atol: float = 1e-5) -> float:
        """Returns the share of some rows that are neither refused nor marked. Each of those must have the model's own answer."""
        requests = self.folder / "requests.jsonl"
        requests.write_text("".join(json.dumps(request) + "\n" for request in random_pipelines.requests_of(_ports(self.out, None), rows)))
        results = sliceproof._program.run(["model", "run", str(self.out), "--requests", str(requests), "--list-refusals"], {})["results"]
        places = np.flatnonzero(["refusal" not in result and "saturated" not in result for result in results])
        for i, expected in zip(places, random_pipelines.own_answers(model, rows, places), strict=True):
            self.assertIsNotNone(expected, f"the model refuses the row {i}")
            np.testing.assert_allclose(next(iter(from_tensors(results[i]["outputs"]).values())).ravel(), expected, 1e-5, atol, err_msg=f"row {i}")
        return len(places) / len(rows)

    def taken(self, model: Any, train: Any, later: Any, y: Any = FRAUDS, samples: Any = None) -> float:
        self.prepare(model.fit(train, y), train[:5] if samples is None else samples)
        return self.scored(model, later)


class FunctionsTest(ClosedTest):
    def followed(self, names: list[str], last: Any) -> None:
        """Several functions side by side are one model, which saves time."""
        functions = user_functions.OF_FRAMES | user_functions.OF_EITHER
        union = pipeline.make_union(*(pre.FunctionTransformer(functions[name]) for name in names))
        rows, random = LATER[NUMBERS].copy(), np.random.default_rng(0)
        for name in NUMBERS:
            rows[name] = np.where(random.random(len(rows)) < 0.2, random.choice([*random_pipelines.ODD_VALUES[name], np.nan], len(rows)), rows[name])
        self.assertGreater(self.taken(chain(union, *last()), TRAIN[NUMBERS], rows), 0.6)

    def test_what_is_not_followed_is_refused_by_name(self) -> None:
        for name, function in user_functions.UNKNOWN.items():
            with self.subTest(name), self.assertRaisesRegex(sliceproof.Refused, "of the function .*, prepare can't follow every step"):
                self.prepare(chain(pre.FunctionTransformer(function), f.lgb(n_estimators=2)).fit(TRAIN[NUMBERS], FRAUDS), TRAIN[NUMBERS][:50])

    def test_strings_are_filled_replaced_and_compared(self) -> None:
        def words(x: pd.DataFrame) -> pd.DataFrame:
            return x.assign(kind=x.kind.fillna("fire").replace("None", "theft"), is_first=x.provider.isin(["P1", "P2"]), level=x.kind.map({"fire": 2, "theft": 1}))

        columns = compose.make_column_transformer((pre.OneHotEncoder(), ["kind", "provider"]), remainder="passthrough")
        model, names = chain(pre.FunctionTransformer(words), columns, f.lgb()), ["kind", "provider", "age"]
        self.assertEqual(self.taken(model, TRAIN[names], LATER[names].assign(kind=LATER.kind.mask(LATER.age < 30))), 1)

    def test_a_string_that_is_only_compared_marks_no_other_category(self) -> None:
        flag = pre.FunctionTransformer(lambda x: x[["age"]].assign(is_fire=x.kind == "fire"))
        self.assertEqual(self.taken(chain(flag, f.lgb()), TRAIN[["kind", "age"]], LATER[["kind", "age"]], samples=TRAIN[:100]), 1)

    def test_an_infinite_ratio_goes_where_the_model_sends_it(self) -> None:
        gappy = TRAIN[NUMBERS].assign(amount=TRAIN.amount.mask((FRAUDS == 1) & (TRAIN.age % 2 == 0)))
        ratio = pre.FunctionTransformer(lambda x: x[["age"]].assign(ratio=x.amount / x.premium))
        for last, share in (f.hgb(), 1), (f.xgb(missing=np.inf), 1), (f.forest(), 0):
            with self.subTest(last):
                self.assertEqual(self.taken(chain(ratio, last), gappy, LATER[NUMBERS].assign(premium=0.0)), share)

    def test_a_function_of_two_columns_before_trees_in_floats(self) -> None:
        """XGBoost's thresholds are values that training had, so float32's rounding of a few distinct values decides many splits."""

        def rows(frame: pd.DataFrame) -> pd.DataFrame:
            return frame[["amount", "age", "rate"]].assign(fee=(frame["count"] % 4 + 1) * 19.99, days=frame["count"] + 1, paid=frame.amount.where(frame.age < 50, frame.premium))

        for name, function, least in [
            ("sum", lambda x: x.rate + x.fee, 1), ("product", lambda x: x.rate * x.fee, 0), ("distance", lambda x: (x.rate - x.fee * 0.7).abs(), 0),
            ("of whole numbers", lambda x: x.age / x.days, 1), ("paid in full", lambda x: x.paid / x.amount, 0.9),
        ]:  # fmt: skip
            with self.subTest(name):
                vote = ensemble.VotingClassifier([("a", f.xgb()), ("b", f.logistic())], voting="soft")
                model = chain(pre.FunctionTransformer(lambda x, function=function: x[["amount"]].assign(feature=function(x))), vote)
                self.assertGreaterEqual(self.taken(model, rows(TRAIN), rows(LATER), samples=rows(TRAIN)[:200]), least)

    def balanced(self, function: Any) -> float:
        """A fifth of these claims balance to the cent, so a double's last bit decides a test of their balance. No sample does."""

        def rows(frame: pd.DataFrame) -> pd.DataFrame:
            billed, own = frame.amount.round(2), frame.premium.round(2)
            return frame[["age"]].assign(billed=billed, own=own, paid=(billed - own + (frame.age % 5 - 2) * 10).round(2), half=billed / 2, days=frame["count"] + 1)

        model, train = chain(pre.FunctionTransformer(lambda x: x[["age"]].assign(feature=1.0 * function(x))), f.logistic()), rows(TRAIN)
        return self.taken(model, train, rows(LATER), samples=train[train.age % 5 == 0][:2])

    def test_a_comparison_of_several_columns_in_floats(self) -> None:
        for name, function, least in [
            ("with a column", lambda x: x.paid + x.own > x.billed, 0.6), ("with 0", lambda x: x.billed - x.paid - x.own > 0, 0.6),
            ("of whole numbers", lambda x: x.days / x.age >= 0.125, 1), ("of equal columns", lambda x: x.half * 2 - x.billed < 0, 1),
        ]:  # fmt: skip
            with self.subTest(name):
                self.assertGreaterEqual(self.balanced(function), least)

    def test_a_rounding_of_several_columns_in_floats(self) -> None:
        for name, function, least in [
            ("a balance", lambda x: np.ceil((x.billed - x.paid - x.own) / 30), 0.6), ("a share", lambda x: (x.billed / x.own).round(1), 0.95),
            ("twice", lambda x: (np.floor(x.billed / x.own) + (x.paid / x.own).round() * 5).astype(int), 0.95), ("of whole numbers", lambda x: x.days * x.age % 7 + x.age / x.days // 1, 1),
        ]:  # fmt: skip
            with self.subTest(name):
                self.assertGreaterEqual(self.balanced(function), least)

    def test_a_test_of_pandas_na_has_no_score(self) -> None:
        train, later = (frame[["amount", "age", "kind"]].convert_dtypes() for frame in (TRAIN, LATER))
        model = chain(pre.FunctionTransformer(lambda x: x.assign(age=x.age + 1 < 30, kind=x.kind == "fire").astype(float)), f.xgb())
        self.assertEqual(self.taken(model, train, later.assign(amount=later.amount.mask(later.age < 30)), samples=train[:100]), 1)
        for name in "age", "kind":
            self.assertEqual(self.scored(model, later.assign(**{name: later[name].mask(later.age > 0)})), 0)

    def test_a_short_integer_that_wraps_around_has_no_score(self) -> None:
        train = TRAIN[["age", "count"]].astype(np.int16)
        model = chain(pre.FunctionTransformer(lambda x: (x.age * x["count"]).to_frame()), f.xgb())
        self.assertEqual(self.taken(model, train, train[:200]), 1)
        self.assertEqual(self.scored(model, train[:9].assign(age=np.int16(40), count=np.int16(1000))), 0)

    def test_strings_are_mapped_or_made_categories_before_trees(self) -> None:
        levels = {name: level + 0.1 for level, name in enumerate(sorted({*TRAIN.provider, *LATER.provider}))}
        for function in lambda x: x.assign(provider=x.provider.map(levels)), lambda x: x.astype({"provider": "category"}):
            self.assertGreater(self.taken(chain(pre.FunctionTransformer(function), f.xgb(enable_categorical=True)), TRAIN[["provider", "age"]], TRAIN[["provider", "age"]][:200]), 0.99)


_NAMES = list(user_functions.OF_FRAMES | user_functions.OF_EITHER)
for _k in range(4):
    setattr(FunctionsTest, f"test_before_trees_{_k}", partialmethod(FunctionsTest.followed, _NAMES[_k::4], lambda: [f.lgb(n_estimators=40, colsample_bytree=0.2)]))
    setattr(FunctionsTest, f"test_before_a_sum_{_k}", partialmethod(FunctionsTest.followed, _NAMES[_k::4], lambda: [impute.SimpleImputer(), pre.StandardScaler(), f.logistic()]))


class OwnCodeTest(ClosedTest):
    def test_a_method_of_your_own_is_refused(self) -> None:
        class WithRule(xgboost.XGBClassifier):
            def predict_proba(self, x: Any) -> Any:
                return np.where(np.asarray(x)[:, :1] > 1e8, 0.5, super().predict_proba(x))

        patched = f.forest().fit(TRAIN[NUMBERS], FRAUDS)
        patched.predict_proba = lambda x: type(patched).predict_proba(patched, x)
        models = [f.xgb(WithRule), chain(pre.StandardScaler(), f.xgb(WithRule)), random_pipelines.Capped([("last", f.forest())]), chain(random_pipelines.OwnScaler(), f.forest())]
        for model in [*(each.fit(TRAIN[NUMBERS], FRAUDS) for each in models), patched]:
            with self.subTest(model), self.assertRaisesRegex(sliceproof.Refused, "has its own (predict|transform)"):
                self.prepare(model, TRAIN[NUMBERS][:9])

    def test_a_class_that_only_trains_otherwise_is_taken(self) -> None:
        class Weighted(pipeline.Pipeline):
            def fit(self, x: Any, y: Any) -> Any:
                return super().fit(x, y, last__sample_weight=1 + y)

        self.assertEqual(self.taken(Weighted([("scale", pre.StandardScaler()), ("last", f.forest())]), TRAIN[NUMBERS], LATER[NUMBERS]), 1)

    def test_a_parameter_of_a_later_release_is_refused(self) -> None:
        model = chain(pre.MinMaxScaler(clip=True), f.logistic()).fit(TRAIN[NUMBERS], FRAUDS)
        with mock.patch.dict("sliceproof._prepare.fitted.steps._PARAMETERS", MinMaxScaler="feature_range"), self.assertRaisesRegex(sliceproof.Refused, "parameter clip"):
            self.prepare(model, TRAIN[NUMBERS][:9])


class JumpsTest(ClosedTest):
    def test_lightgbm_rounds_a_matrix_of_integers(self) -> None:
        train, later = (frame[["age", "day"]].to_numpy() for frame in (TRAIN, LATER))
        self.assertEqual(self.taken(f.lgb(), train, later, (TRAIN.day % 7 < 3).to_numpy(int), train[TRAIN.day == 20210304]), 1)

    def test_an_age_on_the_edge_of_a_scaled_bin(self) -> None:
        ages = TRAIN[["age"]].clip(20, 80)
        for last in f.logistic(), f.forest():
            for step in pre.KBinsDiscretizer(10, strategy="uniform"), pre.Binarizer(threshold=0.3):
                with self.subTest(last=last, step=step):
                    self.assertEqual(self.taken(chain(pre.MinMaxScaler(), step, last), ages, pd.DataFrame({"age": range(100)}), samples=ages[ages.age % 6 != 2][:50]), 1)

    def test_bins_before_a_vote_are_no_unknown_categories(self) -> None:
        vote = ensemble.VotingClassifier([("a", f.forest()), ("b", f.logistic())], voting="soft")
        self.assertEqual(self.taken(chain(pre.StandardScaler(), pre.KBinsDiscretizer(), vote), TRAIN[NUMBERS], LATER[NUMBERS]), 1)

    def test_a_split_that_rounding_may_decide_is_marked(self) -> None:
        """Whole numbers often lie midway between two others, and so on a split."""
        rows = np.random.default_rng(0).integers(0, 10, (1600, 3)).astype(float)
        self.assertGreater(self.taken(chain(decomposition.PCA(), ensemble.RandomForestClassifier(20, random_state=0)), rows[:400], rows[400:], FRAUDS[:400]), 0.7)

    def test_so_is_a_tie_of_neighbours_or_of_clusters(self) -> None:
        rows = TRAIN[["age", "count", "rate"]]
        self.assertGreater(self.taken(neighbors.KNeighborsClassifier(), rows[:150], rows[150:400], FRAUDS[:150]), 0.5)
        rows = np.c_[TRAIN.year, np.random.default_rng(0).normal(size=(1000, 4))]
        self.assertGreater(self.taken(cluster.KMeans(6, random_state=0), rows[:500], rows[500:], None, rows[:2]), 0.99)
        self.taken(cluster.KMeans(6, random_state=0), np.float32(rows[:500]), np.float32(rows[500:]), None, np.float32(rows[:50]))

    def test_classes_whose_calibrators_all_give_zero_are_equally_probable(self) -> None:
        model = calibration.CalibratedClassifierCV(f.lgb(n_estimators=3), method="isotonic", cv=2, ensemble=False).fit(TRAIN[NUMBERS], FRAUDS + (TRAIN.age > 60))
        for calibrator in model.calibrated_classifiers_[0].calibrators:  # Each now gives 0 to half of the rows.
            calibrator.fit(calibrator.X_thresholds_[[0, -1]].mean() + np.array([0, 0.3]), [0, 1])
        self.prepare(model, TRAIN[NUMBERS][:5])
        self.assertTrue((model.predict_proba(LATER[NUMBERS]) == 1 / 3).any())
        self.assertEqual(self.scored(model, LATER[NUMBERS]), 1)


class GapsTest(ClosedTest):
    def test_what_a_step_refuses_has_no_unmarked_score(self) -> None:
        for steps, changed in [
            ((pre.KBinsDiscretizer(), f.logistic()), {"age": np.nan}), ((pre.Binarizer(threshold=700), f.logistic()), {"amount": np.nan}),
            ((pre.PowerTransformer("box-cox"), f.forest()), {"amount": 0.0}), ((pre.FunctionTransformer(np.log), f.forest()), {"amount": 0.0}),
            ((decomposition.PCA(), f.lgb()), {"age": np.nan}), ((feature_selection.SelectKBest(k=1), f.lgb()), {"age": np.nan}),
            ((pre.StandardScaler(), f.forest()), {"amount": 1e300}),
        ]:  # fmt: skip
            with self.subTest(steps):
                rows = LATER[NUMBERS[:3]]
                self.assertGreater(self.taken(model := chain(*steps), TRAIN[NUMBERS[:3]], rows), 0.8)
                self.assertEqual(self.scored(model, rows.assign(**changed)), 0)

    def with_gaps(self, frame: pd.DataFrame, young: Any, old: Any) -> pd.DataFrame:
        kinds = [young if age < 30 else old if age > 75 else kind for age, kind in zip(frame.age, frame.kind, strict=True)]
        return frame[["rate"]].assign(kind=pd.Series(kinds, dtype=object))

    def imputed(self, last: Any, **options: Any) -> Any:
        return chain(compose.make_column_transformer((chain(impute.SimpleImputer(strategy="constant", **options), pre.OneHotEncoder(handle_unknown="ignore")), ["kind"]), remainder="passthrough"), last)

    def test_a_tables_null_is_the_gap_that_training_saw(self) -> None:
        null = {"rate": [[0.1]], "kind": [["sliceproof:missing"]]}
        for missing, gap in (np.nan, None), (np.nan, np.nan), (None, None), (pd.NA, None):
            with self.subTest(missing=missing, gap=gap):
                model = self.imputed(f.logistic(), missing_values=missing)
                self.assertGreater(self.taken(model, self.with_gaps(TRAIN, gap, gap), self.with_gaps(LATER, None, np.nan)), 0.7)
                expected = model.predict_proba(pd.DataFrame({"rate": [0.1], "kind": pd.Series([gap], dtype=object)}))
                np.testing.assert_allclose(sliceproof.run(self.out, null)["probabilities"], expected, atol=1e-5)

    def test_a_null_has_no_score_if_training_saw_both_gaps(self) -> None:
        null = {"rate": [[0.1]], "kind": [["sliceproof:missing"]]}
        train, later = self.with_gaps(TRAIN, None, np.nan), self.with_gaps(LATER, None, np.nan)
        self.assertEqual(self.taken(self.imputed(f.logistic()), train, later), 1)
        self.assertEqual(sliceproof.run(self.out, null).marked, [0])
        self.assertEqual(self.taken(self.imputed(f.forest()), train, later), 1)
        with self.assertRaisesRegex(sliceproof.Refused, '"kind"'):
            sliceproof.run(self.out, null)

    def test_a_refusal_names_the_column_of_the_gap(self) -> None:
        rows = TRAIN[["kind", "provider", "zone", "age", "rate"]]
        model = chain(compose.make_column_transformer((pre.OneHotEncoder(), ["kind", "provider", "zone"]), remainder="passthrough"), ensemble.GradientBoostingClassifier(n_estimators=5))
        self.prepare(model.fit(rows, FRAUDS), rows[:9])
        for name in rows:
            with self.subTest(name), self.assertRaisesRegex(sliceproof.Refused, f'input "{name}"'):
                sliceproof.run(self.out, rows[:1].assign(**{name: np.nan}))

    def test_nullable_samples_with_gaps(self) -> None:
        rows = TRAIN[["amount"]].assign(age=TRAIN.age.astype("Int64").mask(TRAIN.rate == 0), urgent=TRAIN.urgent.astype("boolean").mask(TRAIN.rate == 0.1))
        for model in f.xgb(), f.lgb():
            self.assertEqual(self.taken(model, rows, rows[:200], samples=rows[:100]), 1)


class OrdinaryTest(ClosedTest):
    def sparse(self, numbers: Any) -> Any:
        return chain(compose.make_column_transformer((pre.OneHotEncoder(), ["kind", "provider"]), remainder=numbers), f.xgb())

    def test_one_hot_columns_before_xgboost_and_no_scaler_on_the_card(self) -> None:
        names = ["kind", "provider", "amount", "count", "rate"]
        for numbers in "passthrough", impute.SimpleImputer(), pre.FunctionTransformer(np.log1p), pre.MinMaxScaler(), pre.StandardScaler(), pre.RobustScaler():
            with self.subTest(numbers):
                model = self.sparse(numbers).fit(TRAIN[names], FRAUDS)
                step = model[0].transformers_[1][1]
                zeros = np.ravel([getattr(step, name) for name in ("mean_", "center_", "data_min_") if hasattr(step, name)])
                at_zeros = LATER[names].assign(**dict(zip(names[2:], zeros, strict=False)))
                self.prepare(model, TRAIN[names][:50])
                self.assertEqual(self.scored(model, pd.concat([LATER[names], at_zeros])), 1)
                shown = np.array(re.findall(r"[0-9]+\.[0-9]+", json.dumps(_ports(self.out, None))), float)
                self.assertFalse(np.isclose(shown[:, None], zeros[zeros % 1 != 0], 1e-6, 0).any())
                f.check(model, at_zeros, self.out)

    @unittest.expectedFailure  # FXF11
    def test_no_scaler_on_the_card_before_a_function_of_one_column(self) -> None:
        rows = TRAIN[["amount", "premium"]]
        model = chain(pre.StandardScaler(), pre.FunctionTransformer(np.abs), f.xgb()).fit(rows, FRAUDS)
        self.prepare(model, rows[:9])
        shown = np.array(re.findall(r"[0-9]+\.[0-9]+", json.dumps(sliceproof._program.run(["model", "inspect", str(self.out)], {}))), float)
        self.assertFalse(np.isclose(shown[:, None], model[0].mean_, 1e-6, 0).any())

    def test_a_split_with_secret_gaps_costs_no_more_leaves(self) -> None:
        names = ["kind", "provider", "amount", "premium", "age"]
        plain, secret = (self.prepare(self.sparse(numbers).fit(TRAIN[names], FRAUDS), TRAIN[names][:9]).row_cost for numbers in ("passthrough", pre.StandardScaler()))
        self.assertLess(secret, 1.3 * plain)

    def test_exact_values_of_encoded_columns_mark_nothing(self) -> None:
        names = ["kind", "age", "count"]
        for encoder, step, last in (pre.OneHotEncoder(), pre.PolynomialFeatures(), f.xgb()), (pre.OrdinalEncoder(), pre.PolynomialFeatures(), f.xgb()), (pre.OneHotEncoder(), pre.Normalizer(), f.lgb()):
            with self.subTest(encoder=encoder, step=step):
                self.assertGreater(self.taken(chain(compose.make_column_transformer((encoder, ["kind"]), remainder="passthrough"), step, last), TRAIN[names], LATER[names]), 0.95)

    def test_an_encoded_column_that_a_selector_drops(self) -> None:
        rows = TRAIN[["zone", "amount"]].astype({"zone": str})
        columns = compose.make_column_transformer((pre.OneHotEncoder(), ["zone"]), remainder=pre.StandardScaler())
        self.assertEqual(self.taken(model := chain(columns, feature_selection.SelectKBest(k=1), f.logistic()), rows, rows[:200]), 1)
        self.assertEqual(self.scored(model, rows[:9].assign(zone=np.nan)), 0)

    def test_short_integers_beside_float32(self) -> None:
        train, later = (frame[["amount", "age"]].astype({"amount": np.float32, "age": np.int16}) for frame in (TRAIN, LATER))
        self.assertEqual(self.taken(chain(pre.StandardScaler(), f.xgb()), train, later), 1)

    def test_an_elimination_of_features_as_the_last_step(self) -> None:
        self.assertEqual(self.taken(feature_selection.RFE(f.forest(), n_features_to_select=2), TRAIN[NUMBERS], LATER[NUMBERS]), 1)

    def test_intervals_as_categories_are_refused_by_name(self) -> None:
        rows = TRAIN[["rate"]].assign(band=pd.cut(TRAIN.age, 3))
        with self.assertRaisesRegex(sliceproof.Refused, "'band'.*only strings and numbers"):
            self.prepare(chain(pre.OneHotEncoder(), f.logistic()).fit(rows, FRAUDS), rows[:9])

    def test_a_bound_number_that_the_trees_read_keeps_its_digits(self) -> None:
        rows = TRAIN[NUMBERS].assign(number=202_600_000_000 + np.arange(len(TRAIN)))
        for model in f.xgb(), chain(pre.StandardScaler(), linear_model.LogisticRegression()):
            self.prepare(model.fit(rows.astype(np.float32), FRAUDS), rows[:9].astype(np.float32) if hasattr(model, "steps") else rows[:9], bound=["number"])
            self.assertEqual({port["name"]: port["datatype"] for port in _ports(self.out, None)}["number"], "FP64")
        with self.assertRaisesRegex(ValueError, "can't tell apart"):
            self.prepare(f.xgb().fit(rows, FRAUDS), rows[:9].assign(number=2**60), bound=["number"])

    def test_a_linear_models_shares_are_less_their_mean_over_all_samples(self) -> None:
        rows = claims(5000, 3)[NUMBERS]
        model = chain(pre.StandardScaler(), f.logistic()).fit(TRAIN[NUMBERS], FRAUDS)
        self.prepare(model, rows, reasons={name: [name] for name in NUMBERS})
        shares = (model[0].transform(rows[:50]) - model[0].transform(rows).mean(0)) * model[1].coef_[0]
        np.testing.assert_allclose(sliceproof.run(self.out, rows[:50])["reasons"], shares, atol=1e-5)


class RandomTest(ClosedTest):
    def seeds(self, first: int) -> None:
        """About one listed pipeline in a hundred is refused, and the fit may differ with the processor."""
        outcomes = [random_pipelines.judge(seed) for seed in range(first, first + 4)]
        self.assertEqual([each for each in outcomes if each.verdict == "WRONG"], [])
        self.assertLessEqual(len(refused := [each for each in outcomes if each.verdict == "refused"]), 1, refused)


for _first in range(100_000, 100_012, 4):
    setattr(RandomTest, f"test_seeds_from_{_first}", partialmethod(RandomTest.seeds, _first))
