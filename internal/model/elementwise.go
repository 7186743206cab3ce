package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

func (im *importer) elementwise(n *onnx.Node, in []value) (value, error) {
	if n.Op == "BatchNormalization" {
		return im.batchNormalization(n, in)
	}
	if approximate := onnx.Attribute(n, "approximate", "none"); approximate != "none" && approximate != "tanh" {
		return nil, errors.New("its approximation must be none or tanh")
	}
	return im.call(n.Op, n, in...)
}

func (im *importer) batchNormalization(n *onnx.Node, in []value) (value, error) {
	dims := dimsOf(in[0])
	if len(dims) != 2 {
		return nil, errors.New("it is supported only on a batch of vectors: fold it into the product before it")
	}
	// Before opset 14, having more outputs is what turns training on.
	if onnx.Attribute(n, "training_mode", 0) != 0 || len(n.Out) > 1 {
		return nil, errors.New("it is in training mode: export the model for inference")
	}
	if slices.ContainsFunc(in[1:], func(v value) bool { return !slices.Equal(dimsOf(v), dims[1:]) }) {
		return nil, errors.New("its statistics don't have one value for each channel")
	}
	n.Ignore("momentum", "spatial")
	if x, ok := in[0].(*activation); ok && x.parts[0].origin().kind == rawInput {
		return im.normalizeInput(n, in)
	}
	return im.call(n.Op, n, in...)
}

// variadic is an operator that combines any number of values, from the left.
func variadic(name string) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (y value, err error) {
		y = in[0]
		for _, v := range in[1:] {
			if v != nil && err == nil {
				y, err = im.call(name, n, y, v)
			}
		}
		return y, err
	}
}

func (im *importer) clip(n *onnx.Node, in []value) (y value, err error) {
	y = in[0]
	for i, side := range []struct{ attribute, operator string }{{"min", "Max"}, {"max", "Min"}} {
		limit := in[1+i]
		if v, ok := onnx.Lookup[float32](n, side.attribute); ok { // before opset 11
			limit = constantOf(onnx.Float, nil, v)
		}
		if limit != nil && err == nil {
			y, err = im.call(side.operator, n, y, limit)
		}
	}
	return y, err
}

// call applies one of functions, with the node's attributes.
func (im *importer) call(name string, n *onnx.Node, in ...value) (value, error) {
	f := functions[name].make(n)
	f.name = name
	// ONNX infers that these keep their first input's shape, and ONNX Runtime folds Shape by that even if they don't.
	if n.Op == "PRelu" || n.Op == "Clip" || n.Op == "Gemm" && name == "Add" {
		dims, err := broadcastDims(in)
		if err == nil && !slices.Equal(dims, dimsOf(in[0])) {
			return nil, errors.New("it would widen its first input")
		}
	}
	first := slices.IndexFunc(in, func(v value) bool { _, ok := v.(*activation); return ok })
	if first < 0 {
		return fold(&f, in)
	}
	typ := typeOf(in[first])
	if isByte(typ) && !isClamp(name) {
		return nil, fmt.Errorf("it computes on %v values directly: dequantize them first", typ)
	}
	dims, operands, err := im.align(in)
	if err != nil {
		return nil, err
	}
	y := &activation{dims: dims, typ: onnx.Float}
	if f.integer = isIndex(typ); f.integer {
		y.typ = typ
	}
	for _, args := range operands {
		e := &expr{kind: call, width: args[0].width, function: &f, args: args}
		if len(compile(e).terms) > maxTerms {
			return nil, errTooLong
		}
		if f.integer {
			if err := checkIndexArithmetic(e, typ); err != nil {
				return nil, err
			}
		}
		y.parts = append(y.parts, e)
	}
	if name == "Add" {
		bias, x := in[1-first], in[first].(*activation)
		im.countBias(x, bias)
		if sum := x.parts[0].plusIntegers(bias, dims); sum != nil && len(x.parts) == 1 {
			y.parts[0] = sum
		}
	}
	if isByte(typ) {
		return im.quantize(y, integerQuantization(typ), typ)
	}
	return y, nil
}

var errTooLong = errors.New("it ends too long a run of float operations: quantize their results")

func isClamp(operator string) bool {
	return operator == "Relu" || operator == "Max" || operator == "Min"
}

// align broadcasts an elementwise node's inputs, of which at least one is an
// activation. It returns the output's shape and each part's operands.
func (im *importer) align(in []value) (dims []int, operands [][]*expr, err error) {
	if dims, err = broadcastDims(in); err != nil {
		return nil, nil, err
	}
	if !im.keepsRequestsApart(dims) {
		return nil, nil, errMixesRequests
	}
	var layout []*expr
	alike := true
	in = slices.Clone(in)
	for i, v := range in {
		if x, ok := v.(*activation); ok {
			if onnx.Count(x.dims) != onnx.Count(dims) {
				if len(x.dims) != len(dims) && im.batch > 1 {
					return nil, nil, errMixesRequests
				}
				if in[i], err = im.rearrange(x, dims, broadcast(x.dims, dims)); err != nil {
					return nil, nil, err
				}
				x = in[i].(*activation)
			}
			alike = alike && (layout == nil || slices.EqualFunc(layout, x.parts, func(a, b *expr) bool { return a.width == b.width }))
			layout = x.parts
		}
	}
	if !alike {
		layout = []*expr{{width: onnx.Count(dims) / im.batch}}
	}

	operands = make([][]*expr, len(layout))
	for _, v := range in {
		var parts []*expr
		if x, ok := v.(*activation); !ok {
			parts, err = im.literals(v.(*constant), dims, layout)
		} else if parts = x.parts; len(parts) != len(layout) {
			parts, err = im.whole(x)
		}
		if err != nil {
			return nil, nil, err
		}
		for i, part := range parts {
			operands[i] = append(operands[i], part)
		}
	}
	return dims, operands, nil
}

// whole returns a concatenation as a single part.
func (im *importer) whole(x *activation) ([]*expr, error) {
	q, ok := x.uniform()
	if !ok {
		return nil, errors.New("it reads a concatenation that was not quantized: quantize it first")
	}
	t, err := im.join(x.tensors())
	if err != nil {
		return nil, err
	}
	return []*expr{im.dequantized(t, q)}, nil
}

// literals broadcasts a constant to dims, and cuts it like the layout's parts.
func (im *importer) literals(c *constant, dims []int, layout []*expr) ([]*expr, error) {
	if im.batch > 1 && len(c.Dims) == len(dims) && c.Dims[0] > 1 {
		return nil, errors.New("its constant differs from one request of a batch to the next: give it a first dimension of 1")
	}
	t, index := c.plain(), broadcast(c.Dims, dims)
	parts := make([]*expr, len(layout))
	offset := 0
	for i, like := range layout {
		values := make([]float32, 1)
		if t.Len() > 1 {
			values = make([]float32, like.width)
		}
		for channel := range values {
			values[channel] = float32(t.At(index(offset + channel)))
		}
		if !slices.ContainsFunc(values, func(v float32) bool { return math.Float32bits(v) != math.Float32bits(values[0]) }) {
			values = values[:1]
		}
		parts[i] = &expr{kind: literal, width: like.width, values: values, quantized: c.grid != nil}
		offset += like.width
	}
	return parts, nil
}

// qLinear is one of ONNX Runtime's operators that dequantizes its inputs, each
// given with its scale and zero point, applies a function and quantizes.
func qLinear(name string, arity int) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		args, err := im.dequantizeEach(in[:3*arity])
		if err != nil {
			return nil, err
		}
		y, err := im.call(name, n, args...)
		if err != nil {
			return nil, err
		}
		return im.quantizeTo(y, in[3*arity], in[3*arity+1], typeOf(in[0]), 0)
	}
}

func (im *importer) qLinearConcat(n *onnx.Node, in []value) (value, error) {
	if len(n.In)%3 != 2 {
		return nil, errors.New("its inputs don't each have a scale and a zero point")
	}
	args, err := im.dequantizeEach(in[2:len(n.In)])
	if err != nil {
		return nil, err
	}
	y, err := im.concat(n, args)
	if err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[0], in[1], typeOf(in[2]), 0)
}

// dequantizeEach takes triples of a value, a scale and a zero point.
func (im *importer) dequantizeEach(in []value) (values []value, err error) {
	for triple := range slices.Chunk(in, 3) {
		v, err := im.dequantize(triple[0], triple[1], triple[2], 0)
		if err != nil {
			return nil, err
		}
		values = append(values, v)
	}
	return values, nil
}

// qLinearAdd is ONNX Runtime's kernel for x86-64, which rounds otherwise than a
// float Add does. It computes on the integers as they are, signed or not.
func (im *importer) qLinearAdd(n *onnx.Node, in []value) (value, error) {
	typ := typeOf(in[0])
	if in[3] == nil || !isByte(typ) || typeOf(in[3]) != typ {
		return nil, errors.New("it must add two int8 or two uint8 values")
	}
	var scale, zero [3]float32
	for i, first := range []int{1, 4, 6} {
		q, err := perTensor(in[first], in[first+1], typ)
		if err != nil {
			return nil, err
		}
		scale[i], zero[i] = q.scale, float32(int(q.zero)-int(codeOffset(typ)))
	}
	ra, rb := scale[0]/scale[2], scale[1]/scale[2]
	offset := zero[2] - fma32(ra, zero[0], float32(rb*zero[1]))
	sum := &function{name: n.Op, apply: func(x arguments) float64 {
		return float64(fma32(float32(x[0]), ra, fma32(float32(x[1]), rb, offset)))
	}}

	addends := []value{in[0], in[3]}
	if x, ok := addends[0].(*activation); ok {
		im.countBias(x, addends[1])
	} else if x, ok := addends[1].(*activation); ok {
		im.countBias(x, addends[0])
	} else {
		return nil, errors.New("it adds two constants: export the model with constant folding")
	}
	dims, operands, err := im.align(addends)
	if err != nil {
		return nil, err
	}
	y := &activation{dims: dims, typ: onnx.Float}
	for _, args := range operands {
		y.parts = append(y.parts, &expr{kind: call, width: args[0].width, function: sum, args: args})
	}
	return im.quantize(y, integerQuantization(typ), typ)
}
