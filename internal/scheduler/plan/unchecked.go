package plan

import (
	"fmt"
	"slices"
	"time"
)

// Verifying the slices' proofs would be half of all that the scheduler does, and their
// joins verify them again. So a slice of a prover with a good record is passed on
// unchecked, and is verified here only if its join fails or the batch's leaves don't all
// meet. Until then nobody else's proof is thrown away, and nobody is blamed, on its word.

const (
	// A prover has a good record after so many verified slices. Being caught sets it back.
	goodRecord = 4
	badRecord  = -1000
	// A slice that comes in less than this part of the usual time is verified whoever
	// sent it. Junk takes no time, and would be measured as if it were work.
	hasty = 0.25
)

// Trusts reports whether the driver may give an attempt's answer as Unchecked.
func (m *Machine) Trusts(a *Attempt) bool {
	return a.Kind == Slice && !a.Batch.Trial() && !a.task.batch.disputed && a.prover.record >= goodRecord &&
		a.delivered.Sub(a.started).Seconds() >= hasty*a.task.cost.CoreSeconds*a.task.pace().service
}

// distrust has all of a prover's slices verified for which no join has vouched.
func (m *Machine) distrust(p *prover) {
	p.record = badRecord
	for _, b := range m.batches {
		for _, t := range b.nodes {
			if t.author == p && !t.joined() {
				m.check(t)
			}
		}
	}
}

func (t *task) joined() bool {
	parent := t.batch.version.layout.parent[t.index]
	return parent >= 0 && t.batch.nodes[parent].answer != nil
}

func (t *task) isLeaf() bool    { return t.kind == Slice || t.kind == Ends }
func (t *task) unchecked() bool { return t.answer != nil && t.answer.Unchecked }

// check has those of some tasks' answers verified that have not been, and reports
// whether there are any.
func (m *Machine) check(tasks ...*task) (pending bool) {
	for _, t := range tasks {
		if t.unchecked() && t.checking != t.answer {
			t.checking = t.answer
			m.emit(Check{t.batch.Batch, t.batch.pass, t.index, t.answer})
		}
		pending = pending || t.unchecked()
	}
	return pending
}

func (t *task) beingChecked() bool { return t.unchecked() && t.checking == t.answer }

func (b *batch) children(t *task) (children []*task) {
	if t.kind != Run {
		for _, i := range b.version.layout.Nodes[t.index].Children {
			children = append(children, b.nodes[i])
		}
	}
	return children
}

// leavesMeet reports whether the leaves that are proved all agree.
func (b *batch) leavesMeet() bool {
	return !slices.ContainsFunc(b.nodes, func(t *task) bool {
		return t.isLeaf() && t.answer != nil && !b.sources(t, func(w *task, _ int, agree bool) bool { return agree || w.answer == nil })
	})
}

// reviewChecked is review, but waits until all that it would go by has been verified.
func (m *Machine) reviewChecked(b *batch) {
	if (b.disputed || !b.leavesMeet()) && !m.check(b.nodes...) {
		m.review(b)
	}
}

// Checked answers a Check. The proof has verified if why is empty.
func (m *Machine) Checked(now time.Time, c Check, why string) {
	m.now = now
	i := slices.IndexFunc(m.batches, func(b *batch) bool { return b.Batch == c.Batch })
	if i < 0 || m.batches[i].nodes[c.Node].answer != c.Answer {
		return
	}
	b := m.batches[i]
	t := b.nodes[c.Node]
	if t.answer.Unchecked = false; why != "" {
		m.blame(t.author, badProof, fmt.Sprintf("%v: %s", t, why))
		t.shun(t.author)
		m.unprove(t)
	}
	m.reviewChecked(b)
	m.dispatch()
}

// shed drops the proofs that have been joined, once no leaf can be thrown away any
// more: all meet, and each has been verified here or by its join.
func (b *batch) shed() {
	if b.ended || slices.ContainsFunc(b.nodes, func(t *task) bool {
		return t.isLeaf() && (t.answer == nil || t.beingChecked() || t.unchecked() && !t.joined())
	}) || !b.leavesMeet() {
		return
	}
	for _, t := range b.nodes {
		if t.joined() {
			t.answer.Data = nil
		}
	}
}
