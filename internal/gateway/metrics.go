package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/common/expfmt"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/store"
)

type metrics struct {
	// Whatever names a tenant is registered apart, and shown only to the admin.
	totals, byTenant *prometheus.Registry

	calls             *prometheus.CounterVec
	callSeconds       *prometheus.HistogramVec
	submissions       *prometheus.CounterVec
	tenantSubmissions *prometheus.CounterVec

	recent     recorder       // for the operator's page
	complaints rate.Sometimes // keeps an outage from flooding the log
}

func newMetrics(g *gateway, totals *prometheus.Registry) *metrics {
	m := &metrics{totals: totals, byTenant: prometheus.NewRegistry(), complaints: rate.Sometimes{Interval: time.Second}}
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
	m.tenantSubmissions = promauto.With(m.byTenant).NewCounterVec(prometheus.CounterOpts{
		Name: "sliceproof_gateway_tenant_submissions_total", Help: "Well-formed submissions, by tenant and what became of them.",
	}, []string{"tenant", "answer"})
	auto.NewCounterFunc(prometheus.CounterOpts{
		Name: "sliceproof_gateway_withheld_total", Help: "Stored results that did not verify, and were not released. Alert on any.",
	}, func() float64 { return float64(g.results.Withheld()) })
	gauge := func(name, help string, value func() int) {
		auto.NewGaugeFunc(prometheus.GaugeOpts{Name: "sliceproof_gateway_" + name, Help: help}, func() float64 { return float64(value()) })
	}
	gauge("calls_in_progress", "Calls in progress, other than waits.", func() int { return int(g.limits.calls.Load()) })
	gauge("waits_in_progress", "Calls that may wait for an outcome.", func() int { return int(g.limits.waits.Load()) })
	gauge("budget_used_bytes", "What the tenants' connections, calls and bodies are charged.", g.limits.budget.Used)
	gauge("batch_cache_bytes", "Estimated size of the log's segments in memory.", g.results.CachedBytes)
	return m
}

func (m *metrics) observeCall(name string, status int, took time.Duration) {
	m.calls.WithLabelValues(name, strconv.Itoa(status)).Inc()
	m.callSeconds.WithLabelValues(name).Observe(took.Seconds())
}

// statusHungUp is never sent. It is counted, as by nginx, for a call that failed
// because its caller left. As a 503 it would let any tenant set off the alerts.
const statusHungUp = 499

func hungUp(ctx context.Context) bool { return errors.Is(ctx.Err(), context.Canceled) }

func (m *metrics) observeSubmission(ctx context.Context, tenant string, status store.Status, err error) {
	answer := "accepted"
	if err != nil {
		switch problem.Explain(err).Status {
		case http.StatusTooManyRequests:
			answer = "busy"
		case http.StatusConflict:
			answer = "conflict"
		case http.StatusServiceUnavailable:
			answer = "unavailable"
			if hungUp(ctx) {
				answer = "abandoned"
			}
		default:
			answer = "invalid"
		}
	} else if !status.Fresh {
		answer = "duplicate"
	}
	m.submissions.WithLabelValues(answer).Inc()
	m.tenantSubmissions.WithLabelValues(tenant, answer).Inc()
	m.recent.record(time.Now(), tenant, answer)
}

// getMetrics answers the admin, and anyone on the gateway's own machine. Even
// the totals are kept from the network, since they would tell one of two tenants
// just what the other does.
func (g *gateway) getMetrics(c *call) error {
	sources := prometheus.Gatherers{g.metrics.totals}
	peer, _ := netip.ParseAddrPort(c.r.RemoteAddr)
	switch {
	case c.tenant == tokens.Admin:
		sources = append(sources, g.metrics.byTenant)
	case peer.Addr().IsLoopback():
	case c.tenant == "":
		return errNoToken
	default:
		return problem.New(http.StatusForbidden, "this call takes the admin's token")
	}
	families, err := sources.Gather()
	if err != nil {
		g.log.Warn("some metrics could not be gathered", "error", err)
	}
	var text bytes.Buffer
	for _, family := range families {
		expfmt.MetricFamilyToText(&text, family)
	}
	c.send(http.StatusOK, string(expfmt.NewFormat(expfmt.TypeTextPlain)), text.Bytes())
	return nil
}
