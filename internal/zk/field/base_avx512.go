//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// Each kernel handles as many whole vectors as it can. It returns the number of elements done, and
// the plain loop does the rest.

func (avx512) addBase(dst, a, b []Elem) int {
	p, d := k16.p, view[u32x16](dst)
	x, y := view[u32x16](a)[:len(d)], view[u32x16](b)[:len(d)]
	for i := range d {
		d[i] = add16(x[i], y[i], p)
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}

func (avx512) subBase(dst, a, b []Elem) int {
	p, d := k16.p, view[u32x16](dst)
	x, y := view[u32x16](a)[:len(d)], view[u32x16](b)[:len(d)]
	for i := range d {
		d[i] = sub16(x[i], y[i], p)
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}

func (avx512) mulBase(dst, a, b []Elem) int {
	m, d := k16.modulus(), view[u32x16](dst)
	x, y := view[u32x16](a)[:len(d)], view[u32x16](b)[:len(d)]
	for i := range d {
		xLow, xHigh := widen16(x[i])
		yLow, yHigh := widen16(y[i])
		d[i] = m.reduce(xLow.Mul(yLow), xHigh.Mul(yHigh))
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
}

func (avx512) sumProducts(dst []Elem, a, b [][]Elem) int {
	if len(a) == 1 {
		return avx512{}.mulBase(dst, a[0], b[0])
	}
	m, d, b := k16.modulus(), view[u32x16](dst), b[:len(a)]
	for i := range d {
		var low, high u64x8
		for j := range a {
			xLow, xHigh := widen16(*advance((*u32x16)(unsafe.Pointer(unsafe.SliceData(a[j]))), uintptr(i)*64))
			yLow, yHigh := widen16(*advance((*u32x16)(unsafe.Pointer(unsafe.SliceData(b[j]))), uintptr(i)*64))
			low, high = low.Add(xLow.Mul(yLow)), high.Add(xHigh.Mul(yHigh))
		}
		d[i] = m.reduceWide(low, high)
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * Lanes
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
