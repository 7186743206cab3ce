package dispatch

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// SetConvoyQueues lists the versions whose next batches will close with convoys, so that no other stack waits for them.
func (d *Dispatcher) SetConvoyQueues(versions map[*catalog.Version]bool) { d.convoyQueues = versions }

// ridesWithConvoy reports whether a batch's stack is its convoy's. One whose stack has failed or is late is packed again, with in-line batches only.
func ridesWithConvoy(b *workload.Batch) bool { return b.Convoy != nil && !b.LastJoin().Assigned() }

// packConvoys adds the stack of each convoy whose members are all ready, or that can wait no longer for the others.
func (r *round) packConvoys(stacks map[*workload.Batch]departing) {
	ready, incomplete := map[*workload.Convoy][]*workload.Task{}, map[*workload.Convoy]bool{}
	for _, b := range r.batches {
		switch {
		case !ridesWithConvoy(b):
		case r.isMember(b):
			ready[b.Convoy] = append(ready[b.Convoy], b.LastJoin())
		default:
			incomplete[b.Convoy] = true
		}
	}
	for c, joins := range ready {
		if incomplete[c] && r.clock.Now.Before(c.LeaveBy) {
			continue
		}
		units, bytes := 0, 0
		// What would not fit one segment leaves in the next round.
		joins = slices.DeleteFunc(joins, func(t *workload.Task) bool {
			own := t.Batch.Version.Shape.StoredBytes(t.Batch.Requests)
			if units > 0 && bytes+own > shape.MaxStackBytes {
				return true
			}
			units, bytes = units+t.Batch.Class.Units, bytes+own
			return false
		})
		stacks[joins[0].Batch] = departing{Assignment: r.work.Stack(joins, r.meter.StackSizes().For(units))}
	}
}
