//go:build goexperiment.simd && amd64

package field

import "simd/archsimd"

func (avx512) addBase(dst, a, b []Elem) {
	p, d := splat16(P), blocks(dst)
	x, y := blocks(a)[:len(d)], blocks(b)[:len(d)]
	for i := range d {
		store16(&d[i], add16(load16(&x[i]), load16(&y[i]), p))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.addBase(tail(dst), tail(a), tail(b))
}

func (avx512) subBase(dst, a, b []Elem) {
	p, d := splat16(P), blocks(dst)
	x, y := blocks(a)[:len(d)], blocks(b)[:len(d)]
	for i := range d {
		store16(&d[i], sub16(load16(&x[i]), load16(&y[i]), p))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.subBase(tail(dst), tail(a), tail(b))
}

func (avx512) mulBase(dst, a, b []Elem) {
	m, d := newModulus16(), blocks(dst)
	x, y := blocks(a)[:len(d)], blocks(b)[:len(d)]
	for i := range d {
		u, v := load16(&x[i]), load16(&y[i])
		store16(&d[i], m.reduce(low8(u).Mul(low8(v)), high8(u).Mul(high8(v))))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.mulBase(tail(dst), tail(a), tail(b))
}

func (avx512) splitBase(even, odd, src []Elem) {
	e, o, s := blocks(even), blocks(odd), blocks(src)
	for i := range e {
		x, y := split16(load16(&s[2*i]), load16(&s[2*i+1]))
		store16(&e[i], x)
		store16(&o[i], y)
	}
	archsimd.ClearAVXUpperBits()
	plain{}.splitBase(tail(even), tail(odd), src[2*len(e)*Lanes:])
}

func (avx512) fromBytes(dst []Elem, src []uint8) {
	m, r, d, s := newModulus16(), splat8(rSquared), blocks(dst), blocks(src)
	for i := range d {
		x := archsimd.LoadUint8x16(&s[i]).ExtendToUint32()
		store16(&d[i], m.reduce(low8(x).Mul(r), high8(x).Mul(r)))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.fromBytes(tail(dst), tail(src))
}

func (avx512) fromInt16s(dst []Elem, src []int16) {
	m, r, d, s := newModulus16(), splat8(rSquared), blocks(dst), blocks(src)
	for i := range d {
		x := archsimd.LoadInt16x16(&s[i]).ExtendToInt32().AsUint32x16().Add(m.p)
		store16(&d[i], m.reduce(low8(x).Mul(r), high8(x).Mul(r)))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.fromInt16s(tail(dst), tail(src))
}

func (avx512) fromInt32s(dst []Elem, src []int32) {
	m, r, twoP, d, s := newModulus16(), splat8(rSquared), splat16(2*P), blocks(dst), blocks(src)
	for i := range d {
		n := archsimd.LoadInt32x16(&s[i])
		x := n.ShiftAllRight(31).AsUint32x16().And(twoP).Add(n.AsUint32x16())
		store16(&d[i], m.reduce(low8(x).Mul(r), high8(x).Mul(r)))
	}
	archsimd.ClearAVXUpperBits()
	plain{}.fromInt32s(tail(dst), tail(src))
}
