package dispute

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// When two leaves disagree on a tensor, the scheduler computes that tensor and its commitment itself. That is the only
// ground for blaming a leaf's prover. It takes seconds, so the batch does not wait: review redoes the leaves meanwhile.

type arbitration struct {
	// mismatched are the tensors on which leaves have disagreed under this pass, and that have not been asked for.
	mismatched []int
	asked      []int
	// arbitrating says that a Verdict is awaited.
	arbitrating bool
	// truth is the scheduler's own commitments, by tensor. While it has any, the pass is true.
	truth map[int]shape.Digest
}

// A Verdict is what the scheduler has computed of a batch.
type Verdict struct {
	Chunks []*Answer
	// Links is the commitments to the tensors that were asked for.
	Links map[int]shape.Digest
}

func (l *Ledger) mismatch(tensor int) {
	if !slices.Contains(l.mismatched, tensor) && !slices.Contains(l.asked, tensor) {
		l.mismatched = append(l.mismatched, tensor)
	}
}

// callArbiter waits until the forward pass has been confirmed, since a false one explains a mismatch and is cheaper to find.
func (l *Ledger) callArbiter() {
	if len(l.mismatched) == 0 || l.arbitrating || slices.ContainsFunc(l.chunks, func(c chunk) bool { return !c.confirmed }) {
		return
	}
	l.rulings = append(l.rulings, Ruling{Action: Arbitrate, Tensors: l.mismatched})
	l.asked, l.mismatched, l.arbitrating = append(l.asked, l.mismatched...), nil, true
}

// Arbitrated answers the ruling Arbitrate, and reports whether the forward pass was false. It may come after the batch has been proved.
func (l *Ledger) Arbitrated(v Verdict) (restarted bool) {
	for chunk, truth := range v.Chunks {
		restarted = l.Refereed(chunk, truth) || restarted
	}
	if l.truth == nil {
		l.truth = map[int]shape.Digest{}
	}
	maps.Copy(l.truth, v.Links)
	l.arbitrating = false
	if l.leavesMatch() {
		l.convict()
		l.callArbiter()
	} else {
		l.reviewOnceVerified()
	}
	return restarted
}

// convict blames the provers whose leaves contradict the scheduler's commitments. They were given the true activations,
// for the leaves of a false pass are forgotten with it. A leaf in use is left alone while all match: the proof is valid.
func (l *Ledger) convict() {
	refuted := func(a *Answer) bool { return a != nil && !linksMatch(a, &Answer{Links: l.truth}) }
	stuck := !l.leavesMatch()
	for i, n := range l.leaves() {
		if stuck && refuted(n.answer) {
			l.discard(i)
		}
		n.discarded = slices.DeleteFunc(n.discarded, func(w witness) bool {
			if refuted(w.answer) {
				l.blame(BlameSlice, l.cut.Task(i), w.prover, "it proved other activations than it was given")
			}
			return refuted(w.answer)
		})
	}
}
