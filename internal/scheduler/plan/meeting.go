package plan

import (
	"fmt"
	"maps"
	"slices"
)

// A slice's proof is valid for whatever activations its prover fed it, so it is
// provisional until its ends meet its neighbours'. But which of two proofs is
// wrong needs no vote. The ends' commitment to the inputs is true, being bound to
// the batch root, and a valid proof that reads true commitments writes true ones.
// So truth flows down the slices, and a proof that it has reached is settled.

// leafState is what has gone wrong with a slice or the ends under the current pass.
type leafState struct {
	// doubts are the proofs that were thrown away, whose provers are yet to be judged.
	doubts  []rival
	redoing int
}

// maxRedoing is how often a leaf may fail to meet before the scheduler stops
// believing two provers who agree on the forward pass.
const maxRedoing = 3

// meet reports whether two proofs agree on every tensor that both link.
func meet(a, b *Answer) bool {
	for tensor, x := range a.Links {
		if y, ok := b.Links[tensor]; ok && x != y {
			return false
		}
	}
	return true
}

// childrenMeet reports whether there are proofs for a node to join.
func (b *batch) childrenMeet(t *task) bool {
	children := b.version.layout.Nodes[t.index].Children
	if slices.ContainsFunc(children, func(c int) bool { return b.nodes[c].answer == nil }) {
		return false
	}
	for i, c := range children {
		for _, other := range children[:i] {
			if !meet(b.nodes[c].answer, b.nodes[other].answer) {
				return false
			}
		}
	}
	return true
}

// joins reports whether an answer could have come from a task's children, if it has any.
func (b *batch) joins(t *task, answer *Answer) bool {
	return t.kind == Run || !slices.ContainsFunc(b.version.layout.Nodes[t.index].Children, func(c int) bool {
		return !meet(answer, b.nodes[c].answer)
	})
}

// sources calls f with each leaf that writes a tensor which t reads, and says
// whether both are proved and agree on it. It reports whether f always said true.
func (b *batch) sources(t *task, f func(writer *task, agree bool) bool) bool {
	l := b.version.layout
	for _, tensor := range l.Nodes[t.index].Links {
		if w := b.nodes[l.writer[tensor]]; w != t && !f(w, w.answer != nil && w.answer.Links[tensor] == t.answer.Links[tensor]) {
			return false
		}
	}
	return true
}

// settled returns the leaves whose written tensors are known to be true.
func (b *batch) settled() map[*task]bool {
	known := map[*task]bool{}
	var visit func(t *task) bool
	visit = func(t *task) bool {
		if _, seen := known[t]; !seen {
			known[t] = false
			known[t] = t.answer != nil && (t.kind == Ends || b.sources(t, func(w *task, agree bool) bool { return agree && visit(w) }))
		}
		return known[t]
	}
	for _, t := range b.nodes {
		if t.kind == Slice || t.kind == Ends {
			visit(t)
		}
	}
	return known
}

// review throws away each leaf that contradicts a settled one. So as not to wait
// for truth to get that far, it also throws away, once, a leaf that contradicts
// one which agrees with its own sources.
func (m *Machine) review(b *batch) {
	settled := b.settled()
	var wrong []*task
	for _, t := range b.nodes {
		if t.kind != Slice && t.kind != Ends || t.answer == nil {
			continue
		}
		if !b.sources(t, func(w *task, agree bool) bool {
			if agree || w.answer == nil {
				return true
			}
			return !settled[w] && (t.redoing > 0 || !b.sources(w, func(_ *task, agree bool) bool { return agree }))
		}) {
			wrong = append(wrong, t)
		}
	}
	for _, t := range wrong {
		// The fault is its prover's, or that of whoever ran the forward pass.
		b.disputed = true
		b.doubted[t.author]++
		t.shun(t.author)
		t.doubts = append(t.doubts, rival{t.author, &Answer{Links: t.answer.Links}})
		if t.redoing++; t.redoing >= maxRedoing {
			for _, run := range b.runs {
				m.refer(run)
			}
		}
		for i := t.index; i >= 0; i = b.version.layout.parent[i] {
			m.cancelAll(b.nodes[i])
			b.nodes[i].answer, b.nodes[i].author = nil, nil
		}
	}
	m.judgeDoubts(b, false)
}

// judgeDoubts blames a prover for a proof that was thrown away only when it is
// clear that it was given the true activations: the forward pass has been checked,
// or has ended in a root proof, and the same task has been settled with other links.
func (m *Machine) judgeDoubts(b *batch, proved bool) {
	if !b.disputed || !proved && slices.ContainsFunc(b.runs, func(t *task) bool { return !t.checked }) {
		return
	}
	settled := b.settled()
	for _, t := range b.nodes {
		if !settled[t] {
			continue
		}
		for _, d := range t.doubts {
			if !maps.Equal(d.answer.Links, t.answer.Links) {
				m.waryUntil = m.now.Add(wariness)
				m.blame(d.prover, badSlice, fmt.Sprintf("%v: it proved other activations than it was given", t))
			}
		}
		t.doubts = nil
	}
}
