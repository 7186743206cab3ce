package importer

// This file is the operators that move, repeat or drop elements.

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var rearrangingOperators = map[string]operator{
	"Transpose":      {1, true, (*importer).transpose},
	"Gather":         {2, true, (*importer).gather},
	"GatherElements": {2, false, (*importer).gatherElements},
	"GatherND":       {2, false, (*importer).gatherND},
	"Slice":          {5, true, (*importer).slice},
	"Split":          {2, true, (*importer).split},
	"Expand":         {2, true, (*importer).expand},
	"Tile":           {2, true, (*importer).tile},
	"Concat":         {many, true, (*importer).concat},
	"Pad":            {4, true, (*importer).pad},
	"Resize":         {4, true, (*importer).resize},
	"Upsample":       {2, true, (*importer).resize},
	"DepthToSpace":   {1, true, (*importer).depthToSpace},
	"SpaceToDepth":   {1, true, (*importer).spaceToDepth},
}

// rearrange returns the value of the shape dims that has some of v's elements. The order is worked out only if the
// result is not too large.
func (im *importer) rearrange(v value, dims []int, o func() order) (value, error) {
	x, ok := v.(*activation)
	switch {
	case ok && !fits(dims) || onnx.Count(dims) > max(maxElements, onnx.Count(dimsOf(v))):
		return nil, errTooLarge
	case im.afford(pickBytes(v, onnx.Count(dims))) != nil:
		return nil, errOverBudget
	case ok:
		return &activation{dims, x.typ, x.pick(o())}, nil
	}
	return v.(*constant).rearranged(dims, o()), nil
}

func (im *importer) transpose(n *onnx.Node, in []value) (value, error) {
	v, old := in[0], dimsOf(in[0])
	axes, err := onnx.Permutation(n, len(old))
	if err != nil {
		return nil, err
	}
	if isActivation(v) && im.batch > 1 && axes[0] != 0 {
		return nil, errMixesRequests
	}
	return im.rearrange(v, picked(old, axes), func() order { return transposed(old, axes) })
}

func (im *importer) gather(n *onnx.Node, in []value) (value, error) {
	axis := onnx.Attribute(n, "axis", 0)
	index, ok := in[1].(*activation)
	if ok {
		return im.embed(in[0], axis, index)
	}
	indices, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	return im.take(in[0], axis, indices, dimsOf(in[1])...)
}

var errIndex = errors.New("its index is out of range")

// take replaces an axis by the given indices, which have a shape.
func (im *importer) take(v value, axis int, indices []int, shape ...int) (value, error) {
	old := dimsOf(v)
	axis, err := im.axis(v, axis)
	if err != nil {
		return nil, err
	}
	resolved := make([]int, len(indices))
	for i, index := range indices {
		var ok bool
		resolved[i], ok = onnx.Resolve(index, old[axis])
		if !ok {
			return nil, errIndex
		}
	}
	return im.rearrange(v, slices.Concat(old[:axis], shape, old[axis+1:]), func() order { return along(old, axis, resolved) })
}

func (im *importer) gatherElements(n *onnx.Node, in []value) (value, error) {
	indices, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	old, dims := dimsOf(in[0]), dimsOf(in[1])
	axis, ok := onnx.Resolve(onnx.Attribute(n, "axis", 0), len(old))
	if !ok || len(dims) != len(old) || slices.ContainsFunc(otherAxes(len(old), []int{axis}), func(a int) bool { return dims[a] > old[a] }) {
		return nil, onnx.ErrAxis
	}
	strides := stridesOf(old)
	step := strides[axis]
	strides[axis] = 0
	o := strided(dims, strides, 0)
	for i, index := range indices {
		index, ok = onnx.Resolve(index, old[axis])
		if !ok {
			return nil, errIndex
		}
		o[i] += int32(index * step)
	}
	return im.rearrange(in[0], dims, func() order { return o })
}

func (im *importer) gatherND(n *onnx.Node, in []value) (value, error) {
	indices, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	old, shape := dimsOf(in[0]), dimsOf(in[1])
	if onnx.Attribute(n, "batch_dims", 0) != 0 || len(shape) == 0 || shape[len(shape)-1] < 1 || shape[len(shape)-1] > len(old) {
		return nil, errors.New("it has batch_dims, which is not supported, or indices that don't fit its input")
	}
	depth := shape[len(shape)-1]
	rows := make([]int, len(indices)/depth)
	for i, index := range indices {
		index, ok := onnx.Resolve(index, old[i%depth])
		if !ok {
			return nil, errIndex
		}
		rows[i/depth] = rows[i/depth]*old[i%depth] + index
	}
	merged := append([]int{onnx.Count(old[:depth])}, old[depth:]...)
	return im.rearrange(in[0], slices.Concat(shape[:len(shape)-1], old[depth:]), func() order { return along(merged, 0, rows) })
}

func (im *importer) slice(n *onnx.Node, in []value) (value, error) {
	y := in[0]
	runs, err := onnx.Sliced(im.graphDims(y), listsOf(n, in))
	for i := 0; i < len(runs) && err == nil; i++ {
		y, err = im.takeRun(y, runs[i])
	}
	return y, err
}

func (im *importer) split(n *onnx.Node, in []value) (value, error) {
	runs, err := onnx.Split(n, im.graphDims(in[0]), listsOf(n, in))
	pieces := make([]value, len(runs))
	for i := 0; i < len(runs) && err == nil; i++ {
		pieces[i], err = im.takeRun(in[0], runs[i])
		if err == nil {
			im.budget.keep(pieces[i])
		}
	}
	return pieces, err
}

func (im *importer) takeRun(v value, r onnx.Run) (value, error) {
	if r.Len > max(maxElements, onnx.Count(dimsOf(v))) {
		return nil, errTooLarge
	}
	return im.take(v, r.Axis, r.Indices(), r.Len)
}

func (im *importer) expand(_ *onnx.Node, in []value) (value, error) {
	shape, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	if len(shape) > tensor.MaxRank {
		return nil, errTooLarge
	}
	dims, err := broadcastDims(im.graphDims(in[0]), shape)
	if err != nil {
		return nil, err
	}
	dims, err = im.requestDims(in[0], dims)
	if err != nil {
		return nil, err
	}
	return im.broadcastTo(in[0], dims)
}

func (im *importer) broadcastTo(v value, dims []int) (value, error) {
	if isActivation(v) && im.batch > 1 && len(dimsOf(v)) != len(dims) {
		return nil, errMixesRequests
	}
	if isActivation(v) && onnx.Count(dimsOf(v)) == onnx.Count(dims) {
		return im.withDims(v, dims)
	}
	return im.rearrange(v, dims, func() order { return broadcast(dimsOf(v), dims) })
}

func (im *importer) tile(_ *onnx.Node, in []value) (value, error) {
	repeats, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	old := dimsOf(in[0])
	if len(repeats) != len(old) {
		return nil, onnx.ErrAxis
	}
	var dims, pairs, strides []int
	for axis, stride := range stridesOf(old) {
		dims = append(dims, onnx.Count([]int{repeats[axis], old[axis]}))
		pairs, strides = append(pairs, repeats[axis], old[axis]), append(strides, 0, stride)
	}
	return im.rearrange(in[0], dims, func() order { return strided(pairs, strides, 0) })
}

func (im *importer) concat(n *onnx.Node, in []value) (value, error) {
	return im.join(onnx.Attribute(n, "axis", 1), slices.DeleteFunc(in, func(v value) bool { return v == nil })...)
}

// join concatenates activations and constants.
func (im *importer) join(axis int, in ...value) (value, error) {
	first := in[max(0, slices.IndexFunc(in, isActivation))]
	axis, err := im.axis(first, axis)
	if err != nil {
		return nil, err
	}
	typ := typeOf(first)
	for _, v := range in {
		own := dimsOf(v)
		if isActivation(first) && im.batch > 1 && len(own) > 0 && own[0] > 1 {
			return nil, errMixesRequests // a constant has a row for each request
		}
		if typeOf(v) != typ || len(own) != len(dimsOf(first)) {
			return nil, errors.New("its inputs' shapes or types don't match")
		}
	}
	dims, err := onnx.Joined(axis, mapped(in, dimsOf)...)
	if err != nil {
		return nil, err
	}
	if isActivation(first) && onnx.Count(dims) > maxElements || onnx.Count(dims) == math.MaxInt32 {
		return nil, errTooLarge
	}
	if !isActivation(first) && im.afford(2*pickBytes(first, onnx.Count(dims))) != nil {
		return nil, errOverBudget
	}
	in = slices.DeleteFunc(slices.Clone(in), func(v value) bool { return onnx.Count(dimsOf(v)) == 0 })

	// The inputs are laid one after another, and the output takes a piece of each in turn.
	o := make(order, 0, onnx.Count(dims))
	for piece := 0; len(o) < cap(o); piece++ {
		start := 0
		for _, v := range in {
			size := onnx.Count(dimsOf(v)[axis:])
			o = append(o, strided([]int{size}, []int{1}, start+piece*size)...)
			start += onnx.Count(dimsOf(v))
		}
	}
	if !isActivation(first) {
		all := &onnx.Tensor{Type: typ, Dims: []int{len(o)}}
		for _, v := range in {
			t := v.(*constant).plain()
			all.Data, all.Strings = append(all.Data, t.Data...), append(all.Strings, t.Strings...)
		}
		return (&constant{Tensor: all}).rearranged(dims, o), nil
	}
	if slices.ContainsFunc(in, func(v value) bool { return !isActivation(v) && !v.(*constant).exactInFloat32() }) {
		return nil, errInexact
	}
	return &activation{dims, typ, newJoined(mapped(in, exprOf), o)}, nil
}

var errInexact = errors.New("it combines an activation with strings, or with integers beyond 2^24")

// exactInFloat32 reports whether an expression can hold the constant's values.
func (c *constant) exactInFloat32() bool {
	for i := range c.Len() {
		if c.Type == onnx.String || isIndex(typeOf(c)) && math.Abs(c.At(i)) > 1<<24 {
			return false
		}
	}
	return true
}

func exprOf(v value) *expr {
	x, ok := v.(*activation)
	if ok {
		return x.expr
	}
	return v.(*constant).literal()
}
