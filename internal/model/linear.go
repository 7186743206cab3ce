package model

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/parallel"
)

// A linear is a matrix product that the graph has yet to quantize. Channel c's
// value is its accumulator times scales[c].
type linear struct {
	node    string
	in      []TensorID
	weights []int16 // as in Dense
	bias    []int64 // as in Dense, but not yet known to fit
	scales  []float32
	biased  bool // whether the graph has added a bias
}

func (l *linear) expr() *expr { return &expr{kind: accumulated, width: len(l.bias), linear: l} }

func (im *importer) gemm(n *onnx.Node, in []value) (value, error) {
	y, err := im.multiply(n, in[0], in[1])
	if err != nil {
		return nil, err
	}
	beta := onnx.Attribute(n, "beta", float32(1))
	if len(in) < 3 || in[2] == nil {
		return y, nil
	}
	bias := in[2]
	if beta != 1 {
		if bias, err = im.call("Mul", n, bias, constantOf(onnx.Float, nil, beta)); err != nil {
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
		bias, ok := in[6].(*constant)
		dims, err := broadcastDims([]value{y, in[6]})
		if !ok || typeOf(bias) != onnx.Int32 || err != nil || !slices.Equal(dims, y.dims) || bias.Len() > 1 && bias.Len() != bias.Dims[len(bias.Dims)-1] {
			return nil, errors.New("its bias is not a constant int32 for each channel")
		}
		im.countBias(y, bias)
		sign := int64(math.Copysign(1, attribute(n, "alpha", 1)))
		y.parts[0] = y.parts[0].linear.plus(func(c int) int64 { return sign * int64(bias.At(c%bias.Len())) }).expr()
	}
	if in[7] == nil {
		return y, nil
	}
	return im.quantizeTo(y, in[7], in[8], typeOf(in[0]), 0)
}

// multiplyIntegers takes an activation and weights, each with its scale and
// zero point.
func (im *importer) multiplyIntegers(n *onnx.Node, in []value) (*activation, error) {
	x, err := im.dequantize(in[0], in[1], in[2], 0)
	if err != nil {
		return nil, err
	}
	outputAxis := -1
	if onnx.Attribute(n, "transB", 0) != 0 {
		outputAxis = 0
	}
	w, err := im.dequantize(in[3], in[4], in[5], outputAxis)
	if err != nil {
		return nil, err
	}
	return im.multiply(n, x, w)
}

// multiply returns alpha times the product of an activation and weights.
func (im *importer) multiply(n *onnx.Node, left, right value) (*activation, error) {
	x, isActivation := left.(*activation)
	w, isConstant := right.(*constant)
	switch {
	case !isActivation || !isConstant || onnx.Attribute(n, "transA", 0) != 0:
		return nil, errors.New("only an activation times constant weights, in that order, is supported")
	case strings.HasSuffix(n.Op, "Gemm") && (len(x.dims) != 2 || len(w.Dims) != 2):
		return nil, errors.New("it multiplies only matrices: use MatMul")
	case x.ends():
		return nil, errAfterEnding
	case w.grid == nil || !isByte(w.Type):
		return nil, errors.New("its weights are not quantized to int8 or uint8: take the float model and " + quantizeAdvice + ", leaving out no node")
	case slices.ContainsFunc(x.parts, func(e *expr) bool {
		return e.kind != dequantized || e.quantization.scale != x.parts[0].quantization.scale
	}):
		return nil, errors.New("its input is not quantized: take the float model and " + quantizeAdvice + ", leaving out no node")
	}

	fanIn, outputAxis := x.width(), 1
	if onnx.Attribute(n, "transB", 0) != 0 {
		outputAxis = 0
	}
	shape := w.Dims
	if len(shape) == 1 {
		shape = []int{shape[0], 1}
	}
	if len(shape) != 2 || len(x.dims) == 0 || shape[1-outputAxis] != x.dims[len(x.dims)-1] || shape[outputAxis] == 0 {
		return nil, fmt.Errorf("the shapes %v and %v can't be multiplied", x.dims, w.Dims)
	}
	width, dims := shape[outputAxis], slices.Clone(x.dims[:len(x.dims)-1])
	if len(w.Dims) == 2 {
		dims = append(dims, width)
	}
	alpha := onnx.Attribute(n, "alpha", float32(1))
	vectors := fanIn / shape[1-outputAxis]
	switch {
	case !im.keepsRequestsApart(dims) || im.batch > 1 && len(x.dims) == 1:
		return nil, errMixesRequests
	case vectors > 1 && onnx.Count([]int{fanIn, vectors, width}) > maxCells:
		return nil, fmt.Errorf("its input has the shape %v, which is too many vectors for each request: flatten it", x.dims)
	case len(w.grid.scales) > 1 && w.grid.axis != outputAxis:
		return nil, errors.New("its weights have a scale for each input: quantize them per output channel, or per tensor")
	case vectors*width > maxWidth || !isFinite(alpha):
		return nil, errors.New("it is too wide, or its alpha is not a number")
	}

	weights := blockDiagonal(readWeights(w, fanIn/vectors, width, outputAxis), width, vectors)
	width *= vectors
	l := &linear{node: im.node, in: x.tensors(), weights: weights, bias: make([]int64, width), scales: make([]float32, width)}
	if math.Signbit(float64(alpha)) { // keeps the steps ascending
		alpha = -alpha
		for i, weight := range l.weights {
			l.weights[i] = -weight
		}
	}
	for c := range width {
		l.scales[c] = float32(alpha*x.parts[0].quantization.scale) * w.grid.scales[c%len(w.grid.scales)]
		row := l.weights[c*fanIn:]
		for _, part := range x.parts {
			var sum int64
			for _, weight := range row[:part.width] {
				sum += int64(weight)
			}
			l.bias[c] -= sum * int64(part.quantization.zero)
			row = row[part.width:]
		}
	}
	im.model.parameters += w.Len()
	return &activation{dims, onnx.Float, []*expr{l.expr()}}, nil
}

// readWeights returns the weights channel by channel, less their zero points.
func readWeights(w *constant, fanIn, width, outputAxis int) []int16 {
	weights := make([]int16, width*fanIn)
	channelStride, inputStride := fanIn, 1
	if outputAxis == 1 {
		channelStride, inputStride = 1, width
	}
	offset := codeOffset(w.Type)
	parallel.Ranges(width, 64, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			zero := int16(at(w.grid.zeros, c)) + int16(offset)
			row := weights[c*fanIn:][:fanIn]
			for k := range row {
				row[k] = int16(w.Data[c*channelStride+k*inputStride]+offset) - zero
			}
		}
	})
	return weights
}

// blockDiagonal returns the weights that multiply each of so many vectors by one matrix.
func blockDiagonal(matrix []int16, width, vectors int) []int16 {
	if vectors == 1 {
		return matrix
	}
	fanIn := len(matrix) / width
	weights := make([]int16, len(matrix)*vectors*vectors)
	for c := range width * vectors {
		copy(weights[(c*vectors+c/width)*fanIn:], matrix[c%width*fanIn:][:fanIn])
	}
	return weights
}

// plus returns the product with a bias added to its accumulators.
func (l *linear) plus(bias func(channel int) int64) *linear {
	sum := *l
	sum.bias, sum.biased = slices.Clone(l.bias), true
	for c := range sum.bias {
		sum.bias[c] += bias(c)
	}
	return &sum
}

// plusIntegers returns e + v if e is a product and v a bias that is already in
// its accumulators' units, and otherwise nil. Exporters round the product of two
// scales in different ways, so the units may be a few last places apart.
func (e *expr) plusIntegers(v value, dims []int) *expr {
	bias, ok := v.(*constant)
	if e.kind != accumulated || !ok || bias.grid == nil || bias.Type != onnx.Int32 {
		return nil
	}
	element, scale := broadcast(bias.Dims, dims), bias.grid.index(bias.Dims)
	for c, own := range e.linear.scales {
		if math.Abs(float64(bias.grid.scales[scale(element(c))])/float64(own)-1) > 0x1p-21 {
			return nil
		}
	}
	return e.linear.plus(func(c int) int64 {
		return int64(bias.At(element(c))) - bias.grid.zeros[scale(element(c))]
	}).expr()
}

// countBias counts a constant among the parameters if it is the first to be
// added to a product.
func (im *importer) countBias(x *activation, addend value) {
	e := x.parts[0]
	if bias, ok := addend.(*constant); ok && (e.kind == accumulated && !e.linear.biased || e.kind == dequantized && im.unbiased[e.tensor]) {
		im.model.parameters += bias.Len()
	}
}
