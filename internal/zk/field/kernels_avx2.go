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

func (avx2) dotBase(a Vec, b []Elem) Ext {
	var sums [1]Pack
	m, sum := newModulus8(), Vec(sums[:]).half(0)
	for i, ys := 0, view[[2]u32x8](b); i < len(a); i++ {
		y0, y1 := ys[i][0], ys[i][1]
		for limb := range a[i] {
			x0, x1 := a.half(2 * i)[2*limb], a.half(2*i + 1)[2*limb]
			even := x0.MulEvenWiden(y0).Add(x1.MulEvenWiden(y1))
			odd := odd8(x0).MulEvenWiden(odd8(y0)).Add(odd8(x1).MulEvenWiden(odd8(y1)))
			sum[2*limb] = add8(sum[2*limb], m.reduceWide(even.AsUint32x8(), odd.AsUint32x8()), m.p)
		}
	}
	archsimd.ClearAVXUpperBits()
	return sumOfHalf(&sums[0])
}

func sumOfHalf(p *Pack) (sum Ext) {
	for limb := range p {
		for _, x := range p[limb][:8] {
			sum[limb] = sum[limb].Add(x)
		}
	}
	return sum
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
			d[2*limb] = m.reduceWide(slope.MulEvenWiden(c).AsUint32x8(), odd8(slope).MulEvenWiden(c).AsUint32x8())
		}
		d[0] = add8(d[0], even, m.p)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	var space matrix8Space
	k := aligned[matrix8](space[:])
	for first := 0; first < len(columns); first += 4 {
		for j := range 4 {
			c := splatExt8(coefficient(coefs, first+j))
			k[0][j], k[1][j], k[2][j], k[3][j] = c.l0, c.l1, c.l2, c.l3
		}
		column := func(j int) []u32x8 { return view[u32x8](columns[min(first+j, len(columns)-1)][offset:]) }
		x0, x1, x2, x3 := column(0), column(1), column(2), column(3)
		for i := range 2 * len(dst) {
			applyAdd8(dst.half(i), dst.half(i), k, limbs8{x0[i], x1[i], x2[i], x3[i]})
		}
	}
	archsimd.ClearAVXUpperBits()
}
