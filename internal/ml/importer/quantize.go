package importer

import (
	"errors"
	"fmt"
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var quantizationOperators = map[string]operator{
	"QuantizeLinear":   {3, true, (*importer).quantizeLinear},
	"DequantizeLinear": {3, true, (*importer).dequantizeLinear},
	"Cast":             {1, true, (*importer).cast},
	"CastLike":         {2, true, (*importer).cast},
}

// A quantization gives an integer of some type the value (integer − zero)·scale. The model holds the difference, which
// is the integer's code.
type quantization struct {
	scale float32
	zero  int32
	typ   onnx.Type
}

// integerQuantization gives each integer of a type its own value.
func integerQuantization(typ onnx.Type) quantization { return quantization{scale: 1, typ: typ} }

func (q quantization) codes() tensor.Range {
	return tensor.Range{Lo: limits[q.typ].Lo - int64(q.zero), Hi: limits[q.typ].Hi - int64(q.zero)}
}

// quantize returns the code of clamp(rne(fl(v / scale)) + zero). NaN gets the least.
func (q quantization) quantize(v float32) int32 {
	code, codes := math.RoundToEven(float64(v/q.scale)), q.codes()
	if !(code > float64(codes.Lo)) {
		return int32(codes.Lo)
	}
	return int32(min(code, float64(codes.Hi)))
}

// readGrid checks the scales and the optional zero points of a tensor of the
// given type and shape.
func readGrid(scale, zero value, typ onnx.Type, dims []int, axis int) (*grid, error) {
	s, ok := scale.(*constant)
	z, hasZero := zero.(*constant)
	if !ok || zero != nil && !hasZero {
		return nil, errors.New("its scale or zero point is not a constant: take the float model and " + quantizeAdvice)
	}
	if typeOf(s) != onnx.Float || hasZero && typeOf(z) != typ {
		return nil, fmt.Errorf("its scale must be float32, and its zero point %v", typ)
	}
	scales, count := s.plain(), s.Len()
	if hasZero {
		count = max(count, z.Len())
	}
	if s.Len() == 0 || s.Len() != count && s.Len() != 1 || hasZero && z.Len() != count && z.Len() != 1 {
		return nil, errors.New("its scales and zero points differ in number")
	}
	g := &grid{scales: make([]float32, count), zeros: make([]int64, count)}
	uniform := true
	for i := range count {
		g.scales[i] = float32(scales.At(i % s.Len()))
		if hasZero {
			g.zeros[i] = int64(z.At(i % z.Len()))
		}
		if !(g.scales[i] > 0 && isFinite(g.scales[i])) {
			return nil, fmt.Errorf("it has the scale %v, which is not a positive number: check the model's calibration", g.scales[i])
		}
		uniform = uniform && g.scales[i] == g.scales[0] && g.zeros[i] == g.zeros[0]
	}
	if uniform {
		return &grid{scales: g.scales[:1], zeros: g.zeros[:1]}, nil
	}
	if dims == nil {
		return nil, errors.New("it has a scale for each channel of an activation, which only weights may: quantize activations per tensor")
	}
	if g.axis, ok = onnx.Resolve(axis, len(dims)); len(dims) == 1 {
		g.axis = 0 // exporters leave the default of 1 on a bias
	} else if !ok {
		return nil, onnx.ErrAxis
	}
	if dims[g.axis] != count {
		return nil, fmt.Errorf("it has %d scales for axis %d of the shape %v", count, axis, dims)
	}
	return g, nil
}

// perTensor reads an activation's scale and zero point.
func perTensor(scale, zero value, typ onnx.Type) (quantization, error) {
	if !isQuantized(typ) {
		return quantization{}, fmt.Errorf("its activations are %v: quantize them to 8 or 16 bits", typ)
	}
	g, err := readGrid(scale, zero, typ, nil, 0)
	if err != nil {
		return quantization{}, err
	}
	return quantization{scale: g.scales[0], zero: int32(g.zeros[0]), typ: typ}, nil
}

var errBlocks = errors.New("blocked quantization is not supported: quantize per tensor or per channel")

func (im *importer) dequantizeLinear(n *onnx.Node, in []value) (value, error) {
	if onnx.Attribute(n, "block_size", 0) != 0 {
		return nil, errBlocks
	}
	to := onnx.Type(onnx.Attribute(n, "output_dtype", 0))
	if to != 0 && to != onnx.Float {
		return nil, fmt.Errorf("it gives %v, and only float32 is supported", to)
	}
	return im.dequantize(in[0], in[1], in[2], onnx.Attribute(n, "axis", 1))
}

// onGrids reports whether constants of a type can be quantized.
func onGrids(typ onnx.Type) bool {
	return isQuantized(typ) || typ == onnx.Int4 || typ == onnx.Uint4 || typ == onnx.Int32
}

func (im *importer) dequantize(v, scale, zero value, axis int) (value, error) {
	switch x := v.(type) {
	case *constant:
		if !onGrids(typeOf(x)) {
			return nil, fmt.Errorf("it dequantizes %v: use int8 or uint8, or int32 for a bias", typeOf(x))
		}
		g, err := readGrid(scale, zero, x.Type, x.Dims, axis)
		return &constant{x.Tensor, g}, err
	case *activation:
		q, err := perTensor(scale, zero, x.typ)
		if err != nil {
			return nil, err
		}
		if x.has(ending) {
			return im.then(x, x.dims, onnx.Float, q.dequantizing()...)
		}
		return &activation{x.dims, onnx.Float, x.dequantized(q)}, nil
	}
	return nil, errors.New("one of its inputs is missing")
}

// dequantized is for the expression of a quantized type, which is held leaves and literals, perhaps joined.
func (e *expr) dequantized(q quantization) *expr {
	y := *e
	switch e.kind {
	case held:
		y.offset, y.scales, y.wide = e.offset-q.zero, []float32{q.scale}, isQuantized(q.typ) && !isByte(q.typ)
	case literal:
		y.values = mapped(e.values, func(v float32) float32 { return (v - float32(q.zero)) * q.scale })
	default:
		y.args = mapped(e.args, func(part *expr) *expr { return part.dequantized(q) })
	}
	return &y
}

func (im *importer) quantizeLinear(n *onnx.Node, in []value) (value, error) {
	n.Ignore("saturate") // it is for floats of 8 bits
	typ, precision := onnx.Type(onnx.Attribute(n, "output_dtype", 0)), onnx.Type(onnx.Attribute(n, "precision", 0))
	switch {
	case onnx.Attribute(n, "block_size", 0) != 0:
		return nil, errBlocks
	case typ != 0 && in[2] != nil && typ != typeOf(in[2]):
		return nil, errors.New("its output_dtype is not its zero point's type")
	case precision != 0 && precision != onnx.Float:
		return nil, fmt.Errorf("it divides in %v, and only float32 is supported", precision)
	case typ == 0:
		typ = onnx.Uint8
	}
	if x, ok := in[0].(*activation); ok && in[2] != nil { // The optimizer merges only pairs that have zero points.
		if q, err := perTensor(in[1], in[2], typeOf(in[2])); err == nil {
			im.doubt(im.checkRoundedTwice(n, x, q))
		}
	}
	return im.quantizeTo(in[0], in[1], in[2], typ, onnx.Attribute(n, "axis", 1))
}

// quantizeTo quantizes to the zero point's type, or to typ if there is none.
func (im *importer) quantizeTo(v, scale, zero value, typ onnx.Type, axis int) (value, error) {
	if zero != nil {
		typ = typeOf(zero)
	}
	x, ok := v.(*activation)
	if ok {
		q, err := perTensor(scale, zero, typ)
		if err != nil {
			return nil, err
		}
		return im.quantize(x, q)
	}
	if !onGrids(typ) || typeOf(v) != onnx.Float {
		return nil, fmt.Errorf("it quantizes %v to %v: use float32, and int8 or uint8, or int32 for a bias", typeOf(v), typ)
	}
	t := v.(*constant).plain()
	g, err := readGrid(scale, zero, typ, t.Dims, axis)
	if err != nil {
		return nil, err
	}
	index := g.index(t.Dims)
	return &constant{Tensor: onnx.NewTensor(typ, t.Dims, func(i int) float64 {
		j := index(i)
		return saturate(math.RoundToEven(float64(float32(t.At(i))/g.scales[j]))+float64(g.zeros[j]), typ)
	})}, nil
}
