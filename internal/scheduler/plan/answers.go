package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// A slice that comes in less than minPlausibleTimeRatio of the usual time is verified whoever
// sent it. Junk takes no time, and would be measured as if it were work.
const minPlausibleTimeRatio = 0.25

// Deliver says that an attempt's answer has come. Unless it returns nil, which it
// does for all but an attempt's first answer, the driver must check the answer and
// call one of Answered, Rejected, Failed and Disputed.
func (p *Planner) Deliver(now time.Time, name string, id uint64) *Attempt {
	p.now = now
	a := p.Attempt(name, id)
	if a != nil {
		p.release(a)
		a.delivered = now
		p.dispatch()
	}
	return a
}

// Trusts reports whether the driver may give an attempt's answer as Unchecked.
func (p *Planner) Trusts(a *Attempt) bool {
	return a.Kind == shape.Slice && !a.Batch.Trial() && !a.task.batch.ledger.Disputed() && a.prover.Trusted() &&
		a.delivered.Sub(a.started).Seconds() >= minPlausibleTimeRatio*p.expected(a)
}

// conclude ends a delivered attempt, and reports whether it was still wanted.
func (p *Planner) conclude(now time.Time, a *Attempt) bool {
	p.now = now
	wanted := p.attempts[a.ID] == a
	p.cancel(a)
	return wanted
}

// Answered takes an answer that has passed its checks. The first wins.
func (p *Planner) Answered(now time.Time, a *Attempt, answer *dispute.Answer) {
	if !p.conclude(now, a) {
		return
	}
	defer p.dispatch()
	t, b := a.task, a.task.batch
	if t.Kind != shape.Run && !b.ledger.FitsChildren(t.Index, answer) {
		const why = "it joined other proofs than it was given"
		p.blame(a.prover, fleet.BadSlice, t, why)
		p.setBack(a, why)
		return
	}
	p.measure(a)
	a.prover.Commend()
	p.cancelAll(t)
	t.keepers = nil
	if t.Kind == shape.Slice {
		p.noteRecomputed(a, answer.Recomputed)
		if !answer.Unchecked {
			a.prover.NoteVerified()
		}
	}
	if t.Kind == shape.Run {
		b.ledger.Ran(t.Index, a.prover.Name, answer)
	} else {
		// The prover may have been caught elsewhere while this answer was being read.
		b.ledger.Proved(t.Index, a.prover.Name, answer, a.prover.Trusted())
	}
	p.enforce(b)
	if t.Kind == shape.Root {
		p.proved(b, answer)
	}
}

// measure learns from a task's first good answer, and from the attempts that it overtook.
func (p *Planner) measure(a *Attempt) {
	costs := &a.task.batch.version.costs
	for _, loser := range slices.Clone(a.task.attempts) {
		if loser.job.Late && loser.delivered.IsZero() && loser.started.Before(a.started) {
			p.overtake(loser)
		}
	}
	if a.atypical {
		return
	}
	if a.Kind != shape.Run {
		p.meter.Relayed(p.age(a.delivered))
	}
	p.meter.Finished(costs, a.timing(a.delivered))
	a.task.batch.version.rates = costs.Rates()
}

// noteRecomputed makes a prover a holder of the chunks that it had to run itself.
func (p *Planner) noteRecomputed(a *Attempt, chunks []int) {
	for chunk, holders := range a.Holders {
		if slices.Contains(chunks, chunk) && a.task.batch.ledger.AddHolder(chunk, a.prover.Name) {
			for _, h := range holders {
				p.fleet.Prover(h.Name).Complain(p.now, a.prover.Name)
			}
		}
	}
}

// Rejected says that an answer was malformed, or its proof did not verify for the attempt's statement.
func (p *Planner) Rejected(now time.Time, a *Attempt, why string) {
	wanted := p.conclude(now, a)
	p.blame(a.prover, fleet.BadProof, a.task, why)
	if wanted {
		p.setBack(a, why)
	}
	p.dispatch()
}

// Failed says that the prover gave up.
func (p *Planner) Failed(now time.Time, a *Attempt, why string) {
	if !p.conclude(now, a) {
		return
	}
	b := a.task.batch
	p.emit(Incident{a.prover.Name, Failed, fmt.Sprintf("%v: %s", a.task, why)})
	// A join that was given a false proof can only fail, so that is not its prover's fault.
	if a.Kind == shape.Run || !b.ledger.VerifyChildren(a.Index) {
		p.miss(a.prover)
	}
	p.enforce(b)
	p.setBack(a, why)
	p.dispatch()
}

// Disputed says that a slice's prover ran a chunk itself, having failed to fetch
// its boundaries, and got others than the pass names.
func (p *Planner) Disputed(now time.Time, a *Attempt, chunk int) {
	if a.Kind != shape.Slice || chunk < 0 || chunk >= len(a.Batch.Chunks) {
		p.Rejected(now, a, "it disputes a chunk that it does not read")
		return
	}
	if !p.conclude(now, a) {
		return
	}
	a.task.retry = now.Add(500 * time.Millisecond) // for the referee to rule
	a.task.batch.ledger.Contest(a.Task, a.prover.Name, chunk)
	p.enforce(a.task.batch)
	p.dispatch()
}

// setBack has a task tried again, elsewhere if possible. No number of failures fails a request, only its deadline
// does. Otherwise bad provers could fail requests at will.
func (p *Planner) setBack(a *Attempt, why string) {
	t := a.task
	t.batch.ledger.Exclude(t.Task, a.prover.Name)
	t.failures++
	if t.failures >= 3 {
		t.retry = p.now.Add(min(time.Duration(t.failures)*50*time.Millisecond, 2*time.Second))
	}
	if t.batch.Trial() && p.hopeless(t) {
		p.endTrial(t.batch.version, fmt.Sprintf("%v: %s", t, why))
	}
}
