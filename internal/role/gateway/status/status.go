// Package status tells the operator how the cluster is, as this gateway sees it.
//
// It promises an answer even while the stores, the scheduler or other gateways give none.
// It may import call, catalog and metrics.
package status

import (
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/node/wallclock"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/catalog"
	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/role/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Scheduler tells of the provers and their work, wherever it runs.
type Scheduler interface {
	Status() remote.Status
	Snapshot(ctx context.Context) (*report.Snapshot, error)
}

// Config is what a Handler needs.
type Config struct {
	Witnesses   func() []api.Witness
	Node        *cluster.Config
	Credentials *rpc.Credentials
	Stores      store.Store
	Scheduler   Scheduler
	Catalog     *catalog.Catalog
	Clock       *wallclock.Clock
	// MayAnswer reports whether the gateway has a lease, and a key for the log.
	MayAnswer func() bool
	// CheckKeys is vault.Keys.CheckNotRetired.
	CheckKeys func(context.Context) error
	// Outcomes says whether a lost segment holds up the retention.
	Outcomes *retention.Probe
	// Activity returns this gateway's recent submissions, in steps counted back from now.
	Activity func(now time.Time) *metrics.Activity
}

// A Handler answers the operator's calls about the cluster's state.
type Handler struct {
	Config
	health *latest.Value[store.Health]
	ready  *latest.Value[bool]
}

// New returns a Handler whose callers share each reading of the stores' health.
func New(config Config) *Handler {
	health := func(ctx context.Context) (store.Health, error) { return config.Stores.Health(ctx), nil }
	ready := func(ctx context.Context) (bool, error) { return config.Stores.Ready(ctx), nil }
	return &Handler{Config: config, health: latest.New(100*time.Millisecond, health), ready: latest.New(100*time.Millisecond, ready)}
}

// Ready reports whether a request could be accepted and proved. Unlike Status, it waits for no store that a majority can do without.
func (h *Handler) Ready(ctx context.Context) bool {
	if _, err := h.Clock.Now(ctx); err != nil || !h.mayWork(h.Scheduler.Status()) || h.CheckKeys(ctx) != nil {
		return false
	}
	ready, _ := h.ready.Fresh(ctx)
	return ready
}

func (h *Handler) mayWork(network remote.Status) bool {
	return h.MayAnswer() && network.Scheduler != "" && len(network.Sealers) > 0 && network.Provers > 0
}

// Status sends the cluster's state and its models.
func (h *Handler) Status(c *call.Call) error {
	status, err := h.statusWithModels(c.R.Context())
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, status)
}

func (h *Handler) statusWithModels(ctx context.Context) (api.Status, error) {
	nodes := make(chan []api.Node, 1)
	go func() { nodes <- h.nodes(ctx) }()
	status, err := h.summary(ctx)
	if err != nil {
		return status, err
	}
	status.Nodes, status.Witnesses = <-nodes, h.Witnesses()
	status.ZoneRedundant = status.Redundant && outlastsAnyZone(status.Nodes)
	known := h.Catalog.Cached()
	// The status must come even when the stores don't answer.
	if h.MayAnswer() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if fresh, err := h.Catalog.Fresh(ctx); err == nil {
			known = fresh
			status.Refused = append(status.Refused, h.unprovable(ctx, fresh)...)
		}
		status.LastBackup, _ = store.LastBackup(ctx, h.Stores, store.AnyBackup)
		status.FollowedUntil, _ = store.LastBackup(ctx, h.Stores, store.FollowingBackup)
		if settings, err := retention.ReadSettings(ctx, h.Stores, h.Credentials.Roster()); err == nil {
			agreed, problem := settings.Agreed()
			if status.Retention = agreed.Seconds(); agreed > 0 {
				problem = h.Outcomes.Loss()
			}
			if problem != nil {
				status.RetentionProblem = problem.Error()
			}
		}
	}
	status.Models, status.Warnings = catalog.List(known), warnings(status, time.Now())
	return status, nil
}

// unprovable lists the active versions that another release compiled. It passes over a card that can't be read in time.
func (h *Handler) unprovable(ctx context.Context, known *store.Catalog) (refused []api.Refusal) {
	for _, m := range catalog.List(known) {
		if m.Active == nil {
			continue
		}
		if card, err := h.Catalog.Card(ctx, *m.Active); err == nil && card.Provable() != nil {
			refused = append(refused, api.Refusal{Version: *m.Active, Why: card.Provable().Error()})
		}
	}
	return refused
}

// summary returns the cluster's state, without its models.
func (h *Handler) summary(ctx context.Context) (api.Status, error) {
	health, err := h.health.Fresh(ctx)
	if err != nil {
		return api.Status{}, err
	}
	network := h.Scheduler.Status()
	s := api.Status{Gateway: h.Node.Name, Scheduler: network.Scheduler, Sealers: len(network.Sealers), Provers: network.Provers, BytesPerDay: network.BytesPerDay}
	s.TargetLatency, s.Deadline, s.Waiting = h.Node.TargetLatency.Seconds(), h.Node.Deadline.Seconds(), []api.Wait{}
	s.ProversMissing = network.ProversMissing
	for _, w := range network.Waiting {
		s.Waiting = append(s.Waiting, api.Wait(w))
	}
	for _, r := range network.Refusals {
		s.Refused = append(s.Refused, api.Refusal{Version: r.Model, Why: r.Why})
	}
	for _, m := range network.Misses {
		s.Missed = append(s.Missed, api.Refusal{Version: m.Model, Why: m.Why})
	}
	s.Sound, s.Redundant, s.Restartable = health.Sound, health.Redundant, health.Sound || health.Restartable
	if _, err := h.Clock.Now(ctx); err != nil {
		s.Clock = err.Error()
	}
	if err := h.CheckKeys(ctx); err != nil {
		s.Keys = err.Error()
	}
	s.Ready = health.Ready && s.Clock == "" && s.Keys == "" && h.mayWork(network)
	for _, st := range health.Stores {
		s.Redundant = s.Redundant && !st.LostModel
		s.Stores = append(s.Stores, api.Store{
			Name: st.Name, Phase: st.Phase, Quorum: st.Quorum, CaughtUp: st.CaughtUp,
			Full: st.Full, Segments: st.Segments, Cold: st.Cold, InBackup: st.InBackup, Detail: st.Detail,
		})
	}
	return s, nil
}
