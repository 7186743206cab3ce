package importer

// This file is arithmetic in doubles. Only a card can do that, so it is allowed only on an input, before it is quantized.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// isRequestsOwn reports whether each element of e is computed from a request's own values, and from nothing that was quantized.
// A constant that is joined to those would be folded in float32.
func (e *expr) isRequestsOwn() bool {
	return e.has(rawInput) && !e.contains(func(e *expr) bool {
		if e.kind == joined {
			return slices.ContainsFunc(e.args, func(part *expr) bool { return !part.has(rawInput) })
		}
		return e.kind != call && e.kind != literal && e.kind != rawInput
	})
}

// inDoubles reports whether a card is to compute a node in doubles, given the type of its operands.
func inDoubles(typ onnx.Type, in []value) bool {
	return typ == onnx.Double && !slices.ContainsFunc(in, func(v value) bool { return isActivation(v) && !exprOf(v).isRequestsOwn() })
}

// isUnrounded reports whether e may hold more than float32 does. An input's values are as the request has them.
func (e *expr) isUnrounded() bool {
	if e.kind == joined {
		return slices.ContainsFunc(e.args, (*expr).isUnrounded)
	}
	return e.kind == rawInput || e.kind == call && e.function.double && !isTest(e.function.name)
}

// rounded returns the values of x, rounded to float32, with another type.
func (x *activation) rounded(to onnx.Type) (value, error) {
	if !x.isUnrounded() {
		return &activation{x.dims, to, x.expr}, nil
	}
	e, err := newCall(&function{name: "Copy", apply: func(x arguments) float64 { return x[0] }}, x.expr)
	return &activation{x.dims, to, e}, err
}

func (e *expr) hasDoubles() bool {
	return e.contains(func(e *expr) bool { return e.kind == call && e.function.double })
}

// exactValues returns the elements of a literal, which only a call in doubles takes unrounded.
func (e *expr) exactValues() []float64 {
	values := make([]float64, e.size)
	for i := range values {
		values[i] = float64(e.parameter(i))
		if e.doubles != nil {
			values[i] = at(e.doubles, e.element(i))
		}
	}
	return values
}
