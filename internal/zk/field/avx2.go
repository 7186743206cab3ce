//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx2 holds the kernels for 256-bit vectors, which work on half a pack at a
// time. What is said of avx512 holds of them too.
type avx2 struct{}

type (
	u32x8 = archsimd.Uint32x8
	u64x4 = archsimd.Uint64x4
)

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
	p := k8[0]
	return limbs8{add8(x.l0, y.l0, p), add8(x.l1, y.l1, p), add8(x.l2, y.l2, p), add8(x.l3, y.l3, p)}
}

// odd8 moves the odd lanes to where MulEvenWiden reads.
func odd8(x u32x8) u32x8 { return x.PermuteScalarsGrouped(1, 1, 3, 3) }

type modulus8 struct{ p, inverse u32x8 }

func newModulus8() modulus8 { return modulus8{k8[0], k8[1]} }

// reduceWide is the scalar reduceWide, for the even and the odd lanes.
func (m modulus8) reduceWide(even, odd u32x8) u32x8 {
	x := even.SelectFromPairGrouped(1, 3, 5, 7, odd)
	x = x.Min(x.Sub(m.p)).Sub(even.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8().
		SelectFromPairGrouped(1, 3, 5, 7, odd.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8()))
	return x.Min(x.Add(m.p)).PermuteScalarsGrouped(0, 2, 1, 3)
}

// reduce is the scalar reduce, for the even and the odd lanes.
func (m modulus8) reduce(even, odd u32x8) u32x8 {
	x := even.SelectFromPairGrouped(1, 3, 5, 7, odd).Sub(even.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8().
		SelectFromPairGrouped(1, 3, 5, 7, odd.MulEvenWiden(m.inverse).AsUint32x8().MulEvenWiden(m.p).AsUint32x8()))
	return x.Min(x.Add(m.p)).PermuteScalarsGrouped(0, 2, 1, 3)
}

// split8 returns the even and odd elements of a followed by b.
func split8(a, b u32x8) (even, odd u32x8) {
	a, b = a.Select128FromPair(0, 2, b), a.Select128FromPair(1, 3, b)
	return a.SelectFromPairGrouped(0, 2, 4, 6, b), a.SelectFromPairGrouped(1, 3, 5, 7, b)
}

// The work on half a pack is a function of its own, for the reasons given at avx512.
// Constants are read from memory: a broadcast from a general register is slow.

// k8 is P, its inverse, and then P·2^32 and 32 in 64-bit lanes. It is made without vector
// instructions, since it is made on every processor.
var k8 = func() *[4]u32x8 {
	k := aligned[[4][8]uint32](make([]byte, 3*64))
	for i := range 8 {
		k[0][i], k[1][i], k[2][i], k[3][i] = P, pInverse, P*uint32(i%2), 32*uint32(1-i%2)
	}
	return (*[4]u32x8)(unsafe.Pointer(k))
}()

func triple8(a, p u32x8) u32x8 {
	b := a.Add(a)
	b = b.Min(b.Sub(p)).Add(a)
	return b.Min(b.Sub(p))
}

// matrix8 maps limbs to limbs: output i is Σ_j matrix8[i][j]·x_j.
type matrix8 [4][4]u32x8

type matrix8Space [unsafe.Sizeof(matrix8{}) + 64]byte

// setProduct makes the matrix multiply by c.
func (k *matrix8) setProduct(e *Ext) {
	c, p := splatExt8(e), k8[0]
	w1, w2, w3 := triple8(c.l1, p), triple8(c.l2, p), triple8(c.l3, p)
	k[0][0], k[0][1], k[0][2], k[0][3] = c.l0, w3, w2, w1
	k[1][0], k[1][1], k[1][2], k[1][3] = c.l1, c.l0, w3, w2
	k[2][0], k[2][1], k[2][2], k[2][3] = c.l2, c.l1, c.l0, w3
	k[3][0], k[3][1], k[3][2], k[3][3] = c.l3, c.l2, c.l1, c.l0
}

func splatExt8(c *Ext) limbs8 { return limbs8{splat8(c[0]), splat8(c[1]), splat8(c[2]), splat8(c[3])} }

// dot multiplies even lanes only.
func (x limbs8) dot(k0, k1, k2, k3 *u32x8) u32x8 {
	return x.l0.MulEvenWiden(*k0).Add(x.l1.MulEvenWiden(*k1)).Add(x.l2.MulEvenWiden(*k2)).Add(x.l3.MulEvenWiden(*k3)).AsUint32x8()
}

// noHalf is what a kernel adds when it has nothing to add.
var noHalf = aligned[halfPack](make([]byte, unsafe.Sizeof(Pack{})+64))

// applyAdd8 sets dst = a + k·x.
func applyAdd8(dst, a *halfPack, k *matrix8, x limbs8) {
	m, odd := newModulus8(), limbs8{odd8(x.l0), odd8(x.l1), odd8(x.l2), odd8(x.l3)}
	dst[0] = add8(m.reduceWide(x.dot(&k[0][0], &k[0][1], &k[0][2], &k[0][3]), odd.dot(&k[0][0], &k[0][1], &k[0][2], &k[0][3])), a[0], m.p)
	dst[2] = add8(m.reduceWide(x.dot(&k[1][0], &k[1][1], &k[1][2], &k[1][3]), odd.dot(&k[1][0], &k[1][1], &k[1][2], &k[1][3])), a[2], m.p)
	dst[4] = add8(m.reduceWide(x.dot(&k[2][0], &k[2][1], &k[2][2], &k[2][3]), odd.dot(&k[2][0], &k[2][1], &k[2][2], &k[2][3])), a[4], m.p)
	dst[6] = add8(m.reduceWide(x.dot(&k[3][0], &k[3][1], &k[3][2], &k[3][3]), odd.dot(&k[3][0], &k[3][1], &k[3][2], &k[3][3])), a[6], m.p)
}

// multiplier8 multiplies by eight different values. The matrix of each is constant along
// its diagonals, and these are the diagonals, for the even lanes and for the odd.
type multiplier8 struct{ even, odd [7]u32x8 }

type multiplier8Space [unsafe.Sizeof(multiplier8{}) + 64]byte

// mul sets dst = a·b.
func (k *multiplier8) mul(dst, a, b *halfPack) {
	m, e, o := newModulus8(), &k.even, &k.odd
	b0, b1, b2, b3 := b[0], b[2], b[4], b[6]
	w1, w2, w3 := triple8(b1, m.p), triple8(b2, m.p), triple8(b3, m.p)
	e[0], e[1], e[2], e[3], e[4], e[5], e[6] = w1, w2, w3, b0, b1, b2, b3
	o[0], o[1], o[2], o[3], o[4], o[5], o[6] = odd8(w1), odd8(w2), odd8(w3), odd8(b0), odd8(b1), odd8(b2), odd8(b3)
	x := limbs8{a[0], a[2], a[4], a[6]}
	odd := limbs8{odd8(x.l0), odd8(x.l1), odd8(x.l2), odd8(x.l3)}
	dst[6] = m.reduceWide(x.dot(&e[6], &e[5], &e[4], &e[3]), odd.dot(&o[6], &o[5], &o[4], &o[3]))
	dst[4] = m.reduceWide(x.dot(&e[5], &e[4], &e[3], &e[2]), odd.dot(&o[5], &o[4], &o[3], &o[2]))
	dst[2] = m.reduceWide(x.dot(&e[4], &e[3], &e[2], &e[1]), odd.dot(&o[4], &o[3], &o[2], &o[1]))
	dst[0] = m.reduceWide(x.dot(&e[3], &e[2], &e[1], &e[0]), odd.dot(&o[3], &o[2], &o[1], &o[0]))
}
