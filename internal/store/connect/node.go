package connect

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external"
	"github.com/sliceproof/sliceproof/internal/telemetry"
	"github.com/sliceproof/sliceproof/internal/wallclock"
)

// A Node is what a gateway or a scheduler has for one incarnation of the stores. The clock is running.
type Node struct {
	Config      *cluster.Config
	Credentials *rpc.Credentials
	Stores      store.Store
	Clock       *wallclock.Clock
	Registry    *prometheus.Registry
}

// EachIncarnation calls run, and calls it afresh whenever the stores begin a new incarnation, which voids all that has been
// read. run must return when its context ends. Meanwhile the node hears of retired keys and replaced stores.
func EachIncarnation(ctx context.Context, config *cluster.Config, log *slog.Logger, run func(context.Context, Node) error) error {
	for {
		credentials, err := rpc.LoadCredentials(config)
		if err != nil {
			return err
		}
		if err := runIncarnation(ctx, config, credentials, log, run); !errors.Is(err, store.ErrNewIncarnation) {
			return err
		}
		config = new(*config)
		config.Stores = credentials.Stores() // some of which may have been replaced since the start
		log.Warn("the stores have begun a new incarnation, so the " + string(config.Role) + " starts afresh")
	}
}

func runIncarnation(ctx context.Context, config *cluster.Config, credentials *rpc.Credentials, log *slog.Logger, run func(context.Context, Node) error) error {
	defer credentials.Close()
	stores, closeStores, err := Store(config, credentials)
	if err != nil {
		return err
	}
	defer closeStores()
	n := Node{config, credentials, stores, wallclock.New(config, credentials, log), telemetry.NewRegistry()}
	credentials.Report(log, n.Registry)
	if database, ok := stores.(*external.Store); ok {
		database.Observe(log, n.Registry)
		n.Clock.Consult(database)
	}
	bound := stores.UntilNewIncarnation(ctx)
	ctx, cancel := context.WithCancel(bound)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { n.Clock.Run(ctx) })
	background.Go(func() { credentials.FollowRetirements(ctx) })
	background.Go(func() { n.followReplacements(ctx) })
	err = run(ctx, n)
	if cause := context.Cause(bound); errors.Is(cause, store.ErrNewIncarnation) {
		return cause
	}
	return err
}

// followReplacements learns of any store that was replaced while the node was away, since a lease may need it.
func (n Node) followReplacements(ctx context.Context) {
	for turn := 0; len(n.Credentials.Stores()) > 0 && process.Sleep(ctx, time.Second); turn++ {
		nodes := slices.Concat(n.Credentials.Stores(), n.Config.Gateways)
		soon, cancel := context.WithTimeout(ctx, 2*time.Second)
		n.Credentials.AskOfReplacements(soon, nodes[turn%len(nodes)])
		cancel()
	}
}
