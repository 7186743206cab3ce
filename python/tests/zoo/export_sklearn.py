"""Trains scikit-learn models on made-up data, and exports them with skl2onnx: export_sklearn.py FOLDER."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
from skl2onnx import to_onnx
from sklearn import (
    compose,
    decomposition,
    discriminant_analysis,
    impute,
    linear_model,
    naive_bayes,
    neural_network,
    svm,
)
from sklearn import preprocessing as pre
from sklearn.calibration import CalibratedClassifierCV
from sklearn.pipeline import make_pipeline as pipeline

random = np.random.default_rng(0)
plain = random.normal(size=(600, 6)).astype(np.float32)
unscaled = (plain * [1, 10, 0.01, 3000, 1, 5] + [0, 40, 0, 20000, 1990, 0]).astype(np.float32)
score = plain @ random.normal(size=6) + plain[:, 0] * plain[:, 1] + random.normal(size=600)
binary, grade = (score > 1).astype(int), np.array(["low", "fair", "high"])[np.digitize(score, [-1, 1])]
frame = pd.DataFrame(
    {
        "age": np.where(random.random(600) < 0.1, np.nan, unscaled[:, 1]).astype(np.float32),
        "amount": unscaled[:, 3],
        "make": np.array(["Ford", "Honda", "VW"], object)[np.digitize(plain[:, 0], [-0.5, 0.5])],
        "doors": np.digitize(plain[:, 2], [-1, 0, 1]) + 2,
    }
)
columns = compose.make_column_transformer(
    (pipeline(impute.SimpleImputer(), pre.StandardScaler()), ["age", "amount"]),
    (pre.OneHotEncoder(handle_unknown="ignore"), ["make", "doors"]),
)
ordinal = compose.make_column_transformer(
    (pre.OrdinalEncoder(), ["make"]), (pre.OneHotEncoder(drop="first"), ["doors"]), (pre.RobustScaler(), ["amount"])
)
logistic = linear_model.LogisticRegression

MODELS = {
    "logistic": (pipeline(pre.StandardScaler(), logistic()), unscaled, binary),
    "grades": (pipeline(pre.MinMaxScaler(), decomposition.PCA(4), logistic()), unscaled, grade),
    "ridge": (linear_model.Ridge(), unscaled, score),
    "doubles": (linear_model.LinearRegression(), unscaled.astype(np.float64), score),
    "poisson": (linear_model.PoissonRegressor(), plain, np.exp(score / 3)),
    "margin": (pipeline(pre.Normalizer(), svm.LinearSVC()), plain, binary),
    "svc": (svm.SVC(kernel="linear"), plain, binary),
    "svr": (svm.SVR(), plain, score),
    "sgd": (linear_model.SGDClassifier(loss="log_loss", alpha=0.1, random_state=0), plain, grade),
    "calibrated": (CalibratedClassifierCV(svm.LinearSVC(), cv=2), plain, binary),
    "discriminant": (discriminant_analysis.LinearDiscriminantAnalysis(), unscaled, grade),
    "bayes": (naive_bayes.GaussianNB(), plain, binary),
    "polynomial": (pipeline(pre.PolynomialFeatures(2), logistic()), plain[:, :3], binary),
    "bins": (pipeline(pre.KBinsDiscretizer(3, encode="onehot-dense"), logistic()), plain[:, :3], binary),
    "power": (pipeline(pre.PowerTransformer(), logistic()), plain[:, :3], binary),
    "perceptron": (
        pipeline(pre.StandardScaler(), neural_network.MLPClassifier((16, 8), random_state=0)),
        unscaled,
        binary,
    ),
    "columns": (pipeline(columns, logistic()), frame, binary),
    "ordinal": (pipeline(ordinal, neural_network.MLPRegressor(hidden_layer_sizes=(8,), random_state=0)), frame, score),
}

for name, (model, x, y) in MODELS.items():
    path = Path(sys.argv[1], f"{name}-sklearn.onnx")
    options = {svm.LinearSVC: {"raw_scores": False}} if name == "margin" else None
    path.write_bytes(to_onnx(model.fit(x, y), x[:1], options=options).SerializeToString())
    if isinstance(x, pd.DataFrame):
        samples = {
            column: np.array(x[column].tolist(), np.float32 if column in ("age", "amount") else None)[:, None]
            for column in x
        }
    else:
        samples = {"X": x}
    np.savez_compressed(path.with_suffix(".npz"), **{column: values[:200] for column, values in samples.items()})
