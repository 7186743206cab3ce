"""Usage: score.py OUT COMMITMENT

Has some held-out claims scored and proved, and fails unless the verified scores are near to the float model's."""

import sys
from pathlib import Path

import numpy as np
import onnxruntime

import sliceproof

CLAIMS = 200

out, commitment = Path(sys.argv[1]), sys.argv[2]
claims = {name: values[:CLAIMS] for name, values in np.load(out / "held-out.npz").items()}
client = sliceproof.Client.from_cluster(out / "cluster", tenant="insurer-01", model="fraud", commitments=[commitment])
scores = client.score(claims, receipts=out / "receipts")["score"]

session = onnxruntime.InferenceSession(out / "float.onnx")
rows = [{name: values[row : row + 1] for name, values in claims.items()} for row in range(len(scores))]
distance = np.abs(scores - np.concatenate([session.run(None, row)[0] for row in rows])).max()
print(f"{len(scores)} scores are verified, and each is within {distance:.1g} of the float model's")
sys.exit(bool(distance > 1e-5))
