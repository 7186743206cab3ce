package dispatch

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// The live tasks on one prover get equal shares of its cores, and the others are paused unless cores are left. So a live task
// may start beside any that are not live, but none of those starts beside it. All other tasks pause for in-line ones.

// A task is long if it should take longMark of the deadline.
const longMark = 0.04

// An urgency says whose tasks pause for whose: the lower for the higher.
type urgency int

const (
	unhurried urgency = iota
	// A live batch is due within the target latency. A flood's batches are not, and nor are those of a version that gives
	// way, until their own time has come.
	live
	inLine
)

func (d *Dispatcher) urgency(b *workload.Batch) urgency {
	switch {
	case b.InLine:
		return inLine
	case !b.Trial() && b.Due.Sub(d.clock.Now) <= d.clock.Target:
		return live
	}
	return unhurried
}

// outranksSome reports whether some batch under way is less urgent than this one.
func (r *round) outranksSome(b *workload.Batch) bool { return r.urgency(b) > r.least }

// outranks reports whether a batch is more urgent than a job's.
func (r *round) outranks(b *workload.Batch, job *fleet.Job) bool {
	return r.urgency(b) > r.urgency(r.work.Attempts[job.ID].Batch)
}

// pairDelay is how many times longer a narrow task takes beside another urgent task, if the cores suffice for both. That is less
// than it would lose beside a long task, so narrow tasks gather on few provers.
const pairDelay = 1.1

// isLargeMember reports whether a batch is in a convoy, and yet pauses for in-line tasks. It has closed at the last moment, so any pause makes it late.
func isLargeMember(b *workload.Batch) bool { return b.Convoy != nil && !b.InLine }

func (r *round) isOfLargeMember(job *fleet.Job) bool {
	return !job.Narrow && isLargeMember(r.work.Attempts[job.ID].Batch)
}

// leavesProversFree reports whether a batch has fewer slices than there are provers, so that each slice could have a prover to itself.
// In-line tasks are too short to need that.
func (r *round) leavesProversFree(b *workload.Batch) bool {
	return !b.InLine && b.Slices < len(r.eligible)
}

// finish is how soon a prover would finish a task that takes it so many seconds alone. Each of its others takes an equal
// share for as long as it lasts, and one that is overdue may well take as long again. But tasks of one urgency are
// spread evenly, whatever is left of them: slices that gathered on the provers which are nearly done would end later.
func (r *round) finish(t *workload.Task, c candidate, alone float64) float64 {
	if t.Batch.InLine && slices.ContainsFunc(c.Jobs(), r.isOfLargeMember) {
		return float64(len(c.Jobs())+2) * alone // as if the task shared the prover, and the large member's wait were its own
	}
	if t.Narrow() {
		if crowding := c.NarrowCrowding(); crowding > 0 {
			return alone * max(pairDelay, crowding)
		}
	}
	// A large member of a convoy must tell a prover with its other slice from a prover with a small member's, which is about to end.
	goesByTimeLeft := t.Kind == shape.Stack || isLargeMember(t.Batch) || r.outranksSome(t.Batch)
	if !goesByTimeLeft && !r.leavesProversFree(t.Batch) {
		return float64(len(c.Jobs())+1) * alone
	}
	seconds := alone
	for _, job := range c.Jobs() {
		expected, served := r.work.Expected(r.work.Attempts[job.ID]), job.Service(r.clock.Now)
		if !goesByTimeLeft {
			seconds += min(alone, max(expected, served))
			continue
		}
		delay := min(alone, max(expected-served, served-expected, expected/8))
		// A large member's task yields only to the in-line task beside it, and goes on as soon as that has ended.
		yields := job.Yields && !r.isOfLargeMember(job)
		if yields && r.urgency(t.Batch) >= live || t.Batch.InLine && r.outranks(t.Batch, job) {
			delay /= 4 // until it has paused
		}
		seconds += delay
	}
	return seconds
}

// mostExtraSlots is how many more slots an in-line task may have. A live task may have taken the first of those.
const mostExtraSlots = int(inLine)

// extraSlots lets a task take the slots of the jobs that would pause for it: one if it is live, and two if it is in line.
func (r *round) extraSlots(t *workload.Task, prover *fleet.Prover) (extra int) {
	if !r.outranksSome(t.Batch) {
		return 0
	}
	for _, job := range prover.Jobs() {
		if r.outranks(t.Batch, job) {
			extra++
		}
	}
	return min(extra, int(r.urgency(t.Batch)))
}

// wouldDelayOthers reports whether a task should wait, rather than share a prover that is already working. A
// second task uses the cores that the first leaves idle, but that gain matters only once work is backed up. A long
// task leaves few cores idle, and slowing it would also delay noticing a stall.
func (r *round) wouldDelayOthers(t *workload.Task, prover *fleet.Prover) bool {
	others, own := 0, r.urgency(t.Batch)
	for _, job := range prover.Jobs() {
		a := r.work.Attempts[job.ID]
		switch theirs := r.urgency(a.Batch); {
		case job.Late || job.Repeat || own > theirs:
		case a.Batch.Convoy != nil && t.Batch.Convoy == nil: // the task is paused until that short one is done
		case theirs > own || !r.congested && t.Kind != shape.Run && a.Task.Batch != t.Batch || r.work.Expected(a) > r.clock.Mark(longMark):
			others++
		case t.Batch.Whole && r.work.Keeper(t) == prover: // more tasks would take the witnesses' memory
			others++
		}
	}
	return others > 0 && 2*others >= prover.AllottedSlots()
}

// SetLiveLoad takes the fraction of the cluster's time that live work has lately taken. A live task needs a slot, and memory,
// which a paused one keeps. So while there is any, standard and bulk tasks that have time don't share cores with each other.
// A distant prover may have one more, which computes while the messages of another are on their way.
func (d *Dispatcher) SetLiveLoad(load float64) {
	if d.maxPatient = math.MaxInt; load < capacity.NoticeableLoad {
		return
	}
	tasks := 0.0
	for _, prover := range d.fleet.Live() {
		if tasks += 1 / prover.Crowding(); prover.Distance > 0 {
			tasks++
		}
	}
	d.maxPatient = int(math.Round(tasks))
}

func (d *Dispatcher) hasTime(b *workload.Batch) bool {
	return b.Patient() && b.Due.Sub(d.clock.Now) > d.clock.Target
}

// TakesPatient reports whether one more task that has time may start.
func (d *Dispatcher) TakesPatient() bool { return d.sparePatient() > 0 }

// sparePatient is how many more tasks that have time may start.
func (d *Dispatcher) sparePatient() int {
	spare := d.maxPatient
	for _, prover := range d.fleet.Live() {
		for _, job := range prover.Jobs() {
			if !job.Late && !job.Repeat && d.hasTime(d.work.Attempts[job.ID].Batch) {
				spare--
			}
		}
	}
	return spare
}
