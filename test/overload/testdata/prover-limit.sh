#!/usr/bin/env bash
# A prover must stay within its control group's limit, or the kernel kills it. This shows a prover the files of a
# group with a limit, in a mount namespace of its own, and compares its peak resident memory with that. Nothing
# enforces the limit, so the prover lives to be measured. It needs root, or user namespaces.
# Usage: prover-limit.sh PROGRAM [LIMIT_IN_MIB [VERSIONS]]
set -u
bin=$1 limit=${2:-2048} versions=${3:-2} dir=$(mktemp -d) pids=()
trap 'kill "${pids[@]}"; wait; rm -rf "$dir"' EXIT
cd "$dir" || exit 2
export SLICEPROOF_SALT_KEY=$dir/salt.key
must() { "$@" >>log 2>&1 || { cat log; echo "the setup failed: $*"; exit 2; }; }

must "$bin" init --dir c --stores 1 --gateways 1 --provers 1 --tenants 2 --base-port 0 --deadline 200s --target-latency 120s
for node in store-1 gateway-1 scheduler-1 sealer-1; do "$bin" node --config c/$node/node.json >$node.log 2>&1 & pids+=($!); done
GOMAXPROCS=2 unshare --map-root-user --mount bash -c '
	mount -t tmpfs none /sys/fs/cgroup || exit
	v1=/sys/fs/cgroup/memory$(sed -n "s/^[0-9]*:memory://p" /proc/self/cgroup) v2=/sys/fs/cgroup$(sed -n "s/^0:://p" /proc/self/cgroup)
	mkdir -p "$v1" "$v2"
	echo $0 | tee "$v1/memory.limit_in_bytes" >"$v2/memory.max"
	echo "hierarchical_memory_limit $0" >"$v1/memory.stat"
	exec "$@"' $((limit << 20)) "$bin" node --config c/prover-1/node.json >prover.log 2>&1 &
prover=$! pids+=($!)
must "$bin" status --dir c --wait 2m
aim=$(grep -o '"memory_mib":[-0-9]*' prover.log | cut -d: -f2)
[ "$aim" -le "$limit" ] || { echo "the setup failed: the prover did not see the limit"; exit 2; }

# A version that the prover has no room for may be refused, and then it is not loaded with requests.
loads=()
for v in $(seq "$versions"); do
	must "$bin" model generate --size large --seed "$v" m$v.onnx
	"$bin" model publish m$v.onnx --name m$v --slices 64 --exact --activate --dir c 2>&1 | tail -1 | cut -c1-300
done
for v in $(seq "$versions"); do
	"$bin" load m$v.onnx --name m$v --dir c --rate 30 --duration 15s --burst 1 --no-inclusion --json 2>/dev/null | cut -d, -f1-4 & loads+=($!)
done
wait "${loads[@]}"
peak=$(($(grep VmHWM /proc/$prover/status | tr -dc 0-9) >> 10))
echo "with a limit of $limit MiB and an aim of $aim, the prover peaked at $peak MiB"
[ "$peak" -le "$limit" ]
