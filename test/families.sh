#!/usr/bin/env bash
# Usage: families.sh CLUSTER OUT FILE.onnx:RATE... [-- FLAGS OF LOAD]
#
# Publishes each model on a running cluster, and then offers all of them traffic at once, at so many requests a second.
# Every receipt is verified, and every output compared with a plain run. Each model's report goes to OUT/NAME.json.
# It fails if a result is wrong or missing, or if some model's p99 is over the cluster's deadline. make models writes the files.
set -euo pipefail
[ $# -ge 3 ] || { sed -n '2s/^# //p' "$0" >&2; exit 2; }

binary=${SLICEPROOF:-$(dirname "$0")/../bin/sliceproof}
cluster=$1 out=$2 models=()
shift 2
while [ $# -gt 0 ] && [ "$1" != -- ]; do
	models+=("$1")
	shift
done
shift $(($# > 0))
mkdir -p "$out"

for model in "${models[@]}"; do
	file=${model%:*} began=$SECONDS
	"$binary" model publish "$file" --name "$(basename "$file" .onnx)" --activate --dir "$cluster"
	echo "That took $((SECONDS - began)) s."
done

loads=() reports=() status=0
for model in "${models[@]}"; do
	file=${model%:*}
	name=$(basename "$file" .onnx)
	"$binary" load "$file" --name "$name" --rate "${model##*:}" --dir "$cluster" --json "$@" >"$out/$name.json" 2>"$out/$name.log" &
	loads+=($!) reports+=("$out/$name.json")
done
for load in "${loads[@]}"; do
	wait "$load" || status=1
done

python3 - "${reports[@]}" <<'END' || status=1
import json, pathlib, sys

counts, late = "offered verified refused failed lost wrong".split(), False
print(f"{'':16}" + "".join(f"{name:>10}" for name in counts + ["p50", "p99"]))
for path in map(pathlib.Path, sys.argv[1:]):
    r = json.loads(path.read_text())
    if "offered" not in r:
        print(f"{path.stem:16}{r['error']}")
        continue
    print(f"{path.stem:16}" + "".join(f"{r[name]:10}" for name in counts) + f"{r['p50_seconds']:10.1f}{r['p99_seconds']:10.1f}")
    late |= not r["verified"] or r["p99_seconds"] > r["deadline_seconds"]
sys.exit(late)
END
exit $status
