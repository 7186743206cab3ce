//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// A cut is eight Exts, as a multiple of 2^16 and a rest within 2^15. Its products with 128 words add up exactly.
type cut struct{ high, low [4]f64x8 }

const exactProducts = 128

func loadFour(x *[4]f64x8) four { return four{x[0], x[1], x[2], x[3]} }

func (s four) store(x *[4]f64x8) { x[0], x[1], x[2], x[3] = s.a, s.b, s.c, s.d }

// add adds four products to some sums.
//
//go:noinline
func (sums *cut) add(x0, x1, x2, x3 f64x8, by *[4]cut) {
	h, l := loadFour(&sums.high).plus(&by[0].high, x0), loadFour(&sums.low).plus(&by[0].low, x0)
	h, l = h.plus(&by[1].high, x1), l.plus(&by[1].low, x1)
	h, l = h.plus(&by[2].high, x2), l.plus(&by[2].low, x2)
	h.plus(&by[3].high, x3).store(&sums.high)
	l.plus(&by[3].low, x3).store(&sums.low)
}

// reduce leaves the sums in their low parts, within 0.51·P of zero. The high part less the quotient's multiple of P is about
// as small as the low one, and so is exact.
func (sums *cut) reduce() {
	k := kf
	for i := range sums.low {
		h, l := sums.high[i], sums.low[i]
		sums.high[i], sums.low[i] = f64x8{}, h.Add(l).Mul(k.inverse).RoundScaled(0).MulAdd(k.minusP, h).Add(l)
	}
}

// word takes the factor of 2^32 off a reduced sum of products, and leaves it, signed, in a double's low word.
func (k *floatConstants) word(x f64x8) u32x16 {
	x = x.Mul(k.fromMontgomery)
	return x.RoundScaledResidue(0).MulAdd(k.minusP, x).Add(k.magic).AsUint32x16()
}

// dotLines takes four weights at a time through all the lines, since a broadcast costs as much as a product.
func (floats) dotLines(dst Vec, rows []Row, indices []int32, weights []Wide) {
	type state struct {
		by   [4]cut
		sums [Lanes][2]cut
	}
	var space [unsafe.Sizeof(state{}) + 64]byte
	s, k, n, table := aligned[state](space[:]), kf, len(weights), view[[2]i32x8](rows)
	for i := 0; i < n; i += 4 {
		for j := range s.by {
			for limb := range s.by[j].low {
				w := archsimd.BroadcastUint64x8(weights[i+j][limb]).ConvertToFloat64()
				high := w.Add(k.cutter).Sub(k.cutter)
				s.by[j].high[limb], s.by[j].low[limb] = high, w.Sub(high)
			}
		}
		for line := range dst {
			at, sums := (*[4]int32)(indices[line*n+i:]), &s.sums[line]
			a, b, c, d := rowAt(table, at[0]), rowAt(table, at[1]), rowAt(table, at[2]), rowAt(table, at[3])
			sums[0].add(a[0].ConvertToFloat64(), b[0].ConvertToFloat64(), c[0].ConvertToFloat64(), d[0].ConvertToFloat64(), &s.by)
			sums[1].add(a[1].ConvertToFloat64(), b[1].ConvertToFloat64(), c[1].ConvertToFloat64(), d[1].ConvertToFloat64(), &s.by)
			if (i+4)%exactProducts == 0 || i+4 == n {
				sums[0].reduce()
				sums[1].reduce()
			}
		}
	}
	for line := range dst {
		for limb, sums := 0, &s.sums[line]; limb < len(dst[line]); limb++ {
			x := k.word(sums[0].low[limb]).ConcatPermute(k.word(sums[1].low[limb]), k16.evens)
			view[pack16](dst)[line][limb] = x.Min(x.Add(k16.p))
		}
	}
	archsimd.ClearAVXUpperBits()
}
