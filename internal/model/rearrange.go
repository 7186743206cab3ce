package model

// This file is the operators that move values about: Gather with constant indices,
// Slice, Split and Transpose, and the sums along an axis.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// count returns 0, 1, … n - 1.
func count(n int) []int {
	list := make([]int, n)
	for i := range list {
		list[i] = i
	}
	return list
}

func picked[T any](list []T, indices []int) []T {
	result := make([]T, len(indices))
	for i, at := range indices {
		result[i] = list[at]
	}
	return result
}

// rearrange returns the value of the shape dims whose i-th element is v's from(i)-th.
// The caller sees to it that requests stay apart.
func (im *importer) rearrange(v value, dims []int, from func(i int) int) (value, error) {
	x, ok := v.(*activation)
	if !ok {
		t := v.(*constant).plain()
		if onnx.Count(dims) > max(t.Len(), maxWidth) {
			return nil, errors.New("it expands constants: export the model with constant folding")
		}
		y, size := &onnx.Tensor{Type: t.Type, Dims: dims}, t.Type.Size()
		for i := range y.Len() {
			y.Data = append(y.Data, t.Data[from(i)*size:][:size]...)
		}
		return &constant{Tensor: y}, nil
	}
	width := onnx.Count(dims) / im.batch
	if width == 0 || width > maxWidth || onnx.Count(dims) == math.MaxInt32 {
		return nil, errors.New("its output is empty, or too large")
	}
	starts := []int{0}
	for _, part := range x.parts {
		starts = append(starts, starts[len(starts)-1]+part.width)
	}
	y := &activation{dims: dims, typ: x.typ}
	for i := 0; i < width; {
		part, _ := slices.BinarySearch(starts[1:], from(i)+1)
		var channels []int
		for ; i < width && starts[part] <= from(i) && from(i) < starts[part+1]; i++ {
			channels = append(channels, from(i)-starts[part])
		}
		e, err := im.pick(x.parts[part], channels, map[*expr]*expr{})
		if err != nil {
			return nil, err
		}
		if y.parts = append(y.parts, e); len(y.parts) > maxParts {
			return nil, errors.New("it interleaves too many pieces: flatten them, and concatenate those")
		}
	}
	return y, nil
}

// pick returns some channels of an expression, by picking those of its sources.
func (im *importer) pick(e *expr, channels []int, done map[*expr]*expr) (_ *expr, err error) {
	if len(channels) == e.width && slices.Equal(channels, count(e.width)) {
		return e, nil
	}
	if done[e] != nil {
		return done[e], nil
	}
	y := *e
	y.width, done[e] = len(channels), &y
	switch e.kind {
	case literal:
		if len(e.values) > 1 {
			y.values = picked(e.values, channels)
		}
	case call:
		y.args = make([]*expr, len(e.args))
		for i := 0; i < len(e.args) && err == nil; i++ {
			y.args[i], err = im.pick(e.args[i], channels, done)
		}
	case rawInput:
		if y.columns = channels; e.columns != nil {
			y.columns = picked(e.columns, channels)
		}
	case ending:
		if y.stages = append(slices.Clone(e.stages), Stage{"Pick", floats(channels)}); y.width > e.width {
			err = errAfterEnding
		}
	case lookedUp:
		l := *e.lookup
		l.cells, y.lookup = picked(l.cells, channels), &l
	case accumulated:
		err = errors.New("it picks from a product that was not quantized: quantize the output of every Gemm and MatMul, as quantize_static does")
	case dequantized:
		key := fmt.Sprint("pick", e.tensor, channels)
		if _, ok := im.made[key]; !ok {
			d, err := newPicker(e.width, channels)
			if err != nil {
				return nil, err
			}
			im.made[key] = im.emit(Op{In: []TensorID{e.tensor}, Dense: d}, y.width)
		}
		y.tensor = im.made[key]
	}
	return &y, err
}

// take is Gather: it replaces an axis by the given indices, which have a shape.
func (im *importer) take(v value, axis int, indices, shape []int) (value, error) {
	old := dimsOf(v)
	axis, ok := resolve(axis, len(old))
	if !ok {
		return nil, errAxis
	}
	if _, isActivation := v.(*activation); isActivation && axis == 0 && im.batch > 1 {
		return nil, errMixesRequests
	}
	for i, index := range indices {
		if indices[i], ok = resolve(index, old[axis]); !ok {
			return nil, errors.New("its index is out of range")
		}
	}
	inner := onnx.Count(old[axis+1:])
	return im.rearrange(v, slices.Concat(old[:axis], shape, old[axis+1:]), func(i int) int {
		return (i/inner/len(indices)*old[axis]+indices[i/inner%len(indices)])*inner + i%inner
	})
}

// listOf returns what was an attribute in early opsets, and an input since.
func listOf(n *onnx.Node, attribute string, input value) ([]int, error) {
	if input == nil {
		return onnx.Attribute(n, attribute, []int(nil)), nil
	}
	return constantIndices(input)
}

func (im *importer) slice(n *onnx.Node, in []value) (y value, err error) {
	var lists [4][]int
	for i, name := range []string{"starts", "ends", "axes", "steps"} {
		if lists[i], err = listOf(n, name, in[1+i]); err != nil {
			return nil, err
		}
	}
	starts, ends, axes, steps := lists[0], lists[1], lists[2], lists[3]
	if axes == nil {
		axes = count(len(starts))
	}
	if steps == nil {
		steps = slices.Repeat([]int{1}, len(starts))
	}
	if len(starts) > maxRank || len(ends) != len(starts) || len(axes) != len(starts) || len(steps) != len(starts) || slices.Contains(steps, 0) {
		return nil, errors.New("its starts, ends, axes and steps don't match")
	}
	y = in[0]
	for i, step := range steps {
		axis, ok := resolve(axes[i], len(dimsOf(y)))
		if !ok || dimsOf(y)[axis] > maxCells {
			return nil, errAxis
		}
		// ONNX Runtime takes the greatest integer for "to the end" even going backwards, where the standard doesn't.
		if step < 0 && ends[i] == math.MaxInt32 {
			return nil, errors.New("it steps backwards to an end that is beyond the last element")
		}
		size := dimsOf(y)[axis]
		start, _ := resolve(starts[i], size)
		end, _ := resolve(ends[i], size)
		if start = max(start, 0); step < 0 {
			start = min(start, size-1)
		}
		var indices []int
		for at := start; 0 <= at && at < size && (step > 0 && at < end || step < 0 && at > end); at += step {
			indices = append(indices, at)
		}
		if len(indices) < size || step < 0 {
			if y, err = im.take(y, axis, indices, []int{len(indices)}); err != nil {
				return nil, err
			}
		}
	}
	return y, nil
}

var errSplit = errors.New("its sizes don't match its input and outputs")

// split returns a []value, one for each of the node's outputs.
func (im *importer) split(n *onnx.Node, in []value) (value, error) {
	dims := dimsOf(in[0])
	axis, ok := resolve(onnx.Attribute(n, "axis", 0), len(dims))
	if !ok || dims[axis] > maxWidth {
		return nil, errAxis
	}
	sizes, err := listOf(n, "split", in[1])
	if err != nil {
		return nil, err
	}
	outputs, uneven := onnx.Lookup[int](n, "num_outputs")
	if uneven && outputs != len(n.Out) || !uneven && sizes == nil && dims[axis]%len(n.Out) != 0 {
		return nil, errSplit
	}
	rest, pieces := count(dims[axis]), make([]value, len(n.Out))
	for i := range pieces {
		size := min(len(rest), (dims[axis]+len(pieces)-1)/len(pieces))
		if i < len(sizes) {
			size = sizes[i]
		}
		if size < 0 || size > len(rest) || sizes != nil && len(sizes) != len(pieces) {
			return nil, errSplit
		}
		if pieces[i], err = im.take(in[0], axis, rest[:size], []int{size}); err != nil {
			return nil, err
		}
		rest = rest[size:]
	}
	if len(rest) > 0 {
		return nil, errSplit
	}
	return pieces, nil
}

// permute is Transpose on an activation.
func (im *importer) permute(x *activation, order []int) (value, error) {
	if order == nil {
		order = count(len(x.dims))
		slices.Reverse(order)
	}
	if !slices.Equal(slices.Sorted(slices.Values(order)), count(len(x.dims))) {
		return nil, errAxis
	}
	if im.batch > 1 && order[0] != 0 {
		return nil, errMixesRequests
	}
	dims := picked(x.dims, order)
	return im.rearrange(x, dims, func(i int) (from int) {
		for j, size := range slices.Backward(dims) {
			from, i = from+i%size*onnx.Count(x.dims[order[j]+1:]), i/size
		}
		return from
	})
}

// reduce is ReduceSum or ReduceMean along one axis, as pools embeddings. It is a
// product whose weights are zeros and ones.
func (im *importer) reduce(n *onnx.Node, in []value) (value, error) {
	axes, err := listOf(n, "axes", in[1])
	x, ok := in[0].(*activation)
	if err != nil || !ok || len(axes) != 1 {
		return nil, errors.New("it is supported only on an activation, along one axis")
	}
	q, ok := x.uniform()
	if !ok || x.typ != onnx.Float {
		return nil, errors.New("its input is not quantized: take the float model and " + quantizeAdvice + ", leaving out no node")
	}
	axis, ok := resolve(axes[0], len(x.dims))
	if !ok || axis == 0 && im.batch > 1 {
		return nil, errMixesRequests
	}
	n.Ignore("noop_with_empty_axes")
	terms, inner, fanIn := x.dims[axis], onnx.Count(x.dims[axis+1:]), x.width()
	width := fanIn / terms
	if onnx.Count([]int{fanIn, width}) > maxCells {
		return nil, errors.New("its input is too large")
	}
	if n.Op == "ReduceMean" {
		q.scale /= float32(terms)
	}
	l := &linear{
		node: im.node, in: x.tensors(), weights: make([]int16, width*fanIn), biased: true,
		bias: slices.Repeat([]int64{-int64(terms) * int64(q.zero)}, width), scales: slices.Repeat([]float32{q.scale}, width),
	}
	for k := range fanIn {
		l.weights[(k/inner/terms*inner+k%inner)*fanIn+k] = 1
	}
	dims := slices.Clone(x.dims)
	if dims[axis] = 1; onnx.Attribute(n, "keepdims", 1) == 0 {
		dims = slices.Delete(dims, axis, axis+1)
	}
	return &activation{dims, onnx.Float, []*expr{l.expr()}}, nil
}
