package lower

// This file is the scaling of tokens (protocol.md, Lemma 9).

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// byToken reads a tensor that has a value for each token, in a term whose result has some shape.
func byToken(id ID, shape tensor.Shape) tensor.View { return tensor.At(id, len(shape)-1) }

// ofExponent adds a Read of a function of each token's exponent.
func (b *builder) ofExponent(e ID, s model.Scaling, name string, f func(e int32) int32) ID {
	return b.readList(e, fmt.Sprint(name, s), int(s.MaxShift())+2, f)
}

// ofQuotient adds a Read of a function of each quotient. That function must be 0 at 0, since an index past the end stands for that quotient.
func (b *builder) ofQuotient(index ID, s model.Scaling, name string, f func(z int32) int32) ID {
	return b.readList(index, fmt.Sprint(name, s), 2<<s.Bits, func(i int32) int32 { return f(i - 1<<s.Bits) })
}

// quotients commits to an index that stands for ⌊x / 2^min(e, MaxShift)⌋. The exponents must be committed. One
// that is out of range reads the divisor 0, which the table of remainders lacks.
func (b *builder) quotients(x, exponents model.TensorID, e ID, s model.Scaling) ID {
	shape := b.model.Tensors[x].Shape
	index := b.committed(shape)
	quotient := b.ofQuotient(index, model.Scaling{Bits: s.Bits}, "quotients", func(z int32) int32 { return z })
	by := byToken(b.ofExponent(e, s, "divisors", func(e int32) int32 { return 1 << min(e, s.MaxShift()) }), shape)
	multiple := tensor.Times(-1, tensor.Whole(quotient, len(shape)), by)
	channels := shape[:len(shape)-1].Len()
	b.remainder(x, []tensor.Term{multiple}, index, b.sum(shape, tensor.Times(1, by)), s.MaxShift(), channels, func(w *witness) divider {
		shifts := s.Shifts(w.model[exponents])
		return func(l tensor.Line, indices, rows []int32) {
			shifts := shifts[l.Offset%len(shifts):][:l.Len]
			for i, v := range w.model[x].Line(rows, l.Offset) {
				indices[i], rows[i] = v>>(shifts[i]&31)+1<<s.Bits, rowOf(v, shifts[i])
			}
		}
	})
	return index
}

// exponent commits to each token's exponent, and shows by two sums of Reads that the token fits with it, and would not with one less.
// For a token that overflows, the first sum shows instead that it doesn't fit with MaxShift.
func (b *builder) exponent(op *model.Op, f *model.Exponent) ID {
	e, s, shape := b.result(op), f.Scaling, b.model.Tensors[f.In].Shape
	index := b.quotients(f.In, op.Out, e, s)
	b.quotientsBy[op.Out] = index

	rank := len(shape)
	total := func(squares ID) ID {
		return b.sum(b.shape(e), tensor.Term{Coef: 1, Summed: shape[:rank-1], Factors: []tensor.View{tensor.At(squares, append(tensor.Count(1, rank), 0)...)}})
	}
	coarse := total(b.ofQuotient(index, s, "coarse squares", func(z int32) int32 { return s.Square(z >> 1) }))
	fine := total(b.ofQuotient(index, s, "fine squares", s.Square))
	b.step(func(w *witness) {
		shifts := s.Shifts(w.model[op.Out])
		w.Arrays[coarse], w.Arrays[fine] = w.zeros(b.shape(e), w.Rows), w.zeros(b.shape(e), w.Rows)
		parallel.Ranges(len(shifts), model.TokensPerTask, func(lo, hi int) {
			s.Squares(w.Arrays[coarse].Ints[lo:hi], w.Arrays[fine].Ints[lo:hi], w.model[f.In], len(shifts), lo, shifts[lo:hi])
		})
	})

	choose := func(name string, from, before, after int32) ID {
		return b.ofExponent(e, s, name, func(e int32) int32 {
			if e < from {
				return before
			}
			return after
		})
	}
	sign, offset := choose("signs", s.MaxShift()+1, -1, 1), choose("offsets", s.MaxShift()+1, s.Cap, -s.Cap-1)
	most := int64(shape[:rank-1].Len()) * int64(s.Cap+1)
	b.small(b.sum(b.shape(e), tensor.Times(1, tensor.Whole(sign, 1), tensor.Whole(coarse, 1)), b.whole(1, offset)), most)
	b.small(b.sum(b.shape(e), b.whole(1, fine), b.whole(-1, choose("least", 1, 0, s.Cap+1))), most)
	return e
}

// shift is a Read at the index of its exponent. A slice that lacks that op makes the index again.
func (b *builder) shift(op *model.Op, f *model.Shift) ID {
	e, s, shape := b.commit(b.name(f.Exponent)), f.Scaling, b.model.Tensors[op.Out].Shape
	index, ok := b.quotientsBy[f.Exponent]
	if !ok {
		index = b.quotients(f.In, f.Exponent, e, s)
	}
	halves := b.ofQuotient(index, model.Scaling{Bits: s.Bits}, "halves", func(z int32) int32 { return (z + 1) >> 1 })
	fits := b.ofExponent(e, s, "fits", func(e int32) int32 { return min(s.MaxShift()+1-e, 1) })
	y := b.sum(shape, tensor.Times(1, tensor.Whole(halves, len(shape)), byToken(fits, shape)))
	b.holds(y, op.Out)
	b.step(func(w *witness) {
		if tensor.RangeOf(w.Array(fits).Ints).Lo == 1 {
			w.Arrays[halves] = w.model[op.Out]
		}
	})
	return y
}
