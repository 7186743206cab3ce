"""Trains tree models on made-up claims, and writes them with their libraries' own exporters.

Usage: export.py OUT [SIZE]

SIZE multiplies the numbers of rows and trees. The files beside this script have size 1.
It needs the packages of requirements.txt.
"""

import sys
import warnings
from pathlib import Path

import catboost
import lightgbm
import numpy as np
import onnxmltools
import pandas as pd
import skl2onnx
import xgboost
from onnxmltools.convert.common.data_types import FloatTensorType as ToolsFloat
from onnxmltools.convert.lightgbm.operator_converters.LightGbm import convert_lightgbm
from onnxmltools.convert.xgboost.operator_converters.XGBoost import convert_xgboost
from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes
from sklearn import calibration, compose, decomposition, ensemble, feature_selection, impute, multiclass, multioutput
from sklearn import preprocessing as pre
from sklearn import tree
from sklearn.pipeline import make_pipeline

warnings.simplefilter("ignore")
out, size = Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 1
rows, n = 300 * size, 4 * size
random = np.random.default_rng(0)
x = (random.normal(size=(rows, 6)) * [1, 10, 1000, 0.01, 1, 1]).astype(np.float32)
x[:, 4] = random.integers(0, 12, rows)
score = x[:, 0] + x[:, 1] / 10 * (x[:, 2] > 0) + np.isin(x[:, 4], [1, 4, 5, 9]) * 2 + random.normal(size=rows) / 2
holes = np.where(random.random(x.shape) < 0.15, np.nan, x).astype(np.float32)
two, three = (score > 1).astype(int), np.digitize(score, [0, 1.5])
words = np.array(["pay", "check", "refusé"])[three]
frame = pd.DataFrame({
    "amount": holes[:, 2], "age": x[:, 0], "speed": x[:, 1], "agent": x[:, 4].astype(np.int64) * 100_000_007,
    "make": np.array(["Audi", "Fiat", "Ford", "Škoda"])[(x[:, 4] % 4).astype(int)].astype(object),
    "area": np.where(score + random.normal(size=rows) > 1, "urban", "rural").astype(object),
})
OPSETS = {"": 17, "ai.onnx.ml": 3}
for booster, convert in (xgboost.XGBClassifier, convert_xgboost), (lightgbm.LGBMClassifier, convert_lightgbm):
    options = {"nocl": [True, False], "zipmap": [True, False, "columns"]}
    skl2onnx.update_registered_converter(
        booster, booster.__name__, calculate_linear_classifier_output_shapes, convert, options=options)


def xgb(kind, inputs, y, **more):
    model = kind(n_estimators=n, max_depth=4, n_jobs=1, **more).fit(inputs, y)
    return onnxmltools.convert_xgboost(model, initial_types=[("x", ToolsFloat([None, 6]))])


def lgb(kind, y, categories="auto", export=None, **more):
    model = kind(n_estimators=n, num_leaves=9, n_jobs=1, verbose=-1, min_data_per_group=5, **more)
    model.fit(holes, y, categorical_feature=categories)
    return onnxmltools.convert_lightgbm(model, initial_types=[("x", ToolsFloat([None, 6]))], **(export or {}))


def cat(kind, y):
    return kind(iterations=n, depth=3, thread_count=1, verbose=0, allow_writing_files=False).fit(holes, y)


def skl(model, inputs=x, y=two, opsets=OPSETS, **options):
    return skl2onnx.to_onnx(model.fit(inputs, y), inputs[:1], target_opset=opsets, options=options or None)


def forest(kind=ensemble.RandomForestClassifier, **more):
    return kind(n + 1, max_leaf_nodes=12 * size, random_state=0, **more)


def boosted(kind=ensemble.GradientBoostingClassifier):
    return kind(n_estimators=n, random_state=0)


def stump(kind=tree.DecisionTreeClassifier):
    return kind(max_depth=3, random_state=0)


def columns(encoder):
    return compose.make_column_transformer(
        (make_pipeline(impute.SimpleImputer(strategy="median"), pre.StandardScaler()), ["amount", "age"]),
        (encoder, ["make", "area"]), (pre.OneHotEncoder(handle_unknown="ignore"), ["agent"]), ("passthrough", ["speed"]),
        sparse_threshold=0)


MODELS = {
    "xgboost_binary": lambda: xgb(xgboost.XGBClassifier, holes, two),
    "xgboost_classes": lambda: xgb(xgboost.XGBClassifier, holes, three),
    "xgboost_regressor": lambda: xgb(xgboost.XGBRegressor, holes, score * 1e5),
    "xgboost_poisson": lambda: xgb(xgboost.XGBRegressor, x, three, objective="count:poisson"),
    "xgboost_forest": lambda: xgb(xgboost.XGBRFClassifier, x, two),
    "lightgbm_binary": lambda: lgb(lightgbm.LGBMClassifier, two),
    "lightgbm_words": lambda: lgb(lightgbm.LGBMClassifier, words),
    "lightgbm_categories": lambda: lgb(lightgbm.LGBMClassifier, two, [4], {"zipmap": False}),
    "lightgbm_poisson": lambda: lgb(lightgbm.LGBMRegressor, three, objective="poisson"),
    "lightgbm_split": lambda: lgb(lightgbm.LGBMRegressor, score, export={"split": 2}),
    "lightgbm_forest": lambda: lgb(lightgbm.LGBMClassifier, two, boosting_type="rf", subsample=0.5, subsample_freq=1),
    "catboost_binary": lambda: cat(catboost.CatBoostClassifier, two),
    "catboost_words": lambda: cat(catboost.CatBoostClassifier, words),
    "catboost_regressor": lambda: cat(catboost.CatBoostRegressor, score),
    "tree_words": lambda: skl(stump(), y=words),
    "tree_path": lambda: skl(stump(tree.DecisionTreeRegressor), y=score, decision_leaf=True),
    "tree_two_labels": lambda: skl(stump(), y=np.c_[three[::-1], three], zipmap=False),
    "forest_binary": lambda: skl(forest(), holes),
    "forest_columns": lambda: skl(forest(), y=words, zipmap="columns"),
    "forest_doubles": lambda: skl(make_pipeline(pre.StandardScaler(), forest()), x.astype(np.float64) / 3),
    "forest_integers": lambda: skl(forest(), x.astype(np.int64), three, {"": 9, "ai.onnx.ml": 1}),
    "forest_targets": lambda: skl(forest(ensemble.ExtraTreesRegressor), y=np.c_[score, three]),
    "forest_isolation": lambda: skl(ensemble.IsolationForest(n_estimators=n, max_samples=24, random_state=0)),
    "boosted_binary": lambda: skl(boosted()),
    "boosted_raw": lambda: skl(boosted(), y=three, raw_scores=True, zipmap=False),
    "boosted_histogram": lambda: skl(ensemble.HistGradientBoostingClassifier(max_iter=n, max_leaf_nodes=8), holes),
    "adaboost_classes": lambda: skl(boosted(ensemble.AdaBoostClassifier), y=three),
    "adaboost_regressor": lambda: skl(boosted(ensemble.AdaBoostRegressor), y=score),
    "bagging": lambda: skl(ensemble.BaggingClassifier(stump(), n, max_features=0.7, random_state=0), y=words),
    "voting_soft": lambda: skl(ensemble.VotingClassifier(
        [("a", forest()), ("b", boosted())], voting="soft", weights=np.array([1, 2]), flatten_transform=False)),
    "voting_hard": lambda: skl(ensemble.VotingClassifier(
        [("a", forest()), ("b", boosted()), ("c", stump())], flatten_transform=False), y=three),
    "stacking": lambda: skl(ensemble.StackingClassifier([("a", forest()), ("b", stump())], cv=2)),
    "calibrated_sigmoid": lambda: skl(calibration.CalibratedClassifierCV(boosted(), cv=2)),
    "calibrated_isotonic": lambda: skl(calibration.CalibratedClassifierCV(forest(), method="isotonic", cv=2)),
    "one_against_rest": lambda: skl(multiclass.OneVsRestClassifier(boosted()), y=three),
    "several_regressors": lambda: skl(
        multioutput.MultiOutputRegressor(boosted(ensemble.GradientBoostingRegressor)), y=np.c_[score, three]),
    "pipeline_one_hot": lambda: skl(make_pipeline(
        columns(pre.OneHotEncoder(handle_unknown="ignore")), xgboost.XGBClassifier(n_estimators=n, n_jobs=1)), frame),
    "pipeline_strict": lambda: skl(make_pipeline(columns(pre.OneHotEncoder(drop="first")), forest()), frame, words),
    "pipeline_ordinal": lambda: skl(make_pipeline(
        columns(pre.OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1)),
        lightgbm.LGBMClassifier(n_estimators=n, num_leaves=9, n_jobs=1, verbose=-1)), frame),
    "pipeline_targets": lambda: skl(make_pipeline(columns(pre.TargetEncoder()), boosted()), frame),
    "pipeline_filled_words": lambda: skl(make_pipeline(columns(make_pipeline(
        impute.SimpleImputer(missing_values="", strategy="constant", fill_value="Fiat"),
        pre.OneHotEncoder(handle_unknown="ignore"))), forest()), frame),
    "pipeline_scalers": lambda: skl(make_pipeline(
        pre.RobustScaler(), pre.MinMaxScaler(clip=True), pre.MaxAbsScaler(), feature_selection.SelectKBest(k=4), forest())),
    "pipeline_products": lambda: skl(make_pipeline(pre.PolynomialFeatures(), pre.Normalizer(), forest())),
    "pipeline_components": lambda: skl(make_pipeline(pre.StandardScaler(), decomposition.PCA(3), forest())),
    "pipeline_bins": lambda: skl(make_pipeline(pre.KBinsDiscretizer(4, encode="onehot-dense"), forest())),
    "pipeline_power": lambda: skl(make_pipeline(pre.StandardScaler(), pre.PowerTransformer(), pre.Binarizer(), forest())),
}

for name, make in MODELS.items():
    try:
        model = make()
    except Exception as error:  # the exporters don't keep up with every release of their libraries
        print(f"{name} can't be exported: {str(error)[:200]}", file=sys.stderr)
        continue
    if isinstance(model, catboost.CatBoost):
        model.save_model(str(out / f"{name}.onnx"), format="onnx")
    else:
        (out / f"{name}.onnx").write_bytes(model.SerializeToString())
