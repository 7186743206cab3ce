//go:build goexperiment.simd && amd64

package rs

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type (
	u32x4 = archsimd.Uint32x4
	u32x8 = archsimd.Uint32x8
)

// evaluate8 is evaluate16 for AVX2.
func evaluate8(dst, src []u32x8, block int, twiddles *table) {
	n := len(dst)
	switch {
	case bits.TrailingZeros(uint(n))%2 == 1:
		oneLayer8(dst, src, block, twiddles)
		evaluate8(dst[:n/2], dst[:n/2], 2*block, twiddles)
		evaluate8(dst[n/2:], dst[n/2:], 2*block+1, twiddles)
		return
	case n > 2*cachedVectors:
		twoLayers8(dst, src, n, block, twiddles)
		for i := range 4 {
			quarter := dst[i*n/4:][:n/4]
			evaluate8(quarter, quarter, 4*block+i, twiddles)
		}
		return
	}
	for ; n > 1; n, block, src = n/4, 4*block, dst {
		twoLayers8(dst, src, n, block, twiddles)
	}
	lastLayers8(view[[2]u32x8](dst), block, twiddles)
}

// modulus8 holds the constants of a product in registers.
type modulus8 struct{ p, sign, divisor u32x8 }

func newModulus8() modulus8 {
	splat := archsimd.BroadcastUint32x8
	return modulus8{splat(field.P), splat(lowSign), splat(divisor)}
}

// twiddle8 is an entry of a table in each lane.
type twiddle8 struct{ low, high u32x8 }

func (t *table) splat8(i int) twiddle8 {
	return twiddle8{archsimd.BroadcastUint32x8(t.low[i]), archsimd.BroadcastUint32x8(t.high[i])}
}

// mul returns x·w in [0, P). It takes x + lowSign, for an x in [-P, P].
func (m modulus8) mul(biased u32x8, w twiddle8) u32x8 {
	x := biased.Xor(m.sign).AsInt16x16()
	low := x.DotProductPairs(w.low.AsInt16x16()).AsUint32x8().Add(m.sign).Xor(m.sign).AsInt16x16()
	y := low.DotProductPairs(m.divisor.AsInt16x16()).Add(x.DotProductPairs(w.high.AsInt16x16())).AsUint32x8()
	return y.Min(y.Add(m.p))
}

func butterfly8(x, y, p u32x8) (sum, difference u32x8) {
	x, y = x.Add(y), x.Sub(y)
	return x.Min(x.Sub(p)), y.Min(y.Add(p))
}

func oneLayer8(dst, src []u32x8, block int, twiddles *table) {
	m, w, half := newModulus8(), twiddles.splat8(block), len(dst)/2
	for i := range half {
		dst[i], dst[half+i] = butterfly8(src[i], m.mul(src[half+i].Add(m.sign), w), m.p)
	}
}

// twoLayers8 works on consecutive blocks of n vectors, of which it is given the
// first one's number.
func twoLayers8(dst, src []u32x8, n, block int, twiddles *table) {
	m, step := newModulus8(), uintptr(n/4)*unsafe.Sizeof(u32x8{})
	for first := 0; first < len(dst); first, block = first+n, block+1 {
		w, wLow, wHigh := twiddles.splat8(block), twiddles.splat8(2*block), twiddles.splat8(2*block+1)
		to, from := dst[first:][:n][:n/4], src[first:][:n][:n/4]
		for i := range to {
			d, s := unsafe.Pointer(&to[i]), unsafe.Pointer(&from[i])
			// The second and the fourth are multiplied twice, and need not be reduced in between.
			x1, y := (*u32x8)(unsafe.Add(s, step)).Add(m.sign), m.mul((*u32x8)(unsafe.Add(s, 3*step)).Add(m.sign), w)
			x1, x3 := m.mul(x1.Add(y).Sub(m.p), wLow), m.mul(x1.Sub(y), wHigh)
			x0, x2 := butterfly8(*(*u32x8)(s), m.mul((*u32x8)(unsafe.Add(s, 2*step)).Add(m.sign), w), m.p)
			*(*u32x8)(d), *(*u32x8)(unsafe.Add(d, step)) = butterfly8(x0, x1, m.p)
			*(*u32x8)(unsafe.Add(d, 2*step)), *(*u32x8)(unsafe.Add(d, 3*step)) = butterfly8(x2, x3, m.p)
		}
	}
}

// lastLayers8 finishes consecutive blocks of eight elements, two at a time. Each layer is a
// pass of its own, which keeps the chains of dependent instructions short. The comments say
// which of the layer's blocks each lane of the butterflies belongs to.
func lastLayers8(pairs [][2]u32x8, block int, twiddles *table) {
	m, n := newModulus8(), len(pairs)
	lowTwos, highTwos := view[[2]uint32](twiddles.low[block:])[:n], view[[2]uint32](twiddles.high[block:])[:n]
	for i := range pairs { // 0 0 0 0 1 1 1 1
		b, low, high := &pairs[i], &lowTwos[i], &highTwos[i]
		x, y := b[0].ConcatPermute128Scalars(0, 2, b[1]), b[0].ConcatPermute128Scalars(1, 3, b[1])
		w := twiddle8{
			archsimd.BroadcastUint32x8(low[0]).SetHi(archsimd.BroadcastUint32x4(low[1])),
			archsimd.BroadcastUint32x8(high[0]).SetHi(archsimd.BroadcastUint32x4(high[1])),
		}
		b[0], b[1] = butterfly8(x, m.mul(y.Add(m.sign), w), m.p)
	}
	lowFours, highFours := view[u32x4](twiddles.low[2*block:])[:n], view[u32x4](twiddles.high[2*block:])[:n]
	for i := range pairs { // 0 1 0 1 2 3 2 3
		b, low, high := &pairs[i], lowFours[i].ExtendToUint64().AsUint32x8(), highFours[i].ExtendToUint64().AsUint32x8()
		x, y := b[0].InterleaveLoGrouped(b[1]), b[0].InterleaveHiGrouped(b[1])
		w := twiddle8{low.ConcatPermuteScalarsGrouped(0, 2, 4, 6, low), high.ConcatPermuteScalarsGrouped(0, 2, 4, 6, high)}
		b[0], b[1] = butterfly8(x, m.mul(y.Add(m.sign), w), m.p)
	}
	lows, highs := view[u32x8](twiddles.low[4*block:])[:n], view[u32x8](twiddles.high[4*block:])[:n]
	for i := range pairs { // 0 1 2 3 4 5 6 7
		b := &pairs[i]
		x, y := b[0].InterleaveLoGrouped(b[1]), b[0].InterleaveHiGrouped(b[1])
		x, y = butterfly8(x, m.mul(y.Add(m.sign), twiddle8{lows[i], highs[i]}), m.p)
		x, y = x.InterleaveLoGrouped(y), x.InterleaveHiGrouped(y)
		b[0], b[1] = x.ConcatPermute128Scalars(0, 2, y), x.ConcatPermute128Scalars(1, 3, y)
	}
}
