package external

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A monitor counts the calls to the database or to the bucket. It logs one line when they begin to fail,
// one if the cause has changed a while later, and one when they succeed again.
type monitor struct {
	name  string
	log   *slog.Logger
	calls *prometheus.CounterVec

	mu     sync.Mutex
	cause  string // as last logged; empty while calls succeed
	logged time.Time
}

const betweenCauses = 10 * time.Second

func newMonitor(name, metric, help string) *monitor {
	m := &monitor{name: name, log: slog.New(slog.DiscardHandler)}
	m.calls = prometheus.NewCounterVec(prometheus.CounterOpts{Name: metric, Help: help}, []string{"result"})
	m.calls.WithLabelValues("ok")
	m.calls.WithLabelValues("failed")
	return m
}

func (m *monitor) observe(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case errors.Is(err, context.Canceled): // the caller left
	case err == nil:
		m.calls.WithLabelValues("ok").Inc()
		if m.cause != "" {
			m.log.Info("the " + m.name + " serves again")
		}
		m.cause = ""
	default:
		m.calls.WithLabelValues("failed").Inc()
		if m.cause == "" || m.cause != err.Error() && time.Since(m.logged) > betweenCauses {
			m.cause, m.logged = err.Error(), time.Now()
			m.log.Warn("the "+m.name+" does not serve", "error", err)
		}
	}
}

// Observe has the store log its troubles and publish its metrics. Call it before any other method.
func (s *ledger) Observe(log *slog.Logger, registry prometheus.Registerer) {
	s.commits.log, s.objects.log = log, log
	registry.MustRegister(s.commits.calls, s.objects.calls, s.commitTime)
}

func (s *ledger) makeMonitors() {
	s.commits = newMonitor("database", "sliceproof_database_commits_total", "Attempts at a transaction.")
	s.objects = newMonitor("bucket", "sliceproof_bucket_calls_total", "Attempts to read or write an object.")
	s.bucket.Observe = s.objects.observe
	s.commitTime = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "sliceproof_database_commit_seconds", Help: "How long a transaction took, with the wait for other gateways'.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}
