//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

func (avx2) addScalar(dst, a Vec, c *Ext) {
	x := splatExt8(c)
	for i := range 2 * len(dst) {
		dst.half(i).set(a.half(i).get().add(x))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) mul(dst, a, b Vec) {
	var space multiplier8Space
	k := aligned[multiplier8](space[:])
	for i := range 2 * len(dst) {
		k.mul(dst.half(i), a.half(i), b.half(i))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) mulSum(dst, a, b, c, d Vec) {
	var space multiplier8Space
	var first [unsafe.Sizeof(Pack{}) + 64]byte
	k, ab := aligned[multiplier8](space[:]), aligned[halfPack](first[:])
	for i := range 2 * len(dst) {
		sum := dst.half(i)
		k.mul(ab, a.half(i), b.half(i))
		k.mul(sum, c.half(i), d.half(i))
		p := k8[0]
		sum[0], sum[2], sum[4], sum[6] = add8(sum[0], ab[0], p), add8(sum[2], ab[2], p), add8(sum[4], ab[4], p), add8(sum[6], ab[6], p)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) scale(dst, a Vec, c *Ext) {
	var space matrix8Space
	k := aligned[matrix8](space[:])
	k.setProduct(c)
	for i := range 2 * len(dst) {
		applyAdd8(dst.half(i), noHalf, k, a.half(i).get())
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) addScaled(dst, a, b Vec, c *Ext) {
	var space matrix8Space
	k := aligned[matrix8](space[:])
	k.setProduct(c)
	for i := range 2 * len(dst) {
		applyAdd8(dst.half(i), a.half(i), k, b.half(i).get())
	}
	archsimd.ClearAVXUpperBits()
}

// sums8 is the coefficients of X^0 to X^6 in a sum of products, each below P·2^32.
type sums8 [7]u64x4

func (avx2) dot(a, b Vec) Ext {
	var space [unsafe.Sizeof(sums8{}) + 64]byte
	sums := aligned[sums8](space[:])
	for i := range 2 * len(a) {
		sums.addProducts(a.half(i), b.half(i))
	}
	archsimd.ClearAVXUpperBits()
	var c [7]Elem
	for i, lanes := range (*[7][4]uint64)(unsafe.Pointer(sums)) {
		c[i] = reduceWide(lanes[0] + lanes[1]).Add(reduceWide(lanes[2] + lanes[3]))
	}
	triple := func(x Elem) Elem { return x.Add(x).Add(x) }
	return Ext{c[0].Add(triple(c[4])), c[1].Add(triple(c[5])), c[2].Add(triple(c[6])), c[3]}
}

// accumulate4 returns sum + x·y over all eight lanes, given the odd lanes of x and y
// too. highP has P in its odd lanes, which are the sums' upper words.
func accumulate4(sum u64x4, x, y, xOdd, yOdd, highP u32x8) u64x4 {
	s := sum.Add(x.MulEvenWiden(y).Add(xOdd.MulEvenWiden(yOdd))).AsUint32x8()
	return s.Min(s.Sub(highP)).AsUint64x4()
}

func (c *sums8) addProducts(a, b *halfPack) {
	p, y := k8[2], limbs8{b[0], b[2], b[4], b[6]}
	odd := limbs8{odd8(y.l0), odd8(y.l1), odd8(y.l2), odd8(y.l3)}
	x := a[0]
	o := odd8(x)
	c[0], c[1], c[2], c[3] = accumulate4(c[0], x, y.l0, o, odd.l0, p), accumulate4(c[1], x, y.l1, o, odd.l1, p), accumulate4(c[2], x, y.l2, o, odd.l2, p), accumulate4(c[3], x, y.l3, o, odd.l3, p)
	x = a[2]
	o = odd8(x)
	c[1], c[2], c[3], c[4] = accumulate4(c[1], x, y.l0, o, odd.l0, p), accumulate4(c[2], x, y.l1, o, odd.l1, p), accumulate4(c[3], x, y.l2, o, odd.l2, p), accumulate4(c[4], x, y.l3, o, odd.l3, p)
	x = a[4]
	o = odd8(x)
	c[2], c[3], c[4], c[5] = accumulate4(c[2], x, y.l0, o, odd.l0, p), accumulate4(c[3], x, y.l1, o, odd.l1, p), accumulate4(c[4], x, y.l2, o, odd.l2, p), accumulate4(c[5], x, y.l3, o, odd.l3, p)
	x = a[6]
	o = odd8(x)
	c[3], c[4], c[5], c[6] = accumulate4(c[3], x, y.l0, o, odd.l0, p), accumulate4(c[4], x, y.l1, o, odd.l1, p), accumulate4(c[5], x, y.l2, o, odd.l2, p), accumulate4(c[6], x, y.l3, o, odd.l3, p)
}

// A wideSum8 adds up 64-bit numbers without reducing them. wrapped is their sum modulo 2^64, and
// high that of their upper words. Between them they give the whole sum.
type wideSum8 struct{ wrapped, high u64x4 }

func (s wideSum8) add(x, word u64x4) wideSum8 {
	return wideSum8{s.wrapped.Add(x), s.high.Add(x.ShiftRight(word))}
}

// wideTotal is the Montgomery reduction of a stored wideSum8, which has fewer than 2^28 numbers in a lane.
func wideTotal(s *[2][4]uint64) Elem {
	wrapped, high := s[0][0]+s[0][1]+s[0][2]+s[0][3], s[1][0]+s[1][1]+s[1][2]+s[1][3]
	return reduce(wrapped - high<<32).Add(Elem(high % P))
}

// dotLine is the sum of the products of a limb of a pack with y, whose odd lanes are given too.
func dotLine(x *[2]u32x8, y0, y1, odd0, odd1 u32x8) u64x4 {
	return x[0].MulEvenWiden(y0).Add(x[1].MulEvenWiden(y1)).
		Add(x[0].PermuteScalarsGrouped(1, 1, 3, 3).MulEvenWiden(odd0).Add(x[1].PermuteScalarsGrouped(1, 1, 3, 3).MulEvenWiden(odd1)))
}

func (avx2) dotBase(a Vec, b []Elem) Ext {
	var space [unsafe.Sizeof([4]wideSum8{}) + 64]byte
	sums := aligned[[8]u64x4](space[:])
	var s0, s1, s2, s3 wideSum8
	xs := view[[4][2]u32x8](a)
	ys := view[[2]u32x8](b)[:len(xs)]
	for i := range xs {
		x, y0, y1, word := &xs[i], ys[i][0], ys[i][1], k8[3].AsUint64x4()
		odd0, odd1 := odd8(y0), odd8(y1)
		s0 = s0.add(dotLine(&x[0], y0, y1, odd0, odd1), word)
		s1 = s1.add(dotLine(&x[1], y0, y1, odd0, odd1), word)
		s2 = s2.add(dotLine(&x[2], y0, y1, odd0, odd1), word)
		s3 = s3.add(dotLine(&x[3], y0, y1, odd0, odd1), word)
	}
	sums[0], sums[1], sums[2], sums[3] = s0.wrapped, s0.high, s1.wrapped, s1.high
	sums[4], sums[5], sums[6], sums[7] = s2.wrapped, s2.high, s3.wrapped, s3.high
	archsimd.ClearAVXUpperBits()
	lanes := (*[4][2][4]uint64)(unsafe.Pointer(sums))
	return Ext{wideTotal(&lanes[0]), wideTotal(&lanes[1]), wideTotal(&lanes[2]), wideTotal(&lanes[3])}
}

func (avx2) split(even, odd, src Vec) {
	for i, s := 0, view[[4][2]u32x8](src); i < len(s); i++ {
		splitPack8(even.half(i), odd.half(i), &s[i])
	}
	archsimd.ClearAVXUpperBits()
}

func splitPack8(even, odd *halfPack, src *[4][2]u32x8) {
	even[0], odd[0] = split8(src[0][0], src[0][1])
	even[2], odd[2] = split8(src[1][0], src[1][1])
	even[4], odd[4] = split8(src[2][0], src[2][1])
	even[6], odd[6] = split8(src[3][0], src[3][1])
}

func (avx2) setLimb(dst Vec, limb int, c Elem, x []Elem) {
	p, cs, d := k8[0], splat8(c), view[[4][2]u32x8](dst)
	for i, xs := 0, view[[2]u32x8](x)[:len(d)]; i < len(d); i++ {
		l := &d[i][limb&3]
		l[0], l[1] = sub8(cs, xs[i][0], p), sub8(cs, xs[i][1], p)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) fold(dst, src Vec, r *Ext) {
	var space matrix8Space
	k := aligned[matrix8](space[:])
	k.setProduct(r)
	for i, s := 0, view[[4][2]u32x8](src); i < len(s); i++ {
		foldPack8(dst.half(i), &s[i], k)
	}
	archsimd.ClearAVXUpperBits()
}

func foldPack8(dst *halfPack, src *[4][2]u32x8, k *matrix8) {
	p := k8[0]
	e0, o0 := split8(src[0][0], src[0][1])
	dst[0], o0 = e0, sub8(o0, e0, p)
	e1, o1 := split8(src[1][0], src[1][1])
	dst[2], o1 = e1, sub8(o1, e1, p)
	e2, o2 := split8(src[2][0], src[2][1])
	dst[4], o2 = e2, sub8(o2, e2, p)
	e3, o3 := split8(src[3][0], src[3][1])
	dst[6], o3 = e3, sub8(o3, e3, p)
	applyAdd8(dst, dst, k, limbs8{o0, o1, o2, o3})
}

func (avx2) foldBase(dst Vec, src []Elem, r *Ext) {
	m, s := newModulus8(), view[[2]u32x8](src)
	for i := range s {
		even, odd := split8(s[i][0], s[i][1])
		d, slope := dst.half(i), sub8(odd, even, m.p)
		for limb := range r {
			c := splat8(r[limb])
			d[2*limb] = m.reduce(slope.MulEvenWiden(c).AsUint32x8(), odd8(slope).MulEvenWiden(c).AsUint32x8())
		}
		d[0] = add8(d[0], even, m.p)
	}
	archsimd.ClearAVXUpperBits()
}

// applyAddTwo8 is applyAdd8 with the first two columns of k.
func applyAddTwo8(dst, a *halfPack, k *matrix8, x, y u32x8) {
	m, xOdd, yOdd := newModulus8(), odd8(x), odd8(y)
	dst[0] = add8(m.reduce(dotTwo8(x, y, &k[0]), dotTwo8(xOdd, yOdd, &k[0])), a[0], m.p)
	dst[2] = add8(m.reduce(dotTwo8(x, y, &k[1]), dotTwo8(xOdd, yOdd, &k[1])), a[2], m.p)
	dst[4] = add8(m.reduce(dotTwo8(x, y, &k[2]), dotTwo8(xOdd, yOdd, &k[2])), a[4], m.p)
	dst[6] = add8(m.reduce(dotTwo8(x, y, &k[3]), dotTwo8(xOdd, yOdd, &k[3])), a[6], m.p)
}

func dotTwo8(x, y u32x8, k *[4]u32x8) u32x8 {
	return x.MulEvenWiden(k[0]).Add(y.MulEvenWiden(k[1])).AsUint32x8()
}

// combineFour adds up to four columns' combination to c, or to dst if c is nil.
func (k *matrix8) combineFour(dst Vec, c *halfPack, columns [][]Elem, offset int, coefs []Ext) {
	for j := range 4 {
		c := splatExt8(coefficient(coefs, j))
		k[0][j], k[1][j], k[2][j], k[3][j] = c.l0, c.l1, c.l2, c.l3
	}
	n := 2 * len(dst)
	column := func(j int) []u32x8 { return view[u32x8](columns[min(j, len(columns)-1)][offset:])[:n] }
	x0, x1, x2, x3 := column(0), column(1), column(2), column(3)
	for i := range n {
		d, a := dst.half(i), c
		if a == nil {
			a = d
		}
		if len(columns) <= 2 {
			applyAddTwo8(d, a, k, x0[i], x1[i])
		} else {
			applyAdd8(d, a, k, limbs8{x0[i], x1[i], x2[i], x3[i]})
		}
	}
}

func (avx2) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	var space matrix8Space
	k := aligned[matrix8](space[:])
	for first := 0; first < len(columns); first += 4 {
		k.combineFour(dst, nil, columns[first:], offset, coefs[first:])
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) affine(dst Vec, c *Ext, columns [][]Elem, coefs []Ext) {
	var space matrix8Space
	var constantSpace [unsafe.Sizeof(Pack{}) + 64]byte
	k, constant := aligned[matrix8](space[:]), aligned[halfPack](constantSpace[:])
	constant.set(splatExt8(c))
	for first := 0; first < len(columns); first, constant = first+4, nil {
		k.combineFour(dst, constant, columns[first:], 0, coefs[first:])
	}
	archsimd.ClearAVXUpperBits()
}
