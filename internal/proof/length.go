package proof

// This file is the models whose requests vary in length. Each class of length has a program, and cuts of its own. All of them
// are in one manifest, and a cut's number says which program it is of (receipt.CutOf). So a task is named as in any other model.

import (
	"crypto/sha256"
	"encoding/json"
	"reflect"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// cut is the plan's number.
func (p *plan) cut() int { return receipt.CutOf(len(p.Slices), p.Length) }

// Lengths lists the classes of length in ascending order. A model whose requests don't vary has one, which is 0.
func (m *Manifest) Lengths() (lengths []int) {
	for _, p := range m.plans {
		lengths = append(lengths, p.Length)
	}
	return slices.Compact(lengths)
}

// At returns the manifest with only the cuts of one class of length. Its costs, widths and batches are then that class's.
func (m *Manifest) At(length int) *Manifest {
	own := *m
	own.plans = slices.DeleteFunc(slices.Clone(m.plans), func(p *plan) bool { return p.Length != length })
	return &own
}

// Of is At for the class that has a cut.
func (m *Manifest) Of(cut int) *Manifest { return m.At(m.plan(cut).Length) }

func newProverOf(manifest *Manifest, m *model.Model) *Prover {
	p := &Prover{manifest: manifest, model: m, compiler: lower.NewCompiler(m), shorter: map[int]*Prover{}}
	for _, shorter := range m.Shorter {
		p.shorter[shorter.Length] = newProverOf(manifest, shorter)
	}
	return p
}

// Of returns the prover whose Model is the program that has a cut.
func (p *Prover) Of(cut int) *Prover {
	if shorter := p.shorter[p.manifest.plan(cut).Length]; shorter != nil {
		return shorter
	}
	return p
}

// inputCommitment hashes a row's packed codes and its raw digest, as receipt.Claim does (protocol.md, sections 3 and 9.1). A class of
// length starts from the state that the zeros after its own codes give, so it has no proof for a request that has anything else there.
func (p *plan) inputCommitment(m *machine.Machine, raw machine.Digest, codes []machine.Wire) machine.Digest {
	width := p.Widths[p.Fed[0]]
	if p.Longest == 0 {
		return m.Sum(hash.IV(hash.Input, width), append(raw[:], codes...)...)
	}
	codes = slices.Clone(codes)
	if len(codes) < receipt.VaryingExts(width) {
		codes = append(codes, m.Const(field.Ext{}))
	}
	slices.Reverse(codes)
	return m.Sum(receipt.VaryingIV(p.Longest, width), append(codes, raw[:]...)...)
}

// cutLike cuts a program where the model's longest is cut, if they have the same ops. Their slices then have the same weights,
// and those that have no constant which depends on the length share their keys.
func cutLike(longest, m *model.Model, count int) []model.Slice {
	alike := func(a, b model.Op) bool { return reflect.TypeOf(a.Func) == reflect.TypeOf(b.Func) }
	if slices.EqualFunc(longest.Ops, m.Ops, alike) {
		return longest.Cut(count)
	}
	return m.Cut(count)
}

// keyRoots commits to a slice's constants once, however many classes of length have them.
type keyRoots struct{ known sync.Map }

func (r *keyRoots) root(program *lower.Program, opening whir.Params) receipt.Digest {
	commit := func() receipt.Digest {
		if program.KeyLayouts(opening.LogRows)[0].KeptBytes(opening) > mostWholeKey() {
			return hash.Bytes(program.ConstantsRoot(opening, program.Constants()))
		}
		var memory arena.Arena
		defer memory.Release()
		return hash.Bytes(program.CommitConstants(&memory, opening, program.Constants(), nil).Root())
	}
	if r == nil {
		return commit()
	}
	name := sha256.New()
	json.NewEncoder(name).Encode([]any{opening, program.KeyLayouts(opening.LogRows)}) // a hash never fails to write
	program.DescribeConstants(name)
	once, _ := r.known.LoadOrStore([sha256.Size]byte(name.Sum(nil)), sync.OnceValue(commit))
	return once.(func() receipt.Digest)()
}
