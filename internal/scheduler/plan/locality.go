package plan

import "slices"

// Where a node is proved matters a little. A prover remembers the commitments of
// the keys that it has used, and neighbouring slices on one prover fetch and
// commit to their common tensors once. But no prover waits idle for that.

// homes returns the provers that would do a task most cheaply: the one that it is
// dealt to, in the same runs in every batch, and those of a slice's neighbours.
func (r *round) homes(t *task) []*prover {
	if t.kind == Run {
		return nil
	}
	b := t.batch
	homes := []*prover{r.crew[int(b.version.layout.place[t.index]*float64(len(r.crew)))]}
	for _, i := range []int{t.index - 1, t.index + 1} {
		if t.kind != Slice || i < 0 || b.nodes[i].kind != Slice {
			continue
		}
		if neighbour := b.nodes[i]; neighbour.author != nil {
			homes = append(homes, neighbour.author)
		} else if len(neighbour.attempts) > 0 {
			homes = append(homes, neighbour.attempts[0].prover)
		}
	}
	return homes
}

// placeSlices starts slices, given in order, which are all equally urgent. A
// prover that has run out of its own begins anew in the middle of the longest run
// that is left, where it has most room to go on.
func (r *round) placeSlices(waiting []*task) {
	for len(waiting) > 0 && !r.full {
		before := len(waiting)
		if waiting = slices.DeleteFunc(waiting, func(t *task) bool { return r.place(t, true) }); len(waiting) < before {
			continue
		}
		middle := middleOfLongestRun(waiting)
		if len(r.crew) > len(waiting[0].batch.nodes) || !r.place(waiting[middle], false) {
			break
		}
		waiting = slices.Delete(waiting, middle, middle+1)
	}
	for _, t := range waiting {
		r.place(t, false)
	}
}

func middleOfLongestRun(tasks []*task) (middle int) {
	first, longest := 0, 0
	for i, t := range tasks {
		if i > 0 && t.index != tasks[i-1].index+1 {
			first = i
		}
		if i+1-first > longest {
			longest, middle = i+1-first, (first+i+1)/2
		}
	}
	return middle
}
