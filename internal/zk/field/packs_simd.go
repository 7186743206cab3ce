//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// A preparedMap has one form for each set of kernels, of which only one is ever used. Each is whole cache lines.
type preparedMap struct {
	wide   matrix
	floats floatMatrix
	halves matrix8
}

func (d *Pack) vectors() *pack16             { return (*pack16)(unsafe.Pointer(d)) }
func (d *Pack) bytes() *[4]archsimd.Uint8x64 { return (*[4]archsimd.Uint8x64)(unsafe.Pointer(d)) }
func (d *Pack) halves() *halfPack            { return (*halfPack)(unsafe.Pointer(d)) }

func (avx512) addPack(dst, a, b *Pack) {
	p, d, x, y := k16.p, dst.vectors(), a.vectors(), b.vectors()
	d[0], d[1], d[2], d[3] = add16(x[0], y[0], p), add16(x[1], y[1], p), add16(x[2], y[2], p), add16(x[3], y[3], p)
	archsimd.ClearAVXUpperBits()
}

func (avx512) subPack(dst, a, b *Pack) {
	p, d, x, y := k16.p, dst.vectors(), a.vectors(), b.vectors()
	d[0], d[1], d[2], d[3] = sub16(x[0], y[0], p), sub16(x[1], y[1], p), sub16(x[2], y[2], p), sub16(x[3], y[3], p)
	archsimd.ClearAVXUpperBits()
}

func (avx512) splitPacks(even, odd *Pack, src *[2]Pack) {
	splitPack(even.vectors(), odd.vectors(), (*[2]pack16)(unsafe.Pointer(src)))
	archsimd.ClearAVXUpperBits()
}

func (avx512) line(slope, even, odd *Pack, src *[2]Pack) {
	p, evens, odds, x := k16.p, k16.evens, k16.odds, (*[8]u32x16)(unsafe.Pointer(src))
	s, e, o := slope.vectors(), even.vectors(), odd.vectors()
	e0, e1, e2, e3 := x[0].ConcatPermute(x[4], evens), x[1].ConcatPermute(x[5], evens), x[2].ConcatPermute(x[6], evens), x[3].ConcatPermute(x[7], evens)
	o0, o1, o2, o3 := x[0].ConcatPermute(x[4], odds), x[1].ConcatPermute(x[5], odds), x[2].ConcatPermute(x[6], odds), x[3].ConcatPermute(x[7], odds)
	e[0], e[1], e[2], e[3], o[0], o[1], o[2], o[3] = e0, e1, e2, e3, o0, o1, o2, o3
	s[0], s[1], s[2], s[3] = sub16(o0, e0, p), sub16(o1, e1, p), sub16(o2, e2, p), sub16(o3, e3, p)
	archsimd.ClearAVXUpperBits()
}

func (avx512) prepare(k *Map) {
	k.prepared.wide.set(*(*u32x16)(unsafe.Pointer(&k.columns)), k16.columnFactors, &zeroExt)
	archsimd.ClearAVXUpperBits()
}

func (avx2) prepare(k *Map) {
	k.prepared.halves.setColumns(k.columns[:])
	archsimd.ClearAVXUpperBits()
}

func vectorOf(x *Row) *u32x16 { return (*u32x16)(unsafe.Pointer(x)) }
func halfOf(x *Row) *u32x8    { return (*u32x8)(unsafe.Pointer(x)) }

func (avx512) addColumns(k *Map, dst, a *Pack, x0, x1, x2, x3 *Row) {
	applyAdd(dst.vectors(), a.vectors(), &k.prepared.wide, &k.prepared.wide, vectorOf(x0), vectorOf(x1), vectorOf(x2), vectorOf(x3), 1, 0)
	archsimd.ClearAVXUpperBits()
}

func (avx2) addColumns(k *Map, dst, a *Pack, x0, x1, x2, x3 *Row) {
	applyAdd8(dst.halves(), a.halves(), &k.prepared.halves, halfOf(x0), halfOf(x1), halfOf(x2), halfOf(x3), 2, walk8{likeVec, 0})
	archsimd.ClearAVXUpperBits()
}

func (avx512) foldFour(k *Map, dst *Pack, src *[4][2]Pack) {
	fold16(dst.vectors(), dst.vectors(), (*[8]u32x16)(unsafe.Pointer(src)), &k.prepared.wide, &k.prepared.wide, len(src), 2*packSize)
	archsimd.ClearAVXUpperBits()
}

func (avx2) foldFour(k *Map, dst *Pack, src *[4][2]Pack) {
	fold8(dst.halves(), dst.halves(), (*[8]u32x8)(unsafe.Pointer(src)), &k.prepared.halves, 2*len(src), firstStep^(2*packSize-firstStep))
	archsimd.ClearAVXUpperBits()
}

func (avx512) addToSum(s *Sum, a, b *Pack) {
	addProducts16((*[7]u64x8)(unsafe.Pointer(s)), a.vectors(), b.vectors(), 1)
	archsimd.ClearAVXUpperBits()
}

func (avx2) addToSum(s *Sum, a, b *Pack) {
	addProducts8((*[14]u64x4)(unsafe.Pointer(s)), a.halves(), b.halves(), 2)
	archsimd.ClearAVXUpperBits()
}

func (avx512) total(s *Sum) (sum Ext) {
	k, c := k16, (*[7]u64x8)(unsafe.Pointer(s))
	totals(&sum, k.shrink(c[0]).Add(c[4].Mul(k.three)), c[1].Add(c[5].Mul(k.three)), c[2].Add(k.shrink(c[6]).Mul(k.three)), c[3])
	return sum
}

func (avx2) total(s *Sum) Ext {
	var c [7]Elem
	for i := range c {
		c[i] = wideTotal((*[2][4]uint64)(unsafe.Pointer(&s.lanes[i])))
	}
	return Ext{c[0].Add(c[4].triple()), c[1].Add(c[5].triple()), c[2].Add(c[6].triple()), c[3]}
}
