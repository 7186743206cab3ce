//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx2 holds the kernels for 256-bit vectors. Products are those of Ext.Mul, made for
// half of the lanes at a time, since each takes 64 bits.
type avx2 struct{}

type (
	u32x8 = archsimd.Uint32x8
	// part8 is half of a Pack's lanes. Its odd entries belong to the other half.
	part8 [11]u32x8
)

var k8 = (*struct{ p, _, inverse, _, highP u32x8 })(unsafe.Pointer(lanes))

func (v Vec) part8(i int) *part8 { return (*part8)(unsafe.Pointer(&v[i>>1][0][i&1*8])) }

func splat8(a Elem) u32x8 { return archsimd.BroadcastUint32x8(uint32(a)) }

type modulus8 struct{ p, inverse u32x8 }

func newModulus8() modulus8 { return modulus8{k8.p, k8.inverse} }

func (m modulus8) reduceWide(even, odd u32x8) u32x8 {
	x := even.SelectFromPairGrouped(1, 3, 5, 7, odd)
	x = x.Min(x.Sub(m.p)).Sub(even.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8().
		SelectFromPairGrouped(1, 3, 5, 7, odd.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8()))
	return x.Min(x.Add(m.p)).PermuteScalarsGrouped(0, 2, 1, 3)
}

// split8 returns the even and odd elements of a followed by b.
func split8(a, b u32x8) (even, odd u32x8) {
	a, b = a.Select128FromPair(0, 2, b), a.Select128FromPair(1, 3, b)
	return a.SelectFromPairGrouped(0, 2, 4, 6, b), a.SelectFromPairGrouped(1, 3, 5, 7, b)
}

func add8(a, b, p u32x8) u32x8 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub8(a, b, p u32x8) u32x8 { a = a.Sub(b); return a.Min(a.Add(p)) }

// forms8 is a factor's f, g and h, for each of 1, X and X², widened.
type forms8 [3][3]u32x8

// work8 is room for a factor and an unreduced product, each in two halves.
type work8 struct {
	factor [2]forms8
	wide   [2][6]u32x8
	sums   [6]u32x8
}

// fix makes c the factor of every lane, in the first half.
func (w *work8) fix(c *Ext) {
	for j := range 3 {
		w.factor[0][0][j], w.factor[0][1][j], w.factor[0][2][j] = splat8(c[j]), splat8(P-c[3+j]), splat8(c[3+j].Sub(c[j]))
	}
}

// load makes b the factor.
func (w *work8) load(b *part8) {
	p := k8.p
	f0, g0 := b[0], b[6]
	g0, h0 := p.Sub(g0), sub8(g0, f0, p)
	w.factor[0][0][0], w.factor[1][0][0] = f0, f0.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][1][0], w.factor[1][1][0] = g0, g0.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][2][0], w.factor[1][2][0] = h0, h0.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	f1, g1 := b[2], b[8]
	g1, h1 := p.Sub(g1), sub8(g1, f1, p)
	w.factor[0][0][1], w.factor[1][0][1] = f1, f1.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][1][1], w.factor[1][1][1] = g1, g1.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][2][1], w.factor[1][2][1] = h1, h1.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	f2, g2 := b[4], b[10]
	g2, h2 := p.Sub(g2), sub8(g2, f2, p)
	w.factor[0][0][2], w.factor[1][0][2] = f2, f2.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][1][2], w.factor[1][1][2] = g2, g2.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	w.factor[0][2][2], w.factor[1][2][2] = h2, h2.AsUint64x4().ShiftAllRight(32).AsUint32x8()
}

// product8 sets c to x times a factor, with limbs below 2P·2^32. It takes the factor
// three times so that the compiler, seeing each entry used once, makes it a memory operand.
//
//go:noinline
func product8(c *[6]u32x8, k0, k1, k2 *forms8, x0, x1, x2, x3, x4, x5 u32x8) {
	p, highP := k8.p, k8.highP
	m0 := x0.MulEvenWiden(k0[0][0]).Add(x1.MulEvenWiden(k0[1][2])).Add(x2.MulEvenWiden(k0[1][1])).AsUint32x8()
	m0 = m0.Min(m0.Sub(highP))
	m1 := x0.MulEvenWiden(k1[0][1]).Add(x1.MulEvenWiden(k1[0][0])).Add(x2.MulEvenWiden(k1[1][2])).AsUint32x8()
	m1 = m1.Min(m1.Sub(highP))
	m2 := x0.MulEvenWiden(k2[0][2]).Add(x1.MulEvenWiden(k2[0][1])).Add(x2.MulEvenWiden(k2[0][0])).AsUint32x8()
	m2 = m2.Min(m2.Sub(highP))
	x0, x1, x2 = x0.Sub(x3), x1.Sub(x4), x2.Sub(x5)
	x0, x1, x2 = x0.Min(x0.Add(p)), x1.Min(x1.Add(p)), x2.Min(x2.Add(p))
	n0 := x3.MulEvenWiden(k0[1][0]).Add(x4.MulEvenWiden(k0[2][2])).Add(x5.MulEvenWiden(k0[2][1])).AsUint32x8()
	c[0] = n0.Min(n0.Sub(highP)).AsUint64x4().Add(m0.AsUint64x4()).AsUint32x8()
	n1 := x3.MulEvenWiden(k1[1][1]).Add(x4.MulEvenWiden(k1[1][0])).Add(x5.MulEvenWiden(k1[2][2])).AsUint32x8()
	c[1] = n1.Min(n1.Sub(highP)).AsUint64x4().Add(m1.AsUint64x4()).AsUint32x8()
	n2 := x3.MulEvenWiden(k2[1][2]).Add(x4.MulEvenWiden(k2[1][1])).Add(x5.MulEvenWiden(k2[1][0])).AsUint32x8()
	c[2] = n2.Min(n2.Sub(highP)).AsUint64x4().Add(m2.AsUint64x4()).AsUint32x8()
	n3 := x0.MulEvenWiden(k0[2][0]).Add(x1.MulEvenWiden(k0[0][2])).Add(x2.MulEvenWiden(k0[0][1])).AsUint32x8()
	c[3] = n3.Min(n3.Sub(highP)).AsUint64x4().Add(m0.AsUint64x4()).AsUint32x8()
	n4 := x0.MulEvenWiden(k1[2][1]).Add(x1.MulEvenWiden(k1[2][0])).Add(x2.MulEvenWiden(k1[0][2])).AsUint32x8()
	c[4] = n4.Min(n4.Sub(highP)).AsUint64x4().Add(m1.AsUint64x4()).AsUint32x8()
	n5 := x0.MulEvenWiden(k2[2][2]).Add(x1.MulEvenWiden(k2[2][1])).Add(x2.MulEvenWiden(k2[2][0])).AsUint32x8()
	c[5] = n5.Min(n5.Sub(highP)).AsUint64x4().Add(m2.AsUint64x4()).AsUint32x8()
}

// times multiplies x by the factor, whose second half is k, and leaves the product wide.
func (w *work8) times(k *forms8, x *part8) {
	product8(&w.wide[0], &w.factor[0], &w.factor[0], &w.factor[0], x[0], x[2], x[4], x[6], x[8], x[10])
	product8(&w.wide[1], k, k, k, x[0].AsUint64x4().ShiftAllRight(32).AsUint32x8(), x[2].AsUint64x4().ShiftAllRight(32).AsUint32x8(), x[4].AsUint64x4().ShiftAllRight(32).AsUint32x8(), x[6].AsUint64x4().ShiftAllRight(32).AsUint32x8(), x[8].AsUint64x4().ShiftAllRight(32).AsUint32x8(), x[10].AsUint64x4().ShiftAllRight(32).AsUint32x8())
}

// reduce sets dst to the product.
func (w *work8) reduce(dst *part8) {
	m := newModulus8()
	dst[0] = m.reduceWide(w.wide[0][0], w.wide[1][0])
	dst[2] = m.reduceWide(w.wide[0][1], w.wide[1][1])
	dst[4] = m.reduceWide(w.wide[0][2], w.wide[1][2])
	dst[6] = m.reduceWide(w.wide[0][3], w.wide[1][3])
	dst[8] = m.reduceWide(w.wide[0][4], w.wide[1][4])
	dst[10] = m.reduceWide(w.wide[0][5], w.wide[1][5])
}

// reduceAdd sets dst to a plus the product.
func (w *work8) reduceAdd(dst, a *part8) {
	m := newModulus8()
	dst[0] = add8(m.reduceWide(w.wide[0][0], w.wide[1][0]), a[0], m.p)
	dst[2] = add8(m.reduceWide(w.wide[0][1], w.wide[1][1]), a[2], m.p)
	dst[4] = add8(m.reduceWide(w.wide[0][2], w.wide[1][2]), a[4], m.p)
	dst[6] = add8(m.reduceWide(w.wide[0][3], w.wide[1][3]), a[6], m.p)
	dst[8] = add8(m.reduceWide(w.wide[0][4], w.wide[1][4]), a[8], m.p)
	dst[10] = add8(m.reduceWide(w.wide[0][5], w.wide[1][5]), a[10], m.p)
}

// trim8 is trim.
func trim8(x, highP u32x8) u32x8 { return x.Min(x.Sub(highP)) }

// accumulate adds both halves of the product to the sums.
func (w *work8) accumulate() {
	p := k8.highP
	w.sums[0] = trim8(w.sums[0].AsUint64x4().Add(trim8(trim8(w.wide[0][0], p).AsUint64x4().Add(trim8(w.wide[1][0], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
	w.sums[1] = trim8(w.sums[1].AsUint64x4().Add(trim8(trim8(w.wide[0][1], p).AsUint64x4().Add(trim8(w.wide[1][1], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
	w.sums[2] = trim8(w.sums[2].AsUint64x4().Add(trim8(trim8(w.wide[0][2], p).AsUint64x4().Add(trim8(w.wide[1][2], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
	w.sums[3] = trim8(w.sums[3].AsUint64x4().Add(trim8(trim8(w.wide[0][3], p).AsUint64x4().Add(trim8(w.wide[1][3], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
	w.sums[4] = trim8(w.sums[4].AsUint64x4().Add(trim8(trim8(w.wide[0][4], p).AsUint64x4().Add(trim8(w.wide[1][4], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
	w.sums[5] = trim8(w.sums[5].AsUint64x4().Add(trim8(trim8(w.wide[0][5], p).AsUint64x4().Add(trim8(w.wide[1][5], p).AsUint64x4()).AsUint32x8(), p).AsUint64x4()).AsUint32x8(), p)
}

func (w *work8) totals() (sum Ext) {
	archsimd.ClearAVXUpperBits()
	for i := range sum {
		sum[i] = total((*[4]uint64)(unsafe.Pointer(&w.sums[i]))[:])
	}
	return sum
}

func (avx2) mul(dst, a, b Vec) {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	for i := range 2 * len(dst) {
		w.load(b.part8(i))
		w.times(&w.factor[1], a.part8(i))
		w.reduce(dst.part8(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) mulSum(dst, a, b, c, d Vec) {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	for i := range 2 * len(dst) {
		w.load(b.part8(i))
		w.times(&w.factor[1], a.part8(i))
		w.keep()
		w.load(d.part8(i))
		w.times(&w.factor[1], c.part8(i))
		w.reduceKept(dst.part8(i))
	}
	archsimd.ClearAVXUpperBits()
}

// keep reduces the product into the sums.
func (w *work8) keep() {
	m := newModulus8()
	w.sums[0] = m.reduceWide(w.wide[0][0], w.wide[1][0])
	w.sums[1] = m.reduceWide(w.wide[0][1], w.wide[1][1])
	w.sums[2] = m.reduceWide(w.wide[0][2], w.wide[1][2])
	w.sums[3] = m.reduceWide(w.wide[0][3], w.wide[1][3])
	w.sums[4] = m.reduceWide(w.wide[0][4], w.wide[1][4])
	w.sums[5] = m.reduceWide(w.wide[0][5], w.wide[1][5])
}

// reduceKept sets dst to the product plus the one kept.
func (w *work8) reduceKept(dst *part8) {
	m := newModulus8()
	dst[0] = add8(m.reduceWide(w.wide[0][0], w.wide[1][0]), w.sums[0], m.p)
	dst[2] = add8(m.reduceWide(w.wide[0][1], w.wide[1][1]), w.sums[1], m.p)
	dst[4] = add8(m.reduceWide(w.wide[0][2], w.wide[1][2]), w.sums[2], m.p)
	dst[6] = add8(m.reduceWide(w.wide[0][3], w.wide[1][3]), w.sums[3], m.p)
	dst[8] = add8(m.reduceWide(w.wide[0][4], w.wide[1][4]), w.sums[4], m.p)
	dst[10] = add8(m.reduceWide(w.wide[0][5], w.wide[1][5]), w.sums[5], m.p)
}

func (avx2) scale(dst, a Vec, c *Ext) {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	w.fix(c)
	for i := range 2 * len(dst) {
		w.times(&w.factor[0], a.part8(i))
		w.reduce(dst.part8(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) addScaled(dst, a, b Vec, c *Ext) {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	w.fix(c)
	for i := range 2 * len(dst) {
		w.times(&w.factor[0], b.part8(i))
		w.reduceAdd(dst.part8(i), a.part8(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) dot(a, b Vec) Ext {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	for i := range 2 * len(a) {
		w.load(b.part8(i))
		w.times(&w.factor[1], a.part8(i))
		w.accumulate()
	}
	return w.totals()
}

func (avx2) dotBase(a Vec, b []Elem) Ext {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	var x0, x1, x2, x3, x4, x5 u32x8
	p, ys := k8.highP, view[u32x8](b)
	for i := range ys {
		x, low, high := a.part8(i), ys[i], ys[i].AsUint64x4().ShiftAllRight(32).AsUint32x8()
		x0 = trim8(x0.AsUint64x4().Add(x[0].MulEvenWiden(low)).Add(x[0].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
		x1 = trim8(x1.AsUint64x4().Add(x[2].MulEvenWiden(low)).Add(x[2].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
		x2 = trim8(x2.AsUint64x4().Add(x[4].MulEvenWiden(low)).Add(x[4].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
		x3 = trim8(x3.AsUint64x4().Add(x[6].MulEvenWiden(low)).Add(x[6].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
		x4 = trim8(x4.AsUint64x4().Add(x[8].MulEvenWiden(low)).Add(x[8].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
		x5 = trim8(x5.AsUint64x4().Add(x[10].MulEvenWiden(low)).Add(x[10].AsUint64x4().ShiftAllRight(32).AsUint32x8().MulEvenWiden(high)).AsUint32x8(), p)
	}
	w.sums[0], w.sums[1], w.sums[2], w.sums[3], w.sums[4], w.sums[5] = x0, x1, x2, x3, x4, x5
	return w.totals()
}

func (avx2) addScalar(dst, a Vec, c *Ext) {
	p := k8.p
	c0 := archsimd.BroadcastUint32x8(uint32(c[0]))
	c1 := archsimd.BroadcastUint32x8(uint32(c[1]))
	c2 := archsimd.BroadcastUint32x8(uint32(c[2]))
	c3 := archsimd.BroadcastUint32x8(uint32(c[3]))
	c4 := archsimd.BroadcastUint32x8(uint32(c[4]))
	c5 := archsimd.BroadcastUint32x8(uint32(c[5]))
	for i := range 2 * len(dst) {
		d, x := dst.part8(i), a.part8(i)
		d[0] = add8(x[0], c0, p)
		d[2] = add8(x[2], c1, p)
		d[4] = add8(x[4], c2, p)
		d[6] = add8(x[6], c3, p)
		d[8] = add8(x[8], c4, p)
		d[10] = add8(x[10], c5, p)
	}
	archsimd.ClearAVXUpperBits()
}

func splitPart8(even, odd, a, b *part8) {
	even[0], odd[0] = split8(a[0], b[0])
	even[2], odd[2] = split8(a[2], b[2])
	even[4], odd[4] = split8(a[4], b[4])
	even[6], odd[6] = split8(a[6], b[6])
	even[8], odd[8] = split8(a[8], b[8])
	even[10], odd[10] = split8(a[10], b[10])
}

func (avx2) split(even, odd, src Vec) {
	for i := range 2 * len(even) {
		splitPart8(even.part8(i), odd.part8(i), src.part8(2*i), src.part8(2*i+1))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) splitLimb(even, odd Vec, limb int, c Elem, x []Elem) {
	p, cs, xs := k8.p, archsimd.BroadcastUint32x8(uint32(c)), view[[2]u32x8](x)
	for i := range xs {
		a, b := sub8(cs, xs[i][0], p), sub8(cs, xs[i][1], p)
		even.part8(i)[2*limb], odd.part8(i)[2*limb] = split8(a, b)
	}
	archsimd.ClearAVXUpperBits()
}

// slopes sets even to the even elements of a and b, and multiplies the steps to the odd
// ones by the fixed factor.
func (w *work8) slopes(even, a, b *part8) {
	p, k, s := k8.p, &w.factor[0], &w.wide[1]
	e0, x0 := split8(a[0], b[0])
	even[0], x0 = e0, sub8(x0, e0, p)
	s[0] = x0.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	e1, x1 := split8(a[2], b[2])
	even[2], x1 = e1, sub8(x1, e1, p)
	s[1] = x1.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	e2, x2 := split8(a[4], b[4])
	even[4], x2 = e2, sub8(x2, e2, p)
	s[2] = x2.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	e3, x3 := split8(a[6], b[6])
	even[6], x3 = e3, sub8(x3, e3, p)
	s[3] = x3.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	e4, x4 := split8(a[8], b[8])
	even[8], x4 = e4, sub8(x4, e4, p)
	s[4] = x4.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	e5, x5 := split8(a[10], b[10])
	even[10], x5 = e5, sub8(x5, e5, p)
	s[5] = x5.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	product8(&w.wide[0], k, k, k, x0, x1, x2, x3, x4, x5)
	product8(s, k, k, k, s[0], s[1], s[2], s[3], s[4], s[5])
}

func (avx2) fold(dst, src Vec, r *Ext) {
	var space [unsafe.Sizeof(work8{}) + 64]byte
	w := aligned[work8](space[:])
	w.fix(r)
	for i := range 2 * len(dst) {
		d := dst.part8(i)
		w.slopes(d, src.part8(2*i), src.part8(2*i+1))
		w.reduceAdd(d, d)
	}
	archsimd.ClearAVXUpperBits()
}

// combine8 adds k·x to dst. It takes k twice for the reason that product8 does.
//
//go:noinline
func combine8(dst *part8, k, same *[6][4]u32x8, x0, x1, x2, x3 u32x8) {
	m := newModulus8()
	l0, h0 := x0, x0.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	l1, h1 := x1, x1.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	l2, h2 := x2, x2.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	l3, h3 := x3, x3.AsUint64x4().ShiftAllRight(32).AsUint32x8()
	dst[0] = add8(dst[0], m.reduceWide(
		l0.MulEvenWiden(k[0][0]).Add(l1.MulEvenWiden(k[0][1])).Add(l2.MulEvenWiden(k[0][2])).Add(l3.MulEvenWiden(k[0][3])).AsUint32x8(),
		h0.MulEvenWiden(same[0][0]).Add(h1.MulEvenWiden(same[0][1])).Add(h2.MulEvenWiden(same[0][2])).Add(h3.MulEvenWiden(same[0][3])).AsUint32x8()), m.p)
	dst[2] = add8(dst[2], m.reduceWide(
		l0.MulEvenWiden(k[1][0]).Add(l1.MulEvenWiden(k[1][1])).Add(l2.MulEvenWiden(k[1][2])).Add(l3.MulEvenWiden(k[1][3])).AsUint32x8(),
		h0.MulEvenWiden(same[1][0]).Add(h1.MulEvenWiden(same[1][1])).Add(h2.MulEvenWiden(same[1][2])).Add(h3.MulEvenWiden(same[1][3])).AsUint32x8()), m.p)
	dst[4] = add8(dst[4], m.reduceWide(
		l0.MulEvenWiden(k[2][0]).Add(l1.MulEvenWiden(k[2][1])).Add(l2.MulEvenWiden(k[2][2])).Add(l3.MulEvenWiden(k[2][3])).AsUint32x8(),
		h0.MulEvenWiden(same[2][0]).Add(h1.MulEvenWiden(same[2][1])).Add(h2.MulEvenWiden(same[2][2])).Add(h3.MulEvenWiden(same[2][3])).AsUint32x8()), m.p)
	dst[6] = add8(dst[6], m.reduceWide(
		l0.MulEvenWiden(k[3][0]).Add(l1.MulEvenWiden(k[3][1])).Add(l2.MulEvenWiden(k[3][2])).Add(l3.MulEvenWiden(k[3][3])).AsUint32x8(),
		h0.MulEvenWiden(same[3][0]).Add(h1.MulEvenWiden(same[3][1])).Add(h2.MulEvenWiden(same[3][2])).Add(h3.MulEvenWiden(same[3][3])).AsUint32x8()), m.p)
	dst[8] = add8(dst[8], m.reduceWide(
		l0.MulEvenWiden(k[4][0]).Add(l1.MulEvenWiden(k[4][1])).Add(l2.MulEvenWiden(k[4][2])).Add(l3.MulEvenWiden(k[4][3])).AsUint32x8(),
		h0.MulEvenWiden(same[4][0]).Add(h1.MulEvenWiden(same[4][1])).Add(h2.MulEvenWiden(same[4][2])).Add(h3.MulEvenWiden(same[4][3])).AsUint32x8()), m.p)
	dst[10] = add8(dst[10], m.reduceWide(
		l0.MulEvenWiden(k[5][0]).Add(l1.MulEvenWiden(k[5][1])).Add(l2.MulEvenWiden(k[5][2])).Add(l3.MulEvenWiden(k[5][3])).AsUint32x8(),
		h0.MulEvenWiden(same[5][0]).Add(h1.MulEvenWiden(same[5][1])).Add(h2.MulEvenWiden(same[5][2])).Add(h3.MulEvenWiden(same[5][3])).AsUint32x8()), m.p)
}

func (avx2) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	var space [25 * 64]byte
	k := aligned[[6][4]u32x8](space[:])
	for first := 0; first < len(columns); first += 4 {
		var x [4][]u32x8 // a short last group repeats a column, with coefficient zero
		for j := range x {
			x[j] = view[u32x8](columns[min(first+j, len(columns)-1)][offset:])
			for i := range k {
				if k[i][j] = (u32x8{}); first+j < len(coefs) {
					k[i][j] = splat8(coefs[first+j][i])
				}
			}
		}
		for i := range 2 * len(dst) {
			combine8(dst.part8(i), k, k, x[0][i], x[1][i], x[2][i], x[3][i])
		}
	}
	archsimd.ClearAVXUpperBits()
}
