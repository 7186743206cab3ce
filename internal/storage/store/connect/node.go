package connect

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/daemon"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
)

// A Node is what a gateway or a scheduler has for one incarnation of the stores. The clock is running.
type Node struct {
	*daemon.Node
	// Life is the daemon's, but ends at once with the incarnation.
	Life   context.Context
	Stores store.Store
	Clock  *wallclock.Clock
}

// EachIncarnation is daemon.Run, but calls run afresh whenever the stores begin a new incarnation, which voids all that has
// been read. Meanwhile the node hears of replaced stores.
func EachIncarnation(ctx context.Context, config *cluster.Config, log *slog.Logger, run func(context.Context, Node) error) error {
	for {
		err := daemon.Run(ctx, config, log, func(ctx context.Context, d *daemon.Node) error {
			err := runIncarnation(ctx, d, log, run)
			config = new(*config)
			config.Stores = d.Credentials.Stores() // some of which may have been replaced since the start
			return err
		})
		if !errors.Is(err, store.ErrNewIncarnation) {
			return err
		}
		log.Warn("the stores have begun a new incarnation, so the " + string(config.Role) + " starts afresh")
	}
}

func runIncarnation(ctx context.Context, d *daemon.Node, log *slog.Logger, run func(context.Context, Node) error) error {
	stores, closeStores, err := Store(d.Config, d.Credentials)
	if err != nil {
		return err
	}
	defer closeStores()
	defer d.End()
	n := Node{d, stores.UntilNewIncarnation(d.Life), stores, wallclock.New(d.Config, d.Credentials, log)}
	if database, ok := stores.(*external.Store); ok {
		database.Observe(log, n.Registry)
		n.Clock.Consult(database, database.BucketClock())
	}
	n.Go(n.Clock.Run)
	n.Go(n.followReplacements)
	n.Go(func(life context.Context) { n.reportFormat(life, log) })
	stopping, stop := context.WithCancel(n.Life)
	defer stop()
	defer context.AfterFunc(ctx, stop)()
	err = run(stopping, n)
	if cause := context.Cause(n.Life); errors.Is(cause, store.ErrNewIncarnation) {
		return cause
	}
	return err
}

// followReplacements learns of any store that was replaced while the node was away, since a lease may need it.
func (n Node) followReplacements(ctx context.Context) {
	for turn := 0; len(n.Credentials.Stores()) > 0 && process.Sleep(ctx, time.Second); turn++ {
		nodes := slices.Concat(n.Credentials.Stores(), n.Credentials.Gateways())
		soon, cancel := context.WithTimeout(ctx, 2*time.Second)
		n.Credentials.AskOfReplacements(soon, nodes[turn%len(nodes)])
		cancel()
	}
}

// reportFormat logs what the operator must run, for as long as the storage refuses this node for its format.
func (n Node) reportFormat(ctx context.Context, log *slog.Logger) {
	for more := true; more; more = process.Sleep(ctx, 5*time.Second) {
		soon, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, err := n.Stores.Catalog(soon)
		if cancel(); err == nil {
			return
		} else if errors.Is(err, store.ErrFormat) {
			log.Error("this node can't use the storage", "error", err)
		}
	}
}
