//go:build goexperiment.simd && amd64

package rs

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type (
	u32x16 = archsimd.Uint32x16
	u64x8  = archsimd.Uint64x8
)

// evaluate16 goes depth first, so that all but the top layers work in cache.
func evaluate16(dst, src []u32x16, block int, twiddles []field.Elem) {
	n := len(dst)
	switch {
	case n == 2:
		dst[0], dst[1] = src[0], src[1]
	case bits.TrailingZeros(uint(n))%2 == 0:
		oneLayer16(dst, src, twiddles[block])
		evaluate16(dst[:n/2], dst[:n/2], 2*block, twiddles)
		evaluate16(dst[n/2:], dst[n/2:], 2*block+1, twiddles)
		return
	case n > cachedVectors:
		twoLayers16(dst, src, n, block, twiddles)
		for i := range 4 {
			quarter := dst[i*n/4:][:n/4]
			evaluate16(quarter, quarter, 4*block+i, twiddles)
		}
		return
	}
	for ; n > 2; n, block, src = n/4, 4*block, dst {
		twoLayers16(dst, src, n, block, twiddles)
	}
	lastLayers16(view[[2]u32x16](dst), block, twiddles)
}

// shoup16 is a twiddle w as an integer, and floor(w·2^32/P), with which a
// product needs only one wide multiplication.
type shoup16 struct {
	w        u32x16
	quotient u64x8
}

func newShoup16(w field.Elem) shoup16 {
	// w's Montgomery word is the remainder of that division, so the rest is exact.
	return shoup16{archsimd.BroadcastUint32x16(w.Uint32()), archsimd.BroadcastUint64x8(uint64(-w * pInverse))}
}

// mul returns x·w in [0, P), for any 32-bit x.
func (s shoup16) mul(x, p u32x16) u32x16 {
	low := x.InterleaveLoGrouped(u32x16{}).AsUint64x8().Mul(s.quotient).AsUint32x16()
	high := x.InterleaveHiGrouped(u32x16{}).AsUint64x8().Mul(s.quotient).AsUint32x16()
	x = x.Mul(s.w).Sub(low.SelectFromPairGrouped(1, 3, 5, 7, high).Mul(p))
	return x.Min(x.Sub(p))
}

func butterfly16(x, y, p u32x16) (sum, difference u32x16) {
	x, y = x.Add(y), x.Sub(y)
	return x.Min(x.Sub(p)), y.Min(y.Add(p))
}

func oneLayer16(dst, src []u32x16, twiddle field.Elem) {
	p, w, half := archsimd.BroadcastUint32x16(field.P), newShoup16(twiddle), len(dst)/2
	for i := range half {
		dst[i], dst[half+i] = butterfly16(src[i], w.mul(src[half+i], p), p)
	}
}

// twoLayers16 works on consecutive blocks of n vectors, of which it is given the
// first one's number.
func twoLayers16(dst, src []u32x16, n, block int, twiddles []field.Elem) {
	p, step := archsimd.BroadcastUint32x16(field.P), uintptr(n/4)*unsafe.Sizeof(u32x16{})
	for first := 0; first < len(dst); first, block = first+n, block+1 {
		w, wLow, wHigh := newShoup16(twiddles[block]), newShoup16(twiddles[2*block]), newShoup16(twiddles[2*block+1])
		to, from := dst[first:][:n], src[first:][:n]
		for i := range n / 4 {
			d, s := unsafe.Pointer(&to[i]), unsafe.Pointer(&from[i])
			x0, x2 := butterfly16(*(*u32x16)(s), w.mul(*(*u32x16)(unsafe.Add(s, 2*step)), p), p)
			// These two are multiplied next, so they need not be reduced.
			x1, y := *(*u32x16)(unsafe.Add(s, step)), w.mul(*(*u32x16)(unsafe.Add(s, 3*step)), p)
			x1, x3 := wLow.mul(x1.Add(y), p), wHigh.mul(x1.Sub(y).Add(p), p)
			*(*u32x16)(d), *(*u32x16)(unsafe.Add(d, step)) = butterfly16(x0, x1, p)
			*(*u32x16)(unsafe.Add(d, 2*step)), *(*u32x16)(unsafe.Add(d, 3*step)) = butterfly16(x2, x3, p)
		}
	}
}

var (
	laneNumbers = [16]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	zipLow      = [16]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	zipHigh     = [16]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31}
)

// lastLayers16 finishes consecutive blocks of 32 elements. Interleaving the two
// vectors after each layer lines up the next layer's partners, with lane l in
// sub-block l mod parts, and five interleavings restore the order.
func lastLayers16(blocks [][2]u32x16, block int, twiddles []field.Elem) {
	p, wideP := archsimd.BroadcastUint32x16(field.P), archsimd.BroadcastUint64x8(field.P)
	inverse := archsimd.BroadcastUint64x8(pInverse).AsUint32x16()
	low, high := archsimd.LoadUint32x16(&zipLow), archsimd.LoadUint32x16(&zipHigh)
	var zero u32x16
	for parts := 1; parts <= 16; parts *= 2 {
		repeat := archsimd.LoadUint32x16(&laneNumbers).And(archsimd.BroadcastUint32x16(uint32(parts - 1)))
		ws := twiddles[block*parts : (block+len(blocks)-1)*parts+16]
		for i := range blocks {
			b, w := &blocks[i], (*u32x16)(unsafe.Pointer(&ws[i*parts])).Permute(repeat)
			u := b[1].InterleaveLoGrouped(zero).AsUint64x8().Mul(w.InterleaveLoGrouped(zero).AsUint64x8())
			v := b[1].InterleaveHiGrouped(zero).AsUint64x8().Mul(w.InterleaveHiGrouped(zero).AsUint64x8())
			u = u.Sub(u.AsUint32x16().Mul(inverse).AsUint64x8().Mul(wideP))
			v = v.Sub(v.AsUint32x16().Mul(inverse).AsUint64x8().Mul(wideP))
			y := u.AsUint32x16().SelectFromPairGrouped(1, 3, 5, 7, v.AsUint32x16())
			x, y := butterfly16(b[0], y.Min(y.Add(p)), p)
			b[0], b[1] = x.ConcatPermute(y, low), x.ConcatPermute(y, high)
		}
	}
}
