package dispatch

// A live batch's tasks follow one another, and each goes from the scheduler to a prover and back. So in another region every task adds
// its round trips to the wait, and sends its proofs over a link that is paid for. Those round trips count in the choice of a prover. A live task
// then goes abroad only if it would end sooner there, as when the scheduler's region is full or has no prover.
// Work that can wait goes abroad first, so that the scheduler's region is free for the live tasks.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// roundTrips is how many a task takes. The order and the answer take one, and TCP needs more for a proof than for a packet. A slice may
// fetch its boundaries from another region too, and a join or a stack is sent several proofs.
var roundTrips = [shape.Kinds]float64{shape.Run: 2, shape.Ends: 2, shape.Slice: 3, shape.Join: 4, shape.Stack: 4}

func travel(t *workload.Task, prover *fleet.Prover) (seconds float64) {
	return roundTrips[t.Kind] * prover.Distance.Seconds()
}

// homeBias is how much sooner a task that can wait must end in the scheduler's region, to be done there.
const homeBias = 3

// byDistance takes the seconds in which a prover would finish a task, and returns those by which the prover is to be compared with others.
func (r *round) byDistance(t *workload.Task, prover *fleet.Prover, seconds float64) float64 {
	switch {
	case !r.work.Yields(t.Batch):
		return seconds + travel(t, prover)
	case prover.Distance > 0:
		return seconds / homeBias
	}
	return seconds
}

// waitsForHome reports whether a live task should not go to a distant prover yet, because a near prover that is busy would still finish it sooner.
// That forecast may be wrong, so the task waits for no longer than the travel would take. abroad is byDistance of the distant prover.
func (r *round) waitsForHome(t workload.Assignment, prover *fleet.Prover, abroad float64, suits func(candidate) bool) bool {
	if r.work.Yields(t.Batch) || t.Assigned() || r.clock.Since(t.Batch.Moved()).Seconds() >= travel(t.Task, prover) {
		return false
	}
	return slices.ContainsFunc(r.eligible, func(c candidate) bool {
		return c.Distance == 0 && suits(c) && r.finish(t.Task, c, r.work.Work(t, c.Prover)/c.speed) < abroad
	})
}
