//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// The even and odd lanes of a pack are read as different types, so that the
// compiler loads them afresh instead of keeping the pack in registers.

func evenHalf(x *pack16, lowWords u32x16) half {
	return half{lowWords.And(x[0]).AsUint64x8(), lowWords.And(x[1]).AsUint64x8(), lowWords.And(x[2]).AsUint64x8(), lowWords.And(x[3]).AsUint64x8()}
}

func oddHalf(p *pack16, k *constants16) half {
	x := (*[4]u64x8)(unsafe.Pointer(p))
	return half{x[0].ShiftRight(k.word), x[1].ShiftRight(k.word), x[2].ShiftRight(k.word), x[3].ShiftRight(k.word)}
}

// shrink returns a number below 2^57 that is congruent to x: 2^32 - 2P < 2^25.
func (k *constants16) shrink(x u64x8) u64x8 { return x.Sub(x.ShiftRight(k.word).Mul(k.twoP)) }

// mulHalf returns limbs 0 and 1 of a·b in one vector, and 2 and 3 in another.
// Terms past X³ are shrunk to make room for X^4 = 3, so no limb reaches 4P².
//
//go:noinline
func mulHalf(k *constants16, a, b half) (c01, c23 u32x16) {
	c4 := a.l1.Mul(b.l3).Add(a.l2.Mul(b.l2)).Add(a.l3.Mul(b.l1))
	c0 := c4.Sub(c4.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l0))
	c5 := a.l2.Mul(b.l3).Add(a.l3.Mul(b.l2))
	c1 := c5.Sub(c5.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l1)).Add(a.l1.Mul(b.l0))
	c3 := a.l0.Mul(b.l3).Add(a.l1.Mul(b.l2)).Add(a.l2.Mul(b.l1)).Add(a.l3.Mul(b.l0))
	c6 := a.l3.Mul(b.l3)
	c2 := c6.Sub(c6.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l2)).Add(a.l1.Mul(b.l1)).Add(a.l2.Mul(b.l0))
	m := modulus16{k.p, k.inverse.AsUint32x16(), k.wideP}
	return m.reduceWide(c0, c1), m.reduceWide(c2, c3)
}

// mulSumHalf is mulHalf for a·b + x·y, in the lanes that pick widens.
//
// 64 bits hold 4.06·P², and a reduction takes up to 4.03·P². So four products, once shrunk, leave room for four more.
// Three times a shrunk number leaves room for three, and a number below P·2^32 leaves room for two.
//
//go:noinline
func mulSumHalf(k *constants16, pick archsimd.Int8x64, pa, pb, px, py *[4]archsimd.Uint8x64) (c01, c23 u32x16) {
	a := half{pa[0].PermuteOrZeroGrouped(pick).AsUint64x8(), pa[1].PermuteOrZeroGrouped(pick).AsUint64x8(), pa[2].PermuteOrZeroGrouped(pick).AsUint64x8(), pa[3].PermuteOrZeroGrouped(pick).AsUint64x8()}
	b := half{pb[0].PermuteOrZeroGrouped(pick).AsUint64x8(), pb[1].PermuteOrZeroGrouped(pick).AsUint64x8(), pb[2].PermuteOrZeroGrouped(pick).AsUint64x8(), pb[3].PermuteOrZeroGrouped(pick).AsUint64x8()}
	x := half{px[0].PermuteOrZeroGrouped(pick).AsUint64x8(), px[1].PermuteOrZeroGrouped(pick).AsUint64x8(), px[2].PermuteOrZeroGrouped(pick).AsUint64x8(), px[3].PermuteOrZeroGrouped(pick).AsUint64x8()}
	y := half{py[0].PermuteOrZeroGrouped(pick).AsUint64x8(), py[1].PermuteOrZeroGrouped(pick).AsUint64x8(), py[2].PermuteOrZeroGrouped(pick).AsUint64x8(), py[3].PermuteOrZeroGrouped(pick).AsUint64x8()}
	c4 := a.l1.Mul(b.l3).Add(a.l2.Mul(b.l2)).Add(a.l3.Mul(b.l1))
	c5 := a.l2.Mul(b.l3).Add(a.l3.Mul(b.l2)).Add(x.l2.Mul(y.l3).Add(x.l3.Mul(y.l2)))
	c6 := a.l3.Mul(b.l3).Add(x.l3.Mul(y.l3))
	c3 := a.l0.Mul(b.l3).Add(a.l1.Mul(b.l2)).Add(a.l2.Mul(b.l1).Add(a.l3.Mul(b.l0)))
	c4 = c4.Sub(c4.ShiftRight(k.word).Mul(k.twoP)).Add(x.l1.Mul(y.l3).Add(x.l2.Mul(y.l2)).Add(x.l3.Mul(y.l1)))
	c1 := c5.Sub(c5.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l1).Add(a.l1.Mul(b.l0)))
	c2 := c6.Sub(c6.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l2).Add(a.l1.Mul(b.l1)).Add(a.l2.Mul(b.l0)))
	c0 := c4.Sub(c4.ShiftRight(k.word).Mul(k.twoP)).Mul(k.three).Add(a.l0.Mul(b.l0).Add(x.l0.Mul(y.l0)))
	c1 = c1.Min(c1.Sub(k.highP)).Add(x.l0.Mul(y.l1).Add(x.l1.Mul(y.l0)))
	c2 = c2.Sub(c2.ShiftRight(k.word).Mul(k.twoP)).Add(x.l0.Mul(y.l2).Add(x.l1.Mul(y.l1)).Add(x.l2.Mul(y.l0)))
	c3 = c3.Sub(c3.ShiftRight(k.word).Mul(k.twoP)).Add(x.l0.Mul(y.l3).Add(x.l1.Mul(y.l2)).Add(x.l2.Mul(y.l1).Add(x.l3.Mul(y.l0))))
	m := modulus16{k.p, k.inverse.AsUint32x16(), k.wideP}
	return m.reduceWide(c0, c1), m.reduceWide(c2, c3)
}

// interleave puts together the results of the even lanes and of the odd.
func interleave(dst *pack16, even01, even23, odd01, odd23 u32x16) {
	dst[0], dst[1] = even01.InterleaveLoGrouped(odd01), even01.InterleaveHiGrouped(odd01)
	dst[2], dst[3] = even23.InterleaveLoGrouped(odd23), even23.InterleaveHiGrouped(odd23)
}

func (avx512) mulPack(dst, a, b *Pack) {
	even01, even23 := mulHalf(k16, evenHalf(a.vectors(), k16.lowWords), evenHalf(b.vectors(), k16.lowWords))
	odd01, odd23 := mulHalf(k16, oddHalf(a.vectors(), k16), oddHalf(b.vectors(), k16))
	interleave(dst.vectors(), even01, even23, odd01, odd23)
	archsimd.ClearAVXUpperBits()
}

func (avx512) mulSumPack(dst, a, b, x, y *Pack) {
	even01, even23 := mulSumHalf(k16, k16.picks[0], a.bytes(), b.bytes(), x.bytes(), y.bytes())
	odd01, odd23 := mulSumHalf(k16, k16.picks[1], a.bytes(), b.bytes(), x.bytes(), y.bytes())
	interleave(dst.vectors(), even01, even23, odd01, odd23)
	archsimd.ClearAVXUpperBits()
}

func (avx512) mul(dst, a, b Vec) {
	for i := range dst {
		avx512{}.mulPack(&dst[i], &a[i], &b[i])
	}
}

func (avx512) mulSum(dst, a, b, x, y Vec) {
	for i := range dst {
		avx512{}.mulSumPack(&dst[i], &a[i], &b[i], &x[i], &y[i])
	}
}

// accumulate8 returns sum + x below P·2^32, given sum below that and x below 2P².
func accumulate8(sum, x, highP u64x8) u64x8 {
	sum = sum.Add(x)
	return sum.Min(sum.Sub(highP))
}

// totals sets sum to the Montgomery reductions of the sums of the lanes of four
// vectors. Each lane is below 2^59.
func totals(sum *Ext, a, b, c, d u64x8) {
	ab := a.InterleaveLoGrouped(b).Add(a.InterleaveHiGrouped(b))
	cd := c.InterleaveLoGrouped(d).Add(c.InterleaveHiGrouped(d))
	ab4, cd4 := ab.GetLo().Add(ab.GetHi()), cd.GetLo().Add(cd.GetHi())
	ab2, cd2 := ab4.GetLo().Add(ab4.GetHi()), cd4.GetLo().Add(cd4.GetHi())
	sum[0], sum[1] = reduce(ab2.GetElem(0)), reduce(ab2.GetElem(1))
	sum[2], sum[3] = reduce(cd2.GetElem(0)), reduce(cd2.GetElem(1))
	archsimd.ClearAVXUpperBits()
}

type sumSpace [unsafe.Sizeof(Sum{}) + 64]byte

func (avx512) dot(a, b Vec) Ext {
	if len(a) == 0 {
		return Ext{}
	}
	var space sumSpace
	s := aligned[Sum](space[:])
	addProducts16((*[7]u64x8)(unsafe.Pointer(s)), a.first(), b.first(), len(a))
	return avx512{}.total(s)
}

// addProducts16 adds n packs' products to the coefficients of X^0 to X^6. It keeps the first and the last below P·2^32,
// and the others shrunk.
func addProducts16(c *[7]u64x8, pa, pb *pack16, n int) {
	for k := k16; ; pa, pb = advance(pa, packSize), advance(pb, packSize) {
		a, b, x, y := evenHalf(pa, k.lowWords), evenHalf(pb, k.lowWords), oddHalf(pa, k), oddHalf(pb, k)
		s := a.l0.Mul(b.l0).Add(x.l0.Mul(y.l0)).Add(c[0])
		c[0] = s.Min(s.Sub(k.highP))
		s = a.l0.Mul(b.l1).Add(a.l1.Mul(b.l0)).Add(x.l0.Mul(y.l1).Add(x.l1.Mul(y.l0))).Add(c[1])
		c[1] = s.Sub(s.ShiftRight(k.word).Mul(k.twoP))
		s = a.l0.Mul(b.l2).Add(a.l1.Mul(b.l1)).Add(a.l2.Mul(b.l0).Add(c[2]))
		s = s.Sub(s.ShiftRight(k.word).Mul(k.twoP)).Add(x.l0.Mul(y.l2).Add(x.l1.Mul(y.l1)).Add(x.l2.Mul(y.l0)))
		c[2] = s.Sub(s.ShiftRight(k.word).Mul(k.twoP))
		s = a.l0.Mul(b.l3).Add(a.l1.Mul(b.l2)).Add(a.l2.Mul(b.l1).Add(a.l3.Mul(b.l0))).Add(c[3])
		s = s.Sub(s.ShiftRight(k.word).Mul(k.twoP)).Add(x.l0.Mul(y.l3).Add(x.l1.Mul(y.l2)).Add(x.l2.Mul(y.l1).Add(x.l3.Mul(y.l0))))
		c[3] = s.Sub(s.ShiftRight(k.word).Mul(k.twoP))
		s = a.l1.Mul(b.l3).Add(a.l2.Mul(b.l2)).Add(a.l3.Mul(b.l1).Add(c[4]))
		s = s.Sub(s.ShiftRight(k.word).Mul(k.twoP)).Add(x.l1.Mul(y.l3).Add(x.l2.Mul(y.l2)).Add(x.l3.Mul(y.l1)))
		c[4] = s.Sub(s.ShiftRight(k.word).Mul(k.twoP))
		s = a.l2.Mul(b.l3).Add(a.l3.Mul(b.l2)).Add(x.l2.Mul(y.l3).Add(x.l3.Mul(y.l2))).Add(c[5])
		c[5] = s.Sub(s.ShiftRight(k.word).Mul(k.twoP))
		s = a.l3.Mul(b.l3).Add(x.l3.Mul(y.l3)).Add(c[6])
		c[6] = s.Min(s.Sub(k.highP))
		if n--; n == 0 {
			return
		}
	}
}

func (avx512) dotBase(a Vec, b []Elem) (sum Ext) {
	var c0, c1, c2, c3 u64x8
	k, ys := k16, view[u32x16](b)
	for i, xs := 0, view[pack16](a); len(xs) > 0; i, xs = i+1, xs[1:] {
		even, odd := evenHalf(&xs[0], k.lowWords), oddHalf(&xs[0], k)
		u, v := ys[i].And(k.lowWords).AsUint64x8(), ys[i].AsUint64x8().ShiftRight(k.word)
		c0 = accumulate8(c0, even.l0.Mul(u).Add(odd.l0.Mul(v)), k.highP)
		c1 = accumulate8(c1, even.l1.Mul(u).Add(odd.l1.Mul(v)), k.highP)
		c2 = accumulate8(c2, even.l2.Mul(u).Add(odd.l2.Mul(v)), k.highP)
		c3 = accumulate8(c3, even.l3.Mul(u).Add(odd.l3.Mul(v)), k.highP)
	}
	totals(&sum, k.shrink(c0), k.shrink(c1), k.shrink(c2), k.shrink(c3))
	return sum
}
