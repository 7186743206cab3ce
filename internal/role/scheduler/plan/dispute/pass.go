package dispute

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A Pass is a batch's forward pass: an answer for each chunk. It carries no
// proof. If it is false the slices will not match, and it is replaced.
//
// A false one costs the whole batch, so it is run twice if its prover is new or anyone has lately lied.
type Pass struct{ Chunks []*Answer }

type chunk struct {
	entry
	// holders have all given the answer in use, and rivals have not.
	holders []string
	rivals  []witness
	// confirmed says that two provers agree, or that the scheduler has run the chunk itself.
	confirmed            bool
	refereeing, refereed bool
	// byRelay says that the answer in use came from the legs.
	byRelay bool
}

func runOf(chunk int) shape.Task { return shape.Task{Kind: shape.Run, Index: chunk} }

// Pass is what the nodes are proved from. It is nil until every chunk has been run.
func (l *Ledger) Pass() *Pass { return l.pass }

// Unconfirmed reports whether a chunk's answer comes from one prover only, and has not been sent to the referee.
func (l *Ledger) Unconfirmed(chunk int) bool {
	c := &l.chunks[chunk]
	return c.answer != nil && !c.confirmed && !c.refereeing
}

// Holders lists the provers that have had a chunk's boundaries, the earliest first.
func (l *Ledger) Holders(chunk int) []string { return l.chunks[chunk].holders }

// AddHolder records that a prover says it has run a chunk again, and reports whether that is news.
func (l *Ledger) AddHolder(chunk int, prover string) bool {
	c := &l.chunks[chunk]
	if slices.Contains(c.holders, prover) {
		return false
	}
	c.holders = append(c.holders, prover)
	return true
}

// Ran takes a prover's answer for a chunk, be it the first or a check.
func (l *Ledger) Ran(chunk int, prover string, answer *Answer) {
	switch c := &l.chunks[chunk]; {
	case c.answer == nil:
		c.answer, c.author, c.holders = answer, prover, []string{prover}
		l.renewPass()
		if _, contradicted := l.firstContradicted(chunk, answer); contradicted { // by a leg of a relay that has ended
			l.Refer(chunk)
		}
	case answer.equal(c.answer):
		c.holders, c.confirmed = append(c.holders, prover), true
		l.callArbiter()
	default:
		c.rivals = append(c.rivals, witness{prover, answer})
		l.Refer(chunk)
	}
}

func (l *Ledger) renewPass() {
	pass := &Pass{}
	for i := range l.chunks {
		if l.chunks[i].answer == nil {
			return
		}
		pass.Chunks = append(pass.Chunks, l.chunks[i].answer)
	}
	l.pass = pass
}

// Refer settles a chunk by having the scheduler run it. A third prover's vote would spare the
// scheduler a core-second, but needs three provers, two of whom might be in league.
func (l *Ledger) Refer(chunk int) {
	if c := &l.chunks[chunk]; !c.refereeing && !c.refereed {
		c.refereeing = true
		l.rule(Cancel, runOf(chunk))
		l.rule(Referee, runOf(chunk))
	}
}

// Contest says that a slice's prover ran a chunk itself, and got other boundaries than the pass names.
func (l *Ledger) Contest(slice shape.Task, prover string, chunk int) {
	l.Exclude(slice, prover)
	c := &l.chunks[chunk]
	if c.refereed {
		l.blame(BlameProof, slice, prover, "it disputes a true forward pass")
		return
	}
	if !slices.Contains(c.rivals, witness{prover, nil}) {
		c.rivals = append(c.rivals, witness{prover, nil})
	}
	l.Refer(chunk)
}

// Refereed gives a chunk's true answer, and reports whether the one in use was false.
// Every proof names the batch root, which depends on the outputs, so all must then be made again.
func (l *Ledger) Refereed(chunk int, truth *Answer) (restarted bool) {
	c := &l.chunks[chunk]
	wasTrue := c.answer.equal(truth)
	if liar, found := l.firstContradicted(chunk, truth); found && !c.refereed {
		l.blame(BlameRun, runOf(chunk), liar, "its leg of the forward pass is false")
	}
	if !wasTrue {
		// The other holders may only have said that they ran it again.
		if !c.byRelay {
			l.blame(BlameRun, runOf(chunk), c.author, "its forward pass is false")
		}
		c.holders, c.byRelay = nil, false
	}
	for _, r := range c.rivals {
		if r.answer == nil && wasTrue || r.answer != nil && !r.answer.equal(truth) {
			l.blame(BlameRun, runOf(chunk), r.prover, "its forward pass is false")
		} else {
			c.holders = append(c.holders, r.prover)
		}
	}
	c.rivals, c.refereeing, c.refereed, c.confirmed = nil, false, true, true
	if wasTrue {
		l.callArbiter()
		return false
	}
	c.answer = truth
	l.renewPass()
	clear(l.discarded)
	clear(l.nodes)
	l.mismatched = nil
	for i := range l.nodes {
		l.rule(Cancel, l.cut.Task(i))
	}
	return true
}
