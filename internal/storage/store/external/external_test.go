//go:build linux

package external_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// All the tests share one bucket, and those that leave their database whole share one pair.
var (
	objects servers.Bucket
	shared  *servers.Pair
)

func TestMain(m *testing.M) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		fmt.Println("skipped: these tests need the servers that make test installs, and SLICEPROOF_PYTHON")
		return
	}
	dir := must(os.MkdirTemp("", "sliceproof-external-"))
	defer os.RemoveAll(dir)
	objects = servers.Bucket{Dir: filepath.Join(dir, "bucket"), Host: "127.0.0.1"}
	for i := range objects.Ports {
		objects.Ports[i] = must(deploy.FreePort())
	}
	defer must(objects.Start(context.Background()))()
	shared = startPair(dir, "max_connections=400")
	defer shared.Stop()
	m.Run()
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func startPair(dir string, settings ...string) *servers.Pair {
	ports := [2]int{must(deploy.FreePort()), must(deploy.FreePort())}
	return must(servers.StartPair(context.Background(), dir, "127.0.0.1", ports, settings...))
}

// newConfig names a new cluster on an empty database.
func newConfig(t testing.TB, server servers.Database) *cluster.Config {
	name := "db" + strings.ToLower(rand.Text())
	check(server.Create(t.Context(), name))
	return &cluster.Config{Cluster: name, External: &cluster.External{Database: servers.URL(name, server), Blobs: objects.URL()}}
}

func open(t testing.TB, config *cluster.Config) *external.Store {
	s := must(external.Open(config))
	t.Cleanup(s.Close)
	s.KeepLeaves(translog.Leaves(nil)) // the tests' payloads are no batches, and need no card
	s.KeepSubtrees(translog.Subtrees)
	return s
}

func found(t testing.TB, server servers.Database) *cluster.Config {
	config := newConfig(t, server)
	check(open(t, config).Found(t.Context()))
	return config
}

func TestConformance(t *testing.T) {
	t.Parallel()
	storetest.Conformance(t, func(t *testing.T) storetest.Connect {
		config := found(t, shared.Primary)
		return func() store.Store { return open(t, config) }
	})
}
