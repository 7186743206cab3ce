//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// half is eight Ext values, with their limbs widened for multiplication.
type half struct{ l0, l1, l2, l3 u64x8 }

func lowHalf(p *Pack) half {
	return half{low8(load16(&p[0])), low8(load16(&p[1])), low8(load16(&p[2])), low8(load16(&p[3]))}
}

func highHalf(p *Pack) half {
	return half{high8(load16(&p[0])), high8(load16(&p[1])), high8(load16(&p[2])), high8(load16(&p[3]))}
}

// shrink8 returns a number below 2^58 that is congruent to x, using
// 2^32 = 2P + (2^25 - 2).
func shrink8(x u64x8) u64x8 {
	return x.Sub(x.ShiftAllRight(32).Mul(archsimd.LoadUint64x8(&constants.twoP)))
}

// wrap8 multiplies by X^4 = 3. The result is below 2^59.
func wrap8(x u64x8) u64x8 { return shrink8(x).Mul(archsimd.LoadUint64x8(&constants.three)) }

// The limbs of a·b, each below 4P² and not yet reduced.

func (a half) times0(b half) u64x8 {
	return wrap8(a.l1.Mul(b.l3).Add(a.l2.Mul(b.l2)).Add(a.l3.Mul(b.l1))).Add(a.l0.Mul(b.l0))
}

func (a half) times1(b half) u64x8 {
	return wrap8(a.l2.Mul(b.l3).Add(a.l3.Mul(b.l2))).Add(a.l0.Mul(b.l1).Add(a.l1.Mul(b.l0)))
}

func (a half) times2(b half) u64x8 {
	return wrap8(a.l3.Mul(b.l3)).Add(a.l0.Mul(b.l2).Add(a.l1.Mul(b.l1)).Add(a.l2.Mul(b.l0)))
}

func (a half) times3(b half) u64x8 {
	return a.l0.Mul(b.l3).Add(a.l1.Mul(b.l2)).Add(a.l2.Mul(b.l1).Add(a.l3.Mul(b.l0)))
}

// product16 returns the limbs of a·b. Each half is reduced two limbs to a
// vector, so that the first waits for the second in two registers.
func product16(a, b *Pack) (_, _, _, _ u32x16) {
	x, y := lowHalf(a), lowHalf(b)
	c0, c1, c2, c3 := x.times0(y), x.times1(y), x.times2(y), x.times3(y)
	m := newModulus16()
	low01 := m.reduceWide(uppers16(c0, c1), m.multiples(c0, c1)).AsUint64x8()
	low23 := m.reduceWide(uppers16(c2, c3), m.multiples(c2, c3)).AsUint64x8()

	x, y = highHalf(a), highHalf(b)
	c0, c1, c2, c3 = x.times0(y), x.times1(y), x.times2(y), x.times3(y)
	high01 := m.reduceWide(uppers16(c0, c1), m.multiples(c0, c1)).AsUint64x8()
	high23 := m.reduceWide(uppers16(c2, c3), m.multiples(c2, c3)).AsUint64x8()

	return low01.InterleaveLoGrouped(high01).AsUint32x16(), low01.InterleaveHiGrouped(high01).AsUint32x16(),
		low23.InterleaveLoGrouped(high23).AsUint32x16(), low23.InterleaveHiGrouped(high23).AsUint32x16()
}

func (avx512) mul(dst, a, b Vec) {
	for i := range dst {
		c0, c1, c2, c3 := product16(&a[i], &b[i])
		d := &dst[i]
		store16(&d[0], c0)
		store16(&d[1], c1)
		store16(&d[2], c2)
		store16(&d[3], c3)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) mulSum(dst, a, b, c, d Vec) {
	for i := range dst {
		x0, x1, x2, x3 := product16(&a[i], &b[i])
		y0, y1, y2, y3 := product16(&c[i], &d[i])
		out, p := &dst[i], archsimd.LoadUint32x16(&constants.p)
		store16(&out[0], add16(x0, y0, p))
		store16(&out[1], add16(x1, y1, p))
		store16(&out[2], add16(x2, y2, p))
		store16(&out[3], add16(x3, y3, p))
	}
	archsimd.ClearAVXUpperBits()
}

// accumulate8 returns sum + x below P·2^32, given sum below that and x below 2P².
func accumulate8(sum, x, highP u64x8) u64x8 {
	sum = sum.Add(x)
	return sum.Min(sum.Sub(highP))
}

// total8 returns the Montgomery reduction of the sum of the lanes, each below 2^60.
func total8(x u64x8) Elem {
	four := x.GetLo().Add(x.GetHi())
	two := four.GetLo().Add(four.GetHi())
	return reduceWide(two.GetElem(0) + two.GetElem(1))
}

func (avx512) dot(a, b Vec) (sum Ext) {
	// The coefficients of X^0 to X^6.
	var c0, c1, c2, c3, c4, c5, c6 u64x8
	p := archsimd.LoadUint64x8(&constants.highP)
	widen := func(limb *[Lanes]Elem, lane int) u64x8 { return loadWide(limb, lane) }
	for i := range 2 * len(a) {
		x, y, lane := &a[i>>1], &b[i>>1], i&1*8
		y0, y1, y2, y3 := widen(&y[0], lane), widen(&y[1], lane), widen(&y[2], lane), widen(&y[3], lane)
		u, v := widen(&x[0], lane), widen(&x[1], lane)
		c0 = accumulate8(c0, u.Mul(y0), p)
		c1 = accumulate8(c1, u.Mul(y1).Add(v.Mul(y0)), p)
		c2 = accumulate8(c2, u.Mul(y2).Add(v.Mul(y1)), p)
		c3 = accumulate8(c3, u.Mul(y3).Add(v.Mul(y2)), p)
		c4 = accumulate8(c4, v.Mul(y3), p)
		u, v = widen(&x[2], lane), widen(&x[3], lane)
		c2 = accumulate8(c2, u.Mul(y0), p)
		c3 = accumulate8(c3, u.Mul(y1).Add(v.Mul(y0)), p)
		c4 = accumulate8(c4, u.Mul(y2).Add(v.Mul(y1)), p)
		c5 = accumulate8(c5, u.Mul(y3).Add(v.Mul(y2)), p)
		c6 = accumulate8(c6, v.Mul(y3), p)
	}
	s0, s1 := total8(shrink8(c0).Add(wrap8(c4))), total8(shrink8(c1).Add(wrap8(c5)))
	s2, s3 := total8(shrink8(c2).Add(wrap8(c6))), total8(shrink8(c3))
	archsimd.ClearAVXUpperBits()
	return Ext{s0, s1, s2, s3}
}

func (avx512) dotBase(a Vec, b []Elem) Ext {
	var c0, c1, c2, c3 u64x8
	p, ys := archsimd.LoadUint64x8(&constants.highP), blocks(b)[:len(a)]
	for i := range a {
		y := load16(&ys[i])
		low, high := low8(y), high8(y)
		x0, x1, x2, x3 := load16(&a[i][0]), load16(&a[i][1]), load16(&a[i][2]), load16(&a[i][3])
		c0 = accumulate8(c0, low8(x0).Mul(low).Add(high8(x0).Mul(high)), p)
		c1 = accumulate8(c1, low8(x1).Mul(low).Add(high8(x1).Mul(high)), p)
		c2 = accumulate8(c2, low8(x2).Mul(low).Add(high8(x2).Mul(high)), p)
		c3 = accumulate8(c3, low8(x3).Mul(low).Add(high8(x3).Mul(high)), p)
	}
	s0, s1, s2, s3 := total8(shrink8(c0)), total8(shrink8(c1)), total8(shrink8(c2)), total8(shrink8(c3))
	archsimd.ClearAVXUpperBits()
	return Ext{s0, s1, s2, s3}
}

func loadWide(limb *[Lanes]Elem, lane int) u64x8 {
	return archsimd.LoadUint32x8((*[8]uint32)(unsafe.Pointer(&limb[lane]))).ExtendToUint64()
}
