package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// Limits that no provable model meets. They keep a damaged file from asking for
// a tensor far larger than itself.
const (
	maxWidth = 1 << 18 // of one request's tensor
	maxRank  = 8
	maxParts = 1 << 10 // of a concatenation
)

// Import turns an ONNX file into a Model that has the same outputs, bit for
// bit, under the arithmetic of docs/models.md. Its errors are one line each. It
// does not keep the file.
//
// In the Model, every op leads to an output and every input is read. No op
// lists a tensor twice, and each output has its own tensor, written by an op.
func Import(file []byte) (*Model, error) {
	g, err := onnx.Read(file)
	if err != nil {
		return nil, err
	}
	inference, err := onnx.NewInference(g)
	if err != nil {
		return nil, err
	}
	im := &importer{
		inference: inference,
		values:    map[string]value{},
		quantized: map[quantizedExpr]TensorID{},
		unbiased:  map[TensorID]bool{},
		made:      map[string]TensorID{},
		readings:  map[TensorID][]TensorID{},
		tables:    map[*onnx.Tensor]bool{},
	}
	for _, t := range g.Initializers {
		im.values[t.Name] = &constant{Tensor: t}
	}
	if isFloatModel(g) {
		return nil, ErrFloatModel
	}
	inputErr := im.declareInputs(g.Inputs)

	var unsupported []UnsupportedNode
	for _, n := range g.Nodes {
		im.node = cmp.Or(n.Name, n.Out[0])
		if err := im.apply(n); err != nil {
			unsupported = append(unsupported, UnsupportedNode{im.node, n.Op, err.Error()})
		}
	}
	// An odd input often comes with the odd operator that reads it, which is the
	// more useful of the two to hear about.
	if unsupported != nil {
		return nil, &UnsupportedError{unsupported}
	}
	if inputErr != nil {
		return nil, inputErr
	}
	if err := inference.Done(); err != nil {
		return nil, err
	}
	for _, v := range g.Outputs {
		im.node = v.Name
		if err := im.declareOutput(v.Name); err != nil {
			return nil, fmt.Errorf("output %.80q: %w", v.Name, err)
		}
	}
	if err := im.placeReadings(); err != nil {
		return nil, err
	}
	m := im.model
	if err := m.simplify(); err != nil {
		return nil, err
	}
	return &m, nil
}

// An importer runs the graph once, on symbols. Float arithmetic piles up in
// expressions, and each becomes an op where the graph quantizes it.
type importer struct {
	inference *onnx.Inference

	model  Model
	batch  int              // the graph's first dimension, or 1 if that is symbolic
	values map[string]value // by name; none for what follows a refused node
	node   string           // the name of the node at hand

	quantized map[quantizedExpr]TensorID // so that nothing is computed twice
	unbiased  map[TensorID]bool          // products whose bias may be still to come
	made      map[string]TensorID        // readings, picks and joins, by their description
	readings  map[TensorID][]TensorID    // by input
	tables    map[*onnx.Tensor]bool      // of embeddings, once counted as parameters
	cells     int                        // rows × channels of the lookups so far
}

// A value is a *constant or an *activation, or nil for an omitted input.
type value any

func isFloatModel(g *onnx.Graph) bool {
	return !slices.ContainsFunc(g.Inputs, func(v onnx.Value) bool { return isByte(v.Type) }) &&
		!slices.ContainsFunc(g.Initializers, func(t *onnx.Tensor) bool { return isByte(t.Type) }) &&
		!slices.ContainsFunc(g.Nodes, func(n *onnx.Node) bool { return strings.Contains(n.Op, "uantize") || isTrees(n.Op) })
}

// An operator is what Import knows of one kind of node.
type operator struct {
	required, inputs int // how many inputs it must have, and may have
	apply            func(im *importer, n *onnx.Node, in []value) (value, error)
}

// operators holds all but the elementwise ones, which are in functions.
var operators = map[string]operator{
	"QuantizeLinear":   {2, 3, (*importer).quantizeLinear},
	"DequantizeLinear": {2, 3, (*importer).dequantizeLinear},
	"Cast":             {1, 1, (*importer).cast},

	"MatMul":        {2, 2, (*importer).gemm},
	"Gemm":          {2, 3, (*importer).gemm},
	"QLinearMatMul": {8, 8, (*importer).qLinearMatMul},
	"QGemm":         {2, 9, (*importer).qGemm},

	"QLinearAdd":       {2, 8, (*importer).qLinearAdd},
	"QLinearMul":       {2, 8, qLinear("Mul", 2)},
	"QLinearSigmoid":   {2, 5, qLinear("Sigmoid", 1)},
	"QLinearLeakyRelu": {2, 5, qLinear("LeakyRelu", 1)},
	"QLinearConcat":    {5, 2 + 3*maxParts, (*importer).qLinearConcat},
	"Clip":             {1, 3, (*importer).clip},
	"Sum":              {1, maxTerms, variadic("Add")},
	"Max":              {1, maxTerms, variadic("Max")},
	"Min":              {1, maxTerms, variadic("Min")},

	"Identity":   {1, 1, (*importer).identity},
	"Dropout":    {1, 2, (*importer).dropout},
	"Reshape":    {2, 2, (*importer).reshape},
	"Flatten":    {1, 1, (*importer).flatten},
	"Squeeze":    {1, 2, (*importer).squeeze},
	"Unsqueeze":  {1, 2, (*importer).unsqueeze},
	"Concat":     {1, maxParts, (*importer).concat},
	"Gather":     {2, 2, (*importer).gather},
	"Slice":      {1, 5, (*importer).slice},
	"Split":      {1, 2, (*importer).split},
	"Transpose":  {1, 1, (*importer).transpose},
	"ReduceSum":  {1, 2, (*importer).reduce},
	"ReduceMean": {1, 2, (*importer).reduce},

	"Softmax":               {1, 1, (*importer).softmax},
	"LogSoftmax":            {1, 1, (*importer).softmax},
	"QLinearSoftmax":        {4, 5, (*importer).qLinearSoftmax},
	"ArgMax":                {1, 1, (*importer).argMax},
	"Scaler":                {1, 1, (*importer).scaler},
	"ArrayFeatureExtractor": {2, 2, (*importer).extractFeatures},

	"ConstantOfShape": {1, 1, (*importer).constantOfShape},
	"Shape":           {1, 1, (*importer).shape},
}

// apply defines a node's output. It passes over a known operator that reads
// what a refused node should have written, so that one fault is reported once.
func (im *importer) apply(n *onnx.Node) error {
	op, known := operators[n.Op]
	if f, ok := functions[n.Op]; ok && !known {
		op, known = operator{f.arity, f.arity, (*importer).elementwise}, true
	}
	if !known {
		return unknownOperator(n.Op)
	}
	if n.Err != nil {
		return n.Err
	}
	if len(n.In) < op.required || len(n.In) > op.inputs || slices.Contains(n.In[:op.required], "") {
		return fmt.Errorf("it has the wrong inputs for this operator (%d of them): export the model again", len(n.In))
	}
	in := make([]value, max(len(n.In), min(op.inputs, 9))) // any omitted inputs are nil
	for i, name := range n.In {
		if name == "" {
			continue
		}
		if in[i] = im.values[name]; in[i] == nil {
			return nil
		}
		if c, ok := in[i].(*constant); ok {
			if err := c.check(); err != nil {
				return fmt.Errorf("its input %.80q %w", name, err)
			}
		}
	}
	out, err := op.apply(im, n, in)
	if err != nil {
		return err
	}
	outs, several := out.([]value)
	if !several {
		outs = []value{out}
	}
	inferred := make([]onnx.Value, len(outs))
	for i, out := range outs {
		if dims := dimsOf(out); len(dims) > maxRank || onnx.Count(dims) == math.MaxInt32 {
			return errors.New("its output has too many dimensions or elements")
		}
		inferred[i] = onnx.Value{Type: typeOf(out), Dims: dimsOf(out)}
	}
	if err := im.inference.Node(n, inferred...); err != nil {
		return err
	}
	for i, out := range outs {
		im.values[n.Out[i]] = out
	}
	return nil
}

// newTensor names a tensor.
func (im *importer) newTensor(width int) TensorID {
	im.model.Widths = append(im.model.Widths, width)
	return TensorID(len(im.model.Widths) - 1)
}

// emit appends an op to the model, and returns the tensor that it writes.
func (im *importer) emit(op Op, width int) TensorID {
	op.Name, op.Out = im.node, im.newTensor(width)
	im.model.Ops = append(im.model.Ops, op)
	return op.Out
}
