package dispatch

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/timetable"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A departing stack is an assignment that should start now. packed is nil unless the timetable made the stack.
type departing struct {
	workload.Assignment
	packed *timetable.Stack
}

// leaving returns the stacks that should start now. Each takes the place in line of its most urgent batch.
func (r *round) leaving() map[*workload.Batch]departing {
	stacks := map[*workload.Batch]departing{}
	r.packByTimetable(stacks, r.resumeStacks())
	r.packConvoys(stacks)
	return stacks
}

// isMember reports whether a batch lacks only its last join, and wants an attempt at that.
func (d *Dispatcher) isMember(b *workload.Batch) bool {
	return d.mayStart(b) && b.Ledger.Provable(b.LastJoin().Index) && b.LastJoin().Due(d.clock.Now)
}

// packByTimetable adds the stacks of the lane's batches that ride with no convoy. It leaves out the awaited joins, whose stacks are being resumed.
func (r *round) packByTimetable(stacks map[*workload.Batch]departing, awaited []*workload.Task) {
	var joins []*workload.Task
	for _, b := range r.batches {
		if !ridesWithConvoy(b) && r.isMember(b) && !slices.Contains(awaited, b.LastJoin()) {
			joins = append(joins, b.LastJoin())
		}
	}
	if len(joins) == 0 {
		return
	}
	// However quick stacks are, a live member that has had a quarter of its wait leaves with the next, for the sake of the median.
	notice := max(clock.Duration(r.meter.Notice()), r.clock.Target*3/4)
	members := make([]timetable.Member, len(joins))
	for i, t := range joins {
		members[i] = timetable.Member{
			Units: t.Batch.Class.Units, Rows: t.Batch.Requests, Bytes: t.Batch.Version.Shape.StoredBytes(t.Batch.Requests),
			Ready: t.Batch.Advanced, LeaveBy: t.Batch.Due.Add(-notice),
			Again: t.Assigned(), Alone: t.NextIsRepeat(), Crowded: r.work.Crowded(t.Batch),
		}
		if t.Batch.TriesVersion() { // for which somebody waits
			members[i].LeaveBy = t.Batch.Advanced
		}
	}
	for _, s := range r.timetable.Pack(r.clock.Now, members, r.nextMember(), r.meter.LargestStack().Units) {
		var tasks []*workload.Task
		for _, i := range s.Members {
			tasks = append(tasks, joins[i])
		}
		stacks[tasks[0].Batch] = departing{r.work.Stack(tasks, s.Size), &s}
	}
}

// nextMember is when one more batch should be ready for a stack, or zero if none is coming. An open batch
// closes in time to wait for one headway.
func (d *Dispatcher) nextMember() (next time.Time) {
	notice := clock.Duration(d.meter.Notice()) + d.meter.Headway()
	expect := func(t time.Time) {
		if next.IsZero() || t.Before(next) {
			next = t
		}
	}
	for _, b := range d.work.UnderWay() {
		if b.Convoy == nil && d.mayStart(b) && !b.Stuck() && !b.Ledger.Provable(b.LastJoin().Index) {
			expect(d.clock.Now.Add(clock.Duration(b.Before + b.Left)))
		}
	}
	for _, v := range d.catalog.Versions {
		if v.Menu != nil && v.Queue.Len() > 0 && !d.convoyQueues[v] {
			expect(v.Queue.Due().Add(-notice))
		}
	}
	return next
}

// startStack tells the timetable if the stack finds a prover.
func (r *round) startStack(s departing) {
	first := !s.Assigned()
	if r.listCandidates(s.Task); !r.start(s.Assignment, false) {
		r.noteWaiting(s.Task)
	} else if first && s.packed != nil {
		r.timetable.Left(r.clock.Now, *s.packed, r.meter.Headway(), clock.Duration(r.meter.Finishing(s.Size, 0)/capacity.MaxStoringShare))
	}
}
