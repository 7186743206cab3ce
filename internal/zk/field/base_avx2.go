//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

func (avx2) addBase(dst, a, b []Elem) int {
	p, d, x, y := k8[0], view[u32x8](dst), view[u32x8](a), view[u32x8](b)
	for i := range d {
		d[i] = add8(x[i], y[i], p)
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) subBase(dst, a, b []Elem) int {
	p, d, x, y := k8[0], view[u32x8](dst), view[u32x8](a), view[u32x8](b)
	for i := range d {
		d[i] = sub8(x[i], y[i], p)
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) mulBase(dst, a, b []Elem) int {
	m, d, x, y := newModulus8(), view[u32x8](dst), view[u32x8](a), view[u32x8](b)
	for i := range d {
		d[i] = m.reduceWide(x[i].MulEvenWiden(y[i]).AsUint32x8(), odd8(x[i]).MulEvenWiden(odd8(y[i])).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) splitBase(even, odd, src []Elem) int {
	e, o, s := view[u32x8](even), view[u32x8](odd), view[[2]u32x8](src)
	for i := range e {
		e[i], o[i] = split8(s[i][0], s[i][1])
	}
	archsimd.ClearAVXUpperBits()
	return len(e) * 8
}

func (avx2) fromBytes(dst []Elem, src []uint8) int {
	m, r, d, s := newModulus8(), splat8(rSquared), view[[2]u32x8](dst), view[archsimd.Uint8x16](src)
	for i := range d {
		wide := s[i].ExtendToUint16()
		x, y := wide.GetLo().ExtendToUint32(), wide.GetHi().ExtendToUint32()
		d[i][0] = m.reduceWide(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
		d[i][1] = m.reduceWide(y.MulEvenWiden(r).AsUint32x8(), odd8(y).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 16
}

func (avx2) fromInt16s(dst []Elem, src []int16) int {
	m, r, d, s := newModulus8(), splat8(rSquared), view[u32x8](dst), view[archsimd.Int16x8](src)
	for i := range d {
		x := s[i].ExtendToInt32().AsUint32x8().Add(m.p)
		d[i] = m.reduceWide(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) fromInt32s(dst []Elem, src []int32) int {
	m, r, d, s := newModulus8(), splat8(rSquared), view[u32x8](dst), view[archsimd.Int32x8](src)
	twoP := m.p.Add(m.p)
	for i := range d {
		x := twoP.Masked(s[i].Less(archsimd.Int32x8{})).Add(s[i].AsUint32x8())
		d[i] = m.reduceWide(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}
