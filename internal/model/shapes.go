package model

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// An activation is a value that depends on the request.
//
// A request's elements are those of the parts, one after another, so that
// reshaping and concatenating cost nothing. If typ is int8 or uint8, each part
// is a tensor's codes read as that type, or an ending.
type activation struct {
	dims  []int // the batch included
	typ   onnx.Type
	parts []*expr
}

func (x *activation) width() (n int) {
	for _, part := range x.parts {
		n += part.width
	}
	return n
}

// uniform reports whether x is nothing but codes dequantized in one way.
func (x *activation) uniform() (quantization, bool) {
	q := x.parts[0].quantization
	return q, !slices.ContainsFunc(x.parts, func(e *expr) bool { return e.kind != dequantized || e.quantization != q })
}

func (x *activation) tensors() []TensorID {
	tensors := make([]TensorID, len(x.parts))
	for i, part := range x.parts {
		tensors[i] = part.tensor
	}
	return tensors
}

func dimsOf(v value) []int {
	if x, ok := v.(*activation); ok {
		return x.dims
	}
	return v.(*constant).Dims
}

func typeOf(v value) onnx.Type {
	if x, ok := v.(*activation); ok {
		return x.typ
	}
	if c := v.(*constant); c.grid == nil {
		return c.Type
	}
	return onnx.Float
}

// resolve turns an index below n, which may count from the end, into one that
// doesn't.
func resolve(i, n int) (int, bool) {
	if i < 0 {
		i += n
	}
	return i, 0 <= i && i < n
}

// broadcastDims returns the shape that the values take together.
func broadcastDims(in []value) (dims []int, err error) {
	for _, v := range in {
		own := dimsOf(v)
		for len(dims) < len(own) {
			dims = slices.Insert(dims, 0, 1)
		}
		tail := dims[len(dims)-len(own):]
		for i, d := range own {
			if tail[i] == 1 {
				tail[i] = d
			} else if d != 1 && d != tail[i] {
				return nil, fmt.Errorf("the shapes %v and %v don't match", dims, own)
			}
		}
	}
	return dims, nil
}

// broadcast returns the function from an element of the shape to, to the element
// of the shape from that is repeated there.
func broadcast(from, to []int) func(i int) int {
	return func(i int) (index int) {
		stride := 1
		for j := 1; j <= len(from); j++ {
			own, d := from[len(from)-j], to[len(to)-j]
			index += i % d % own * stride
			i, stride = i/d, stride*own
		}
		return index
	}
}

// keepsRequestsApart reports whether each request has the same number of
// elements in a shape, one request after another.
func (im *importer) keepsRequestsApart(dims []int) bool {
	return im.batch == 1 || len(dims) > 0 && dims[0] == im.batch
}

var errMixesRequests = errors.New("it mixes the requests of a batch: keep the batch as the first dimension")

func (im *importer) withDims(v value, dims []int) (value, error) {
	if onnx.Count(dims) != onnx.Count(dimsOf(v)) {
		return nil, fmt.Errorf("the shape %v can't become %v", dimsOf(v), dims)
	}
	if x, ok := v.(*activation); ok {
		if !im.keepsRequestsApart(dims) {
			return nil, errMixesRequests
		}
		return &activation{dims, x.typ, x.parts}, nil
	}
	c := v.(*constant)
	if c.grid != nil && len(c.grid.scales) > 1 {
		c = &constant{Tensor: c.plain()}
	}
	return &constant{&onnx.Tensor{Type: c.Type, Dims: dims, Data: c.Data}, c.grid}, nil
}

func (im *importer) identity(_ *onnx.Node, in []value) (value, error) { return in[0], nil }

// dropout does nothing, since it takes no input that would turn training on.
func (im *importer) dropout(n *onnx.Node, in []value) (value, error) {
	n.Ignore("ratio", "seed")
	return in[0], nil
}

func (im *importer) reshape(n *onnx.Node, in []value) (value, error) {
	old, copiesZeros := dimsOf(in[0]), onnx.Attribute(n, "allowzero", 0) == 0
	dims, err := constantInts(in[1])
	if err != nil {
		return nil, err
	}
	for i, d := range dims {
		if d == 0 && i < len(old) && copiesZeros {
			dims[i] = old[i]
		}
	}
	if open := slices.Index(dims, -1); open >= 0 {
		dims[open] = 1
		dims[open] = onnx.Count(old) / max(1, onnx.Count(dims))
	}
	return im.withDims(in[0], dims)
}

var errAxis = errors.New("its axis is out of range")

func (im *importer) flatten(n *onnx.Node, in []value) (value, error) {
	dims, axis := dimsOf(in[0]), onnx.Attribute(n, "axis", 1)
	if axis < 0 {
		axis += len(dims)
	}
	if axis < 0 || axis > len(dims) {
		return nil, errAxis
	}
	return im.withDims(in[0], []int{onnx.Count(dims[:axis]), onnx.Count(dims[axis:])})
}

func (im *importer) squeeze(n *onnx.Node, in []value) (value, error) {
	axes, err := listOf(n, "axes", in[1])
	if err != nil {
		return nil, err
	}
	// ONNX infers that an empty list removes no axis, and ONNX Runtime's kernel removes all of size 1.
	if in[1] != nil && len(axes) == 0 {
		return nil, errors.New("its list of axes is empty: leave it out")
	}
	var dims []int
	old := dimsOf(in[0])
	for _, axis := range axes {
		if i, ok := resolve(axis, len(old)); !ok || old[i] != 1 {
			return nil, errors.New("its axis is out of range, or not of size 1")
		}
	}
	for i, d := range old {
		if d != 1 || len(axes) > 0 && !slices.Contains(axes, i) && !slices.Contains(axes, i-len(old)) {
			dims = append(dims, d)
		}
	}
	return im.withDims(in[0], dims)
}

func (im *importer) unsqueeze(n *onnx.Node, in []value) (value, error) {
	axes, err := listOf(n, "axes", in[1])
	if err != nil {
		return nil, err
	}
	dims := slices.Clone(dimsOf(in[0]))
	rank := len(dims) + len(axes)
	for i := range min(rank, maxRank) {
		if i <= len(dims) && (slices.Contains(axes, i) || slices.Contains(axes, i-rank)) {
			dims = slices.Insert(dims, i, 1)
		}
	}
	if len(dims) != rank {
		return nil, errAxis
	}
	return im.withDims(in[0], dims)
}

func (im *importer) concat(n *onnx.Node, in []value) (value, error) {
	in = slices.DeleteFunc(in, func(v value) bool { return v == nil })
	dims, typ := slices.Clone(dimsOf(in[0])), typeOf(in[0])
	axis, ok := resolve(onnx.Attribute(n, "axis", 1), len(dims))
	if !ok {
		return nil, errAxis
	}
	var parts []*expr
	var data []byte
	dims[axis] = 0
	for _, v := range in {
		own := dimsOf(v)
		if typeOf(v) != typ || len(own) != len(dims) || !slices.Equal(own[:axis], dims[:axis]) || !slices.Equal(own[axis+1:], dims[axis+1:]) {
			return nil, errors.New("its inputs' shapes or types don't match")
		}
		if dims[axis] += own[axis]; dims[axis] > maxWidth || onnx.Count(dims[axis:]) > maxWidth || len(parts) > maxParts {
			return nil, errors.New("its output is too large")
		}
		if x, ok := v.(*activation); ok {
			parts = append(parts, x.parts...)
		} else {
			data = append(data, v.(*constant).plain().Data...)
		}
	}
	switch outer := onnx.Count(dims[:axis]); {
	case parts == nil && outer == 1:
		return &constant{Tensor: &onnx.Tensor{Type: typ, Dims: dims, Data: data}}, nil
	case parts == nil || data != nil:
		return nil, errors.New("it is supported only between activations: fold constants into the next layer's bias")
	case outer == im.batch:
		return &activation{dims, typ, parts}, nil
	case axis == 0:
		return nil, errMixesRequests
	}
	// The parts hold each input whole, and the output takes a piece of each in turn.
	pieces := onnx.Count(dims[:axis]) / im.batch
	if onnx.Count(dims)/im.batch > maxWidth {
		return nil, errors.New("its output is too large")
	}
	var order []int
	for piece := range pieces {
		start := 0
		for _, v := range in {
			size := onnx.Count(dimsOf(v)[axis:])
			for i := range size {
				order = append(order, start+piece*size+i)
			}
			start += pieces * size
		}
	}
	return im.rearrange(&activation{dims, typ, parts}, dims, func(i int) int { return order[i] })
}

// join returns one tensor with the codes of all, for what can't read parts. It
// is a Dense whose matrix only selects.
func (im *importer) join(tensors []TensorID) (TensorID, error) {
	const maxJoined = 1 << 12
	if len(tensors) == 1 {
		return tensors[0], nil
	}
	if t, ok := im.made[fmt.Sprint("join", tensors)]; ok { // for an ArgMax
		return t, nil
	}
	width := 0
	for _, t := range tensors {
		width += im.model.Widths[t]
	}
	if width > maxJoined {
		return 0, fmt.Errorf("a concatenation of more than %d values can only be read by a Gemm or MatMul", maxJoined)
	}
	weights := make([]int16, width*width)
	for c := range width {
		weights[c*width+c] = 1
	}
	return im.emitDense(tensors, NewDense(width, weights, make([]int32, width), slices.Repeat([]float32{1}, width), 0))
}
