//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// Each kernel handles as many whole vectors, or packs of four, as it can. It returns the number of
// elements done, and the plain loop does the rest.

const packLen = 4 * Lanes

// packOf returns the first pack of s, which may be read only if s is so long.
func packOf(s []Elem) *pack16 { return unsafe.SliceData(view[pack16](s)) }

func (avx512) addBase(dst, a, b []Elem) int {
	p, d, x, y := k16.p, packOf(dst), packOf(a), packOf(b)
	for n := len(dst) / packLen; n > 0; d, x, y = advance(d, packSize), advance(x, packSize), advance(y, packSize) {
		d[0], d[1], d[2], d[3] = add16(x[0], y[0], p), add16(x[1], y[1], p), add16(x[2], y[2], p), add16(x[3], y[3], p)
		if n--; n == 0 {
			break
		}
	}
	done := len(dst) &^ (packLen - 1)
	archsimd.ClearAVXUpperBits()
	if done < len(dst) {
		done += avx2{}.addBase(dst[done:], a[done:], b[done:])
	}
	return done
}

func (avx512) subBase(dst, a, b []Elem) int {
	p, d, x, y := k16.p, packOf(dst), packOf(a), packOf(b)
	for n := len(dst) / packLen; n > 0; d, x, y = advance(d, packSize), advance(x, packSize), advance(y, packSize) {
		d[0], d[1], d[2], d[3] = sub16(x[0], y[0], p), sub16(x[1], y[1], p), sub16(x[2], y[2], p), sub16(x[3], y[3], p)
		if n--; n == 0 {
			break
		}
	}
	done := len(dst) &^ (packLen - 1)
	archsimd.ClearAVXUpperBits()
	if done < len(dst) {
		done += avx2{}.subBase(dst[done:], a[done:], b[done:])
	}
	return done
}

func (avx512) mulBase(dst, a, b []Elem) int {
	m, d, x, y := k16.modulus(), packOf(dst), packOf(a), packOf(b)
	for n := len(dst) / packLen; n > 0; d, x, y = advance(d, packSize), advance(x, packSize), advance(y, packSize) {
		d[0] = m.reduce(products16(x[0], y[0]))
		d[1] = m.reduce(products16(x[1], y[1]))
		d[2] = m.reduce(products16(x[2], y[2]))
		d[3] = m.reduce(products16(x[3], y[3]))
		if n--; n == 0 {
			break
		}
	}
	done := len(dst) &^ (packLen - 1)
	archsimd.ClearAVXUpperBits()
	if done < len(dst) {
		done += avx2{}.mulBase(dst[done:], a[done:], b[done:])
	}
	return done
}

func (avx512) sumProducts(dst []Elem, a, b [][]Elem) int {
	if len(a) == 1 {
		return avx512{}.mulBase(dst, a[0], b[0])
	}
	operand := func(x [][]Elem, j int) *u32x16 { return unsafe.SliceData(view[u32x16](x[min(j, len(a)-1)])) }
	sumProducts16(unsafe.SliceData(view[u32x16](dst)), operand(a, 0), operand(b, 0), operand(a, 1), operand(b, 1),
		operand(a, 2), operand(b, 2), operand(a, 3), operand(b, 3), len(a), len(dst)/Lanes)
	archsimd.ClearAVXUpperBits()
	return len(dst) &^ (Lanes - 1)
}

func sumProducts16(dst, x0, y0, x1, y1, x2, y2, x3, y3 *u32x16, count, n int) {
	m := k16.modulus()
	for at := uintptr(0); at < uintptr(n)*vectorSize; at += vectorSize {
		low, high := products16(*advance(x0, at), *advance(y0, at))
		l, h := products16(*advance(x1, at), *advance(y1, at))
		low, high = low.Add(l), high.Add(h)
		if count > 2 {
			l, h = products16(*advance(x2, at), *advance(y2, at))
			low, high = low.Add(l), high.Add(h)
			if count > 3 {
				l, h = products16(*advance(x3, at), *advance(y3, at))
				low, high = low.Add(l), high.Add(h)
			}
		}
		*advance(dst, at) = m.reduceWide(low, high)
	}
}

func (avx512) splitBase(even, odd, src []Elem) int {
	evens, odds, e := k16.evens, k16.odds, view[u32x16](even)
	o, s := view[u32x16](odd)[:len(e)], view[[2]u32x16](src)[:len(e)]
	for i := range e {
		a, b := s[i][0], s[i][1]
		e[i], o[i] = a.ConcatPermute(b, evens), a.ConcatPermute(b, odds)
	}
	archsimd.ClearAVXUpperBits()
	return len(e) * Lanes
}

func (avx512) fromBytes(dst []Elem, src []uint8) int {
	m, r, d := k16.modulus(), archsimd.BroadcastUint64x8(rSquared), view[u32x16](dst)
	s := view[archsimd.Uint8x16](src)[:len(d)]
	for i := range d {
		low, high := widen16(s[i].ExtendToUint32())
		d[i] = m.reduce(low.Mul(r), high.Mul(r))
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}

func (avx512) fromInt16s(dst []Elem, src []int16) int {
	m, r, d := k16.modulus(), archsimd.BroadcastUint64x8(rSquared), view[u32x16](dst)
	s := view[archsimd.Int16x16](src)[:len(d)]
	for i := range d {
		low, high := widen16(s[i].ExtendToInt32().AsUint32x16().Add(m.p))
		d[i] = m.reduce(low.Mul(r), high.Mul(r))
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}

func (avx512) fromInt32s(dst []Elem, src []int32) int {
	m, r, d := k16.modulus(), archsimd.BroadcastUint64x8(rSquared), view[u32x16](dst)
	twoP, s := m.p.Add(m.p), view[archsimd.Int32x16](src)[:len(d)]
	for i := range d {
		low, high := widen16(twoP.Masked(s[i].Less(archsimd.Int32x16{})).Add(s[i].AsUint32x16()))
		d[i] = m.reduce(low.Mul(r), high.Mul(r))
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}
