package external

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// A monitor counts the calls to the database or to the bucket. It logs one line when they begin to fail,
// and one when they succeed again.
type monitor struct {
	name    string
	log     *slog.Logger
	calls   *prometheus.CounterVec
	failing atomic.Bool
}

func newMonitor(name, metric, help string) *monitor {
	m := &monitor{name: name, log: slog.New(slog.DiscardHandler)}
	m.calls = prometheus.NewCounterVec(prometheus.CounterOpts{Name: metric, Help: help}, []string{"result"})
	m.calls.WithLabelValues("ok")
	m.calls.WithLabelValues("failed")
	return m
}

func (m *monitor) note(err error) {
	switch {
	case errors.Is(err, context.Canceled): // the caller left
	case err == nil:
		m.calls.WithLabelValues("ok").Inc()
		if m.failing.Swap(false) {
			m.log.Info("the " + m.name + " serves again")
		}
	default:
		m.calls.WithLabelValues("failed").Inc()
		if !m.failing.Swap(true) {
			m.log.Warn("the "+m.name+" does not serve", "error", err)
		}
	}
}

// Observe has the store log its troubles and publish its metrics. Call it before any other method.
func (s *Store) Observe(log *slog.Logger, registry prometheus.Registerer) {
	s.commits.log, s.objects.log = log, log
	registry.MustRegister(s.commits.calls, s.objects.calls, s.commitTime)
}

func (s *Store) makeMonitors() {
	s.commits = newMonitor("database", "sliceproof_database_commits_total", "Attempts at a transaction.")
	s.objects = newMonitor("bucket", "sliceproof_bucket_calls_total", "Attempts to read or write an object.")
	s.bucket.Note = s.objects.note
	s.commitTime = prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "sliceproof_database_commit_seconds", Help: "How long a transaction took, with the wait for its turn.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
}
