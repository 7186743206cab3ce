package importer

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

const quantizeAdvice = "quantize it with onnxruntime.quantization.quantize_static(…, quant_format=QuantFormat.QOperator)"

// qdqAdvice is for a node that was left in floats. The QOperator form leaves so every operator that has no integer kernel.
const qdqAdvice = "take the float model and quantize it with quantize_static(…, quant_format=QuantFormat.QDQ), leaving out no node, or else " + prepareAdvice

const prepareAdvice = "give the float model to Python's sliceproof.prepare(model, samples, out)"

// ErrFloatModel is Import's answer to a model that has not been quantized.
var ErrFloatModel = errors.New("this is a float model, which must be prepared first: " + prepareAdvice)

// An UnsupportedError lists the nodes that keep a model from being imported.
type UnsupportedError struct {
	Nodes []UnsupportedNode // in the order of execution; at least one
}

// An UnsupportedNode is a node that can't be imported.
type UnsupportedNode struct {
	Name     string `json:"node"` // or its output's name, if it has none
	Operator string `json:"operator"`
	Reason   string `json:"reason"` // what is wrong, and what to do about it
}

// Error explains the first node and names the next few, on one line.
func (e *UnsupportedError) Error() string {
	const named = 4
	first, rest := e.Nodes[0], e.Nodes[1:]
	var line strings.Builder
	line.WriteString(first.String())
	for i, n := range rest[:min(named, len(rest))] {
		if i == 0 {
			line.WriteString("; also unsupported:")
		} else {
			line.WriteString(",")
		}
		line.WriteString(" " + n.label())
	}
	if len(rest) > named {
		fmt.Fprintf(&line, " and %d more", len(rest)-named)
	}
	return line.String()
}

func (n UnsupportedNode) String() string { return "node " + n.label() + ": " + n.Reason }

// label escapes and shortens the names, which come from the file.
func (n UnsupportedNode) label() string {
	operator := strconv.Quote(fmt.Sprintf("%.60s", n.Operator))
	return fmt.Sprintf("%.80q (%s)", n.Name, operator[1:len(operator)-1])
}

// unknownOperator says what to do about an operator that Import doesn't know.
func unknownOperator(op string) error {
	const unsupported = "this operator is not supported: "
	switch op {
	case "DynamicQuantizeLinear", "DynamicQuantizeMatMul", "MatMulInteger", "MatMulIntegerToFloat", "MatMulNBits":
		return errors.New("dynamic and weight-only quantization are not supported: " + prepareAdvice + ", or else this one")
	case "OneHotEncoder", "OneHot", "CategoryMapper", "Imputer":
		return errors.New(unsupported + prepareAdvice)
	}
	return errors.New(unsupported + prepareAdvice + ", which knows many more")
}
