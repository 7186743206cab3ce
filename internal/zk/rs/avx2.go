//go:build goexperiment.simd && amd64

package rs

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type u32x8 = archsimd.Uint32x8

// butterflies8 holds in registers what a butterfly needs.
type butterflies8 struct{ p, inverse u32x8 }

func newButterflies8() butterflies8 {
	return butterflies8{archsimd.BroadcastUint32x8(field.P), archsimd.BroadcastUint32x8(pInverse)}
}

// product returns, in its odd lanes, the even lanes' Montgomery products in (-P, P).
func (b butterflies8) product(x, w u32x8) u32x8 {
	x = x.MulEvenWiden(w).AsUint32x8()
	return x.Sub(x.MulEvenWiden(b.inverse).AsUint32x8().MulEvenWiden(b.p).AsUint32x8())
}

// finish returns x ± y, given the products for y's first and last two lanes of four.
func (b butterflies8) finish(x, low, high u32x8) (sum, difference u32x8) {
	y := low.SelectFromPairGrouped(1, 3, 5, 7, high)
	y = y.Min(y.Add(b.p))
	x, y = x.Add(y), x.Sub(y)
	return x.Min(x.Sub(b.p)), y.Min(y.Add(b.p))
}

// evaluate8 is evaluate16 for AVX2, a layer at a time.
func evaluate8(dst, src []u32x8, block int, twiddles []field.Elem) {
	if len(dst) > cachedVectors {
		half := len(dst) / 2
		oneLayer8(dst, src, len(dst), twiddles[block:])
		evaluate8(dst[:half], dst[:half], 2*block, twiddles)
		evaluate8(dst[half:], dst[half:], 2*block+1, twiddles)
		return
	}
	for n := len(dst); n > 2; n, block, src = n/2, 2*block, dst {
		oneLayer8(dst, src, n, twiddles[block:])
	}
	lastLayers8(view[[2]u32x8](dst), block, twiddles)
}

// oneLayer8 works on consecutive blocks of n vectors, with a twiddle for each.
func oneLayer8(dst, src []u32x8, n int, twiddles []field.Elem) {
	b, half := newButterflies8(), n/2
	for block := range len(dst) / n {
		w := archsimd.BroadcastUint32x8(uint32(twiddles[block]))
		for i := block * n; i < block*n+half; i++ {
			y := src[half+i]
			dst[i], dst[half+i] = b.finish(src[i], b.product(y.InterleaveLoGrouped(y), w), b.product(y.InterleaveHiGrouped(y), w))
		}
	}
}

// lastLayers8 is lastLayers16 on blocks of 16 elements.
func lastLayers8(blocks [][2]u32x8, block int, twiddles []field.Elem) {
	b, lanes := newButterflies8(), archsimd.LoadUint32x8Slice(laneNumbers[:])
	for parts := 1; parts <= 8; parts *= 2 {
		repeat := lanes.And(archsimd.BroadcastUint32x8(uint32(parts - 1)))
		repeatLow, repeatHigh := repeat.InterleaveLoGrouped(repeat), repeat.InterleaveHiGrouped(repeat)
		ws := twiddles[block*parts : (block+len(blocks)-1)*parts+8]
		for i := range blocks {
			x, y, w := blocks[i][0], blocks[i][1], *(*u32x8)(unsafe.Pointer(&ws[i*parts]))
			x, y = b.finish(x, b.product(y.InterleaveLoGrouped(y), w.Permute(repeatLow)), b.product(y.InterleaveHiGrouped(y), w.Permute(repeatHigh)))
			x, y = x.InterleaveLoGrouped(y), x.InterleaveHiGrouped(y)
			blocks[i][0], blocks[i][1] = x.Select128FromPair(0, 2, y), x.Select128FromPair(1, 3, y)
		}
	}
}
