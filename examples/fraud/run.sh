#!/usr/bin/env bash
# Usage: run.sh CLAIMS.csv OUT [--label COLUMN] [--drop COLUMN...]
#
# Trains and quantizes a model, publishes it on a cluster of its own, has the held-out
# claims scored and proved, and compares the verified scores with ONNX Runtime's.
source "$(dirname "$0")/../common.sh"

step "Train and quantize"
OMP_NUM_THREADS=1 "$python" -B "$here/train.py" "$@" # its matrices are too small for more

step "See what would be proved"
sliceproof model inspect "$out/model.onnx" --slices 4
sliceproof model run "$out/model.onnx" --requests "$out/claims.jsonl" >"$out/unproved.jsonl"
"$python" "$here/compare.py" "$out/expected.json" "$out/unproved.jsonl"

publish 4

step "Submit the held-out claims, and verify every receipt"
sliceproof submit "$out/claims.jsonl" --name fraud --model "$model" --out "$out/verified" --no-receipts \
	--dir "$out/cluster" --tenant insurer-01
"$python" "$here/compare.py" "$out/expected.json" "$out/verified/results.jsonl"
