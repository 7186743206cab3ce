package workload

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// Unserved reports whether a version lacks a prover that can take it, or a sealer.
func (w *Workload) Unserved(v *catalog.Version) bool { return v.Menu == nil || w.meter.Sealers() == 0 }

// Halted reports whether a version's work can't progress. It then admits no class, and none of its lines are loaded.
func (w *Workload) Halted(v *catalog.Version) bool { return w.Unserved(v) || w.Stalled(v) }

// Shed gives up a halted version's batches that are not live. A stalled one keeps its first, to be tried until it fails.
func (w *Workload) Shed(v *catalog.Version) {
	own := slices.DeleteFunc(slices.Clone(w.Batches), func(b *Batch) bool { return b.Version != v || b.Trial() })
	kept := slices.IndexFunc(own, func(b *Batch) bool { return !w.Unserved(v) && w.isSuspect(b, stallMark) })
	for i, b := range own {
		if i != kept && b.Service != service.Live {
			w.Requeue(b)
		}
	}
}

// Waits returns the test of whether requests are merely waiting: their version is Unserved, or the workers are at other
// batches. All of a stalled version's requests count as being tried, or it would stay shut while its batches failed one by one.
func (w *Workload) Waits() queue.WaitTest {
	unserved, stalled, tried := map[*queue.Queue]bool{}, map[*queue.Queue]bool{}, map[*queue.Group]bool{}
	for _, v := range w.catalog.Versions {
		if v.Queue.Open() > 0 {
			unserved[v.Queue], stalled[v.Queue] = w.Unserved(v), w.Stalled(v)
		}
	}
	for _, b := range w.Batches {
		tried[b.members] = b.Stuck()
	}
	for _, a := range w.Attempts {
		if a.Batch.Service != service.Bulk { // whose attempts pause for other work
			tried[a.Batch.members] = true
		}
	}
	stacks := slices.Concat(w.Sealing, w.Storing)
	for _, s := range stacks {
		for _, b := range s.Batches {
			tried[b.members] = true
		}
	}
	busy := len(w.Attempts)+len(stacks) > 0
	return func(q *queue.Queue, g *queue.Group) bool {
		return unserved[q] || busy && !stalled[q] && (g == nil || !tried[g])
	}
}
