// Package metrics counts a gateway's calls and submissions, for Prometheus and for the operator's page.
//
// It promises that whatever names a tenant is shown only to the admin. It may import call and results.
package metrics

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/results"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Metrics are one gateway's counts. They are safe for concurrent use.
type Metrics struct {
	// Whatever names a tenant is registered apart, and shown only to the admin.
	totals, byTenant *prometheus.Registry

	calls             *prometheus.CounterVec
	callSeconds       *prometheus.HistogramVec
	submissions       *prometheus.CounterVec
	tenantSubmissions *prometheus.CounterVec
	accepted, busy    [service.Classes]prometheus.Counter

	recent recorder // for the operator's page
	log    *slog.Logger
}

// New registers a gateway's metrics in totals.
func New(totals *prometheus.Registry, resources *caller.Resources, reader *results.Reader, log *slog.Logger) *Metrics {
	m := &Metrics{totals: totals, byTenant: prometheus.NewRegistry(), log: log, recent: recorder{began: time.Now()}}
	auto := promauto.With(totals)
	m.calls = auto.NewCounterVec(prometheus.CounterOpts{
		Name: "sliceproof_gateway_calls_total", Help: "HTTP calls answered.",
	}, []string{"call", "code"})
	m.callSeconds = auto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "sliceproof_gateway_call_seconds", Help: "Time to answer a call, its wait included.",
		Buckets: prometheus.ExponentialBuckets(0.005, 3, 10),
	}, []string{"call"})
	m.submissions = auto.NewCounterVec(prometheus.CounterOpts{
		Name: "sliceproof_gateway_submissions_total", Help: "Well-formed submissions, by what became of them.",
	}, []string{"answer"})
	m.submissions.WithLabelValues("busy") // alerts watch these two, so they start at 0
	m.submissions.WithLabelValues("unavailable")
	byClass := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "sliceproof_gateway_requests_total", Help: "Requests and lines of jobs that were newly accepted, or found no room, by class.",
	}, []string{"class", "answer"})
	for class := range service.Classes {
		m.accepted[class], m.busy[class] = byClass.WithLabelValues(class.String(), "accepted"), byClass.WithLabelValues(class.String(), "busy")
	}
	m.tenantSubmissions = promauto.With(m.byTenant).NewCounterVec(prometheus.CounterOpts{
		Name: "sliceproof_gateway_tenant_submissions_total", Help: "Well-formed submissions, by tenant and what became of them.",
	}, []string{"tenant", "answer"})
	auto.NewCounterFunc(prometheus.CounterOpts{
		Name: "sliceproof_gateway_withheld_total", Help: "Stored results that did not verify, and were not released. Alert on any.",
	}, func() float64 { return float64(reader.Withheld()) })
	gauge := func(name, help string, value func() int) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "sliceproof_gateway_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("calls_in_progress", "Calls in progress, other than waits.", func() int { return int(resources.Calls.Load()) })
	gauge("waits_in_progress", "Calls that may wait for an outcome.", func() int { return int(resources.Waits.Load()) })
	gauge("budget_used_bytes", "What the tenants' connections, calls and bodies are charged.", resources.Budget.Used)
	gauge("batch_cache_bytes", "Estimated size of the log's segments in memory.", reader.CachedBytes)
	return m
}

// ObserveCall counts a call that has been answered.
func (m *Metrics) ObserveCall(name string, status int, took time.Duration) {
	m.calls.WithLabelValues(name, strconv.Itoa(status)).Inc()
	m.callSeconds.WithLabelValues(name).Observe(took.Seconds())
}

// StatusHungUp is never sent. It is counted, as by nginx, for a call that failed
// because its caller left. As a 503 it would let any tenant set off the alerts.
const StatusHungUp = 499

// HungUp reports whether a call's caller has left.
func HungUp(ctx context.Context) bool { return errors.Is(limit.Callers(ctx).Err(), context.Canceled) }

// ObserveSubmission counts a well-formed submission by what became of it. The operator's page counts its requests, as far as they were read.
func (m *Metrics) ObserveSubmission(ctx context.Context, tenant string, requests int, status store.Status, err error) {
	if observed, ok := ctx.Value(observedKey{}).(*atomic.Bool); ok {
		observed.Store(true)
	}
	answer := "accepted"
	if err != nil {
		answer = refusalName(ctx, err)
	} else if !status.Fresh {
		answer = "duplicate"
	}
	m.submissions.WithLabelValues(answer).Inc()
	m.tenantSubmissions.WithLabelValues(tenant, answer).Inc()
	m.recent.record(time.Now(), tenant, answer, requests)
}

type observedKey struct{}

// WatchSubmission returns the context for a call that submits. If the call ends with an error before ObserveSubmission has seen it, as
// one does that is malformed or finds no lease, ended counts it for the operator's page.
func (m *Metrics) WatchSubmission(ctx context.Context) (_ context.Context, ended func(tenant string, err error)) {
	observed := new(atomic.Bool)
	return context.WithValue(ctx, observedKey{}, observed), func(tenant string, err error) {
		if err != nil && !observed.Load() && tokens.RoleOf(tenant) == api.Tenant {
			m.recent.record(time.Now(), tenant, refusalName(ctx, err), 1)
		}
	}
}

func refusalName(ctx context.Context, err error) string {
	switch problem.Explain(err).Kind {
	case problem.NoRoom:
		return "busy"
	case problem.Conflict:
		return "conflict"
	case problem.Unavailable:
		if HungUp(ctx) {
			return "abandoned"
		}
		return "unavailable"
	}
	return "invalid"
}

// CountClass counts the requests of a class that were given room, and those that found none.
func (m *Metrics) CountClass(class service.Class, accepted, busy int) {
	m.accepted[class].Add(float64(accepted))
	m.busy[class].Add(float64(busy))
}

// Activity returns the recent submissions, in steps counted back from now.
func (m *Metrics) Activity(now time.Time) *Activity { return m.recent.activity(now) }

// Serve answers the admin, and anyone on the gateway's own machine. Even
// the totals are kept from the network, since they would tell one of two tenants
// just what the other does.
func (m *Metrics) Serve(c *call.Call) error {
	sources := prometheus.Gatherers{m.totals}
	peer, _ := netip.ParseAddrPort(c.R.RemoteAddr)
	switch {
	case c.Role() == api.Admin:
		c.NeedsNoLease = c.Tenant == tokens.Admin // any other's may have been revoked
		if err := c.CheckToken(); err != nil {
			return err
		}
		sources = append(sources, m.byTenant)
	case peer.Addr().IsLoopback():
	case c.Tenant == tokens.Unsure:
		return caller.ErrUnsure
	case c.Tenant == "":
		return caller.ErrNoToken
	default:
		return problem.New(problem.Forbidden, "this call takes the admin's token")
	}
	families, err := sources.Gather()
	if err != nil {
		m.log.Warn("some metrics could not be gathered", "error", err)
	}
	var text bytes.Buffer
	for _, family := range families {
		expfmt.MetricFamilyToText(&text, family)
	}
	return c.Send(http.StatusOK, string(expfmt.NewFormat(expfmt.TypeTextPlain)), text.Bytes())
}
