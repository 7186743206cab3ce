//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

func (avx2) addScalar(dst, a Vec, c *Ext) {
	x := splatExt8(c)
	for i := range 2 * len(dst) {
		dst.half(i).set(a.half(i).get().add(x))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) mul(dst, a, b Vec) {
	var k multiplier8
	for i := range 2 * len(dst) {
		dst.half(i).set(k.mul(a.half(i), b.half(i)))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) mulSum(dst, a, b, c, d Vec) {
	var k multiplier8
	for i := range 2 * len(dst) {
		dst.half(i).set(k.mul(a.half(i), b.half(i)).add(k.mul(c.half(i), d.half(i))))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) scale(dst, a Vec, c *Ext) {
	var k matrix8
	k.setProduct(splatExt8(c))
	for i := range 2 * len(dst) {
		dst.half(i).set(apply8(&k, &k, a.half(i).get()))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) addScaled(dst, a, b Vec, c *Ext) {
	var k matrix8
	k.setProduct(splatExt8(c))
	for i := range 2 * len(dst) {
		dst.half(i).set(apply8(&k, &k, b.half(i).get()).add(a.half(i).get()))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) dot(a, b Vec) Ext {
	var k multiplier8
	var sums [1]Pack
	sum := Vec(sums[:]).half(0)
	for i := range 2 * len(a) {
		sum.set(k.mul(a.half(i), b.half(i)).add(sum.get()))
	}
	archsimd.ClearAVXUpperBits()
	return sumOfHalf(&sums[0])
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

func splitPack8(a, b *halfPack) (even, odd limbs8) {
	even.l0, odd.l0 = split8(a[0], b[0])
	even.l1, odd.l1 = split8(a[2], b[2])
	even.l2, odd.l2 = split8(a[4], b[4])
	even.l3, odd.l3 = split8(a[6], b[6])
	return even, odd
}

func (avx2) split(even, odd, src Vec) {
	for i := range src {
		e, o := splitPack8(src.half(2*i), src.half(2*i+1))
		even.half(i).set(e)
		odd.half(i).set(o)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) splitLimb(even, odd Vec, limb int, c Elem, x []Elem) {
	p, cs, xs := splat8(P), splat8(c), view[[2]u32x8](x)
	for i := range xs {
		even.half(i)[2*(limb&3)], odd.half(i)[2*(limb&3)] = split8(sub8(cs, xs[i][0], p), sub8(cs, xs[i][1], p))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) fold(dst, src Vec, r *Ext) {
	var k matrix8
	k.setProduct(splatExt8(r))
	for i := range src {
		e, o := splitPack8(src.half(2*i), src.half(2*i+1))
		d, p := dst.half(i), splat8(P)
		d.set(e)
		slope := limbs8{sub8(o.l0, e.l0, p), sub8(o.l1, e.l1, p), sub8(o.l2, e.l2, p), sub8(o.l3, e.l3, p)}
		d.set(apply8(&k, &k, slope).add(d.get()))
	}
	archsimd.ClearAVXUpperBits()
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
	var k matrix8
	for first := 0; first < len(columns); first += 4 {
		for j := range 4 {
			c := splatExt8(coefficient(coefs, first+j))
			k[0][j], k[1][j], k[2][j], k[3][j] = c.l0, c.l1, c.l2, c.l3
		}
		column := func(j int) []u32x8 { return view[u32x8](columns[min(first+j, len(columns)-1)][offset:]) }
		x0, x1, x2, x3 := column(0), column(1), column(2), column(3)
		for i := range 2 * len(dst) {
			d := dst.half(i)
			d.set(apply8(&k, &k, limbs8{x0[i], x1[i], x2[i], x3[i]}).add(d.get()))
		}
	}
	archsimd.ClearAVXUpperBits()
}
