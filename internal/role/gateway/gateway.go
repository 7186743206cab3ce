// Package gateway is the network's public face: the HTTP API of docs/reference/api.md.
//
// It promises that 202 means durably recorded, that a resubmission is
// recognised before it can be refused, that a result is released only after this
// process has verified its batch's seal, and that whatever a caller can
// make it hold is bounded, tenant by tenant. It keeps nothing that must last.
//
// This package is the wiring, the routes and the check of tokens. Each group of handlers is a package below it, which
// is given only what it uses: requests, jobs, inference, transparency, models, accounts, status, metrics and pages. They stand on
// packages that each own some state: edge the connections, lease the right to answer, tokens the callers, issuers their issuers' keys, rates their counts, catalog the
// models, and results the log of outcomes. A submission goes from its handler through core and intake to the stores.
//
// It reaches the scheduler through scheduler/remote, and may import every package below that.
package gateway

import (
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/starvation"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/gateway/accounts"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/contact"
	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/internal/role/gateway/holdoff"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/issuers"
	"github.com/sliceproof/sliceproof/internal/role/gateway/jobs"
	"github.com/sliceproof/sliceproof/internal/role/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/role/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/role/gateway/models"
	"github.com/sliceproof/sliceproof/internal/role/gateway/rates"
	"github.com/sliceproof/sliceproof/internal/role/gateway/requests"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/role/gateway/spending"
	"github.com/sliceproof/sliceproof/internal/role/gateway/status"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/role/gateway/transparency"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// A proving network is what a gateway needs of the scheduler.
type provingNetwork interface {
	// Admit returns no permit if there is no room.
	Admit(context.Context, service.Ask) (service.Permit, service.Busy)
	models.Provers
	status.Scheduler
}

type gateway struct {
	deadline time.Duration
	log      *logger
	stores   *contact.Stores
	vault    *vault.Vault

	credentials *rpc.Credentials
	lease       *lease.Holder
	tokens      *tokens.Table // the lease's
	issuers     *issuers.Verifier
	rates       *rates.Limiter
	refused     holdoff.Schedule
	starvation  starvation.Meter
	resources   *caller.Resources
	intake      *intake.Intake
	results     *results.Reader
	handlers    handlers

	addressesFile string // of those that the tenants have called from
	stopwatch     stopwatch
	spending      spending.Meter
	outcomes      retention.Probe

	// stopping is closed to end the waits that can go on elsewhere, and stopped to end the rest.
	stopping, stopped chan struct{}
}

func newGateway(
	config *cluster.Config, credentials *rpc.Credentials, direct store.Store, clock *wallclock.Clock, network provingNetwork,
	registry *prometheus.Registry, log *slog.Logger,
) *gateway {
	reached := contact.New(direct)
	stores := vault.New(reached, vault.MastersOf(credentials))
	stores.Clock, stores.Retention = clock, config.Retention.Duration
	counter := func() string { return network.Status().FirstGateway }
	g := &gateway{
		deadline:    config.Deadline.Duration,
		log:         &logger{Logger: log, sometimes: rate.Sometimes{Interval: time.Second}},
		stores:      reached,
		vault:       stores,
		credentials: credentials,
		rates:       rates.New(config.Name, credentials.Gateways, credentials, counter),
		resources:   caller.NewResources(),
		stopping:    make(chan struct{}),
		stopped:     make(chan struct{}),

		addressesFile: filepath.Join(config.Data, "addresses-"+config.Cluster+".json"),
	}
	g.stopwatch.Stopwatch = rand.Text()
	g.refused.MaxWait = min(g.deadline/6, 15*time.Second)
	g.lease = lease.New(lease.Config{
		Direct: direct,
		Node:   config, Credentials: credentials, Stores: direct, Log: log, Slack: reached.Slack, OnTokens: g.divideBudget, OnLosses: g.hearOfLosses,
	})
	g.tokens, g.resources.Lease = g.lease.Tokens, g.lease.Check
	g.tokens.Now, g.issuers = clock.Now, issuers.New(g.tokens, log)
	stores.Leased = g.tokens.All
	g.resources.Starved = g.starved
	g.divideBudget()

	versions := catalog.New(stores)
	g.results = results.NewReader(results.Config{
		Stores: stores, Open: stores.Open, Index: stores, Retention: stores, Catalog: versions, Log: log, VerifySeal: receipt.Statement.Verify,
		Stopping: g.stopping, Stopped: g.stopped, StoredKeys: stores.StoredKeys,
	})
	stores.Bodies = g.results.Body
	signed := translog.New(stores, stores.Bodies, versions.Card, func() []note.Signer { return credentials.Keys().LogSigners() })
	g.results.OnHeading = signed.Learn
	counts := metrics.New(registry, g.resources, g.results, log)
	g.intake = &intake.Intake{
		Stores: stores, Catalog: versions, Clock: clock, Rates: g.rates, Limits: g.tokens.Limits, SaltKeys: stores,
		Admit: network.Admit, Target: config.TargetLatency.Duration, Deadline: g.deadline, Released: g.results.Released, Observe: counts.ObserveSubmission, CountClass: counts.CountClass,
		Slack: reached.Slack, Flooded: func() bool { return g.refused.Flooded(time.Now()) },
	}
	transparent := transparency.New(transparency.Config{
		Log: signed, Results: g.results, Head: stores.Head, Keyring: stores.Keyring, Disclose: stores.Disclose,
		Witnesses: func() []grant.Witness { return grant.Witnesses(g.tokens.All(), credentials.Keys().AdminTokens) },
	})
	state := status.New(status.Config{
		Node: config, Credentials: credentials, Stores: reached, Scheduler: network, Catalog: versions, Clock: clock,
		MayAnswer: func() bool { return !g.lease.Lost() && credentials.Keys().CanSign() }, Activity: counts.Activity,
		Witnesses: transparent.WitnessReports, Outcomes: &g.outcomes, CheckKeys: stores.CheckNotRetired,
	})
	registry.MustRegister(state.Gauges())
	shared := core.New(g.intake, g.results, signed)
	g.handlers = handlers{
		requests:  &requests.Handler{Core: shared, Results: g.results, Log: signed, Warn: g.log.warnSometimes},
		jobs:      &jobs.Handler{Core: shared, Results: g.results, Log: signed, Stores: stores},
		inference: &inference.Handler{Core: shared, Ready: state.Ready, Leased: g.lease.Held, Starved: g.starved},
		log:       transparent,
		models: models.New(models.Config{
			Stores: stores, Catalog: versions, Provers: network, Lease: g.lease, Log: log, Stopping: g.stopped,
			Dialer: credentials, Deadline: g.deadline,
		}),
		accounts: &accounts.Handler{Lease: g.lease, Vault: stores},
		status:   state,
		metrics:  counts,
	}
	return g
}

type logger struct {
	*slog.Logger
	sometimes rate.Sometimes
}

// warnSometimes keeps an outage, or a caller, from flooding the log.
func (l *logger) warnSometimes(message string, args ...any) {
	l.sometimes.Do(func() { l.Warn(message, args...) })
}
