package dispute

import (
	"bytes"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// A relay is a forward pass that goes slice by slice, and not chunk by chunk. Each leg runs one slice's layers on all the
// rows, from the tensors that the legs before it have named. Together the legs name just what the chunks' runs would, so
// from then on the pass is checked, disputed and replaced as any other.
//
// Only the blame differs. If leg 2 lies, the honest legs 3 and 4 name false tensors too. So a false chunk is blamed on the first
// leg that the truth contradicts: that leg's inputs were true.

// LegOf is the task of a slice's leg, in a batch of so many chunks. The legs are numbered after the chunks' runs.
func LegOf(slice, chunks int) shape.Task { return runOf(chunks + slice) }

// Relayed takes the answer of the next leg, which has one of its Parts for each chunk.
func (l *Ledger) Relayed(prover string, answer *Answer) {
	leg := &l.legs[l.cut.InTurn[l.relayed]]
	leg.answer, leg.author = answer, prover
	if l.relayed++; l.relayed < l.cut.Slices {
		return
	}
	for i, whole := range l.SoFar().Chunks {
		l.chunks[i] = chunk{entry: entry{answer: whole, author: prover}, byRelay: true}
	}
	l.renewPass()
}

// LegsDone counts the legs that have answers.
func (l *Ledger) LegsDone() int { return l.relayed }

// answered lists those legs, in their turn.
func (l *Ledger) answered() (legs []*entry) {
	for _, slice := range l.cut.InTurn[:l.relayed] {
		legs = append(legs, &l.legs[slice])
	}
	return legs
}

// SoFar is the part of the pass that the legs have given.
func (l *Ledger) SoFar() *Pass {
	pass, legs := &Pass{}, l.answered()
	for i := range l.chunks {
		whole := &Answer{Links: map[int]shape.Digest{}}
		for _, leg := range legs {
			whole.Data = leg.answer.Parts[i].Data // which only the last leg has
			maps.Copy(whole.Links, leg.answer.Parts[i].Links)
		}
		pass.Chunks = append(pass.Chunks, whole)
	}
	return pass
}

// Runners lists the provers that gave a chunk's answer: one, or one for each leg.
func (l *Ledger) Runners(chunk int) (provers []string) {
	if c := &l.chunks[chunk]; !c.byRelay {
		return []string{c.author}
	}
	for _, leg := range l.answered() {
		provers = append(provers, leg.author)
	}
	return provers
}

// Vouchers lists the provers that have given a chunk's answer in use, or a part of it.
func (l *Ledger) Vouchers(chunk int) []string {
	if c := &l.chunks[chunk]; c.byRelay {
		return append(l.Runners(chunk), c.holders...)
	}
	return l.Holders(chunk)
}

// LegsOf lists the provers whose legs named some tensors of a chunk.
func (l *Ledger) LegsOf(chunk int, tensors []int) (provers []string) {
	for _, leg := range l.answered() {
		names := func(tensor int) bool {
			_, ok := leg.answer.Parts[chunk].Links[tensor]
			return ok
		}
		if slices.ContainsFunc(tensors, names) && !slices.Contains(provers, leg.author) {
			provers = append(provers, leg.author)
		}
	}
	return provers
}

// firstContradicted returns the prover of the first leg that differs from an answer for a whole chunk.
func (l *Ledger) firstContradicted(chunk int, whole *Answer) (prover string, found bool) {
	for _, leg := range l.answered() {
		if part := leg.answer.Parts[chunk]; !linksMatch(part, whole) || len(part.Data) > 0 && !bytes.Equal(part.Data, whole.Data) {
			return leg.author, true
		}
	}
	return "", false
}
