package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var poolingOperators = map[string]operator{
	"MaxPool":                  {1, true, (*importer).maxPool},
	"AveragePool":              {1, true, (*importer).averagePool},
	"GlobalMaxPool":            {1, true, (*importer).globalPool},
	"GlobalAveragePool":        {1, true, (*importer).globalPool},
	"QLinearAveragePool":       {5, true, qLinearPool((*importer).averagePool)},
	"QLinearGlobalAveragePool": {5, true, qLinearPool((*importer).globalPool)},
}

func qLinearPool(pool func(*importer, *onnx.Node, []value) (value, error)) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		if onnx.Attribute(n, "channels_last", 0) != 0 {
			return nil, errChannelsLast
		}
		x, err := im.dequantizeEach(in[:3])
		if err != nil {
			return nil, err
		}
		y, err := pool(im, n, x)
		if err != nil {
			return nil, err
		}
		return im.quantizeTo(y, in[3], in[4], typeOf(in[0]), 0)
	}
}

func (im *importer) poolOperands(n *onnx.Node, v value) (x *codes, windows []window, dims []int, err error) {
	x, err = im.codes(v)
	if err != nil {
		return nil, nil, nil, err
	}
	windows, err = readWindows(n, x.dims, onnx.Attribute(n, "kernel_shape", []int(nil)))
	if err != nil {
		return nil, nil, nil, err
	}
	for _, w := range windows {
		for o := range w.out {
			if max(w.before, w.after) >= w.kernel || w.taps(o, 0, w.in) == 0 {
				return nil, nil, nil, errors.New("it has a window of padding alone")
			}
		}
	}
	dims = outputDims(x.dims[0], x.dims[1], windows)
	if !fits(dims) {
		return nil, nil, nil, errTooLarge
	}
	return x, windows, dims, nil
}

// maxPool takes the greater of two values at a time, along one axis after another. A window of 3×3 with a stride of 2
// then costs six table lookups for each output, and not eight.
func (im *importer) maxPool(n *onnx.Node, in []value) (value, error) {
	n.Ignore("storage_order") // it is for the indices, which are not supported
	// Integers are pooled less their zero point, so that nothing is added only to be taken off again.
	input, offset := in[0], int32(0)
	x, ok := input.(*activation)
	if ok && x.kind == call && len(x.dims) > 2 {
		return im.maxPoolOfFunction(n, x)
	}
	if ok && isQuantized(x.typ) && x.kind == held {
		input, offset = &activation{x.dims, x.typ, im.integersOf(x.expr)}, x.offset
	}
	c, windows, dims, err := im.poolOperands(n, input)
	if err != nil {
		return nil, err
	}
	axes := imageAxes(dims)
	t := c.tensor(axes...)
	for i, w := range slices.Backward(windows) {
		t = im.maxAlong(t, len(axes)-len(windows)+i, w)
	}
	y := im.hold(t, dims, axes, c.scale)
	y.typ, y.offset = typeOf(input), offset
	return y, nil
}

// maxPoolOfFunction pools a float function of bytes, such as a Tanh that the quantizer left as it was. It pools each
// value's rank among those of its channel, which is exact.
func (im *importer) maxPoolOfFunction(n *onnx.Node, x *activation) (value, error) {
	p, channels, inner := compile(x.expr), x.dims[1], onnx.Count(x.dims[2:])
	if len(p.sources) != 1 {
		return nil, errNotQuantized
	}
	source := p.sources[0]
	if source.kind != held || im.b.Range(source.tensor).Len() > tensor.Byte.Len() ||
		!p.alike(func(i int) int { return i / inner % channels * inner }) {
		return nil, errNotQuantized
	}
	r, axes := im.b.Range(source.tensor), imageAxes(x.dims)
	if err := im.afford(channels * 256 * 4 * 2); err != nil {
		return nil, err
	}
	if err := im.affordRuns(p, channels*256*2); err != nil {
		return nil, err
	}
	sorted := make([][]float32, channels)
	for c := range sorted {
		sorted[c] = mapped(tensor.Count(int(r.Lo), int(r.Hi)+1), func(v int) float32 { return p.run(c*inner, [2]int32{int32(v)}) })
		slices.Sort(sorted[c])
		if math.IsNaN(float64(sorted[c][0])) {
			return nil, errors.New("its input can be NaN")
		}
	}
	bytes := im.arrange(im.integersOf(source).pick(transposed(x.dims, axes)), shapeOf(x.dims, axes))
	ranks := im.b.ChannelTable(bytes, func(c int, v int32) int32 {
		rank, _ := slices.BinarySearch(sorted[c], p.run(c*inner, [2]int32{v}))
		return int32(rank)
	})
	y, err := im.maxPool(n, []value{im.hold(ranks, x.dims, axes, 1)})
	if err != nil {
		return nil, err
	}
	unrank := &function{name: n.Op, apply: func(x arguments) float64 { return float64(sorted[int(x[1])][min(max(int(x[0]), 0), len(sorted[0])-1)]) }}
	channel := scalar(0)
	if !p.uniform() {
		channel = constantOf(onnx.Float, channelDims(x.dims), tensor.Count(0, channels)...)
	}
	return im.callOn(unrank, dimsOf(y), x.typ, []value{y, channel})
}

func (im *importer) maxAlong(x model.TensorID, axis int, w window) model.TensorID {
	// A view gives zero outside its tensor, so where there is padding, zero is made the least value.
	shift := int64(0)
	if w.taps(0, 0, w.in) < w.kernel || w.taps(w.out-1, 0, w.in) < w.kernel {
		shift = max(0, -im.b.Range(x).Lo)
	}
	shifted, shape := im.b.Linear(x, 1, shift), slices.Clone(im.b.Shape(x))
	if axis >= len(shape) { // the builder has failed
		return x
	}
	shape[axis] = w.out
	tap := func(k int) model.TensorID {
		view := im.b.Whole(shifted)
		view.Indices[axis].Steps[0].Stride, view.Indices[axis].Offset = w.stride, k*w.dilation-w.before
		return im.b.Sum(shape, tensor.Times(1, view))
	}
	y := tap(0)
	for k := 1; k < w.kernel-1 && im.afford(0) == nil; k++ { // or else define refuses the node
		y = im.greater(y, tap(k), 0)
	}
	if w.kernel == 1 {
		return y
	}
	return im.greater(y, tap(w.kernel-1), shift)
}

// greater is max(a, b) − shift. Values that are too wide for a table of both go by a table of their difference.
func (im *importer) greater(a, b model.TensorID, shift int64) model.TensorID {
	ra, rb, shape := im.b.Range(a), im.b.Range(b), im.b.Shape(a)
	if ra.Len()*rb.Len() <= 1<<16 {
		return im.b.Table2(a, b, func(a, b int32) int32 { return max(a, b) - int32(shift) })
	}
	difference := im.b.Sum(shape, tensor.Times(1, im.b.Whole(a)), tensor.Times(-1, im.b.Whole(b)))
	excess := im.b.Table(difference, func(d int32) int32 { return max(d, 0) })
	// b + max(a − b, 0) is max(a, b), which lies between the greater of their lower bounds and that of their upper.
	bounds := tensor.Range{Lo: max(ra.Lo, rb.Lo) - shift, Hi: max(ra.Hi, rb.Hi) - shift}
	return im.b.BoundedSum(bounds, shape, tensor.Times(1, im.b.Whole(b)), tensor.Times(1, im.b.Whole(excess)), tensor.Times(-shift))
}

// averagePool is a product whose weights are 1. Windows at an edge may average fewer values than the others, so each
// sum is first brought to their least common multiple.
func (im *importer) averagePool(n *onnx.Node, in []value) (value, error) {
	x, windows, dims, err := im.poolOperands(n, in[0])
	if err != nil {
		return nil, err
	}
	countsPadding := onnx.Attribute(n, "count_include_pad", 0) != 0
	counts := []int{1}
	for _, w := range slices.Backward(windows) {
		lo, hi := 0, w.in
		if countsPadding {
			lo, hi = -w.before, w.in+w.after
		}
		if countsPadding && w.taps(w.out-1, lo, hi) < w.kernel {
			return nil, errors.New("it counts padding that ceil_mode adds, which ONNX Runtime's kernels do in different ways")
		}
		var wider []int
		for o := range w.out {
			wider = append(wider, mapped(counts, func(count int) int { return count * w.taps(o, lo, hi) })...)
		}
		counts = wider
	}
	common := 1
	for _, count := range counts {
		common *= count / gcd(common, count)
		if common > 1<<20 {
			return nil, errors.New("its windows have too many different sizes: set count_include_pad")
		}
	}
	axes := imageAxes(dims)
	term, _ := slide(im.b.Whole(x.tensor(axes...)), len(axes), windows)
	if len(compact(counts)) > 1 {
		factors := im.b.Constant(tensor.Ints(dims[2:], mapped(counts, func(count int) int32 { return int32(common / count) })))
		term.Factors = append(term.Factors, tensor.At(factors, tensor.Count(len(axes)-len(windows), len(axes))...))
	}
	return im.pooled(dims, axes, x.scale/float32(common), term)
}

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (im *importer) globalPool(n *onnx.Node, in []value) (value, error) {
	rank := len(dimsOf(in[0]))
	if rank < 3 {
		return nil, errWindow
	}
	x, err := im.codes(in[0])
	if err != nil {
		return nil, err
	}
	if n.Op == "GlobalMaxPool" {
		return im.greatest(x, tensor.Count(2, rank), 1), nil
	}
	size := float32(onnx.Count(x.dims[2:]))
	y, err := im.sum(x, tensor.Count(2, rank), x.scale/size)
	if err == nil && n.Op == "QLinearGlobalAveragePool" {
		y.product.multiplier = func(output float32) float32 { return x.scale / float32(output*size) }
	}
	return y, err
}
