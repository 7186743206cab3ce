package model

// This file is the float arithmetic at a model's two edges, before the first codes
// and after the last. It goes into the card as stages, and not into the proof.

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// maxExact bounds the integers that float32, and so a stage, holds exactly.
const maxExact = 1 << 24

// origin returns the first source of an expression.
func (e *expr) origin() *expr { return compile(e).sources[0] }

// chain returns an expression as its only source and a list of stages, the
// source's own included.
func chain(e *expr) (source *expr, stages []Stage, err error) {
	if e.kind != call {
		return e, slices.Clone(e.stages), nil
	}
	x, operand := e.args[0], e.args[len(e.args)-1]
	swapped := x.kind == literal
	if swapped {
		x, operand = operand, x
	}
	name := e.function.name
	if len(e.args) > 2 || len(e.args) == 2 && operand.kind != literal {
		return nil, nil, fmt.Errorf("a %s with another activation", name)
	}
	if source, stages, err = chain(x); err != nil {
		return nil, nil, err
	}
	negate := Stage{"Mul", []float32{-1}}
	switch {
	case name == "Relu":
		return source, append(stages, Stage{"Max", []float32{0}}), nil
	case name == "Neg":
		return source, append(stages, negate), nil
	case slices.Contains([]string{"Round", "Trunc", "Sqrt", "Log"}, name):
		return source, append(stages, Stage{Op: name}), nil
	case name == "Div" && swapped || !slices.Contains([]string{"Add", "Sub", "Mul", "Div", "Max", "Min"}, name):
		return nil, nil, errors.New(name)
	case name == "Sub" && swapped:
		name, stages = "Add", append(stages, negate)
	}
	values := slices.Clone(operand.values)
	for i, v := range values {
		if !isFinite(v) && !isClamp(name) {
			return nil, nil, fmt.Errorf("a %s with infinity", name)
		}
		values[i] = min(max(v, -math.MaxFloat32), math.MaxFloat32) // a card is JSON
	}
	return source, append(stages, Stage{name, values}), nil
}

// read returns the tensor of a reading, which is r once it has the columns and
// stages of e, a function of an input.
func (im *importer) read(e *expr, r Reading) (TensorID, error) {
	source, stages, err := chain(e)
	if err != nil {
		return 0, fmt.Errorf("the graph computes on an input before it quantizes it, with %w, and only arithmetic with constants, Clip, Log and Sqrt can come there: do that step before sending the request", err)
	}
	if source.kind != rawInput {
		return 0, errors.New("its indices are computed by the model, and only those of an input are supported")
	}
	r.Columns, r.Stages = source.columns, stages
	key := fmt.Sprint("reading", source.tensor, r)
	if _, ok := im.made[key]; !ok {
		im.made[key] = im.newTensor(e.width * digits(r.Rows))
		port := &im.model.Inputs[source.tensor] // the inputs are the first tensors
		port.Readings = append(port.Readings, r)
		im.readings[source.tensor] = append(im.readings[source.tensor], im.made[key])
	}
	return im.made[key], nil
}

// lowerInput gives an input a quantization, which the client applies.
func (im *importer) lowerInput(e *expr, q quantization) (TensorID, error) {
	e, clamps := splitClamps(e, q)
	t, err := im.read(e, Reading{Scale: q.scale, Zero: q.zero})
	if err != nil {
		return 0, err
	}
	return im.emitUnary(t, clamps), nil
}

// scaler is scikit-learn's StandardScaler.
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

// normalizeInput is BatchNormalization as the product and the sum that ONNX Runtime
// makes of it, since those can be stages.
func (im *importer) normalizeInput(n *onnx.Node, in []value) (y value, err error) {
	call := func(name string, operands ...value) (result value) {
		if err == nil {
			result, err = im.call(name, n, operands...)
		}
		return result
	}
	x, scale, bias, mean, variance := in[0], in[1], in[2], in[3], in[4]
	epsilon := constantOf(onnx.Float, nil, onnx.Attribute(n, "epsilon", float32(1e-5)))
	scale = call("Mul", call("Reciprocal", call("Sqrt", call("Add", variance, epsilon))), scale)
	y = call("Add", call("Mul", x, scale), call("Sub", bias, call("Mul", mean, scale)))
	return y, err
}

var errAfterEnding = errors.New("only arithmetic with constants can follow a Softmax or ArgMax: end the model there, and do the rest on the verified output")

// then returns the activation that the verifier computes from x with more stages.
func (im *importer) then(x *activation, dims []int, typ onnx.Type, more ...Stage) (value, error) {
	e := &expr{kind: ending, width: onnx.Count(dims) / im.batch}
	if q, ok := x.uniform(); ok {
		t, err := im.join(x.tensors())
		if err != nil {
			return nil, err
		}
		im.made[fmt.Sprint("join", x.tensors())] = t
		e.tensor, e.stages = t, q.dequantizing(0)
	} else if x.parts[0].origin().kind != ending {
		return nil, errors.New("its input is not quantized: take the float model and " + quantizeAdvice + ", leaving out no node")
	} else if source, stages, err := chain(x.parts[0]); err != nil || len(x.parts) > 1 {
		return nil, errAfterEnding
	} else {
		e.tensor, e.stages = source.tensor, stages
	}
	if e.stages = append(e.stages, more...); len(e.stages) > maxTerms {
		return nil, errAfterEnding
	}
	return &activation{dims, typ, []*expr{e}}, nil
}

// ends reports whether x comes after a Softmax or an ArgMax.
func (x *activation) ends() bool {
	return slices.ContainsFunc(x.parts, func(e *expr) bool {
		return slices.ContainsFunc(compile(e).sources, func(s *expr) bool { return s.kind == ending })
	})
}

// quantizing is QuantizeLinear as stages, to integers that are offset less than codes.
func (q quantization) quantizing(offset uint8) []Stage {
	least := -float32(offset)
	return []Stage{
		{"Div", []float32{q.scale}}, {Op: "Round"}, {"Add", []float32{least + float32(q.zero)}},
		{"Max", []float32{least}}, {"Min", []float32{least + 255}},
	}
}

// dequantizing undoes quantizing.
func (q quantization) dequantizing(offset uint8) []Stage {
	return []Stage{{"Sub", []float32{float32(q.zero) - float32(offset)}}, {"Mul", []float32{q.scale}}}
}

// overRequest checks that an axis runs over all of one request's values.
func overRequest(v value, axis int) (*activation, int, error) {
	x, ok := v.(*activation)
	if !ok {
		return nil, 0, errors.New("its input is a constant: export the model with constant folding")
	}
	if axis, ok = resolve(axis, len(x.dims)); !ok || x.dims[axis] != x.width() || onnx.Count(x.dims[axis+1:]) != 1 {
		return nil, 0, errors.New("it is supported only over all of a request's values, along the last axis")
	}
	return x, axis, nil
}

func (im *importer) softmax(n *onnx.Node, in []value) (value, error) {
	axis := -1
	if n.Domain == "" && n.Version < 13 {
		axis = 1
	}
	// Before opset 13 it runs over the later axes too, and overRequest sees to it that those are of size 1.
	n.Ignore("opset")
	x, _, err := overRequest(in[0], onnx.Attribute(n, "axis", axis))
	if err != nil {
		return nil, err
	}
	return im.then(x, x.dims, onnx.Float, Stage{Op: strings.TrimPrefix(n.Op, "QLinear")})
}

func (im *importer) qLinearSoftmax(n *onnx.Node, in []value) (y value, err error) {
	if y, err = im.dequantize(in[0], in[1], in[2], 0); err != nil {
		return nil, err
	}
	if y, err = im.softmax(n, []value{y}); err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[3], in[4], typeOf(in[0]), 0)
}

func (im *importer) argMax(n *onnx.Node, in []value) (value, error) {
	x, axis, err := overRequest(in[0], onnx.Attribute(n, "axis", 0))
	if err != nil {
		return nil, err
	}
	if onnx.Attribute(n, "select_last_index", 0) != 0 {
		return nil, errors.New("select_last_index is not supported: take the first of equal values")
	}
	dims := slices.Clone(x.dims)
	if dims[axis] = 1; onnx.Attribute(n, "keepdims", 1) == 0 {
		dims = slices.Delete(dims, axis, axis+1)
	}
	return im.then(x, dims, onnx.Int64, Stage{Op: "ArgMax"})
}

// extractFeatures is scikit-learn's way both to pick columns, and to name the class
// that an ArgMax chose.
func (im *importer) extractFeatures(_ *onnx.Node, in []value) (value, error) {
	labels, isConstant := in[0].(*constant)
	if !isConstant {
		columns, err := constantIndices(in[1])
		if err != nil {
			return nil, err
		}
		if len(dimsOf(in[0])) < 2 || slices.ContainsFunc(columns, func(c int) bool { return c < 0 }) {
			return nil, errors.New("it must pick from a batch, with indices that are not negative")
		}
		return im.take(in[0], -1, columns, []int{len(columns)})
	}
	class, isActivation := in[1].(*activation)
	names, err := constantIndices(labels)
	if err != nil || len(names) == 0 || max(-slices.Min(names), slices.Max(names)) > maxExact || !isActivation || !class.ends() {
		return nil, errors.New("it is supported only for naming the class that an ArgMax chose, with integers below 2^24")
	}
	return im.then(class, class.dims, labels.Type, Stage{"Label", floats(names)})
}

func floats(integers []int) []float32 {
	values := make([]float32, len(integers))
	for i, v := range integers {
		values[i] = float32(v)
	}
	return values
}
