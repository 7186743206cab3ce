// Package judge takes the provers' answers. It records them in their batch's ledger, carries out the ledger's
// rulings, and tells the meter and the fleet how each prover did. It starts no task.
//
// It promises that a prover is blamed only for what it has certainly done wrong, and that no number of failures fails
// a request. It may import trial, workload and the packages below those.
package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/trial"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A slice that comes in less than minPlausibleTimeRatio of the usual time is verified whoever
// sent it. Junk takes no time, and would be measured as if it were work.
const minPlausibleTimeRatio = 0.25

// A Judge keeps no state of its own: what it finds goes into the ledgers, the fleet and the meter.
type Judge struct {
	clock  *clock.Clock
	out    *command.Outbox
	fleet  *fleet.Fleet
	meter  *capacity.Meter
	work   *workload.Workload
	trials *trial.Runner
}

// New returns the judge of a workload's answers.
func New(clock *clock.Clock, out *command.Outbox, fleet *fleet.Fleet, meter *capacity.Meter, work *workload.Workload, trials *trial.Runner) *Judge {
	return &Judge{clock, out, fleet, meter, work, trials}
}

// Trusts reports whether the driver may give a delivered attempt's answer as Unchecked.
func (j *Judge) Trusts(a *workload.Attempt) bool {
	b := a.Task.Batch
	return a.Task.Kind == shape.Slice && !b.Trial() && !b.Ledger.Disputed() && a.Prover.Trusted() &&
		a.Delivered.Sub(a.Started).Seconds() >= minPlausibleTimeRatio*j.work.Expected(a)
}

// Conclude ends a delivered attempt, and reports whether its result changed anything. The attempt may have been
// cancelled while the driver checked its answer. Then only an invalid answer counts, against its prover.
func (j *Judge) Conclude(order *command.Attempt, r command.Result) bool {
	if c := r.Disputed; c != nil && (*c < 0 || *c >= len(order.Holders)) {
		r = command.Result{Invalid: "it disputes a chunk that it does not read"}
	}
	a := j.work.Attempts[order.ID]
	if a != nil {
		j.work.Cancel(a)
	}
	switch {
	case j.fleet.Prover(order.Prover) == nil: // forgotten, so the attempt has long been cancelled
		return false
	case r.Invalid != "":
		j.blame(j.fleet.Prover(order.Prover), fleet.BadProof, order.Batch.TaskName(order.Task), r.Invalid)
		if a != nil {
			j.retry(a, a.Tasks, r.Invalid)
		}
	case a == nil:
		return false
	case r.Disputed != nil:
		j.disputed(a, *r.Disputed)
	case r.Answer != nil && order.Kind == shape.Stack:
		j.stacked(a, r)
	case r.Answer != nil:
		j.answered(a, r.Answer)
	default:
		j.failed(a, a.Tasks, r.Failure)
	}
	return true
}

func (j *Judge) answered(a *workload.Attempt, answer *dispute.Answer) {
	t, b := a.Task, a.Task.Batch
	if t.Kind != shape.Run && !b.Ledger.FitsChildren(t.Index, answer) {
		const why = "it joined other proofs than it was given"
		j.blame(a.Prover, fleet.BadSlice, t.String(), why)
		j.retry(a, a.Tasks, why)
		return
	}
	if answer.HadMemo {
		a.HashedNothing()
	}
	j.measure(a)
	a.Prover.RecordSuccess()
	j.work.Complete(t)
	if t.Kind == shape.Slice {
		j.addHolders(a, answer.Recomputed)
		if !answer.Unchecked {
			a.Prover.RecordVerified()
		}
	}
	if _, isLeg := t.Leg(); isLeg {
		b.Ledger.Relayed(a.Prover.Name, answer)
	} else if t.Kind == shape.Run {
		b.Ledger.Ran(t.Index, a.Prover.Name, answer)
	} else {
		// The prover may have been caught elsewhere while this answer was being read.
		b.Ledger.Proved(t.Index, a.Prover.Name, answer, a.Prover.Trusted())
	}
	j.enforce(b)
}

// measure learns from a task's first good answer, and from the attempts that it overtook.
func (j *Judge) measure(a *workload.Attempt) {
	for _, loser := range slices.Clone(a.Task.Attempts) {
		if loser.Job.Late && loser.Delivered.IsZero() && loser.Started.Before(a.Started) {
			j.Overtake(loser)
		}
	}
	if a.Atypical {
		return
	}
	if a.Task.Kind == shape.Slice {
		hashed, ambiguous := j.work.Hashed(a)
		if a.Batch.Version.CountSlice(hashed, a.Batch.Slices); ambiguous {
			return
		}
	}
	if a.Task.Kind != shape.Run {
		j.meter.Relayed(j.clock.Since(a.Delivered).Seconds())
	}
	a.Task.Batch.Version.Measure(j.meter, a.Timing(a.Delivered))
}

// addHolders makes a prover a holder of the chunks that it had to run itself.
func (j *Judge) addHolders(a *workload.Attempt, chunks []int) {
	for chunk := range a.Order.Holders {
		if slices.Contains(chunks, chunk) && a.Task.Batch.Ledger.AddHolder(chunk, a.Prover.Name) {
			j.recordFetchFailure(a, chunk)
		}
	}
}

func (j *Judge) recordFetchFailure(a *workload.Attempt, chunk int) {
	for _, h := range a.Order.Holders[chunk] {
		j.fleet.Prover(h.Name).RecordFetchFailure(j.clock.Now, a.Prover.Name)
	}
}

// ReviewRelay ends a batch's relay if the attempt at its next leg is late, has been lost, or has failed.
func (j *Judge) ReviewRelay(b *workload.Batch) {
	leg := b.NextLeg()
	if leg == nil || !leg.Assigned() || !leg.Stalled() {
		return
	}
	for _, late := range slices.Clone(leg.Attempts) {
		j.Overtake(late)
	}
	j.work.EndRelay(b)
}

// failed takes those of an attempt's tasks that its prover could not do.
func (j *Judge) failed(a *workload.Attempt, tasks []*workload.Task, why string) {
	j.out.Emit(command.Incident{Prover: a.Prover.Name, What: command.Failed, Detail: fmt.Sprintf("%v: %s", tasks[0], why)})
	// A join that was given a false proof can only fail, so that is not its prover's fault.
	excused := true
	for _, t := range tasks {
		excused = t.Kind != shape.Run && t.Batch.Ledger.VerifyChildren(t.Index) && excused
		j.enforce(t.Batch)
	}
	if !excused {
		j.missUnlessRepeat(a)
	}
	j.retry(a, tasks, why)
}

func (j *Judge) disputed(a *workload.Attempt, chunk int) {
	if _, isLeg := a.Leg(); isLeg { // which runs no chunk itself, and so has only failed to fetch this one
		j.recordFetchFailure(a, chunk)
		return
	}
	a.Task.Postpone(j.clock.Now.Add(500 * time.Millisecond)) // for the referee to rule
	a.Task.Batch.Ledger.Contest(a.Task.Task, a.Prover.Name, chunk)
	j.enforce(a.Task.Batch)
}

// retry has some of an attempt's tasks tried again, elsewhere if possible. No number of failures fails a request, only its deadline
// does. Otherwise bad provers could fail requests at will.
func (j *Judge) retry(a *workload.Attempt, tasks []*workload.Task, why string) {
	for _, t := range tasks {
		if t.Batch.Ended {
			continue
		}
		t.Fail(a.Prover)
		if a.Job.Repeat {
			j.work.SetBack(t)
		}
		if t.Batch.Trial() {
			j.trials.Failed(t, why)
		}
	}
}

// Lost takes back the attempts of a prover that has gone.
func (j *Judge) Lost(prover *fleet.Prover) {
	attempts := j.work.Ordered(prover)
	// Of two attempts at one task, the older is the one that may yet answer.
	for _, a := range slices.Backward(attempts) {
		j.work.Abandon(a)
		for _, t := range a.Tasks {
			t.Drop(prover)
		}
	}
	if slices.ContainsFunc(attempts, func(a *workload.Attempt) bool { return !a.Job.Repeat }) {
		j.miss(prover)
	}
	// Otherwise a prover could keep a task for ever, by restarting whenever it was about to be late.
	for _, a := range attempts {
		j.retry(a, a.Tasks, "its prover died, perhaps for want of memory")
	}
}

// missUnlessRepeat spares a prover that has not done what others could not do either.
func (j *Judge) missUnlessRepeat(a *workload.Attempt) {
	if !a.Job.Repeat {
		j.miss(a.Prover)
	}
}

// Overtake says that a late attempt is about to be given up. Its prover has missed it only if the attempt stalled, or was much slower than usual.
func (j *Judge) Overtake(a *workload.Attempt) {
	if a.Order.Resume {
		j.work.ForgetKept(a.Prover)
	}
	service, expected := a.Job.Service(j.clock.Now), j.work.Expected(a)
	if service > expected {
		j.meter.Overtaken(a.Task.Batch.Version.Costs, a.Timing(j.clock.Now))
	}
	if a.Job.Stalled || service > 2*expected+capacity.LateSlack {
		j.missUnlessRepeat(a)
	}
}
