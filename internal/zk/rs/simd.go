//go:build goexperiment.simd && amd64

package rs

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The constants of a product by a twiddle: see table.
const (
	lowSign = 1 << 15                       // adding it and then flipping it leaves a word's signed halves
	divisor = 1<<16 | (1<<16 - field.P>>16) // -32512 and 1
)

// evaluateVector sets values to what evaluatePlain makes of f, or returns false.
func evaluateVector(values, f []field.Elem, block int, twiddles *table) bool {
	switch {
	case !cpu.AVX2 || len(f) < 32:
		return false
	case cpu.AVX512:
		evaluate16(view[u32x16](values), view[u32x16](f), block, twiddles)
	default:
		evaluate8(view[u32x8](values), view[u32x8](f), block, twiddles)
	}
	archsimd.ClearAVXUpperBits()
	return true
}

// splitVector sets values to f after the one or two layers that split it so many ways, or
// returns false. f has at least 64 elements.
func splitVector(values, f []field.Elem, ways, block int, twiddles *table) bool {
	switch {
	case !cpu.AVX2:
		return false
	case cpu.AVX512 && ways == 2:
		oneLayer16(view[u32x16](values), view[u32x16](f), block, twiddles)
	case cpu.AVX512:
		twoLayers16(view[u32x16](values), view[u32x16](f), len(f)/16, block, twiddles)
	case ways == 2:
		oneLayer8(view[u32x8](values), view[u32x8](f), block, twiddles)
	default:
		twoLayers8(view[u32x8](values), view[u32x8](f), len(f)/8, block, twiddles)
	}
	archsimd.ClearAVXUpperBits()
	return true
}

// view reinterprets the start of s as whole Ts, which are no smaller than an S.
func view[T, S any](s []S) []T {
	var t T
	n := uintptr(len(s)) / (unsafe.Sizeof(t) / unsafe.Sizeof(s[0]))
	return (*(*[]T)(unsafe.Pointer(&s)))[:n:n]
}

// cachedVectors is a length that fits the first-level cache with room to spare.
const cachedVectors = 128
