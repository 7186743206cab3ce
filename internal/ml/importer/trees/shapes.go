package trees

// This file is the operators that move elements.

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

var rearrangements = map[string]operator{
	"Identity":        one(func(_ *importer, _ *onnx.Node, in []*value) (*value, error) { return in[0], nil }),
	"Shape":           one((*importer).shape),
	"ConstantOfShape": one((*importer).constantOfShape),
	"Reshape":         one((*importer).reshape),
	"Flatten":         one((*importer).reshape),
	"Squeeze":         one((*importer).reshape),
	"Unsqueeze":       one((*importer).reshape),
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

func count(n int) []int { return each(upTo(n), func(i float64) int { return int(i) }) }

func resolveAll(axes []int, rank int) (resolved []int, ok bool) {
	for _, axis := range axes {
		axis, ok = onnx.Resolve(axis, rank)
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
	return each(v.at, func(s *scalar) int { return int(min(max(s.values[0], -math.MaxInt32), math.MaxInt32)) }), nil
}

func listsOf(n *onnx.Node, in []*value) onnx.Lists {
	return func(attribute string, i int) ([]int, error) {
		if list, ok := onnx.Lookup[[]int](n, attribute); ok {
			return slices.Clone(list), nil
		}
		return integers(optional(in, i))
	}
}

func shapeOf(v *value) ([]int, error) {
	dims, err := integers(v)
	if err == nil && (len(dims) > onnx.MaxRank || slices.ContainsFunc(dims, func(d int) bool { return d < 0 })) {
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
	dims, mismatch := onnx.Broadcast(in[0].dims, shape)
	if err != nil || mismatch != nil {
		return nil, cmp.Or(err, mismatch)
	}
	return im.expand(in[0], dims), nil
}

func (im *importer) shape(n *onnx.Node, in []*value) (*value, error) {
	dims := in[0].dims
	clamp := func(i int) int {
		i, _ = onnx.Resolve(i, len(dims))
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

func (im *importer) reshape(n *onnx.Node, in []*value) (*value, error) {
	dims, err := onnx.Reshaped(n, in[0].dims, listsOf(n, in))
	return &value{in[0].typ, append([]int{}, dims...), in[0].at}, err
}

func (im *importer) transpose(n *onnx.Node, in []*value) (*value, error) {
	order, err := onnx.Permutation(n, len(in[0].dims))
	if err != nil {
		return nil, err
	}
	return im.permute(in[0], order), nil
}

func (im *importer) cut(x *value, r onnx.Run) *value {
	dims, strides := slices.Clone(x.dims), each(count(len(x.dims)), x.stride)
	dims[r.Axis], strides[r.Axis] = r.Len, r.Step*x.stride(r.Axis)
	return im.view(x, dims, strides, r.First*x.stride(r.Axis))
}

func (im *importer) slice(n *onnx.Node, in []*value) (*value, error) {
	x := in[0]
	runs, err := onnx.Sliced(x.dims, listsOf(n, in))
	for _, r := range runs {
		x = im.cut(x, r)
	}
	return x, err
}

func (im *importer) split(n *onnx.Node, in []*value) ([]*value, error) {
	runs, err := onnx.Split(n, in[0].dims, listsOf(n, in))
	return each(runs, func(r onnx.Run) *value { return im.cut(in[0], r) }), err
}

func (im *importer) join(parts []*value, axis int) (*value, error) {
	if slices.Contains(parts, nil) {
		return nil, errors.New("an input is left out")
	}
	axis, ok := onnx.Resolve(axis, len(parts[0].dims))
	if !ok {
		return nil, onnx.ErrAxis
	}
	dims, err := onnx.Joined(axis, each(parts, func(part *value) []int { return part.dims })...)
	if err != nil {
		return nil, err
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
	axis, ok := onnx.Resolve(axis, len(x.dims))
	if !ok || len(x.at) == 0 {
		return nil, onnx.ErrAxis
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
		if index.op != "ArgMax" || len(index.args) > rows { // or else it is always in range
			im.refuseIf(c.not(c.do("Min", c.do("Less", c.constant(float64(-rows-1)), index), c.with("Less", index, float64(rows)))))
			index = c.do("Where", c.with("Less", index, 0), c.with("Add", index, float64(rows)), index)
		}
		if index.isConstant() {
			return line[int(index.values[0])*inner]
		}
		im.spend(rows)
		return im.label(index, each(count(rows), func(row int) float64 { return line[row*inner].values[0] }))
	}), nil
}
