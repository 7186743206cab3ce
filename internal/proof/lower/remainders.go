package lower

// This file shows that a wide value is in a run whose length is any power of two (protocol.md, Lemma 10). A step function's marks need
// room in the field, and these values leave none. So the remainder is looked up together with the length.

import (
	"fmt"
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A divider writes each value's index, and its row of the table of remainders: the length of its run plus its remainder.
type divider func(l tensor.Line, indices, rows []int32)

// remainder asserts that length is a power of two, and that the model's tensor x plus some terms is from 0 to length - 1. An honest length
// is at most 2^log. It adds the step that computes the index, whose lines are cut into so many channels. Each core calls start once.
func (b *builder) remainder(x model.TensorID, terms []tensor.Term, index, length ID, log int32, channels int, start func(*witness) divider) {
	if log > model.MaxRunLog/2 { // so that a slice has one large table
		log = model.MaxRunLog
	}
	t := b.sharedTable(fmt.Sprint("remainders ", log), func() [][]int32 {
		rests, lengths := make([]int32, 2<<log), make([]int32, 2<<log)
		for row := range rests { // row 0 repeats row 1, so no length is 0
			lengths[row] = 1 << (bits.Len(uint(max(row, 1))) - 1)
			rests[row] = int32(row) & (lengths[row] - 1)
		}
		return [][]int32{rests, lengths}
	})
	own, _ := b.inline(x)
	shape := b.shape(index)
	rest := b.sum(shape, append(own, terms...)...)
	b.member(t, rest, length)
	b.step(func(w *witness) {
		indices, rests := tensor.NewArray(w.Alloc, shape, w.Rows, tensor.Int32), tensor.NewArray(w.Alloc, shape, w.Rows, tensor.Int32)
		w.tally(t, rests.Len(), channels, func(counts []int32) func(tensor.Line) {
			divide := start(w)
			return func(l tensor.Line) {
				rows := rests.Ints[l.Offset:][:l.Len]
				divide(l, indices.Ints[l.Offset:][:l.Len], rows)
				for i, row := range rows {
					counts[row]++
					rows[i] = row &^ (1 << ((bits.Len32(uint32(row)) - 1) & 31))
				}
			}
		})
		w.Arrays[index], w.Arrays[rest] = indices, rests
	})
}

// rowOf is the row of the table of remainders for the lowest log bits of x.
func rowOf(x, log int32) int32 { return x&(1<<(log&31)-1) | 1<<(log&31) }

// readList adds a Read of a list that the compiler keeps under a name.
func (b *builder) readList(index ID, name any, n int, entry func(i int32) int32) ID {
	list := kept(b.compiler, name, func() *tensor.Array {
		values := make([]int32, n)
		for i := range values {
			values[i] = entry(int32(i))
		}
		return narrowest(tensor.Shape{n}, values)
	})
	return b.read(b.constant(list), index, false, 0)
}

// curve commits to the number of a run, whose start, length and values are Reads. An index that names no run reads the length 0.
func (b *builder) curve(op *model.Op, f *model.Curve) ID {
	table := b.model.Tensors[f.Values].Shape
	index, n := b.committed(b.model.Tensors[f.In].Shape), table[len(table)-1]
	start := b.readList(index, fmt.Sprint("starts ", f.Grid, f.First, n), n, func(i int32) int32 {
		start, _ := f.Span(f.First + i)
		return int32(start)
	})
	length := b.readList(index, fmt.Sprint("lengths ", f.Grid, f.First, n), n, func(i int32) int32 {
		_, log := f.Span(f.First + i)
		return 1 << log
	})
	_, firstLog := f.Span(f.First)
	_, lastLog := f.Span(f.First + int32(n) - 1)
	b.remainder(f.In, []tensor.Term{b.whole(-1, start)}, index, length, max(firstLog, lastLog), 1, func(w *witness) divider {
		logs := make([]int32, tensor.LineLen)
		return func(l tensor.Line, indices, rows []int32) {
			xs := w.model[f.In].Line(rows, l.Offset)
			f.Runs(indices, logs, xs, f.First)
			for i, x := range xs {
				rows[i] = rowOf(x, logs[i])
			}
		}
	})
	y := b.read(b.name(f.Values), index, false, 0)
	b.holds(y, op.Out)
	return y
}
