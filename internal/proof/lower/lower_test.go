package lower

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// An attempt is one slice with its witness, which a test may change before it is proved.
type attempt struct {
	*testing.T
	*Program
	*slice.Witness
	memory *arena.Arena
}

// Attempts are compiled for a large batch, whatever their rows, so that tensors of pairedLen elements form pairs.
const largeBatch, pairedLen = 4096, 512

func newAttempt(t *testing.T, m *model.Model, s model.Slice, inputs [][]byte) *attempt {
	t.Helper()
	p, err := NewCompiler(m).Slice(s, largeBatch)
	if err != nil {
		t.Fatal(err)
	}
	a := &attempt{T: t, Program: p, memory: new(arena.Arena)}
	t.Cleanup(a.memory.Release)
	reads, _ := m.Forward(inputs, p.reads)
	a.Witness = p.Run(a.memory, len(inputs), reads)
	return a
}

// expect proves the witness, and requires that the proof is refused for just this reason, or accepted if it is nil.
func (a *attempt) expect(reason error) {
	a.Helper()
	proof, verify := a.prove()
	zktest.Verdict(a, reason, proof, verify)
}

// prove returns a proof of the witness, and its verifier.
func (a *attempt) prove() ([]field.Ext, func(*machine.Machine)) {
	a.Helper()
	layouts := func(logRows int) []whir.Layout { return a.Layouts(a.Rows, logRows) }
	goal, logRows := whir.Goal{Bits: 30, Hash: 100, Wide: true}.Choose([]whir.Code{{LogRate: 1}}, layouts)
	key := slice.Key{Statements: a.Statements, Rows: a.Rows}
	key.Opening, _ = goal.Tune(layouts(logRows)...)
	key.KeyOpening, _ = goal.Tune(a.KeyLayouts(logRows)...)
	constants := a.CommitConstants(a.memory, key.KeyOpening, a.Constants, nil)
	key.Constants = constants.Root()
	var links []*whir.Matrix
	for _, id := range a.Links {
		links = append(links, slice.CommitLink(a.memory, key.Opening, a.Arrays[id], nil))
	}
	proof, foreseen := key.Prove(a.Context(), hash.Digest{}, a.Witness, constants, links)
	verify := func(m *machine.Machine) {
		var roots []machine.Digest
		for _, link := range links {
			roots = append(roots, m.ConstDigest(link.Root()))
		}
		key.Verify(m, m.ConstDigest(hash.Digest{}), roots)
	}
	// A prover sends whatever it has no objection to, and would be blamed if that did not verify.
	if verdict := machine.Check(proof, verify); verdict != foreseen {
		a.Errorf("the prover foresaw %v, and the verifier says %v", foreseen, verdict)
	}
	return proof, verify
}

func proveAll(t *testing.T, m *model.Model, slices, rows int) {
	t.Helper()
	for _, s := range m.Cut(slices) {
		newAttempt(t, m, s, programs.Inputs(m, rows, 1)).expect(nil)
	}
}

func TestPerceptrons(t *testing.T) {
	for _, rows := range []int{1, 2, 4, 16, 1024} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) { proveAll(t, programs.Perceptron(1, 21, 6), 2, rows) })
	}
}

func TestConvolutions(t *testing.T) {
	b := programs.NewMaker(1)
	x := b.Input(3, 11, 9)
	y := b.Conv(b.Conv(b.Conv(x, 5, 3, 1), 6, 3, 2), 4, 1, 1)
	m := b.Finish([]model.TensorID{x}, b.Dense(b.Reshape(y, 4*6*5), 3))
	for _, rows := range []int{1, 4, 64} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) { proveAll(t, m, 2, rows) })
	}
}

func TestRandomPrograms(t *testing.T) {
	for seed := 0; seed < 3000; seed += zktest.Stride(15) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			proveAll(t, programs.Random(uint64(seed), 4+seed%17), 1+seed%4, []int{1, 2, 8, 32, 1, 4, 16}[seed%7])
		})
	}
}

func TestAwkwardModels(t *testing.T) {
	for name, m := range programs.Awkward() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			proveAll(t, m, 3, 16)
			proveAll(t, m, 1, 512)
		})
	}
}

func TestResidualSumsArePairedWithTheirSteps(t *testing.T) {
	m := programs.Perceptron(1, pairedLen, 3)
	if a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, programs.Inputs(m, 1, 1)); len(a.Members) != 1 {
		t.Errorf("there are %d tables", len(a.Members))
	}
	small, _ := NewCompiler(m).Slice(model.Slice{End: len(m.Ops)}, 16)
	same, _ := NewCompiler(m).Slice(model.Slice{End: len(m.Ops)}, small.MaxRows)
	next, _ := NewCompiler(m).Slice(model.Slice{End: len(m.Ops)}, small.MaxRows+1)
	if !reflect.DeepEqual(small.Statements, same.Statements) || reflect.DeepEqual(small.Statements, next.Statements) {
		t.Errorf("the statements don't change after %d rows", small.MaxRows)
	}
	for _, rows := range []int{1, 16, 1024} {
		proveAll(t, m, 1, rows)
	}
	proveAll(t, m, 3, 4)
}

// BenchmarkWitness runs a slice like those of the 60M model.
func BenchmarkWitness(b *testing.B) {
	const width, layers, rows = 976, 3, 4096
	m := programs.Perceptron(1, width, layers)
	p, _ := NewCompiler(m).Slice(model.Slice{End: len(m.Ops)}, rows)
	reads, _ := m.Forward(programs.Inputs(m, rows, 1), p.reads)
	for b.Loop() {
		var memory arena.Arena
		p.Run(&memory, rows, reads)
		memory.Release()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*width*layers*rows), "ns/activation")
}
