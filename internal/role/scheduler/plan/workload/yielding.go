package workload

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// A prover knows two kinds of task: those that yield are paused while the others need its cores. Work that has time always
// yields. Live work yields only while its prover has an in-line task.

// yields reports whether an attempt should be paused for others. A trial's is not, since it is being timed. Nor is that
// of a batch which is near its deadline, since a stream of in-line tasks could keep one prover's task paused for ever.
func (w *Workload) yields(a Assignment, besideInLine bool) bool {
	return !slices.ContainsFunc(a.Tasks, func(t *Task) bool {
		b := t.Batch
		live, nearDeadline := b.Turn().Sub(w.clock.Now) <= w.clock.Target, w.clock.Since(b.Oldest).Seconds() > w.clock.Mark(clock.DueMark)
		return b.Trial() || b.InLine || live && (!besideInLine || nearDeadline)
	})
}

// InLine reports whether any of an assignment's batches is in line.
func (a Assignment) InLine() bool {
	return slices.ContainsFunc(a.Tasks, func(t *Task) bool { return t.Batch.InLine })
}

// Hurry ends the yielding of the attempts whose batches are nearly due.
func (w *Workload) Hurry() {
	for _, prover := range w.fleet.Live() {
		w.reviseYielding(prover)
	}
}

// resume lets the tasks go on that were paused for an attempt which has left its prover.
func (w *Workload) resume(left *Attempt) {
	if left.InLine() {
		w.reviseYielding(left.Prover)
	}
}

func (w *Workload) reviseYielding(prover *fleet.Prover) {
	inLine := slices.ContainsFunc(prover.Jobs(), func(job *fleet.Job) bool { return !job.Late && w.Attempts[job.ID].InLine() })
	for _, job := range prover.Jobs() {
		if yields := w.yields(w.Attempts[job.ID].Assignment, inLine); yields != job.Yields {
			job.SetYields(w.clock.Now, yields)
			w.out.Wake(prover.Name)
		}
	}
}
