//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// Each kernel handles as many whole vectors, or groups of four, as it can. It returns the number of
// elements done, and the plain loop does the rest.

type group8 = [4]u32x8

// groupOf returns the first group of s, which may be read only if s is so long.
func groupOf(s []Elem) *group8 { return unsafe.SliceData(view[group8](s)) }

const groupLen, groupSize = 32, unsafe.Sizeof(group8{})

func (avx2) addBase(dst, a, b []Elem) int {
	p, d, x, y := k8.p, groupOf(dst), groupOf(a), groupOf(b)
	for n := len(dst) / groupLen; n > 0; d, x, y = advance(d, groupSize), advance(x, groupSize), advance(y, groupSize) {
		d[0], d[1], d[2], d[3] = add8(x[0], y[0], p), add8(x[1], y[1], p), add8(x[2], y[2], p), add8(x[3], y[3], p)
		if n--; n == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ (groupLen - 1)
}

func (avx2) subBase(dst, a, b []Elem) int {
	p, d, x, y := k8.p, groupOf(dst), groupOf(a), groupOf(b)
	for n := len(dst) / groupLen; n > 0; d, x, y = advance(d, groupSize), advance(x, groupSize), advance(y, groupSize) {
		d[0], d[1], d[2], d[3] = sub8(x[0], y[0], p), sub8(x[1], y[1], p), sub8(x[2], y[2], p), sub8(x[3], y[3], p)
		if n--; n == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ (groupLen - 1)
}

// products8 returns the products of the even lanes, and those of the odd lanes.
func products8(x, y u32x8, odds archsimd.Int8x32) (even, odd u32x8) {
	return x.MulWidenEven(y).AsUint32x8(), odd8(x, odds).MulWidenEven(odd8(y, odds)).AsUint32x8()
}

func (avx2) mulBase(dst, a, b []Elem) int {
	m, odds, d, x, y := modulus8{k8.p, k8.inverse}, k8.odds, groupOf(dst), groupOf(a), groupOf(b)
	for n := len(dst) / groupLen; n > 0; d, x, y = advance(d, groupSize), advance(x, groupSize), advance(y, groupSize) {
		d[0] = m.reduce(products8(x[0], y[0], odds))
		d[1] = m.reduce(products8(x[1], y[1], odds))
		d[2] = m.reduce(products8(x[2], y[2], odds))
		d[3] = m.reduce(products8(x[3], y[3], odds))
		if n--; n == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ (groupLen - 1)
}

func (avx2) sumProducts(dst []Elem, a, b [][]Elem) int {
	count := len(a)
	if count == 1 {
		return avx2{}.mulBase(dst, a[0], b[0])
	}
	operand := func(x [][]Elem, j int) *u32x8 { return unsafe.SliceData(view[u32x8](x[min(j, count-1)])) }
	sumProducts8(unsafe.SliceData(view[u32x8](dst)), operand(a, 0), operand(b, 0), operand(a, 1), operand(b, 1),
		operand(a, 2), operand(b, 2), operand(a, 3), operand(b, 3), count, len(dst)/8)
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ 7
}

func sumProducts8(dst, x0, y0, x1, y1, x2, y2, x3, y3 *u32x8, count, n int) {
	m, odds := modulus8{k8.p, k8.inverse}, k8.odds
	for at := uintptr(0); at < uintptr(n)*32; at += 32 {
		x, y := *advance(x0, at), *advance(y0, at)
		even, odd := x.MulWidenEven(y), odd8(x, odds).MulWidenEven(odd8(y, odds))
		x, y = *advance(x1, at), *advance(y1, at)
		even, odd = even.Add(x.MulWidenEven(y)), odd.Add(odd8(x, odds).MulWidenEven(odd8(y, odds)))
		if count > 2 {
			x, y = *advance(x2, at), *advance(y2, at)
			even, odd = even.Add(x.MulWidenEven(y)), odd.Add(odd8(x, odds).MulWidenEven(odd8(y, odds)))
			if count > 3 {
				x, y = *advance(x3, at), *advance(y3, at)
				even, odd = even.Add(x.MulWidenEven(y)), odd.Add(odd8(x, odds).MulWidenEven(odd8(y, odds)))
			}
		}
		*advance(dst, at) = m.reduceWide(even.AsUint32x8(), odd.AsUint32x8())
	}
}

func (avx2) splitBase(even, odd, src []Elem) int {
	e, o, s := groupOf(even), groupOf(odd), unsafe.SliceData(view[[8]u32x8](src))
	for n := len(even) / groupLen; n > 0; e, o, s = advance(e, groupSize), advance(o, groupSize), advance(s, 2*groupSize) {
		e[0], o[0] = split8(s[0], s[1])
		e[1], o[1] = split8(s[2], s[3])
		e[2], o[2] = split8(s[4], s[5])
		e[3], o[3] = split8(s[6], s[7])
		if n--; n == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(even) &^ (groupLen - 1)
}

// A converter8 turns signed integers into words, by a signed Montgomery product with 2^64 mod P. That is
// below P, so the product's upper word and that of its multiple of P are each within P/2 of zero.
type converter8 struct {
	p, inverse, r i32x8
	odds          archsimd.Int8x32
}

func newConverter8() converter8 {
	return converter8{k8.p.AsInt32x8(), k8.inverse.AsInt32x8(), splat8(rSquared).AsInt32x8(), k8.odds}
}

func (c converter8) words(x i32x8) u32x8 {
	even := x.MulWidenEven(c.r).AsInt32x8()
	odd := x.AsInt8x32().PermuteOrZeroGrouped(c.odds).AsInt32x8().MulWidenEven(c.r).AsInt32x8()
	even = even.Sub(even.MulWidenEven(c.inverse).AsInt32x8().MulWidenEven(c.p).AsInt32x8())
	odd = odd.Sub(odd.MulWidenEven(c.inverse).AsInt32x8().MulWidenEven(c.p).AsInt32x8())
	y := even.ConcatPermuteScalarsGrouped(1, 3, 5, 7, odd).AsUint32x8()
	return y.Min(y.Add(c.p.AsUint32x8())).PermuteScalarsGrouped(0, 2, 1, 3)
}

func (avx2) fromBytes(dst []Elem, src []uint8) int {
	c, d, s := newConverter8(), view[[2]u32x8](dst), view[archsimd.Uint8x16](src)
	for i := range d {
		wide := s[i].ExtendToUint16()
		d[i][0], d[i][1] = c.words(wide.GetLo().ExtendToUint32().AsInt32x8()), c.words(wide.GetHi().ExtendToUint32().AsInt32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 16
}

func (avx2) fromInt16s(dst []Elem, src []int16) int {
	c, d, s := newConverter8(), view[u32x8](dst), view[archsimd.Int16x8](src)
	for i := range d {
		d[i] = c.words(s[i].ExtendToInt32())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) fromInt32s(dst []Elem, src []int32) int {
	c, d, s := newConverter8(), groupOf(dst), unsafe.SliceData(view[[4]i32x8](src))
	for n := len(dst) / groupLen; n > 0; d, s = advance(d, groupSize), advance(s, groupSize) {
		d[0], d[1], d[2], d[3] = c.words(s[0]), c.words(s[1]), c.words(s[2]), c.words(s[3])
		if n--; n == 0 {
			break
		}
	}
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ (groupLen - 1)
}
