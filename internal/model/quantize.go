package model

import (
	"errors"
	"fmt"
	"math"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// A quantization gives a code the value (code - zero) · scale.
type quantization struct {
	scale float32
	zero  uint8
}

// quantize is clamp(rne(fl(v / scale)) + zero). NaN becomes code 0.
func (q quantization) quantize(v float32) uint8 { return roundToCode(v/q.scale, q.zero) }

func isByte(typ onnx.Type) bool { return typ == onnx.Int8 || typ == onnx.Uint8 }

// codeOffset is what a value of the type gains by becoming a code.
func codeOffset(typ onnx.Type) uint8 {
	if typ == onnx.Int8 {
		return 128
	}
	return 0
}

// integerQuantization gives each code the integer that it stands for.
func integerQuantization(typ onnx.Type) quantization { return quantization{1, codeOffset(typ)} }

func (im *importer) dequantized(t TensorID, q quantization) *expr {
	return &expr{kind: dequantized, width: im.model.Widths[t], tensor: t, quantization: q}
}

func (im *importer) integers(t TensorID, typ onnx.Type) *expr {
	return im.dequantized(t, integerQuantization(typ))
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
	if g.axis, ok = resolve(axis, len(dims)); len(dims) == 1 {
		g.axis = 0 // exporters leave the default of 1 on a bias
	} else if !ok {
		return nil, errAxis
	}
	if dims[g.axis] != count {
		return nil, fmt.Errorf("it has %d scales for axis %d of the shape %v", count, axis, dims)
	}
	return g, nil
}

// perTensor reads an activation's scale and zero point.
func perTensor(scale, zero value, typ onnx.Type) (quantization, error) {
	if !isByte(typ) {
		return quantization{}, fmt.Errorf("its activations are %v: quantize them to int8 or uint8", typ)
	}
	g, err := readGrid(scale, zero, typ, nil, 0)
	if err != nil {
		return quantization{}, err
	}
	return quantization{g.scales[0], uint8(g.zeros[0]) + codeOffset(typ)}, nil
}

var errBlocks = errors.New("blocked quantization is not supported: quantize per tensor or per channel")

func (im *importer) dequantizeLinear(n *onnx.Node, in []value) (value, error) {
	if onnx.Attribute(n, "block_size", 0) != 0 {
		return nil, errBlocks
	}
	if to := onnx.Type(onnx.Attribute(n, "output_dtype", 0)); to != 0 && to != onnx.Float {
		return nil, fmt.Errorf("it gives %v, and only float32 is supported", to)
	}
	return im.dequantize(in[0], in[1], in[2], onnx.Attribute(n, "axis", 1))
}

func (im *importer) dequantize(v, scale, zero value, axis int) (value, error) {
	switch x := v.(type) {
	case *constant:
		if typ := typeOf(x); !isByte(typ) && typ != onnx.Int32 {
			return nil, fmt.Errorf("it dequantizes %v: use int8 or uint8, or int32 for a bias", typ)
		}
		g, err := readGrid(scale, zero, x.Type, x.Dims, axis)
		return &constant{x.Tensor, g}, err
	case *activation:
		q, err := perTensor(scale, zero, x.typ)
		if err != nil {
			return nil, err
		}
		if x.ends() {
			return im.then(x, x.dims, onnx.Float, q.dequantizing(codeOffset(x.typ))...)
		}
		y := &activation{dims: x.dims, typ: onnx.Float}
		for _, t := range x.tensors() {
			y.parts = append(y.parts, im.dequantized(t, q))
		}
		return y, nil
	}
	return nil, errors.New("one of its inputs is missing")
}

func (im *importer) quantizeLinear(n *onnx.Node, in []value) (value, error) {
	if onnx.Attribute(n, "block_size", 0) != 0 {
		return nil, errBlocks
	}
	typ := onnx.Type(onnx.Attribute(n, "output_dtype", 0))
	if typ != 0 && in[2] != nil && typ != typeOf(in[2]) {
		return nil, errors.New("its output_dtype is not its zero point's type")
	}
	if precision := onnx.Type(onnx.Attribute(n, "precision", 0)); precision != 0 && precision != onnx.Float {
		return nil, fmt.Errorf("it divides in %v, and only float32 is supported", precision)
	}
	if typ == 0 {
		typ = onnx.Uint8
	}
	n.Ignore("saturate") // it is for floats of 8 bits
	return im.quantizeTo(in[0], in[1], in[2], typ, onnx.Attribute(n, "axis", 1))
}

// quantizeTo quantizes to the zero point's type, or to typ if there is none.
func (im *importer) quantizeTo(v, scale, zero value, typ onnx.Type, axis int) (value, error) {
	if zero != nil {
		typ = typeOf(zero)
	}
	if x, ok := v.(*activation); ok {
		q, err := perTensor(scale, zero, typ)
		if err != nil {
			return nil, err
		}
		return im.quantize(x, q, typ)
	}
	if !isByte(typ) && typ != onnx.Int32 {
		return nil, fmt.Errorf("it quantizes to %v: use int8 or uint8, or int32 for a bias", typ)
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

func (im *importer) cast(n *onnx.Node, in []value) (value, error) {
	from, to := typeOf(in[0]), onnx.Type(onnx.Attribute(n, "to", 0))
	_, isActivation := in[0].(*activation)
	n.Ignore("saturate", "round_mode") // they are for floats of 8 bits
	switch {
	case from == to:
		return in[0], nil
	case isActivation:
		return im.castTo(in[0], to)
	case !isComputable(to):
		return nil, castError(from, to)
	}
	t, exact := in[0].(*constant).plain(), true
	result := onnx.NewTensor(to, t.Dims, func(i int) float64 {
		v := t.At(i)
		if !to.IsFloat() {
			v = math.Trunc(v)
		}
		// Between integers a cast wraps. From a float that is out of range, its result depends on the processor.
		exact = exact && (from.IsFloat() && (to.IsFloat() || holds(to, v)) || !from.IsFloat() && holds(from, v))
		return v
	})
	if !exact {
		return nil, errOverflow
	}
	return &constant{Tensor: result}, nil
}
