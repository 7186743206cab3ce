package importer

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// An order says, for each element of a result, which element of a source it is. Both count in row-major order. Every
// rearrangement is one, so any number of them compose to one, and layout.go finds a view for that only at the end.
type order []int32

// strided is the order whose element at some coordinates is first + Σ strides[axis]·coordinate[axis].
func strided(dims, strides []int, first int) order {
	n := onnx.Count(dims)
	if n == 0 {
		return order{}
	}
	o := append(make(order, 0, n), int32(first))
	for axis, d := range slices.Backward(dims) {
		inner := len(o)
		o = o[:inner*d]
		for i := inner; i < len(o); i++ {
			o[i] = o[i-inner] + int32(strides[axis])
		}
	}
	return o
}

// stridesOf returns how far apart the neighbours along each axis are.
func stridesOf(dims []int) []int {
	strides := make([]int, len(dims))
	for axis := range dims {
		strides[axis] = onnx.Count(dims[axis+1:])
	}
	return strides
}

// transposed takes some axes of a shape in the given sequence. The others must have length one.
func transposed(dims, axes []int) order {
	return strided(picked(dims, axes), picked(stridesOf(dims), axes), 0)
}

// broadcast repeats the elements of one shape to fill another.
func broadcast(from, to []int) order {
	strides := make([]int, len(to)-len(from), len(to))
	for axis, stride := range stridesOf(from) {
		strides = append(strides, stride*min(from[axis]-1, 1))
	}
	return strided(to, strides, 0)
}

// along takes the given indices of one axis of a shape.
func along(dims []int, axis int, indices []int) order {
	inner := onnx.Count(dims[axis+1:])
	o := make(order, 0, onnx.Count(dims[:axis])*len(indices)*inner)
	for outer := 0; len(o) < cap(o); outer++ {
		for _, index := range indices {
			for i := range inner {
				o = append(o, int32((outer*dims[axis]+index)*inner+i))
			}
		}
	}
	return o
}

// isIdentity reports whether o takes all of so many elements as they are.
func (o order) isIdentity(n int) bool {
	for i, from := range o {
		if int(from) != i {
			return false
		}
	}
	return len(o) == n
}

// inverse returns the order that undoes o, or nil unless o takes each of so many elements once.
func (o order) inverse(n int) order {
	if len(o) != n {
		return nil
	}
	inverse := slices.Repeat(order{-1}, n)
	for i, from := range o {
		if inverse[from] >= 0 {
			return nil
		}
		inverse[from] = int32(i)
	}
	return inverse
}

// affine returns the strides for which o is strided, if there are any.
func (o order) affine(dims []int) ([]int, bool) {
	strides := stridesOf(dims)
	for axis, step := range strides {
		strides[axis] = 0
		if dims[axis] > 1 {
			strides[axis] = int(o[step] - o[0])
		}
	}
	return strides, slices.Equal(o, strided(dims, strides, int(o[0])))
}

// isRegular reports whether o is strided in some shape.
func (o order) isRegular() bool {
	_, ok := o.affine(o.ownShape())
	return ok
}

// ownShape returns the only shape in which o may be affine, with axes as long as they can be.
func (o order) ownShape() (dims []int) {
	for block := 1; block < len(o); block *= dims[0] {
		run := 2
		for run*block < len(o) && o[run*block]-o[(run-1)*block] == o[block]-o[0] {
			run++
		}
		if len(o)%(run*block) != 0 {
			return []int{len(o)}
		}
		dims = slices.Insert(dims, 0, run)
	}
	return dims
}

// period returns the least p for which every p-th element along an axis is strided, wherever one begins. It returns 1 if
// there is none, or none that is quickly found.
func (o order) period(length, stride int) int {
	at := func(i int) int32 { return o[i*stride] }
	for p, tries := 1, 256*length; 3*p <= length && tries > 0; p++ {
		i := 2 * p
		for i < length && at(i)-at(i-p) == at(i-p)-at(i-2*p) {
			i, tries = i+1, tries-1
		}
		if i == length {
			return p
		}
	}
	return 1
}
