package importer

// This file is what the operators that work along one axis have in common.

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// rows is an activation's integers, as a tensor that has a row along one of its axes for every index of the others.
type rows struct {
	b    *model.Builder
	x    model.TensorID
	axes []int // of the activation, that the tensor has
	axis int   // of the tensor
	n    int64 // the length of a row
}

// rows keeps the layout that the integers already have.
func (c *codes) rows(axis int) rows {
	axes := c.integers.layout(c.dims)
	if c.dims[axis] == 1 {
		axes = append(axes, axis)
	}
	return rows{&c.im.b, c.tensor(axes...), axes, slices.Index(axes, axis), int64(c.dims[axis])}
}

// provesFinely reports whether the rows of v are dequantized bytes, which are worth a finer proof than wider codes are.
func (im *importer) provesFinely(r rows, v value) bool {
	return !im.graph.Earlier && !isWide(v) && !v.(*activation).has(accumulated) && r.b.Range(r.x).Hull(tensor.Range{}).Len() <= 256
}

// layout lists the long axes of the shape dims in the order that a leaf's own tensor has them, if it has one.
func (e *expr) layout(dims []int) []int {
	axes := longAxes(dims)
	strides, ok := e.elements().affine(dims)
	if ok && e.kind != joined {
		slices.SortStableFunc(axes, func(a, b int) int { return cmp.Compare(strides[b], strides[a]) })
	}
	return axes
}

// shape is that of a tensor with a value for each row.
func (r rows) shape() tensor.Shape { return reducedDims(r.b.Shape(r.x), []int{r.axis}) }

// across is the view that gives every element its row's value.
func (r rows) across(t model.TensorID) tensor.View {
	vars := tensor.Count(0, len(r.axes))
	vars[r.axis] = tensor.First
	return tensor.At(t, vars...)
}

// total is the term that sums a product of one or two tensors along each row.
func (r rows) total(coef int64, factors ...model.TensorID) tensor.Term {
	vars := tensor.Count(0, len(r.axes))
	vars[r.axis] = len(vars)
	views := mapped(factors, func(t model.TensorID) tensor.View { return tensor.At(t, vars...) })
	return tensor.Term{Coef: coef, Summed: []int{int(r.n)}, Factors: views}
}

// belowMax returns how far each element is below the greatest of its row.
func (r rows) belowMax() model.TensorID {
	b := r.b
	// Both are in x's range, and by the definition of Max their difference is not negative.
	distance := tensor.Range{Hi: b.Range(r.x).Len() - 1}
	return b.BoundedSum(distance, b.Shape(r.x), tensor.Times(1, r.across(b.Max(r.x, r.axis))), tensor.Times(-1, b.Whole(r.x)))
}

// monotone emits a function of x that never rises, or never falls, in whichever form is cheaper.
func monotone(b *model.Builder, x model.TensorID, f func(x int64) int64) model.TensorID {
	r := b.Range(x)
	if r.Len() <= int64(min(max(1<<12, b.Shape(x).Len()), 1<<18)) {
		return b.Table(x, func(x int32) int32 { return int32(f(int64(x))) })
	}
	return b.Steps(x, monotoneSteps(r, f))
}

// monotoneSteps lists a monotone function's steps, by halving its range until a piece has one value at both ends.
func monotoneSteps(r tensor.Range, f func(x int64) int64) []model.Step {
	steps := []model.Step{{From: int32(r.Lo), Value: int32(f(r.Lo))}}
	var halve func(lo, hi, first, last int64)
	halve = func(lo, hi, first, last int64) {
		switch middle := lo + (hi-lo)/2; {
		case first == last:
		case middle == lo:
			steps = append(steps, model.Step{From: int32(hi), Value: int32(last)})
		default:
			y := f(middle)
			halve(lo, middle, first, y)
			halve(middle, hi, y, last)
		}
	}
	halve(r.Lo, r.Hi, f(r.Lo), f(r.Hi))
	return steps
}

// round12 rounds a number that is not negative to an integer of 12 significant bits, so that a function that spans many
// octaves has few steps. The result is within 1/2 of it, or within a factor of 1 ± 2^-12.
func round12(v float64) int64 {
	shift := max(0, bits.Len64(uint64(v))-12)
	return int64(math.RoundToEven(math.Ldexp(v, -shift))) << shift
}
