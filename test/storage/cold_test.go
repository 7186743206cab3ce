//go:build linux

package storage

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestOldResultsAreReadFromTheColdBucket(t *testing.T) {
	t.Parallel()
	front := e2e.Must(e2e.StartBucket(t).StartFront("127.0.0.1"))
	defer front.Close()
	var e encrypted
	e.Network = e2e.StartNetworkOn(t, "--stores 3 --hot 1s --cold", front.URL)
	e.Run(t, 2, nil, "init --dir other --hot 7d")
	e.Run(t, 2, nil, "init --dir other --hot 0s --cold", front.URL)
	e.Run(t, 2, nil, "init --dir other --cold claims")
	e.Run(t, 1, nil, "init --dir other --cold", strings.Replace(front.URL, "claims", "mistyped", 1))
	e.fill(t)
	everything := func() string {
		return e.served(t, "insurer-01") + string(e.answer(t, "insurer-01", 200, "GET", "jobs/hush-hush/results?receipts=true", ""))
	}
	before := everything()
	e2e.Eventually(t, func() bool {
		return !slices.ContainsFunc(e.AwaitProvers(t, 3).Stores, func(s api.Store) bool { return s.Cold < s.Segments })
	})

	front.Set(servers.Refusing)
	for _, node := range e.Layout.Nodes {
		e2e.Check(t, e.Kill(node.Name))
	}
	e2e.Check(t, os.RemoveAll(e.Nodes(cluster.Store)[0].Data))
	e.StartAll(t)
	for _, call := range [][3]string{
		{"GET", "requests/claim-0"}, {"GET", "requests/claim-0/receipt"}, {"GET", "requests/claim-0/inclusion"},
		{"PUT", "requests/claim-0", e.body(0)}, {"GET", "jobs/hush-hush/results"}, {"GET", "jobs/hush-hush/requests/claim-1"}, {"GET", "requests"},
	} {
		if code, answer := e.Call(e.Layout.Tenants["insurer-01"], call[0], e.Layout.Gateways[0]+"/v1/"+call[1], call[2]); code != 503 {
			t.Errorf("with the bucket down, %s %s: %d %s", call[0], call[1], code, answer)
		}
	}
	e2e.Check(t, os.WriteFile(e.Path("new.jsonl"), []byte(e.claims[2]), 0o666))
	e.Run(t, 0, nil, "submit new.jsonl --name fraud --tenant insurer-01 --out receipts --dir cluster --model", e.model)
	e.answer(t, "insurer-01", 404, "GET", "requests/never-sent", "")
	checks := []string{"fsck --dir cluster", "backup --dir cluster --out backup", "audit --dir cluster --model " + e.model, "audit cluster/store-1/data --model " + e.model}
	for _, command := range checks {
		e.Run(t, 3, nil, command)
	}

	front.Set(servers.Faithful)
	if after := everything(); after != before {
		t.Error("old results are served differently from the cold bucket")
	}
	for _, command := range append(checks, "fsck backup --from 2020-01-01") {
		e.Run(t, 0, nil, command)
	}
}
