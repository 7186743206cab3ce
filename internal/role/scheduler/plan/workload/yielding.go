package workload

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// Yields reports whether a batch has time, so that its tasks pause while a live task needs the cores. A flood's batches have time, and
// so do those of a version that gives way, until they are due within the target. A trial never yields, or a stream of live tasks could keep it from ending.
func (w *Workload) Yields(b *Batch) bool {
	return !b.Trial() && b.Lane == service.Ordinary && b.Due.Sub(w.clock.Now) > w.clock.Target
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
