package tensor

import (
	"math"
	"runtime"
	"unsafe"
)

// An ID names a tensor within one program.
type ID int

// A Shape is the length of each axis, the outermost first. It has at least one axis.
type Shape []int

// Limits of a shape. They keep every offset within 32 bits.
const (
	MaxRank = 8
	MaxLen  = 1 << 28
)

// Len counts the elements.
func (s Shape) Len() int {
	n := 1
	for _, d := range s {
		n *= d
	}
	return n
}

// Valid reports whether the shape is within the limits, and has no empty axis.
func (s Shape) Valid() bool {
	n := 1
	for _, d := range s {
		if d < 1 || d > MaxLen/n {
			return false
		}
		n *= d
	}
	return len(s) >= 1 && len(s) <= MaxRank
}

// A Range is the integers from Lo to Hi, inclusive.
type Range struct{ Lo, Hi int64 }

// The ranges of some types.
var (
	Byte  = Range{0, math.MaxUint8}
	Int16 = Range{math.MinInt16, math.MaxInt16}
	Int32 = Range{math.MinInt32, math.MaxInt32}
)

// Len counts the integers.
func (r Range) Len() int64 { return r.Hi - r.Lo + 1 }

// Within reports whether every integer of r is in s.
func (r Range) Within(s Range) bool { return s.Lo <= r.Lo && r.Hi <= s.Hi }

// Hull is the least range that holds both r and s.
func (r Range) Hull(s Range) Range { return Range{min(r.Lo, s.Lo), max(r.Hi, s.Hi)} }

// RangeOf is the least range that holds some values, of which there must be one.
func RangeOf[T int16 | int32](values []T) Range {
	lo, hi := values[0], values[0]
	for _, v := range values {
		lo, hi = min(lo, v), max(hi, v)
	}
	return Range{int64(lo), int64(hi)}
}

// An Array is a tensor's values for Rows requests. Request k's element e, counted in
// row-major order, is at the offset e·Rows + k. A constant has one row, which all requests share.
//
// Exactly one of Bytes, Shorts and Ints is set. A byte stands for itself plus Base.
type Array struct {
	Shape  Shape
	Rows   int
	Base   int32
	Bytes  []uint8
	Shorts []int16
	Ints   []int32
}

// An Allocator returns so many bytes, with any contents, aligned for any integer.
type Allocator func(bytes int) []byte

// Heap is the allocator of ordinary memory.
func Heap(bytes int) []byte {
	words := make([]uint64, bytes/8+1)
	return unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), bytes)
}

func allocate[T int16 | int32](alloc Allocator, n int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(alloc(n*int(unsafe.Sizeof(T(0))))))), n)
}

// NewArray returns the narrowest array that can hold values of the given range. Its
// contents are the allocator's.
func NewArray(alloc Allocator, shape Shape, rows int, r Range) *Array {
	a, n := &Array{Shape: shape, Rows: rows}, shape.Len()*rows
	switch size := Size(r); {
	case r.Within(Byte):
		a.Bytes = alloc(n)
	case size == 1:
		a.Bytes, a.Base = alloc(n), int32(r.Lo)
	case size == 2:
		a.Shorts = allocate[int16](alloc, n)
	default:
		a.Ints = allocate[int32](alloc, n)
	}
	return a
}

// Size is the bytes that NewArray takes for each value of a range.
func Size(r Range) int {
	switch {
	case r.Len() <= Byte.Len():
		return 1
	case r.Within(Int16):
		return 2
	}
	return 4
}

// Shorts returns the constant with the given values, which it keeps.
func Shorts(shape Shape, values []int16) *Array { return &Array{Shape: shape, Rows: 1, Shorts: values} }

// Ints returns the constant with the given values, which it keeps.
func Ints(shape Shape, values []int32) *Array { return &Array{Shape: shape, Rows: 1, Ints: values} }

// Len counts the values.
func (a *Array) Len() int { return len(a.Bytes) + len(a.Shorts) + len(a.Ints) }

// Memory is the bytes that hold the values.
func (a *Array) Memory() []byte {
	switch {
	case a.Shorts != nil:
		return unsafe.Slice((*byte)(unsafe.Pointer(&a.Shorts[0])), 2*len(a.Shorts))
	case a.Ints != nil:
		return unsafe.Slice((*byte)(unsafe.Pointer(&a.Ints[0])), 4*len(a.Ints))
	}
	return a.Bytes
}

// At returns the value at an offset.
func (a *Array) At(offset int) int32 {
	switch {
	case a.Bytes != nil:
		return int32(a.Bytes[offset]) + a.Base
	case a.Shorts != nil:
		return int32(a.Shorts[offset])
	}
	return a.Ints[offset]
}

// Read copies the values from an offset on into dst.
func (a *Array) Read(dst []int32, offset int) {
	switch {
	case a.Bytes != nil:
		kernel.widen(dst, a.Bytes[offset:][:len(dst)], a.Base)
	case a.Shorts != nil:
		kernel.fromShorts(dst, a.Shorts[offset:][:len(dst)])
	default:
		copy(dst, a.Ints[offset:][:len(dst)])
	}
}

// Line returns the len(buffer) values from an offset on. They are either in buffer or in
// the array itself, so the caller must not change them.
func (a *Array) Line(buffer []int32, offset int) []int32 {
	if a.Ints != nil {
		return a.Ints[offset:][:len(buffer)]
	}
	a.Read(buffer, offset)
	return buffer
}

// Write stores values from an offset on. The array must be able to hold them.
func (a *Array) Write(values []int32, offset int) {
	switch {
	case a.Bytes != nil:
		kernel.narrow(a.Bytes[offset:][:len(values)], values, a.Base)
	case a.Shorts != nil:
		kernel.toShorts(a.Shorts[offset:][:len(values)], values)
	default:
		copy(a.Ints[offset:][:len(values)], values)
	}
}

// Select replaces each index with the value that far past an offset, or with zero unless it is from 0 to n - 1.
func (a *Array) Select(indices []int32, offset, n int) {
	switch {
	case a.Bytes != nil:
		selectFrom(indices, a.Bytes[offset:][:n], a.Base)
	case a.Shorts != nil:
		selectFrom(indices, a.Shorts[offset:][:n], 0)
	default:
		selectFrom(indices, a.Ints[offset:][:n], 0)
	}
}

func selectFrom[T uint8 | int16 | int32](indices []int32, values []T, base int32) {
	// Loads in order overlap, where those at the indices would wait for memory in turn.
	if step := 64 / int(unsafe.Sizeof(T(0))); len(indices)*step > 2*len(values) {
		var sum T
		for i := 0; i < len(values); i += step {
			sum += values[i]
		}
		runtime.KeepAlive(sum)
	}
	for i, index := range indices {
		if uint(index) < uint(len(values)) {
			indices[i] = int32(values[index]) + base
		} else {
			indices[i] = 0
		}
	}
}

// fitsShorts reports whether every value is an int16.
func (a *Array) fitsShorts() bool {
	switch {
	case a.Bytes != nil:
		return Range{int64(a.Base), int64(a.Base) + Byte.Hi}.Within(Int16)
	case a.Shorts != nil:
		return true
	}
	return RangeOf(a.Ints).Within(Int16)
}
