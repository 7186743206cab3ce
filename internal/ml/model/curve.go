package model

import (
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// MaxRunLog bounds a run of a Curve or a Softmax, which has at most 2^MaxRunLog inputs.
const MaxRunLog = 16

// A Grid cuts the integers into runs as floats cut the reals: the further from zero, the longer. Run 0 begins at 0, and run -1-k mirrors run k.
type Grid struct {
	// The runs have 2^Finest integers, up to 2^(Finest+Digits). Their length then doubles with each binade, up to 2^MaxRunLog.
	Finest, Digits int32
}

// Run returns the number of the run that holds x, and the logarithm of its length.
func (g Grid) Run(x int32) (run, log int32) {
	size := x ^ x>>31
	log = min(max(int32(bits.Len32(uint32(size)))-g.Digits, g.Finest), MaxRunLog)
	return ((log-g.Finest)<<((g.Digits-1)&31) + size>>(log&31)) ^ x>>31, log
}

// Span returns a run's least integer, and the logarithm of its length.
func (g Grid) Span(run int32) (start int64, log int32) {
	k := run ^ run>>31
	log = min(g.Finest+max(k>>(g.Digits-1)-1, 0), MaxRunLog)
	start = int64(k-(log-g.Finest)<<(g.Digits-1)) << log
	if run < 0 {
		start = -start - 1<<log
	}
	return start, log
}

// A Curve is a function that has one value for each run of a Grid (protocol.md, Lemma 10). Unlike a step function's, its
// inputs may fill nearly the whole field.
type Curve struct {
	In, Values TensorID // the latter is a constant with one axis
	Grid
	First int32 // the run that has the first value
}

// Curve adds a Curve, whose values are those of the runs from first on. They must hold all of x's range.
func (b *Builder) Curve(x TensorID, g Grid, first int32, values TensorID) TensorID {
	x = b.activation(x)
	shape, r, runs := b.Shape(x), b.Range(x), b.Shape(values)[0]
	wellFormed := 0 <= g.Finest && g.Finest <= MaxRunLog && 1 <= g.Digits && g.Digits <= 16
	isList := b.Tensor(values).Constant != nil && len(b.Shape(values)) == 1
	if !wellFormed || !isList || runs > MaxTableRows || max(first, ^first) > MaxTableRows {
		return b.fail(shape, "a curve has a bad grid, or its values are no short list of constants")
	}
	from, _ := g.Span(first)
	end, _ := g.Span(first + int32(runs))
	if all := (tensor.Range{Lo: from, Hi: end - 1}); !r.Within(all) || !all.Within(tensor.Int32) || all.Len() > modulus {
		return b.fail(shape, "a curve from %d to %d is too wide, or doesn't hold values from %d to %d", from, end-1, r.Lo, r.Hi)
	}
	return b.emit(&Curve{x, values, g, first}, shape, b.Range(values))
}

func (f *Curve) inputs() []*TensorID { return []*TensorID{&f.In, &f.Values} }

func (f *Curve) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	values := array(f.Values)
	tensor.Map(out, 1, []*tensor.Array{array(f.In)}, func(_ int, y []int32, in [][]int32) {
		for i, x := range in[0] {
			run, _ := f.Run(x)
			y[i] = run - f.First
		}
		values.Select(y, 0, values.Len())
	})
}

func (f *Curve) code(c *coder) {
	number(c, &f.In)
	number(c, &f.Values)
	number(c, &f.Finest)
	number(c, &f.Digits)
	number(c, &f.First)
}

func (f *Curve) cost(m *Model, out *Tensor) Cost {
	return Cost{PerRequest: costInRun * int64(out.Shape.Len()), PerBatch: 3 * costConstant * int64(m.Tensors[f.Values].Shape.Len())}
}
