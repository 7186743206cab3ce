"""Usage: compare.py expected.json results.jsonl

Fails unless every claim has a score, and each is ONNX Runtime's to the last bit."""

import json
import sys
from pathlib import Path

expected = json.loads(Path(sys.argv[1]).read_text())
results = map(json.loads, Path(sys.argv[2]).read_text().splitlines())
scores = {r["id"]: r["outputs"][0]["data"][0] for r in results if r.get("outputs")}
equal = sum(scores.get(id) == score for id, score in expected.items())
print(f"{equal} of {len(expected)} scores equal ONNX Runtime's")
sys.exit(equal != len(expected))
