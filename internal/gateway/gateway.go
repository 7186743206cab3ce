// Package gateway is the network's public face: the HTTP API of docs/reference/api.md.
//
// It promises that 202 means durably recorded, that a resubmission is
// recognised before it can be refused, that a result is released only after this
// process has verified its batch's seal, and that whatever a caller can
// make it hold is bounded, tenant by tenant. It keeps nothing that must last.
//
// This package has the routes and their handlers. The packages below it each own their state:
// edge the connections, tokens the callers, rates their counts, catalog the models, and results the
// log of outcomes. A submission goes from submit.go through intake to the stores.
//
// It may import the scheduler, which it embeds, and every package below that.
package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/gateway/rates"
	"github.com/sliceproof/sliceproof/internal/gateway/results"
	"github.com/sliceproof/sliceproof/internal/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/translog"
	"github.com/sliceproof/sliceproof/internal/wallclock"
	"github.com/sliceproof/sliceproof/receipt"
)

// A proving network is what a gateway needs of the scheduler.
type provingNetwork interface {
	// Admit returns a permit for one request, or nil if there is no room.
	Admit(ctx context.Context, tenant string, model store.Digest) (_ intake.Permit, retryAfter time.Duration)
	// Trial returns once a batch of the stored model has been proved and verified.
	Trial(ctx context.Context, model store.Digest) error
	Status() scheduler.Status
	Snapshot(ctx context.Context) (*plan.Snapshot, error)
}

type gateway struct {
	name     string
	deadline time.Duration
	target   time.Duration // latency
	log      *slog.Logger
	stores   store.Store
	clock    *wallclock.Clock
	network  provingNetwork
	translog *translog.Log

	gateways    []cluster.Peer
	credentials *rpc.Credentials // with which to call them

	tokens  *tokens.Table
	rates   *rates.Limiter
	catalog *catalog.Catalog
	intake  *intake.Intake
	results *results.Reader
	health  *latest.Value[store.Health]
	limits  *limits
	metrics *metrics

	publishing chan struct{} // holds a token while a model is in memory
	stopping   chan struct{} // closed to end every wait
}

func newGateway(
	config *cluster.Config, credentials *rpc.Credentials, stores store.Store, clock *wallclock.Clock, network provingNetwork,
	registry *prometheus.Registry, log *slog.Logger,
) *gateway {
	g := &gateway{
		name:     config.Name,
		deadline: config.Deadline.Duration,
		target:   config.TargetLatency.Duration,
		log:      log,
		stores:   stores,
		clock:    clock,
		network:  network,

		gateways:    config.Gateways,
		credentials: credentials,

		tokens: tokens.Load(config, credentials.Keys),
		limits: newLimits(),
		rates:  rates.New(config.Name, config.Gateways, credentials, func() string { return network.Status().Scheduler }),

		catalog: catalog.New(stores),
		health: latest.New(100*time.Millisecond, func(ctx context.Context) (store.Health, error) {
			return stores.Health(ctx), nil
		}),

		publishing: make(chan struct{}, 1),
		stopping:   make(chan struct{}),
	}
	g.results = results.NewReader(results.Config{
		Stores: stores, Catalog: g.catalog, Log: log, VerifySeal: (*receipt.Card).VerifySeal, Stopping: g.stopping,
	})
	g.intake = &intake.Intake{
		Stores: stores, Catalog: g.catalog, Clock: clock, Rates: g.rates, Limits: g.tokens.Limits,
		Admit: network.Admit, Deadline: g.deadline, Released: g.results.Released,
	}
	g.translog = translog.New(stores, g.catalog.Card, func() []note.Signer { return credentials.Keys().LogSigners() })
	g.limits.divide(g.tokens.Tenants())
	g.metrics = newMetrics(g, registry)
	return g
}
