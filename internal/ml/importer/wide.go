package importer

// Activations of 16 bits are too wide for a table of two, or for a table for each channel. So arithmetic on them is done
// in integers, as products: this file multiplies them elementwise, and adds up products that have the same unit.
//
// An Add of products, or of a product and int32 constants, is one product if their units agree to within 2^-21. So a residual
// connection is a term of the sum before it, and is rounded once.

import (
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// sameUnit allows for the different ways in which exporters round the product of two scales.
func sameUnit(a, b float32) bool { return math.Abs(float64(a)/float64(b)-1) <= 0x1p-21 }

// integers is codes that also takes a product, if that has one scale.
func (im *importer) integers(x *activation) (*codes, error) {
	if x.kind != accumulated || len(x.scales) > 1 {
		return im.codes(x)
	}
	// A product of scales can underflow or overflow, and the integers then don't have the order of their values.
	scale := x.scales[0]
	if !(scale > 0 && isFinite(scale)) {
		return nil, fmt.Errorf("its input is a product with the scale %v: quantize the product first", scale)
	}
	return &codes{im, x.dims, scale, im.integersOf(x.expr)}, nil
}

// isWide reports whether a value is 16-bit codes, or a product of them.
func isWide(v value) bool {
	x, ok := v.(*activation)
	return ok && x.contains(func(e *expr) bool { return e.wide || e.isWideSum() })
}

// isWideSum reports whether e is a product that an output may hold as it is, with nothing rounded or clamped.
func (e *expr) isWideSum() bool { return e.kind == accumulated && e.product.wide && len(e.scales) == 1 }

// int32Constant returns a value if it is dequantized from int32, with one scale.
func int32Constant(v value) (*constant, bool) {
	c, ok := v.(*constant)
	return c, ok && c.grid != nil && c.Type == onnx.Int32 && len(c.grid.scales) == 1 && c.grid.zeros[0] == 0
}

// wideProduct returns the Mul y as a product, if it is of 16-bit codes and either other codes or int32 weights. Otherwise
// it returns y.
func (im *importer) wideProduct(y *activation, in []value) (*activation, error) {
	if !y.contains(func(e *expr) bool { return e.wide }) {
		return y, nil
	}
	var factors []*codes
	var weights *constant
	for i, v := range in {
		w, isWeights := int32Constant(v)
		c, err := im.codes(&activation{y.dims, y.typ, y.args[i]})
		switch {
		case isWeights:
			weights = w
		case err == nil:
			factors = append(factors, c)
		default:
			return y, nil
		}
	}
	// The factor that is not broadcast has the layout to keep.
	largest := factors[0]
	if len(factors) == 2 && onnx.Count(dimsOf(in[1])) > onnx.Count(dimsOf(in[0])) {
		largest = factors[1]
	}
	axes := largest.integers.layout(y.dims)
	vars := mapped(tensor.Count(0, len(y.dims)), func(axis int) int { return slices.Index(axes, axis) })
	term, scale := tensor.Term{Coef: 1}, float32(1)
	if weights != nil {
		term, scale = im.constantTerm(weights, y.dims, shapeOf(y.dims, axes), transposed(y.dims, axes)), weights.grid.scales[0]
	}
	for _, c := range factors {
		term.Factors, scale = append(term.Factors, c.view(vars...)), scale*c.scale
	}
	return im.product(y.dims, axes, []float32{scale}, term)
}

// constantTerm returns a constant's integers, broadcast to dims, as a term of the given shape. That shape's elements are
// those of dims in the order o. The term holds only the axes along which the constant changes.
func (im *importer) constantTerm(c *constant, dims []int, shape tensor.Shape, o order) tensor.Term {
	if c.Len() == 1 {
		return tensor.Times(c.Int(0))
	}
	im.count(c)
	from := order(picked(broadcast(c.Dims, dims), o))
	axes := tensor.Count(0, len(shape))
	strides, ok := from.affine(shape)
	if ok && slices.ContainsFunc(strides, func(stride int) bool { return stride != 0 }) {
		axes = slices.DeleteFunc(axes, func(axis int) bool { return strides[axis] == 0 })
	}
	values := mapped(transposed(shape, axes), func(i int32) int32 { return int32(c.Int(int(from[i]))) })
	return tensor.Times(1, tensor.At(im.b.Constant(tensor.Ints(picked(shape, axes), values)), axes...))
}

// sumOfProducts returns the Add y as one product, if it is of a product and either another or int32 constants, all in
// one unit. Otherwise it returns y's own expression.
func (im *importer) sumOfProducts(y *activation, in []value) *expr {
	if y.kind != call {
		return y.expr
	}
	// The sum takes the layout of the first operand that is a whole product.
	first := max(0, slices.IndexFunc(y.args, (*expr).isWholeProduct))
	if y.args[first].kind != accumulated {
		first = 1
	}
	x, other := y.args[first], y.args[1-first]
	if x.kind != accumulated || len(x.scales) > 1 {
		return y.expr
	}
	c, isConstant := int32Constant(in[1-first])
	if !(isConstant && sameUnit(c.grid.scales[0], x.scales[0]) || other.kind == accumulated && len(other.scales) == 1 && sameUnit(other.scales[0], x.scales[0])) {
		return y.expr
	}
	sum := *im.wholeProduct(x, y.dims)
	p := *sum.product
	sum.product, p.biased, p.pooled, p.emitted, p.multiplier, p.terms = &p, true, false, nil, nil, slices.Clone(p.terms)
	if !isConstant {
		sum.scales = y.args[0].scales
	}
	switch o := sum.elements().inverse(sum.size); {
	case isConstant:
		p.terms = append(p.terms, im.constantTerm(c, y.dims, p.shape, o))
	case other.product.bias == nil && slices.Equal(other.shape, sum.shape) && slices.Equal(other.from, sum.from):
		p.terms = append(p.terms, other.product.terms...)
	default:
		p.terms = append(p.terms, im.termOf(other.pick(o), p.shape))
	}
	return &sum
}

// isWholeProduct reports whether e takes each element of a product once.
func (e *expr) isWholeProduct() bool {
	return e.kind == accumulated && e.elements().inverse(e.shape.Len()) != nil
}

// wholeProduct returns the elements that e takes of a product with one scale, as all of a product.
func (im *importer) wholeProduct(e *expr, dims []int) *expr {
	if e.isWholeProduct() {
		return e
	}
	axes := e.layout(dims)
	y, _ := im.product(dims, axes, e.scales, im.termOf(e.pick(transposed(dims, axes)), shapeOf(dims, axes)))
	y.product.biased = true
	return y.expr
}

// termOf returns the term of the given shape that has the accumulators which e takes.
func (im *importer) termOf(e *expr, shape tensor.Shape) tensor.Term {
	e = im.integersOf(e)
	view, ok := e.view(shape)
	if !ok {
		view = im.b.Whole(im.arrange(e, shape))
	}
	return tensor.Times(1, view)
}
