package dispatch

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// Where a node is proved matters a little. A prover remembers the commitments of
// the keys that it has used, and neighbouring slices on one prover fetch and
// commit to their common tensors once. But no prover waits idle for that.

// preferred returns the provers that would do a task most cheaply: the one that it is
// dealt to, in the same runs in every batch, and those of a slice's neighbours.
func (r *round) preferred(t *workload.Task) []*fleet.Prover {
	b := t.Batch
	node, isLeg := t.Leg() // which goes where its slice would
	if t.Kind == shape.Run && !isLeg || t.Kind == shape.Stack || r.lane == service.InLine {
		return nil
	} else if !isLeg {
		node = t.Index
	}
	dealt := int(b.Class.Cut.Position[node] * float64(len(r.eligible)))
	// Ends are dealt to the provers in turn. A prover that did all of them could make their expected
	// time grow without end, by always answering just before it is late.
	if t.Kind == shape.Ends {
		dealt = b.Version.Batches % len(r.eligible)
	}
	preferred := []*fleet.Prover{r.eligible[dealt].Prover}
	for _, i := range []int{t.Index - 1, t.Index + 1} {
		if t.Kind != shape.Slice || i < 0 || b.Nodes[i].Kind != shape.Slice {
			continue
		}
		neighbour := b.Nodes[i]
		if answer, author := b.Ledger.Answer(neighbour.Task); answer != nil {
			preferred = append(preferred, r.fleet.Prover(author))
		} else if len(neighbour.Attempts) > 0 {
			preferred = append(preferred, neighbour.Attempts[0].Prover)
		}
	}
	return preferred
}

// keeper returns the one prover that a slice does wait for, or nil.
func (r *round) keeper(t *workload.Task) *fleet.Prover {
	if prover := r.work.Keeper(t); prover != nil && r.isEligible(prover) && t.Suits(r.clock.Now, prover) {
		return prover
	}
	return nil
}

// startKept starts a slice of a whole batch on its keeper. If the keeper has no room, the slice waits, and so do the keeper's later slices. The keeper then
// gets no new batch to keep. Otherwise the provers that look best would collect batches, while the others ran out of work.
func (r *round) startKept(t *workload.Task) {
	if keeper := r.keeper(t); !r.owing[keeper] {
		r.owing[keeper] = !r.hasPlaceOn(keeper, t) || !r.start(r.work.Alone(t), false)
	}
}

// startSlices starts slices, given in order, which are all equally urgent. A prover that has finished the slices
// dealt to it starts in the middle of the longest run of slices that is left, where it can do most neighbours in a
// row.
func (r *round) startSlices(waiting []*workload.Task) {
	for len(waiting) > 0 && !r.full && r.hasPlaceFor(waiting[0]) {
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(t *workload.Task) bool { return r.start(r.work.Alone(t), true) })
		if len(waiting) < before {
			continue
		}
		middle := middleOfLongestRun(waiting)
		if len(r.eligible) > len(waiting[0].Batch.Nodes) || !r.start(r.work.Alone(waiting[middle]), false) {
			break
		}
		waiting = slices.Delete(waiting, middle, middle+1)
	}
	for _, t := range waiting {
		if !r.start(r.work.Alone(t), false) && !r.hasPlaceFor(t) {
			break
		}
	}
}

// hasPlaceFor reports whether any prover could start a slice's first attempt now, memory and speed aside. The answer is the
// same for all of a batch's slices, so a backlog of thousands of slices costs one look at the provers for each batch.
func (r *round) hasPlaceFor(t *workload.Task) bool {
	if r.hasTime(t.Batch) && r.patient <= 0 {
		return false
	}
	return slices.ContainsFunc(r.free, func(c candidate) bool { return r.hasPlaceOn(c.Prover, t) })
}

func (r *round) hasPlaceOn(prover *fleet.Prover, t *workload.Task) bool {
	return !r.draining[prover.Host] && prover.HasSlot(r.lane, r.extraSlots(t, prover)) && !r.wouldDelayOthers(t, prover)
}

func middleOfLongestRun(tasks []*workload.Task) (middle int) {
	first, longest := 0, 0
	for i, t := range tasks {
		if i > 0 && t.Index != tasks[i-1].Index+1 {
			first = i
		}
		if i+1-first > longest {
			longest, middle = i+1-first, (first+i+1)/2
		}
	}
	return middle
}
