package slice

// A factor of an elementwise product is its tensor's own values. So the prover reads it from the witness, in the base
// field, and makes no table of it until the first round has halved it.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// stretch reports whether a claim's view reads consecutive elements, with just the given variables in their order, and
// returns the first.
func (s *session) stretch(c claim, variables []int) (first int, ok bool) {
	shape, dims := s.tensors[c.view.Tensor].Shape, lengths(c.vars)
	ok, begun := slices.Equal(c.view.Vars(), variables) && c.view.Inside(shape, dims), false
	for i, group := range c.view.Groups(shape) {
		index := c.view.Indices[i]
		begun = begun || len(index.Steps) > 0
		first, ok = first*group.Len()+index.Offset, ok && (!begun || index.Plain(group, dims))
	}
	return first, ok
}

// paddedColumn reads an array that begins at an offset of a column, with every axis padded to a power of two.
func paddedColumn(column logup.Column, first int, shape tensor.Shape) logup.Column {
	// The innermost axes are one run, as long as they need no padding within it.
	outer, run := len(shape), 1
	for outer > 0 && run&(run-1) == 0 {
		outer--
		run *= shape[outer]
	}
	bits := poly.Vars(run)
	return func(dst []field.Elem, offset int) {
		for len(dst) > 0 {
			within, place := offset&(1<<bits-1), offset>>bits
			n := min(len(dst), 1<<bits-within)
			from, stride, inside := first+within, run, true
			for _, length := range slices.Backward(shape[:outer]) {
				x := place & (1<<poly.Vars(length) - 1)
				from, stride, inside, place = from+x*stride, stride*length, inside && x < length, place>>poly.Vars(length)
			}
			values := 0
			if inside && place == 0 && within < run {
				values = min(n, run-within)
				column(dst[:values], from)
			}
			clear(dst[values:n])
			dst, offset = dst[n:], offset+n
		}
	}
}
