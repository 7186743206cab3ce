package importer

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var convolutionOperators = map[string]operator{
	"Conv":          {3, true, withBias((*importer).convolve)},
	"ConvTranspose": {3, true, withBias((*importer).convolveTransposed)},
	"QLinearConv":   {9, true, (*importer).qLinearConv},
}

// channelDims is the shape that broadcasts one value for each channel over a batch of images.
func channelDims(dims []int) []int {
	return append([]int{dims[1]}, slices.Repeat([]int{1}, len(dims)-2)...)
}

func withBias(convolve func(*importer, *onnx.Node, value, value) (*activation, error)) func(*importer, *onnx.Node, []value) (value, error) {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		y, err := convolve(im, n, in[0], in[1])
		if err != nil || in[2] == nil {
			return y, err
		}
		bias, err := im.withDims(in[2], channelDims(y.dims))
		if err != nil {
			return nil, err
		}
		return im.call("Add", n, y, bias)
	}
}

func (im *importer) qLinearConv(n *onnx.Node, in []value) (value, error) {
	if onnx.Attribute(n, "channels_last", 0) != 0 {
		return nil, errChannelsLast
	}
	operands, err := im.dequantizeEach(in[:6])
	if err != nil {
		return nil, err
	}
	y, err := im.convolve(n, operands[0], operands[1])
	if err == nil && in[8] != nil {
		y, err = im.addIntegerBias(y, in[8], channelDims(y.dims), 1)
	}
	if err != nil {
		return nil, err
	}
	return im.quantizeTo(y, in[6], in[7], typeOf(in[0]), 0)
}

var (
	errChannelsLast = errors.New("its channels come last, as in a file that ONNX Runtime has optimized: use the file from before that")
	errFilters      = errors.New("its weights don't fit its input's channels, its groups and its kernel_shape")
)

// convolutionOperands reads what both kinds of convolution have.
func (im *importer) convolutionOperands(n *onnx.Node, input, filters value) (*codes, []window, error) {
	x, err := im.codes(input)
	if err != nil {
		return nil, nil, err
	}
	shape := dimsOf(filters)
	if len(shape) < 3 || !slices.Equal(onnx.Attribute(n, "kernel_shape", shape[2:]), shape[2:]) {
		return nil, nil, errFilters
	}
	windows, err := readWindows(n, x.dims, shape[2:])
	return x, windows, err
}

// convolve is one Sum over the taps and the input's channels. The codes are less their zero point, so the zeros that a
// view gives outside its tensor are the padding.
func (im *importer) convolve(n *onnx.Node, input, filters value) (*activation, error) {
	x, windows, err := im.convolutionOperands(n, input, filters)
	if err != nil {
		return nil, err
	}
	values, w, err := im.readWeights(filters, 0)
	if err != nil {
		return nil, err
	}
	groups, channels, fanIn := onnx.Attribute(n, "group", 1), w.Dims[0], w.Dims[1]
	dims := outputDims(x.dims[0], channels, windows)
	switch {
	case groups < 1 || channels%groups != 0 || groups*fanIn != x.dims[1]:
		return nil, errFilters
	case !fits(dims):
		return nil, errTooLarge
	}

	// An output reads the channels of its group. That is affine only if the group has an axis of its own, which it is
	// given unless there is one group, or one output in each.
	axes, outputs := imageAxes(dims), []int{channels}
	if 1 < groups && groups < channels {
		outputs = []int{groups, channels / groups}
	}
	shape := slices.Concat(outputs, shapeOf(dims, axes[1:]))
	term, taps := slide(tensor.At(x.tensor(imageAxes(x.dims)...), tensor.Count(len(outputs)-1, len(shape))...), len(shape), windows)
	channel, inputChannel := tensor.Index{Axes: 1}, tensor.First
	if groups > 1 {
		channel.Steps = []tensor.Step{{Var: 0, Stride: fanIn}}
	}
	if fanIn > 1 {
		inputChannel, term.Summed = len(shape)+len(term.Summed), append(term.Summed, fanIn)
		channel.Steps = append(channel.Steps, tensor.Step{Var: inputChannel, Stride: 1})
	}
	term.Factors[0].Indices[0] = channel
	weights := im.b.Constant(tensor.Shorts(slices.Concat(outputs, w.Dims[1:]), values))
	term = weighted(term, len(shape), tensor.At(weights, slices.Concat(tensor.Count(0, len(outputs)), []int{inputChannel}, taps)...))
	if len(outputs) > 1 {
		term = tensor.Times(1, im.b.Whole(im.b.Reshape(im.b.Sum(shape, term), shapeOf(dims, axes)...)))
	}
	return im.product(dims, axes, mapped(w.grid.scales, func(w float32) float32 { return x.scale * w }), term)
}

// weighted multiplies a term by weights, and numbers the summed variables in the order of the weights' axes, which
// is the order in which the product is fastest.
func weighted(term tensor.Term, rank int, weights tensor.View) tensor.Term {
	summed := slices.DeleteFunc(weights.Vars(), func(v int) bool { return v < rank })
	result := tensor.Term{Coef: term.Coef, Factors: append([]tensor.View{weights}, term.Factors...)}
	result.Summed = mapped(summed, func(v int) int { return term.Summed[v-rank] })
	for _, view := range result.Factors {
		for _, index := range view.Indices {
			for i, s := range index.Steps {
				if s.Var >= rank {
					index.Steps[i].Var = rank + slices.Index(summed, s.Var)
				}
			}
		}
	}
	return result
}

// convolveTransposed spreads its input out with zeros, and slides the kernel backwards over that.
func (im *importer) convolveTransposed(n *onnx.Node, input, filters value) (*activation, error) {
	x, windows, err := im.convolutionOperands(n, input, filters)
	if err != nil {
		return nil, err
	}
	values, w, err := im.readWeights(filters, 1)
	if err != nil {
		return nil, err
	}
	extra := onnx.Attribute(n, "output_padding", make([]int, len(windows)))
	switch {
	case onnx.Attribute(n, "group", 1) != 1 || onnx.Attribute(n, "auto_pad", "NOTSET") != "NOTSET":
		return nil, errors.New("it is supported only with one group, and without auto_pad: " + prepareAdvice)
	case w.Dims[0] != x.dims[1] || len(extra) != len(windows):
		return nil, errFilters
	}
	axes := imageAxes(x.dims)
	lead := shapeOf(x.dims, axes[:len(axes)-len(windows)])
	single, spread := slices.Clone(lead), slices.Clone(lead)
	for i, w := range windows {
		if extra[i] < 0 || extra[i] >= w.stride {
			return nil, errWindow
		}
		single, spread = append(single, w.in, 1), append(spread, w.in, w.stride)
		out := (w.in-1)*w.stride + w.span() + extra[i] - w.before - w.after
		windows[i] = window{out: out, kernel: w.kernel, stride: 1, dilation: -w.dilation, before: -w.before}
	}
	dims := outputDims(x.dims[0], w.Dims[1], windows)
	if !fits(dims) || !fits(spread) {
		return nil, errTooLarge
	}
	sparse := im.b.Sum(spread, tensor.Times(1, im.b.Whole(im.arrange(x.integers.pick(transposed(x.dims, axes)), single))))
	term, taps := slide(tensor.Whole(sparse, len(axes)), len(axes), windows)
	for i := range windows {
		term.Factors[0].Indices[len(lead)+i].Axes = 2
	}
	inputChannel := len(axes) + len(term.Summed)
	term.Summed, term.Factors[0].Indices[0].Steps[0].Var = append(term.Summed, x.dims[1]), inputChannel
	weights := im.b.Constant(tensor.Shorts(slices.Concat([]int{w.Dims[1], w.Dims[0]}, w.Dims[2:]), values))
	term = weighted(term, len(axes), tensor.At(weights, append([]int{0, inputChannel}, taps...)...))
	return im.product(dims, axes, mapped(w.grid.scales, func(w float32) float32 { return x.scale * w }), term)
}
