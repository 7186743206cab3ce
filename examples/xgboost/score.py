"""Usage: score.py OUT COMMITMENT

Has the held-out claims scored and proved, and fails unless the verified results are ONNX Runtime's."""

import sys
from pathlib import Path

import numpy as np
import onnxruntime
import pandas as pd

import sliceproof

out, commitment = Path(sys.argv[1]), sys.argv[2]
claims = pd.read_pickle(out / "held-out.pkl")
client = sliceproof.Client.from_cluster(out / "cluster", tenant="insurer-01", model="fraud", commitments=[commitment])
scores = client.score(claims, ids=claims.index, receipts=out / "receipts")
fraud = scores["output_probability"][:, 1]

# Anyone who has a claim, its salt and its receipt can check the score, with no network.
worst = int(fraud.argmax())
receipt = sliceproof.extract(out / "receipts", scores.ids[worst])
proved = sliceproof.verify(receipt, commitment, inputs=claims.iloc[[worst]], salt=client.salt(scores.ids[worst]))
print(f"Claim {proved.id} has the highest score, {proved.outputs['output_probability'][0, 1]:.4f}, by a receipt of {len(receipt):,} bytes")

session = onnxruntime.InferenceSession(out / "model.onnx")
labels, probabilities = session.run(None, {name: claims[[name]].to_numpy() for name in claims})
distance = np.abs(fraud - [p[1] for p in probabilities]).max()
equal = (labels == scores["output_label"]).sum()
print(f"{equal} of {len(claims)} verified labels are ONNX Runtime's, and every score is within {distance:.1g} of its")
sys.exit(bool(equal != len(claims) or distance > 1e-5))
