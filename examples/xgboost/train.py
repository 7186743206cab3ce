"""Trains boosted trees on a labelled CSV, and exports them with their preprocessing.

Writes into OUT:
  model.onnx     the whole pipeline, in floats. It has an input for each column of the CSV
  held-out.pkl   the claims that it was not trained on
"""

import argparse
from pathlib import Path

import numpy as np
import pandas as pd
import skl2onnx
from onnxmltools.convert.xgboost.operator_converters.XGBoost import convert_xgboost
from skl2onnx.common.shape_calculator import calculate_linear_classifier_output_shapes
from sklearn.compose import make_column_transformer
from sklearn.metrics import roc_auc_score
from sklearn.model_selection import train_test_split
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from xgboost import XGBClassifier

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("csv")
parser.add_argument("out", type=Path)
parser.add_argument("--label", default="FraudFound_P")
parser.add_argument("--drop", nargs="*", default=["PolicyNumber"])
parser.add_argument("--trees", type=int, default=500)
args = parser.parse_args()

claims = pd.read_csv(args.csv, encoding="utf-8-sig", keep_default_na=False, na_values=[""]).drop(columns=args.drop)
fraud = claims.pop(args.label)
numbers = claims.select_dtypes("number").columns.tolist()
words = [name for name in claims if name not in numbers]
# An empty cell is a missing number, or a category of its own.
claims[numbers], claims[words] = claims[numbers].astype(np.float32), claims[words].fillna("").astype(object)
train, held_out, train_fraud, held_out_fraud = train_test_split(claims, fraud, test_size=0.2, random_state=0)

# The columns must be dense: XGBoost takes a sparse matrix's zeros for missing values, and the ONNX file would not.
columns = make_column_transformer((OneHotEncoder(handle_unknown="ignore"), words), ("passthrough", numbers), sparse_threshold=0)
pipeline = make_pipeline(columns, XGBClassifier(n_estimators=args.trees, max_depth=6, learning_rate=0.03, n_jobs=2))
pipeline.fit(train, train_fraud)
print(f"ROC AUC on {len(held_out)} held-out claims: {roc_auc_score(held_out_fraud, pipeline.predict_proba(held_out)[:, 1]):.3f}")

skl2onnx.update_registered_converter(
    XGBClassifier, "XGBClassifier", calculate_linear_classifier_output_shapes, convert_xgboost,
    options={"nocl": [True, False], "zipmap": [True, False, "columns"]})
args.out.mkdir(parents=True, exist_ok=True)
(args.out / "model.onnx").write_bytes(skl2onnx.to_onnx(pipeline, train[:1], target_opset={"": 17, "ai.onnx.ml": 3}).SerializeToString())
held_out.to_pickle(args.out / "held-out.pkl")
