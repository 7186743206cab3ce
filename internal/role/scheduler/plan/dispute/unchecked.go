package dispute

import "slices"

// Verifying the slices' proofs would be half of all that the scheduler does, and their joins verify them again. So
// a trusted prover's slice is passed on unchecked, and is verified only if its join fails, if the batch's leaves
// don't all match, or if the prover is caught elsewhere. Until it is verified, it is never grounds for throwing
// away another proof or for blaming a prover.

func (n *node) unchecked() bool     { return n.answer != nil && n.answer.Unchecked }
func (n *node) beingVerified() bool { return n.unchecked() && n.verifying == n.answer }

// joined reports whether a node's parent has been proved, which vouches for the node.
func (l *Ledger) joined(i int) bool {
	parent := l.cut.Parent[i]
	return parent >= 0 && l.nodes[parent].answer != nil
}

// verify has a node's answer verified if it is unchecked, and reports whether it is.
func (l *Ledger) verify(i int) bool {
	n := &l.nodes[i]
	if n.unchecked() && n.verifying != n.answer {
		n.verifying = n.answer
		l.rule(Verify, l.cut.Task(i))
	}
	return n.unchecked()
}

// VerifyChildren has a node's unchecked children verified, and reports whether there are any.
func (l *Ledger) VerifyChildren(i int) (pending bool) {
	for _, child := range l.cut.Nodes[i].Children {
		pending = l.verify(child) || pending
	}
	return pending
}

// Distrust has all of a prover's slices verified for which no join has vouched, and stops taking its word for a commitment.
func (l *Ledger) Distrust(prover string) {
	if !slices.Contains(l.caught, prover) {
		l.caught = append(l.caught, prover)
	}
	for i, n := range l.leaves() {
		if n.author == prover && !l.joined(i) {
			l.verify(i)
		}
	}
}

// Verified answers the ruling Verify. The proof has verified if why is empty.
func (l *Ledger) Verified(i int, answer *Answer, why string) {
	n := &l.nodes[i]
	if n.answer != answer {
		return
	}
	answer.Unchecked = false
	if why != "" {
		l.blame(BlameProof, l.cut.Task(i), n.author, why)
		l.unprove(i)
	}
	l.reviewOnceVerified()
}

// reviewOnceVerified is review, but waits until all that it would go by has been verified.
func (l *Ledger) reviewOnceVerified() {
	if !l.disputed && l.leavesMatch() {
		return
	}
	pending := false
	for i := range l.leaves() {
		pending = l.verify(i) || pending
	}
	if !pending {
		l.review()
	}
}

// dropJoined drops the proofs that have been joined, once no leaf can be thrown away any more: all
// match, and each has been verified by the scheduler or by its join.
func (l *Ledger) dropJoined() {
	for i, n := range l.leaves() {
		if n.answer == nil || n.beingVerified() || n.unchecked() && !l.joined(i) {
			return
		}
	}
	if !l.leavesMatch() {
		return
	}
	for i := range l.nodes {
		if l.joined(i) {
			l.nodes[i].answer.Data = nil
		}
	}
}
