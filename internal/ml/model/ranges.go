package model

import (
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// This file bounds a Sum by interval arithmetic, channel by channel. The arithmetic
// saturates far beyond 32 bits, where any result is refused.

const huge = 1 << 61

func saturatingMul(a, b int64) int64 {
	if a != 0 && max(b, -b) > huge/max(a, -a) {
		if (a < 0) != (b < 0) {
			return -huge
		}
		return huge
	}
	return a * b
}

// AddRanges bounds a sum. It keeps a bound that has saturated as it is, so that no other term can seem to cancel it.
func AddRanges(a, b tensor.Range) tensor.Range {
	if max(-a.Lo, a.Hi, -b.Lo, b.Hi) >= huge {
		return tensor.Range{Lo: -huge, Hi: huge}
	}
	return tensor.Range{Lo: max(a.Lo+b.Lo, -huge), Hi: min(a.Hi+b.Hi, huge)}
}

// MulRanges bounds a product.
func MulRanges(a, b tensor.Range) tensor.Range {
	corners := []int64{saturatingMul(a.Lo, b.Lo), saturatingMul(a.Lo, b.Hi), saturatingMul(a.Hi, b.Lo), saturatingMul(a.Hi, b.Hi)}
	return tensor.Range{Lo: slices.Min(corners), Hi: slices.Max(corners)}
}

func exactly(v int64) tensor.Range { return tensor.Range{Lo: v, Hi: v} }

// sumRanges bounds each channel of a sum, or all of them at once if they are alike.
func (m *Model) sumRanges(shape tensor.Shape, terms []tensor.Term) []tensor.Range {
	ranges := make([]tensor.Range, shape[0])
	for _, t := range terms {
		of := m.termRanges(shape, t)
		for c := range ranges {
			ranges[c] = AddRanges(ranges[c], MulRanges(exactly(t.Coef), of(c)))
		}
	}
	if !slices.ContainsFunc(ranges, func(r tensor.Range) bool { return r != ranges[0] }) {
		return []tensor.Range{ranges[0]}
	}
	return ranges
}

// termRanges bounds a term, but for its coefficient, in each channel of the result.
func (m *Model) termRanges(shape tensor.Shape, t tensor.Term) func(channel int) tensor.Range {
	dims := t.Dims(shape)
	factors := [2]func(int) tensor.Range{func(int) tensor.Range { return exactly(1) }, func(int) tensor.Range { return exactly(1) }}
	constant := -1
	for i, v := range t.Factors {
		factors[i] = m.viewRanges(v, dims)
		if m.Tensors[v.Tensor].Constant != nil {
			constant = i
		}
	}
	if constant >= 0 {
		return m.weightedRanges(t.Factors[constant], dims, len(shape), factors[1-constant])
	}
	square := len(t.Factors) == 2 && reflect.DeepEqual(t.Factors[0], t.Factors[1])
	return func(c int) tensor.Range {
		r := MulRanges(factors[0](c), factors[1](c))
		if square {
			r.Lo = max(r.Lo, 0)
		}
		return MulRanges(r, exactly(int64(tensor.Shape(t.Summed).Len())))
	}
}

// viewRanges bounds what a view gives to each channel of the result.
func (m *Model) viewRanges(v tensor.View, dims []int) func(channel int) tensor.Range {
	t := &m.Tensors[v.Tensor]
	first, ranges := v.Indices[0], t.Ranges
	if len(first.Steps) != 1 || first.Steps[0].Var != 0 || !first.Plain(t.Shape[:1], dims) {
		ranges = []tensor.Range{t.Range()}
	}
	inside := v.Inside(t.Shape, dims)
	return func(c int) tensor.Range {
		if inside {
			return ranges[c%len(ranges)]
		}
		return ranges[c%len(ranges)].Hull(exactly(0))
	}
}

// weightedRanges bounds the sum of a constant times another factor, from the constant's own values.
func (m *Model) weightedRanges(v tensor.View, dims []int, rank int, other func(int) tensor.Range) func(int) tensor.Range {
	var kept, summed []int
	repeats := int64(1)
	for variable, n := range dims {
		switch {
		case v.Uses(variable) && variable < rank:
			kept = append(kept, variable)
		case v.Uses(variable):
			summed = append(summed, variable)
		case variable >= rank:
			repeats *= int64(n)
		}
	}
	a := m.Tensors[v.Tensor].Constant.Array()
	grid := tensor.NewGrid(v, a.Shape, dims, summed, kept)
	columns, rows := grid.Size()

	// For each element of the result, the sums of the negative and of the positive weights.
	signed := make([][2]int64, rows)
	inOrder := v.Plain(a.Shape, dims) && slices.Equal(v.Vars(), slices.Concat(kept, summed))
	parallel.Ranges(rows, max(1, 1<<16/columns), func(lo, hi int) {
		sources, weights := make([]int32, columns), make([]int32, columns)
		for row := lo; row < hi; row++ {
			if inOrder {
				a.Read(weights, row*columns)
			} else {
				grid.Sources(sources, 0, row)
				a.Gather(weights, sources, 0, 1)
			}
			var negative, all int64
			for _, w := range weights {
				negative, all = negative+int64(min(w, 0)), all+int64(w)
			}
			signed[row] = [2]int64{negative, all - negative}
		}
	})
	over := func(signed [][2]int64, x tensor.Range) tensor.Range {
		r := tensor.Range{Lo: huge, Hi: -huge}
		for _, s := range signed {
			r = r.Hull(AddRanges(MulRanges(exactly(s[0]), x), MulRanges(exactly(s[1]), x)))
		}
		return MulRanges(r, exactly(repeats))
	}
	if v.Uses(0) {
		each := rows / dims[0]
		return func(c int) tensor.Range { return over(signed[c*each:][:each], other(c)) }
	}
	known := map[tensor.Range]tensor.Range{}
	return func(c int) tensor.Range {
		x := other(c)
		if _, ok := known[x]; !ok {
			known[x] = over(signed, x)
		}
		return known[x]
	}
}
