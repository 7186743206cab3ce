package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A trial takes its turn by age, like any batch, so that a flood can't keep a version from being published. But its cost
// is a guess until it is done, and it has no deadline. So it gives way to a request that it might make late.

// TriesVersion reports whether a batch is a trial that measures its version, and not only new provers.
func (b *Batch) TriesVersion() bool { return b.ofCosts }

// Expect takes how many more seconds a request should need. If that puts it at risk, the trials that are ahead of it go
// to the end of the line. Later requests are admitted behind them, by what has been measured of their costs meanwhile.
func (w *Workload) Expect(accepted, due time.Time, seconds float64) {
	if !w.atRisk(accepted, seconds) {
		return
	}
	moved := false
	for _, b := range w.Batches {
		if b.Trial() && !b.Due.After(due) {
			b.Oldest, b.Due, moved = w.clock.Now, w.catalog.EndOfLine(), true
		}
	}
	if moved {
		w.sort()
	}
}

// ExpectClosed calls Expect for each closed batch's oldest request, by the backlog as it was last measured.
func (w *Workload) ExpectClosed() {
	for _, b := range slices.Clone(w.Batches) {
		if !b.Trial() && !b.Passed && b.Service != service.Bulk {
			w.Expect(b.Oldest, b.Due, b.Before+b.Left)
		}
	}
}

func (w *Workload) atRisk(accepted time.Time, seconds float64) bool {
	return w.clock.Since(accepted).Seconds()+seconds > w.clock.Mark(clock.LateMark)
}

// Defers reports whether a batch is a trial that must leave the provers to older requests.
func (w *Workload) Defers(b *Batch) bool {
	return b.Trial() && (w.queuedBefore(b) || w.atRiskBefore(b))
}

// queuedBefore reports whether requests older than a trial are past the target and in no batch yet. Admission made no
// room for the trial, and those are batched only as the provers come to need them.
func (w *Workload) queuedBefore(trial *Batch) bool {
	return slices.ContainsFunc(w.catalog.Versions, func(v *catalog.Version) bool {
		return v.Menu != nil && slices.ContainsFunc([]queue.Tier{queue.InLine, queue.Live, queue.Overflow}, func(tier queue.Tier) bool {
			q := v.Queue.Tier(tier)
			return q.Len() > 0 && q.Accepted(0).Before(trial.Oldest) && w.clock.Since(q.Accepted(0)) >= w.clock.Target
		})
	})
}

// atRiskBefore reports whether a batch older than a trial is at risk. The trial's tasks would start between that batch's
// stages, and slow its joins. Once a stuck batch is late none counts, or a stream of them that can't be proved would stop all trials.
func (w *Workload) atRiskBefore(trial *Batch) (atRisk bool) {
	for _, b := range w.Batches {
		if b.Trial() || b.Passed || b.Service == service.Bulk || !b.Oldest.Before(trial.Oldest) {
			continue
		}
		if b.Stuck() && w.clock.Since(b.Oldest) > w.clock.Deadline {
			return false
		}
		atRisk = atRisk || w.atRisk(b.Oldest, b.Before+b.Left)
	}
	return atRisk
}
