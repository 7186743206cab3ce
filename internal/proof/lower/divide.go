package lower

import (
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// divide commits to the quotient, and bounds both it and the remainder. Without the first bound, every
// remainder would have some quotient in the field.
//
// With both, by·quotient + remainder is within 2^30 + 4·by of the least dividend. That is less than p,
// so it equals the dividend as an integer, and not only in the field. For a wide dividend both are within MaxWide + by of zero.
func (b *builder) divide(op *model.Op, f *model.Divide) ID {
	quotient, r := b.result(op), b.model.Tensors[op.Out].Range()
	if model.IsWide(b.model.Tensors[f.In].Range()) {
		most := model.MaxWide/f.By + 1 // the same for all such dividends, which so share a table
		b.between(quotient, -most, 2*int(most))
	} else {
		b.small(b.shifted(quotient, -r.Lo), r.Hi-r.Lo)
	}

	dividend, _ := b.inline(f.In)
	remainder := b.sum(b.shape(quotient), append(dividend, b.whole(-int64(f.By), quotient))...)
	b.step(func(w *witness) { w.Arrays[remainder] = remainders(w, op, f) })
	b.below(remainder, int(f.By))
	return quotient
}

// remainders computes them from the model's own tensors, so that the witness need not evaluate the dividend's Sum
// again.
func remainders(w *witness, op *model.Op, f *model.Divide) *tensor.Array {
	x, quotient := w.model[f.In], w.model[op.Out]
	a := tensor.NewArray(w.Alloc, x.Shape, w.Rows, tensor.Range{Hi: int64(f.By) - 1})
	tensor.Map(a, 1, []*tensor.Array{x, quotient}, func(_ int, out []int32, in [][]int32) {
		for i := range out {
			out[i] = in[0][i] - f.By*in[1][i]
		}
	})
	return a
}
