package float

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

func newBuilder() *Builder {
	return NewBuilder(new(model.Builder), func(int, int) error { return nil })
}

// input adds an input of keys.
func (b *Builder) input(shape ...int) (codes model.TensorID, x Float) {
	codes = b.ops.Input(4 * tensor.Shape(shape).Len())
	var key [4]model.TensorID
	for place := range key {
		view := tensor.Reshaped(codes, 1, shape, place)
		for i := range view.Indices[0].Steps {
			view.Indices[0].Steps[i].Stride *= 4
		}
		key[place] = b.ops.Sum(shape, tensor.Times(1, view))
	}
	return codes, b.Read(shape, key)
}

func (b *Builder) reshape(x Float, shape ...int) Float {
	return b.Move(shape, []Float{x}, func(ids []model.TensorID) model.TensorID { return b.ops.Reshape(ids[0], shape...) })
}

// A program is a function of two rows of floats.
type program struct {
	*model.Model
	stages []receipt.Stage
}

type operation = func(b *Builder, x, y Float) Float

func build(t testing.TB, n int, f operation) program {
	t.Helper()
	b := newBuilder()
	first, x := b.input(1, n)
	second, y := b.input(1, n)
	codes, stages := b.Write(f(b, x, y))
	flag, ok := b.ops.Flag()
	if !ok {
		flag = b.ops.Sum(tensor.Shape{1}, tensor.Times(0))
	}
	m, err := b.ops.Finish([]model.TensorID{first, second}, []model.TensorID{codes, flag})
	if err != nil {
		t.Fatal(err)
	}
	return program{m, stages}
}

// key is receipt.OrderKey for any bits, so it also gives those that no request has: −0, and each NaN.
func key(v float32) uint32 {
	bits := math.Float32bits(v)
	if bits>>31 == 1 {
		return ^bits
	}
	return bits | 1<<31
}

func checkRanges(t testing.TB, m *model.Model, inputs [][]byte) {
	t.Helper()
	for group := range slices.Chunk(inputs, max(1, 1<<15/len(inputs[0]))) {
		if err := m.CheckRanges(group); err != nil {
			t.Fatal(err)
		}
	}
}

// run also checks every range, the lemmas' among them.
func (p program) run(t testing.TB, requests [][]float32) (results [][]float32, flags []bool) {
	t.Helper()
	inputs := make([][]byte, len(requests))
	for i, values := range requests {
		for _, v := range values {
			inputs[i] = binary.LittleEndian.AppendUint32(inputs[i], key(v))
		}
	}
	checkRanges(t, p.Model, inputs)
	for _, codes := range p.Run(inputs) {
		var given []float64
		for _, code := range codes[:len(codes)-1] {
			given = append(given, float64(code))
		}
		var row []float32
		for _, v := range receipt.RunStages(p.stages, given) {
			if float64(float32(v)) != v && !math.IsNaN(v) {
				t.Fatalf("%v gives %x, which is no float32", requests[len(results)], v)
			}
			row = append(row, float32(v))
		}
		results, flags = append(results, row), append(flags, codes[len(codes)-1] == 1)
	}
	return results, flags
}

var (
	inf        = float32(math.Inf(1))
	notANumber = float32(math.NaN())
)

// awkward gives floats with runs of ones and zeros, near each other or not, subnormal, and special.
func awkward(r *rand.Rand) float32 {
	digits := []uint32{r.Uint32(), r.Uint32(), 1<<r.IntN(25) - 1<<r.IntN(24), r.Uint32() << r.IntN(24), r.Uint32() >> r.IntN(32), uint32(r.IntN(5) - 2)}[r.IntN(6)]
	e := []int{127, 120 + r.IntN(14), 100 + r.IntN(54), r.IntN(256), r.IntN(3), 50 + r.IntN(16), 252 + r.IntN(3)}[r.IntN(7)]
	if r.IntN(30) == 0 {
		e, digits = 255*r.IntN(2), 0
	}
	return math.Float32frombits(r.Uint32()<<31 | uint32(e)<<23 | digits&(one-1))
}

func awkwardPairs(n int) [][]float32 {
	r, pairs := rand.New(rand.NewPCG(1, 2)), make([][]float32, n)
	for i := range pairs {
		pairs[i] = []float32{awkward(r), awkward(r)}
	}
	return pairs
}

type function struct {
	name  string
	units int // of the last place, by which the two may differ
	got   operation
	want  func(x, y float32) float32
}

func unary(name string, units int, got func(*Builder, Float) Float, want func(float64) float64) function {
	return function{name, units, func(b *Builder, x, _ Float) Float { return got(b, x) }, func(x, _ float32) float32 { return float32(want(float64(x))) }}
}

var functions = []function{
	{"add", 0, (*Builder).Add, func(x, y float32) float32 { return x + y }},
	{"sub", 0, (*Builder).Sub, func(x, y float32) float32 { return x - y }},
	{"mul", 0, (*Builder).Mul, func(x, y float32) float32 { return x * y }},
	{"div", 0, (*Builder).Div, func(x, y float32) float32 { return x / y }},
	{"less", 0, (*Builder).Less, func(x, y float32) float32 { return float32(bit(x < y)) }},
	{"equal", 0, (*Builder).Equal, func(x, y float32) float32 { return float32(bit(x == y)) }},
	{"max", 0, (*Builder).Max, func(x, y float32) float32 { return []float32{max(x, y), x}[bit(x == y)] }},
	{"min", 0, (*Builder).Min, func(x, y float32) float32 { return []float32{min(x, y), x}[bit(x == y)] }},
	{"where", 0, func(b *Builder, x, y Float) Float { return b.Where(x, y, x) }, func(x, y float32) float32 { return []float32{x, y}[bit(x != 0)] }},
	unary("neg", 0, (*Builder).Neg, func(x float64) float64 { return -x }),
	unary("abs", 0, (*Builder).Abs, math.Abs),
	unary("round", 0, (*Builder).Round, math.RoundToEven),
	unary("floor", 0, (*Builder).Floor, math.Floor),
	unary("trunc", 0, (*Builder).Trunc, func(x float64) float64 { return math.Trunc(x) + 0 }),
	unary("sqrt", 1, (*Builder).Sqrt, math.Sqrt),
	unary("exp", 2, (*Builder).Exp, math.Exp),
	unary("log", 3, (*Builder).Log, math.Log),
	unary("tanh", 1, (*Builder).Tanh, math.Tanh),
	unary("erf", 1, (*Builder).Erf, math.Erf),
}

// check compares a result, and its reciprocal, since only that shows the sign of a zero.
func (f function) check(t *testing.T, pairs [][]float32) {
	results, flags := build(t, 1, f.got).run(t, pairs)
	inverses, _ := build(t, 1, func(b *Builder, x, y Float) Float { return b.Div(b.Like(x, 1), f.got(b, x, y)) }).run(t, pairs[:min(len(pairs), 20_000)])
	for i, in := range pairs {
		got, want := results[i][0], f.want(in[0], in[1])
		if got == 0 && i < len(inverses) {
			got = 1 / inverses[i][0]
		} else if got == 0 {
			got = float32(math.Copysign(0, float64(want)))
		}
		gap := int(math.Float32bits(got)) - int(math.Float32bits(want))
		if (got == got) != (want == want) || max(gap, -gap) > f.units && got == got || flags[i] != (got-got != 0) {
			t.Fatalf("%x gives %x, with the flag %v, and not %x", in, got, flags[i], want)
		}
	}
}

func TestFunctionsAreGos(t *testing.T) {
	pairs := awkwardPairs([]int{200_000, 50_000}[bit(testing.Short())])
	for _, f := range functions {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			f.check(t, pairs)
		})
	}
}

// A constant has narrower ranges, and is folded, so each takes its own way through the code.
func TestFunctionsOfConstantsAreGos(t *testing.T) {
	r, pairs := rand.New(rand.NewPCG(5, 6)), awkwardPairs(1000)
	constants := []float32{0, float32(math.Copysign(0, -1)), 1, -1, 2, 0.5, 0x1p-140, 0x1p127, 3, 100, -100, math.MaxFloat32, inf, -inf, notANumber, awkward(r), awkward(r)}
	for _, f := range functions {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			for _, c := range constants {
				function{f.name, f.units,
					func(b *Builder, x, _ Float) Float { return f.got(b, x, b.Like(x, c)) }, func(x, _ float32) float32 { return f.want(x, c) }}.check(t, pairs)
				function{f.name, f.units,
					func(b *Builder, _, y Float) Float { return f.got(b, b.Like(y, c), y) }, func(_, y float32) float32 { return f.want(c, y) }}.check(t, pairs)
			}
		})
	}
}

func TestExpKeepsItsAccuracyWhereItsResultIsSubnormal(t *testing.T) {
	var pairs [][]float32
	for x := float32(-105); x < -85; x += 0.0007 {
		pairs = append(pairs, []float32{x, 0}, []float32{-x - 15, 0})
	}
	unary("exp", 2, (*Builder).Exp, math.Exp).check(t, pairs)
}

func gelu(x float64) float64 { return x / 2 * (1 + portable.Erf(x/math.Sqrt2)) }

func TestAGeluIsNearTheTrueOne(t *testing.T) {
	pairs := append(awkwardPairs(50_000), []float32{notANumber, 0})
	for x := float32(-17); x < 17; x += 0.0003 {
		pairs = append(pairs, []float32{x, 0})
	}
	results, flags := build(t, 1, func(b *Builder, x, _ Float) Float { return b.Gated("gelu", x, gelu) }).run(t, pairs)
	for i, in := range pairs {
		x := float64(in[0])
		got, want := float64(results[i][0]), x/2*math.Erfc(-x/math.Sqrt2)
		if isFinite := x-x == 0; flags[i] == isFinite || math.IsNaN(got) != math.IsNaN(want) || math.Abs(got-want) > math.Abs(x)*0x1p-23+0x1p-149 {
			t.Fatalf("%x gives %x, with the flag %v, and not %x", x, got, flags[i], want)
		}
	}
}

func TestOnlyANaNIsNotItself(t *testing.T) {
	pairs := append(awkwardPairs(1000), []float32{notANumber, 0})
	unary("same", 0, func(b *Builder, x Float) Float { return b.Equal(x, x) }, func(x float64) float64 { return float64(bit(!math.IsNaN(x))) }).check(t, pairs)
}

func TestTheRootOfASquareIsExact(t *testing.T) {
	var pairs [][]float32
	for n := float32(0); n <= 4096; n++ {
		pairs = append(pairs, []float32{n * n, 0}, []float32{n * n * 0x1p-148, 0})
	}
	unary("sqrt", 0, (*Builder).Sqrt, math.Sqrt).check(t, pairs)
}

func TestAnIndexIsARowOrRaisesTheFlag(t *testing.T) {
	table := []float32{10, -0x1p-140, 11, 0, 12, 5}
	pairs := awkwardPairs(20_000)
	for i := range 100 {
		pairs[i][0] = float32(i-50) / 8
	}
	results, flags := build(t, 1, func(b *Builder, x, _ Float) Float { return b.Gather(table, 3, b.reshape(x, 1)) }).run(t, pairs)
	for i, in := range pairs {
		inside := -4 < in[0] && in[0] < 3
		if flags[i] == inside || inside && !slices.Equal(results[i], table[(int(in[0])+3)%3*2:][:2]) {
			t.Fatalf("%v gives %v, with the flag %v", in[0], results[i], flags[i])
		}
	}
}

// The digest covers every table and every range. If it changes, so does the commitment of every model in floats.
func TestTheOpsAreTheSameOnEveryProcessor(t *testing.T) {
	p := build(t, 2, func(b *Builder, x, y Float) Float {
		for _, f := range functions {
			x = f.got(b, x, y)
		}
		x = b.MatMul(b.MatMul(b.Gated("gelu", x, gelu), b.NewWeights([]float32{0.1, -0.7, 3, 1e-3}, 2), []float32{1, -3}), b.NewWeights([]float32{0.1, 0, 3, 1e-40}, 2), nil)
		x = b.Add(b.ReduceSum(x), b.ReduceMax(x))
		return b.Product(b.reshape(x, 1, 1, 1), b.reshape(y, 1, 1, 2))
	})
	digest := p.Digest()
	if got := hex.EncodeToString(digest[:]); got != "b1555de73ddb5c6ec7fecb4fb302e5401a388e814171466a9fa0f1cb57ef2d27" {
		t.Errorf("got %s", got)
	}
}
