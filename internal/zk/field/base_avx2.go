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
		d[i] = m.reduce(x[i].MulEvenWiden(y[i]).AsUint32x8(), odd8(x[i]).MulEvenWiden(odd8(y[i])).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

// products8 is a sum of unreduced products, of the even lanes and of the odd.
type products8 struct{ even, odd u64x4 }

func product8(x, y u32x8) products8 {
	return products8{x.MulEvenWiden(y), x.PermuteScalarsGrouped(1, 1, 3, 3).MulEvenWiden(y.PermuteScalarsGrouped(1, 1, 3, 3))}
}

func (s products8) add(t products8) products8 { return products8{s.even.Add(t.even), s.odd.Add(t.odd)} }

func (avx2) sumProducts(dst []Elem, a, b [][]Elem) int {
	if len(a) == 1 {
		return avx2{}.mulBase(dst, a[0], b[0])
	}
	d := view[u32x8](dst)
	operand := func(x [][]Elem, j int) []u32x8 { return view[u32x8](x[min(j, len(x)-1)])[:len(d)] }
	x0, x1, x2, x3 := operand(a, 0), operand(a, 1), operand(a, 2), operand(a, 3)
	y0, y1, y2, y3 := operand(b, 0), operand(b, 1), operand(b, 2), operand(b, 3)
	m := newModulus8()
	for i := range d {
		s := product8(x0[i], y0[i]).add(product8(x1[i], y1[i]))
		if len(a) > 2 {
			s = s.add(product8(x2[i], y2[i]))
		}
		if len(a) > 3 {
			s = s.add(product8(x3[i], y3[i]))
		}
		d[i] = m.reduceWide(s.even.AsUint32x8(), s.odd.AsUint32x8())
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
		d[i][0] = m.reduce(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
		d[i][1] = m.reduce(y.MulEvenWiden(r).AsUint32x8(), odd8(y).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 16
}

func (avx2) fromInt16s(dst []Elem, src []int16) int {
	m, r, d, s := newModulus8(), splat8(rSquared), view[u32x8](dst), view[archsimd.Int16x8](src)
	for i := range d {
		x := s[i].ExtendToInt32().AsUint32x8().Add(m.p)
		d[i] = m.reduce(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}

func (avx2) fromInt32s(dst []Elem, src []int32) int {
	m, r, d, s := newModulus8(), splat8(rSquared), view[u32x8](dst), view[archsimd.Int32x8](src)
	twoP := m.p.Add(m.p)
	for i := range d {
		x := twoP.Masked(s[i].Less(archsimd.Int32x8{})).Add(s[i].AsUint32x8())
		d[i] = m.reduce(x.MulEvenWiden(r).AsUint32x8(), odd8(x).MulEvenWiden(r).AsUint32x8())
	}
	archsimd.ClearAVXUpperBits()
	return len(d) * 8
}
