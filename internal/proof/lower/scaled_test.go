package lower

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// cases has, for each value of a request's one byte, a tensor of some shape whose last axis is 1.
func cases(b *programs.Maker, x model.TensorID, shape tensor.Shape, value func(request, element int) int32) model.TensorID {
	values := make([]int32, shape.Len()*256)
	for i := range values {
		values[i] = value(i%256, i/256)
	}
	return b.Gather(b.Constant(tensor.Ints(append(slices.Clone(shape[:len(shape)-1]), 256), values)), x)
}

// addScaled adds the ops of norm-scaled rows to the exhaustive search. With a norm of 7, values up to 63 have the exponents 0 to 3, and 3 overflows.
func addScaled(add func(string, int, func(*programs.Maker, model.TensorID) model.TensorID)) {
	token := func(b *programs.Maker, x model.TensorID, n int) model.TensorID {
		return cases(b, x, tensor.Shape{n, 1}, func(request, _ int) int32 {
			if n == 1 {
				return int32(request%127 - 63)
			}
			return (b.Int32N(127) - 63) >> (request % 4)
		})
	}
	for _, n := range []int{1, 2} {
		// The slice ends at the exponent, so nothing after it can be what holds it.
		add(fmt.Sprint("exponent of ", n), 1, func(b *programs.Maker, x model.TensorID) model.TensorID {
			_, e, _ := b.Fit(token(b, x, n), 7)
			return e
		})
		add(fmt.Sprint("shift of ", n), 1, func(b *programs.Maker, x model.TensorID) model.TensorID {
			m, _, _ := b.Fit(token(b, x, n), 7)
			return m
		})
	}
	for name, lists := range map[string]tensor.Shape{"curve": {}, "two curves": {2}} {
		add(name, 1, func(b *programs.Maker, x model.TensorID) model.TensorID {
			grid := model.Grid{Finest: 1, Digits: 2}
			first, _ := grid.Run(-100)
			last, _ := grid.Run(155)
			shape := append(lists, int(last-first+1))
			values := make([]int32, shape.Len())
			for i := range values {
				values[i] = int32(i) + 1
			}
			return b.Curve(b.Linear(x, 1, -100), grid, first, b.Constant(tensor.Ints(shape, values)))
		})
	}
	add("softmax", 1, func(b *programs.Maker, x model.TensorID) model.TensorID {
		shape := tensor.Shape{2, 1}
		scores := cases(b, x, shape, func(request, key int) int32 { return int32(request>>(3*key)&7)*int32(1+key) - 3 })
		hidden := cases(b, x, shape, func(request, key int) int32 { return int32(request >> (6 + key) & 1) })
		return b.Linear(b.Softmax(scores, hidden, 1, []int32{6, 4, 3, 1, 0}), 1, 1)
	})
}

func TestTheFieldHasTheOrderThatTheBuilderAssumes(t *testing.T) {
	if field.P != 1<<30+model.MaxWide+1 {
		t.Error("Lemmas 9 to 11 are for another field")
	}
}

func powers(log int32, unit float64) (list []int32) {
	for len(list) == 0 || list[len(list)-1] > 0 {
		list = append(list, int32(math.Round(math.MaxInt16*math.Exp(-float64(len(list)<<log)*unit))))
	}
	return list
}

// extremes has every op at the limits that a Builder allows. Requests get tokens of every size, from zeros to those that overflow.
func extremes(width int) *model.Model {
	b := programs.NewMaker(1)
	x := b.Input(1)
	wide := func(most int32, shape ...int) model.TensorID {
		return b.Reshape(cases(b, x, append(shape, 1), func(request, element int) int32 {
			if request%64 < 2 {
				return most * int32(request/64%3-1)
			}
			return int32(b.Int64N(2*int64(most))-int64(most)) >> (request % 32)
		}), shape...)
	}
	y := wide(model.MaxWide, width, 3)
	m, e, _ := b.Fit(y, 32000)
	grid := model.Grid{Finest: 8, Digits: 10}
	last, _ := grid.Run(model.MaxWide)
	values := make([]int32, 2*(2*last+2))
	for i := range values {
		values[i] = b.Int32N(1000)
	}
	hidden := b.Reshape(cases(b, x, tensor.Shape{15, 1}, func(request, _ int) int32 { return b.Int32N(5) / int32(1+request%5) % 2 }), 5, 3)
	allHidden := b.Linear(hidden, 0, 1)
	p := b.Softmax(wide(3<<26+1<<27-1<<23, 2, 5, 3), hidden, 10, powers(10, 0x1p-20))
	none := b.Softmax(wide(1000, 5, 3), allHidden, 0, powers(0, 0.01))
	return b.Finish([]model.TensorID{x}, m, e, b.Curve(y, grid, ^last, b.Constant(tensor.Ints(tensor.Shape{2, len(values) / 2}, values))), b.Divide(y, 1<<15), b.Divide(y, 10000), p, none)
}

// everyByte is the 256 requests of one byte.
func everyByte() (requests [][]byte) {
	for i := range 256 {
		requests = append(requests, []byte{byte(i)})
	}
	return requests
}

// A row that overflows has a proof like any other, and so can't spoil its batch. So has a slice that ends or begins at any op.
func TestScaledOpsAreTotal(t *testing.T) {
	m := extremes(6)
	if err := m.CheckRanges(everyByte()); err != nil {
		t.Fatal(err)
	}
	whole := newAttempt(t, m, model.Slice{End: len(m.Ops)}, everyByte())
	whole.expect(nil)
	if got, want := m.Pack(m.Output, whole.Arrays[whole.Links[1]]).Requests(), m.Run(everyByte()); !slices.EqualFunc(got, want, slices.Equal) {
		t.Error("the witness has other outputs than the forward pass")
	}
	shift := slices.IndexFunc(m.Ops, func(op model.Op) bool { _, ok := op.Func.(*model.Shift); return ok })
	newAttempt(t, m, model.Slice{End: shift}, everyByte()).expect(nil)
	newAttempt(t, m, model.Slice{First: shift, End: len(m.Ops)}, everyByte()).expect(nil)
	for _, s := range m.Cut(len(m.Ops)) {
		if s.First == shift {
			t.Error("a cut parts a shift from its exponent, which doubles their cost")
		}
	}
}

// In a wide token the roundings of the squares move their sum by more than any estimate allows for.
func TestWideTokensHaveAProof(t *testing.T) {
	for _, width := range []int{14336, 28672} {
		b := programs.NewMaker(1)
		x := b.Input(1)
		values, gains := make([]int32, width), make([]int32, 256)
		for i := range values {
			values[i] = int32(b.NormFloat64() * 200)
		}
		for i := range gains {
			gains[i] = 256 + int32(i)
		}
		gain := b.Gather(b.Constant(tensor.Ints(tensor.Shape{256}, gains)), x)
		y := b.Sum(tensor.Shape{width, 1}, tensor.Times(1, tensor.At(b.Constant(tensor.Ints(tensor.Shape{width}, values)), 0), tensor.At(gain, 1)))
		_, e, _ := b.Fit(y, 32000)
		m := b.Finish([]model.TensorID{x}, e)
		var requests [][]byte
		for i := range 32 {
			requests = append(requests, []byte{byte(8 * i)})
		}
		newAttempt(t, m, model.Slice{End: len(m.Ops)}, requests).expect(nil)
	}
}

// forge has a prover choose some tensors, and then the best high parts for the range checks that are split.
func (a *attempt) forge(choices ...[]int64) {
	ids := a.choices()
	for i, values := range choices {
		a.choose(ids[i], values...)
	}
	a.complete()
	for _, high := range ids[len(choices):] {
		if checked := a.Tensors[high-1]; checked.Kind == slice.Sum && slices.Equal(checked.Shape, a.Tensors[high].Shape) {
			a.choose(high, int64(field.FromInt(int64(a.Arrays[high-1].At(0))).Uint32())>>splitBits)
		}
	}
	a.complete()
}

func TestWrongExponents(t *testing.T) {
	for name, c := range map[string]struct {
		values   []int32
		exponent int64
	}{
		"zeros":            {[]int32{0, 0, 0}, 0},
		"ordinary":         {[]int32{3_000_000, -1_000_001, 77}, 6},
		"the last to fit":  {[]int32{1 << 29, -1 << 29, 0}, 14},
		"one that doesn't": {[]int32{model.MaxWide, -model.MaxWide, 1}, 15},
	} {
		for e := range int64(16) {
			t.Run(fmt.Sprint(name, " as ", e), func(t *testing.T) {
				t.Parallel()
				b := programs.NewMaker(1)
				x := b.Input(1)
				_, exponent, _ := b.Fit(cases(b, x, tensor.Shape{3, 1}, func(_, i int) int32 { return c.values[i] }), 32000)
				m := b.Finish([]model.TensorID{x}, exponent)
				a := newAttempt(t, m, model.Slice{End: 2}, [][]byte{{0}})
				var indices []int64
				for _, v := range c.values {
					indices = append(indices, int64(v)>>min(e, 14)+1<<16)
				}
				if slices.Min(indices) < 0 || slices.Max(indices) >= 1<<17 { // No index has that quotient, so try the one that wraps around.
					for i := range indices {
						indices[i] &= 1<<17 - 1
					}
				}
				a.forge([]int64{e}, indices)
				if e == c.exponent {
					a.expect(nil)
				} else {
					a.expect(slice.ErrMember)
				}
			})
		}
	}
}

// An exponent or a run past its tables' end reads the length 0. The index is past its own tables too, so the value 0 leaves the remainder 0.
func TestNoRunHasTheLengthZero(t *testing.T) {
	for name, build := range map[string]func(b *programs.Maker, x model.TensorID) model.TensorID{
		"exponent": func(b *programs.Maker, x model.TensorID) model.TensorID { _, e, _ := b.Fit(x, 32000); return e },
		"curve": func(b *programs.Maker, x model.TensorID) model.TensorID {
			return b.Curve(x, model.Grid{Finest: 4, Digits: 8}, 0, b.Weights(100, 16))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a := oneOp(t, []byte{0}, build)
			for id := range a.Tensors { // A prover may claim any limit for which the key's pushforward has room.
				if a.Tensors[id].Kind == slice.Read {
					a.Tensors[id].Limit++
				}
			}
			if name == "exponent" {
				a.forge([]int64{16}, []int64{1 << 17})
			} else {
				a.forge([]int64{16}, []int64{0})
			}
			a.expect(slice.ErrMember)
		})
	}
}

// The forger would take a function's high limb from the true run, and its low limb from the next.
func TestACurvesListsAreReadAtOneIndex(t *testing.T) {
	for low, want := range map[int64]error{21: nil, 22: slice.ErrRead} {
		a := oneOp(t, []byte{100}, func(b *programs.Maker, x model.TensorID) model.TensorID {
			return b.Curve(x, model.Grid{Finest: 6, Digits: 8}, 0, b.Constant(tensor.Ints(tensor.Shape{2, 4}, []int32{10, 11, 12, 13, 20, 21, 22, 23})))
		})
		for id, x := range a.Tensors { // the Read, and the link that copies it
			if x.Kind != slice.Constant && x.Kind != slice.Sum && slices.Equal(x.Shape, tensor.Shape{2, 1}) {
				a.choose(ID(id), 11, low)
			}
		}
		a.expect(want)
	}
}

func TestOneVisibleKeyIsNoExcuse(t *testing.T) {
	b := programs.NewMaker(1)
	x, shape := b.Input(1), tensor.Shape{2, 1}
	scores, hidden := cases(b, x, shape, func(_, key int) int32 { return int32(key) }), cases(b, x, shape, func(_, key int) int32 { return int32(key) })
	m := b.Finish([]model.TensorID{x}, b.Softmax(scores, hidden, 0, []int32{3, 1, 0}))
	a := newAttempt(t, m, model.Slice{End: 3}, [][]byte{{0}})
	layout := m.Ops[2].Func.(*model.Softmax).Layout(tensor.Range{Hi: 1})
	// At the level 2 both keys weigh 0.
	a.forge([]int64{2}, []int64{2, layout.Near + (1+layout.Hide-layout.Near)>>layout.FarLog}, []int64{1}, []int64{0, 0})
	a.expect(slice.ErrSum)
}

// x + p and x - p are x in the field, and have other quotients.
func TestNoQuotientWrapsAround(t *testing.T) {
	for _, value := range []int64{model.MaxWide, -model.MaxWide} {
		other := value - field.P*value/model.MaxWide
		build := func(b *programs.Maker, x model.TensorID) model.TensorID {
			return b.Divide(b.Linear(b.Linear(x, value/128, 0), 1, -value*127/128), 1<<15)
		}
		a := oneOp(t, []byte{255}, build)
		a.forge([]int64{other >> 15})
		a.expect(slice.ErrMember)
		if z := other >> 14; -1<<16 <= z && z < 1<<16 {
			t.Errorf("a Shift of %d could read the quotient %d", value, z)
		}
	}
}

func TestWrongLevels(t *testing.T) {
	const log = 10
	scores, list := []int32{5 << 20, 4 << 20, 3 << 26, -3 << 26}, powers(log, 0x1p-20)
	attempt := func(t *testing.T) (*attempt, model.SoftmaxLayout) {
		b := programs.NewMaker(1)
		x, shape := b.Input(1), tensor.Shape{4, 1}
		hidden := cases(b, x, shape, func(_, key int) int32 { return int32(min(scores[key]>>27, 1)) &^ (scores[key] >> 31) })
		m := b.Finish([]model.TensorID{x}, b.Softmax(cases(b, x, shape, func(_, key int) int32 { return scores[key] }), hidden, log, list))
		f := m.Ops[2].Func.(*model.Softmax)
		return newAttempt(t, m, model.Slice{End: 3}, [][]byte{{0}}), f.Layout(m.Tensors[f.In].Range())
	}
	honest, layout := attempt(t)
	level := int64(honest.Arrays[honest.choices()[0]].At(0))
	for name, c := range map[string]struct {
		distance, blind int64 // the former is the level times 2^log
		want            error
	}{
		"honest":                       {level << log, 0, nil},
		"one too high":                 {(level + 1) << log, 0, slice.ErrMember},
		"one too low":                  {(level - 1) << log, 0, slice.ErrMember},
		"that of the hidden key":       {3 << 26, 0, slice.ErrMember},
		"between two, in the field":    {level<<log + 1, 0, slice.ErrMember},
		"as if all keys were hidden":   {3 << 26, 1, slice.ErrSum},
		"one too high, with an excuse": {(level + 1) << log, 1, slice.ErrSum},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := attempt(t)
			var runs []int64
			for key, s := range scores {
				distance := c.distance - int64(s)
				if key == 2 {
					distance += layout.Hide
				}
				runs = append(runs, min(distance, layout.Near)>>log+max(distance-layout.Near, 0)>>layout.FarLog)
			}
			chosen := inField(c.distance, 1<<log)
			ids := a.choices() // the level, the index, the level's high part, the excuse and the result
			a.choose(ids[0], chosen)
			a.choose(ids[1], runs...)
			a.choose(ids[2], int64(field.FromInt(chosen-layout.Levels.Lo).Uint32())>>splitBits)
			a.choose(ids[3], c.blind)
			a.complete()
			weights := a.Tensors[a.Zeros[len(a.Zeros)-1]].Terms[0].Factors[0].Tensor
			a.Arrays[ids[4]] = a.Arrays[weights]
			a.complete()
			a.expect(c.want)
		})
	}
}

// The ops' own searches start from estimates. These follow the definitions.
func TestExponentsAndLevelsAreTheLeast(t *testing.T) {
	m, random := extremes(50), rand.New(rand.NewPCG(1, 2))
	arrays := model.Arrays{m.Input: m.Unpack(tensor.Heap, m.Input, model.MatrixOf(1, everyByte()))}
	for i := range m.Ops {
		op := &m.Ops[i]
		out := m.RunOp(tensor.Heap, op, 256, arrays)
		arrays[op.Out] = out
		switch f := op.Func.(type) {
		case *model.Exponent:
			for token := range out.Len() {
				squares := func(shift int32) (sum int32) {
					for at := token; at < arrays[f.In].Len(); at += out.Len() {
						sum += f.Square(arrays[f.In].At(at) >> shift)
					}
					return sum
				}
				want := int32(0)
				for want <= f.MaxShift() && squares(want+1) > f.Cap {
					want++
				}
				if out.At(token) != want {
					t.Fatalf("token %d has the exponent %d, and not %d", token, out.At(token), want)
				}
			}
		case *model.Softmax:
			scores, hidden := arrays[f.In], arrays[f.Hidden]
			keys, queries := hidden.Shape[0], hidden.Len()/hidden.Shape[0]
			for range 2000 {
				query, level := random.IntN(queries), int32(math.MinInt32/2)
				step := func(key int) int32 { return -(-scores.At(key*queries+query) >> f.Log) }
				for key := range keys {
					if hidden.At(key*queries+query) == 0 {
						level = max(level, step(key))
					}
				}
				weights := make([]int32, keys)
				for total := f.Powers[0] + 1; total > f.Powers[0]; level++ {
					total = 0
					for key := range keys {
						if hidden.At(key*queries+query) == 0 {
							weights[key] = f.Powers[min(int(level-step(key)), len(f.Powers)-1)]
						}
						total += weights[key]
					}
				}
				for key, want := range weights {
					if got := out.At(key*queries + query); got != want {
						t.Fatalf("key %d of query %d weighs %d, and not %d", key, query, got, want)
					}
				}
			}
		}
	}
}
