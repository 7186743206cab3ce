package importer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var matrixOperators = map[string]operator{
	"MatMul":        {2, true, (*importer).gemm},
	"Gemm":          {3, true, (*importer).gemm},
	"QLinearMatMul": {8, true, (*importer).qLinearMatMul},
	"QGemm":         {9, true, (*importer).qGemm},
}

func (im *importer) gemm(n *onnx.Node, in []value) (value, error) {
	y, err := im.multiply(n, in[0], in[1])
	beta := onnx.Attribute(n, "beta", float32(1))
	if err != nil || len(in) < 3 || in[2] == nil {
		return y, err
	}
	bias := in[2]
	if beta != 1 {
		bias, err = im.call("Mul", n, bias, scalar(beta))
		if err != nil {
			return nil, err
		}
	}
	return im.call("Add", n, y, bias)
}

func (im *importer) qLinearMatMul(n *onnx.Node, in []value) (value, error) {
	y, err := im.multiplyIntegers(n, in)
	if err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[6], in[7], typeOf(in[0]), 0)
}

// qGemm adds its bias to the accumulator as it is, so alpha scales that too.
func (im *importer) qGemm(n *onnx.Node, in []value) (value, error) {
	y, err := im.multiplyIntegers(n, in)
	if err != nil {
		return nil, err
	}
	if in[6] != nil {
		y, err = im.addIntegerBias(y, in[6], dimsOf(in[6]), int64(math.Copysign(1, attribute(n, "alpha", 1))))
	}
	if err != nil || in[7] == nil {
		return y, err
	}
	return im.quantizeTo(y, in[7], in[8], typeOf(in[0]), 0)
}

// addIntegerBias adds sign·v, given the shape dims, to a product's accumulators.
func (im *importer) addIntegerBias(x *activation, v value, dims []int, sign int64) (*activation, error) {
	errBias := errors.New("its bias is not a constant int32 for each channel")
	bias, ok := v.(*constant)
	both, err := broadcastDims(x.dims, dims)
	if !ok || typeOf(bias) != onnx.Int32 || bias.Len() != onnx.Count(dims) || err != nil || !slices.Equal(both, x.dims) {
		return nil, errBias
	}
	im.count(bias)
	element := broadcast(dims, x.dims)
	sum := x.plus(func(i int) int64 { return sign * bias.Int(int(element[i])) })
	if sum == nil {
		return nil, errBias
	}
	return &activation{x.dims, x.typ, sum}, nil
}

// multiplyIntegers takes two operands, each with its scale and zero point.
func (im *importer) multiplyIntegers(n *onnx.Node, in []value) (*activation, error) {
	left, err := im.dequantize(in[0], in[1], in[2], -2+onnx.Attribute(n, "transA", 0))
	if err != nil {
		return nil, err
	}
	right, err := im.dequantize(in[3], in[4], in[5], -1-onnx.Attribute(n, "transB", 0))
	if err != nil {
		return nil, err
	}
	return im.multiply(n, left, right)
}

// A factor is one side of a matrix product.
type factor struct {
	value
	dims         []int
	summed, kept int // axes; a vector has no kept one, and then it is -1
}

// newFactor takes the summed axis to be the last or, with across, the one before it.
func newFactor(v value, across bool) factor {
	f := factor{v, dimsOf(v), len(dimsOf(v)) - 1, len(dimsOf(v)) - 2}
	if across && f.kept >= 0 {
		f.summed, f.kept = f.kept, f.summed
	}
	return f
}

// stack is the axes before the matrix's own.
func (f factor) stack() []int { return f.dims[:max(0, len(f.dims)-2)] }

// multiply returns alpha times the product of an activation and weights, in either order, or of two activations.
func (im *importer) multiply(n *onnx.Node, left, right value) (*activation, error) {
	factors := [2]factor{newFactor(left, onnx.Attribute(n, "transA", 0) != 0), newFactor(right, onnx.Attribute(n, "transB", 0) == 0)}
	dims, resultAxes, err := im.productShape(n, factors)
	if err != nil {
		return nil, err
	}
	alpha := onnx.Attribute(n, "alpha", float32(1))
	if !isFinite(alpha) {
		return nil, errors.New("its alpha is not a number")
	}

	// The weights' own axis comes first, since each index of it may have its own scale.
	axes := longAxes(dims)
	fixedSide := slices.IndexFunc(factors[:], func(f factor) bool { return !isActivation(f.value) })
	if fixedSide >= 0 && factors[fixedSide].kept >= 0 {
		channels := resultAxes[fixedSide][factors[fixedSide].kept]
		axes = append([]int{channels}, longAxes(dims, channels)...)
	}
	summed := len(shapeOf(dims, axes))
	term := tensor.Term{Coef: int64(math.Copysign(1, float64(alpha))), Summed: []int{factors[0].dims[factors[0].summed]}}
	scale, weightScales := max(alpha, -alpha), []float32{1}
	for i, f := range factors {
		vars := mapped(resultAxes[i], func(axis int) int { return slices.Index(axes, axis) })
		vars[f.summed] = summed
		if i == fixedSide {
			var w model.TensorID
			stack := longAxes(f.stack())
			w, weightScales, err = im.weights(f.value, f.kept, picked(f.dims, stack)...)
			view := tensor.At(w, slices.Concat([]int{min(f.kept, 0)}, picked(vars, stack), []int{summed})...)
			term.Factors = slices.Insert(term.Factors, 0, view)
		} else {
			var c *codes
			c, err = im.codes(f.value)
			if err == nil {
				scale *= c.scale
				term.Factors = append(term.Factors, c.view(vars...))
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if fixedSide < 0 && term.Summed[0] == 1 {
		term.Summed = nil
	}
	term = im.weightedMean(shapeOf(dims, axes), term)
	return im.product(dims, axes, mapped(weightScales, func(w float32) float32 { return scale * w }), term)
}

// productShape returns the shape of a matrix product, and for each axis of each factor the axis of the result that it
// is. The summed axis has -1.
func (im *importer) productShape(n *onnx.Node, factors [2]factor) (dims []int, resultAxes [2][]int, err error) {
	a, b := factors[0], factors[1]
	dims, err = broadcastDims(a.stack(), b.stack())
	switch {
	case !isActivation(a.value) && !isActivation(b.value):
		return nil, resultAxes, errConstant
	case strings.HasSuffix(n.Op, "Gemm") && (len(a.dims) != 2 || len(b.dims) != 2):
		return nil, resultAxes, errors.New("it multiplies only matrices: use MatMul")
	case err != nil || a.summed < 0 || b.summed < 0 || a.dims[a.summed] != b.dims[b.summed]:
		return nil, resultAxes, fmt.Errorf("the shapes %v and %v can't be multiplied", a.dims, b.dims)
	}
	stacked := len(dims)
	for i, f := range factors {
		resultAxes[i] = slices.Repeat([]int{-1}, len(f.dims))
		copy(resultAxes[i], tensor.Count(stacked-len(f.stack()), stacked))
		if f.kept >= 0 {
			resultAxes[i][f.kept], dims = len(dims), append(dims, f.dims[f.kept])
		}
		if isActivation(f.value) && im.batch > 1 && resultAxes[i][0] != 0 {
			return nil, resultAxes, errMixesRequests
		}
	}
	if !fits(dims) {
		return nil, resultAxes, errTooLarge
	}
	return dims, resultAxes, nil
}

// weights returns quantized weights, less their zero points, as a matrix with a row for each index of the axis of
// channels, and their scales. With no such axis, which is -1, there is one row. A stack of matrices has its axes
// between the rows and the columns.
func (im *importer) weights(v value, channels int, stack ...int) (model.TensorID, []float32, error) {
	values, w, err := im.readWeights(v, channels)
	if err != nil {
		return 0, nil, err
	}
	rows := 1
	if channels >= 0 {
		rows = w.Dims[channels]
	}
	shape := slices.Concat([]int{rows}, stack, []int{len(values) / rows / onnx.Count(stack)})
	return im.b.Constant(tensor.Shorts(shape, values)), w.grid.scales, nil
}

// readWeights returns quantized weights, less their zero points, with the axis of channels moved to the front.
func (im *importer) readWeights(v value, channels int) ([]int16, *constant, error) {
	w, ok := v.(*constant)
	switch {
	case !ok || w.grid == nil || w.Type == onnx.Int32 || w.Len() == 0:
		return nil, nil, errors.New("its weights are not quantized: " + qdqAdvice)
	case len(w.grid.scales) > 1 && w.grid.axis != channels:
		return nil, nil, errors.New("its weights have a scale for each input: quantize them per output channel, or per tensor")
	}
	im.count(w)
	rows, inner := 1, w.Len()
	if channels >= 0 {
		rows, inner = w.Dims[channels], onnx.Count(w.Dims[channels+1:])
	}
	if w.Type.Size() == 2 && (w.Type != onnx.Int16 || slices.ContainsFunc(w.grid.zeros, func(z int64) bool { return z != 0 })) {
		return nil, nil, errors.New("its weights of 16 bits must be int16, with a zero point of 0")
	}
	var bytes [256]int16
	for b := range bytes {
		bytes[b] = int16((&onnx.Tensor{Type: w.Type, Data: []byte{byte(b), 0}}).Int(0))
	}
	narrow := w.Type.Size() == 1
	values, outer := make([]int16, w.Len()), w.Len()/rows/inner
	parallel.Ranges(rows, 64, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			zero := int16(at(w.grid.zeros, c))
			for o := range outer {
				row, first := values[(c*outer+o)*inner:][:inner], (o*rows+c)*inner
				for i := range row {
					if narrow {
						row[i] = bytes[w.Data[first+i]] - zero
					} else {
						row[i] = int16(w.Int(first + i))
					}
				}
			}
		}
	})
	return values, w, nil
}
