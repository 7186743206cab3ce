package importer

// This file is ONNX Runtime's elementwise operators on quantized values.

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// qLinear dequantizes its inputs, each given with its scale and zero point, applies a function and quantizes.
func qLinear(name string, arity int) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		args, err := im.dequantizeEach(in[:3*arity])
		if err == nil && arity == 2 {
			im.doubt(checkInt32(n, in))
		}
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

func (im *importer) qLinearWhere(n *onnx.Node, in []value) (value, error) {
	args, err := im.dequantizeEach(in[1:7])
	if err != nil {
		return nil, err
	}
	y, err := im.call("Where", n, in[0], args[0], args[1])
	if err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[7], in[8], typeOf(in[1]), 0)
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

// qLinearAdd is ONNX Runtime's kernel for x86-64, which rounds otherwise than a float Add does. It computes on the
// integers as they are, signed or not.
func (im *importer) qLinearAdd(n *onnx.Node, in []value) (value, error) {
	typ, addends := typeOf(in[0]), []value{in[0], in[3]}
	first := slices.IndexFunc(addends, isActivation)
	switch {
	case !isByte(typ) || typeOf(in[3]) != typ:
		return nil, errors.New("it must add two int8 or two uint8 values")
	case first < 0:
		return nil, errConstant
	}
	var scale, zero [3]float32
	for i, place := range []int{1, 4, 6} {
		q, err := perTensor(in[place], in[place+1], typ)
		if err != nil {
			return nil, err
		}
		scale[i], zero[i] = q.scale, float32(q.zero)
	}
	im.doubt(checkInt32(n, in))
	ra, rb := scale[0]/scale[2], scale[1]/scale[2]
	offset := zero[2] - fma32(ra, zero[0], float32(rb*zero[1]))
	sum := &function{name: n.Op, apply: func(x arguments) float64 {
		// The zero point is taken off after rounding, so that the result is held less it, as any other.
		return math.RoundToEven(float64(fma32(float32(x[0]), ra, fma32(float32(x[1]), rb, offset)))) - float64(zero[2])
	}}
	im.countBias(addends[first].(*activation), addends[1-first])
	dims, err := broadcastDims(mapped(addends, dimsOf)...)
	if err != nil {
		return nil, err
	}
	y, err := im.callOn(sum, dims, onnx.Float, addends)
	if err != nil {
		return nil, err
	}
	return im.quantize(y, quantization{scale: 1, zero: int32(zero[2]), typ: typ})
}
