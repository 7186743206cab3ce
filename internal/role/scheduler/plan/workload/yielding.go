package workload

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// Yields reports whether a batch has time, so that its tasks pause while a live task needs the cores. A flood's batches have time, and
// so do those of a version that gives way, until they are due within the target. A trial never yields, or a stream of live tasks could keep it from ending.
//
// A live batch with a long target of its own may have closed early because its proof takes long. The time for that proof is not spare.
func (w *Workload) Yields(b *Batch) bool {
	if b.Trial() || b.Lane == service.InLine {
		return false
	}
	spare := b.Due.Sub(w.clock.Now)
	if b.members.Tier == queue.Live && b.members.Asked > w.clock.Target {
		spare -= b.forecast
	}
	return spare > w.clock.Target
}

func (w *Workload) allYield(tasks []*Task) bool {
	return !slices.ContainsFunc(tasks, func(t *Task) bool { return !w.Yields(t.Batch) })
}

// Hurry ends the yielding of the attempts whose batches are nearly due.
func (w *Workload) Hurry() {
	for _, prover := range w.fleet.Live() {
		for _, job := range prover.Jobs() {
			if yields := w.allYield(w.Attempts[job.ID].Tasks); yields != job.Yields {
				job.SetYields(w.clock.Now, yields)
				w.out.Wake(prover.Name)
			}
		}
	}
}
