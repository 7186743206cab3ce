//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx512 holds the kernels for 512-bit vectors. Products are those of Ext.Mul, made for
// half of the lanes at a time, since each takes 64 bits.
type avx512 struct{}

type (
	u32x16 = archsimd.Uint32x16
	u64x8  = archsimd.Uint64x8
	// part16 is a Pack.
	part16 [6]u32x16
)

var k16 = (*struct{ p, inverse, highP, evens, odds u32x16 })(unsafe.Pointer(lanes))

func (v Vec) part16(i int) *part16 { return (*part16)(unsafe.Pointer(&v[i])) }

// splat16 repeats a, widened.
func splat16(a Elem) u32x16 { return archsimd.BroadcastUint64x8(uint64(a)).AsUint32x16() }

type modulus16 struct {
	p, inverse u32x16
	wideP      u64x8
}

func newModulus16() modulus16 {
	return modulus16{k16.p, k16.inverse, k16.highP.AsUint64x8().ShiftAllRight(32)}
}

func (m modulus16) reduceWide(a, b u32x16) u32x16 {
	x := a.SelectFromPairGrouped(1, 3, 5, 7, b)
	x = x.Min(x.Sub(m.p)).Sub(a.Mul(m.inverse).AsUint64x8().Mul(m.wideP).AsUint32x16().
		SelectFromPairGrouped(1, 3, 5, 7, b.Mul(m.inverse).AsUint64x8().Mul(m.wideP).AsUint32x16()))
	return x.Min(x.Add(m.p))
}

func add16(a, b, p u32x16) u32x16 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub16(a, b, p u32x16) u32x16 { a = a.Sub(b); return a.Min(a.Add(p)) }

// forms16 is a factor's f, g and h, for each of 1, X and X², widened.
type forms16 [3][3]u32x16

// work16 is room for a factor and an unreduced product, each in two halves.
type work16 struct {
	factor [2]forms16
	wide   [2][6]u32x16
	sums   [6]u32x16
}

// fix makes c the factor of every lane, in the first half.
func (w *work16) fix(c *Ext) {
	for j := range 3 {
		w.factor[0][0][j], w.factor[0][1][j], w.factor[0][2][j] = splat16(c[j]), splat16(P-c[3+j]), splat16(c[3+j].Sub(c[j]))
	}
}

// load makes b the factor.
func (w *work16) load(b *part16) {
	var zero u32x16
	p := k16.p
	f0, g0 := b[0], b[3]
	g0, h0 := p.Sub(g0), sub16(g0, f0, p)
	w.factor[0][0][0], w.factor[1][0][0] = f0.InterleaveLoGrouped(zero), f0.InterleaveHiGrouped(zero)
	w.factor[0][1][0], w.factor[1][1][0] = g0.InterleaveLoGrouped(zero), g0.InterleaveHiGrouped(zero)
	w.factor[0][2][0], w.factor[1][2][0] = h0.InterleaveLoGrouped(zero), h0.InterleaveHiGrouped(zero)
	f1, g1 := b[1], b[4]
	g1, h1 := p.Sub(g1), sub16(g1, f1, p)
	w.factor[0][0][1], w.factor[1][0][1] = f1.InterleaveLoGrouped(zero), f1.InterleaveHiGrouped(zero)
	w.factor[0][1][1], w.factor[1][1][1] = g1.InterleaveLoGrouped(zero), g1.InterleaveHiGrouped(zero)
	w.factor[0][2][1], w.factor[1][2][1] = h1.InterleaveLoGrouped(zero), h1.InterleaveHiGrouped(zero)
	f2, g2 := b[2], b[5]
	g2, h2 := p.Sub(g2), sub16(g2, f2, p)
	w.factor[0][0][2], w.factor[1][0][2] = f2.InterleaveLoGrouped(zero), f2.InterleaveHiGrouped(zero)
	w.factor[0][1][2], w.factor[1][1][2] = g2.InterleaveLoGrouped(zero), g2.InterleaveHiGrouped(zero)
	w.factor[0][2][2], w.factor[1][2][2] = h2.InterleaveLoGrouped(zero), h2.InterleaveHiGrouped(zero)
}

// product16 sets c to x times a factor, with limbs below 2P·2^32. It takes the factor
// three times so that the compiler, seeing each entry used once, makes it a memory operand.
//
//go:noinline
func product16(c *[6]u32x16, k0, k1, k2 *forms16, x0, x1, x2, x3, x4, x5 u32x16) {
	p, highP := k16.p, k16.highP
	m0 := x0.AsUint64x8().Mul(k0[0][0].AsUint64x8()).Add(x1.AsUint64x8().Mul(k0[1][2].AsUint64x8())).Add(x2.AsUint64x8().Mul(k0[1][1].AsUint64x8())).AsUint32x16()
	m0 = m0.Min(m0.Sub(highP))
	m1 := x0.AsUint64x8().Mul(k1[0][1].AsUint64x8()).Add(x1.AsUint64x8().Mul(k1[0][0].AsUint64x8())).Add(x2.AsUint64x8().Mul(k1[1][2].AsUint64x8())).AsUint32x16()
	m1 = m1.Min(m1.Sub(highP))
	m2 := x0.AsUint64x8().Mul(k2[0][2].AsUint64x8()).Add(x1.AsUint64x8().Mul(k2[0][1].AsUint64x8())).Add(x2.AsUint64x8().Mul(k2[0][0].AsUint64x8())).AsUint32x16()
	m2 = m2.Min(m2.Sub(highP))
	x0, x1, x2 = x0.Sub(x3), x1.Sub(x4), x2.Sub(x5)
	x0, x1, x2 = x0.Min(x0.Add(p)), x1.Min(x1.Add(p)), x2.Min(x2.Add(p))
	n0 := x3.AsUint64x8().Mul(k0[1][0].AsUint64x8()).Add(x4.AsUint64x8().Mul(k0[2][2].AsUint64x8())).Add(x5.AsUint64x8().Mul(k0[2][1].AsUint64x8())).AsUint32x16()
	c[0] = n0.Min(n0.Sub(highP)).AsUint64x8().Add(m0.AsUint64x8()).AsUint32x16()
	n1 := x3.AsUint64x8().Mul(k1[1][1].AsUint64x8()).Add(x4.AsUint64x8().Mul(k1[1][0].AsUint64x8())).Add(x5.AsUint64x8().Mul(k1[2][2].AsUint64x8())).AsUint32x16()
	c[1] = n1.Min(n1.Sub(highP)).AsUint64x8().Add(m1.AsUint64x8()).AsUint32x16()
	n2 := x3.AsUint64x8().Mul(k2[1][2].AsUint64x8()).Add(x4.AsUint64x8().Mul(k2[1][1].AsUint64x8())).Add(x5.AsUint64x8().Mul(k2[1][0].AsUint64x8())).AsUint32x16()
	c[2] = n2.Min(n2.Sub(highP)).AsUint64x8().Add(m2.AsUint64x8()).AsUint32x16()
	n3 := x0.AsUint64x8().Mul(k0[2][0].AsUint64x8()).Add(x1.AsUint64x8().Mul(k0[0][2].AsUint64x8())).Add(x2.AsUint64x8().Mul(k0[0][1].AsUint64x8())).AsUint32x16()
	c[3] = n3.Min(n3.Sub(highP)).AsUint64x8().Add(m0.AsUint64x8()).AsUint32x16()
	n4 := x0.AsUint64x8().Mul(k1[2][1].AsUint64x8()).Add(x1.AsUint64x8().Mul(k1[2][0].AsUint64x8())).Add(x2.AsUint64x8().Mul(k1[0][2].AsUint64x8())).AsUint32x16()
	c[4] = n4.Min(n4.Sub(highP)).AsUint64x8().Add(m1.AsUint64x8()).AsUint32x16()
	n5 := x0.AsUint64x8().Mul(k2[2][2].AsUint64x8()).Add(x1.AsUint64x8().Mul(k2[2][1].AsUint64x8())).Add(x2.AsUint64x8().Mul(k2[2][0].AsUint64x8())).AsUint32x16()
	c[5] = n5.Min(n5.Sub(highP)).AsUint64x8().Add(m2.AsUint64x8()).AsUint32x16()
}

// times multiplies x by the factor, whose second half is k, and leaves the product wide.
func (w *work16) times(k *forms16, x *part16) {
	var zero u32x16
	product16(&w.wide[0], &w.factor[0], &w.factor[0], &w.factor[0], x[0].InterleaveLoGrouped(zero), x[1].InterleaveLoGrouped(zero), x[2].InterleaveLoGrouped(zero), x[3].InterleaveLoGrouped(zero), x[4].InterleaveLoGrouped(zero), x[5].InterleaveLoGrouped(zero))
	product16(&w.wide[1], k, k, k, x[0].InterleaveHiGrouped(zero), x[1].InterleaveHiGrouped(zero), x[2].InterleaveHiGrouped(zero), x[3].InterleaveHiGrouped(zero), x[4].InterleaveHiGrouped(zero), x[5].InterleaveHiGrouped(zero))
}

// reduce sets dst to the product.
func (w *work16) reduce(dst *part16) {
	m := newModulus16()
	dst[0] = m.reduceWide(w.wide[0][0], w.wide[1][0])
	dst[1] = m.reduceWide(w.wide[0][1], w.wide[1][1])
	dst[2] = m.reduceWide(w.wide[0][2], w.wide[1][2])
	dst[3] = m.reduceWide(w.wide[0][3], w.wide[1][3])
	dst[4] = m.reduceWide(w.wide[0][4], w.wide[1][4])
	dst[5] = m.reduceWide(w.wide[0][5], w.wide[1][5])
}

// reduceAdd sets dst to a plus the product.
func (w *work16) reduceAdd(dst, a *part16) {
	m := newModulus16()
	dst[0] = add16(m.reduceWide(w.wide[0][0], w.wide[1][0]), a[0], m.p)
	dst[1] = add16(m.reduceWide(w.wide[0][1], w.wide[1][1]), a[1], m.p)
	dst[2] = add16(m.reduceWide(w.wide[0][2], w.wide[1][2]), a[2], m.p)
	dst[3] = add16(m.reduceWide(w.wide[0][3], w.wide[1][3]), a[3], m.p)
	dst[4] = add16(m.reduceWide(w.wide[0][4], w.wide[1][4]), a[4], m.p)
	dst[5] = add16(m.reduceWide(w.wide[0][5], w.wide[1][5]), a[5], m.p)
}

// trim16 is trim.
func trim16(x, highP u32x16) u32x16 { return x.Min(x.Sub(highP)) }

// accumulate adds both halves of the product to the sums.
func (w *work16) accumulate() {
	p := k16.highP
	w.sums[0] = trim16(w.sums[0].AsUint64x8().Add(trim16(trim16(w.wide[0][0], p).AsUint64x8().Add(trim16(w.wide[1][0], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
	w.sums[1] = trim16(w.sums[1].AsUint64x8().Add(trim16(trim16(w.wide[0][1], p).AsUint64x8().Add(trim16(w.wide[1][1], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
	w.sums[2] = trim16(w.sums[2].AsUint64x8().Add(trim16(trim16(w.wide[0][2], p).AsUint64x8().Add(trim16(w.wide[1][2], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
	w.sums[3] = trim16(w.sums[3].AsUint64x8().Add(trim16(trim16(w.wide[0][3], p).AsUint64x8().Add(trim16(w.wide[1][3], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
	w.sums[4] = trim16(w.sums[4].AsUint64x8().Add(trim16(trim16(w.wide[0][4], p).AsUint64x8().Add(trim16(w.wide[1][4], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
	w.sums[5] = trim16(w.sums[5].AsUint64x8().Add(trim16(trim16(w.wide[0][5], p).AsUint64x8().Add(trim16(w.wide[1][5], p).AsUint64x8()).AsUint32x16(), p).AsUint64x8()).AsUint32x16(), p)
}

func (w *work16) totals() (sum Ext) {
	archsimd.ClearAVXUpperBits()
	for i := range sum {
		sum[i] = total((*[8]uint64)(unsafe.Pointer(&w.sums[i]))[:])
	}
	return sum
}

func (avx512) mul(dst, a, b Vec) {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	for i := range len(dst) {
		w.load(b.part16(i))
		w.times(&w.factor[1], a.part16(i))
		w.reduce(dst.part16(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) mulSum(dst, a, b, c, d Vec) {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	for i := range len(dst) {
		w.load(b.part16(i))
		w.times(&w.factor[1], a.part16(i))
		w.keep()
		w.load(d.part16(i))
		w.times(&w.factor[1], c.part16(i))
		w.reduceKept(dst.part16(i))
	}
	archsimd.ClearAVXUpperBits()
}

// keep reduces the product into the sums.
func (w *work16) keep() {
	m := newModulus16()
	w.sums[0] = m.reduceWide(w.wide[0][0], w.wide[1][0])
	w.sums[1] = m.reduceWide(w.wide[0][1], w.wide[1][1])
	w.sums[2] = m.reduceWide(w.wide[0][2], w.wide[1][2])
	w.sums[3] = m.reduceWide(w.wide[0][3], w.wide[1][3])
	w.sums[4] = m.reduceWide(w.wide[0][4], w.wide[1][4])
	w.sums[5] = m.reduceWide(w.wide[0][5], w.wide[1][5])
}

// reduceKept sets dst to the product plus the one kept.
func (w *work16) reduceKept(dst *part16) {
	m := newModulus16()
	dst[0] = add16(m.reduceWide(w.wide[0][0], w.wide[1][0]), w.sums[0], m.p)
	dst[1] = add16(m.reduceWide(w.wide[0][1], w.wide[1][1]), w.sums[1], m.p)
	dst[2] = add16(m.reduceWide(w.wide[0][2], w.wide[1][2]), w.sums[2], m.p)
	dst[3] = add16(m.reduceWide(w.wide[0][3], w.wide[1][3]), w.sums[3], m.p)
	dst[4] = add16(m.reduceWide(w.wide[0][4], w.wide[1][4]), w.sums[4], m.p)
	dst[5] = add16(m.reduceWide(w.wide[0][5], w.wide[1][5]), w.sums[5], m.p)
}

func (avx512) scale(dst, a Vec, c *Ext) {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	w.fix(c)
	for i := range len(dst) {
		w.times(&w.factor[0], a.part16(i))
		w.reduce(dst.part16(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) addScaled(dst, a, b Vec, c *Ext) {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	w.fix(c)
	for i := range len(dst) {
		w.times(&w.factor[0], b.part16(i))
		w.reduceAdd(dst.part16(i), a.part16(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) dot(a, b Vec) Ext {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	for i := range len(a) {
		w.load(b.part16(i))
		w.times(&w.factor[1], a.part16(i))
		w.accumulate()
	}
	return w.totals()
}

func (avx512) dotBase(a Vec, b []Elem) Ext {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	var zero u32x16
	var x0, x1, x2, x3, x4, x5 u32x16
	p, ys := k16.highP, view[u32x16](b)
	for i := range ys {
		x, low, high := a.part16(i), ys[i].InterleaveLoGrouped(zero), ys[i].InterleaveHiGrouped(zero)
		x0 = trim16(x0.AsUint64x8().Add(x[0].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[0].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
		x1 = trim16(x1.AsUint64x8().Add(x[1].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[1].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
		x2 = trim16(x2.AsUint64x8().Add(x[2].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[2].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
		x3 = trim16(x3.AsUint64x8().Add(x[3].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[3].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
		x4 = trim16(x4.AsUint64x8().Add(x[4].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[4].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
		x5 = trim16(x5.AsUint64x8().Add(x[5].InterleaveLoGrouped(zero).AsUint64x8().Mul(low.AsUint64x8())).Add(x[5].InterleaveHiGrouped(zero).AsUint64x8().Mul(high.AsUint64x8())).AsUint32x16(), p)
	}
	w.sums[0], w.sums[1], w.sums[2], w.sums[3], w.sums[4], w.sums[5] = x0, x1, x2, x3, x4, x5
	return w.totals()
}

func (avx512) addScalar(dst, a Vec, c *Ext) {
	p := k16.p
	c0 := archsimd.BroadcastUint32x16(uint32(c[0]))
	c1 := archsimd.BroadcastUint32x16(uint32(c[1]))
	c2 := archsimd.BroadcastUint32x16(uint32(c[2]))
	c3 := archsimd.BroadcastUint32x16(uint32(c[3]))
	c4 := archsimd.BroadcastUint32x16(uint32(c[4]))
	c5 := archsimd.BroadcastUint32x16(uint32(c[5]))
	for i := range len(dst) {
		d, x := dst.part16(i), a.part16(i)
		d[0] = add16(x[0], c0, p)
		d[1] = add16(x[1], c1, p)
		d[2] = add16(x[2], c2, p)
		d[3] = add16(x[3], c3, p)
		d[4] = add16(x[4], c4, p)
		d[5] = add16(x[5], c5, p)
	}
	archsimd.ClearAVXUpperBits()
}

func splitPart16(even, odd, a, b *part16) {
	evens, odds := k16.evens, k16.odds
	even[0], odd[0] = a[0].ConcatPermute(b[0], evens), a[0].ConcatPermute(b[0], odds)
	even[1], odd[1] = a[1].ConcatPermute(b[1], evens), a[1].ConcatPermute(b[1], odds)
	even[2], odd[2] = a[2].ConcatPermute(b[2], evens), a[2].ConcatPermute(b[2], odds)
	even[3], odd[3] = a[3].ConcatPermute(b[3], evens), a[3].ConcatPermute(b[3], odds)
	even[4], odd[4] = a[4].ConcatPermute(b[4], evens), a[4].ConcatPermute(b[4], odds)
	even[5], odd[5] = a[5].ConcatPermute(b[5], evens), a[5].ConcatPermute(b[5], odds)
}

func (avx512) split(even, odd, src Vec) {
	for i := range len(even) {
		splitPart16(even.part16(i), odd.part16(i), src.part16(2*i), src.part16(2*i+1))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) splitLimb(even, odd Vec, limb int, c Elem, x []Elem) {
	evens, odds := k16.evens, k16.odds
	p, cs, xs := k16.p, archsimd.BroadcastUint32x16(uint32(c)), view[[2]u32x16](x)
	for i := range xs {
		a, b := sub16(cs, xs[i][0], p), sub16(cs, xs[i][1], p)
		even.part16(i)[limb], odd.part16(i)[limb] = a.ConcatPermute(b, evens), a.ConcatPermute(b, odds)
	}
	archsimd.ClearAVXUpperBits()
}

// slopes sets even to the even elements of a and b, and multiplies the steps to the odd
// ones by the fixed factor.
func (w *work16) slopes(even, a, b *part16) {
	var zero u32x16
	evens, odds := k16.evens, k16.odds
	p, k, s := k16.p, &w.factor[0], &w.wide[1]
	e0, x0 := a[0].ConcatPermute(b[0], evens), a[0].ConcatPermute(b[0], odds)
	even[0], x0 = e0, sub16(x0, e0, p)
	s[0] = x0.InterleaveHiGrouped(zero)
	e1, x1 := a[1].ConcatPermute(b[1], evens), a[1].ConcatPermute(b[1], odds)
	even[1], x1 = e1, sub16(x1, e1, p)
	s[1] = x1.InterleaveHiGrouped(zero)
	e2, x2 := a[2].ConcatPermute(b[2], evens), a[2].ConcatPermute(b[2], odds)
	even[2], x2 = e2, sub16(x2, e2, p)
	s[2] = x2.InterleaveHiGrouped(zero)
	e3, x3 := a[3].ConcatPermute(b[3], evens), a[3].ConcatPermute(b[3], odds)
	even[3], x3 = e3, sub16(x3, e3, p)
	s[3] = x3.InterleaveHiGrouped(zero)
	e4, x4 := a[4].ConcatPermute(b[4], evens), a[4].ConcatPermute(b[4], odds)
	even[4], x4 = e4, sub16(x4, e4, p)
	s[4] = x4.InterleaveHiGrouped(zero)
	e5, x5 := a[5].ConcatPermute(b[5], evens), a[5].ConcatPermute(b[5], odds)
	even[5], x5 = e5, sub16(x5, e5, p)
	s[5] = x5.InterleaveHiGrouped(zero)
	product16(&w.wide[0], k, k, k, x0.InterleaveLoGrouped(zero), x1.InterleaveLoGrouped(zero), x2.InterleaveLoGrouped(zero), x3.InterleaveLoGrouped(zero), x4.InterleaveLoGrouped(zero), x5.InterleaveLoGrouped(zero))
	product16(s, k, k, k, s[0], s[1], s[2], s[3], s[4], s[5])
}

func (avx512) fold(dst, src Vec, r *Ext) {
	var space [unsafe.Sizeof(work16{}) + 64]byte
	w := aligned[work16](space[:])
	w.fix(r)
	for i := range len(dst) {
		d := dst.part16(i)
		w.slopes(d, src.part16(2*i), src.part16(2*i+1))
		w.reduceAdd(d, d)
	}
	archsimd.ClearAVXUpperBits()
}

// combine16 adds k·x to dst. It takes k twice for the reason that product16 does.
//
//go:noinline
func combine16(dst *part16, k, same *[6][4]u32x16, x0, x1, x2, x3 u32x16) {
	var zero u32x16
	m := newModulus16()
	l0, h0 := x0.InterleaveLoGrouped(zero), x0.InterleaveHiGrouped(zero)
	l1, h1 := x1.InterleaveLoGrouped(zero), x1.InterleaveHiGrouped(zero)
	l2, h2 := x2.InterleaveLoGrouped(zero), x2.InterleaveHiGrouped(zero)
	l3, h3 := x3.InterleaveLoGrouped(zero), x3.InterleaveHiGrouped(zero)
	dst[0] = add16(dst[0], m.reduceWide(
		l0.AsUint64x8().Mul(k[0][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[0][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[0][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[0][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[0][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[0][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[0][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[0][3].AsUint64x8())).AsUint32x16()), m.p)
	dst[1] = add16(dst[1], m.reduceWide(
		l0.AsUint64x8().Mul(k[1][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[1][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[1][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[1][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[1][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[1][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[1][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[1][3].AsUint64x8())).AsUint32x16()), m.p)
	dst[2] = add16(dst[2], m.reduceWide(
		l0.AsUint64x8().Mul(k[2][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[2][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[2][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[2][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[2][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[2][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[2][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[2][3].AsUint64x8())).AsUint32x16()), m.p)
	dst[3] = add16(dst[3], m.reduceWide(
		l0.AsUint64x8().Mul(k[3][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[3][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[3][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[3][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[3][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[3][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[3][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[3][3].AsUint64x8())).AsUint32x16()), m.p)
	dst[4] = add16(dst[4], m.reduceWide(
		l0.AsUint64x8().Mul(k[4][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[4][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[4][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[4][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[4][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[4][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[4][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[4][3].AsUint64x8())).AsUint32x16()), m.p)
	dst[5] = add16(dst[5], m.reduceWide(
		l0.AsUint64x8().Mul(k[5][0].AsUint64x8()).Add(l1.AsUint64x8().Mul(k[5][1].AsUint64x8())).Add(l2.AsUint64x8().Mul(k[5][2].AsUint64x8())).Add(l3.AsUint64x8().Mul(k[5][3].AsUint64x8())).AsUint32x16(),
		h0.AsUint64x8().Mul(same[5][0].AsUint64x8()).Add(h1.AsUint64x8().Mul(same[5][1].AsUint64x8())).Add(h2.AsUint64x8().Mul(same[5][2].AsUint64x8())).Add(h3.AsUint64x8().Mul(same[5][3].AsUint64x8())).AsUint32x16()), m.p)
}

func (avx512) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	var space [25 * 64]byte
	k := aligned[[6][4]u32x16](space[:])
	for first := 0; first < len(columns); first += 4 {
		var x [4][]u32x16 // a short last group repeats a column, with coefficient zero
		for j := range x {
			x[j] = view[u32x16](columns[min(first+j, len(columns)-1)][offset:])
			for i := range k {
				if k[i][j] = (u32x16{}); first+j < len(coefs) {
					k[i][j] = splat16(coefs[first+j][i])
				}
			}
		}
		for i := range len(dst) {
			combine16(dst.part16(i), k, k, x[0][i], x[1][i], x[2][i], x[3][i])
		}
	}
	archsimd.ClearAVXUpperBits()
}
