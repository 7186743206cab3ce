//go:build linux

package storage

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// startWithLostSegments fills a cluster, has its bucket lose all of the results so far, and then gets one more, for claim-1.
func startWithLostSegments(t *testing.T, kind string) (e encrypted) {
	var bucket servers.Bucket
	if kind == "cold" {
		bucket = e2e.StartBucket(t)
		e.Network = e2e.StartNetworkOn(t, "--stores 3 --hot 1s --cold", bucket.URL())
	} else {
		s := e2e.StartStorage(t)
		bucket, e.Network = s.Bucket, e2e.StartNetworkOn(t, s.Flags(t, "lost"))
	}
	e.fill(t)
	e2e.Eventually(t, func() bool {
		return kind != "cold" || !slices.ContainsFunc(e.AwaitProvers(t, 3).Stores, func(s api.Store) bool { return s.Cold < s.Segments })
	})
	var lost []string
	isResult := func(name string) bool { return strings.Contains(name, "packs/") || strings.Contains(name, "bodies/") }
	folder := e2e.Must(deploy.LoadAdmin(e.Path("cluster"))).Cluster
	e2e.Check(t, bucket.Delete(t.Context(), folder, func(name string) bool { lost = append(lost, name); return false }))
	e.answer(t, "insurer-01", 200, "PUT", "requests/claim-1?wait=60", e.body(1))
	e2e.Check(t, bucket.Delete(t.Context(), folder, func(name string) bool { return isResult(name) && slices.Contains(lost, name) }))
	return e
}

func TestAClusterOutlivesItsLostSegments(t *testing.T) {
	t.Parallel()
	const retention = 2 * time.Second
	for _, kind := range []string{"cold", "external"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			e := startWithLostSegments(t, kind)
			e.Refused(t, "the backup is written", "backup --dir cluster --out backup")
			setRetention(t, retention, e.keepers()...)
			for _, node := range e.keepers() {
				e2e.Check(t, cmp.Or(e.Kill(node.Name), e.Start(node.Name)))
			}
			e2e.Eventually(t, func() bool {
				_, status := e.Call(e.Layout.AdminToken, "GET", e.Layout.Gateways[0]+"/v1/admin/status", "")
				return strings.Contains(string(status), "segment 1 is missing")
			})
			e.Run(t, 0, nil, "store give-up --dir cluster --accept-loss")
			e.Run(t, 0, nil, "backup --dir cluster --out backup")
			e.until(t, "GET", "requests/claim-0", "", 404)
			e.until(t, "GET", "requests/claim-1", "", 404)

			e2e.Eventually(t, func() bool { return e.Command(t.Context(), "backup --dir cluster --out backup").Run() == nil })
			e.Run(t, 0, nil, "fsck backup")
			e2e.Check(t, e.Close())
			e.Network = successor(t, e.Network, "new", "--stores 3")
			e.Run(t, 0, nil, "restore backup --dir new --accept-loss")
			e.StartAll(t)
			e.answer(t, "insurer-01", 200, "PUT", "requests/claim-0?wait=60", e.body(0))
			e.answer(t, "insurer-01", 200, "GET", "requests/claim-0/inclusion", "")
			e.Run(t, 0, nil, "fsck --dir new")
		})
	}
}
