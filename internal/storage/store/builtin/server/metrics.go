package server

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

type metrics struct {
	seconds              *prometheus.HistogramVec
	failures, recoveries *prometheus.CounterVec
	accepted             prometheus.Counter
}

func newMetrics(s *server, registry *prometheus.Registry) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("sliceproof_store_", registry))
	gauge := func(name, help string, value func() float64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	flag := func(name, help string, value func() bool) {
		gauge(name, help, func() float64 {
			if value() {
				return 1
			}
			return 0
		})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return with.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	archived := func() float64 {
		head, _ := s.archive.Head()
		return float64(head.Number)
	}
	flag("voting", "Whether this store votes.", func() bool { return s.member.Voter() != nil })
	flag("has_leader", "Whether this store knows of a leader.", func() bool { return s.member.Voter().Status().Led })
	flag("is_leader", "Whether this store leads the others.", func() bool { return s.member.Voter().Leads() })
	flag("full", "Whether this store has no room for new work.", s.full)
	flag("archive_sound", "Whether the archive has no known damage.", s.archive.Sound)
	gauge("archive_outcomes", "Requests decided in the archive.", func() float64 { return float64(s.archive.Outcomes()) })
	gauge("archive_segments", "Segments in the archive.", archived)
	gauge("archive_lag_segments", "Committed segments that the archive lacks.", func() float64 {
		return max(0, float64(s.syncer.Wanted().Head.Number)-archived())
	})
	gauge("cold_segments", "Segments that have been moved to the cold bucket.", func() float64 { moved, _ := s.archive.Cold(); return float64(moved) })
	gauge("segments_in_backup", "Segments that have yet to be copied from the backup that the cluster was restored from.",
		func() float64 { last, _ := s.archive.InBackup(); return float64(last) })
	flag("cold_trouble", "Whether the cold bucket fails, or has lost a pack.", func() bool { _, trouble := s.archive.Cold(); return trouble != nil })
	gauge("disk_free_bytes", "Room on the data folder's disk.", func() float64 { return float64(s.space.Free()) })
	gauge("open_records", "Requests that have no outcome.", func() float64 { return float64(s.meta().Open) })
	gauge("open_bytes", "The size of those requests.", func() float64 { return float64(s.meta().OpenBytes) })
	// The scheduler has this figure too, but only of the requests that it has heard of.
	gauge("oldest_open_seconds", "Age of the first request that has no outcome.", s.measure(oldestOpen))
	gauge("batch_records", "Batches that are recorded.", s.measure(func(_ *state.Machine, view *state.View) (float64, error) {
		batches, err := view.Batches()
		return float64(len(batches)), err
	}))
	with.NewCounterFunc(
		prometheus.CounterOpts{Name: "fetched_bytes_total", Help: "Bytes fetched from other archives, to catch up or repair."},
		func() float64 { return float64(s.syncer.Fetched()) },
	)
	return &metrics{
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_seconds", Help: "Time to answer a call.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"call"}),
		failures:   counters("call_failures_total", "Calls refused or given up.", "call"),
		recoveries: counters("recoveries_total", "Times that this store began to vote, by how that was allowed.", "how"),
		accepted:   with.NewCounter(prometheus.CounterOpts{Name: "accepted_total", Help: "Requests recorded through this store."}),
	}
}

// measure returns a gauge of this store's own state, which is 0 while the store is not voting.
func (s *server) measure(f func(*state.Machine, *state.View) (float64, error)) func() float64 {
	return func() (value float64) {
		v := s.member.Voter()
		v.Use(context.Background(), func(context.Context) (err error) {
			value, err = voter.Read(v, func(view *state.View) (float64, error) { return f(v.Machine(), view) })
			return err
		})
		return value
	}
}

func oldestOpen(m *state.Machine, view *state.View) (float64, error) {
	accepted, err := m.OldestOpen(view)
	if accepted.IsZero() {
		return 0, err
	}
	return time.Since(accepted).Seconds(), nil
}
