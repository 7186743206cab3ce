package lower

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// max commits to the maximum, and shows both that no value exceeds it and that one value equals it.
//
// That value's place is coarse·width + fine, and each of the two is a one-hot vector. They can point past
// the axis's end, where a view gives zero. So the values are first shifted to start at zero: a maximum
// of zero is then one that every value attains.
func (b *builder) max(op *model.Op, f *model.Max) ID {
	greatest, r := b.result(op), b.model.Tensors[f.In].Range()
	x := b.shifted(b.name(f.In), -r.Lo)
	shape, rank := b.shape(x), len(b.shape(x))
	along := func(n int) tensor.Shape { return slices.Replace(slices.Clone(shape), f.Axis, f.Axis+1, n) }
	// at reads a tensor's axis at the given variable, and its others as they are.
	at := func(id ID, variable int) tensor.View {
		return tensor.At(id, slices.Replace(tensor.Count(0, rank), f.Axis, f.Axis+1, variable)...)
	}
	shifted := b.shifted(greatest, -r.Lo)
	b.small(b.sum(shape, tensor.Times(1, at(shifted, tensor.First)), b.whole(-1, x)), r.Hi-r.Lo)

	n := shape[f.Axis]
	width := 1 << ((poly.Vars(n) + 1) / 2)
	coarse, fine := b.committed(along((n+width-1)/width)), b.committed(along(width))
	b.step(func(w *witness) {
		for _, id := range []ID{coarse, fine} {
			w.Arrays[id] = tensor.NewArray(w.Alloc, b.shape(id), w.Rows, tensor.Byte)
			clear(w.Arrays[id].Bytes)
		}
		pointAtMax(w.Arrays[coarse], w.Arrays[fine], w.model[f.In], w.model[op.Out], f.Axis)
	})
	summed := func(coef int64, n int, factors ...tensor.View) tensor.Term {
		return tensor.Term{Coef: coef, Summed: []int{n}, Factors: factors}
	}
	for _, oneHot := range []ID{coarse, fine} {
		b.below(oneHot, 2)
		b.zero(along(1), summed(1, b.shape(oneHot)[f.Axis], at(oneHot, rank)), tensor.Times(-1))
	}
	blocks := at(x, rank)
	blocks.Indices[f.Axis].Steps = append(blocks.Indices[f.Axis].Steps, tensor.Step{Var: f.Axis, Stride: width})
	candidates := b.sum(b.shape(coarse), summed(1, width, at(fine, rank), blocks))
	b.zero(along(1), summed(1, b.shape(coarse)[f.Axis], at(coarse, rank), at(candidates, rank)), b.whole(-1, shifted))
	return greatest
}

// pointAtMax sets the one-hot vectors to the first place of each maximum.
func pointAtMax(coarse, fine, x, greatest *tensor.Array, axis int) {
	n, blocks, width := x.Shape[axis], coarse.Shape[axis], fine.Shape[axis]
	inner := x.Shape[axis+1:].Len() * x.Rows
	parallel.Ranges(greatest.Len(), max(1, 1<<16/n), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			outer, within, place := i/inner, i%inner, 0
			for x.At((outer*n+place)*inner+within) != greatest.At(i) {
				place++
			}
			coarse.Bytes[(outer*blocks+place/width)*inner+within] = 1
			fine.Bytes[(outer*width+place%width)*inner+within] = 1
		}
	})
}
