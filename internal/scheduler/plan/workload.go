package plan

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// A workload is the batches that have closed, their tasks, and the attempts at those. It keeps them in step
// with the provers' jobs, and knows how much is left to do. It decides nothing.
type workload struct {
	*frame
	fleet   *fleet.Fleet
	meter   *capacity.Meter
	catalog *catalog

	batches  []*batch // closed and not yet proved, the most urgent first
	attempts map[uint64]*Attempt
	// serial numbers the batches and the attempts.
	serial uint64
}

// refresh has the catalog make its forecasts again, and applies them to the batches.
func (w *workload) refresh() {
	w.catalog.refresh()
	for _, b := range w.batches {
		b.revise()
	}
}

// underWay lists the most urgent batches, as many as may be proved at once.
func (w *workload) underWay() []*batch {
	proofs := 0
	for i, b := range w.batches {
		if proofs >= maxProofs(w.fleet) {
			return w.batches[:i]
		}
		proofs += len(b.nodes)
	}
	return w.batches
}

// revise takes the latest forecast of the batch's class. If no prover is left for it, the last one stands.
func (b *batch) revise() {
	for _, f := range b.version.forecasts {
		if f.Class == b.class {
			b.capacity = f.Pool.Capacity
		}
	}
}

// work is what the task should take a prover of unit speed, in seconds.
func (t *task) work() float64 { return t.batch.version.rates.Work(t.Kind, t.load) }

// workLeft is what a batch's tasks still need, less what their attempts should have done by now,
// and what they needed at first.
func (w *workload) workLeft(b *batch) (total, whole float64) {
	for _, t := range b.tasks {
		whole += t.work()
		if t.answer() != nil || len(t.keepers) > 0 {
			continue
		}
		left := t.work()
		for _, a := range t.attempts {
			switch {
			case a.job.Late:
			case a.Resume:
				left = 0 // what a prover has kept is as good as done, until it is late
			default:
				left = min(left, t.work()-a.job.Service(w.now)*w.meter.Speed(a.prover.Name))
			}
		}
		total += max(left, 0)
	}
	return total, whole
}

// measureBacklog returns how many seconds the provers need for the closed batches, and how many seconds'
// worth they have done since the last call.
func (w *workload) measureBacklog() (seconds, done float64) {
	for _, b := range w.batches {
		work, whole := w.workLeft(b)
		b.before, b.left = seconds, 0
		if b.capacity > 0 {
			// Progress goes by the part that is left, which a new estimate of the whole does not change.
			b.left, done = work/b.capacity, done+max(0, whole*b.part-work)/b.capacity
		}
		b.work, b.part, seconds = work, work/whole, seconds+b.left
	}
	return seconds, done
}

// backlogBefore is the seconds that the provers need for the closed batches that go before a request.
func (w *workload) backlogBefore(accepted time.Time) (seconds float64) {
	for _, b := range w.batches {
		if !b.oldest.After(accepted) {
			seconds += b.left
		}
	}
	return seconds
}
