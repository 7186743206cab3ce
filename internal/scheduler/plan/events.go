package plan

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/shape"
)

// These are the events that bring an answer. The judge takes it, and then the dispatcher starts what it has made possible.

// Deliver says that an attempt's answer has come. Unless it returns nil, which it
// does for all but an attempt's first answer, the driver must check the answer and
// call one of Answered, Rejected, Failed and Disputed.
func (p *Planner) Deliver(now time.Time, name string, id uint64) *Attempt {
	p.now = now
	a := p.Attempt(name, id)
	if a != nil {
		p.work.release(a)
		a.delivered = now
		p.dispatcher.dispatch()
	}
	return a
}

// Trusts reports whether the driver may give an attempt's answer as Unchecked.
func (p *Planner) Trusts(a *Attempt) bool {
	return p.judge.trusts(a)
}

// Answered takes an answer that has passed its checks. The first wins.
func (p *Planner) Answered(now time.Time, a *Attempt, answer *dispute.Answer) {
	if p.conclude(now, a) {
		p.judge.answered(a, answer)
		p.dispatcher.dispatch()
	}
}

// Rejected says that an answer was malformed, or its proof did not verify for the attempt's statement.
func (p *Planner) Rejected(now time.Time, a *Attempt, why string) {
	p.judge.rejected(a, why, p.conclude(now, a))
	p.dispatcher.dispatch()
}

// Failed says that the prover gave up.
func (p *Planner) Failed(now time.Time, a *Attempt, why string) {
	if p.conclude(now, a) {
		p.judge.failed(a, why)
		p.dispatcher.dispatch()
	}
}

// Disputed says that a slice's prover ran a chunk itself, having failed to fetch
// its boundaries, and got others than the pass names.
func (p *Planner) Disputed(now time.Time, a *Attempt, chunk int) {
	if a.Kind != shape.Slice || chunk < 0 || chunk >= len(a.Batch.Chunks) {
		p.Rejected(now, a, "it disputes a chunk that it does not read")
	} else if p.conclude(now, a) {
		p.judge.disputed(a, chunk)
		p.dispatcher.dispatch()
	}
}

// Refereed answers the command Referee with the chunk's true answer.
func (p *Planner) Refereed(now time.Time, c Referee, truth *dispute.Answer) {
	p.now = now
	if b := p.work.inFlight(c.Batch); b != nil {
		p.judge.refereed(b, c.Chunk, truth)
		p.dispatcher.dispatch()
	}
}

// Checked answers the command Check. The proof has verified if why is empty.
func (p *Planner) Checked(now time.Time, c Check, why string) {
	p.now = now
	if b := p.work.inFlight(c.Batch); b != nil {
		p.judge.checked(b, c, why)
		p.dispatcher.dispatch()
	}
}

// conclude ends a delivered attempt, and reports whether it was still wanted.
func (p *Planner) conclude(now time.Time, a *Attempt) bool {
	p.now = now
	wanted := p.work.attempts[a.ID] == a
	p.work.cancel(a)
	return wanted
}
