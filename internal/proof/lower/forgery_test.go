package lower

import (
	"math"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// These tests ask whether an op's statements have a second witness. Package slice's show that a
// proof is refused unless its statements hold.

// oneOp is an attempt on a model that ends in the given op, for one request.
func oneOp(t *testing.T, input []byte, build func(b *programs.Maker, x model.TensorID) model.TensorID) *attempt {
	b := programs.NewMaker(1)
	x := b.Input(len(input))
	m := b.Finish([]model.TensorID{x}, build(b, x))
	last := slices.IndexFunc(m.Ops, func(op model.Op) bool { _, sum := op.Func.(*model.Sum); return !sum })
	return newAttempt(t, m, model.Slice{End: last + 1}, [][]byte{input})
}

// choices lists the tensors that the prover chooses: all that are committed, but for the input and the counts.
func (a *attempt) choices() (ids []ID) {
	for id, t := range a.Tensors[1:] {
		if t.Kind == slice.Committed && !t.Shared {
			ids = append(ids, ID(id+1))
		}
	}
	return ids
}

// choose gives a committed tensor any values of the field.
func (a *attempt) choose(id ID, values ...int64) {
	a.Arrays[id] = tensor.NewArray(tensor.Heap, a.Tensors[id].Shape, a.Rows, tensor.Int32)
	for i, v := range values {
		a.Arrays[id].Ints[i] = int32(field.FromInt(v).Uint32())
	}
}

// complete makes the best witness that has the chosen tensors: it computes the virtual ones in
// the field, and counts what the tables have of the tuples.
func (a *attempt) complete() {
	for id, t := range a.Tensors {
		switch t.Kind {
		case slice.Sum:
			a.choose(ID(id), tensortest.Sum(t.Shape, a.Rows, t.Terms, func(id ID) *tensor.Array { return a.Arrays[id] })...)
		case slice.Read, slice.Request:
			fresh := a.NewWitness(a.memory, a.Rows, a.Arrays)
			fresh.Arrays[id] = nil
			a.Arrays[id] = fresh.Array(ID(id))
		}
	}
	tuple := func(columns []ID, i int) (values [slice.MaxColumns]field.Elem) {
		for k, id := range columns {
			values[k] = field.FromInt(int64(a.Arrays[id].At(i)))
		}
		return values
	}
	for _, m := range a.Members {
		counts, rows := a.Arrays[m.Counts].Ints, map[[slice.MaxColumns]field.Elem]int{}
		for i := range counts {
			counts[i], rows[tuple(m.Table, i)] = 0, i
		}
		for _, columns := range m.Tuples {
			for i := range a.Arrays[columns[0]].Len() {
				if row, ok := rows[tuple(columns, i)]; ok {
					counts[row]++
				}
			}
		}
	}
	a.Witness = a.NewWitness(a.memory, a.Rows, a.Arrays)
}

func TestCompletingAnHonestWitnessKeepsItTrue(t *testing.T) {
	for seed := range uint64(10) {
		m := programs.Random(seed, 10)
		a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, programs.Inputs(m, 2, seed))
		a.complete()
		a.expect(nil)
	}
}

// The forger would have an accumulator round up, when it is one too small to.
func TestTrap8NoOtherRunHoldsAnAccumulator(t *testing.T) {
	build := func(b *programs.Maker, x model.TensorID) model.TensorID {
		return b.Requantize(b.Linear(x, 10, -1), []float32{0.01}, tensor.Byte)
	}
	const value = 1 // of the accumulator 149
	a := oneOp(t, []byte{15}, build)
	index, result := a.choices()[0], a.choices()[1]
	values := a.Constants()[a.Tensors[index+2].Table]
	for run := range values.Len() {
		if v := values.At(run); v != value {
			a := oneOp(t, []byte{15}, build)
			a.choose(index, int64(run))
			a.choose(result, int64(v))
			a.complete()
			a.expect(slice.ErrMember)
		}
	}
}

// For every index, even one that names no run, and every mark: the inputs that pass have the run's value.
func TestNoRunGivesAWrongValue(t *testing.T) {
	for name, m := range programs.Awkward() {
		c := NewCompiler(m)
		for _, op := range m.Ops {
			f, ok := op.Func.(model.StepFunc)
			if !ok {
				continue
			}
			r, _ := c.runs[op.Out]()
			lengths := r.lengths
			if lengths.spacing == fullSpacing { // whose table another function may have made longer
				lengths.logs = tensor.Count(0, maxRunBits+1)
			}
			for channel := range f.Channels() {
				inputs := m.Tensors[op.In()[0]].RangeOf(channel, f.Channels())
				steps := f.List(channel, inputs)
				for run := range r.count + 1 {
					var start, value int32
					if run < r.count {
						start, value = r.starts.At(channel*r.count+run), r.values.At((channel*r.count+run)%r.values.Len())
					}
					for i, log := range lengths.logs {
						// The inputs from lo to hi pass, and those that are equal to them in the field.
						residue := int64(field.FromInt(int64(start) + lengths.mark(i)).Uint32())
						for _, lo := range []int64{residue - field.P, residue} {
							lo, hi := max(lo, 0)+inputs.Lo, min(lo+1<<log, inputs.Len())-1+inputs.Lo
							if lo > hi {
								continue
							}
							if at := model.FindStep(steps, int32(lo)); start == 0 || steps[at].Value != value || model.FindStep(steps, int32(hi)) != at {
								t.Fatalf("%s: channel %d, run %d and mark %d give %d to inputs from %d to %d", name, channel, run, i, value, lo, hi)
							}
						}
					}
				}
			}
		}
	}
}

func TestAnIndexThatNamesNoRunAdmitsNothing(t *testing.T) {
	a := oneOp(t, []byte{0, 0}, func(b *programs.Maker, x model.TensorID) model.TensorID {
		return b.Steps(x, []model.Step{{From: 0, Value: 1}, {From: 100, Value: 2}}, []model.Step{{From: 0, Value: 1}})
	})
	index, result := a.choices()[0], a.choices()[1]
	starts := a.Constants()[a.Tensors[index+4].Table]
	unused := starts.Len()/2 - 1
	if starts.At(starts.Len()-1) != 0 {
		t.Fatal("the second channel uses its last index")
	}
	a.choose(index, int64(a.Arrays[index].At(0)), int64(unused))
	a.choose(result, 1, 2)
	a.complete()
	a.expect(slice.ErrMember)
}

func TestWrongTableResults(t *testing.T) {
	square := func(x int32) int32 { return x * x % 251 }
	for name, c := range map[string]struct {
		build func(b *programs.Maker, x model.TensorID) model.TensorID
		want  error
	}{
		"of one value": {func(b *programs.Maker, x model.TensorID) model.TensorID { return b.Table(x, square) }, slice.ErrMember},
		"of two": {func(b *programs.Maker, x model.TensorID) model.TensorID {
			return b.Table2(x, b.Linear(x, -1, 0), func(x, y int32) int32 { return square(x - y) })
		}, slice.ErrMember},
		"by channel": {func(b *programs.Maker, x model.TensorID) model.TensorID {
			return b.ChannelTable(x, func(c int, x int32) int32 { return square(x + int32(c)) })
		}, slice.ErrSum},
		"an embedding": {func(b *programs.Maker, x model.TensorID) model.TensorID { return b.Gather(b.Weights(100, 1, 256), x) }, slice.ErrSum},
	} {
		t.Run(name, func(t *testing.T) {
			a := oneOp(t, []byte{3, 4}, c.build)
			y := a.choices()[len(a.choices())-1]
			a.choose(y, int64(a.Arrays[y].At(1)), int64(a.Arrays[y].At(0))) // each is right for the other
			a.complete()
			a.expect(c.want)
		})
	}
}

func TestWrongQuotients(t *testing.T) {
	for name, quotient := range map[string]int64{"one too great": 15, "one too small": 13, "for the remainder 0, in the field": inField(100, 7)} {
		t.Run(name, func(t *testing.T) {
			a := oneOp(t, []byte{100}, func(b *programs.Maker, x model.TensorID) model.TensorID { return b.Divide(x, 7) })
			a.choose(a.choices()[0], quotient)
			a.complete()
			a.expect(slice.ErrMember)
		})
	}
	// A wide quotient is bounded in two parts, and each needs its bound.
	for name, high := range map[string]func(q int64) int64{"low": func(int64) int64 { return 0 }, "high": func(q int64) int64 { return inField(q, 1<<splitBits) }} {
		t.Run("with all of it in the "+name+" part", func(t *testing.T) {
			a := oneOp(t, []byte{100}, func(b *programs.Maker, x model.TensorID) model.TensorID { return b.Divide(b.Linear(x, 1<<20, 0), 3) })
			quotient := inField(100<<20, 3)
			a.choose(a.choices()[0], quotient)
			a.choose(a.choices()[1], high(quotient))
			a.complete()
			a.expect(slice.ErrMember)
		})
	}
}

func TestWrongMaxima(t *testing.T) {
	// The values are -9, -5, -7, -8 and -6, in two blocks of four.
	for name, c := range map[string]struct {
		greatest     int64
		coarse, fine []int64
		want         error
	}{
		"honest":                        {-5, []int64{1, 0}, []int64{0, 1, 0, 0}, nil},
		"only an upper bound":           {-4, []int64{1, 0}, []int64{0, 1, 0, 0}, slice.ErrSum},
		"only attained":                 {-6, []int64{0, 1}, []int64{1, 0, 0, 0}, slice.ErrMember},
		"the zero past the end":         {0, []int64{0, 1}, []int64{0, 1, 0, 0}, slice.ErrSum},
		"the sum of two":                {-2, []int64{1, 0}, []int64{0, 1, 1, 0}, slice.ErrSum},
		"a combination that adds to 1":  {-3, []int64{1, 0}, []int64{0, 2, -1, 0}, slice.ErrMember},
		"one of blocks that adds to 1":  {0, []int64{2, -1}, []int64{0, 1, 0, 0}, slice.ErrMember},
		"the sum of two blocks' firsts": {-5, []int64{1, 1}, []int64{1, 0, 0, 0}, slice.ErrSum},
	} {
		t.Run(name, func(t *testing.T) {
			a := oneOp(t, []byte{1, 5, 3, 2, 4}, func(b *programs.Maker, x model.TensorID) model.TensorID { return b.Max(b.Linear(x, 1, -10), 0) })
			a.choose(a.choices()[0], c.greatest)
			a.choose(a.choices()[1], c.coarse...)
			a.choose(a.choices()[2], c.fine...)
			a.complete()
			a.expect(c.want)
		})
	}
}

func TestALongChainIsCommitted(t *testing.T) {
	b := programs.NewMaker(0)
	x := b.Input(3)
	y := x
	for range 3 * slice.MaxChain {
		y = b.Linear(y, -1, math.MaxUint8)
	}
	m := b.Finish([]model.TensorID{x}, y)
	a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, programs.Inputs(m, 2, 0))
	a.expect(nil)

	a = newAttempt(t, m, model.Slice{End: len(m.Ops)}, programs.Inputs(m, 2, 0))
	for _, id := range a.choices() {
		a.choose(id, 0, 0, 0, 0, 0, 0)
	}
	a.complete()
	a.expect(slice.ErrSum)
}

// moveIndex adds to one element of the only index, whose elements are all alike, and claims the result that follows.
func (a *attempt) moveIndex(by int64) {
	index, result := a.choices()[0], a.choices()[1]
	indices := slices.Repeat([]int64{int64(a.Arrays[index].At(0))}, pairedLen)
	indices[7] += by
	a.choose(index, indices...)
	a.complete()
	a.Arrays[result] = a.Arrays[result-1] // the virtual tensor, of which the link is a copy
	a.complete()
}

func TestWrongPairs(t *testing.T) {
	b := programs.NewMaker(1)
	x := b.Input(pairedLen)
	sum := b.Table2(x, b.Requantize(b.Linear(x, 10, 0), []float32{0.01}, tensor.Byte), func(a, b int32) int32 { return (a + b) / 2 })
	m := b.Finish([]model.TensorID{x}, sum)
	for name, c := range map[string]struct {
		change int64
		want   error
	}{
		"honest":           {0, nil},
		"another low part": {2, slice.ErrSum},
		"another run":      {4 << 8, slice.ErrMember},
	} {
		t.Run(name, func(t *testing.T) {
			a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, [][]byte{slices.Repeat([]byte{100}, pairedLen)})
			a.moveIndex(c.change)
			a.expect(c.want)
		})
	}
}

// The low bits have values to spare, which would stand for numbers past the greatest int32.
func TestNoSpareLowPartEqualsTheOtherInput(t *testing.T) {
	b := programs.NewMaker(1)
	x := b.Input(pairedLen)
	other := b.Table(x, func(x int32) int32 { return math.MaxInt32 - x%3 })
	step := b.Requantize(b.Linear(x, 10, 0), []float32{0.01}, tensor.Byte)
	m := b.Finish([]model.TensorID{x}, b.Table2(other, step, func(a, b int32) int32 { return a%2*100 + b/2 }))
	a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, [][]byte{make([]byte, pairedLen)})
	index, result := a.choices()[1], a.choices()[2]
	a.choose(index, slices.Repeat([]int64{int64(a.Arrays[index].At(0)) + 1}, pairedLen)...)
	a.choose(result) // which is zero, where the truth is 100
	a.complete()
	a.expect(slice.ErrSum)
}

// inField divides in the field.
func inField(x, by int64) int64 { return int64(field.FromInt(x).Mul(field.FromInt(by).Inv()).Uint32()) }
