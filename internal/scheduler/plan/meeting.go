package plan

import (
	"fmt"
	"slices"
)

// A slice's proof is valid for whatever activations its prover fed it, so it is
// provisional until its ends meet its neighbours'. The ends' inputs are true, being
// bound to the batch root, and a valid proof that reads true tensors writes true
// ones. So truth flows down the slices, and a proof that it has reached is settled.
//
// But a true tensor has many commitments that verify: a codeword with a few wrong
// symbols passes for the right one. Honest provers all make the same one, and can't
// meet any other. So a settled proof may have to be redone too, and nobody is blamed
// on the word of one prover.

// leafState is what has gone wrong with a slice or the ends under the current pass.
type leafState struct {
	// doubts are the proofs that were thrown away, whose provers have not been blamed.
	doubts []rival
	// It has been thrown away so often for what it read, and for what it wrote.
	redoing, recalled int
	// checking is the last unchecked answer that the driver was told to verify.
	checking *Answer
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
	if slices.ContainsFunc(children, func(c int) bool { return b.nodes[c].answer == nil || b.nodes[c].beingChecked() }) {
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
func (b *batch) sources(t *task, f func(writer *task, tensor int, agree bool) bool) bool {
	l := b.version.layout
	for _, tensor := range l.Nodes[t.index].Links {
		if w := b.nodes[l.writer[tensor]]; w != t && !f(w, tensor, w.answer != nil && w.answer.Links[tensor] == t.answer.Links[tensor]) {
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
			known[t] = t.answer != nil && (t.kind == Ends || b.sources(t, func(w *task, _ int, agree bool) bool { return agree && visit(w) }))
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

// seconded reports whether two provers have made the commitment that t has to a tensor.
func (b *batch) seconded(t *task, tensor int) bool {
	seconds := func(r rival) bool {
		if r.answer == nil || r.answer.Unchecked || r.prover == t.author {
			return false
		}
		commitment, linked := r.answer.Links[tensor]
		return linked && commitment == t.answer.Links[tensor]
	}
	return slices.ContainsFunc(b.nodes, func(leaf *task) bool {
		return (leaf.kind == Slice || leaf.kind == Ends) &&
			(seconds(rival{leaf.author, leaf.answer}) || slices.ContainsFunc(leaf.doubts, seconds))
	})
}

// review throws away each leaf that contradicts a settled one. So as not to wait
// for truth to get that far, it also throws away, once, a leaf that contradicts
// one which agrees with its own sources. If redoing the reader doesn't help, the
// writer takes its turn, unless it is seconded.
func (m *Machine) review(b *batch) {
	settled := b.settled()
	var readers []*task
	var suspects []*prover
	for _, t := range b.nodes {
		if t.kind != Slice && t.kind != Ends || t.answer == nil {
			continue
		}
		b.sources(t, func(w *task, tensor int, agree bool) bool {
			switch {
			case agree || w.answer == nil:
				return true
			case settled[w] && t.redoing > w.recalled && !b.seconded(w, tensor):
				suspects = append(suspects, w.author)
			case settled[w] || t.redoing == 0 && b.sources(w, func(_ *task, _ int, agree bool) bool { return agree }):
				t.shun(w.author) // who could meet its own commitment, and spoil the next
				readers = append(readers, t)
			default:
				return true
			}
			return false
		})
	}
	for _, t := range readers {
		m.discard(t)
		if t.redoing++; t.redoing >= maxRedoing {
			for _, run := range b.runs {
				m.refer(run)
			}
		}
	}
	// All of a suspect's at once, or a run of them would unravel one at a time.
	for _, w := range b.nodes {
		if (w.kind == Slice || w.kind == Ends) && slices.Contains(suspects, w.author) &&
			slices.ContainsFunc(b.version.layout.Nodes[w.index].Links, func(tensor int) bool {
				return b.version.layout.writer[tensor] == w.index && !b.seconded(w, tensor)
			}) {
			m.discard(w)
			w.recalled++
		}
	}
	m.judgeDoubts(b, false)
}

// discard throws away a leaf's proof, and those that were joined from it. The fault
// is its prover's, its neighbour's, or that of whoever ran the forward pass.
func (m *Machine) discard(t *task) {
	b := t.batch
	b.disputed = true
	b.doubted[t.author]++
	t.shun(t.author)
	t.doubts = append(t.doubts, rival{t.author, &Answer{Links: t.answer.Links}})
	m.unprove(t)
}

// unprove forgets a node's proof, and those that were joined from it.
func (m *Machine) unprove(t *task) {
	b := t.batch
	for i := t.index; i >= 0; i = b.version.layout.parent[i] {
		m.cancelAll(b.nodes[i])
		b.nodes[i].answer, b.nodes[i].author = nil, nil
	}
}

// judgeDoubts blames a prover for a proof that was thrown away only when it is
// clear that it was given the true activations: the forward pass has been checked,
// or has ended in a root proof, and the same task has been settled with another
// commitment, which is seconded.
func (m *Machine) judgeDoubts(b *batch, proved bool) {
	if !b.disputed || !proved && slices.ContainsFunc(b.runs, func(t *task) bool { return !t.checked }) {
		return
	}
	settled := b.settled()
	for _, t := range b.nodes {
		for i := len(t.doubts) - 1; i >= 0 && settled[t]; i-- {
			d := t.doubts[i]
			if slices.ContainsFunc(b.version.layout.Nodes[t.index].Links, func(tensor int) bool {
				return d.answer.Links[tensor] != t.answer.Links[tensor] && b.seconded(t, tensor)
			}) {
				t.doubts, m.waryUntil = slices.Delete(t.doubts, i, i+1), m.now.Add(wariness)
				m.blame(d.prover, badSlice, fmt.Sprintf("%v: it proved other activations than it was given", t))
			}
		}
	}
}
