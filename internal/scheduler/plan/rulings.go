package plan

import (
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// wariness is how long every forward pass is checked after any lie.
const wariness = 10 * time.Minute

// enforce carries out the rulings of a batch's ledger.
func (p *Planner) enforce(b *batch) {
	for _, r := range b.ledger.Rulings() {
		t, prover := b.task(r.Task), p.fleet.Prover(r.Prover)
		switch r.Action {
		case dispute.Cancel:
			p.cancelAll(t)
		case dispute.Referee:
			p.emit(Referee{b.Batch, t.Index})
		case dispute.Verify:
			p.emit(Check{b.Batch, b.ledger.Pass(), t.Index, t.answer()})
		case dispute.BlameProof:
			p.blame(prover, fleet.BadProof, t, r.Why)
		case dispute.BlameSlice:
			p.waryUntil = p.now.Add(wariness)
			p.blame(prover, fleet.BadSlice, t, r.Why)
		case dispute.BlameRun:
			prover.Proven, p.waryUntil = false, p.now.Add(wariness)
			p.blame(prover, fleet.BadRun, t, r.Why)
		}
	}
}

// blame is for what a prover has certainly done wrong.
func (p *Planner) blame(prover *fleet.Prover, penalty fleet.Penalty, t *task, why string) {
	p.emit(Incident{prover.Name, Cheated, fmt.Sprintf("%v: %s", t, why)})
	for _, b := range p.batches {
		b.ledger.Distrust(prover.Name)
		p.enforce(b)
	}
	if ban := prover.Penalize(p.now, penalty); ban > 0 {
		for _, a := range p.ordered(prover) {
			p.abandon(a)
		}
		p.emit(Incident{prover.Name, Banned, fmt.Sprint("for ", ban)})
		p.refresh()
	}
}

// miss is for a task that a prover did not deliver, which may be no fault of its own.
func (p *Planner) miss(prover *fleet.Prover) {
	if rest := prover.Miss(p.now); rest > 0 {
		p.emit(Incident{prover.Name, Rested, fmt.Sprint("for ", rest)})
		p.refresh()
		for _, a := range p.ordered(prover) {
			if v := a.task.batch.version; !v.suspended {
				p.abandon(a)
			}
		}
	}
}

// wantsCheck reports whether a second prover should run a chunk. The slices don't wait for it. A false pass that
// is found only by its slices costs the whole batch, and a check costs a few percent. So a chunk is checked
// whenever there is any reason to suspect it.
func (p *Planner) wantsCheck(run *task) bool {
	l := run.batch.ledger
	_, author := l.Answer(run.Task)
	return l.Unconfirmed(run.Index) && (l.Disputed() || p.now.Before(p.waryUntil) || !p.fleet.Prover(author).Proven)
}

// referUncheckable sends the referee each disputed chunk that no prover can check.
func (p *Planner) referUncheckable(b *batch) {
	if !b.ledger.Disputed() {
		return
	}
	for _, t := range b.runs {
		suits := func(prover *fleet.Prover) bool { return t.suits(p.now, prover) }
		if p.wantsCheck(t) && len(t.attempts) == 0 && !slices.ContainsFunc(b.version.eligible, suits) {
			b.ledger.Refer(t.Index)
		}
	}
	p.enforce(b)
}

// Refereed answers the command Referee with the chunk's true answer.
func (p *Planner) Refereed(now time.Time, c Referee, truth *dispute.Answer) {
	p.now = now
	b := p.inFlight(c.Batch)
	if b == nil {
		return
	}
	restarted := b.ledger.Refereed(c.Chunk, truth)
	p.enforce(b)
	if restarted {
		for _, t := range b.nodes {
			t.tries = tries{}
		}
	}
	p.dispatch()
}

// Checked answers the command Check. The proof has verified if why is empty.
func (p *Planner) Checked(now time.Time, c Check, why string) {
	p.now = now
	if b := p.inFlight(c.Batch); b != nil {
		b.ledger.Verified(c.Node, c.Answer, why)
		p.enforce(b)
		p.dispatch()
	}
}
