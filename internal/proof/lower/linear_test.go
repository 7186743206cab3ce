package lower

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// ofTwoBytes applies a table to a signed byte and an unsigned one.
func ofTwoBytes(f func(x, y int32) int32) *model.Model {
	b := programs.NewMaker(1)
	x, y := b.Input(1), b.Input(1)
	return b.Finish([]model.TensorID{x, y}, b.Table2(b.Linear(x, 1, -128), y, f))
}

// residual adds two quantized values in float32, as ONNX Runtime does.
func residual(random *rand.Rand) func(x, y int32) int32 {
	a, b, zero := 0.05+random.Float32(), 0.05+random.Float32(), 100*random.Float32()
	return func(x, y int32) int32 {
		return int32(min(max(math.RoundToEven(float64(float32(a*float32(x))+float32(b*float32(y))+zero)), 0), 255))
	}
}

// newClearAttempt has the statements of a small batch, with links that the attempt's proof commits to as usual.
func newClearAttempt(t *testing.T, m *model.Model, inputs [][]byte) *attempt {
	p, err := NewCompiler(m).ClearSlice(len(inputs))
	if err != nil {
		t.Fatal(err)
	}
	a := &attempt{T: t, Program: p, memory: new(arena.Arena)}
	t.Cleanup(a.memory.Release)
	reads, _ := m.Forward(inputs, p.reads)
	a.Clear, a.Witness = false, p.Run(a.memory, len(inputs), reads)
	return a
}

func (p *Program) longestTable() (rows int) {
	for _, m := range p.Members {
		rows = max(rows, p.Tensors[m.Counts].Shape.Len())
	}
	return rows
}

func TestAModelWithoutWideTablesIsEqualOnEveryInput(t *testing.T) {
	var inputs [][]byte
	for i := range 1 << 16 {
		inputs = append(inputs, []byte{byte(i), byte(i >> 8)})
	}
	random := rand.New(rand.NewPCG(1, 1))
	sum := residual(random)
	tables := []func(x, y int32) int32{
		func(x, y int32) int32 { return (x ^ y) & 255 },
		func(x, y int32) int32 { return (x + 128) * y / 256 },
		func(x, y int32) int32 { return max(x+128, y) },
		func(x, y int32) int32 { return 255 - sum(x, y) },
		func(x, y int32) int32 { return sum(x, 255-y) },
		func(x, y int32) int32 { return y },
		func(x, y int32) int32 { return sum(x, y) ^ map[bool]int32{true: 1}[x == 17 && y == 90] },
		func(x, y int32) int32 { return sum(x, y) ^ map[bool]int32{true: 64}[x == 127 && y == 255] },
	}
	others := len(tables)
	for range 40 {
		tables = append(tables, residual(random))
	}
	for i, f := range tables {
		m := ofTwoBytes(f)
		equal, _ := withoutWideTables(m)
		if equal == nil && i >= others {
			t.Errorf("the residual sum %d keeps its table", i)
		}
		if equal != nil && !reflect.DeepEqual(equal.Run(inputs), m.Run(inputs)) {
			t.Errorf("table %d has other results as a step function", i)
		}
	}
}

func TestASmallBatchProvesAResidualSumWithoutItsTable(t *testing.T) {
	m := ofTwoBytes(residual(rand.New(rand.NewPCG(2, 2))))
	a := newClearAttempt(t, m, programs.Inputs(m, 16, 1))
	if a.expect(nil); a.longestTable() > leastLinearRows {
		t.Errorf("a table has %d rows", a.longestTable())
	}
	same, _ := NewCompiler(m).ClearSlice(a.MaxRows)
	next, _ := NewCompiler(m).ClearSlice(a.MaxRows + 1)
	if same.longestTable() != a.longestTable() || next.longestTable() != 1<<16 {
		t.Errorf("the statements don't change after %d rows", a.MaxRows)
	}
}

func TestAResidualSumOfOneTensorTwiceOrOfAConstant(t *testing.T) {
	for name, other := range map[string]func(b *programs.Maker, x model.TensorID) model.TensorID{
		"twice": func(_ *programs.Maker, x model.TensorID) model.TensorID { return x },
		"a constant": func(b *programs.Maker, _ model.TensorID) model.TensorID {
			return b.Constant(tensor.Shorts(tensor.Shape{3}, []int16{0, 200, 31}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := programs.NewMaker(1)
			x := b.Input(3)
			m := b.Finish([]model.TensorID{x}, b.Table2(x, other(b, x), residual(rand.New(rand.NewPCG(3, 3)))))
			inputs := programs.Inputs(m, 64, 1)
			if equal, _ := withoutWideTables(m); equal == nil || !reflect.DeepEqual(equal.Run(inputs), m.Run(inputs)) {
				t.Fatal("it keeps its table, or has other results")
			}
			newClearAttempt(t, m, inputs).expect(nil)
		})
	}
}

func TestRandomProgramsInSmallBatches(t *testing.T) {
	for seed := range uint64(60) {
		m := programs.Random(seed, 3+int(seed%5))
		newClearAttempt(t, m, programs.Inputs(m, 1<<(seed%3), 1)).expect(nil)
	}
}

// The remainder has 13 bits, which are checked as a byte and five more. Each part needs its bound.
func TestAWrongQuotientWhoseRemainderIsCheckedByBytes(t *testing.T) {
	const by, dividend = 1 << 13, 200 << 7
	b := programs.NewMaker(1)
	x := b.Input(1)
	m := b.Finish([]model.TensorID{x}, b.Divide(b.Linear(x, 1<<7, 0), by))
	for name, c := range map[string]struct {
		quotient, high int64
		want           error
	}{
		"honest":                     {dividend / by, dividend % by >> 8, nil},
		"the excess in the low part": {dividend/by - 1, dividend % by >> 8, slice.ErrMember},
		"in the high part":           {dividend/by - 1, (dividend%by + by) >> 8, slice.ErrMember},
	} {
		t.Run(name, func(t *testing.T) {
			a := newClearAttempt(t, m, [][]byte{{200}})
			if len(a.choices()) != 2 || a.longestTable() != 256 || !slices.Contains(a.Links, a.choices()[0]) {
				t.Fatalf("the prover chooses %v, and a table has %d rows", a.choices(), a.longestTable())
			}
			a.choose(a.choices()[0], c.quotient)
			a.choose(a.choices()[1], c.high)
			a.complete()
			a.expect(c.want)
		})
	}
}

// The second slice begins after a table, where the equal model has one op more.
func TestEverySliceOfASmallBatchHasItsResidualSumsAsSteps(t *testing.T) {
	const rows = 4
	m := programs.Perceptron(1, pairedLen, 5)
	compiler := NewCompiler(m)
	for _, s := range m.Cut(2) {
		p, err := compiler.Slice(s, rows)
		if err != nil {
			t.Fatal(err)
		}
		a := &attempt{T: t, Program: p, memory: new(arena.Arena)}
		t.Cleanup(a.memory.Release)
		_, links := Links(m, s)
		tensors, _ := m.Forward(programs.Inputs(m, rows, 1), links)
		var arrays model.Arrays
		a.Witness, arrays = p.Forward(t.Context(), a.memory, rows, tensors)
		for _, id := range links {
			if !reflect.DeepEqual(m.Pack(id, arrays[id]), tensors[id]) {
				t.Errorf("slice %v has other values in tensor %d", s, id)
			}
		}
		if a.expect(nil); len(p.Members) != 1 {
			t.Errorf("slice %v has %d tables", s, len(p.Members))
		}
		same, _ := compiler.Slice(s, p.MaxRows)
		next, _ := compiler.Slice(s, p.MaxRows+1)
		if !reflect.DeepEqual(p.Statements, same.Statements) || reflect.DeepEqual(p.Statements, next.Statements) {
			t.Errorf("the statements of slice %v don't change after %d rows", s, p.MaxRows)
		}
	}
}
