package importer

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A window is how a kernel slides along one axis: tap k of output o is at o·stride + k·dilation − before.
type window struct {
	in, out                  int
	kernel, stride, dilation int
	before, after            int // the padding
}

var errWindow = errors.New("its kernel, strides, dilations and pads don't fit its input")

// readWindows returns a window for each axis after the batch and the channels.
func readWindows(n *onnx.Node, dims, kernel []int) ([]window, error) {
	rank := len(kernel)
	ones := slices.Repeat([]int{1}, rank)
	strides, dilations := onnx.Attribute(n, "strides", ones), onnx.Attribute(n, "dilations", ones)
	pads, mode := onnx.Attribute(n, "pads", make([]int, 2*rank)), onnx.Attribute(n, "auto_pad", "NOTSET")
	roundsUp := onnx.Attribute(n, "ceil_mode", 0) != 0
	if rank < 1 || rank > 3 || len(dims) != rank+2 || len(strides) != rank || len(dilations) != rank || len(pads) != 2*rank ||
		slices.Min(slices.Concat(kernel, strides, dilations)) < 1 || slices.Min(pads) < 0 ||
		slices.Max(slices.Concat(kernel, strides, dilations, pads)) > 1<<14 {
		return nil, errWindow
	}
	// ONNX Runtime's kernels and ONNX's shape inference disagree on these combinations.
	same := mode == "SAME_UPPER" || mode == "SAME_LOWER"
	if mode != "NOTSET" && (!same && mode != "VALID" || slices.Max(pads) > 0 || roundsUp) || same && slices.Max(dilations) > 1 {
		return nil, errors.New("its auto_pad is unknown, or comes with pads, dilations or ceil_mode: give the pads themselves")
	}
	windows := make([]window, rank)
	for i := range windows {
		w := window{in: dims[2+i], kernel: kernel[i], stride: strides[i], dilation: dilations[i], before: pads[i], after: pads[rank+i]}
		if same {
			total := (w.in-1)/w.stride*w.stride + w.span() - w.in
			if total < 0 && n.Op != "Conv" && n.Op != "QLinearConv" {
				return nil, errWindow
			}
			w.before, w.after = max(total, 0)/2, (max(total, 0)+1)/2
			if mode == "SAME_LOWER" {
				w.before, w.after = w.after, w.before
			}
		}
		room := w.before + w.in + w.after - w.span()
		w.out = room/w.stride + 1
		if roundsUp && room%w.stride != 0 {
			w.out++
		}
		// Rounding up must not add a window of padding alone, which ONNX Runtime drops and older opsets keep.
		if room < 0 && n.Op != "ConvTranspose" || roundsUp && (w.out-1)*w.stride >= w.before+w.in {
			return nil, errWindow
		}
		windows[i] = w
	}
	return windows, nil
}

// span is the distance from the first tap to just past the last.
func (w window) span() int { return (w.kernel-1)*w.dilation + 1 }

// index reads the axis at the variables of an output and of a tap.
func (w window) index(output, tap int) tensor.Index {
	index := tensor.Index{Axes: 1, Offset: -w.before, Steps: []tensor.Step{{Var: output, Stride: w.stride}}}
	if w.kernel > 1 {
		index.Steps = append(index.Steps, tensor.Step{Var: tap, Stride: w.dilation})
	}
	return index
}

// taps counts those of an output that lie from lo up to, but not including, hi.
func (w window) taps(output, lo, hi int) int {
	before := func(place int) int {
		return min((max(place-output*w.stride+w.before, 0)+w.dilation-1)/w.dilation, w.kernel)
	}
	return max(before(hi)-before(lo), 0)
}

// imageAxes lists the axes of a batch of images as their tensors have them: the channels, the images if a request has
// several, and then the rest.
func imageAxes(dims []int) []int {
	axes := []int{1}
	if dims[0] > 1 {
		axes = append(axes, 0)
	}
	return append(axes, tensor.Count(2, len(dims))...)
}

// slide returns the term that sums a tensor with imageAxes over each window, and the variables of the taps. The result
// has so many axes, of which the last are the windows'.
func slide(x tensor.View, rank int, windows []window) (term tensor.Term, taps []int) {
	for i, w := range windows {
		tap := tensor.First
		if w.kernel > 1 {
			tap, term.Summed = rank+len(term.Summed), append(term.Summed, w.kernel)
		}
		x.Indices[len(x.Indices)-len(windows)+i] = w.index(rank-len(windows)+i, tap)
		taps = append(taps, tap)
	}
	term.Coef, term.Factors = 1, []tensor.View{x}
	return term, taps
}

func outputDims(images, channels int, windows []window) []int {
	return append([]int{images, channels}, mapped(windows, func(w window) int { return w.out })...)
}
