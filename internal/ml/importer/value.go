package importer

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A value is a *constant or an *activation, or nil for an omitted input.
type value any

// An activation is a value that depends on the request. Its elements are its expression's, in row-major order, whatever
// its type: a bool is 0 or 1.
type activation struct {
	dims []int
	typ  onnx.Type
	*expr
}

func dimsOf(v value) []int {
	x, ok := v.(*activation)
	if ok {
		return x.dims
	}
	return v.(*constant).Dims
}

func typeOf(v value) onnx.Type {
	x, ok := v.(*activation)
	switch {
	case ok:
		return x.typ
	case v.(*constant).grid != nil:
		return onnx.Float
	}
	return v.(*constant).Type
}

func isActivation(v value) bool {
	_, ok := v.(*activation)
	return ok
}

func isByte(typ onnx.Type) bool  { return typ == onnx.Int8 || typ == onnx.Uint8 }
func isIndex(typ onnx.Type) bool { return typ == onnx.Int64 || typ == onnx.Int32 }

// isQuantized reports whether activations can be quantized to a type.
func isQuantized(typ onnx.Type) bool { return isByte(typ) || typ == onnx.Int16 || typ == onnx.Uint16 }

// fits reports whether an activation may have a shape.
func fits(dims []int) bool {
	return len(dims) <= tensor.MaxRank && 0 < onnx.Count(dims) && onnx.Count(dims) <= maxElements
}

var (
	errMixesRequests = errors.New("it mixes the requests of a batch")
	errConstant      = errors.New("its input is a constant: export the model with constant folding")
)

// graphDims returns a value's shape as the graph has it, with a fixed batch.
func (im *importer) graphDims(v value) []int {
	dims := slices.Clone(dimsOf(v))
	if isActivation(v) && im.batch > 1 {
		dims[0] = im.batch
	}
	return dims
}

// requestDims undoes graphDims, for a result that is an activation if v is one.
func (im *importer) requestDims(v value, dims []int) ([]int, error) {
	switch {
	case !isActivation(v) || im.batch == 1:
		return dims, nil
	case len(dims) == 0 || dims[0] != im.batch:
		return nil, errMixesRequests
	}
	return slices.Concat([]int{1}, dims[1:]), nil
}

// axis resolves an axis along which a node moves or combines a value's elements.
func (im *importer) axis(v value, axis int) (int, error) {
	axis, ok := onnx.Resolve(axis, len(dimsOf(v)))
	switch {
	case !ok:
		return 0, onnx.ErrAxis
	case axis == 0 && im.batch > 1 && isActivation(v):
		return 0, errMixesRequests
	}
	return axis, nil
}

// broadcastDims returns the shape that some shapes take together.
func broadcastDims(shapes ...[]int) ([]int, error) {
	dims, err := onnx.Broadcast(shapes...)
	if onnx.Count(dims) > max(maxElements, slices.Max(mapped(shapes, onnx.Count))) {
		return nil, errTooLarge
	}
	return dims, err
}

// at returns an element of a list that may hold one for all.
func at[T any](list []T, i int) T {
	if len(list) == 1 {
		return list[0]
	}
	return list[i]
}

// compact keeps one element of a list whose elements are all equal.
func compact[T comparable](list []T) []T {
	if slices.ContainsFunc(list, func(v T) bool { return v != list[0] }) {
		return list
	}
	return list[:1]
}

func mapped[From, To any](list []From, f func(From) To) []To {
	result := make([]To, len(list))
	for i, v := range list {
		result[i] = f(v)
	}
	return result
}

func picked[T any, I int | int32](list []T, indices []I) []T {
	return mapped(indices, func(i I) T { return list[i] })
}
