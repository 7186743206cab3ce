package importer

import (
	"maps"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// An operator is what the importer knows of one kind of node. Package onnx has already checked the node against
// the operator's signature, so its required inputs and attributes are there.
type operator struct {
	// inputs is how many inputs it supports. Those that the node omits are nil, up to maxOptional.
	inputs int
	// batched says that apply refuses to mix the requests of a fixed batch. Resolving each axis with im.axis
	// ensures that. A graph with any other operator takes such a batch as one request.
	batched bool
	// apply returns a value, or a []value for several outputs. It must read or ignore each attribute.
	apply func(im *importer, n *onnx.Node, in []value) (value, error)
}

const (
	maxOptional = 9
	many        = 1 << 12 // inputs
)

// operators holds every supported operator, by name.
var operators = merged(
	quantizationOperators, elementwiseOperators(), constantOperators, shapeOperators, rearrangingOperators,
	matrixOperators, reducingOperators, convolutionOperators, poolingOperators, softmaxOperators, normalizingOperators, mlOperators, forestOperators,
)

func merged(families ...map[string]operator) map[string]operator {
	all := map[string]operator{}
	for _, family := range families {
		maps.Copy(all, family)
	}
	return all
}
