package importer

// This file makes a tensor of integers that are held elsewhere, in any order, with as few and as plain Sums as it can.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// maxRuns bounds the pieces into which an axis is cut, since each is a term for the verifier.
const maxRuns = 256

// arrange returns a tensor of the given shape with an expression's integers: those of held leaves, with their offsets
// and without their scales, and the values of literals. The expression may join such leaves.
func (im *importer) arrange(e *expr, shape tensor.Shape) model.TensorID {
	switch e.kind {
	case literal:
		values := make([]int32, e.size)
		for i := range values {
			values[i] = int32(e.parameter(i))
		}
		return im.b.Constant(tensor.Ints(shape, values))
	case joined:
		return im.arrangeJoined(e, shape)
	}
	if e.from == nil && slices.Equal(e.shape, shape) {
		return im.b.Linear(e.tensor, 1, int64(e.offset))
	}
	from := e.elements()
	for _, own := range []tensor.Shape{shape, from.ownShape()} {
		view, ok := e.view(own)
		if !ok {
			continue
		}
		terms := []tensor.Term{tensor.Times(1, view)}
		if e.offset != 0 {
			terms = append(terms, tensor.Times(int64(e.offset)))
		}
		return im.b.Reshape(im.b.Sum(own, terms...), shape...)
	}
	return im.arrangeIrregular(e, shape)
}

// view returns the view that reads a held leaf's tensor as a tensor of the given shape, if there is one.
func (e *expr) view(shape []int) (tensor.View, bool) {
	from := e.elements()
	strides, ok := from.affine(shape)
	if !ok || len(shape) > tensor.MaxRank {
		return tensor.View{}, false
	}
	rest := tensor.Index{Offset: int(from[0])}
	for variable, stride := range strides {
		if stride != 0 {
			rest.Steps = append(rest.Steps, tensor.Step{Var: variable, Stride: stride})
		}
	}
	// rest is one flat index into the whole tensor. An index costs the verifier the product of the axes that it spans, so
	// split it into as many as possible. Going back from the last axis, write rest = outer·length + inner. If inner
	// always stays below length, it becomes the index of those axes. Otherwise they are merged with the axis before.
	view, length := tensor.View{Tensor: e.tensor}, 1
	for axis, d := range slices.Backward(e.shape) {
		length *= d
		rest.Axes++
		inner, outer := tensor.Index{Axes: rest.Axes, Offset: rest.Offset % length}, tensor.Index{Offset: rest.Offset / length}
		for _, s := range rest.Steps {
			if s.Stride%length == 0 {
				outer.Steps = append(outer.Steps, tensor.Step{Var: s.Var, Stride: s.Stride / length})
			} else {
				inner.Steps = append(inner.Steps, s)
			}
		}
		if axis == 0 || inner.Range(shape).Within(tensor.Range{Hi: int64(length) - 1}) {
			view.Indices = slices.Insert(view.Indices, 0, inner)
			rest, length = outer, 1
		}
	}
	return view, true
}

// arrangeJoined concatenates along an axis on which the parts follow each other.
func (im *importer) arrangeJoined(e *expr, shape tensor.Shape) model.TensorID {
	parts := e.parts()
	for axis := range shape {
		inner := shape[axis+1:].Len()
		starts, aligned := []int{0}, true
		for i := 0; i < len(parts) && aligned; i++ {
			aligned = parts[i] == parts[i/inner%shape[axis]*inner]
		}
		for index := 1; index < shape[axis]; index++ {
			if parts[index*inner] != parts[(index-1)*inner] {
				starts = append(starts, index)
			}
		}
		if aligned && len(starts) <= max(maxRuns, len(e.args)) {
			return im.concatenate(e, shape, axis, starts)
		}
	}
	whole := mapped(e.args, func(part *expr) model.TensorID { return im.arrange(part, tensor.Shape{part.size}) })
	return im.arrange(im.held(im.b.Concat(0, whole...), 1).pick(e.elements()), shape)
}

// concatenate arranges each run of an axis by itself.
func (im *importer) concatenate(e *expr, shape tensor.Shape, axis int, starts []int) model.TensorID {
	runs := make([]model.TensorID, len(starts))
	for i, end := range append(starts[1:len(starts):len(starts)], shape[axis]) {
		own := slices.Clone(shape)
		own[axis] = end - starts[i]
		runs[i] = im.arrange(e.pick(along(shape, axis, tensor.Count(starts[i], end))), own)
	}
	return im.b.Concat(axis, runs...)
}

// arrangeIrregular cuts an axis wherever its stride changes, or folds one that has a period. Failing that, it multiplies by
// a matrix that selects.
func (im *importer) arrangeIrregular(e *expr, shape tensor.Shape) model.TensorID {
	const fewRuns = 8
	from, large := e.elements(), e.size*e.shape.Len() > 1<<16
	for axis := range shape {
		inner, starts := shape[axis+1:].Len(), []int{0}
		step := func(index int) int32 { return from[index*inner] - from[(index-1)*inner] }
		for index := 2; index < shape[axis]; index++ {
			if index >= starts[len(starts)-1]+2 && step(index) != step(index-1) {
				starts = append(starts, index)
			}
		}
		if len(starts) > 1 && (len(starts) <= fewRuns || large && len(starts) <= maxRuns) {
			return im.concatenate(e, shape, axis, starts)
		}
	}
	for axis := 0; large && axis < len(shape) && len(shape) < tensor.MaxRank; axis++ {
		period := from.period(shape[axis], shape[axis+1:].Len())
		switch folds := shape[axis] / period; {
		case period == 1:
		case folds*period < shape[axis]:
			return im.concatenate(e, shape, axis, []int{0, folds * period})
		default:
			return im.b.Reshape(im.arrange(e, slices.Concat(shape[:axis], tensor.Shape{folds, period}, shape[axis+1:])), shape...)
		}
	}
	if axis := slices.Index(shape, 2); large && axis >= 0 { // whose two halves may have different strides
		return im.concatenate(e, shape, axis, []int{0, 1})
	}
	n := e.shape.Len()
	matrix := &tensor.Array{Shape: tensor.Shape{e.size, n}, Rows: 1}
	if e.size*n <= 1<<26 && im.afford(0) == nil {
		matrix.Shorts = make([]int16, e.size*n)
		for i, source := range from {
			matrix.Shorts[i*n+int(source)] = 1
		}
	} else {
		im.b.Refuse("it takes %d of %d values in an order that has no pattern, which would need too large a matrix", e.size, n)
	}
	flat := tensor.View{Tensor: e.tensor, Indices: []tensor.Index{{Axes: len(e.shape), Steps: []tensor.Step{{Var: 1, Stride: 1}}}}}
	selected := tensor.Term{Coef: 1, Summed: []int{n}, Factors: []tensor.View{tensor.At(im.b.Constant(matrix), 0, 1), flat}}
	return im.b.Reshape(im.b.Sum(tensor.Shape{e.size}, selected, tensor.Times(int64(e.offset))), shape...)
}
