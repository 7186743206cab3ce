package scheduler

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/telemetry"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

// metrics name no tenant, since tenants can read them.
type metrics struct {
	nodesWanted                           *prometheus.GaugeVec
	incidents, outcomes, rows, verifying  *prometheus.CounterVec
	dropped, recomputed, refereed, joined prometheus.Counter
	rechecked, relistings, badSeals       prometheus.Counter
	stacks, archived                      prometheus.Counter
	replicaCPU, replicaBytes              prometheus.Counter
	tasks, units                          *prometheus.CounterVec
	batchSeconds                          prometheus.Histogram
	state                                 *prometheus.GaugeVec
	requestSeconds                        *prometheus.HistogramVec
	capacity, wanted, open                *prometheus.GaugeVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	f, prefix := promauto.With(r), "sliceproof_scheduler_"
	counter := func(name, help string) prometheus.Counter {
		return f.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	counters := func(name, help, label string) *prometheus.CounterVec {
		return f.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	gauges := func(name, help, label string) *prometheus.GaugeVec {
		return f.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + name, Help: help}, []string{label})
	}
	m := &metrics{
		incidents:  counters("incidents_total", "Provers that joined, left, straggled, failed, cheated, were banned or were rested.", "what"),
		outcomes:   counters("outcomes_total", "Outcomes handed to the stores.", "status"),
		rows:       counters("rows_total", "Rows of finished batches.", "content"),
		stacks:     counter("stacks_total", "Stacks that were sealed and stored."),
		units:      counters("units_total", "Units of those stacks.", "content"),
		tasks:      counters("tasks_total", "Answers checked.", "kind"),
		verifying:  counters("verifying_seconds_total", "Time spent checking answers.", "kind"),
		dropped:    counter("dropped_results_total", "Late and duplicate results, dropped unchecked."),
		recomputed: counter("recomputed_chunks_total", "Chunks that a slice's prover ran again because it could not fetch their boundaries."),
		refereed:   counter("refereed_chunks_total", "Chunks that a sealer ran because provers disagreed."),
		rechecked:  counter("rechecked_slices_total", "Slices that were passed on unverified, and then had to be verified after all."),
		relistings: counter("relistings_total", "Times that the scheduler found its open requests not to be the stores', and listed them again."),
		badSeals:   counter("bad_seals_total", "Seals that a sealer returned and that did not verify."),
		archived:   counter("archived_bytes_total", "Bytes of the segments that were stored."),
		joined:     counter("join_input_bytes_total", "Bytes of proofs sent to joins and stacks."),
		batchSeconds: f.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "batch_seconds", Help: "Time from a batch's closing to the proof of its stack.", Buckets: prometheus.ExponentialBuckets(0.5, 2, 10),
		}),
		requestSeconds: f.NewHistogramVec(prometheus.HistogramOpts{
			Name: prefix + "request_seconds", Help: "Time from a request's acceptance to its outcome.",
			Buckets: []float64{1, 2, 3, 4, 5, 7, 10, 20, 30, 45, 60, 90, 180, 900, 3600, 6 * 3600, 24 * 3600},
		}, []string{"class"}),
		open:  gauges("open_requests", "On the elected scheduler: requests with no outcome, jobs' lines included.", "class"),
		state: gauges("state", "On the elected scheduler: open requests and jobs, batches in flight, live, suspended and missing provers, the provers' cores, live sealers, seconds of backlog, the oldest request's age, the deadline and the target latency.", "of"),
		// With no labels it is a vector only so that the other schedulers can leave it out.
		wanted: f.NewGaugeVec(prometheus.GaugeOpts{
			Name: prefix + "provers_wanted", Help: "On the elected scheduler: how many provers the promises and targets need. Autoscale on it.",
		}, nil),
		nodesWanted: telemetry.NodesWanted(r),
		capacity:    gauges("capacity_per_second", "On the elected scheduler: the measured throughput that the deadline allows.", "model"),
	}
	m.replicaCPU = counter("replica_cpu_seconds_total", "Processor time that replicas have reported.")
	m.replicaBytes = counter("replica_sent_bytes_total", "Bytes that replicas have reported sending to other nodes.")
	// Prometheus sees no increase in a series that first appears as 1, so those that alerts watch start at 0.
	m.outcomes.WithLabelValues("failed")
	m.incidents.WithLabelValues(string(command.Cheated))
	return m
}

func (m *metrics) observe(s report.Snapshot, open, sealers int, deadline, target time.Duration) {
	suspended, cores := 0, 0
	for _, p := range s.Provers {
		if cores += p.Cores; p.Banned+p.Resting > 0 {
			suspended++
		}
	}
	for of, n := range map[string]int{"open_requests": open, "open_jobs": s.OpenJobs, "batches": len(s.Batches), "provers": len(s.Provers), "suspended_provers": suspended, "sealers": sealers} {
		m.state.WithLabelValues(of).Set(float64(n))
	}
	m.state.WithLabelValues("prover_cores").Set(float64(cores))
	m.state.WithLabelValues("missing_provers").Set(float64(s.ProversMissing))
	m.state.WithLabelValues("backlog_seconds").Set(s.Backlog)
	m.state.WithLabelValues("oldest_seconds").Set(s.Oldest)
	m.state.WithLabelValues("deadline_seconds").Set(deadline.Seconds())
	m.state.WithLabelValues("target_seconds").Set(target.Seconds())
	m.wanted.WithLabelValues().Set(float64(s.ProversWanted))
	m.nodesWanted.WithLabelValues(string(cluster.Prover)).Set(float64(s.ProversWanted))
	for class, n := range s.OpenByClass {
		m.open.WithLabelValues(class).Set(float64(n))
	}
	m.capacity.Reset()
	for _, v := range s.Models {
		m.capacity.WithLabelValues(v.Commitment).Set(v.Capacity)
	}
}

func (m *metrics) standDown() {
	m.state.Reset()
	m.wanted.Reset()
	m.nodesWanted.Reset()
	m.open.Reset()
	m.capacity.Reset()
}

func (m *metrics) checked(a *command.Attempt, took time.Duration) {
	m.tasks.WithLabelValues(a.Kind.String()).Inc()
	m.verifying.WithLabelValues(a.Kind.String()).Add(took.Seconds())
}

// replicaSpent takes a replica's word, but for a negative amount, at which a counter would panic.
func (m *metrics) replicaSpent(s proverapi.Spending) {
	m.replicaCPU.Add(max(0, s.CPU.Seconds()))
	m.replicaBytes.Add(max(0, float64(s.BytesSent)))
}

func (m *metrics) joining(children [][]byte) {
	for _, child := range children {
		m.joined.Add(float64(len(child)))
	}
}

func (m *metrics) finished(s *command.Stack) {
	m.stacks.Inc()
	m.units.WithLabelValues("member").Add(float64(s.Taken))
	m.units.WithLabelValues("padding").Add(float64(s.Units - s.Taken))
	for _, proved := range s.Batches {
		if b := proved.Batch; !b.Trial() {
			m.outcomes.WithLabelValues("done").Add(float64(b.Requests))
			m.rows.WithLabelValues("request").Add(float64(b.Requests))
			m.rows.WithLabelValues("padding").Add(float64(b.Rows - b.Requests))
			m.batchSeconds.Observe(proved.Took.Seconds())
		}
	}
}
