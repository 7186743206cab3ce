//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// floats holds a Map's kernels for processors whose 64-bit product is slow. Like those of linear_avx512.go, they keep a
// coefficient c as the fraction c/P, since only the fraction of Σ x·c/P matters: it is r/P for the result r.
//
// The fraction is two doubles. high is a multiple of 2^-19 within 1/2 of zero, and low is the rest, within 2^-20 + 2^-50 and
// with an error below 2^-71. An input is an integer within 2^32 of zero. The bounds, step by step:
//
//  1. A product with high is a multiple of 2^-19 within 2^31. Sums of four are within 2^33, which is 52 bits, and are exact.
//  2. That sum's fraction is exact, and in [0, 1).
//  3. A product with low is within 2^12 + 1, so the running sum stays below 2^15, and each of four multiply-adds rounds
//     by at most 2^-39. The errors of low add at most 4·2^-39.
//  4. The last fraction rounds by at most 2^-53. So it is within 2^-35 of r/P, modulo one.
//  5. P times that is within 1/16 of r, or of P if r is zero, and rounds to it. add16 takes both.
type floats struct{}

type f64x8 = archsimd.Float64x8

// A floatMatrix has each entry repeated across a vector, column by column.
type floatMatrix struct {
	high, low [4][4]f64x8
	lanes     [2][2]f64x8 // from which those are broadcast
}

type floatConstants struct{ p, minusP, inverse, fromMontgomery, grid, twoTo52 f64x8 }

var kf = func() *floatConstants {
	k := NewAligned[[6][8]float64]()
	for i, c := range []float64{P, -P, 1.0 / P, -127.0 / 256, 3 << 32, 1 << 52} {
		for lane := range k[i] {
			k[i][lane] = c
		}
	}
	return (*floatConstants)(unsafe.Pointer(k))
}()

func (floats) prepare(m *Map) {
	c, k, words := kf, &m.prepared.floats, (*[2]i32x8)(unsafe.Pointer(&m.columns))
	for i := range words {
		// 2^-32 is -127/256 in the field. The word times that is exact. Less P times its own fraction, it is the
		// integer that it equals in the field, since P is 1 modulo 256. That integer is within P of zero.
		x := words[i].ConvertToFloat64().Mul(c.fromMontgomery)
		x = x.RoundScaledResidue(0).MulAdd(c.minusP, x)
		// Adding 1.5·2^33 rounds to a multiple of 2^-19. Then x - high·P has 30 bits, and is exact.
		high := x.MulAdd(c.inverse, c.grid).Sub(c.grid)
		k.lanes[0][i], k.lanes[1][i] = high.RoundScaledResidue(0), high.MulAdd(c.minusP, x).Mul(c.inverse)
	}
	// A double is broadcast as an integer, or it would pass through a legacy instruction.
	columns, lanes := (*[2][4][4]u64x8)(unsafe.Pointer(k)), (*[2][4][4]uint64)(unsafe.Pointer(&k.lanes))
	for part := range columns {
		for j := range 4 {
			column, l := &columns[part][j], &lanes[part][j]
			column[0], column[1] = archsimd.BroadcastUint64x8(l[0]), archsimd.BroadcastUint64x8(l[1])
			column[2], column[3] = archsimd.BroadcastUint64x8(l[2]), archsimd.BroadcastUint64x8(l[3])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// four is eight sums of each limb. A multiply-add overwrites its receiver, so that is always what was just loaded.
type four struct{ a, b, c, d f64x8 }

func times(k *[4]f64x8, x f64x8) four {
	return four{x.Mul(k[0]), x.Mul(k[1]), x.Mul(k[2]), x.Mul(k[3])}
}

func (s four) plus(k *[4]f64x8, x f64x8) four {
	return four{k[0].MulAdd(x, s.a), k[1].MulAdd(x, s.b), k[2].MulAdd(x, s.c), k[3].MulAdd(x, s.d)}
}

func (s four) fractions() four {
	return four{s.a.FloorScaledResidue(0), s.b.FloorScaledResidue(0), s.c.FloorScaledResidue(0), s.d.FloorScaledResidue(0)}
}

// A rounder turns fractions into words, from zero to P. Adding 2^52 leaves an integer in a double's low word.
type rounder struct {
	p, twoTo52 f64x8
	evens      u32x16
}

func (m rounder) words(first, last f64x8) u32x16 {
	return first.MulAdd(m.p, m.twoTo52).AsUint32x16().ConcatPermute(last.MulAdd(m.p, m.twoTo52).AsUint32x16(), m.evens)
}

// applyAdd sets dst = a + k·(x, y), where x is the first eight lanes. It takes the matrix twice, so that each entry is loaded afresh.
//
//go:noinline
func (k *floatMatrix) applyAdd(same *floatMatrix, dst, a *pack16, x0, x1, x2, x3, y0, y1, y2, y3 f64x8) {
	s, t := times(&k.high[0], x0), times(&same.high[0], y0)
	s, t = s.plus(&k.high[1], x1), t.plus(&same.high[1], y1)
	s, t = s.plus(&k.high[2], x2), t.plus(&same.high[2], y2)
	s, t = s.plus(&k.high[3], x3), t.plus(&same.high[3], y3)
	s, t = s.fractions(), t.fractions()
	s, t = s.plus(&k.low[0], x0), t.plus(&same.low[0], y0)
	s, t = s.plus(&k.low[1], x1), t.plus(&same.low[1], y1)
	s, t = s.plus(&k.low[2], x2), t.plus(&same.low[2], y2)
	s, t = s.plus(&k.low[3], x3), t.plus(&same.low[3], y3)
	s, t = s.fractions(), t.fractions()
	m, p := rounder{kf.p, kf.twoTo52, k16.evens}, k16.p
	dst[0], dst[1] = add16(m.words(s.a, t.a), a[0], p), add16(m.words(s.b, t.b), a[1], p)
	dst[2], dst[3] = add16(m.words(s.c, t.c), a[2], p), add16(m.words(s.d, t.d), a[3], p)
}

// AddFloats is AddColumns for integers within 2^32 of zero, which stand for words. It is only for a processor with
// AVX-512 and cpu.SlowWideProducts, and leaves the upper halves of the registers for its caller to clear.
func (k *Map) AddFloats(dst, a *Pack, inputs *[4][Lanes]float64) {
	m, x := &k.prepared.floats, (*[4][2]f64x8)(unsafe.Pointer(inputs))
	m.applyAdd(m, dst.vectors(), a.vectors(), x[0][0], x[1][0], x[2][0], x[3][0], x[0][1], x[1][1], x[2][1], x[3][1])
}

func signedHalves(x *Row) *[2]i32x8 { return (*[2]i32x8)(unsafe.Pointer(x)) }

func (floats) addColumns(k *Map, dst, a *Pack, r0, r1, r2, r3 *Row) {
	m, x0, x1, x2, x3 := &k.prepared.floats, signedHalves(r0), signedHalves(r1), signedHalves(r2), signedHalves(r3)
	m.applyAdd(m, dst.vectors(), a.vectors(),
		x0[0].ConvertToFloat64(), x1[0].ConvertToFloat64(), x2[0].ConvertToFloat64(), x3[0].ConvertToFloat64(),
		x0[1].ConvertToFloat64(), x1[1].ConvertToFloat64(), x2[1].ConvertToFloat64(), x3[1].ConvertToFloat64())
	archsimd.ClearAVXUpperBits()
}

func (floats) foldFour(k *Map, dst *Pack, src *[4][2]Pack) {
	var space [packSize + 64]byte
	spare := aligned[pack16](space[:])
	k.prepared.floats.fold(dst.vectors(), (*[8]u32x16)(unsafe.Pointer(src)), spare, (*[8]i32x8)(unsafe.Pointer(spare)), len(src))
	archsimd.ClearAVXUpperBits()
}

// fold makes every other pack from dst on. It leaves the even elements there, and the signed slopes in spare, which is x.
func (k *floatMatrix) fold(dst *pack16, src *[8]u32x16, spare *pack16, x *[8]i32x8, n int) {
	for {
		evens, odds := k16.evens, k16.odds
		e0, o0 := src[0].ConcatPermute(src[4], evens), src[0].ConcatPermute(src[4], odds)
		dst[0], spare[0] = e0, o0.Sub(e0)
		e1, o1 := src[1].ConcatPermute(src[5], evens), src[1].ConcatPermute(src[5], odds)
		dst[1], spare[1] = e1, o1.Sub(e1)
		e2, o2 := src[2].ConcatPermute(src[6], evens), src[2].ConcatPermute(src[6], odds)
		dst[2], spare[2] = e2, o2.Sub(e2)
		e3, o3 := src[3].ConcatPermute(src[7], evens), src[3].ConcatPermute(src[7], odds)
		dst[3], spare[3] = e3, o3.Sub(e3)
		k.applyAdd(k, dst, dst,
			x[0].ConvertToFloat64(), x[2].ConvertToFloat64(), x[4].ConvertToFloat64(), x[6].ConvertToFloat64(),
			x[1].ConvertToFloat64(), x[3].ConvertToFloat64(), x[5].ConvertToFloat64(), x[7].ConvertToFloat64())
		if n--; n == 0 {
			return
		}
		dst, src = advance(dst, 2*packSize), advance(src, 2*packSize)
	}
}
