package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// elementwiseOperators returns an operator for each entry of functions, and the operators that are composed of
// those.
func elementwiseOperators() map[string]operator {
	all := map[string]operator{}
	for name, f := range functions {
		all[name] = operator{f.arity, true, (*importer).elementwise}
	}
	return merged(all, map[string]operator{
		"BatchNormalization": {5, true, (*importer).batchNormalization},
		"Clip":               {3, true, (*importer).clip},
		"Sum":                {maxTerms, true, variadic("Add")},
		"Max":                {maxTerms, true, variadic("Max")},
		"Min":                {maxTerms, true, variadic("Min")},
		"QLinearAdd":         {8, true, (*importer).qLinearAdd},
		"QLinearMul":         {8, true, qLinear("Mul", 2)},
		"QLinearSigmoid":     {5, true, qLinear("Sigmoid", 1)},
		"QLinearLeakyRelu":   {5, true, qLinear("LeakyRelu", 1)},
		"QLinearWhere":       {9, true, (*importer).qLinearWhere},
		"QLinearConcat":      {many, true, (*importer).qLinearConcat},
	})
}

func (im *importer) elementwise(n *onnx.Node, in []value) (value, error) {
	approximate := onnx.Attribute(n, "approximate", "none")
	if approximate != "none" && approximate != "tanh" {
		return nil, errors.New("its approximation must be none or tanh")
	}
	return im.call(n.Op, n, in[:functions[n.Op].arity]...)
}

func (im *importer) batchNormalization(n *onnx.Node, in []value) (y value, err error) {
	dims := dimsOf(in[0])
	switch {
	case onnx.Attribute(n, "training_mode", 0) != 0 || len(n.Out) > 1: // before opset 14, more outputs turn it on
		return nil, errTraining
	case len(dims) < 2 || slices.ContainsFunc(in[1:], func(v value) bool { return !slices.Equal(dimsOf(v), dims[1:2]) }):
		return nil, errors.New("its statistics don't have one value for each channel")
	}
	n.Ignore("momentum", "spatial") // the statistics' shape has said that it is spatial
	for i := 1; i < len(in) && err == nil; i++ {
		in[i], err = im.withDims(in[i], channelDims(dims))
	}
	x, ok := in[0].(*activation)
	if !ok || !x.has(rawInput) {
		return im.call(n.Op, n, in...)
	}

	// On an input it is the product and the sum that ONNX Runtime makes of it, since those can be stages.
	call := func(name string, operands ...value) (result value) {
		if err == nil {
			result, err = im.call(name, n, operands...)
		}
		return result
	}
	scale, bias, mean, variance := in[1], in[2], in[3], in[4]
	epsilon := scalar(onnx.Attribute(n, "epsilon", float32(1e-5)))
	scale = call("Mul", call("Reciprocal", call("Sqrt", call("Add", variance, epsilon))), scale)
	y = call("Add", call("Mul", x, scale), call("Sub", bias, call("Mul", mean, scale)))
	return y, err
}

// variadic is an operator that combines any number of values, from the left.
func variadic(name string) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (y value, err error) {
		y = in[0]
		for _, v := range in[1:] {
			if v != nil && err == nil {
				y, err = im.call(name, n, y, v)
			}
			if x, ok := y.(*activation); ok && err == nil { // which keeps each operand so far, at the result's size
				im.budget.keep(x)
				err = im.afford(0)
			}
		}
		return y, err
	}
}

func (im *importer) clip(n *onnx.Node, in []value) (y value, err error) {
	y = in[0]
	for i, side := range []struct{ attribute, operator string }{{"min", "Max"}, {"max", "Min"}} {
		limit := in[1+i]
		v, given := onnx.Lookup[float32](n, side.attribute) // before opset 11
		if given {
			limit = scalar(v)
		}
		if limit != nil && err == nil {
			y, err = im.call(side.operator, n, y, limit)
		}
	}
	return y, err
}

func isClamp(operator string) bool {
	return operator == "Relu" || operator == "Max" || operator == "Min"
}

// isTest reports whether an operator gives bools.
func isTest(operator string) bool {
	return slices.Contains([]string{"Less", "LessOrEqual", "Greater", "GreaterOrEqual", "Equal", "IsNaN"}, operator)
}

// call applies one of functions, with the node's attributes.
func (im *importer) call(name string, n *onnx.Node, in ...value) (value, error) {
	f := functions[name].make(n)
	f.name = name
	im.watchArguments(n, &f)
	operandType := typeOf(in[0])
	if name == "Where" {
		operandType = typeOf(in[1])
	}
	typ := operandType
	if isTest(name) {
		typ = onnx.Bool
	}
	dims, err := broadcastDims(mapped(in, dimsOf)...)
	switch {
	case err != nil:
		return nil, err
	case slices.ContainsFunc(in, func(v value) bool { return typeOf(v) == onnx.String }):
		return nil, errors.New("it is not supported on strings")
	case (n.Op == "PRelu" || n.Op == "Clip" || n.Op == "Gemm" && name == "Add") && im.widens(in, dims):
		// ONNX infers that these keep their first input's shape, and ONNX Runtime folds Shape by that even if they don't.
		return nil, errors.New("it would widen its first input")
	case !slices.ContainsFunc(in, isActivation):
		return fold(&f, typ, in)
	case slices.ContainsFunc(in, func(v value) bool { return isActivation(v) && v.(*activation).hasLargeLabels() }):
		return nil, errLargeLabels
	}
	f.integer, f.double = isIndex(typ), inDoubles(operandType, in)
	y, err := im.callOn(&f, dims, typ, in)
	switch {
	case err != nil:
		return nil, err
	case f.double:
		return y, nil
	case isIndex(operandType):
		return y, checkIndexArithmetic(y.expr, operandType)
	case operandType != onnx.Float && operandType != onnx.Bool && !(isQuantized(operandType) && (isClamp(name) || isTest(name) || name == "Where")):
		return nil, fmt.Errorf("it computes on %v values directly: dequantize them, or cast them to float32", operandType)
	case isQuantized(typ):
		y.typ = onnx.Float
		return im.quantize(y, integerQuantization(typ))
	case name == "Add":
		first := slices.IndexFunc(in, isActivation)
		x, bias := in[first].(*activation), in[1-first]
		if slices.Equal(x.dims, dims) && onnx.Attribute(n, "alpha", float32(1)) == 1 && x.biasIsInDoubt(bias) {
			return nil, errBiasInDoubt
		}
		im.countBias(x, bias)
		if slices.Equal(x.dims, dims) {
			y.expr = cmp.Or(x.plusIntegers(bias), y.expr)
		}
		y.expr = im.sumOfProducts(y, in)
	case name == "Mul":
		return im.wideProduct(y, in)
	}
	return y, nil
}

// widens reports whether broadcasting some values to a shape changes that of the first.
func (im *importer) widens(in []value, dims []int) bool {
	return !slices.Equal(dims, dimsOf(in[0])) || im.batch > 1 && slices.IndexFunc(in, isActivation) > 0
}

// callOn broadcasts some values to a shape, and calls a function on them.
func (im *importer) callOn(f *function, dims []int, typ onnx.Type, in []value) (*activation, error) {
	if !fits(dims) {
		return nil, errTooLarge
	}
	args := make([]*expr, len(in))
	for i, v := range in {
		if !isActivation(v) {
			args[i] = exprOf(v)
			args[i] = args[i].pick(broadcast(dimsOf(v), dims))
			continue
		}
		x, err := im.broadcastTo(v, dims)
		if err != nil {
			return nil, err
		}
		args[i] = exprOf(x)
	}
	e, err := newCall(f, args...)
	return &activation{dims, typ, e}, err
}

func newCall(f *function, args ...*expr) (*expr, error) {
	e := &expr{kind: call, size: args[0].size, function: f, args: args}
	limit := maxTerms
	if !e.contains(func(e *expr) bool {
		return e.kind != call && e.kind != literal && e.kind != joined && e.kind != rawInput
	}) {
		limit = maxInputTerms
	}
	if e.terms() > limit {
		return e, errors.New("it ends too long a run of float operations: quantize their results")
	}
	return e, nil
}

// terms is an upper bound on the number of terms in the program of any part of e.
func (e *expr) terms() (n int) {
	for _, t := range compile(e).terms {
		n++
		if t.kind == joined {
			n += slices.Max(mapped(t.args, (*expr).terms))
		}
	}
	return n
}

// isUnbounded reports whether e can be as large as a request makes it.
func (e *expr) isUnbounded() bool {
	p := compile(e)
	unbounded := make([]bool, len(p.terms))
	for i, t := range p.terms {
		unbounded[i] = t.kind == rawInput || t.kind == joined && slices.ContainsFunc(t.args, (*expr).isUnbounded) ||
			t.kind == call && !isTest(t.function.name) && slices.Contains(picked(unbounded, t.operands), true)
	}
	return unbounded[len(p.terms)-1]
}

// checkIndexArithmetic allows what float32 computes exactly wherever the result can be a row: a few clamps, and sums
// and comparisons with constants no larger than a table.
func checkIndexArithmetic(e *expr, typ onnx.Type) error {
	const maxOperations = 4
	name, operations := e.function.name, 0
	e.contains(func(e *expr) bool {
		if e.kind == call && e.function.integer {
			operations++
		}
		return false
	})
	large := slices.ContainsFunc(e.args, func(arg *expr) bool {
		return arg.kind == literal && max(-slices.Min(arg.values), slices.Max(arg.values)) > model.MaxTableRows
	})
	adds := name == "Add" || name == "Sub"
	large = large || (adds || isTest(name)) && len(e.args) == 2 && e.args[0].isUnbounded() && e.args[1].isUnbounded()
	switch {
	case !adds && e.mayOverflow():
		return errCastOverflows
	case operations > maxOperations || !(isClamp(name) && typ == onnx.Int64 || (adds || isTest(name) || name == "Where") && !large):
		return fmt.Errorf("on %v values, only a Clip and adding a small constant are supported: %s", typ, prepareAdvice)
	}
	return nil
}
