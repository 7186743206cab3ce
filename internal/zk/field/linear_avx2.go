//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// matrix8 maps limbs to limbs: output i is Σ_j matrix8[i][j]·x_j.
type matrix8 [4][4]u32x8

type matrix8Space [unsafe.Sizeof(matrix8{}) + 64]byte

// product returns the matrix that multiplies by e.
func (space *matrix8Space) product(e *Ext) *matrix8 {
	k, c, p := aligned[matrix8](space[:]), splatExt8(e), k8.p
	w1, w2, w3 := triple8(c.l1, p), triple8(c.l2, p), triple8(c.l3, p)
	k[0][0], k[0][1], k[0][2], k[0][3] = c.l0, w3, w2, w1
	k[1][0], k[1][1], k[1][2], k[1][3] = c.l1, c.l0, w3, w2
	k[2][0], k[2][1], k[2][2], k[2][3] = c.l2, c.l1, c.l0, w3
	k[3][0], k[3][1], k[3][2], k[3][3] = c.l3, c.l2, c.l1, c.l0
	return k
}

// setColumns takes the first four coefficients, with zeros past their end.
func (k *matrix8) setColumns(coefs []Ext) {
	for j := range 4 {
		c := splatExt8(coefficient(coefs, j))
		k[0][j], k[1][j], k[2][j], k[3][j] = c.l0, c.l1, c.l2, c.l3
	}
}

// dot multiplies even lanes only.
func (x limbs8) dot(k *[4]u32x8) u32x8 {
	return x.l0.MulWidenEven(k[0]).Add(x.l1.MulWidenEven(k[1])).
		Add(x.l2.MulWidenEven(k[2])).Add(x.l3.MulWidenEven(k[3])).AsUint32x8()
}

// A walk8 says how the operands of applyAdd8 move.
type walk8 struct {
	addend uintptr // a mask of its steps: likeVec, or zero for a constant
	inputs uintptr // otherStep for the limbs of a Vec, or zero for columns
}

const likeVec = ^uintptr(0)

// applyAdd8 sets n halves of dst to a + k·x.
func applyAdd8(dst, a *halfPack, k *matrix8, x0, x1, x2, x3 *u32x8, n int, w walk8) {
	for c, step, by := k8, uintptr(firstStep), firstStep^w.inputs; ; step ^= otherStep {
		x := limbs8{*x0, *x1, *x2, *x3}
		y := limbs8{odd8(x.l0, c.odds), odd8(x.l1, c.odds), odd8(x.l2, c.odds), odd8(x.l3, c.odds)}
		m := modulus8{c.p, c.inverse}
		dst[0] = add8(m.reduceWide(x.dot(&k[0]), y.dot(&k[0])), a[0], m.p)
		dst[2] = add8(m.reduceWide(x.dot(&k[1]), y.dot(&k[1])), a[2], m.p)
		dst[4] = add8(m.reduceWide(x.dot(&k[2]), y.dot(&k[2])), a[4], m.p)
		dst[6] = add8(m.reduceWide(x.dot(&k[3]), y.dot(&k[3])), a[6], m.p)
		if n--; n == 0 {
			return
		}
		dst, a, by = advance(dst, step), advance(a, step&w.addend), by^w.inputs
		x0, x1, x2, x3 = advance(x0, by), advance(x1, by), advance(x2, by), advance(x3, by)
	}
}

// applyAddTwo8 is applyAdd8 with two columns.
func applyAddTwo8(dst, a *halfPack, k *matrix8, x0, x1 *u32x8, n int, addend uintptr) {
	m, odds := modulus8{k8.p, k8.inverse}, k8.odds
	for step := uintptr(firstStep); ; step ^= otherStep {
		x, y := twoLimbs8{*x0, *x1}, twoLimbs8{odd8(*x0, odds), odd8(*x1, odds)}
		dst[0] = add8(m.reduce(x.dot(k[0][0], k[0][1]), y.dot(k[0][0], k[0][1])), a[0], m.p)
		dst[2] = add8(m.reduce(x.dot(k[1][0], k[1][1]), y.dot(k[1][0], k[1][1])), a[2], m.p)
		dst[4] = add8(m.reduce(x.dot(k[2][0], k[2][1]), y.dot(k[2][0], k[2][1])), a[4], m.p)
		dst[6] = add8(m.reduce(x.dot(k[3][0], k[3][1]), y.dot(k[3][0], k[3][1])), a[6], m.p)
		if n--; n == 0 {
			return
		}
		dst, a, x0, x1 = advance(dst, step), advance(a, step&addend), advance(x0, firstStep), advance(x1, firstStep)
	}
}

type twoLimbs8 struct{ l0, l1 u32x8 }

func (x twoLimbs8) dot(k0, k1 u32x8) u32x8 {
	return x.l0.MulWidenEven(k0).Add(x.l1.MulWidenEven(k1)).AsUint32x8()
}

// noHalf is what a kernel adds when it has nothing to add.
var noHalf = aligned[halfPack](make([]byte, unsafe.Sizeof(Pack{})+64))

func (avx2) scale(dst, a Vec, c *Ext) {
	if len(dst) > 0 {
		var space matrix8Space
		k, x := space.product(c), a.half(0)
		applyAdd8(dst.half(0), noHalf, k, &x[0], &x[2], &x[4], &x[6], 2*len(dst), walk8{0, otherStep})
		archsimd.ClearAVXUpperBits()
	}
}

func (avx2) addScaled(dst, a, b Vec, c *Ext) {
	if len(dst) > 0 {
		var space matrix8Space
		k, x := space.product(c), b.half(0)
		applyAdd8(dst.half(0), a.half(0), k, &x[0], &x[2], &x[4], &x[6], 2*len(dst), walk8{likeVec, otherStep})
		archsimd.ClearAVXUpperBits()
	}
}

func (avx2) fold(dst, src Vec, r *Ext) {
	if len(dst) > 0 {
		var space matrix8Space
		k, d := space.product(r), dst.half(0)
		fold8(d, d, (*[8]u32x8)(unsafe.Pointer(&src[0])), k, len(src), otherStep)
		archsimd.ClearAVXUpperBits()
	}
}

// fold8 leaves the even elements in dst, and reads them back as a. other is otherStep if the packs of dst are neighbours.
func fold8(dst, a *halfPack, src *[8]u32x8, k *matrix8, n int, other uintptr) {
	for c, step := k8, uintptr(firstStep); ; step ^= other {
		var x limbs8
		p := c.p
		even, odd := split8(src[0], src[1])
		dst[0], x.l0 = even, sub8(odd, even, p)
		even, odd = split8(src[2], src[3])
		dst[2], x.l1 = even, sub8(odd, even, p)
		even, odd = split8(src[4], src[5])
		dst[4], x.l2 = even, sub8(odd, even, p)
		even, odd = split8(src[6], src[7])
		dst[6], x.l3 = even, sub8(odd, even, p)
		y := limbs8{odd8(x.l0, c.odds), odd8(x.l1, c.odds), odd8(x.l2, c.odds), odd8(x.l3, c.odds)}
		m := modulus8{p, c.inverse}
		dst[0] = add8(m.reduceWide(x.dot(&k[0]), y.dot(&k[0])), a[0], m.p)
		dst[2] = add8(m.reduceWide(x.dot(&k[1]), y.dot(&k[1])), a[2], m.p)
		dst[4] = add8(m.reduceWide(x.dot(&k[2]), y.dot(&k[2])), a[4], m.p)
		dst[6] = add8(m.reduceWide(x.dot(&k[3]), y.dot(&k[3])), a[6], m.p)
		if n--; n == 0 {
			return
		}
		dst, a, src = advance(dst, step), advance(a, step), advance(src, unsafe.Sizeof(*src))
	}
}

func (avx2) foldBase(dst Vec, src []Elem, r *Ext) {
	m, odds, c, s := modulus8{k8.p, k8.inverse}, k8.odds, splatExt8(r), view[[2]u32x8](src)
	for i := range s {
		even, odd := split8(s[i][0], s[i][1])
		d, x := dst.half(i), sub8(odd, even, m.p)
		y := odd8(x, odds)
		d[0] = add8(even, m.reduce(x.MulWidenEven(c.l0).AsUint32x8(), y.MulWidenEven(c.l0).AsUint32x8()), m.p)
		d[2] = m.reduce(x.MulWidenEven(c.l1).AsUint32x8(), y.MulWidenEven(c.l1).AsUint32x8())
		d[4] = m.reduce(x.MulWidenEven(c.l2).AsUint32x8(), y.MulWidenEven(c.l2).AsUint32x8())
		d[6] = m.reduce(x.MulWidenEven(c.l3).AsUint32x8(), y.MulWidenEven(c.l3).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
}

// combine adds the combination to c, or to dst if c is nil. It takes four columns at a time.
func (avx2) combine(dst Vec, c *Ext, columns [][]Elem, offset int, coefs []Ext) {
	if len(dst) == 0 {
		return
	}
	var space [unsafe.Sizeof(matrix8{}) + unsafe.Sizeof(halfPack{}) + 64]byte
	s := aligned[struct {
		k        matrix8
		constant halfPack
	}](space[:])
	k, d, a, addend := &s.k, dst.half(0), dst.half(0), likeVec
	if c != nil {
		x := splatExt8(c)
		a, addend = &s.constant, 0
		a[0], a[2], a[4], a[6] = x.l0, x.l1, x.l2, x.l3
	}
	for first := 0; first < len(columns); first, a, addend = first+4, d, likeVec {
		// A short last group repeats a column, with coefficient zero.
		x := func(j int) *u32x8 { return (*u32x8)(unsafe.Pointer(&columns[min(first+j, len(columns)-1)][offset])) }
		k.setColumns(coefs[first:])
		if len(columns)-first <= 2 {
			applyAddTwo8(d, a, k, x(0), x(1), 2*len(dst), addend)
		} else {
			applyAdd8(d, a, k, x(0), x(1), x(2), x(3), 2*len(dst), walk8{addend, 0})
		}
	}
	archsimd.ClearAVXUpperBits()
}
