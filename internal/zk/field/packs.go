package field

// This file has the kernels for one pack at a time. They are for a loop that takes a few packs through many steps, so that the
// processor fetches the next packs meanwhile. Such a loop can't afford to prepare a constant, or to add up lanes, in every call.
//
// A destination may be one of the operands.

import (
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// NewAligned returns a zero T that starts a cache line, since a vector that straddles two lines costs double. T must hold no pointers.
func NewAligned[T any]() *T {
	var t *T
	return aligned[T](make([]byte, unsafe.Sizeof(*t)+64))
}

// aligned places a T at a cache line in space, which has 64 bytes to spare. Go aligns the stack to only 8.
func aligned[T any](space []byte) *T {
	return (*T)(unsafe.Pointer(&space[-uintptr(unsafe.Pointer(&space[0]))%64]))
}

func (d *Pack) vec() Vec { return unsafe.Slice(d, 1) }

// Splat sets every element to x.
func (d *Pack) Splat(x Ext) { d.vec().Fill(x) }

// Add sets d = a + b.
func (d *Pack) Add(a, b *Pack) {
	if cpu.AVX512 {
		avx512{}.addPack(d, a, b)
	} else {
		Add(d.vec(), a.vec(), b.vec())
	}
}

// Sub sets d = a - b.
func (d *Pack) Sub(a, b *Pack) {
	if cpu.AVX512 {
		avx512{}.subPack(d, a, b)
	} else {
		Sub(d.vec(), a.vec(), b.vec())
	}
}

// Mul sets d = a·b.
func (d *Pack) Mul(a, b *Pack) {
	if wideProducts() {
		avx512{}.mulPack(d, a, b)
	} else {
		Mul(d.vec(), a.vec(), b.vec())
	}
}

// MulSum sets d = a·b + x·y.
func (d *Pack) MulSum(a, b, x, y *Pack) {
	if wideProducts() {
		avx512{}.mulSumPack(d, a, b, x, y)
	} else {
		MulSum(d.vec(), a.vec(), b.vec(), x.vec(), y.vec())
	}
}

// SplitPacks is Split for one pack of each.
func SplitPacks(even, odd *Pack, src *[2]Pack) {
	if cpu.AVX512 {
		avx512{}.splitPacks(even, odd, src)
	} else {
		Split(even.vec(), odd.vec(), src[:])
	}
}

// Line is SplitPacks, and also sets slope = odd - even. No destination may be in src.
func Line(slope, even, odd *Pack, src *[2]Pack) {
	if cpu.AVX512 {
		avx512{}.line(slope, even, odd, src)
	} else {
		Split(even.vec(), odd.vec(), src[:])
		Sub(slope.vec(), odd.vec(), even.vec())
	}
}

// A Map is a linear map from four base elements to an Ext. It is prepared for the kernels that package cpu allows when it is set.
type Map struct {
	prepared preparedMap
	columns  [4]Ext // a cache line
}

// SetColumns makes the map that takes x to Σ_j x[j]·columns[j].
func (k *Map) SetColumns(columns *[4]Ext) {
	k.columns = *columns
	switch {
	case wideProducts():
		avx512{}.prepare(k)
	case cpu.AVX512:
		floats{}.prepare(k)
	case cpu.AVX2:
		avx2{}.prepare(k)
	}
}

// SetProduct makes the map that takes the limbs of an Ext to its product with c.
func (k *Map) SetProduct(c Ext) {
	w := Ext{1: c[1].triple(), c[2].triple(), c[3].triple()}
	k.SetColumns(&[4]Ext{c, {w[3], c[0], c[1], c[2]}, {w[2], w[3], c[0], c[1]}, {w[1], w[2], w[3], c[0]}})
}

// AddColumns sets dst = a + k·(x0, x1, x2, x3), lane by lane.
func (k *Map) AddColumns(dst, a *Pack, x0, x1, x2, x3 *Row) {
	switch {
	case wideProducts():
		avx512{}.addColumns(k, dst, a, x0, x1, x2, x3)
	case cpu.AVX512:
		floats{}.addColumns(k, dst, a, x0, x1, x2, x3)
	case cpu.AVX2:
		avx2{}.addColumns(k, dst, a, x0, x1, x2, x3)
	default:
		plain{}.addColumns(k, dst, a, x0, x1, x2, x3)
	}
}

// Add sets dst = a + k·x.
func (k *Map) Add(dst, a, x *Pack) {
	k.AddColumns(dst, a, (*Row)(&x[0]), (*Row)(&x[1]), (*Row)(&x[2]), (*Row)(&x[3]))
}

// Fold sets dst[t][half] to the Fold of src[t], for each t, by the element that k multiplies by. If dst is src, half is zero.
func (k *Map) Fold(dst *[4][2]Pack, half int, src *[4][2]Pack) {
	switch first := &dst[0][half]; {
	case wideProducts():
		avx512{}.foldFour(k, first, src)
	case cpu.AVX512:
		floats{}.foldFour(k, first, src)
	case cpu.AVX2:
		avx2{}.foldFour(k, first, src)
	default:
		for t := range src {
			plain{}.fold(dst[t][half].vec(), src[t][:], &k.columns[0])
		}
	}
}

// A Sum is an inner product that grows. The zero value is empty.
type Sum struct {
	lanes [7][8]uint64 // for each coefficient of X^0 to X^6, as the kernels keep them
	plain Ext
	_     [48]byte // so that each Sum of an array starts a cache line
}

// Add adds Σ a[i]·b[i]. A Sum takes up to 2^27 packs.
func (s *Sum) Add(a, b *Pack) {
	switch {
	case wideProducts():
		avx512{}.addToSum(s, a, b)
	case cpu.AVX2:
		avx2{}.addToSum(s, a, b)
	default:
		s.plain = s.plain.Add(plain{}.dot(a.vec(), b.vec()))
	}
}

// Take returns the sum, and empties s.
func (s *Sum) Take() (sum Ext) {
	switch {
	case wideProducts():
		sum = avx512{}.total(s)
	case cpu.AVX2:
		sum = avx2{}.total(s)
	default:
		sum = s.plain
	}
	*s = Sum{}
	return sum
}
