package trees

// This file is the operators that move elements.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

var rearrangements = map[string]operator{
	"Identity":        one(func(_ *importer, _ *onnx.Node, in []*value) (*value, error) { return in[0], nil }),
	"Shape":           one((*importer).shape),
	"ConstantOfShape": one((*importer).constantOfShape),
	"Reshape":         one((*importer).reshape),
	"Flatten":         one((*importer).flatten),
	"Squeeze":         one((*importer).squeeze),
	"Unsqueeze":       one((*importer).unsqueeze),
	"Transpose":       one((*importer).transpose),
	"Expand":          one((*importer).expandTo),
	"Slice":           one((*importer).slice),
	"Split":           (*importer).split,
	"Concat": one(func(im *importer, n *onnx.Node, in []*value) (*value, error) {
		return im.join(in, onnx.Attribute(n, "axis", 1))
	}),
	"Gather": one(func(im *importer, n *onnx.Node, in []*value) (*value, error) {
		return im.gather(in[0], in[1], onnx.Attribute(n, "axis", 0))
	}),
}

var errAxis = errors.New("its input has no such axis, or it names one twice")

func count(n int) []int { return each(upTo(n), func(i float64) int { return int(i) }) }

// resolve counts a negative index from the end.
func resolve(i, n int) (int, bool) {
	if i < 0 {
		i += n
	}
	return i, 0 <= i && i < n
}

func resolveAll(axes []int, rank int) (resolved []int, ok bool) {
	for _, axis := range axes {
		axis, ok = resolve(axis, rank)
		if !ok || slices.Contains(resolved, axis) {
			return nil, false
		}
		resolved = append(resolved, axis)
	}
	return resolved, true
}

// integers returns the elements of a constant, or none if it is left out. They saturate at 32 bits.
func integers(v *value) ([]int, error) {
	switch {
	case v == nil:
		return nil, nil
	case !allConstant(v.at) || integerBits[v.typ] == 0 || len(v.dims) > 1:
		return nil, errors.New("its shape, axes or bounds must be a constant list of integers")
	}
	return each(v.at, func(s *scalar) int { return int(min(max(s.values[0], math.MinInt32), math.MaxInt32)) }), nil
}

// listOf returns what old opsets have in an attribute, and new ones in the i-th input.
func listOf(n *onnx.Node, name string, in []*value, i int) ([]int, error) {
	if list, ok := onnx.Lookup[[]int](n, name); ok {
		return list, nil
	}
	return integers(optional(in, i))
}

func axesOf(n *onnx.Node, in []*value, i int) ([]int, error) { return listOf(n, "axes", in, i) }

// maxRank bounds the axes of a value.
const maxRank = 16

func shapeOf(v *value) ([]int, error) {
	dims, err := integers(v)
	if err == nil && (len(dims) > maxRank || slices.ContainsFunc(dims, func(d int) bool { return d < 0 })) {
		err = errors.New("its shape has a negative dimension, or too many")
	}
	return dims, err
}

// view returns the value whose element at each index is x's at first + Σ index·stride.
func (im *importer) view(x *value, dims, strides []int, first int) *value {
	return im.build(x.typ, dims, func(i int) *scalar {
		at := first
		for axis, d := range slices.Backward(dims) {
			at, i = at+i%d*strides[axis], i/d
		}
		return x.at[at]
	})
}

func (x *value) stride(axis int) int { return onnx.Count(x.dims[axis+1:]) }

func (im *importer) permute(x *value, order []int) *value {
	return im.view(x, each(order, func(axis int) int { return x.dims[axis] }), each(order, x.stride), 0)
}

// expand broadcasts x to a shape that it fits.
func (im *importer) expand(x *value, dims []int) *value {
	strides := make([]int, len(dims))
	for axis, d := range x.dims {
		if d != 1 {
			strides[len(dims)-len(x.dims)+axis] = x.stride(axis)
		}
	}
	return im.view(x, dims, strides, 0)
}

func (im *importer) expandTo(_ *onnx.Node, in []*value) (*value, error) {
	shape, err := shapeOf(in[1])
	dims, ok := broadcastDims(in[0].dims, shape)
	if err != nil || !ok {
		return nil, cmp.Or(err, errors.New("its input doesn't fit that shape"))
	}
	return im.expand(in[0], dims), nil
}

func (im *importer) shape(n *onnx.Node, in []*value) (*value, error) {
	dims := in[0].dims
	clamp := func(i int) int {
		i, _ = resolve(i, len(dims))
		return min(max(i, 0), len(dims))
	}
	start, end := clamp(onnx.Attribute(n, "start", 0)), clamp(onnx.Attribute(n, "end", len(dims)))
	return im.build(onnx.Int64, []int{max(end-start, 0)}, func(i int) *scalar {
		return im.constant(float64(dims[start+i]))
	}), nil
}

func (im *importer) constantOfShape(n *onnx.Node, in []*value) (*value, error) {
	dims, err := shapeOf(in[0])
	fill := im.constantOf(onnx.Attribute(n, "value", onnx.NewTensor(onnx.Float, nil, func(int) float64 { return 0 })))
	if err != nil || len(fill.at) != 1 {
		return nil, cmp.Or(err, errors.New("it needs a shape and one value"))
	}
	return im.build(fill.typ, dims, func(int) *scalar { return fill.at[0] }), nil
}

func withDims(x *value, dims []int) (*value, error) {
	if onnx.Count(dims) != len(x.at) || len(dims) > maxRank {
		return nil, fmt.Errorf("a tensor of shape %v can't be given the shape %v", x.dims, dims[:min(len(dims), maxRank)])
	}
	return &value{x.typ, append([]int{}, dims...), x.at}, nil
}

func (im *importer) reshape(n *onnx.Node, in []*value) (*value, error) {
	x, keepsZero := in[0], onnx.Attribute(n, "allowzero", 0) != 0
	dims, err := integers(optional(in, 1))
	if err != nil {
		return nil, err
	}
	for axis, d := range dims {
		if d == 0 && !keepsZero && axis < len(x.dims) {
			dims[axis] = x.dims[axis]
		}
	}
	if open := slices.Index(dims, -1); open >= 0 {
		dims[open] = 1
		dims[open] = len(x.at) / max(onnx.Count(dims), 1)
	}
	return withDims(x, dims)
}

func (im *importer) flatten(n *onnx.Node, in []*value) (*value, error) {
	dims := in[0].dims
	axis, ok := resolve(onnx.Attribute(n, "axis", 1), len(dims))
	if !ok && axis != len(dims) {
		return nil, errAxis
	}
	return withDims(in[0], []int{onnx.Count(dims[:axis]), onnx.Count(dims[axis:])})
}

func (im *importer) squeeze(n *onnx.Node, in []*value) (*value, error) {
	axes, err := axesOf(n, in, 1)
	axes, ok := resolveAll(axes, len(in[0].dims))
	if err != nil || !ok {
		return nil, cmp.Or(err, errAxis)
	}
	var dims []int
	for axis, d := range in[0].dims {
		if !slices.Contains(axes, axis) && (len(axes) > 0 || d != 1) {
			dims = append(dims, d)
		}
	}
	return withDims(in[0], dims)
}

func (im *importer) unsqueeze(n *onnx.Node, in []*value) (*value, error) {
	axes, err := axesOf(n, in, 1)
	axes, ok := resolveAll(axes[:min(len(axes), maxRank+1)], len(in[0].dims)+len(axes))
	if err != nil || !ok || len(axes) > maxRank {
		return nil, cmp.Or(err, errAxis)
	}
	dims := slices.Clone(in[0].dims)
	for _, axis := range slices.Sorted(slices.Values(axes)) {
		dims = slices.Insert(dims, axis, 1)
	}
	return withDims(in[0], dims)
}

func (im *importer) transpose(n *onnx.Node, in []*value) (*value, error) {
	order := count(len(in[0].dims))
	slices.Reverse(order)
	order = onnx.Attribute(n, "perm", order)
	if !slices.Equal(slices.Sorted(slices.Values(order)), count(len(in[0].dims))) {
		return nil, errAxis
	}
	return im.permute(in[0], order), nil
}

// cut takes so many elements along an axis, from a start on.
func (im *importer) cut(x *value, axis, start, step, length int) *value {
	dims, strides := slices.Clone(x.dims), each(count(len(x.dims)), x.stride)
	dims[axis], strides[axis] = length, step*x.stride(axis)
	return im.view(x, dims, strides, start*x.stride(axis))
}

func (im *importer) slice(n *onnx.Node, in []*value) (*value, error) {
	x := in[0]
	starts, err1 := listOf(n, "starts", in, 1)
	ends, err2 := listOf(n, "ends", in, 2)
	axes, err3 := axesOf(n, in, 3)
	steps, err4 := integers(optional(in, 4))
	if err := cmp.Or(err1, err2, err3, err4); err != nil {
		return nil, err
	}
	if len(axes) == 0 {
		axes = count(len(starts))
	}
	if len(steps) == 0 {
		steps = slices.Repeat([]int{1}, len(starts))
	}
	axes, ok := resolveAll(axes, len(x.dims))
	if !ok || !haveLength(len(axes), len(starts), len(ends), len(steps)) || slices.Min(append(steps, 1)) < 1 {
		return nil, errors.New("it needs a start, an end and a positive step for each of some axes")
	}
	for i, axis := range axes {
		clamp := func(at int) int {
			at, _ = resolve(at, x.dims[axis])
			return min(max(at, 0), x.dims[axis])
		}
		start, end := clamp(starts[i]), clamp(ends[i])
		x = im.cut(x, axis, start, steps[i], (max(end-start, 0)+steps[i]-1)/steps[i])
	}
	return x, nil
}

func (im *importer) split(n *onnx.Node, in []*value) (parts []*value, err error) {
	x := in[0]
	lengths, err := listOf(n, "split", in, 1)
	axis, ok := resolve(onnx.Attribute(n, "axis", 0), len(x.dims))
	if err != nil || !ok {
		return nil, cmp.Or(err, errAxis)
	}
	if len(lengths) == 0 && onnx.Attribute(n, "num_outputs", len(n.Out)) == len(n.Out) {
		lengths = slices.Repeat([]int{x.dims[axis] / len(n.Out)}, len(n.Out))
	}
	start := 0
	for _, length := range lengths {
		if length < 0 || length > x.dims[axis]-start {
			break
		}
		parts, start = append(parts, im.cut(x, axis, start, 1, length)), start+length
	}
	if start != x.dims[axis] || !haveLength(len(n.Out), len(parts), len(lengths)) {
		return nil, errors.New("its parts don't add up to its input")
	}
	return parts, nil
}

func (im *importer) join(parts []*value, axis int) (*value, error) {
	if slices.Contains(parts, nil) {
		return nil, errors.New("an input is left out")
	}
	dims := slices.Clone(parts[0].dims)
	axis, ok := resolve(axis, len(dims))
	if !ok {
		return nil, errAxis
	}
	dims[axis] = 0
	for _, part := range parts {
		if len(part.dims) != len(dims) || !slices.Equal(part.dims[:axis], dims[:axis]) ||
			!slices.Equal(part.dims[axis+1:], dims[axis+1:]) {
			return nil, errors.New("its inputs' shapes don't fit together")
		}
		dims[axis] += part.dims[axis]
	}
	y := im.build(parts[0].typ, dims, func(int) *scalar { return nil })
	for at, row := y.at, 0; len(at) > 0; row++ {
		for _, part := range parts {
			n := onnx.Count(part.dims[axis:])
			at = at[copy(at, part.at[row*n:][:n]):]
		}
	}
	return y, nil
}

// gather takes indices that are constants, or else a table that is.
func (im *importer) gather(x, indices *value, axis int) (*value, error) {
	axis, ok := resolve(axis, len(x.dims))
	if !ok || len(x.at) == 0 {
		return nil, errAxis
	}
	rows, inner, c := x.dims[axis], x.stride(axis), im.in(onnx.Int64)
	for _, index := range indices.at {
		if index.isConstant() && !(-float64(rows) <= index.values[0] && index.values[0] < float64(rows)) {
			return nil, errors.New("an index is out of range")
		}
	}
	if !allConstant(indices.at) && !allConstant(x.at) {
		return nil, errors.New("either its indices or what it picks from must be constant")
	}
	dims := slices.Concat(x.dims[:axis], indices.dims, x.dims[axis+1:])
	return im.build(x.typ, dims, func(i int) *scalar {
		index, line := indices.at[i/inner%len(indices.at)], x.at[i/inner/len(indices.at)*rows*inner+i%inner:]
		if index.op != "ArgMax" { // which is always in range
			index = c.do("Where", c.with("Less", index, 0), c.with("Add", index, float64(rows)), index)
			im.refuseIf(c.not(c.do("Min", c.do("Less", c.constant(-1), index), c.with("Less", index, float64(rows)))))
		}
		if index.isConstant() {
			return line[int(index.values[0])*inner]
		}
		im.spend(rows)
		return im.label(index, each(count(rows), func(row int) float64 { return line[row*inner].values[0] }))
	}), nil
}
