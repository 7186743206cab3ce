package batcher

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// RescueStranded finds the batches that wait for memory which no prover has, or which only provers that don't deliver
// have. Their requests are queued again for a class that needs less, or their version is given to more provers.
// It is called after each refresh.
func (c *Batcher) RescueStranded() {
	// The provers of a recovered batch may still be looking for this scheduler.
	if c.clock.Since(c.clock.Started) < fleet.Silence {
		return
	}
	for _, b := range slices.Clone(c.work.Batches) {
		for _, t := range b.Tasks {
			if t.Answer() == nil && t.Kind != shape.Stack && c.stuck(t) {
				for prover := range t.Assignments {
					c.catalog.Avoid(b.Version, prover)
				}
			}
		}
		if !b.Trial() && c.stranded(b) {
			c.work.Requeue(b)
			c.work.Refresh()
		}
	}
}

// stranded reports whether a batch must be given up. It tells the catalog whose memory not to count on.
func (c *Batcher) stranded(b *workload.Batch) bool {
	v := b.Version
	if v.Menu == nil {
		// Work that nobody can do would fill the backlog, and have the other versions answered busy.
		return v.GivenUp
	}
	// The provers that could take the version's smallest class have from least to most memory.
	least, most := int64(math.MaxInt64), int64(0)
	for _, prover := range v.Eligible {
		if prover.Memory >= v.Shape.LeastMemory() {
			least, most = min(least, prover.Memory), max(most, prover.Memory)
		}
	}
	for _, t := range b.Tasks {
		if t.Answer() != nil || t.Memory <= most && !c.stuck(t) {
			continue
		}
		if t.Memory > least {
			// Even if the memory is gone, or provers could offer it whenever a batch closed, and then take it back.
			c.catalog.Narrow(v, t.Memory)
			return true
		}
	}
	return false
}

// stuck reports whether provers have had a task for too long. One that has been retried at most once gets twice the
// time: it may just be long, and one stall or one lost prover says nothing of the others that have the memory.
func (c *Batcher) stuck(t *workload.Task) bool {
	patience := c.clock.Mark(catalog.StuckMark)
	if t.Copies+len(t.Batch.Ledger.Excluded(t.Task)) <= 1 {
		patience *= 2
	}
	return !t.Begun.IsZero() && c.clock.Since(t.Begun).Seconds() > patience
}
