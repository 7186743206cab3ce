// Package dispute holds the answers to one batch's tasks, and works out what to redo and whom to
// blame when they contradict each other.
//
// It never looks inside a proof: the scheduler verifies each, and reports the commitments that it
// links. It promises that a prover is blamed only for what the scheduler has itself seen to be false, and
// never by a vote. It knows nothing of time, and imports only package shape.
package dispute

import (
	"bytes"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// An Answer is a task's result, checked as far as it can be alone.
type Answer struct {
	// Data is a proof, which verifies unless it is Unchecked, or a chunk's outputs.
	Data []byte
	// Links is by tensor: the commitments that the proof exposes, or the hashes of
	// the chunk's boundaries.
	Links map[int]shape.Digest
	// Witnesses is how many of the first slices' witnesses a run's prover says it has kept. A leg has at most its own.
	Witnesses int
	// Parts, for a leg, has by chunk what the leg adds to that chunk's answer.
	Parts []*Answer
	// HadMemo says that its prover, by its own word, did not have to hash the task's key.
	HadMemo bool
	// Recomputed lists the chunks whose boundaries a slice's prover could not fetch.
	Recomputed []int
	// Unchecked says that the proof has only been read, and may not verify.
	Unchecked bool
}

func (a *Answer) equal(b *Answer) bool {
	return bytes.Equal(a.Data, b.Data) && maps.Equal(a.Links, b.Links)
}

// A Ruling is something that must follow from the answers so far.
type Ruling struct {
	Action Action
	Task   shape.Task
	// These are set for the actions that blame.
	Prover, Why string
	// Tensors is set for Arbitrate.
	Tensors []int
}

// An Action is a kind of Ruling.
type Action int

const (
	// Cancel says that the attempts under way at a task are of no more use.
	Cancel Action = iota
	// Referee says to run a chunk on the scheduler, and to call Refereed.
	Referee
	// Arbitrate says to run the whole batch on the scheduler, commit to some of its tensors, and call Arbitrated.
	Arbitrate
	// Verify says to verify a slice's Unchecked answer after all, and to call Verified.
	Verify
	// These blame a prover: for a proof that doesn't verify or a false accusation, for a valid
	// proof of other activations than it was given, and for a false forward pass.
	BlameProof
	BlameSlice
	BlameRun
)

// An entry is what is known of one task.
type entry struct {
	answer *Answer // the one in use
	author string
	// excluded are the provers that have failed at it.
	excluded []string
}

// A witness is an answer that is not in use, and its prover. A witness against a chunk has no
// answer if it only said that the one in use is wrong.
type witness struct {
	prover string
	answer *Answer
}

// A Ledger is one batch's answers.
type Ledger struct {
	cut    *shape.Cut
	chunks []chunk
	nodes  []node
	pass   *Pass
	// legs has an entry for each slice, by its node. The first so many slices have been relayed.
	legs    []entry
	relayed int
	// disputed says that two proofs have failed to match, so that the pass is in doubt.
	disputed bool
	// discarded counts each prover's leaves that were thrown away under this pass.
	discarded map[string]int
	// caught are the provers that have been blamed, in any batch, since this one began.
	caught []string
	arbitration
	rulings []Ruling
}

// NewLedger returns a ledger with no answers.
func NewLedger(cut *shape.Cut, chunks int) *Ledger {
	return &Ledger{cut: cut, chunks: make([]chunk, chunks), legs: make([]entry, len(cut.Nodes)), nodes: make([]node, len(cut.Nodes)), discarded: map[string]int{}}
}

// Rulings returns the rulings made since the last call.
func (l *Ledger) Rulings() []Ruling {
	rulings := l.rulings
	l.rulings = nil
	return rulings
}

func (l *Ledger) rule(action Action, t shape.Task) {
	l.rulings = append(l.rulings, Ruling{Action: action, Task: t})
}

func (l *Ledger) blame(action Action, t shape.Task, prover, why string) {
	l.rulings = append(l.rulings, Ruling{Action: action, Task: t, Prover: prover, Why: why})
}

func (l *Ledger) entry(t shape.Task) *entry {
	switch {
	case t.Kind != shape.Run:
		return &l.nodes[t.Index].entry
	case t.Index < len(l.chunks):
		return &l.chunks[t.Index].entry
	}
	return &l.legs[t.Index-len(l.chunks)]
}

// Answer returns the answer that is in use for a task, or nil, and its prover.
func (l *Ledger) Answer(t shape.Task) (_ *Answer, author string) {
	e := l.entry(t)
	return e.answer, e.author
}

// Disputed reports whether any two of the batch's proofs have failed to match.
func (l *Ledger) Disputed() bool { return l.disputed }

// Exclude records that a prover has failed at a task.
func (l *Ledger) Exclude(t shape.Task, prover string) {
	if e := l.entry(t); !slices.Contains(e.excluded, prover) {
		e.excluded = append(e.excluded, prover)
	}
}

// Excluded lists the provers that have failed at a task.
func (l *Ledger) Excluded(t shape.Task) []string { return l.entry(t).excluded }

// Suits reports whether the answers so far give no reason to prefer that another prover do a task.
func (l *Ledger) Suits(t shape.Task, prover string) bool {
	e := l.entry(t)
	return prover != e.author && !slices.Contains(e.excluded, prover) && l.discarded[prover] < 2
}
