#!/bin/sh
# Creates or updates the Secrets that the chart mounts, from the folder that `sliceproof init` wrote.
# The authority's key and the tokens in cluster.json stay where they are.
set -eu
[ $# = 3 ] || { echo "usage: $0 FOLDER RELEASE NAMESPACE" >&2; exit 2; }
release=$2 namespace=$3

# A client-side apply would copy the keys into an annotation.
store() {
	secret=$(kubectl create secret generic "$release-$1" --dry-run=client --output json --from-file "$2/node.json" --from-file "$2/keys.json")
	printf '%s\n' "$secret" | kubectl apply --server-side --namespace "$namespace" --filename -
}

# A node's Secret is named for the pod in its address, since a node that replaces a revoked one has another name.
pod() {
	tr -d ' \t\n' <"$1/node.json" | sed -n "s/^[^[]*\"addr\":\"$release-\([a-z]*-[0-9]*\)\..*/\1/p"
}

# held prints a file that a node's Secret has now, with no spaces.
held() {
	data=$(kubectl get secret "$release-$(pod "$1")" --namespace "$namespace" --ignore-not-found --output "jsonpath={.data.$2\\.json}") &&
		printf '%s' "$data" | base64 -d | tr -d ' \t\n'
}

names=
for folder in "$1"/gateway-[0-9]* "$1"/scheduler-[0-9]* "$1"/sealer-[0-9]*; do
	if grep -Eq "\"name\": ?\"${folder##*/}\"" "$1/cluster.json" && [ -n "$(pod "$folder")" ]; then # a revoked node is not listed
		names="$names ${folder##*/}"
	fi
done

echo "$names" | grep -q scheduler ||
	{ echo "$1 has no scheduler in the chart's pods: give init, or store migrate, --scheduler-hosts and --sealer-hosts" >&2; exit 1; }
# The Secrets may have the only copy of the master key. So none is changed if any has seen a step that the folder lacks.
for name in $names; do
	folder=$1/$name
	config=$(held "$folder" node)
	keys=$(held "$folder" keys)
	node=$(printf '%s' "$config" | sed -n 's/^[^[]*"name":"\([a-z0-9-]*\)".*/\1/p')
	[ -d "$1/$node" ] || { echo "$1 is an old copy: it lacks $node, which has replaced $name, so no Secret was changed" >&2; exit 1; }
	step=$(printf '%s' "$keys" | sed -n 's/.*"steps":\[[^]]*"\([A-Z0-9]*\)"\].*/\1/p')
	[ -z "$step" ] || grep -q "\"$step\"" "$folder/keys.json" ||
		{ echo "$1 is an old copy: $release-$(pod "$folder") has later keys, so no Secret was changed. See docs/guides/keys.md" >&2; exit 1; }
done
for name in $names; do
	store "$(pod "$1/$name")" "$1/$name"
done
store prover "$1/replica"
