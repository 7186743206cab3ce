package dispute

import (
	"iter"
	"slices"
)

// A slice's proof is valid for whatever activations its prover fed it, so it is provisional until its links match
// its neighbours'. The ends' inputs are true, being bound to the batch root, and a valid proof that reads true
// tensors writes true ones. So by induction, a proof whose links match all the way back to the inputs is right.
// Such a proof is called settled.
//
// But a true tensor has many commitments that verify: a codeword with a few wrong symbols passes for the right
// one. Honest provers all make the same one, and can't match any other. So a settled proof may have to be redone
// too, and no number of provers' answers is enough to blame another.

type node struct {
	entry
	// discarded are the leaf's proofs that were thrown away, whose provers have not been blamed.
	discarded []witness
	// It has been thrown away so often for what it read, and for what it wrote.
	asReader, asWriter int
	// verifying is the last unchecked answer that the scheduler was told to verify.
	verifying *Answer
}

// maxAsReader is how often a leaf may fail to match before the scheduler stops
// believing two provers who agree on the commitment that it reads.
const maxAsReader = 3

// linksMatch reports whether two proofs agree on every tensor that both link.
func linksMatch(a, b *Answer) bool {
	for tensor, x := range a.Links {
		if y, ok := b.Links[tensor]; ok && x != y {
			return false
		}
	}
	return true
}

// Provable reports whether a node lacks a proof, and has all that it is proved from.
func (l *Ledger) Provable(i int) bool {
	children := l.cut.Nodes[i].Children
	pending := func(c int) bool { return l.nodes[c].answer == nil || l.nodes[c].beingVerified() }
	if l.pass == nil || l.nodes[i].answer != nil || slices.ContainsFunc(children, pending) {
		return false
	}
	for j, c := range children {
		for _, other := range children[:j] {
			if !linksMatch(l.nodes[c].answer, l.nodes[other].answer) {
				return false
			}
		}
	}
	return true
}

// FitsChildren reports whether an answer could have come from a node's children, if it has any.
func (l *Ledger) FitsChildren(i int, answer *Answer) bool {
	return !slices.ContainsFunc(l.cut.Nodes[i].Children, func(c int) bool { return !linksMatch(answer, l.nodes[c].answer) })
}

// Proved takes a node's proof. An Unchecked one is verified after all unless its prover is trusted.
func (l *Ledger) Proved(i int, prover string, answer *Answer, trusted bool) {
	l.nodes[i].answer, l.nodes[i].author = answer, prover
	if l.cut.Nodes[i].Kind.IsLeaf() {
		if !trusted {
			l.verify(i)
		}
		l.reviewOnceVerified()
	}
	l.dropJoined()
}

// leaves lists the slices and the ends.
func (l *Ledger) leaves() iter.Seq2[int, *node] {
	return func(yield func(int, *node) bool) {
		for i, n := range l.cut.Nodes {
			if n.Kind.IsLeaf() && !yield(i, &l.nodes[i]) {
				return
			}
		}
	}
}

// A source is a leaf that writes a tensor which another reads.
type source struct {
	writer, tensor int
	// proved says that the writer has a proof, and agrees that it has the reader's commitment.
	proved, agrees bool
}

// sources lists the sources of a leaf that has a proof.
func (l *Ledger) sources(reader int) iter.Seq[source] {
	return func(yield func(source) bool) {
		for _, tensor := range l.cut.Nodes[reader].Links {
			s := source{writer: l.cut.Writer[tensor], tensor: tensor}
			if written := l.nodes[s.writer].answer; written != nil {
				s.proved, s.agrees = true, written.Links[tensor] == l.nodes[reader].answer.Links[tensor]
			}
			if s.writer != reader && !yield(s) {
				return
			}
		}
	}
}

func (l *Ledger) allSources(reader int, holds func(source) bool) bool {
	for s := range l.sources(reader) {
		if !holds(s) {
			return false
		}
	}
	return true
}

// leavesMatch reports whether the leaves that are proved all agree.
func (l *Ledger) leavesMatch() bool {
	for i, n := range l.leaves() {
		if n.answer != nil && !l.allSources(i, func(s source) bool { return s.agrees || !s.proved }) {
			return false
		}
	}
	return true
}
