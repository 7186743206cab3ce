package prover

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sliceproof/sliceproof/internal/proof"
)

type metrics struct {
	tasks, seconds                        *prometheus.CounterVec
	resumed, fetched, witnessed, borrowed prometheus.Counter
}

func newMetrics(r prometheus.Registerer) *metrics {
	f, labels := promauto.With(r), []string{"kind", "outcome"}
	opts := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "sliceproof_prover_" + name, Help: help}
	}
	f.NewGaugeFunc(prometheus.GaugeOpts(opts("kept_key_bytes", "Memory of the keys that are kept whole between proofs.")), func() float64 { return float64(proof.KeptKeys()) })
	return &metrics{
		tasks:     f.NewCounterVec(opts("tasks_total", "Tasks that were done, failed, disputed or cancelled."), labels),
		seconds:   f.NewCounterVec(opts("task_seconds_total", "Time that they took by the clock."), labels),
		resumed:   f.NewCounter(opts("resumed_total", "Tasks that were begun for one scheduler and delivered to the next.")),
		witnessed: f.NewCounter(opts("kept_witnesses_total", "Slices that were proved from the witness of the forward pass, without running their layers again.")),
		borrowed:  f.NewCounter(opts("borrowed_memos_total", "Keys that did not have to be hashed, since another prover had done so.")),
		fetched:   f.NewCounter(opts("boundary_bytes_total", "Bytes of boundaries fetched from other provers.")),
	}
}

func (m *metrics) computed(kind, outcome string, took time.Duration) {
	m.tasks.WithLabelValues(kind, outcome).Inc()
	m.seconds.WithLabelValues(kind, outcome).Add(took.Seconds())
}
