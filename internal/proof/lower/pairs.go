package lower

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// In a large batch, one committed index holds a pair of numbers, and so costs a request what one number does.
//
// A residual sum is a table of two values, one of which a step function has just made. The table's other input goes
// into the low bits of the run's index, and the table's result is a Read at that index. Any other step function
// pairs the runs of the first half of its tensor with those of the second.

// A batch pays for every index that a pair can have. So there may be only so many, and the batch must have
// several results for each.
const (
	maxPairLimit    = 1 << 20
	resultsPerIndex = 8
)

// affords reports whether pairs with so many possible indices are worth it, for an op with so many results in each request.
func (b *builder) affords(indices, results int) bool {
	if indices > maxPairLimit {
		return false
	}
	tooFew := resultsPerIndex * indices / results
	if b.rows <= tooFew {
		b.MaxRows = min(b.MaxRows, tooFew)
	}
	return b.rows > tooFew
}

// findPairs finds the tables of a slice that are worth pairing with a step function.
func (b *builder) findPairs(s model.Slice, links []model.TensorID) {
	steps := map[model.TensorID]*model.Op{} // those whose result only one op reads
	for i := s.First; i < s.End; i++ {
		op := &b.model.Ops[i]
		if _, ok := op.Func.(model.StepFunc); ok && b.compiler.readers[op.Out] == 1 && !slices.Contains(links, op.Out) {
			steps[op.Out] = op
		}
		f, ok := op.Func.(*model.Table)
		if !ok || len(f.In) != 2 {
			continue
		}
		for own, x := range slices.Backward(f.In) {
			if steps[x] == nil {
				continue
			}
			r, err := b.compiler.runs[x]()
			if err != nil || len(r.values.Shape) > 1 {
				continue
			}
			if b.affords(r.count<<poly.Vars(int(f.Domains[1-own].Len())), b.model.Tensors[op.Out].Shape.Len()) {
				b.pairs[x], b.pairs[op.Out] = steps[x], steps[x]
				break
			}
		}
	}
}

// stepAndTable commits to run·2^bits + (other - its least value). The run holds the step function's input,
// as always, and the low bits are read back and compared with the other input. So the index is the true one,
// but for the choice among overlapping runs, which have one value.
func (b *builder) stepAndTable(step, op *model.Op, f *model.Table) (ID, error) {
	r, err := b.compiler.runs[step.Out]()
	if err != nil {
		return 0, err
	}
	own := slices.Index(f.In, step.Out)
	other, domain := f.In[1-own], f.Domains[1-own]
	bits := poly.Vars(int(domain.Len()))
	index := b.committed(b.model.Tensors[op.Out].Shape)
	start := b.read(b.constant(r.starts), index, len(r.starts.Shape) > 1, r.count<<bits)
	b.Tensors[start].Shift = bits
	place := b.inRun(step, r, b.whole(-1, start))
	b.step(func(w *witness) {
		w.Arrays[index] = place(w, bits, func(dst []int32, offset int) {
			w.model[other].Read(dst, offset)
			for i := range dst {
				dst[i] -= int32(domain.Lo)
			}
		})
	})

	low := b.read(b.lowBits(domain.Lo, bits, r.count), index, false, 0)
	b.holds(low, other)
	b.zero(b.shape(index), b.whole(1, low), b.whole(-1, b.name(other)))

	results := make([]int32, r.count<<bits)
	var inputs [2][]int32
	inputs[own], inputs[1-own] = make([]int32, domain.Len()), make([]int32, domain.Len())
	for i := range inputs[1-own] {
		inputs[1-own][i] = int32(domain.Lo) + int32(i)
	}
	for run := range r.count {
		line := results[run<<bits:][:domain.Len()]
		tensor.Fill(inputs[own], r.values.At(run))
		f.Rows(line, inputs[:])
		for i, row := range line {
			line[i] = f.Values[0][row]
		}
	}
	y := b.read(b.constant(narrowest(tensor.Shape{len(results)}, results)), index, false, 0)
	b.holds(y, op.Out)
	return y, nil
}

// lowBits is the table whose row j is least + j mod 2^bits, for so many runs.
func (b *builder) lowBits(least int64, bits, runs int) ID {
	const rounding = 64 // lets layers share the table
	runs = (runs + rounding - 1) / rounding * rounding
	key := [3]int64{least, int64(bits), int64(runs)}
	if _, ok := b.lows[key]; !ok {
		values := make([]int32, runs<<bits)
		for j := range values {
			values[j] = int32(min(least+int64(j&(1<<bits-1)), tensor.Int32.Hi))
		}
		b.lows[key] = b.constant(narrowest(tensor.Shape{len(values)}, values))
	}
	return b.lows[key]
}

// runBits is the bits that a run takes as the low number of a pair.
func runBits(r *runs) int { return poly.Vars(max(r.count, field.Lanes)) }

// stepInHalves commits to run·2^bits + run′, for two inputs that lie half of the first axis apart.
// Each digit is then used as the index of stepFunc is, for its own half.
func (b *builder) stepInHalves(op *model.Op, r *runs) ID {
	shape, bits := b.model.Tensors[op.Out].Shape, runBits(r)
	half := slices.Concat(tensor.Shape{shape[0] / 2}, shape[1:])
	index := b.committed(half)
	// read returns the Read of one half, and a view that puts it in its place in the whole.
	read := func(table *tensor.Array, which int) (ID, tensor.View) {
		byChannel := len(table.Shape) > 1
		if byChannel {
			table = table.Half(which)
		}
		id := b.read(b.constant(table), index, byChannel, r.count<<bits)
		if which == 0 {
			b.Tensors[id].Shift = bits
		} else {
			b.Tensors[id].Bits = bits
		}
		view := tensor.Whole(id, len(half))
		view.Indices[0].Offset = -which * half[0]
		return id, view
	}
	var values, starts []tensor.Term
	for which := range 2 {
		y, value := read(r.values, which)
		b.step(func(w *witness) { w.Arrays[y] = w.model[op.Out].Half(which) })
		_, start := read(r.starts, which)
		values, starts = append(values, tensor.Times(1, value)), append(starts, tensor.Times(-1, start))
	}
	place := b.inRun(op, r, starts...)
	b.step(func(w *witness) {
		runs := place(w, 0, nil)
		w.Arrays[index] = tensor.NewArray(w.Alloc, half, w.Rows, tensor.Range{Hi: int64(r.count<<bits) - 1})
		tensor.Map(w.Arrays[index], 1, []*tensor.Array{runs.Half(0), runs.Half(1)}, func(_ int, out []int32, in [][]int32) {
			for i, low := range in[1] {
				out[i] = in[0][i]<<(bits&31) + low
			}
		})
	})
	y := b.sum(shape, values...)
	b.holds(y, op.Out)
	return y
}
