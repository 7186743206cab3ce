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

// mulPack sets dst = a·b, plus addend unless that is nil. The even lanes wait for
// the odd ones in scratch.
func mulPack(dst, a, b, addend *pack16, scratch *[2]u32x16) {
	scratch[0], scratch[1] = mulHalf(k16, evenHalf(a, k16.lowWords), evenHalf(b, k16.lowWords))
	odd01, odd23 := mulHalf(k16, oddHalf(a, k16), oddHalf(b, k16))
	k, even01, even23 := k16, scratch[0], scratch[1]
	c0, c1 := even01.InterleaveLoGrouped(odd01), even01.InterleaveHiGrouped(odd01)
	c2, c3 := even23.InterleaveLoGrouped(odd23), even23.InterleaveHiGrouped(odd23)
	if addend != nil {
		c0, c1, c2, c3 = add16(c0, addend[0], k.p), add16(c1, addend[1], k.p), add16(c2, addend[2], k.p), add16(c3, addend[3], k.p)
	}
	dst[0], dst[1], dst[2], dst[3] = c0, c1, c2, c3
}

func (avx512) mul(dst, a, b Vec) {
	var space [3 * 64]byte
	scratch, d, x, y := aligned[[2]u32x16](space[:]), view[pack16](dst), view[pack16](a), view[pack16](b)
	for i := range d {
		mulPack(&d[i], &x[i], &y[i], nil, scratch)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) mulSum(dst, a, b, c, d Vec) {
	var space [7 * 64]byte
	s := aligned[struct {
		first   pack16
		scratch [2]u32x16
	}](space[:])
	out, as, bs, cs, ds := view[pack16](dst), view[pack16](a), view[pack16](b), view[pack16](c), view[pack16](d)
	for i := range out {
		mulPack(&s.first, &as[i], &bs[i], nil, &s.scratch)
		mulPack(&out[i], &cs[i], &ds[i], &s.first, &s.scratch)
	}
	archsimd.ClearAVXUpperBits()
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

func (avx512) dot(a, b Vec) (sum Ext) {
	var c0, c1, c2, c3, c4, c5, c6 u64x8 // the coefficients of X^0 to X^6
	k := k16
	for i := range 2 * len(a) {
		// Half a pack at a time, or the registers would run out.
		c0, c1, c2, c3, c4, c5, c6 = dotHalf(a.half(i), b.half(i), c0, c1, c2, c3, c4, c5, c6)
	}
	totals(&sum, k.shrink(c0).Add(k.shrink(c4).Mul(k.three)), k.shrink(c1).Add(k.shrink(c5).Mul(k.three)),
		k.shrink(c2).Add(k.shrink(c6).Mul(k.three)), k.shrink(c3))
	return sum
}

// dotHalf accumulates the product of x and y, keeping each sum below P·2^32.
func dotHalf(x, y *halfPack, c0, c1, c2, c3, c4, c5, c6 u64x8) (_, _, _, _, _, _, _ u64x8) {
	k := k16
	y0, y1, y2, y3 := y[0].ExtendToUint64(), y[2].ExtendToUint64(), y[4].ExtendToUint64(), y[6].ExtendToUint64()
	u, v := x[0].ExtendToUint64(), x[2].ExtendToUint64()
	c0, c1, c2, c3 = c0.Add(u.Mul(y0)), c1.Add(u.Mul(y1)), c2.Add(u.Mul(y2)), c3.Add(u.Mul(y3))
	c1, c2, c3, c4 = c1.Add(v.Mul(y0)), c2.Add(v.Mul(y1)), c3.Add(v.Mul(y2)), c4.Add(v.Mul(y3))
	p := k.highP
	c0, c1, c2, c3, c4 = c0.Min(c0.Sub(p)), c1.Min(c1.Sub(p)), c2.Min(c2.Sub(p)), c3.Min(c3.Sub(p)), c4.Min(c4.Sub(p))
	u = x[4].ExtendToUint64()
	c2, c3, c4, c5 = c2.Add(u.Mul(y0)), c3.Add(u.Mul(y1)), c4.Add(u.Mul(y2)), c5.Add(u.Mul(y3))
	u = x[6].ExtendToUint64()
	c3, c4, c5, c6 = c3.Add(u.Mul(y0)), c4.Add(u.Mul(y1)), c5.Add(u.Mul(y2)), c6.Add(u.Mul(y3))
	return c0, c1, c2.Min(c2.Sub(p)), c3.Min(c3.Sub(p)), c4.Min(c4.Sub(p)), c5.Min(c5.Sub(p)), c6.Min(c6.Sub(p))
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
