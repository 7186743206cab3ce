#!/usr/bin/env bash
# Usage: run.sh CLAIMS.csv OUT [--label COLUMN] [--drop COLUMN...] [--epochs N]
#
# Trains a transformer in PyTorch, prepares it, publishes it on a cluster of its own, has some held-out
# claims scored and proved, and compares the verified scores with the float model's.
source "$(dirname "$0")/../common.sh"

step "Train, export and prepare"
"$python" -B "$here/train.py" "$@"

publish 2

step "Submit some held-out claims, and verify every receipt"
"$python" -B "$here/score.py" "$out" "$model"
