package dispatch

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A keptStack is a stack that a prover says it has made, or is making, for an earlier scheduler. The stack is of use only to a
// scheduler that orders the same batches in the same order, and the timetable would pack them in another way.
type keptStack struct {
	prover  *fleet.Prover
	batches []string
}

const (
	// A prover's word holds batches back from other stacks for no longer than the first keptFor of a term.
	keptFor = 2 * time.Second
	// maxKept bounds the kept stacks of all provers.
	maxKept = 128
)

// AddKeptStacks takes each stack as its members' batches, in order.
func (d *Dispatcher) AddKeptStacks(prover *fleet.Prover, stacks [][]string) {
	for _, batches := range stacks {
		if k := (keptStack{prover, batches}); len(d.kept) < maxKept && d.joinsOf(k) != nil {
			d.kept = append(d.kept, k)
		}
	}
}

// joinsOf returns the last joins of a kept stack's members, or nil if the stack can't be ordered again.
func (d *Dispatcher) joinsOf(k keptStack) (joins []*workload.Task) {
	if d.clock.Since(d.clock.Started) > keptFor || !k.prover.Responsive(d.clock.Now) {
		return nil
	}
	for _, id := range k.batches {
		i := slices.IndexFunc(d.work.Batches, func(b *workload.Batch) bool { return b.Recovered && b.ID == id })
		if i < 0 {
			return nil
		}
		join := d.work.Batches[i].LastJoin()
		if join.Assigned() || slices.Contains(joins, join) {
			return nil
		}
		joins = append(joins, join)
	}
	return joins
}

// resumeStacks orders each kept stack again once its members are ready. It returns the last joins that must wait for that.
func (d *Dispatcher) resumeStacks() (awaited []*workload.Task) {
	d.kept = slices.DeleteFunc(d.kept, func(k keptStack) bool {
		joins := d.joinsOf(k)
		ready, units, bytes := true, 0, 0
		for _, join := range joins {
			b := join.Batch
			ready, units, bytes = ready && b.Ledger.Provable(join.Index), units+b.Class.Units, bytes+int(b.Version.Shape.StoredBytes(b.Requests))
		}
		sizes := d.meter.StackSizes()
		if tooLarge := units > sizes[len(sizes)-1].Units || len(joins) > 1 && bytes > shape.MaxStackBytes; joins == nil || tooLarge {
			return true
		}
		if !ready {
			awaited = append(awaited, joins...)
			return false
		}
		if stack := d.work.Stack(joins, sizes.For(units)); slices.Contains(d.work.Eligible(stack.Task), k.prover) {
			d.work.Resume(stack, k.prover)
		}
		return true
	})
	return awaited
}
