package importer

// This file is the operators that give the same elements another shape.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/tensor"
)

var shapeOperators = map[string]operator{
	"Identity":  {1, true, (*importer).identity},
	"Dropout":   {3, true, (*importer).dropout},
	"Reshape":   {2, true, reshaping(reshape)},
	"Flatten":   {1, true, reshaping(flatten)},
	"Squeeze":   {2, true, reshaping(squeeze)},
	"Unsqueeze": {2, true, reshaping(unsqueeze)},
}

// withDims gives one request's elements another shape.
func (im *importer) withDims(v value, dims []int) (value, error) {
	if onnx.Count(dims) != onnx.Count(dimsOf(v)) {
		return nil, fmt.Errorf("the shape %v can't become %v", dimsOf(v), dims[:min(len(dims), tensor.MaxRank)])
	}
	x, ok := v.(*activation)
	if ok {
		return &activation{dims, x.typ, x.expr}, nil
	}
	return v.(*constant).rearranged(dims, strided(dims, stridesOf(dims), 0)), nil
}

// reshaping is the operator whose new shape f works out from the old, both as the graph has them.
func reshaping(f func(n *onnx.Node, old []int, in []value) ([]int, error)) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		dims, err := f(n, im.graphDims(in[0]), in)
		if err != nil {
			return nil, err
		}
		if len(dims) > tensor.MaxRank {
			return nil, errTooLarge
		}
		dims, err = im.requestDims(in[0], dims)
		if err != nil {
			return nil, err
		}
		return im.withDims(in[0], dims)
	}
}

func (im *importer) identity(_ *onnx.Node, in []value) (value, error) { return in[0], nil }

func (im *importer) dropout(n *onnx.Node, in []value) (value, error) {
	n.Ignore("ratio", "seed")
	training, ok := in[2].(*constant)
	if in[2] != nil && (!ok || training.Len() != 1 || training.Type != onnx.Bool || training.Int(0) != 0) {
		return nil, errTraining
	}
	return in[0], nil
}

var errTraining = errors.New("it is in training mode: export the model for inference")

func reshape(n *onnx.Node, old []int, in []value) ([]int, error) {
	dims, err := listOf(n, "shape", in[1])
	if err != nil {
		return nil, err
	}
	copiesZeros := onnx.Attribute(n, "allowzero", 0) == 0
	for i, d := range dims {
		if d == 0 && i < len(old) && copiesZeros {
			dims[i] = old[i]
		}
	}
	open := slices.Index(dims, -1)
	if open >= 0 {
		dims[open] = 1
		dims[open] = onnx.Count(old) / max(1, onnx.Count(dims))
	}
	return dims, nil
}

func flatten(n *onnx.Node, old []int, _ []value) ([]int, error) {
	axis, _ := resolve(onnx.Attribute(n, "axis", 1), len(old))
	if axis < 0 || axis > len(old) {
		return nil, errAxis
	}
	return []int{onnx.Count(old[:axis]), onnx.Count(old[axis:])}, nil
}

func squeeze(n *onnx.Node, old []int, in []value) ([]int, error) {
	axes, err := listOf(n, "axes", in[1])
	switch {
	case err != nil:
		return nil, err
	case in[1] != nil && len(axes) == 0:
		// ONNX infers that an empty list removes no axis, and ONNX Runtime's kernel removes all of size 1.
		return nil, errors.New("its list of axes is empty: leave it out")
	case len(axes) == 0:
		return picked(old, longAxes(old)), nil
	}
	for i := range axes {
		axis, ok := resolve(axes[i], len(old))
		if !ok || old[axis] != 1 {
			return nil, errors.New("its axis is out of range, or not of size 1")
		}
		axes[i] = axis
	}
	return picked(old, otherAxes(len(old), axes)), nil
}

func unsqueeze(n *onnx.Node, old []int, in []value) ([]int, error) {
	axes, err := listOf(n, "axes", in[1])
	if err != nil {
		return nil, err
	}
	rank := len(old) + len(axes)
	for i := range min(rank, tensor.MaxRank) {
		if i <= len(old) && (slices.Contains(axes, i) || slices.Contains(axes, i-rank)) {
			old = slices.Insert(old, i, 1)
		}
	}
	if len(old) != rank {
		return nil, errAxis
	}
	return old, nil
}
