package workload

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A Place is where work stands in the order of proving: in-line work first, and each lane's work by its due time.
type Place struct {
	inLine bool
	due    time.Time
}

// Compare is negative if p goes before other.
func (p Place) Compare(other Place) int {
	switch {
	case p.inLine == other.inLine:
		return p.due.Compare(other.due)
	case p.inLine:
		return -1
	}
	return 1
}

// Place is that of a tier's work with the given due time.
func (w *Workload) Place(tier queue.Tier, due time.Time) Place {
	if tier == queue.Overflow || tier == queue.Standard {
		due = due.Add(w.postponed)
	}
	return Place{tier == queue.InLine, due}
}

// PlaceOf is a batch's Place. A trial stands with the standard work.
func (w *Workload) PlaceOf(b *Batch) Place {
	if b.members == nil {
		return w.Place(queue.Standard, b.Due)
	}
	return w.Place(b.members.Tier, b.Due)
}

// Postpone has all standard and overflowing work stand so much later than its due time, until the next call.
func (w *Workload) Postpone(by time.Duration) {
	w.postponed = by
	w.sort()
}

func (w *Workload) sort() {
	slices.SortStableFunc(w.Batches, func(a, b *Batch) int {
		switch {
		case a.Passed == b.Passed:
			return w.PlaceOf(a).Compare(w.PlaceOf(b))
		case a.Passed:
			return 1
		}
		return -1
	})
}
