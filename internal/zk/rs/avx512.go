//go:build goexperiment.simd && amd64

package rs

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type u32x16 = archsimd.Uint32x16

// evaluate16 goes depth first, so that all but the top layers work in cache.
func evaluate16(dst, src []u32x16, block int, twiddles *table) {
	n := len(dst)
	switch {
	case n == 2:
		dst[0], dst[1] = src[0], src[1]
	case bits.TrailingZeros(uint(n))%2 == 0:
		oneLayer16(dst, src, block, twiddles)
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

// modulus16 holds the constants of a product in registers.
type modulus16 struct{ p, sign, divisor u32x16 }

func newModulus16() modulus16 {
	splat := archsimd.BroadcastUint32x16
	return modulus16{splat(field.P), splat(lowSign), splat(divisor)}
}

// twiddle16 is an entry of a table in each lane.
type twiddle16 struct{ low, high u32x16 }

func (t *table) splat16(i int) twiddle16 {
	return twiddle16{archsimd.BroadcastUint32x16(t.low[i]), archsimd.BroadcastUint32x16(t.high[i])}
}

// mul returns x·w in [0, P). It takes x + lowSign, for an x in [-P, P].
func (m modulus16) mul(biased u32x16, w twiddle16) u32x16 {
	x := biased.Xor(m.sign).AsInt16x32()
	low := x.DotProductPairs(w.low.AsInt16x32()).AsUint32x16().Add(m.sign).Xor(m.sign).AsInt16x32()
	y := low.DotProductPairs(m.divisor.AsInt16x32()).Add(x.DotProductPairs(w.high.AsInt16x32())).AsUint32x16()
	return y.Min(y.Add(m.p))
}

func butterfly16(x, y, p u32x16) (sum, difference u32x16) {
	x, y = x.Add(y), x.Sub(y)
	return x.Min(x.Sub(p)), y.Min(y.Add(p))
}

func oneLayer16(dst, src []u32x16, block int, twiddles *table) {
	m, w, half := newModulus16(), twiddles.splat16(block), len(dst)/2
	for i := range half {
		dst[i], dst[half+i] = butterfly16(src[i], m.mul(src[half+i].Add(m.sign), w), m.p)
	}
}

// twoLayers16 works on consecutive blocks of n vectors, of which it is given the
// first one's number.
func twoLayers16(dst, src []u32x16, n, block int, twiddles *table) {
	m, step := newModulus16(), uintptr(n/4)*unsafe.Sizeof(u32x16{})
	for first := 0; first < len(dst); first, block = first+n, block+1 {
		w, wLow, wHigh := twiddles.splat16(block), twiddles.splat16(2*block), twiddles.splat16(2*block+1)
		to, from := dst[first:][:n][:n/4], src[first:][:n][:n/4]
		for i := range to {
			d, s := unsafe.Pointer(&to[i]), unsafe.Pointer(&from[i])
			// The second and the fourth are multiplied twice, and need not be reduced in between.
			x1, y := (*u32x16)(unsafe.Add(s, step)).Add(m.sign), m.mul((*u32x16)(unsafe.Add(s, 3*step)).Add(m.sign), w)
			x1, x3 := m.mul(x1.Add(y).Sub(m.p), wLow), m.mul(x1.Sub(y), wHigh)
			x0, x2 := butterfly16(*(*u32x16)(s), m.mul((*u32x16)(unsafe.Add(s, 2*step)).Add(m.sign), w), m.p)
			*(*u32x16)(d), *(*u32x16)(unsafe.Add(d, step)) = butterfly16(x0, x1, m.p)
			*(*u32x16)(unsafe.Add(d, 2*step)), *(*u32x16)(unsafe.Add(d, 3*step)) = butterfly16(x2, x3, m.p)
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
func lastLayers16(blocks [][2]u32x16, block int, twiddles *table) {
	m, low, high := newModulus16(), archsimd.LoadUint32x16Array(&zipLow), archsimd.LoadUint32x16Array(&zipHigh)
	for parts := 1; parts <= 16; parts *= 2 {
		repeat := archsimd.LoadUint32x16Array(&laneNumbers).And(archsimd.BroadcastUint32x16(uint32(parts - 1)))
		from, to := block*parts, (block+len(blocks)-1)*parts+16
		lows, highs := unsafe.Pointer(&twiddles.low[from:to][0]), unsafe.Pointer(&twiddles.high[from:to][0])
		for i := range blocks {
			b, at := &blocks[i], 4*i*parts
			w := twiddle16{(*u32x16)(unsafe.Add(lows, at)).Permute(repeat), (*u32x16)(unsafe.Add(highs, at)).Permute(repeat)}
			x, y := butterfly16(b[0], m.mul(b[1].Add(m.sign), w), m.p)
			b[0], b[1] = x.ConcatPermute(y, low), x.ConcatPermute(y, high)
		}
	}
}
