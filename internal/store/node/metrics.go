package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

type metrics struct {
	registry               *prometheus.Registry
	seconds                *prometheus.HistogramVec
	failures, recoveries   *prometheus.CounterVec
	accepted, fetchedBytes prometheus.Counter
	freeBytes, etcdBytes   prometheus.Gauge
}

func newMetrics(n *node) *metrics {
	registry := cluster.NewRegistry()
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
	flag("voting", "Whether etcd is on.", func() bool { return n.etcd.Load() != nil })
	flag("has_leader", "Whether etcd knows of a leader.", func() bool { s := n.etcd.Load(); return s != nil && s.Led() })
	flag("is_leader", "Whether this store leads etcd.", func() bool { s := n.etcd.Load(); return s != nil && s.Leads() })
	flag("full", "Whether this store has no room for new work.", n.full.Load)
	flag("archive_sound", "Whether the archive has no known damage.", n.archive.Sound)
	gauge("archive_outcomes", "Requests decided in the archive.", func() float64 { return float64(n.archive.Outcomes()) })
	gauge("archive_segments", "Segments in the archive.", func() float64 { h, _ := n.archive.Head(); return float64(h.Number) })
	gauge("archive_lag_segments", "Committed segments that the archive lacks.", func() float64 {
		h, _ := n.archive.Head()
		return max(0, float64(n.keeper.wanted().Head.Number)-float64(h.Number))
	})
	gauge("open_records", "Requests in etcd: undecided, or not yet pruned.", func() (count float64) {
		bundles := n.view.Load().after(0)
		for _, b := range bundles {
			count += float64(b.Size)
		}
		return count
	})
	// The scheduler has this figure too, but only of the requests that it has heard of.
	gauge("oldest_open_seconds", "Age of the oldest request that has no outcome.", func() float64 {
		v := n.view.Load()
		v.mu.RLock()
		defer v.mu.RUnlock()
		if accepted, ok := v.set.Oldest(); ok {
			return time.Since(accepted).Seconds()
		}
		return 0
	})
	gauge("batch_records", "Batches recorded in etcd.", func() float64 { return n.countKeys(batchPrefix) })
	return &metrics{
		registry: registry,
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_seconds", Help: "Time to answer a call.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"call"}),
		failures:     with.NewCounterVec(prometheus.CounterOpts{Name: "call_failures_total", Help: "Calls refused or given up."}, []string{"call"}),
		recoveries:   with.NewCounterVec(prometheus.CounterOpts{Name: "recoveries_total", Help: "Starts of etcd, by how they were allowed."}, []string{"how"}),
		accepted:     with.NewCounter(prometheus.CounterOpts{Name: "accepted_total", Help: "Requests recorded through this store."}),
		fetchedBytes: with.NewCounter(prometheus.CounterOpts{Name: "fetched_bytes_total", Help: "Bytes fetched from other archives, to catch up or repair."}),
		freeBytes:    with.NewGauge(prometheus.GaugeOpts{Name: "disk_free_bytes", Help: "Room on the data folder's disk."}),
		etcdBytes:    with.NewGauge(prometheus.GaugeOpts{Name: "etcd_bytes", Help: "Size of etcd's database file."}),
	}
}

// countKeys counts in this store's own copy, and gives 0 while etcd is off.
func (n *node) countKeys(prefix string) float64 {
	s := n.etcd.Load()
	ctx, leave, err := s.Enter(context.Background())
	if err != nil {
		return 0
	}
	defer leave()
	reply, err := s.Get(ctx, prefix, etcd.WithPrefix(), etcd.WithCountOnly(), etcd.WithSerializable())
	if err != nil {
		return 0
	}
	return float64(reply.Count)
}
