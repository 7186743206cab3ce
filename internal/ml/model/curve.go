package model

import (
	"math/bits"
	"slices"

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

// Runs writes each x's run less first, and the logarithm of that run's length. logs may be xs.
func (g Grid) Runs(runs, logs, xs []int32, first int32) {
	for i := g.vectorRuns(runs, logs, xs, first); i < len(xs); i++ { // which is the reference kernel
		run, log := g.Run(xs[i])
		runs[i], logs[i] = run-first, log
	}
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
// inputs may fill nearly the whole field. Like a Gather, it may give several values for each input: out[d…, i…] = Values[d…, run of In[i…]].
type Curve struct {
	In, Values TensorID // the latter is a constant whose last axis is the runs
	Grid
	First int32 // the run that has the first value
}

// Curve adds a Curve, whose values are those of the runs from first on. They must hold all of x's range.
func (b *Builder) Curve(x TensorID, g Grid, first int32, values TensorID) TensorID {
	x = b.activation(x)
	table := b.Shape(values)
	shape, r, runs := slices.Concat(table[:len(table)-1], b.Shape(x)), b.Range(x), table[len(table)-1]
	wellFormed := 0 <= g.Finest && g.Finest <= MaxRunLog && 1 <= g.Digits && g.Digits <= 16
	if !wellFormed || b.Tensor(values).Constant == nil || !shape.Valid() || runs > MaxTableRows || max(first, ^first) > MaxTableRows {
		return b.fail(shape, "a curve has a bad grid, or its values are no short lists of constants")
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
	values, in := array(f.Values), array(f.In)
	n := values.Shape[len(values.Shape)-1]
	tensor.Lines(in.Len(), 1, func() func(tensor.Line) {
		runs, y := make([]int32, tensor.LineLen), make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			runs, y := runs[:l.Len], y[:l.Len]
			f.Runs(runs, y, in.Line(y, l.Offset), f.First)
			for list := range values.Len() / n {
				copy(y, runs)
				values.Select(y, list*n, n)
				out.Write(y, list*in.Len()+l.Offset)
			}
		}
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
	inputs, table := int64(m.Tensors[f.In].Shape.Len()), m.Tensors[f.Values].Shape
	return Cost{PerRequest: (costInRun-costRead)*inputs + costRead*int64(out.Shape.Len()), PerBatch: costConstant * int64(2*table[len(table)-1]+table.Len())}
}
