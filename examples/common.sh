# The examples' run.sh scripts begin with this. Their arguments are a CSV file, a new folder, and any flags of their train.py.
set -euo pipefail
[ $# -ge 2 ] || { sed -n '2s/^# //p' "$0" >&2; exit 2; }

here=$(cd "$(dirname "$0")" && pwd)
binary=${SLICEPROOF:-$here/../../bin/sliceproof}
python=${SLICEPROOF_PYTHON:-python3}
out=$2
[ -x "$binary" ] || { echo "There is no $binary: run make build." >&2; exit 2; }
[ ! -e "$out/cluster" ] || { echo "$out holds an earlier run: remove it, or name another folder." >&2; exit 2; }
export SLICEPROOF_BIN=$binary SLICEPROOF_SALT_KEY=$out/salt.key PYTHONPATH=$here/../../python/src

step() { printf '\n== %s\n' "$*"; }
sliceproof() {
	echo "\$ sliceproof $*" >&2
	"$binary" "$@"
}

# publish starts a cluster that lasts as long as the script, publishes $out/model.onnx in so many slices,
# and sets $model to its commitment.
publish() {
	step "Start a cluster, and publish"
	sliceproof init --dir "$out/cluster" --stores 1 --gateways 1 --provers 2 --tenants 1 --base-port 0 --deadline 10m
	"$binary" up --dir "$out/cluster" 2>"$out/up.log" >&2 &
	up=$!
	trap 'kill $up 2>/dev/null && wait $up || true' EXIT
	sliceproof status --dir "$out/cluster" --wait 2m
	published=$(sliceproof model publish "$out/model.onnx" --name fraud --slices "$1" --activate --dir "$out/cluster")
	echo "$published"
	model=$(grep -oE -m1 '[0-9a-f]{64}' <<<"$published")
}
