package dispatch

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A prover has room for twice as many attempts as it has slots. Stuck batches' repeats and late attempts may take half of
// that room, and none of the slots. They take turns in it, and the turns grow, so that a task which is only slow gets done.
// While no other work needs the other half, they may use that for fresh tries.

// stuckOn lists a prover's attempts that count towards that half, oldest first.
func (d *Dispatcher) stuckOn(prover *fleet.Prover) []*workload.Attempt {
	return slices.DeleteFunc(d.work.Ordered(prover), func(a *workload.Attempt) bool {
		return !a.Job.Repeat && !(a.Job.Late && a.Task.Batch.Stuck())
	})
}

// roomForRepeat reports whether a prover may be given a repeat, and which attempt must make way for it, if any.
// A late attempt's turn is over once it has lasted for half the time that both tasks have been waiting.
func (d *Dispatcher) roomForRepeat(t *workload.Task, prover *fleet.Prover) (yields *workload.Attempt, ok bool) {
	stuck := d.stuckOn(prover)
	if len(stuck) < prover.AllottedSlots() {
		return nil, true
	}
	for _, a := range stuck {
		if (a.Job.Late || a.Task.Batch != t.Batch) && 2*d.clock.Since(a.Started) > min(d.clock.Since(a.Task.Begun), d.clock.Since(t.Begun)) {
			return a, true
		}
	}
	newest := stuck[len(stuck)-1]
	if len(stuck) < len(prover.Jobs()) || d.clock.Since(newest.Started).Seconds() < d.clock.Mark(workload.RetryMark) {
		return nil, false
	}
	if len(stuck) < 2*prover.AllottedSlots() {
		return nil, true
	}
	return newest, true
}

func (d *Dispatcher) hasRoomForRepeat(t *workload.Task, prover *fleet.Prover) bool {
	_, ok := d.roomForRepeat(t, prover)
	return ok
}

// limitStuck takes back what stuck batches have beyond their half of a prover that is full, if other tasks wait. It takes the
// newest, since if the prover is merely slow the others are nearer to being done.
func (d *Dispatcher) limitStuck(prover *fleet.Prover) {
	if !d.BackedUp || len(prover.Jobs()) < 2*prover.AllottedSlots() {
		return
	}
	for stuck := d.stuckOn(prover); len(stuck) > prover.AllottedSlots(); stuck = stuck[:len(stuck)-1] {
		d.takeBack(stuck[len(stuck)-1])
	}
}

// takeBack cancels an attempt for the sake of the room that it takes.
func (d *Dispatcher) takeBack(a *workload.Attempt) {
	d.work.Cancel(a)
	for _, t := range a.Tasks {
		t.Batch.Ledger.Exclude(t.Task, a.Prover.Name)
		if len(t.Attempts) == 0 && !t.Repeat() {
			t.CountCopy() // the next is one in all but name
		}
	}
}
