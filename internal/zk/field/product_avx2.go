//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

func triple8(a, p u32x8) u32x8 {
	twice := a.Add(a)
	a = twice.Min(twice.Sub(p)).Add(a)
	return a.Min(a.Sub(p))
}

// times multiplies even lanes only.
func (x limbs8) times(k0, k1, k2, k3 u32x8) u32x8 {
	return x.l0.MulWidenEven(k0).Add(x.l1.MulWidenEven(k1)).Add(x.l2.MulWidenEven(k2)).Add(x.l3.MulWidenEven(k3)).AsUint32x8()
}

// mulAdd8 sets n halves of dst to a·b, or adds that to them. The even lanes' sums wait in memory, which is
// given twice so that the compiler doesn't keep them in registers.
func mulAdd8(dst, a, b *halfPack, n int, add bool, even, same *[4]u32x8) {
	for k, step := k8, uintptr(firstStep); ; step ^= otherStep {
		x, b0, b1, b2, b3 := limbs8{a[0], a[2], a[4], a[6]}, b[0], b[2], b[4], b[6]
		w1, w2, w3 := triple8(b1, k.p), triple8(b2, k.p), triple8(b3, k.p)
		same[0], same[1] = x.times(b0, w3, w2, w1), x.times(b1, b0, w3, w2)
		same[2], same[3] = x.times(b2, b1, b0, w3), x.times(b3, b2, b1, b0)
		odds, b0, b1, b2, b3 := k.odds, odd8(b0, k.odds), odd8(b1, k.odds), odd8(b2, k.odds), odd8(b3, k.odds)
		p, x := k.p, limbs8{odd8(x.l0, odds), odd8(x.l1, odds), odd8(x.l2, odds), odd8(x.l3, odds)}
		m, w1, w2, w3 := modulus8{p, k.inverse}, odd8(w1, odds), odd8(w2, odds), odd8(w3, odds)
		c0, c1 := m.reduceWide(even[0], x.times(b0, w3, w2, w1)), m.reduceWide(even[1], x.times(b1, b0, w3, w2))
		c2, c3 := m.reduceWide(even[2], x.times(b2, b1, b0, w3)), m.reduceWide(even[3], x.times(b3, b2, b1, b0))
		if add {
			c0, c1, c2, c3 = add8(c0, dst[0], m.p), add8(c1, dst[2], m.p), add8(c2, dst[4], m.p), add8(c3, dst[6], m.p)
		}
		dst[0], dst[2], dst[4], dst[6] = c0, c1, c2, c3
		if n--; n == 0 {
			return
		}
		dst, a, b = advance(dst, step), advance(a, step), advance(b, step)
	}
}

type evenSpace [4*32 + 64]byte

func (avx2) mul(dst, a, b Vec) {
	if len(dst) == 0 {
		return
	}
	var space evenSpace
	even := aligned[[4]u32x8](space[:])
	mulAdd8(dst.half(0), a.half(0), b.half(0), 2*len(dst), false, even, even)
	archsimd.ClearAVXUpperBits()
}

func (avx2) mulSum(dst, a, b, c, d Vec) {
	if len(dst) == 0 {
		return
	}
	// The product that reads dst goes first.
	reads := func(x, y Vec) bool { return &dst[0] == &x[0] || &dst[0] == &y[0] }
	if reads(c, d) {
		a, b, c, d = c, d, a, b
	}
	if reads(c, d) {
		plain{}.mulSum(dst, a, b, c, d)
		return
	}
	var space evenSpace
	even := aligned[[4]u32x8](space[:])
	mulAdd8(dst.half(0), a.half(0), b.half(0), 2*len(dst), false, even, even)
	mulAdd8(dst.half(0), c.half(0), d.half(0), 2*len(dst), true, even, even)
	archsimd.ClearAVXUpperBits()
}

// Inner products add up 64-bit numbers without reducing them, as two sums: of the numbers
// modulo 2^64, and of their upper words. Between them they give the whole sum.

// wideTotal is the Montgomery reduction of such a pair, to which fewer than 2^29 numbers were added in each lane.
func wideTotal(s *[2][4]uint64) Elem {
	wrapped, high := s[0][0]+s[0][1]+s[0][2]+s[0][3], s[1][0]+s[1][1]+s[1][2]+s[1][3]
	return reduceWide(wrapped - high<<32).Add(Elem(high % P))
}

// lanes8 is a vector, and its odd lanes moved to where MulWidenEven reads.
type lanes8 struct{ even, odd u32x8 }

func (x lanes8) dot(y lanes8) u64x4 {
	return x.even.MulWidenEven(y.even).Add(x.odd.MulWidenEven(y.odd))
}

// dot keeps a pair of sums for each coefficient of X^0 to X^6.
func (avx2) dot(a, b Vec) Ext {
	if len(a) == 0 {
		return Ext{}
	}
	var space sumSpace
	s := aligned[Sum](space[:])
	addProducts8((*[14]u64x4)(unsafe.Pointer(s)), a.half(0), b.half(0), 2*len(a))
	archsimd.ClearAVXUpperBits()
	return avx2{}.total(s)
}

// addProducts8 takes two limbs of a at a time, so that a number has four products at most.
func addProducts8(c *[14]u64x4, a, b *halfPack, n int) {
	for k, word, step := k8, k8.word, uintptr(firstStep); ; step ^= otherStep {
		y0, y1 := lanes8{b[0], odd8(b[0], k.odds)}, lanes8{b[2], odd8(b[2], k.odds)}
		y2, y3 := lanes8{b[4], odd8(b[4], k.odds)}, lanes8{b[6], odd8(b[6], k.odds)}
		u, v := lanes8{a[0], odd8(a[0], k.odds)}, lanes8{a[2], odd8(a[2], k.odds)}
		s := u.dot(y0)
		c[0], c[1] = s.Add(c[0]), s.ShiftRight(word).Add(c[1])
		s = u.dot(y1).Add(v.dot(y0))
		c[2], c[3] = s.Add(c[2]), s.ShiftRight(word).Add(c[3])
		s = u.dot(y2).Add(v.dot(y1))
		c[4], c[5] = s.Add(c[4]), s.ShiftRight(word).Add(c[5])
		s = u.dot(y3).Add(v.dot(y2))
		c[6], c[7] = s.Add(c[6]), s.ShiftRight(word).Add(c[7])
		s = v.dot(y3)
		c[8], c[9] = s.Add(c[8]), s.ShiftRight(word).Add(c[9])
		u, v = lanes8{a[4], odd8(a[4], k.odds)}, lanes8{a[6], odd8(a[6], k.odds)}
		s = u.dot(y0)
		c[4], c[5] = s.Add(c[4]), s.ShiftRight(word).Add(c[5])
		s = u.dot(y1).Add(v.dot(y0))
		c[6], c[7] = s.Add(c[6]), s.ShiftRight(word).Add(c[7])
		s = u.dot(y2).Add(v.dot(y1))
		c[8], c[9] = s.Add(c[8]), s.ShiftRight(word).Add(c[9])
		s = u.dot(y3).Add(v.dot(y2))
		c[10], c[11] = s.Add(c[10]), s.ShiftRight(word).Add(c[11])
		s = v.dot(y3)
		c[12], c[13] = s.Add(c[12]), s.ShiftRight(word).Add(c[13])
		if n--; n == 0 {
			return
		}
		a, b = advance(a, step), advance(b, step)
	}
}

func (avx2) dotBase(a Vec, b []Elem) Ext {
	if len(a) == 0 {
		return Ext{}
	}
	var space [8*32 + 64]byte
	sums := aligned[[8]u64x4](space[:])
	addBaseProducts8(sums, (*[8]u32x8)(unsafe.Pointer(&a[0])), (*[2]u32x8)(unsafe.Pointer(&b[0])), len(a))
	archsimd.ClearAVXUpperBits()
	c := (*[4][2][4]uint64)(unsafe.Pointer(sums))
	return Ext{wideTotal(&c[0]), wideTotal(&c[1]), wideTotal(&c[2]), wideTotal(&c[3])}
}

func addBaseProducts8(c *[8]u64x4, a *[8]u32x8, b *[2]u32x8, n int) {
	for word, odds := k8.word, k8.odds; ; {
		y0, y1 := lanes8{b[0], odd8(b[0], odds)}, lanes8{b[1], odd8(b[1], odds)}
		s := lanes8{a[0], odd8(a[0], odds)}.dot(y0).Add(lanes8{a[1], odd8(a[1], odds)}.dot(y1))
		c[0], c[1] = s.Add(c[0]), s.ShiftRight(word).Add(c[1])
		s = lanes8{a[2], odd8(a[2], odds)}.dot(y0).Add(lanes8{a[3], odd8(a[3], odds)}.dot(y1))
		c[2], c[3] = s.Add(c[2]), s.ShiftRight(word).Add(c[3])
		s = lanes8{a[4], odd8(a[4], odds)}.dot(y0).Add(lanes8{a[5], odd8(a[5], odds)}.dot(y1))
		c[4], c[5] = s.Add(c[4]), s.ShiftRight(word).Add(c[5])
		s = lanes8{a[6], odd8(a[6], odds)}.dot(y0).Add(lanes8{a[7], odd8(a[7], odds)}.dot(y1))
		c[6], c[7] = s.Add(c[6]), s.ShiftRight(word).Add(c[7])
		if n--; n == 0 {
			return
		}
		a, b = advance(a, unsafe.Sizeof(*a)), advance(b, unsafe.Sizeof(*b))
	}
}
