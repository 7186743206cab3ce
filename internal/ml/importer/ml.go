package importer

// This file is the operators of scikit-learn's exporter.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var mlOperators = map[string]operator{
	"Scaler":                {1, true, (*importer).scaler},
	"ArrayFeatureExtractor": {2, true, (*importer).extractFeatures},
	"LabelEncoder":          {1, true, (*importer).labelEncoder},
	"ZipMap":                {1, true, (*importer).zipMap},
}

// scaler is StandardScaler.
func (im *importer) scaler(n *onnx.Node, in []value) (value, error) {
	dims := dimsOf(in[0])
	offset, scale := onnx.Attribute(n, "offset", []float32(nil)), onnx.Attribute(n, "scale", []float32(nil))
	// On more dimensions, ONNX Runtime doesn't broadcast along the last.
	if len(dims) != 1 && len(dims) != 2 || len(offset) != len(scale) || len(scale) != 1 && len(scale) != dims[len(dims)-1] {
		return nil, errors.New("it must have a batch of vectors, and an offset and a scale for all columns or for each")
	}
	offsets, scales := constantOf(onnx.Float, []int{len(offset)}, offset...), constantOf(onnx.Float, []int{len(scale)}, scale...)
	if typeOf(in[0]) == onnx.Double {
		return im.scaleDoubles(in[0], offsets, scales)
	}
	y, err := im.castTo(in[0], onnx.Float)
	if err != nil {
		return nil, err
	}
	y, err = im.call("Sub", n, y, offsets)
	if err != nil {
		return nil, err
	}
	return im.call("Mul", n, y, scales)
}

// scaleDoubles rounds only its result to float32, as ONNX Runtime does.
func (im *importer) scaleDoubles(v value, offsets, scales *constant) (value, error) {
	f := &function{name: "Scaler", apply: func(x arguments) float64 { return (x[0] - x[1]) * x[2] }}
	x, ok := v.(*activation)
	switch {
	case !ok:
		return fold(f, onnx.Float, []value{v, offsets, scales})
	case x.kind != call && x.has(literal):
		return nil, errors.New("it scales doubles that are constants together with others: scale those by themselves")
	}
	return im.callOn(f, x.dims, onnx.Float, []value{x, offsets, scales})
}

// extractFeatures both picks columns, and names the class that an ArgMax chose.
func (im *importer) extractFeatures(n *onnx.Node, in []value) (value, error) {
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
	labels, ok := in[0].(*constant)
	proved := ok && class.kind == held && im.span(class.expr).Within(tensor.Range{Hi: int64(labels.Len()) - 1})
	if !ok || len(labels.Dims) != 1 || !class.has(ending) && !proved || !isIndex(class.typ) || labels.Len() == 0 {
		return nil, errors.New("with indices that depend on the request, it is supported only for naming the class that an ArgMax chose")
	}
	if !proved && !class.endingWithin(tensor.Range{Hi: int64(labels.Len()) - 1}) {
		return nil, errors.New("it has no label for some classes")
	}
	// Its result is one row however many requests there are, so with a fixed batch that row must be flattened at
	// once.
	dims := []int{1, class.size}
	if im.batch > 1 && !im.onlyFlattened(n.Out[0]) {
		return nil, errMixesRequests
	}
	if labels.Type == onnx.String {
		y, err := im.then(class, dims, onnx.String)
		if err == nil {
			y.labels = labels.Strings
		}
		return y, err
	}
	values := mapped(tensor.Count(0, labels.Len()), labels.plain().At)
	if !holds(typeOf(labels), slices.Min(values)) || !holds(typeOf(labels), slices.Max(values)) {
		return nil, errOverflow
	}
	return im.then(class, dims, typeOf(labels), receipt.Stage{Op: "Label", Values: values, Double: true})
}

// onlyFlattened reports whether nothing is done with a value but to reshape it to one dimension.
func (im *importer) onlyFlattened(name string) bool {
	readsOtherwise := func(n *onnx.Node) bool {
		if n.Op != "Reshape" || len(n.In) != 2 {
			return slices.Contains(n.In, name)
		}
		shape, _ := constantInts(im.values[n.In[1]])
		return slices.Contains(n.In, name) && !slices.Equal(shape, []int{-1})
	}
	isOutput := slices.ContainsFunc(im.graph.Outputs, func(v onnx.Value) bool { return v.Name == name })
	return !isOutput && !slices.ContainsFunc(im.graph.Nodes, readsOtherwise)
}

// zipMap gives its values as they are, which is in the order of its labels.
func (im *importer) zipMap(n *onnx.Node, in []value) (value, error) {
	x, ok := in[0].(*activation)
	labels := len(onnx.Attribute(n, "classlabels_strings", []string(nil))) + len(onnx.Attribute(n, "classlabels_int64s", []int64(nil)))
	if !ok || len(x.dims) == 0 || len(x.dims) > 2 || x.dims[len(x.dims)-1] != labels {
		return nil, errors.New("it must have a label for each of a request's values")
	}
	return &activation{x.dims, onnx.Maps, x.expr}, nil
}
