"""The steps of TestOneTableIsOneClaimByEveryWayIn that need Python."""

import sys
import warnings

import numpy as np
import pandas as pd
from sklearn import compose, impute, linear_model, pipeline, preprocessing

import sliceproof
from table_cases import claims

warnings.simplefilter("ignore")
random = np.random.default_rng(0)
past = pd.DataFrame({"amount": random.uniform(0, 2000, 60), "days": random.uniform(1, 50, 60), "urgent": [0.0, 1.0] * 30, "make": ["Audi", "Ford", np.nan] * 20})
steps = (impute.SimpleImputer(), ["amount", "days", "urgent"]), (preprocessing.OneHotEncoder(handle_unknown="ignore"), ["make"])
model = pipeline.make_pipeline(compose.make_column_transformer(*steps), linear_model.Ridge()).fit(past, random.normal(size=60))
sliceproof.prepare(model, past, "model.onnx", bound=["note", "day"], quiet=True)
commitment = sliceproof.publish("model.onnx", "fraud", "cluster", slices=1, activate=True)
client = sliceproof.Client.from_cluster("cluster", tenant="insurer-01", model="fraud", commitments=[commitment])
scores = client.score(claims(), receipts="python")
assert list(scores.saturated) == ["c4"], scores.saturated
sys.stdout.write(commitment)
