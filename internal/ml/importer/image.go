package importer

// This file is the rearrangements of images.

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

func (im *importer) pad(n *onnx.Node, in []value) (y value, err error) {
	pads, err := listOf(n, "pads", in[1])
	if err != nil {
		return nil, err
	}
	axes, rank := tensor.Count(0, len(dimsOf(in[0]))), len(dimsOf(in[0]))
	if in[3] != nil {
		axes, err = constantInts(in[3])
	}
	fill := constantOf(onnx.Float, nil, onnx.Attribute(n, "value", float32(0)))
	if typeOf(in[0]) != onnx.Float {
		fill = &constant{Tensor: &onnx.Tensor{Type: typeOf(in[0]), Data: make([]byte, typeOf(in[0]).Size())}}
	}
	given, isConstant := in[2].(*constant)
	if isConstant {
		fill = given
	}
	if err != nil || len(pads) != 2*len(axes) || in[2] != nil && !isConstant || fill.Len() != 1 || fill.Type == onnx.String {
		return nil, errors.New("its pads, axes and value must be constants that fit its input")
	}
	mode := onnx.Attribute(n, "mode", "constant")
	y = in[0]
	for i := range axes {
		before, after := pads[i], pads[len(axes)+i]
		axis, ok := onnx.Resolve(axes[i], rank)
		axes[i] = axis
		if !ok || slices.Contains(axes[:i], axis) {
			return nil, onnx.ErrAxis
		}
		if before != 0 || after != 0 {
			y, err = im.padAxis(y, axis, before, after, mode, fill)
		}
		if err != nil {
			return nil, err
		}
	}
	return y, nil
}

func (im *importer) padAxis(v value, axis, before, after int, mode string, fill *constant) (value, error) {
	size := dimsOf(v)[axis]
	if min(before, after) < 0 || max(before, after) > maxElements || size == 0 {
		return nil, errors.New("its pads are negative or too large: crop with Slice")
	}
	if mode == "constant" {
		parts := []value{nil, v, nil}
		for i, length := range []int{before, after} {
			dims := slices.Clone(dimsOf(v))
			dims[axis] = length
			if onnx.Count(dims) > maxElements {
				return nil, errTooLarge
			}
			parts[2*i] = fill.rearranged(dims, make(order, onnx.Count(dims)))
		}
		return im.join(axis, parts...)
	}
	source, ok := map[string]func(i int) int{
		"edge":    func(i int) int { return min(max(i, 0), size-1) },
		"reflect": func(i int) int { return min(max(i, -i), 2*(size-1)-i) },
		"wrap":    func(i int) int { return (i + size) % size },
	}[mode]
	if !ok || mode != "edge" && max(before, after) >= size {
		return nil, errors.New("its mode is unknown, or its pads are longer than what they repeat")
	}
	return im.take(v, axis, mapped(tensor.Count(-before, size+after), source), before+size+after)
}

// resize repeats each element a whole number of times. The usual ways to pick the nearest element all agree on that.
func (im *importer) resize(n *onnx.Node, in []value) (y value, err error) {
	errResize := errors.New("it is supported only in the mode nearest, enlarging by whole factors")
	n.Ignore("cubic_coeff_a", "extrapolation_value") // they are for other modes
	coordinates := onnx.Attribute(n, "coordinate_transformation_mode", "half_pixel")
	rounding := onnx.Attribute(n, "nearest_mode", "round_prefer_floor")
	centred := (coordinates == "half_pixel" || coordinates == "pytorch_half_pixel") &&
		(rounding == "round_prefer_floor" || rounding == "round_prefer_ceil")
	if onnx.Attribute(n, "mode", "nearest") != "nearest" || !centred && (coordinates != "asymmetric" || rounding != "floor") ||
		onnx.Attribute(n, "antialias", 0) != 0 || onnx.Attribute(n, "exclude_outside", 0) != 0 ||
		onnx.Attribute(n, "keep_aspect_ratio_policy", "stretch") != "stretch" {
		return nil, errResize
	}
	dims := im.graphDims(in[0])
	factors := resizeFactors(n, in, dims)
	if len(factors) != len(dims) {
		return nil, errResize
	}
	y = in[0]
	for axis, factor := range factors {
		// Within this size, ONNX Runtime's division in float32 is exact enough.
		length := factor * float64(dims[axis])
		if factor < 1 || factor != math.Trunc(factor) || factor > 1 && length > 1<<16 {
			return nil, errResize
		}
		if factor > 1 {
			y, err = im.take(y, axis, mapped(tensor.Count(0, int(length)), func(i int) int { return i / int(factor) }), int(length))
		}
		if err != nil {
			return nil, err
		}
	}
	return y, nil
}

// resizeFactors returns nil unless they are constant, and given in one way.
func resizeFactors(n *onnx.Node, in []value, dims []int) []float64 {
	scales, sizes := in[1], value(nil)
	if n.Op == "Resize" && n.Version >= 11 {
		scales, sizes = in[2], in[3]
	}
	factors := mapped(onnx.Attribute(n, "scales", []float32(nil)), func(f float32) float64 { return float64(f) })
	for _, v := range []value{scales, sizes} {
		c, ok := v.(*constant)
		if v == nil || ok && c.Len() == 0 {
			continue
		}
		if !ok || len(factors) > 0 || c.Len() != len(dims) || c.Type == onnx.String {
			return nil
		}
		for axis, d := range dims {
			factors = append(factors, c.plain().At(axis))
			if v == sizes {
				factors[axis] /= float64(d)
			}
		}
	}
	return factors
}

var errBlocks2D = errors.New("its blocksize or mode doesn't fit its input")

func (im *importer) depthToSpace(n *onnx.Node, in []value) (value, error) {
	d, b, mode := dimsOf(in[0]), onnx.Attribute(n, "blocksize", 0), onnx.Attribute(n, "mode", "DCR")
	if len(d) != 4 || b < 1 || b > d[1] || d[1]%(b*b) != 0 || mode != "DCR" && mode != "CRD" {
		return nil, errBlocks2D
	}
	dims := []int{d[0], d[1] / (b * b), d[2] * b, d[3] * b}
	split, axes := []int{d[0], b, b, dims[1], d[2], d[3]}, []int{0, 3, 4, 1, 5, 2}
	if mode == "CRD" {
		split, axes = []int{d[0], dims[1], b, b, d[2], d[3]}, []int{0, 1, 4, 2, 5, 3}
	}
	return im.rearrange(in[0], dims, func() order { return transposed(split, axes) })
}

func (im *importer) spaceToDepth(n *onnx.Node, in []value) (value, error) {
	d, b := dimsOf(in[0]), onnx.Attribute(n, "blocksize", 0)
	if len(d) != 4 || b < 1 || b > d[2] || d[2]%b != 0 || d[3]%b != 0 {
		return nil, errBlocks2D
	}
	return im.rearrange(in[0], []int{d[0], d[1] * b * b, d[2] / b, d[3] / b}, func() order {
		return transposed([]int{d[0], d[1], d[2] / b, b, d[3] / b, b}, []int{0, 3, 5, 1, 2, 4})
	})
}
