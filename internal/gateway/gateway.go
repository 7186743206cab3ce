// Package gateway is the network's public face: the HTTP API of docs/api.md.
//
// It promises that 202 means durably recorded, that a resubmission is
// recognised before it can be refused, that a result is released only after this
// process has verified its batch's seal, and that whatever a caller can
// make it hold is bounded, tenant by tenant. It keeps nothing that must last.
//
// It may import the scheduler, which it embeds, and every package below that.
package gateway

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/cache"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/translog"
	"github.com/sliceproof/sliceproof/internal/wallclock"
	"github.com/sliceproof/sliceproof/receipt"
)

// storeTime is how long a caller is kept waiting for the stores before a 503. It
// outlasts an election among them.
const storeTime = 8 * time.Second

// A proving network is what a gateway needs of the scheduler.
type provingNetwork interface {
	// Admit returns a ticket for one request, or nil if there is no room.
	Admit(ctx context.Context, tenant string, model store.Digest) (t ticket, retryAfter time.Duration)
	// Trial returns once a batch of the stored model has been proved and verified.
	Trial(ctx context.Context, model store.Digest) error
	Status() scheduler.Status
	Snapshot(ctx context.Context) (*plan.Snapshot, error)
}

// Only the first call of a ticket's methods counts.
type ticket interface {
	Spend()
	Refund()
}

type gateway struct {
	name     string
	deadline time.Duration
	log      *slog.Logger
	stores   store.Store
	clock    *wallclock.Clock
	network  provingNetwork
	translog *translog.Log

	gateways    []cluster.Peer
	credentials *rpc.Credentials // with which to call them

	tokens  *tokens
	limits  *limits
	metrics *metrics

	catalog *latest[*store.Catalog]
	health  *latest[store.Health]
	cards   *cache.Cache[receipt.Digest, *receipt.Card]

	// These are by the number of a segment, and head is the last that is known of.
	segments *cache.Cache[uint64, *store.Segment]
	indexes  *cache.Cache[uint64, index]
	batches  *cache.Cache[uint64, *batch]
	head     atomic.Uint64
	asked    atomic.Bool // whether askHead has ever succeeded
	waiters  waiters
	released released

	verifySeal func(card *receipt.Card, rows, slices int, root receipt.Digest, proof []byte) error
	publishing chan struct{} // holds a token while a model is in memory
	stopping   chan struct{} // closed to end every wait
}

func newGateway(
	config *cluster.Config, stores store.Store, clock *wallclock.Clock, network provingNetwork,
	registry *prometheus.Registry, log *slog.Logger,
) (*gateway, error) {
	g := &gateway{
		name:     config.Name,
		deadline: config.Deadline.Duration,
		log:      log,
		stores:   stores,
		clock:    clock,
		network:  network,

		gateways: config.Gateways,

		tokens: newTokens(config),
		limits: newLimits(),

		catalog: newLatest(20*time.Millisecond, stores.Catalog),
		health: newLatest(100*time.Millisecond, func(ctx context.Context) (store.Health, error) {
			return stores.Health(ctx), nil
		}),
		cards:    cache.New[receipt.Digest, *receipt.Card](cardCacheBytes, storeTime),
		segments: cache.New[uint64, *store.Segment](segmentCacheBytes, storeTime),
		indexes:  cache.New[uint64, index](indexCacheBytes, storeTime),
		batches:  cache.New[uint64, *batch](batchCacheBytes, storeTime),

		verifySeal: (*receipt.Card).VerifySeal,
		publishing: make(chan struct{}, 1),
		stopping:   make(chan struct{}),
	}
	var err error
	g.translog, err = translog.New(stores, g.card, config.LogSigningKey)
	if err != nil {
		return nil, err
	}
	g.limits.divide(g.tokens.apply())
	g.metrics = newMetrics(g, registry)
	return g, nil
}
