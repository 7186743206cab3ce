#!/bin/sh
# Builds a Kubernetes control plane, kubectl and Helm from source, into the folder given.
set -eu
kubernetes=37.2 helm=v4.3.2

mkdir -p "$1/src"
cd "$1"
export GOBIN="$PWD" GOEXPERIMENT=
go install helm.sh/helm/v4/cmd/helm@$helm

# Kubernetes finds its own libraries in a folder of its repository. Outside it, they are the published modules.
cd src
rm -f go.mod go.sum
go mod init tools
go mod edit -require k8s.io/kubernetes@v1.$kubernetes
sed -n 's|^.*\(k8s.io/[a-z0-9-]*\) => ./staging.*|\1|p' "$(go list -mod=mod -m -f '{{.GoMod}}' k8s.io/kubernetes@v1.$kubernetes)" |
	while read -r library; do go mod edit -replace "$library=$library@v0.$kubernetes"; done
go build -mod=mod -o ../etcd go.etcd.io/etcd/server/v3
go build -mod=mod -o .. -ldflags "-X k8s.io/component-base/version.gitVersion=v1.$kubernetes" \
	k8s.io/kubernetes/cmd/kube-apiserver k8s.io/kubernetes/cmd/kube-controller-manager \
	k8s.io/kubernetes/cmd/kube-scheduler k8s.io/kubernetes/cmd/kubectl
