package importer

// Three cases complete the product's rule in docs/reference/models.md:
//
//   - An int32 bias is bias[c] as it stands, if it is QGemm's or if its scale is u to within 2^-21.
//   - A float bias b becomes bias[c] = rne(fl(b / u)), as in ONNX Runtime, if nothing but Relu and Clip come between it and the
//     quantization, and if that is at most 2^30 in size. The file is refused if an int32 of those units is over a code from b.
//   - With any other bias or function before the quantization, the product is the float fl(fl(acc) · u).
//
// A convolution is a product, and its padding is the real number 0. ReduceSum is a product whose weights are 1, and an average of
// n values is one with u = fl(sx / n). Neither takes a float as its bias. QLinearGlobalAveragePool has M = fl(sx / fl(sy · n)),
// as in ONNX Runtime.

import (
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A product is a Sum that is not emitted until the graph quantizes it, since it may first add a bias.
type product struct {
	node   string
	shape  tensor.Shape
	terms  []tensor.Term
	bias   []int64 // nil, or one for each channel
	biased bool    // whether the graph has added one
	pooled bool    // whether it has no weights
	wide   bool    // whether it is of 16-bit codes

	// multiplier, if set, replaces the usual fl(scale / y) for an output scale y.
	multiplier func(y float32) float32

	emitted *model.TensorID
}

// product returns the float activation of the shape dims whose integers are a sum of terms. The terms' first variables
// run over the given axes of that shape. There is one scale, or one for each index of the first of those axes.
func (im *importer) product(dims, axes []int, scales []float32, terms ...tensor.Term) (*activation, error) {
	if !fits(dims) {
		return nil, errTooLarge
	}
	p := &product{node: im.b.Name, shape: shapeOf(dims, axes), terms: terms}
	return place(&expr{kind: accumulated, size: p.shape.Len(), shape: p.shape, product: p, scales: compact(scales)}, dims, axes), nil
}

// accumulators emits a product, once.
func (im *importer) accumulators(p *product) model.TensorID {
	if p.emitted != nil {
		return *p.emitted
	}
	terms := slices.Clone(p.terms)
	if slices.ContainsFunc(p.bias, func(b int64) bool { return b != 0 }) {
		terms = append(terms, tensor.Times(1, tensor.At(im.b.Constant(tensor.Ints(p.shape[:1], narrowed(p.bias))), 0)))
	}
	if slices.ContainsFunc(p.bias, func(b int64) bool { return b != int64(int32(b)) }) {
		terms = append(terms, tensor.Times(math.MaxInt64)) // which the builder refuses
	}
	name := im.b.Name
	im.b.Name = p.node
	p.emitted = new(im.b.Sum(p.shape, terms...))
	im.b.Name = name
	return *p.emitted
}

func narrowed(list []int64) []int32 { return mapped(list, func(v int64) int32 { return int32(v) }) }

// plus returns a product's leaf with a bias added to its accumulators, or nil if the bias, which is given for each
// element, varies within a channel.
func (e *expr) plus(bias func(i int) int64) *expr {
	sums, seen := make([]int64, e.shape[0]), make([]bool, e.shape[0])
	for i := range e.size {
		c, v := e.channel(i), bias(i)
		if seen[c] && sums[c] != v {
			return nil
		}
		sums[c], seen[c] = v, true
	}
	for c, v := range e.product.bias {
		sums[c] += v
	}
	return e.withBias(sums)
}

func (e *expr) withBias(bias []int64) *expr {
	y, p := *e, *e.product
	y.product, p.bias, p.biased, p.emitted = &p, bias, true, nil
	return &y
}

// plusIntegers returns x + v if x is a product and v a bias that is already in its accumulators' units, and otherwise
// nil.
func (x *activation) plusIntegers(v value) *expr {
	bias, ok := v.(*constant)
	if x.kind != accumulated || !ok || bias.grid == nil || bias.Type != onnx.Int32 {
		return nil
	}
	element, scale, sameUnits := broadcast(bias.Dims, x.dims), bias.grid.index(bias.Dims), true
	sum := x.plus(func(i int) int64 {
		j := scale(int(element[i]))
		sameUnits = sameUnits && sameUnit(bias.grid.scales[j], x.parameter(i))
		return bias.Int(int(element[i])) - bias.grid.zeros[j]
	})
	if !sameUnits {
		return nil
	}
	return sum
}

var errBiasInDoubt = errors.New("its int32 bias has a zero point, or a scale that is not its input's times its weights', and ONNX Runtime " +
	"heeds those only if it doesn't fuse the node. quantize_static writes that for a Gemm whose beta is not 1, and for a bias that two layers share: " +
	"multiply beta into the bias first, give each layer its own, or " + prepareAdvice)

// biasIsInDoubt reports whether x is a product, and v an int32 bias whose integers would mean something else in the
// accumulators' units. That is how ONNX Runtime's fused kernels take them, unless a Gemm has an alpha.
func (x *activation) biasIsInDoubt(v value) bool {
	bias, ok := v.(*constant)
	if x.kind != accumulated || x.product.biased || !ok || bias.grid == nil || bias.Type != onnx.Int32 {
		return false
	}
	scale := bias.grid.index(bias.Dims)
	for i, element := range broadcast(bias.Dims, x.dims) {
		j, fused := scale(int(element)), float64(bias.Int(int(element)))
		unfused := (fused - float64(bias.grid.zeros[j])) * float64(bias.grid.scales[j]) / float64(x.parameter(i))
		if math.Abs(fused-unfused) > max(0.5, 0x1p-20*math.Abs(fused)) {
			return true
		}
	}
	return false
}

// withFloatBias returns the product that e is, once a float bias is rounded to its accumulators' units as ONNX Runtime
// would, or nil if e is anything more.
func (im *importer) withFloatBias(e *expr, q quantization) *expr {
	if e.kind == accumulated {
		return e
	}
	if e.kind != call || e.function.name != "Add" {
		return nil
	}
	x, bias := e.args[0], e.args[1]
	if x.kind == literal {
		x, bias = bias, x
	}
	if x.kind != accumulated || x.product.biased || bias.kind != literal || bias.onGrid {
		return nil
	}
	small, moved := true, 0.0
	sum := x.plus(func(i int) int64 {
		units := math.RoundToEven(float64(bias.parameter(i) / x.parameter(i)))
		small = small && math.Abs(units) < 1<<30
		units = saturate(units, onnx.Int32)
		moved = max(moved, math.Abs(float64(units*float64(x.parameter(i)))-float64(bias.parameter(i))))
		return int64(units)
	})
	if sum != nil && moved > q.slack() {
		im.doubt(errBiasRounded)
	}
	if !small {
		return nil
	}
	return sum
}

// requantize emits ONNX Runtime's requantization of a product, if e is no more than one with a bias and clamps.
// Otherwise it returns nil.
func (im *importer) requantize(e *expr, dims []int, q quantization) (*expr, error) {
	inner, codes := splitClamps(e, q)
	x := im.withFloatBias(inner, q)
	if x == nil {
		return nil, nil
	}
	multipliers := mapped(x.scales, func(scale float32) float32 { return scale / q.scale })
	if x.product.multiplier != nil {
		multipliers = []float32{x.product.multiplier(q.scale)}
	}
	// Weight decay leaves units whose scale is so small that their bias fills an int32. No accumulator moves them,
	// wrapped or not, so they lose the bias that could overflow.
	bias := slices.Clone(x.product.bias)
	for c, b := range bias {
		if float32(max(b, -b, 1<<31))*at(multipliers, c) <= 0.25 {
			bias[c] = 0
		}
	}
	if !slices.Equal(bias, x.product.bias) {
		x = x.withBias(bias)
	}
	multipliers = compact(multipliers)
	if int64(len(multipliers))*codes.Len() > maxTableCells {
		return nil, errTooManySteps
	}
	unbiased := !x.product.biased
	if len(x.scales) == 1 && x.size < x.shape.Len() {
		x = im.wholeProduct(x, dims) // so that only the elements in use are paid for
	}
	y, err := im.rescale(x, multipliers, codes)
	if err != nil {
		return nil, err
	}
	im.unbiased[y] = unbiased
	return im.result(y, x.from, q), nil
}

// rescale emits the codes of a product. A channel whose weights have decayed can have a bias that nearly fills an int32 and
// still counts. If an accumulator could then pass 32 bits, the biases are left out of the sum, and move the steps instead.
func (im *importer) rescale(x *expr, multipliers []float32, codes tensor.Range) (model.TensorID, error) {
	p := x.product
	isLarge := func(b int64) bool { return max(b, -b) > 1<<30 }
	isOdd := func(m float32) bool { return !(m >= 0 && isFinite(m)) } // which Requantize refuses
	if !slices.ContainsFunc(p.bias, isLarge) || slices.ContainsFunc(multipliers, isOdd) || !im.b.Overflows(p.shape, p.terms, p.bias) {
		return im.b.Requantize(im.accumulators(p), multipliers, codes), nil
	}
	im.budget.workLeft -= 32 * len(p.bias) * int(codes.Len())
	if err := im.afford(2 * tableBytes(len(p.bias), codes.Len())); err != nil {
		return 0, err
	}
	sums, lists := im.accumulators(x.withBias(nil).product), make([][]model.Step, len(p.bias))
	for c, bias := range p.bias {
		code := func(sum int64) int32 {
			scaled := float32(float32(sum+bias) * at(multipliers, c))
			return int32(math.RoundToEven(float64(min(max(scaled, float32(codes.Lo)), float32(codes.Hi)))))
		}
		r := im.b.Tensor(sums).RangeOf(c, len(lists))
		for from := r.Lo; from <= r.Hi; {
			step := model.Step{From: int32(from), Value: code(from)}
			lists[c] = append(lists[c], step)
			from += int64(sort.Search(int(r.Hi-from+1), func(i int) bool { return code(from+int64(i)) != step.Value }))
		}
	}
	return im.b.Steps(sums, lists...), nil
}

// countBias counts a constant among the parameters if it is the first to be added to a product.
func (im *importer) countBias(x *activation, addend value) {
	bias, ok := addend.(*constant)
	if ok && (x.kind == accumulated && !x.product.biased || x.kind == held && im.unbiased[x.tensor]) {
		im.count(bias)
	}
}
