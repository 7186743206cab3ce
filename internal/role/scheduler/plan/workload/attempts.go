package workload

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// An Attempt is one assignment as given to one prover, and how it is getting on.
type Attempt struct {
	// Order is what the driver is told of it.
	Order *command.Attempt
	// Its Tasks are those that still want its answer.
	Assignment
	Prover *fleet.Prover
	Job    *fleet.Job
	// Delivered is when its answer came, or zero.
	Started, Delivered time.Time
	// Atypical says that its duration must not be used as a measurement.
	Atypical bool

	load shape.Load
}

// maxHolders bounds the provers that a slice is told to try for each chunk.
const maxHolders = 3

// Assign starts an attempt.
func (w *Workload) Assign(t Assignment, prover *fleet.Prover) {
	w.serial++
	b, kept := t.Batch, slices.Contains(t.ResumeOn, prover)
	order := command.Attempt{ID: w.serial, Prover: prover.Name, Batch: b.Batch, Task: t.Task.Task, Memory: t.Memory, Resume: kept, Narrow: t.Narrow()}
	slice, isLeg := t.Leg()
	switch t.Kind {
	case shape.Run:
		if isLeg {
			order.Pass = b.Ledger.SoFar()
		}
	case shape.Stack:
		for _, join := range t.Tasks {
			order.Members = append(order.Members, command.Member{Batch: join.Batch.Batch, Pass: join.Batch.Ledger.Pass(), Children: join.children(), Units: join.Batch.Class.Units})
		}
	default:
		order.Pass, order.Children = b.Ledger.Pass(), t.children()
	}
	if t.Kind == shape.Slice {
		slice = t.Index
	}
	if t.Kind == shape.Slice || isLeg {
		for chunk := range b.Runs {
			order.Holders = append(order.Holders, append(w.legHolders(b, chunk, slice), w.Holders(b, chunk)...))
		}
	}
	job := &fleet.Job{ID: order.ID, Memory: t.Memory, Lane: b.Lane, Repeat: t.Repeat(), Yields: w.allYield(t.Tasks), Narrow: order.Narrow}
	a := &Attempt{Order: &order, Assignment: t, Prover: prover, Job: job, Started: w.clock.Now, Atypical: kept, load: w.load(t, prover)}
	for _, t := range t.Tasks {
		t.begin(a)
	}
	w.Attempts[order.ID] = a
	prover.Start(w.clock.Now, a.Job)
	order.MaxGap = w.maxGap(a)
	w.out.Wake(prover.Name)
}

// Resume is Assign for a stack that the prover has kept from an earlier term.
func (w *Workload) Resume(stack Assignment, prover *fleet.Prover) {
	stack.ResumeOn = []*fleet.Prover{prover}
	w.Assign(stack, prover)
}

// SetAllAtypical keeps every attempt that is under way from being used as a measurement.
func (w *Workload) SetAllAtypical() {
	for _, a := range w.Attempts {
		a.Atypical = true
	}
}

func (t *Task) begin(a *Attempt) {
	if t.Assignments == nil {
		t.Assignments, t.given = map[*fleet.Prover]int{}, map[*fleet.Prover]time.Time{}
	}
	if t.Begun.IsZero() {
		t.Begun = a.Started
	}
	t.Assignments[a.Prover]++
	t.given[a.Prover] = a.Started
	t.Attempts, t.ResumeOn = append(t.Attempts, a), remove(t.ResumeOn, a.Prover)
	if !a.Order.Resume {
		t.ResumeOn = nil
	}
}

// Eligible lists the provers that may be given a task.
func (w *Workload) Eligible(t *Task) []*fleet.Prover {
	if t.Kind == shape.Stack {
		return w.stackProvers()
	}
	return t.Batch.Version.Eligible
}

// Holders picks the live provers that last had a chunk's boundaries, and the first that did. The first is listed
// first, unless others have failed to fetch from it. Otherwise any prover could claim to have recomputed every
// chunk, and then serve them all slowly.
func (w *Workload) Holders(b *Batch, chunk int) (picked []duty.Holder) {
	for i, name := range slices.Backward(b.Ledger.Holders(chunk)) {
		switch prover := w.fleet.Prover(name); {
		case !prover.Alive() || prover.Suspected():
		case i == 0 && !prover.Withholds(w.clock.Now):
			picked = slices.Insert(picked, 0, duty.Holder{Name: name, Addr: prover.Addr})
		case i == 0 || len(picked) < maxHolders-1:
			picked = append(picked, duty.Holder{Name: name, Addr: prover.Addr})
		}
	}
	return picked
}

// Awaited returns one of a prover's attempts, or nil if its answer has come or is not wanted.
func (w *Workload) Awaited(prover string, id uint64) *Attempt {
	if a := w.Attempts[id]; a != nil && a.Prover.Name == prover && a.Delivered.IsZero() {
		return a
	}
	return nil
}

// Deliver says that an attempt's answer has come, and is being checked.
func (w *Workload) Deliver(a *Attempt) {
	w.release(a)
	a.Delivered = w.clock.Now
	a.Prover.Answered(a.Job)
	if a.Kind == shape.Slice {
		w.hashed.add(a.Prover, a.key())
	}
}

// release takes an attempt off its prover's orders.
func (w *Workload) release(a *Attempt) {
	if a.Job.Stop(w.clock.Now) {
		w.out.Wake(a.Prover.Name)
	}
}

// Cancel forgets an attempt. Its answer will be dropped unread.
func (w *Workload) Cancel(a *Attempt) {
	w.release(a)
	delete(w.Attempts, a.Order.ID)
	for _, t := range a.Tasks {
		t.forget(a)
	}
}

func (t *Task) forget(a *Attempt) {
	t.Attempts = remove(t.Attempts, a)
	if t.abandoned == a {
		t.abandoned = nil
	}
}

// Withdraw says that a task no longer wants an attempt's answer. A stack goes on for as long as any member does.
func (w *Workload) Withdraw(t *Task, a *Attempt) {
	if len(a.Tasks) == 1 {
		w.Cancel(a)
		return
	}
	t.forget(a)
	if a.Tasks = remove(slices.Clone(a.Tasks), t); a.Task == t {
		a.Task = a.Tasks[0]
	}
}

// CancelAll withdraws a task from all its attempts.
func (w *Workload) CancelAll(t *Task) {
	for len(t.Attempts) > 0 {
		w.Withdraw(t, t.Attempts[0])
	}
	if t.abandoned != nil {
		w.Withdraw(t, t.abandoned)
	}
}

// Complete says that a task has a good answer, so that no prover is asked for another.
func (w *Workload) Complete(t *Task) {
	w.CancelAll(t)
	t.ResumeOn, t.Begun = nil, time.Time{}
	w.advanced(t.Batch)
}

// Ordered lists the attempts that a prover has been given and has not answered, oldest first.
func (w *Workload) Ordered(prover *fleet.Prover) (attempts []*Attempt) {
	for _, job := range prover.Jobs() {
		attempts = append(attempts, w.Attempts[job.ID])
	}
	return attempts
}

// Abandon gives an attempt's task to others, but will still take its answer if that comes first.
// No lease is needed: any proof that verifies will do.
func (w *Workload) Abandon(a *Attempt) {
	for _, t := range a.Tasks {
		if t.abandoned != nil {
			w.Withdraw(t, t.abandoned)
		}
		t.Attempts, t.abandoned = remove(t.Attempts, a), a
	}
	w.release(a)
	a.Atypical = true
}

func (w *Workload) work(t *Task, load shape.Load) float64 {
	if t.Kind == shape.Stack {
		return w.meter.StackWork(load)
	}
	return t.Batch.Version.Rates.Work(t.Kind, load)
}

// Work is the seconds that an assignment should take a prover, were that of unit speed. A slice's first attempt
// counts the same whoever has hashed its key, or slices would never spread from the provers that had their trial.
func (w *Workload) Work(t Assignment, prover *fleet.Prover) float64 {
	if t.Kind == shape.Slice && !t.Assigned() {
		return t.Work()
	}
	return w.work(t.Task, w.load(t, prover))
}

// Expected is the seconds that an attempt should take with its prover to itself.
func (w *Workload) Expected(a *Attempt) float64 {
	return w.work(a.Task, a.load) / w.meter.Speed(a.Prover.Name)
}

// gapSlack is the seconds that a task may spend between two challenges beyond its share of maxGap, as in fetching boundaries.
const gapSlack = 0.1

// maxGap is how long an attempt may compute with no progress. The longest stretch between two of a proof's challenges is its
// first commitment, which takes under half of its time. It is zero for work that is in no hurry.
func (w *Workload) maxGap(a *Attempt) time.Duration {
	if a.Job.Yields || a.Batch.Trial() {
		return 0
	}
	sharing := max(1, float64(len(a.Prover.JobsIn(a.Job.Lane)))*a.Prover.Crowding())
	return clock.Duration(a.Prover.Patience() * (gapSlack + w.Expected(a)*w.meter.Uncertainty(a.Batch.Version.Costs, a.Kind)*sharing/2))
}

// An in-line task has less slack than another, since its caller has no more. False alarms earn its prover patience, but a hostile
// prover can earn that too. So no more than inLinePatience counts here, where the prover's own reports may have more.
const inLineSlack, inLinePatience = 0.1, 3

// LateAfter is the service after which an attempt is late. It doubles with each copy after the
// first, in case it is the expectation that is at fault, up to RetryMark.
func (w *Workload) LateAfter(a *Attempt) float64 {
	t := a.Task
	expected := w.Expected(a) * w.meter.Uncertainty(t.Batch.Version.Costs, t.Kind)
	first := capacity.LateFactor*expected + capacity.LateSlack
	if t.Batch.Lane == service.InLine {
		first = (capacity.LateFactor*expected + inLineSlack) * min(a.Prover.Patience(), inLinePatience)
	}
	// Service runs slower than the clock on a prover that has several attempts, and RetryMark is by the clock.
	retry := w.clock.Mark(RetryMark) / float64(min(max(len(a.Prover.Jobs()), 1), a.Prover.AllottedSlots()+1))
	return min(math.Ldexp(first, max(0, t.Copies-1)), max(first, retry))
}

// Timing describes an attempt to the meter.
func (a *Attempt) Timing(ended time.Time) capacity.Timing {
	hashing := 0.0
	if a.Kind == shape.Slice {
		hashing = a.load.Fixed - a.Task.load.Fixed
	}
	return capacity.Timing{
		Prover: a.Prover.Name, Session: a.Prover.Session, Kind: a.Task.Kind, Load: a.load, Hashing: hashing,
		Started: a.Started, Ended: ended, Service: a.Job.Service(ended), Trial: a.Task.Batch.ofCosts,
	}
}
