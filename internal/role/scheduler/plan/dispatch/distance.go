package dispatch

// A live batch's tasks follow one another, and each goes from the scheduler to a prover and back. So in another region every task adds
// its round trips to the wait, and sends its proofs over a link that is paid for. Those round trips count in the choice of a prover. A live task
// then goes abroad only if it would end sooner there, as when the scheduler's region is full or has no prover.
// Work that can wait goes abroad first, so that the scheduler's region is free for the live tasks.

import (
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// roundTrips is how many a task takes. The order and the answer take one, and TCP needs more for a proof than for a packet. A slice may
// fetch its boundaries from another region too, and a join or a stack is sent several proofs.
var roundTrips = [shape.Kinds]float64{shape.Run: 2, shape.Ends: 2, shape.Slice: 3, shape.Join: 4, shape.Stack: 4}

// homeBias is how much sooner a task that can wait must end in the scheduler's region, to be done there.
const homeBias = 3

// byDistance takes the seconds in which a prover would finish a task, and returns those by which the prover is to be compared with others.
func (r *round) byDistance(t *workload.Task, prover *fleet.Prover, seconds float64) float64 {
	switch {
	case !r.work.Yields(t.Batch):
		return seconds + roundTrips[t.Kind]*prover.Distance.Seconds()
	case prover.Distance > 0:
		return seconds / homeBias
	}
	return seconds
}
