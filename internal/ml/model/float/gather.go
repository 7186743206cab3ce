package float

import (
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Index rounds x towards zero, to one of so many rows. As in ONNX, a negative index counts from the end. Any other
// outside the rows raises the flag, and gives 0. There are at most model.MaxTableRows.
func (b *Builder) Index(x Float, rows int) model.TensorID {
	// From 2^24 on, and for a NaN, this reads the digits as they are, which are beyond any table.
	scales := b.columns("index", b.kind(x), func(k int) []int {
		direction := 1 - k&1*2
		if d := max(0, 150-k>>1); d <= 12 {
			return []int{direction, 4096 >> d, 0}
		}
		return []int{direction, 0, 1 << 24 >> (150 - k>>1)}
	})
	direction, near, far := scales[0], scales[1], scales[2]
	kept, _ := b.split(b.sum(times(1, x.low, near), times(1, x.high, far)), 12)
	whole := b.sum(times(1, direction, b.sum(times(1, x.high, near), times(1, kept))))
	n := int64(rows)
	i, c := b.bands(whole, []int64{-n, 0, n}, func(band int) []int {
		return []int{bit(band == 1 || band == 2), rows * bit(band == 1)}
	})
	b.raise(b.not(c[0]))
	return b.expand(b.sum(times(1, c[0], i), times(1, c[1])), x.Shape).id
}

// Gather looks up a vector of indices in a table of so many rows. The result has a column for each index.
func (b *Builder) Gather(values []float32, rows int, index Float) Float {
	width, row := len(values)/rows, b.Index(index, rows)
	if !b.spend(6*len(values), 16*len(values)) {
		return index
	}
	// Every batch pays for each constant, so the table has two for each float and not four.
	kinds, digits := make([]int16, len(values)), make([]int32, len(values))
	for i, v := range transposed(values, rows) {
		s, e, d := fields(float64(v))
		kinds[i], digits[i] = int16(2*e+s), int32(d)
	}
	table, shape := tensor.Shape{width, rows}, tensor.Shape{width, index.Shape[0]}
	exponent, sign := b.split(b.whole(b.ops.Gather(b.ops.Constant(tensor.Shorts(table, kinds)), row), shape), 1)
	high, low := b.split(b.whole(b.ops.Gather(b.ops.Constant(tensor.Ints(table, digits)), row), shape), 12)
	return b.newFloat(shape, sign, exponent, high, low)
}
