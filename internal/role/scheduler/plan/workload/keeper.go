package workload

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A slice's prover runs the slice's layers again, which is a tenth of its work. So a batch that has time is run whole, by one
// prover. That is its keeper: it keeps the witnesses that it has room for, and those slices wait for it.

// keepMark is the fraction of the deadline after which any prover may have them.
const keepMark = 0.5

// keepUntil is when the slices of a batch that closes now would stop waiting for their keeper. It is
// zero if the keeper would need over half of that time. The other provers can still finish the batch when it is due.
func (w *Workload) keepUntil(v *catalog.Version, f *capacity.Forecast, due time.Time) time.Time {
	seconds := min(w.clock.Mark(keepMark), (due.Sub(w.clock.Now)-w.clock.Target).Seconds()-f.Latency())
	if 2*f.Work/v.FastSpeed > seconds || !v.Shape.WorthKeeping(f.Class) {
		return time.Time{}
	}
	return w.clock.Now.Add(clock.Duration(seconds))
}

// Keeper returns the prover that a task waits for, or nil.
func (w *Workload) Keeper(t *Task) *fleet.Prover {
	if !w.clock.Now.Before(t.Batch.keepUntil) || t.Assigned() || t.Batch.Ledger.Disputed() {
		return nil
	}
	if prover := w.holderOfWitness(t); prover != nil && !prover.Doubtful() && w.meter.Speed(prover.Name)*capacity.SlowBias >= t.Batch.Version.FastSpeed {
		return prover
	}
	return nil
}

// holderOfWitness returns the prover that says it has a slice's witness, or nil.
func (w *Workload) holderOfWitness(t *Task) *fleet.Prover {
	b := t.Batch
	if t.Kind == shape.Slice && b.legs != nil {
		if leg, author := b.Ledger.Answer(dispute.LegOf(t.Index, len(b.Chunks))); leg != nil && leg.Witnesses > 0 {
			return w.fleet.Prover(author)
		}
	}
	if t.Kind != shape.Slice || !b.Whole {
		return nil
	}
	if run, author := b.Ledger.Answer(b.Runs[0].Task); run != nil && b.Class.Cut.Position[t.Index] < float64(run.Witnesses)/float64(b.Slices) {
		return w.fleet.Prover(author)
	}
	return nil
}
