package dispute

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// settled says, by node, which leaves' written tensors are known to be true.
func (l *Ledger) settled() []bool {
	seen, known := make([]bool, len(l.nodes)), make([]bool, len(l.nodes))
	var visit func(i int) bool
	visit = func(i int) bool {
		if !seen[i] && l.nodes[i].answer != nil {
			seen[i] = true
			known[i] = l.cut.Nodes[i].Kind == shape.Ends || l.allSources(i, func(s source) bool { return s.agrees && visit(s.writer) })
		}
		return known[i]
	}
	for i := range l.leaves() {
		visit(i)
	}
	return known
}

// corroborated reports whether a second prover has made the commitment that a leaf has to a tensor, and neither has
// been caught. That only decides which leaf is redone first, since the two may be in league.
func (l *Ledger) corroborated(leaf, tensor int) bool {
	own := &l.nodes[leaf]
	if truth, known := l.truth[tensor]; known {
		return own.answer.Links[tensor] == truth
	}
	if slices.Contains(l.caught, own.author) {
		return false
	}
	agrees := func(w witness) bool {
		if w.answer == nil || w.answer.Unchecked || w.prover == own.author || slices.Contains(l.caught, w.prover) {
			return false
		}
		commitment, linked := w.answer.Links[tensor]
		return linked && commitment == own.answer.Links[tensor]
	}
	for _, n := range l.leaves() {
		if agrees(witness{n.author, n.answer}) || slices.ContainsFunc(n.discarded, agrees) {
			return true
		}
	}
	return false
}

// review throws away each leaf that contradicts a settled one. To save time, it also throws away, once, a leaf
// that contradicts one which is not settled yet but agrees with its own sources. If redoing the leaf that reads
// the tensor doesn't help, the leaf that wrote it is redone. If that is corroborated, the reader is tried more often first.
func (l *Ledger) review() {
	l.convict()
	settled := l.settled()
	var readers, writers []int
	var suspects []string
	for i, n := range l.leaves() {
		if n.answer == nil {
			continue
		}
		for s := range l.sources(i) {
			if s.agrees || !s.proved {
				continue
			}
			w := &l.nodes[s.writer]
			if settled[s.writer] && n.asReader > w.asWriter && (n.asReader >= maxAsReader*(1+w.asWriter) || !l.corroborated(s.writer, s.tensor)) {
				l.mismatch(s.tensor)
				suspects, writers = append(suspects, w.author), append(writers, s.writer)
				break
			}
			if settled[s.writer] || n.asReader == 0 && l.allSources(s.writer, func(s source) bool { return s.agrees }) {
				l.mismatch(s.tensor)
				l.Exclude(l.cut.Task(i), w.author) // who could match its own commitment, and spoil the next
				readers = append(readers, i)
				break
			}
		}
	}
	for _, i := range readers {
		l.discard(i)
		l.nodes[i].asReader++
	}
	// All of a suspect's leaves go at once, or a run of them would unravel one at a time.
	for i, n := range l.leaves() {
		doubtful := func(tensor int) bool { return l.cut.Writer[tensor] == i && !l.corroborated(i, tensor) }
		if n.answer != nil && (slices.Contains(writers, i) || slices.Contains(suspects, n.author) && slices.ContainsFunc(l.cut.Nodes[i].Links, doubtful)) {
			l.discard(i)
			n.asWriter++
		}
	}
	l.callArbiter()
}

// discard throws away a leaf's proof. The fault is its prover's, its neighbour's, or that of
// whoever ran the forward pass.
func (l *Ledger) discard(leaf int) {
	n := &l.nodes[leaf]
	l.disputed = true
	l.discarded[n.author]++
	n.discarded = append(n.discarded, witness{n.author, &Answer{Links: n.answer.Links}})
	l.unprove(leaf)
}

// unprove forgets a leaf's proof and those that were joined from it, and prefers another prover for it.
func (l *Ledger) unprove(leaf int) {
	l.Exclude(l.cut.Task(leaf), l.nodes[leaf].author)
	for i := leaf; i >= 0; i = l.cut.Parent[i] {
		l.rule(Cancel, l.cut.Task(i))
		l.nodes[i].answer, l.nodes[i].author = nil, ""
	}
}
