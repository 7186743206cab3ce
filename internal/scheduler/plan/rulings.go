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
func (j *judge) enforce(b *batch) {
	for _, r := range b.ledger.Rulings() {
		t, prover := b.task(r.Task), j.fleet.Prover(r.Prover)
		switch r.Action {
		case dispute.Cancel:
			j.work.cancelAll(t)
		case dispute.Referee:
			j.emit(Referee{b.Batch, t.Index})
		case dispute.Verify:
			j.emit(Check{b.Batch, b.ledger.Pass(), t.Index, t.answer()})
		case dispute.BlameProof:
			j.blame(prover, fleet.BadProof, t, r.Why)
		case dispute.BlameSlice:
			j.waryUntil = j.now.Add(wariness)
			j.blame(prover, fleet.BadSlice, t, r.Why)
		case dispute.BlameRun:
			prover.Proven, j.waryUntil = false, j.now.Add(wariness)
			j.blame(prover, fleet.BadRun, t, r.Why)
		}
	}
}

// blame is for what a prover has certainly done wrong.
func (j *judge) blame(prover *fleet.Prover, penalty fleet.Penalty, t *task, why string) {
	j.emit(Incident{prover.Name, Cheated, fmt.Sprintf("%v: %s", t, why)})
	for _, b := range j.work.batches {
		b.ledger.Distrust(prover.Name)
		j.enforce(b)
	}
	if ban := prover.Penalize(j.now, penalty); ban > 0 {
		for _, a := range j.work.ordered(prover) {
			j.work.abandon(a)
		}
		j.emit(Incident{prover.Name, Banned, fmt.Sprint("for ", ban)})
		j.work.refresh()
	}
}

// miss is for a task that a prover did not deliver, which may be no fault of its own.
func (j *judge) miss(prover *fleet.Prover) {
	if rest := prover.Miss(j.now); rest > 0 {
		j.emit(Incident{prover.Name, Rested, fmt.Sprint("for ", rest)})
		j.work.refresh()
		for _, a := range j.work.ordered(prover) {
			if v := a.task.batch.version; !v.suspended {
				j.work.abandon(a)
			}
		}
	}
}

// wantsCheck reports whether a second prover should run a chunk. The slices don't wait for it. A false pass that
// is found only by its slices costs the whole batch, and a check costs a few percent. So a chunk is checked
// whenever there is any reason to suspect it.
func (j *judge) wantsCheck(run *task) bool {
	l := run.batch.ledger
	_, author := l.Answer(run.Task)
	return l.Unconfirmed(run.Index) && (l.Disputed() || j.now.Before(j.waryUntil) || !j.fleet.Prover(author).Proven)
}

// referUncheckable sends the referee each disputed chunk that no prover can check.
func (j *judge) referUncheckable(b *batch) {
	if !b.ledger.Disputed() {
		return
	}
	for _, t := range b.runs {
		suits := func(prover *fleet.Prover) bool { return t.suits(j.now, prover) }
		if j.wantsCheck(t) && len(t.attempts) == 0 && !slices.ContainsFunc(b.version.eligible, suits) {
			b.ledger.Refer(t.Index)
		}
	}
	j.enforce(b)
}

func (j *judge) refereed(b *batch, chunk int, truth *dispute.Answer) {
	restarted := b.ledger.Refereed(chunk, truth)
	j.enforce(b)
	if restarted {
		for _, t := range b.nodes {
			t.tries = tries{}
		}
	}
}

func (j *judge) checked(b *batch, c Check, why string) {
	b.ledger.Verified(c.Node, c.Answer, why)
	j.enforce(b)
}
