package float

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
)

// Index rounds x towards zero, to one of so many rows. As in ONNX, a negative index counts from the end. Any other
// outside the rows raises the flag, and gives 0. There are at most model.MaxTableRows.
func (b *Builder) Index(x Float, rows int) model.TensorID {
	// From 2^24 on, and for a NaN, this reads the digits as they are, which are beyond any table.
	limbs, _ := b.limbs(x, b.apply(x.exponent, func(e int) int { return max(0, 150-e) }), 12, 2)
	n := int64(rows)
	i, c := b.bands(fmt.Sprint("index ", rows), b.sum(times(4096, limbs[0]), times(1, limbs[1])), []int64{-n, 0, n}, func(band int) []int {
		return []int{bit(band == 1 || band == 2), rows * bit(band == 1)}
	})
	b.raise(b.not(c[0]))
	return b.expand(b.sum(times(1, c[0], i), times(1, c[1])), x.Shape).id
}

// Gather looks up a vector of indices in a table of so many rows. The result has a column for each index.
func (b *Builder) Gather(values []float32, rows int, index Float) Float {
	width, row := len(values)/rows, b.Index(index, rows)
	transposed := make([]float32, len(values))
	for i, v := range values {
		transposed[i%width*rows+i/width] = v
	}
	table, shape := b.Constant(tensor.Shape{width, rows}, transposed), tensor.Shape{width, index.Shape[0]}
	field := func(x integer) integer {
		if x.shape == nil {
			return x
		}
		return b.whole(b.ops.Gather(x.id, row), shape)
	}
	return b.newFloat(shape, field(table.sign), field(table.exponent), field(table.digits))
}
