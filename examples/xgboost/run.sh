#!/usr/bin/env bash
# Usage: run.sh CLAIMS.csv OUT [--label COLUMN] [--drop COLUMN...] [--trees N]
#
# Trains boosted trees, publishes the float file on a cluster of its own, has the held-out
# claims scored and proved, and compares the verified scores with ONNX Runtime's.
source "$(dirname "$0")/../common.sh"

step "Train and export"
"$python" -B "$here/train.py" "$@"

publish 2

step "Submit the held-out claims, and verify every receipt"
"$python" -B "$here/score.py" "$out" "$model"
