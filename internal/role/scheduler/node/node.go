// Package node runs a scheduler as a process of its own: it gives a scheduler.Candidate its stores, its clock and its port.
//
// It promises that a revoked prover or sealer gets nothing, and that nothing which was read in one incarnation is used in
// the next. It may import the scheduler, and the gateway's lease.
package node

import (
	"context"
	"log/slog"
	"math"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/role/scheduler"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// HeapBytes is the default limit of a scheduler's heap. The open requests take at most about 600 MiB of it, the replicas'
// calls 512, and the files on their way to provers 64. Under a higher GOMEMLIMIT the open requests and the loaded lines get more in proportion.
const HeapBytes = 1600 << 20

// memory is the heap's limit as a multiple of HeapBytes. No limit is no promise of more memory.
func memory() float64 {
	if limit := process.ReadMemory().Limit; limit != math.MaxInt64 {
		return float64(limit) / HeapBytes
	}
	return 1
}

// Run runs a scheduler until ctx ends, and returns nil after a clean stop.
func Run(ctx context.Context, config *cluster.Config, log *slog.Logger) error {
	return connect.EachIncarnation(ctx, config, log, func(ctx context.Context, n connect.Node) error {
		var databaseClock wallclock.Source
		var nearDatabase func() bool
		if database, ok := n.Stores.(*external.Store); ok {
			databaseClock, nearDatabase = database, database.Near
			n.Go(database.Maintain)
			database.KeepLeaves(translog.Leaves(nil)) // a new segment's needs no card
		}
		held := lease.New(lease.Config{Node: n.Config, Credentials: n.Credentials, Stores: n.Stores, Direct: n.Stores, Log: log})
		stores := vault.New(n.Stores, vault.MastersOf(n.Credentials))
		stores.Clock, stores.Retention = n.Clock, n.Config.Retention.Duration
		stores.Leased = held.Tokens.All
		candidate := scheduler.NewCandidate(scheduler.Config{
			Node: n.Config, Credentials: n.Credentials, Store: stores, Clock: n.Clock, Database: databaseClock, Log: log, Metrics: n.Registry, CutOff: held.Lost,
			NearDatabase: nearDatabase,
			Memory:       memory(),
			CoreSeconds:  telemetry.CoreSeconds,
		})
		log.Info("scheduler started", "deadline", n.Config.Deadline.String())

		n.ServeProbes(func() bool { return !held.Lost() })
		n.Serve(held.UnlessRevoked(candidate.Handler()))
		n.Go(func(context.Context) { held.Run(n.Life) })
		n.Go(func(life context.Context) { n.Fail(stores.Watch(life)) })
		n.Go(func(context.Context) { retention.KeepDeclaring(n.Life, stores, n.Config.Name) })
		// All that follows may add to the log. An incarnation's first segment would make the wait one for every node in the roster.
		if !held.AwaitGuard(ctx) {
			return nil
		}
		n.Go(stores.KeepSwitchesLogged)
		n.Go(func(ctx context.Context) { stores.KeepJobsFiled(ctx, candidate.Leads, log) })
		keeper := retention.Keeper{Vault: stores, Stopwatch: retention.GatewaysStopwatch(n.Credentials), Roster: n.Config.Roster()}
		n.Go(func(context.Context) { keeper.Run(n.Life, log) })
		n.Go(func(ctx context.Context) { stores.KeepErased(ctx, held.Tokens.Committed, log) })
		candidate.Run(ctx, n.Life)
		return nil
	})
}
