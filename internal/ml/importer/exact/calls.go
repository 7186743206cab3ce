package exact

// This file is the functions that a file in floats calls (onnx/calls.go). Each gives what package float gives, in every bit
// and with the sign of every zero, unless the result is marked. A function's values may have any shape.
//
// Spelling all of such a file's integer ops, as Graph does, would take five times its bytes and a hundred times its nodes.

import (
	"fmt"
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/model/formula"
)

// A Call names one function.
type Call struct {
	Name   string       // a key of calls
	Type   onnx.Type    // of its result
	Window float.Window // of a long sum
	// TwoWindows says of a Gemm that some columns have a bias, and others have none.
	TwoWindows bool
}

// A definition is a function of so many inputs. A call of it may have some attributes, which the importer has read.
type definition struct {
	inputs     int
	body       func(w *caller, x []value) value
	attributes []string
}

// A caller writes the body of one Call.
type caller struct {
	*writer
	Call
}

var (
	ofReductions = []string{"keepdims", "noop_with_empty_axes"}
	ofCast       = []string{"to", "saturate"}
	ofGemm       = []string{"alpha", "beta", "transA", "transB"}
)

// calls is part of version 2 of the format for floats. An entry may be added, but none may change its text.
var calls = map[string]definition{
	// The proof's functions.
	"Exp": byFormula(formula.Exp), "Log": byFormula(formula.Log), "Sqrt": byFormula(formula.Root),
	"Tanh": byFormula(formula.Tanh), "Erf": byFormula(formula.Erf), "Sigmoid": byFormula(formula.Sigmoid),
	"Gelu": byFormula(formula.Gelu, "approximate"), "Gelu_tanh": byFormula(formula.GeluTanh, "approximate"),
	"Pow": {2, (*caller).power, nil},

	// The proof's long sums.
	"ReduceSum":      {2, (*caller).reduceSum, ofReductions},
	"MatMul":         {2, (*caller).product, nil},
	"MatMul_weights": {2, func(w *caller, x []value) value { return w.affine(x[0], x[1]) }, nil},
	"Gemm":           {3, func(w *caller, x []value) value { return w.layer(x[0], x[1], w.do("Unsqueeze", x[2], w.list(0)), 1) }, ofGemm},
	"Gemm_1_bias":    {3, func(w *caller, x []value) value { return w.layer(x[0], x[1], x[2], 1) }, ofGemm},
	"Gemm_2_biases":  {3, func(w *caller, x []value) value { return w.layer(x[0], x[1], x[2], 2) }, ofGemm},

	// ONNX leaves open which of two zeros these give, and whether they keep a NaN. ONNX Runtime's Where turns −0 into 0.
	"Where":     {3, func(w *caller, x []value) value { return w.where(x[0], x[1], x[2]) }, nil},
	"Max":       {2, func(w *caller, x []value) value { return w.secondIf(w.do("Less", x[0], x[1]), x) }, nil},
	"Min":       {2, func(w *caller, x []value) value { return w.secondIf(w.do("Less", x[1], x[0]), x) }, nil},
	"ReduceMax": {2, (*caller).reduceMax, ofReductions},

	// ONNX Runtime's optimizer drops an Add of a constant 0, though that turns −0 into 0. It drops a double too if that rounds
	// to the float 0, or in a product to 1. It also fuses (1/x) · y into y/x.
	"Mul": {2, func(w *caller, x []value) value { return w.do("Mul", w.do("Neg", x[0]), w.do("Neg", x[1])) }, nil},
	"Add": {2, func(w *caller, x []value) value { return w.do("Sum", x...) }, nil},
	"Sub": {2, func(w *caller, x []value) value { return w.do("Sum", x[0], w.do("Neg", x[1])) }, nil},
	"Div": {2, func(w *caller, x []value) value { return w.do("Neg", w.do("Div", x[0], w.do("Neg", x[1]))) }, nil},

	// A −0 becomes 0 as it enters or leaves the proof.
	"Identity":    {1, func(w *caller, x []value) value { return w.do("Sum", x[0], w.own(0)) }, nil},
	"Cast_output": {1, func(w *caller, x []value) value { return w.do("Sum", w.cast(x[0], w.Type), w.own(0)) }, ofCast},

	"Cast": {1, func(w *caller, x []value) value { return w.narrowed(x[0], w.Type) }, ofCast},

	// The card's stages, where they are not the proof's.
	"Exp_card": {1, (*caller).cardExp, nil},
	"Log_card": {1, func(w *caller, x []value) value { return w.narrowed(w.log(w.cast(x[0], onnx.Double)), w.Type) }, nil},
	"Max_card": {2, func(w *caller, x []value) value { return w.secondIf(w.isBelow(x[0], x[1]), x) }, nil},
	"Min_card": {2, func(w *caller, x []value) value { return w.secondIf(w.isBelow(x[1], x[0]), x) }, nil},
}

// Function writes the function that c names.
func (c Call) Function() *onnx.Function {
	w, d := &caller{&writer{prefix: "t", made: map[[32]byte]value{}, room: math.MaxInt32}, c}, calls[c.Name]
	name, in := c.Name, []value{"x", "y", "z"}[:d.inputs]
	if c.Type != onnx.Float {
		name += "_" + c.Type.String()
	}
	if c.TwoWindows {
		name += "_twice"
	}
	if c.Window.Count > 0 {
		name += fmt.Sprintf("_%d_limbs_of_%d_bits", c.Window.Count, c.Window.Width)
	}
	declare := func(name value) onnx.Value { return onnx.Value{Name: name} }
	return &onnx.Function{Name: name, Attributes: d.attributes, Body: w.graph(each(in, declare), []onnx.Value{declare(d.body(w, in))})}
}

// narrowed is a Cast that no optimizer merges with a Cast after it. ONNX Runtime would turn doubles into bytes without the
// rounding to floats between the two, whatever its level of optimization. So no function ends in a bare Cast.
func (w *writer) narrowed(x value, to onnx.Type) value {
	return w.do("Reshape", w.cast(x, to), w.do("Shape", x))
}

// own is a number of the result's type.
func (w *caller) own(v float64) value { return w.number(w.Type, v) }

// sign is 1 or −1, for a zero too.
func (w *caller) sign(x value) value { return w.do("Sign", w.do("Add", x, w.do("Div", w.own(1), x))) }

// where is Where with the sign of a zero. That sign is chosen apart.
func (w *caller) where(condition, yes, no value) value {
	return w.do("Mul", w.do("Abs", w.do("Where", condition, yes, no)), w.do("Where", condition, w.sign(yes), w.sign(no)))
}

// secondIf is the second of two values where that is NaN or a condition holds, and otherwise the first.
func (w *caller) secondIf(condition value, x []value) value {
	return w.where(w.do("Or", condition, w.do("IsNaN", x[1])), x[1], x[0])
}

// isBelow is Less, with −0 below 0.
func (w *caller) isBelow(x, y value) value {
	return w.do("Or", w.do("Less", x, y), w.do("And", w.do("Equal", x, y), w.do("Less", w.sign(x), w.sign(y))))
}

// nanOrOne is NaN where a condition holds, and otherwise 1.
func (w *caller) nanOrOne(condition value) value {
	return w.do("Where", condition, w.own(math.NaN()), w.own(1))
}

func (w *caller) reduceMax(x []value) value {
	greatest := func(v value) value { return w.do("ReduceMax", v, x[1]) }
	hasNaN := w.cast(greatest(w.cast(w.do("IsNaN", x[0]), onnx.Float)), onnx.Bool)
	return w.do("Mul", w.do("Mul", w.do("Abs", greatest(x[0])), greatest(w.sign(x[0]))), w.nanOrOne(hasNaN))
}

// cardExp is the stages that the importer's stageList.exp writes.
func (w *caller) cardExp(x []value) value {
	if w.Type == onnx.Float {
		return w.narrowed(w.exp(w.cast(x[0], onnx.Double)), onnx.Float)
	}
	y := w.exp(w.do("Mul", x[0], w.double(0.25)))
	y = w.do("Mul", y, y)
	return w.do("Mul", y, y)
}

// byFormula is a function that rounds a formula's result.
func byFormula(f formula.Formula, attributes ...string) definition {
	return definition{1, func(w *caller, x []value) value {
		return w.do("Mul", w.cast(w.formula(f, w.cast(x[0], onnx.Double)), w.Type), w.nanOrOne(w.do("IsNaN", x[0])))
	}, attributes}
}

// formula writes a formula's steps. The runtime's own Exp and Log only have to be right to a tenth, since the steps round those.
func (w *writer) formula(f formula.Formula, x value) value {
	values := []value{x}
	for _, s := range f {
		in := each(s.In, func(i int) value { return values[i] })
		var y value
		switch s.Op {
		case formula.Number:
			y = w.double(s.Number)
		case formula.Less:
			y = w.cast(w.do("Less", in...), onnx.Double)
		case formula.PowerOfTwo:
			y = w.powerOfTwo(in[0])
		case formula.Exponent:
			y = w.exponent(w.firstBit(in[0]))
		default:
			y = w.do(string(s.Op), in...)
		}
		values = append(values, y)
	}
	return values[len(f)]
}

func (w *writer) scaled(x value, factor float64) value { return w.do("Mul", x, w.double(factor)) }

// firstBit is the greatest power of two that is not above a double, or 0 for 0 (Rump, Ogita and Oishi's ufp).
func (w *writer) firstBit(x value) value {
	q := w.scaled(x, 0x1p52+1)
	return w.do("Add", q, w.scaled(q, 0x1p-53-1)) // The optimizer would take a factor of 1 − 2^-53 for 1.
}

// powerOfTwo is 2^k, for a whole k.
func (w *writer) powerOfTwo(k value) value {
	return w.firstBit(w.scaled(w.do("Exp", w.scaled(k, math.Ln2)), 1.5))
}

// exponent undoes powerOfTwo.
func (w *writer) exponent(power value) value {
	return w.do("Round", w.scaled(w.do("Log", power), math.Log2E))
}
