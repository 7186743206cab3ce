#!/usr/bin/env bash
# Starts a cluster, publishes a small fraud model, scores some claims, verifies a
# receipt offline, shows forged ones being rejected, and stops. "make demo" runs it.
set -euo pipefail

binary=${SLICEPROOF:-$(cd "$(dirname "$0")/.." && pwd)/bin/sliceproof}
work=$(mktemp -d)
cd "$work"
export SLICEPROOF_SALT_KEY=$work/salt.key # and not the user's own

step() { printf '\n== %s\n' "$*"; }
sliceproof() {
	echo "\$ sliceproof $*" >&2
	"$binary" "$@"
}
rejected() {
	local status=0
	sliceproof "$@" || status=$?
	[ "$status" = 1 ] || { echo "That should have been rejected." >&2; exit 1; }
}
stop() {
	kill "$up" 2>/dev/null && wait "$up" || true
	rm -rf "$work"
}

step "Start three stores, two gateways and four provers, each its own process"
sliceproof init --dir cluster --stores 3 --gateways 2 --provers 4 --tenants 2 --base-port 0
echo '$ sliceproof up --dir cluster &'
"$binary" up --dir cluster 2>up.log >&2 &
up=$!
trap stop EXIT
sliceproof status --dir cluster --wait 2m || { tail up.log cluster/*/node.log; exit 1; }

step "Publish a small quantized fraud model"
sliceproof model generate fraud.onnx --requests claims.jsonl --count 12
published=$(sliceproof model publish fraud.onnx --name fraud --dir cluster)
echo "$published"
model=$(grep -oE '[0-9a-f]{64}' <<<"$published")
sliceproof model activate fraud "$model" --dir cluster

step "Submit twelve claims as an insurer, who checks each receipt as it comes"
sliceproof submit claims.jsonl --name fraud --model "$model" --out receipts --dir cluster --tenant insurer-01

step "Stop the cluster"
kill "$up" && wait "$up"
tail -n 1 up.log

step "Verify a receipt with no network and no weights"
sliceproof extract receipts claim-0 --out claim-0.receipt
sed -n 1p claims.jsonl >unsalted.json
sliceproof salt claim-0 --tenant insurer-01 --request unsalted.json >claim-0.json
sliceproof verify claim-0.receipt --model "$model" --tenant insurer-01 --request claim-0.json

step "Forge it: change the score by one step"
# The score's byte follows the ID, the input commitment and a length.
id_at=$(LC_ALL=C grep -aob claim-0 claim-0.receipt | head -n 1 | cut -d: -f1)
score_at=$((id_at + 7 + 32 + 4))
score=$(od -An -tu1 -j "$score_at" -N1 claim-0.receipt)
cp claim-0.receipt forged.receipt
printf "\\$(printf %o $((score ^ 1)))" | dd of=forged.receipt bs=1 seek="$score_at" conv=notrunc 2>/dev/null
rejected verify forged.receipt --model "$model"

step "Pass the true receipt off as that of another input"
sed -n 2p claims.jsonl | sed s/claim-1/claim-0/ >unsalted.json
sliceproof salt claim-0 --tenant insurer-01 --request unsalted.json >other.json
rejected verify claim-0.receipt --model "$model" --request other.json

step "Done in $SECONDS s: every true receipt verified, and both forgeries were rejected"
