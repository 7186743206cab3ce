package field

import "github.com/sliceproof/sliceproof/internal/zk/cpu"

// The kernels over slices of base elements take any length. Their rules for
// lengths and overlap are those of Vec.

// AddBase sets dst = a + b.
func AddBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.addBase(dst, a, b)
	case cpu.AVX2:
		avx2{}.addBase(dst, a, b)
	default:
		plain{}.addBase(dst, a, b)
	}
}

// SubBase sets dst = a - b.
func SubBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.subBase(dst, a, b)
	case cpu.AVX2:
		avx2{}.subBase(dst, a, b)
	default:
		plain{}.subBase(dst, a, b)
	}
}

// MulBase sets dst[i] = a[i]·b[i].
func MulBase(dst, a, b []Elem) {
	mustFit(len(a) == len(dst) && len(b) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.mulBase(dst, a, b)
	case cpu.AVX2:
		avx2{}.mulBase(dst, a, b)
	default:
		plain{}.mulBase(dst, a, b)
	}
}

// SplitBase is Split in the base field.
func SplitBase(even, odd, src []Elem) {
	mustFit(len(odd) == len(even) && len(src) == 2*len(even))
	switch {
	case cpu.AVX512:
		avx512{}.splitBase(even, odd, src)
	case cpu.AVX2:
		avx2{}.splitBase(even, odd, src)
	default:
		plain{}.splitBase(even, odd, src)
	}
}

// FromBytes sets dst[i] = src[i].
func FromBytes(dst []Elem, src []uint8) {
	mustFit(len(src) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.fromBytes(dst, src)
	case cpu.AVX2:
		avx2{}.fromBytes(dst, src)
	default:
		plain{}.fromBytes(dst, src)
	}
}

// FromInt16s sets dst[i] = src[i] mod P.
func FromInt16s(dst []Elem, src []int16) {
	mustFit(len(src) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.fromInt16s(dst, src)
	case cpu.AVX2:
		avx2{}.fromInt16s(dst, src)
	default:
		plain{}.fromInt16s(dst, src)
	}
}

// FromInt32s sets dst[i] = src[i] mod P.
func FromInt32s(dst []Elem, src []int32) {
	mustFit(len(src) == len(dst))
	switch {
	case cpu.AVX512:
		avx512{}.fromInt32s(dst, src)
	case cpu.AVX2:
		avx2{}.fromInt32s(dst, src)
	default:
		plain{}.fromInt32s(dst, src)
	}
}
