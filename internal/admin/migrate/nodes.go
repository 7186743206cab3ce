package migrate

// This file has the steps that concern the nodes: which may run, and how the stores are reached.

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/server"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

const dialTime = 3 * time.Second

func hasOwnHost(n deploy.Node) bool { return n.Role == cluster.Store && !n.OnLoopback() }

// checkStopped refuses if a node's port answers. Stores with hosts of their own may run: see runStores.
func checkStopped(ctx context.Context, m *migration) error {
	running := make([]string, len(m.layout.Nodes))
	var dials sync.WaitGroup
	for i, n := range m.layout.Nodes {
		address, err := url.Parse(n.Metrics)
		if err != nil || hasOwnHost(n) {
			continue
		}
		dials.Go(func() {
			if conn, err := (&net.Dialer{Timeout: dialTime}).DialContext(ctx, "tcp", address.Host); err == nil {
				conn.Close()
				running[i] = n.Name
			}
		})
	}
	dials.Wait()
	if running = slices.DeleteFunc(running, func(name string) bool { return name == "" }); len(running) > 0 {
		return fmt.Errorf("these nodes are running: %s. Stop them, and run this again", strings.Join(running, ", "))
	}
	return nil
}

// connectToStorage changes nothing that the earlier release uses.
func connectToStorage(ctx context.Context, m *migration) error {
	credentials, err := rpc.LoadOperator(m.admin)
	if err != nil {
		return err
	}
	if m.Prepare {
		credentials.CallEarlierReleases()
	}
	stores, closeStores, err := connect.Store(m.admin, credentials)
	if err != nil {
		return err
	}
	m.vault, m.cleanups = vault.New(stores, vault.MastersOf(credentials)), append(m.cleanups, closeStores, credentials.Close)
	m.stores, m.storage = m.vault, stores.(storage)
	if database, ok := stores.(*external.Store); ok {
		m.ledger = external.NewReader(database)
		_, err = database.Migrate(ctx)
	} else {
		m.ledger = admin.NewRunning(m.admin, credentials)
	}
	return err
}

// runStores waits until the stores can be written to. A migration is made of their ordinary calls, so it needs a
// quorum as any write does, and a store that misses it catches up later. Stores on loopback are run in this process.
// Those with hosts of their own are the operator's to run.
func runStores(ctx context.Context, m *migration) (err error) {
	if m.admin.External == nil {
		if err := m.runLocalStores(ctx); err != nil {
			return err
		}
	}
	var advice string
	if slices.ContainsFunc(m.layout.Nodes, hasOwnHost) {
		advice = "Start the stores on their hosts with this release, and no other node. "
		m.note("%sWaiting for their quorum.", advice)
	}
	for start := time.Now(); ; {
		health := m.storage.Health(ctx)
		if health.Ready {
			m.found, err = patiently(ctx, func(ctx context.Context) (store.Format, error) { return m.storage.RaiseFormat(ctx, store.Unnumbered) })
			return err
		}
		if time.Since(start) > patience || !process.Sleep(ctx, 100*time.Millisecond) {
			for _, s := range health.Stores {
				advice += strings.TrimSpace(fmt.Sprintf("%s: %s %s", s.Name, s.Phase, s.Detail)) + ". "
			}
			return fmt.Errorf("%w. %sNo version was changed", store.ErrUnavailable, advice)
		}
	}
}

// runLocalStores runs the stores on loopback until ctx ends. One that can't run ends the migration.
func (m *migration) runLocalStores(ctx context.Context) error {
	local := slices.DeleteFunc(slices.Clone(m.layout.Nodes), func(n deploy.Node) bool { return n.Role != cluster.Store || !n.OnLoopback() })
	if err := deploy.Adopt(m.dir, local); err != nil {
		return err
	}
	var running sync.WaitGroup
	m.cleanups = append(m.cleanups, running.Wait)
	for _, n := range local {
		config, err := cluster.LoadConfig(n.Config)
		if err != nil {
			return err
		}
		m.localData = append(m.localData, config.Data)
		running.Go(func() {
			if err := server.Run(ctx, config, slog.New(slog.DiscardHandler)); err != nil {
				m.fail(fmt.Errorf("%s: %w", n.Name, err))
			} else if lock, err := durable.LockFolder(config.Data); err == nil {
				defer lock.Close()
				server.PurgeState(config, slog.New(slog.DiscardHandler)) // or else its next start does
			}
		})
	}
	return nil
}

// hasSchedulers is false of a cluster of release 0.1.0, until a migration has encrypted all that it had.
func (m *migration) hasSchedulers() bool {
	return slices.ContainsFunc(m.layout.Nodes, func(n deploy.Node) bool { return n.Role == cluster.Scheduler })
}

// addRoles lays out the schedulers and the sealers, if the cluster has none.
func addRoles(_ context.Context, m *migration) error {
	added, err := deploy.AddRoles(m.dir, m.SchedulerHosts, m.SealerHosts)
	if err != nil {
		return err
	}
	for _, n := range added {
		m.note("Added %s, on %s.", n.Name, n.Host)
	}
	if slices.ContainsFunc(added, func(n deploy.Node) bool { return !n.OnLoopback() }) {
		m.note("Copy their folders to those hosts. The gateways, the provers and the replicas need their new node.json and keys.json too.")
	}
	return nil
}

func useThisProgram(_ context.Context, m *migration) error { return deploy.UseThisProgram(m.dir) }
