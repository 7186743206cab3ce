package onnx

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx/pb"
)

// scaledSignatures are the operators of the domain Scaled. Package scaled says what they compute, and checks their types.
func scaledSignatures() (all []*signature) {
	const integer, integers, words = pb.AttributeProto_INT, pb.AttributeProto_INTS, pb.AttributeProto_STRING
	type attributes = map[string]pb.AttributeProto_AttributeType
	add := func(op string, in, out []parameter, a attributes) {
		s := &signature{Domain: Scaled, Op: op, Since: 1, In: in, Out: out, Attributes: a}
		for name := range a {
			s.Required = append(s.Required, name)
		}
		slices.Sort(s.Required)
		all = append(all, s)
	}
	one, two := []parameter{"T"}, []parameter{"T", "T"}
	add("Read", one, one, attributes{"max": integer})
	add("Quantize", one, one, attributes{"exponents": integers})
	add("Compute", one, one, attributes{"columns": integers, "stages": words, "zero": integer, "max": integer})
	add("Sum", []parameter{"T*"}, one, attributes{"equation": words, "coefficients": integers})
	add("Divide", one, one, attributes{"by": integer})
	add("Gather", two, one, nil)
	add("Max", one, one, nil)
	add("Curve", two, one, attributes{"finest": integer, "digits": integer, "first": integer})
	add("Fit", one, two, nil)
	add("Normalize", two, one, attributes{"centered": integer})
	add("Softmax", []parameter{"T", "T", "T"}, one, attributes{"log": integer})
	add("Mark", two, one, nil)
	add("Write", one, one, attributes{"exponent": integer, "then": words})
	return all
}
