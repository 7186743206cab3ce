package dispatch

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// In-line tasks take the cores that they need from all the others, so no other task keeps an in-line task from starting. Among the others, the
// live tasks on one prover get equal shares, and those that yield are paused unless cores are left. So a live task may start beside any that
// yield, but none of those starts beside it.

// A task is long if it should take longMark of the deadline.
const longMark = 0.04

// An urgency says whose tasks may start beside whose, in the ordinary lane: the higher beside the lower.
type urgency int

const (
	yielding urgency = iota
	// Somebody waits for the trial of a version. But a trial's task may take minutes, and a live task can't wait for that.
	onTrial
	live
)

func (d *Dispatcher) urgency(b *workload.Batch) urgency {
	switch {
	case b.TriesVersion():
		return onTrial
	case b.Trial() || d.work.Yields(b):
		return yielding
	}
	return live
}

// outranks reports whether a batch is more urgent than a job's.
func (r *round) outranks(b *workload.Batch, job *fleet.Job) bool {
	return job.Lane == service.Ordinary && (r.lane == service.InLine || r.urgency(b) > r.urgency(r.work.Attempts[job.ID].Batch))
}

// outranksSome reports whether some batch of the round is less urgent than this one.
func (r *round) outranksSome(b *workload.Batch) bool { return r.urgency(b) > r.least }

// finish is how soon a prover would finish a task that takes it so many seconds alone. Each of its others takes an equal
// share for as long as it lasts, and one that is overdue may well take as long again. But ordinary tasks of one urgency are
// spread evenly, whatever is left of them: slices that gathered on the provers which are nearly done would end later.
func (r *round) finish(t *workload.Task, c candidate, alone float64) float64 {
	if goesByTimeLeft := r.lane == service.InLine || t.Kind == shape.Stack || r.outranksSome(t.Batch); !goesByTimeLeft {
		return float64(len(c.Jobs())+1) * alone
	}
	seconds := alone
	for _, job := range c.Jobs() {
		expected, served := r.work.Expected(r.work.Attempts[job.ID]), job.Service(r.clock.Now)
		delay := min(alone, max(expected-served, served-expected, expected/8))
		if r.outranks(t.Batch, job) {
			delay /= 4 // until it has made way
		}
		seconds += delay
	}
	return seconds
}

// extraSlots lets a task take the slot of a less urgent job.
func (r *round) extraSlots(t *workload.Task, prover *fleet.Prover) int {
	if r.outranksSome(t.Batch) && slices.ContainsFunc(prover.JobsIn(r.lane), func(job *fleet.Job) bool { return r.outranks(t.Batch, job) }) {
		return 1
	}
	return 0
}

// wouldDelayOthers reports whether an ordinary task should wait, rather than share a prover that is already working. A
// second task uses the cores that the first leaves idle, but that gain matters only once work is backed up. A long
// task leaves few cores idle, and slowing it would also delay noticing a stall.
func (r *round) wouldDelayOthers(t *workload.Task, prover *fleet.Prover) bool {
	if r.lane == service.InLine {
		return false
	}
	others, own := 0, r.urgency(t.Batch)
	for _, job := range prover.JobsIn(r.lane) {
		a := r.work.Attempts[job.ID]
		switch theirs := r.urgency(a.Batch); {
		case job.Late || job.Repeat || own > theirs:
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
	return b.Patient() && d.work.Yields(b)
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
