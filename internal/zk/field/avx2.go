//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx2 holds the kernels for 256-bit vectors, which work on half a pack at a
// time. They are built from few parts rather than tuned.
type avx2 struct{}

type u32x8 = archsimd.Uint32x8

// limbs8 is eight Ext values in registers.
type limbs8 struct{ l0, l1, l2, l3 u32x8 }

// halfPack is the first or last eight lanes of a Pack. Its odd entries belong to
// the other half.
type halfPack [7]u32x8

func (v Vec) half(i int) *halfPack { return (*halfPack)(unsafe.Pointer(&v[i>>1][0][i&1*8])) }

func (h *halfPack) get() limbs8  { return limbs8{h[0], h[2], h[4], h[6]} }
func (h *halfPack) set(x limbs8) { h[0], h[2], h[4], h[6] = x.l0, x.l1, x.l2, x.l3 }

func splat8(a Elem) u32x8 { return archsimd.BroadcastUint32x8(uint32(a)) }

func add8(a, b, p u32x8) u32x8 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub8(a, b, p u32x8) u32x8 { a = a.Sub(b); return a.Min(a.Add(p)) }

func (x limbs8) add(y limbs8) limbs8 {
	p := splat8(P)
	return limbs8{add8(x.l0, y.l0, p), add8(x.l1, y.l1, p), add8(x.l2, y.l2, p), add8(x.l3, y.l3, p)}
}

// odd8 moves the odd lanes to where MulEvenWiden reads.
func odd8(x u32x8) u32x8 { return x.PermuteScalarsGrouped(1, 1, 3, 3) }

type modulus8 struct{ p, inverse u32x8 }

func newModulus8() modulus8 { return modulus8{splat8(P), splat8(pInverse)} }

// reduceWide is the scalar reduceWide, for the even and the odd lanes.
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

// matrix8 maps limbs to limbs: output i is Σ_j matrix8[i][j]·x_j.
type matrix8 [4][4]u32x8

// setProduct makes the matrix multiply by c.
func (k *matrix8) setProduct(c limbs8) {
	p := splat8(P)
	w1, w2, w3 := add8(add8(c.l1, c.l1, p), c.l1, p), add8(add8(c.l2, c.l2, p), c.l2, p), add8(add8(c.l3, c.l3, p), c.l3, p)
	k[0][0], k[0][1], k[0][2], k[0][3] = c.l0, w3, w2, w1
	k[1][0], k[1][1], k[1][2], k[1][3] = c.l1, c.l0, w3, w2
	k[2][0], k[2][1], k[2][2], k[2][3] = c.l2, c.l1, c.l0, w3
	k[3][0], k[3][1], k[3][2], k[3][3] = c.l3, c.l2, c.l1, c.l0
}

func splatExt8(c *Ext) limbs8 { return limbs8{splat8(c[0]), splat8(c[1]), splat8(c[2]), splat8(c[3])} }

// dot multiplies even lanes only.
func (x limbs8) dot(row *[4]u32x8) u32x8 {
	return x.l0.MulEvenWiden(row[0]).Add(x.l1.MulEvenWiden(row[1])).
		Add(x.l2.MulEvenWiden(row[2])).Add(x.l3.MulEvenWiden(row[3])).AsUint32x8()
}

// apply8 returns forEven·x in the even lanes. The odd lanes use the even lanes
// of forOdd.
func apply8(forEven, forOdd *matrix8, x limbs8) limbs8 {
	m, odd := newModulus8(), limbs8{odd8(x.l0), odd8(x.l1), odd8(x.l2), odd8(x.l3)}
	return limbs8{
		m.reduceWide(x.dot(&forEven[0]), odd.dot(&forOdd[0])), m.reduceWide(x.dot(&forEven[1]), odd.dot(&forOdd[1])),
		m.reduceWide(x.dot(&forEven[2]), odd.dot(&forOdd[2])), m.reduceWide(x.dot(&forEven[3]), odd.dot(&forOdd[3])),
	}
}

// multiplier8 is room to multiply by eight different values.
type multiplier8 struct{ forEven, forOdd matrix8 }

func (k *multiplier8) mul(a, b *halfPack) limbs8 {
	k.forEven.setProduct(b.get())
	k.forOdd.setProduct(limbs8{odd8(b[0]), odd8(b[2]), odd8(b[4]), odd8(b[6])})
	return apply8(&k.forEven, &k.forOdd, a.get())
}
