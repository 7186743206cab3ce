package slice

// A list of extension elements is committed as a tensor with a line for each limb (docs/reference/protocol.md, section 8.4).

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

const limbCount = len(field.Ext{})

// addLimbs adds the tensor of so many extension elements. It goes in the last matrix.
func (l *layout) addLimbs(n int) ID {
	l.limbs = append(l.limbs, l.add(Tensor{Kind: Committed, Shape: tensor.Shape{limbCount, n}, Shared: true}))
	return l.limbs[len(l.limbs)-1]
}

// openLimbs hands the opening the value of such a list's extension (protocol.md, section 8.4, step 3). It is one evaluation, since
//
//	X^k = (1 + X)·(1 + X²)·eq((X/(1 + X), X²/(1 + X²)), k).
//
// The claim is not settled, so the list's padding is the prover's choice.
func (s *session) openLimbs(id ID, at point, value wire) {
	at = slices.Clip(at)
	for _, x := range []field.Ext{poly.Basis(1), poly.Basis(2)} {
		inverse := field.ExtOne.Add(x).Inv()
		at, value = append(at, s.Const(x.Mul(inverse))), s.Mul(value, s.Const(inverse))
	}
	s.open(evaluation{tensor: id, at: at, value: value})
}

// setLimbs makes a list a part of the witness.
func (p *prover) setLimbs(id ID, list field.Vec) {
	p.witness.Arrays[id] = p.limbsOf(list, p.tensors[id].Shape[1])
}

// limbsOf has a line for each limb of a list's first n entries.
func (p *prover) limbsOf(list field.Vec, n int) *tensor.Array {
	shape := tensor.Shape{limbCount, n}
	limbs := arena.Make[field.Elem](p.scratch, shape.Len())
	parallel.For(limbCount, func(k int) {
		line := limbs[k*shape[1]:][:shape[1]]
		for i := range field.Packs(len(line)) {
			copy(line[i*field.Lanes:], list[i][k][:])
		}
		field.ToInt32s(field.AsInt32s(line), line)
	})
	return tensor.Ints(shape, field.AsInt32s(limbs))
}

// limbColumns has a column for each limb of a list.
func limbColumns(a *tensor.Array) (columns []logup.Column) {
	for k := range limbCount {
		columns = append(columns, func(dst []field.Elem, offset int) { elems(a, dst, k*a.Shape[1]+offset) })
	}
	return columns
}
