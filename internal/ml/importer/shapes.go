package importer

// This file is the operators that give the same elements another shape.

import (
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var shapeOperators = map[string]operator{
	"Identity":  {1, true, (*importer).identity},
	"Dropout":   {3, true, (*importer).dropout},
	"Reshape":   {2, true, (*importer).reshape},
	"Flatten":   {1, true, (*importer).reshape},
	"Squeeze":   {2, true, (*importer).reshape},
	"Unsqueeze": {2, true, (*importer).reshape},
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

// reshape works out the new shape from the old, both as the graph has them.
func (im *importer) reshape(n *onnx.Node, in []value) (value, error) {
	dims, err := onnx.Reshaped(n, im.graphDims(in[0]), listsOf(n, in))
	if err != nil {
		return nil, err
	}
	dims, err = im.requestDims(in[0], dims)
	if err != nil {
		return nil, err
	}
	return im.withDims(in[0], dims)
}

func listsOf(n *onnx.Node, in []value) onnx.Lists {
	return func(attribute string, i int) ([]int, error) { return listOf(n, attribute, in[i]) }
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
