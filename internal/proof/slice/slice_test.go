package slice

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/importer/synth"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/modeltest"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// An attempt is a prover's whole state for a model in one slice, for a forger to
// change as it likes.
type attempt struct {
	*Program
	w         *Witness
	key       Key
	statement hash.Digest
	memory    *arena.Arena
	reads     map[model.TensorID]*model.Matrix
	committed *whir.Matrix
	links     []*whir.Matrix
	// meddle runs once the witness is committed.
	meddle func()
}

func whole(m *model.Model) model.Slice { return model.Slice{End: len(m.Ops)} }

func newAttempt(t *testing.T, m *model.Model, rows int) *attempt {
	a := &attempt{Program: NewProgram(m, whole(m)), statement: hash.Text("statement"), memory: new(arena.Arena)}
	t.Cleanup(a.memory.Release)
	goal := whir.Goal{Bits: soundness.Target, First: whir.Code{LogRate: 1}, Hash: 300}
	layouts := func(logRows int) []whir.Layout { return a.Layouts(rows, logRows) }
	a.key = Key{Shape: a.Shape, Rows: rows}
	_, logRows := goal.Choose([]whir.Code{goal.First}, layouts)
	a.key.Opening, _ = goal.Tune(layouts(logRows)...)
	a.committed = a.Commit(a.memory, a.key.Opening, nil)
	a.key.Weights = a.committed.Root()

	reads, _ := Links(m, whole(m))
	a.reads, _ = m.Forward(modeltest.Inputs(m, rows, 1), reads)
	a.run()
	return a
}

// run runs the program as it now is.
func (a *attempt) run() {
	a.w = a.Run(a.memory, a.key.Rows, a.reads)
	a.commitLinks()
}

func (a *attempt) commitLinks() {
	a.links = nil
	for _, link := range a.Links {
		a.links = append(a.links, whir.CommitAlone(a.memory, a.key.Opening, Array(a.w.Tensors[link.ID]), nil))
	}
}

func (a *attempt) proof(t *testing.T) []field.Ext {
	if a.meddle != nil {
		defer func() { proveSums = logup.Prove }()
		proveSums = func(t *transcript.Prover, alpha field.Ext, _ []logup.List) [][]field.Ext {
			a.meddle()
			return logup.Prove(t, alpha, a.lists(a.key.Rows, a.w))
		}
	}
	proof, err := a.Prove(t.Context(), a.key, a.statement, a.w, a.committed, a.links)
	if err != nil {
		t.Fatal(err)
	}
	return proof
}

func (a *attempt) verify(m *machine.Machine) {
	var links []machine.Digest
	for _, link := range a.links {
		links = append(links, m.ConstDigest(link.Root()))
	}
	a.key.Verify(m, m.ConstDigest(a.statement), links)
}

func (a *attempt) expect(t *testing.T, reason error) {
	t.Helper()
	zktest.Verdict(t, reason, a.proof(t), a.verify)
}

func TestAwkwardModels(t *testing.T) {
	for name, m := range modeltest.Awkward() {
		for _, rows := range []int{16, 512} {
			t.Run(fmt.Sprint(name, "/", rows), func(t *testing.T) {
				a := newAttempt(t, m, rows)
				a.expect(t, nil)
				if p, err := a.key.Profile(); err != nil || !(p.Bits() >= soundness.Target) {
					t.Error(p.Bits(), err)
				}
			})
		}
	}
}

func TestTrap2EveryWordIsBound(t *testing.T) {
	a := newAttempt(t, modeltest.Tangle(), 16)
	if b := zktest.Bind(a.proof(t), a.verify); b.Loose > 0 || b.Known != 2*(2+len(a.links)) { // the key, the statement and the links
		t.Error(b)
	}
}

func TestTrap2TheStatementAndTheKeyAreBound(t *testing.T) {
	a := newAttempt(t, modeltest.Chain(1, 3), 16)
	proof, statement := a.proof(t), a.statement
	if a.statement = hash.Text("another"); machine.Check(proof, a.verify) == nil {
		t.Error("a proof holds for two statements")
	}
	a.statement = statement
	a.key.Opening.Oracles[0].Fold++ // which nothing reads but the key's digest
	if machine.Check(proof, a.verify) == nil {
		t.Error("a proof holds under two keys")
	}
	other := a.key
	if other.Weights = statement; other.digest() == a.key.digest() {
		t.Error("the key's digest leaves out its weights")
	}
}

func TestTrap6CountsCannotWrap(t *testing.T) {
	k := newAttempt(t, modeltest.Chain(1, 3), 16).key
	k.Rows = 1 << 28
	if _, err := k.Profile(); err != logup.ErrTooMany {
		t.Error(err)
	}
}

// BenchmarkWitness runs one layer of the 60M model.
func BenchmarkWitness(b *testing.B) {
	const rows = 8192
	spec := synth.Large
	spec.Layers = 3
	m, err := model.Import(synth.Generate(spec))
	if err != nil {
		b.Fatal(err)
	}
	s := m.Cut(3)[1]
	reads, _ := Links(m, s)
	inputs := make([][]byte, rows)
	for i := range inputs {
		inputs[i] = make([]byte, m.Widths[m.Inputs[0].Tensor])
		rand.Read(inputs[i])
	}
	tensors, _ := m.Forward(inputs, reads)
	p := NewProgram(m, s)
	for b.Loop() {
		var memory arena.Arena
		p.Run(&memory, rows, tensors)
		memory.Release()
	}
}
