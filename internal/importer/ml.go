package importer

// This file is the operators of scikit-learn's exporter.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

var mlOperators = map[string]operator{
	"Scaler":                {1, true, (*importer).scaler},
	"ArrayFeatureExtractor": {2, true, (*importer).extractFeatures},
}

// scaler is StandardScaler.
func (im *importer) scaler(n *onnx.Node, in []value) (value, error) {
	dims := dimsOf(in[0])
	offset, scale := onnx.Attribute(n, "offset", []float32(nil)), onnx.Attribute(n, "scale", []float32(nil))
	// On more dimensions, ONNX Runtime doesn't broadcast along the last.
	if len(dims) != 1 && len(dims) != 2 || len(offset) != len(scale) || len(scale) != 1 && len(scale) != dims[len(dims)-1] {
		return nil, errors.New("it must have a batch of vectors, and an offset and a scale for all columns or for each")
	}
	y, err := im.castTo(in[0], onnx.Float)
	if err != nil {
		return nil, err
	}
	y, err = im.call("Sub", n, y, constantOf(onnx.Float, []int{len(offset)}, offset...))
	if err != nil {
		return nil, err
	}
	return im.call("Mul", n, y, constantOf(onnx.Float, []int{len(scale)}, scale...))
}

// extractFeatures both picks columns, and names the class that an ArgMax chose.
func (im *importer) extractFeatures(_ *onnx.Node, in []value) (value, error) {
	class, names := in[1].(*activation)
	if !names {
		columns, err := constantInts(in[1])
		if err != nil {
			return nil, err
		}
		if len(dimsOf(in[0])) < 2 || slices.ContainsFunc(columns, func(c int) bool { return c < 0 }) {
			return nil, errors.New("it must pick from a batch, with indices that are not negative")
		}
		return im.take(in[0], -1, columns, len(columns))
	}
	labels, err := constantInts(in[0])
	if err != nil || len(labels) == 0 || !in[0].(*constant).exactInFloat32() || !class.has(ending) {
		return nil, errors.New("it is supported only for naming the class that an ArgMax chose, with integers below 2^24")
	}
	return im.then(class, class.dims, typeOf(in[0]), stage("Label", mapped(labels, func(v int) float32 { return float32(v) })...))
}
