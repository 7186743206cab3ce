//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// These kernels stand in for those of linear_avx512.go where the 64-bit product is slow. They too keep a coefficient c as
// the fraction c/P, but as two doubles: a multiple of 2^-19 within 1/2 of zero, and a rest within 2^-20.
//
// An input is an integer within 2^32 of zero. Four products with the first parts add up exactly, and only their sum's
// fraction matters. The products with the rests are below 2^12, so each is added with an error below 2^-38. The fraction
// of the whole sum is then within 2^-35 of r/P, for the result r, and rounding P times that gives r, or P for zero.
type floats struct{}

type f64x8 = archsimd.Float64x8

// A Map is a linear map of four numbers to the limbs of an Ext, ready for the kernels in floats. It must be at a cache line.
type Map struct {
	high, low [4][4]f64x8
	lanes     [2][2]f64x8 // from which those are broadcast
}

type (
	mapAndPack struct {
		k    Map
		pack pack16
	}
	mapSpace [unsafe.Sizeof(mapAndPack{}) + 64]byte
)

type floatConstants struct {
	p, minusP, inverse, fromMontgomery, grid, twoTo52, magic, cutter f64x8
	productFactors                                                   [2]f64x8
	columnFactors                                                    [2]f64x8
}

var kf = func() *floatConstants {
	k := aligned[floatConstants](make([]byte, unsafe.Sizeof(floatConstants{})+64))
	for i, c := range []float64{P, -P, 1.0 / P, -127.0 / 256, 3 << 32, 1 << 52, 3 << 51, 3 << 67, 1, 1, 1, 1} {
		for lane := range 8 {
			(*[12][8]float64)(unsafe.Pointer(k))[i][lane] = c
		}
	}
	for lane := range Lanes {
		if lane%4 < lane/4 {
			(*[Lanes]float64)(unsafe.Pointer(&k.productFactors))[lane] = 3
		}
	}
	return k
}()

// SetProduct makes the map that multiplies by c.
func (k *Map) SetProduct(c *Ext) *Map {
	limbs := u32x16{}.SetLo(u32x8{}.SetLo(*(*archsimd.Uint32x4)(unsafe.Pointer(c))))
	return k.set(limbs.Permute(k16.productLimbs), &kf.productFactors)
}

// SetColumns makes the map that combines four columns.
func (k *Map) SetColumns(coefs *[4]Ext) *Map {
	return k.set(*(*u32x16)(unsafe.Pointer(coefs)), &kf.columnFactors)
}

// set takes the coefficients column by column.
func (k *Map) set(coefs u32x16, factors *[2]f64x8) *Map {
	c := kf
	words := [2]i32x8{coefs.GetLo().AsInt32x8(), coefs.GetHi().AsInt32x8()}
	for i := range factors {
		x := words[i].ConvertToFloat64().Mul(c.fromMontgomery)
		x = x.RoundScaledResidue(0).MulAdd(c.minusP, x).Mul(factors[i])
		high := x.MulAdd(c.inverse, c.grid).Sub(c.grid)
		k.lanes[0][i], k.lanes[1][i] = high.RoundScaledResidue(0), high.MulAdd(c.minusP, x).Mul(c.inverse)
	}
	// A double is broadcast as an integer, or it would pass through a legacy instruction.
	rows, lanes := (*[2][4][4]u64x8)(unsafe.Pointer(k)), (*[2][4][4]uint64)(unsafe.Pointer(&k.lanes))
	for part := range rows {
		for i := range 4 {
			row, l := &rows[part][i], &lanes[part][i]
			row[0], row[1] = archsimd.BroadcastUint64x8(l[0]), archsimd.BroadcastUint64x8(l[1])
			row[2], row[3] = archsimd.BroadcastUint64x8(l[2]), archsimd.BroadcastUint64x8(l[3])
		}
	}
	archsimd.ClearAVXUpperBits()
	return k
}

func halvesOf[T u32x16 | Row](x *T) *[2]i32x8 { return (*[2]i32x8)(unsafe.Pointer(x)) }

// four is eight of each of four inputs. A multiply-add overwrites its receiver, so that is always what was just loaded.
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

// applyAdd sets dst = a + k·(x, y), where x is the first eight lanes. It takes the map twice, so that each entry is loaded afresh.
//
//go:noinline
func (k *Map) applyAdd(same *Map, dst, a *pack16, x0, x1, x2, x3, y0, y1, y2, y3 f64x8) {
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

// applyWords sets n packs of dst to a + k·x, and n is not zero. The inputs move by step, and the addend by aStep.
func (k *Map) applyWords(dst, a *pack16, x0, x1, x2, x3 *[2]i32x8, n int, step, aStep uintptr) {
	for {
		k.applyAdd(k, dst, a,
			x0[0].ConvertToFloat64(), x1[0].ConvertToFloat64(), x2[0].ConvertToFloat64(), x3[0].ConvertToFloat64(),
			x0[1].ConvertToFloat64(), x1[1].ConvertToFloat64(), x2[1].ConvertToFloat64(), x3[1].ConvertToFloat64())
		if n--; n == 0 {
			return
		}
		dst, a = advance(dst, packSize), advance(a, aStep)
		x0, x1, x2, x3 = advance(x0, step), advance(x1, step), advance(x2, step), advance(x3, step)
	}
}

// The methods below leave the upper halves of the registers in use. Their caller must clear them.

// AddFloats sets dst = a + k·x, for sixteen of each of four integers.
func (k *Map) AddFloats(dst, a *Pack, inputs *[4][Lanes]float64) {
	x := (*[4][2]f64x8)(unsafe.Pointer(inputs))
	k.applyAdd(k, (*pack16)(unsafe.Pointer(dst)), (*pack16)(unsafe.Pointer(a)), x[0][0], x[1][0], x[2][0], x[3][0], x[0][1], x[1][1], x[2][1], x[3][1])
}

// AddWords sets dst = a + k·x, for sixteen of each of four words. Those may be negative.
func (k *Map) AddWords(dst, a *Pack, x0, x1, x2, x3 *Row) {
	k.applyWords((*pack16)(unsafe.Pointer(dst)), (*pack16)(unsafe.Pointer(a)), halvesOf(x0), halvesOf(x1), halvesOf(x2), halvesOf(x3), 1, 0, 0)
}

// Fold is the function Fold on n packs of dst, by the element that k multiplies by. n is not zero.
func (k *Map) Fold(dst, src, spare *Pack, n int) {
	k.fold((*pack16)(unsafe.Pointer(dst)), (*[8]u32x16)(unsafe.Pointer(src)), (*pack16)(unsafe.Pointer(spare)), (*[8]i32x8)(unsafe.Pointer(spare)), n)
}

// fold leaves the even elements in dst, and the slopes in spare, which is x.
func (k *Map) fold(dst *pack16, src *[8]u32x16, spare *pack16, x *[8]i32x8, n int) {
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
		dst, src = advance(dst, packSize), advance(src, 2*packSize)
	}
}

var zeroPack = aligned[pack16](make([]byte, packSize+64))

func (floats) scale(dst, a Vec, c *Ext) { floats{}.scaleOnto(dst, zeroPack, 0, a, c) }

func (floats) addScaled(dst, a, b Vec, c *Ext) { floats{}.scaleOnto(dst, a.first(), packSize, b, c) }

func (floats) scaleOnto(dst Vec, a *pack16, aStep uintptr, b Vec, c *Ext) {
	if len(dst) > 0 {
		var space mapSpace
		k, x := aligned[Map](space[:]).SetProduct(c), b.first()
		k.applyWords(dst.first(), a, halvesOf(&x[0]), halvesOf(&x[1]), halvesOf(&x[2]), halvesOf(&x[3]), len(dst), packSize, aStep)
		archsimd.ClearAVXUpperBits()
	}
}

func (floats) fold(dst, src Vec, r *Ext) {
	if len(dst) > 0 {
		var space mapSpace
		s := aligned[mapAndPack](space[:])
		s.k.SetProduct(r).Fold(&dst[0], &src[0], (*Pack)(unsafe.Pointer(&s.pack)), len(dst))
		archsimd.ClearAVXUpperBits()
	}
}

func (floats) combine(dst Vec, c *Ext, columns [][]Elem, offset int, coefs []Ext) {
	// A short last group repeats a column, with coefficient zero.
	var space mapSpace
	s := aligned[mapAndPack](space[:])
	var short [4]Ext
	copy(short[:], coefs[len(coefs)&^3:])
	for at := 0; at < len(dst); at += combineTile {
		d, n := dst[at:].first(), min(len(dst)-at, combineTile)
		for first := 0; first < len(columns); first += 4 {
			x := func(j int) *[2]i32x8 {
				return (*[2]i32x8)(unsafe.Pointer(&columns[min(first+j, len(columns)-1)][offset+at*Lanes]))
			}
			group, a, aStep := &short, d, packSize
			if first+4 <= len(coefs) {
				group = (*[4]Ext)(coefs[first:])
			}
			if c != nil && first == 0 {
				a, aStep = &s.pack, 0
				for i := range a {
					a[i] = archsimd.BroadcastUint32x16(uint32(c[i]))
				}
			}
			s.k.SetColumns(group).applyWords(d, a, x(0), x(1), x(2), x(3), n, vectorSize, aStep)
		}
	}
	archsimd.ClearAVXUpperBits()
}
