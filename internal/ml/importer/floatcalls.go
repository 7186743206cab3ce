package importer

// This file says which function each node of a file in version 2 of floats must call, so that the file has one answer
// (onnx/calls.go). One import writes the calls, and every later import checks them, by this one rule.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// withCalls returns a file in version 2 of floats with the calls that its nodes need, whichever it had.
func (s *source) withCalls(file onnx.File) (onnx.File, error) {
	g, im := s.graph, s.newImporter(1)
	im.calls = map[string]*onnx.Function{}
	if g.Lengths != nil {
		if err := receipt.CheckLengths(g.Lengths); err != nil {
			return nil, err
		}
		im.vary(g.Lengths[0]) // Every class needs the same calls.
	}
	if _, err := im.run(); err != nil {
		return nil, err
	}
	return onnx.WriteCalls(file, im.calls)
}

// checkCall refuses a node that has been computed, unless it calls the function that it needs. For withCalls it notes that function.
func (im *importer) checkCall(n *onnx.Node, in []value) error {
	call, err := im.callFor(n, in)
	if err != nil {
		return err
	}
	for _, name := range n.Out {
		switch y, ok := im.values[name].(*activation); {
		case !ok || !im.isOutput(name):
		case !im.floats.proved[name] && !y.has(ending): // It would be made of tables, and no function spells those.
			return errors.New("it gives an output that has not been through the proof: put an Identity node after each input")
		case y.typ.IsFloat() && n.Op != "Identity" && n.Op != "Cast": // Only their functions turn −0 into 0, as a receipt does.
			return errors.New("it gives an output of floats: put an Identity node after it")
		}
	}
	var f *onnx.Function
	if call.Name != "" {
		if im.floats.functions[call] == nil {
			im.floats.functions[call] = call.Function()
		}
		f = im.floats.functions[call]
		if err := f.Fits(n); err != nil {
			return err
		}
	}
	if im.calls != nil {
		im.calls[n.Out[0]] = f
		return nil
	}
	return im.graph.CheckCall(n, f)
}

func (im *importer) isOutput(name string) bool {
	return slices.ContainsFunc(im.graph.Outputs, func(v onnx.Value) bool { return v.Name == name })
}

// oneAnswer lists the operators, besides movesOnly, on which all runtimes agree with the proof and with the card.
// QuantizeLinear is there for the values that a card computes only to check a request.
var oneAnswer = []string{
	"Add", "Sub", "Mul", "Neg", "Abs", "Floor", "Round", "Less", "Greater", "Equal", "Not", "IsNaN", "Cast", "Identity",
	"Gather", "ArrayFeatureExtractor", "LabelEncoder", "TreeEnsembleRegressor", "QuantizeLinear",
}

var errNoOneAnswer = errors.New("runtimes differ on its result, and a file in floats may have it only between the proof's Identity nodes: " + prepareAdvice)

// callFor returns the function that a node needs. Its Name is empty if the plain node has one answer.
func (im *importer) callFor(n *onnx.Node, in []value) (exact.Call, error) {
	y := im.values[n.Out[0]]
	isProved := slices.ContainsFunc(n.In, func(name string) bool { return im.floats.proved[name] })
	isChoice := slices.Contains([]string{"Where", "Max", "Min"}, n.Op)
	switch {
	case n.Op == "Cast" && y != nil:
		return im.callForCast(n, typeOf(in[0]), typeOf(y)), nil
	case y == nil || !isActivation(y) || !typeOf(y).IsFloat():
		if slices.Contains(oneAnswer, n.Op) || slices.Contains(movesOnly, n.Op) || isChoice && y != nil && !typeOf(y).IsFloat() {
			return exact.Call{}, nil
		}
		return exact.Call{}, errNoOneAnswer
	case isProved && slices.Contains([]string{"MatMul", "Gemm", "ReduceSum", "ReduceMax"}, n.Op):
		return im.callForLong(n, in)
	}
	call := exact.Call{Name: n.Op, Type: typeOf(y)}
	isOutput := im.isOutput(n.Out[0])
	switch n.Op {
	case "Add", "Sub":
		if isAbout(in[0], 0) || isAbout(in[1], 0) {
			return call, nil
		}
	case "Mul":
		if call.Type == onnx.Double && (isAbout(in[0], 1) || isAbout(in[1], 1)) {
			return call, nil
		}
	case "Div":
		if isAbout(in[1], -1) { // The function would make that 1.
			return exact.Call{}, nil
		}
		return call, nil
	case "Identity":
		if isProved || im.floats.proved[n.Out[0]] || isOutput {
			return call, nil
		}
	case "Where", "Sqrt":
		return call, nil
	case "Exp", "Log", "Max", "Min":
		if !isProved {
			call.Name += "_card"
		}
		return call, nil
	case "Tanh", "Erf", "Sigmoid", "Pow", "Gelu":
		if onnx.Attribute(n, "approximate", "none") == "tanh" {
			call.Name += "_tanh"
		}
		if isProved {
			return call, nil
		}
	}
	if slices.Contains(oneAnswer, n.Op) || slices.Contains(movesOnly, n.Op) {
		return exact.Call{}, nil
	}
	return exact.Call{}, errNoOneAnswer
}

// callForCast needs a function for a Cast that may change a value, so that no runtime merges it with the next.
func (im *importer) callForCast(n *onnx.Node, from, to onnx.Type) exact.Call {
	switch {
	case to.IsFloat() && im.isOutput(n.Out[0]):
		return exact.Call{Name: "Cast_output", Type: to}
	case from == to || from == onnx.Bool || from == onnx.Float && to == onnx.Double:
		return exact.Call{}
	}
	return exact.Call{Name: "Cast", Type: to}
}

// callForLong is callFor for a proved product or reduction, whose window the node's operator has noted.
func (im *importer) callForLong(n *onnx.Node, in []value) (exact.Call, error) {
	call := im.floats.longSum
	call.Name, call.Type = n.Op, onnx.Float
	switch right, isConstant := in[1].(*constant); {
	case n.Op == "Gemm":
		if dims := dimsOf(in[2]); len(dims) == 2 {
			call.Name += []string{1: "_1_bias", 2: "_2_biases"}[dims[0]]
		}
	case n.Op == "MatMul":
		if isConstant && len(right.Dims) == 2 {
			call.Name += "_weights"
		}
	case !isConstant || right.Len() == 0 || onnx.Attribute(n, "keepdims", 1) == 0:
		return call, errors.New("in floats it must list its axes, and keep them")
	}
	return call, nil
}

// isAbout reports whether v is a constant whose elements all round to a given float32.
func isAbout(v value, number float32) bool {
	c, ok := v.(*constant)
	if !ok {
		return false
	}
	t := c.plain()
	for i := range t.Len() {
		if float32(t.At(i)) != number {
			return false
		}
	}
	return true
}
