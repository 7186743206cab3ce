// Package storetest has the conformance suite of store.Store, and runs built-in stores, on real
// sockets and disks, inside a test's process. Only tests may import it.
package storetest

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/server"
)

// A Cluster is laid out in Dir, and only its stores are running.
type Cluster struct {
	*deploy.Layout
	Dir string

	t       testing.TB
	mu      sync.Mutex
	running map[string]func()
}

// Start lays a cluster out, runs its stores until the test ends, and waits until
// they are redundant. Zero fields of the plan mean one store, one gateway, free
// ports and a deadline of 90 s.
func Start(t testing.TB, plan deploy.Plan) *Cluster {
	t.Helper()
	defer NoForks()()
	plan.Stores, plan.Gateways = max(plan.Stores, 1), max(plan.Gateways, 1)
	if plan.Deadline == 0 {
		plan.Deadline = 90 * time.Second
	}
	c := &Cluster{Dir: t.TempDir(), t: t, running: map[string]func(){}}
	var err error
	if c.Layout, err = deploy.Init(c.Dir, plan); err != nil {
		t.Fatal(err)
	}
	for _, n := range c.Nodes {
		if n.Role == cluster.Store {
			SpareBallast(t, n.Data)
			c.StartStore(n.Name)
			t.Cleanup(func() { c.StopStore(n.Name) })
		}
	}
	c.WaitRedundant()
	return c
}

// SpareBallast saves a test 64 MiB of disk. A store does without its ballast if a folder is in the way.
func SpareBallast(t testing.TB, data string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Join(data, "ballast", "none"), 0o700); err != nil {
		t.Fatal(err)
	}
}

// Config returns the configuration of a node, such as "gateway-1", or of "admin".
func (c *Cluster) Config(name string) *cluster.Config {
	c.t.Helper()
	config, err := cluster.LoadConfig(filepath.Join(c.Dir, name, "node.json"))
	if err != nil {
		c.t.Fatal(err)
	}
	return config
}

// Credentials returns a node's credentials.
func (c *Cluster) Credentials(name string) *rpc.Credentials {
	c.t.Helper()
	credentials, err := rpc.LoadCredentials(c.Config(name))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(credentials.Close)
	return credentials
}

// Client returns a new client with the first gateway's certificate.
func (c *Cluster) Client() *builtin.Client {
	return builtin.NewClient(c.Config("gateway-1"), c.Credentials("gateway-1"))
}

// StartStore starts a store that is stopped.
func (c *Cluster) StartStore(name string) {
	config, log := c.Config(name), slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Run(ctx, config, log); err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	}()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[name] = func() { cancel(); <-done }
}

// StopStore stops a store cleanly, if it is running.
func (c *Cluster) StopStore(name string) {
	c.mu.Lock()
	stop := c.running[name]
	delete(c.running, name)
	c.mu.Unlock()
	if stop != nil {
		stop()
	}
}

// AllRunning reports whether no store is stopped.
func (c *Cluster) AllRunning() bool {
	stores := len(c.Config("gateway-1").Stores)
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.running) == stores
}

// WaitRedundant waits until every store votes and holds the whole archive.
func (c *Cluster) WaitRedundant() {
	c.t.Helper()
	client := c.Client()
	for start := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		health := client.Health(c.t.Context())
		if health.Sound {
			return
		}
		if time.Since(start) > 5*time.Minute {
			c.t.Fatalf("the stores are not redundant: %+v", health)
		}
	}
}
