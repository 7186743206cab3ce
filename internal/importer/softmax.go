package importer

import (
	"errors"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

var softmaxOperators = map[string]operator{
	"Softmax":        {1, true, (*importer).softmax},
	"LogSoftmax":     {1, true, (*importer).softmax},
	"QLinearSoftmax": {5, true, (*importer).qLinearSoftmax},
	"ArgMax":         {1, true, (*importer).argMax},
}

// overRequest checks that an axis runs over all of one request's values.
func (im *importer) overRequest(v value, axis int) (*activation, int, error) {
	x, ok := v.(*activation)
	if !ok {
		return nil, 0, errConstant
	}
	axis, err := im.axis(x, axis)
	if err == nil && x.dims[axis] != x.size {
		err = errors.New("it is supported only over all of a request's values, along one axis")
	}
	return x, axis, err
}

func (im *importer) softmax(n *onnx.Node, in []value) (value, error) {
	axis := -1
	if n.Domain == "" && n.Version < 13 {
		axis = 1
	}
	// Before opset 13 it runs over the later axes too, and overRequest sees to it that those are of size 1.
	n.Ignore("opset")
	x, _, err := im.overRequest(in[0], onnx.Attribute(n, "axis", axis))
	if err != nil {
		return nil, err
	}
	return im.then(x, x.dims, onnx.Float, stage(strings.TrimPrefix(n.Op, "QLinear")))
}

func (im *importer) qLinearSoftmax(n *onnx.Node, in []value) (value, error) {
	x, err := im.dequantizeEach(in[:3])
	if err != nil {
		return nil, err
	}
	y, err := im.softmax(n, x)
	if err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[3], in[4], typeOf(in[0]), 0)
}

func (im *importer) argMax(n *onnx.Node, in []value) (value, error) {
	x, axis, err := im.overRequest(in[0], onnx.Attribute(n, "axis", 0))
	if err != nil {
		return nil, err
	}
	if onnx.Attribute(n, "select_last_index", 0) != 0 {
		return nil, errors.New("select_last_index is not supported: take the first of equal values")
	}
	dims := reducedDims(x.dims, []int{axis})
	if onnx.Attribute(n, "keepdims", 1) == 0 {
		dims = slices.Delete(dims, axis, axis+1)
	}
	return im.then(x, dims, onnx.Int64, stage("ArgMax"))
}
