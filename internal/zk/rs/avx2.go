//go:build goexperiment.simd && amd64

package rs

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type u32x8 = archsimd.Uint32x8

// evaluate8 is evaluate16 for AVX2.
func evaluate8(dst, src []u32x8, block int, twiddles []field.Elem) {
	n := len(dst)
	switch {
	case bits.TrailingZeros(uint(n))%2 == 1:
		oneLayer8(dst, src, twiddles[block])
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

// shoup8 is shoup16 for AVX2.
type shoup8 struct{ w, quotient u32x8 }

func newShoup8(w field.Elem) shoup8 {
	return shoup8{archsimd.BroadcastUint32x8(w.Uint32()), archsimd.BroadcastUint32x8(uint32(-w * pInverse))}
}

// mul returns x·w in [0, P), for any 32-bit x.
func (s shoup8) mul(x, p u32x8) u32x8 {
	low := x.InterleaveLoGrouped(x).MulEvenWiden(s.quotient).AsUint32x8()
	high := x.InterleaveHiGrouped(x).MulEvenWiden(s.quotient).AsUint32x8()
	x = x.Mul(s.w).Sub(low.SelectFromPairGrouped(1, 3, 5, 7, high).Mul(p))
	return x.Min(x.Sub(p))
}

func butterfly8(x, y, p u32x8) (sum, difference u32x8) {
	x, y = x.Add(y), x.Sub(y)
	return x.Min(x.Sub(p)), y.Min(y.Add(p))
}

func oneLayer8(dst, src []u32x8, twiddle field.Elem) {
	p, w, half := archsimd.BroadcastUint32x8(field.P), newShoup8(twiddle), len(dst)/2
	for i := range half {
		dst[i], dst[half+i] = butterfly8(src[i], w.mul(src[half+i], p), p)
	}
}

// twoLayers8 is twoLayers16 for AVX2.
func twoLayers8(dst, src []u32x8, n, block int, twiddles []field.Elem) {
	p, step := archsimd.BroadcastUint32x8(field.P), uintptr(n/4)*unsafe.Sizeof(u32x8{})
	for first := 0; first < len(dst); first, block = first+n, block+1 {
		w, wLow, wHigh := newShoup8(twiddles[block]), newShoup8(twiddles[2*block]), newShoup8(twiddles[2*block+1])
		to, from := dst[first:][:n], src[first:][:n]
		for i := range n / 4 {
			d, s := unsafe.Pointer(&to[i]), unsafe.Pointer(&from[i])
			x0, x2 := butterfly8(*(*u32x8)(s), w.mul(*(*u32x8)(unsafe.Add(s, 2*step)), p), p)
			x1, y := *(*u32x8)(unsafe.Add(s, step)), w.mul(*(*u32x8)(unsafe.Add(s, 3*step)), p)
			x1, x3 := wLow.mul(x1.Add(y), p), wHigh.mul(x1.Sub(y).Add(p), p)
			*(*u32x8)(d), *(*u32x8)(unsafe.Add(d, step)) = butterfly8(x0, x1, p)
			*(*u32x8)(unsafe.Add(d, 2*step)), *(*u32x8)(unsafe.Add(d, 3*step)) = butterfly8(x2, x3, p)
		}
	}
}

// montgomery8 multiplies by twiddles that differ from lane to lane.
type montgomery8 struct{ p, inverse u32x8 }

// mul multiplies even lanes. In each half, it returns x·v's two and then y·w's two.
func (m montgomery8) mul(x, v, y, w u32x8) u32x8 {
	x, y = x.MulEvenWiden(v).AsUint32x8(), y.MulEvenWiden(w).AsUint32x8()
	x = x.Sub(x.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8())
	y = y.Sub(y.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8())
	x = x.SelectFromPairGrouped(1, 3, 5, 7, y)
	return x.Min(x.Add(m.p))
}

// lastLayers8 finishes consecutive blocks of eight elements, two at a time. Each layer is a
// pass of its own, which keeps the chains of dependent instructions short. The comments say
// which of the layer's blocks each lane of the butterflies belongs to.
func lastLayers8(pairs [][2]u32x8, block int, twiddles []field.Elem) {
	m := montgomery8{archsimd.BroadcastUint32x8(field.P), archsimd.BroadcastUint32x8(pInverse)}
	for i, ws := range view[[2]field.Elem](twiddles[block:])[:len(pairs)] { // 0 0 0 0 1 1 1 1
		b := &pairs[i]
		x, y := b[0].Select128FromPair(0, 2, b[1]), b[0].Select128FromPair(1, 3, b[1])
		w := archsimd.BroadcastUint32x8(uint32(ws[0])).SetHi(archsimd.BroadcastUint32x4(uint32(ws[1])))
		b[0], b[1] = butterfly8(x, m.mul(y.InterleaveLoGrouped(y), w, y.InterleaveHiGrouped(y), w), m.p)
	}
	fours := view[archsimd.Uint32x4](twiddles[2*block:])[:len(pairs)]
	for i := range pairs { // 0 1 0 1 2 3 2 3
		b, w := &pairs[i], fours[i].ExtendToUint64().AsUint32x8()
		x, y := b[0].InterleaveLoGrouped(b[1]), b[0].InterleaveHiGrouped(b[1])
		b[0], b[1] = butterfly8(x, m.mul(y.InterleaveLoGrouped(y), w, y.InterleaveHiGrouped(y), w), m.p)
	}
	eights := view[u32x8](twiddles[4*block:])[:len(pairs)]
	for i := range pairs { // 0 1 2 3 4 5 6 7
		b, w := &pairs[i], eights[i]
		x, y := b[0].InterleaveLoGrouped(b[1]), b[0].InterleaveHiGrouped(b[1])
		x, y = butterfly8(x, m.mul(y.InterleaveLoGrouped(y), w.InterleaveLoGrouped(w), y.InterleaveHiGrouped(y), w.InterleaveHiGrouped(w)), m.p)
		x, y = x.InterleaveLoGrouped(y), x.InterleaveHiGrouped(y)
		b[0], b[1] = x.Select128FromPair(0, 2, y), x.Select128FromPair(1, 3, y)
	}
}
