//go:build goexperiment.simd && amd64

package logup

// This file is arithmetic in doubles, for processors whose 64-bit product is slow. Each double is an integer that is congruent
// to a word, so a product of n words has n factors of 2^32 where an Elem has one. The callers take those off their sums.
//
// A multiply-add overwrites its receiver. The compiler has 31 registers, but copies only into the first 15, and spills if
// those are taken. So wherever many values are live, the receiver is what was just loaded.

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

type (
	f64x8  = archsimd.Float64x8
	u32x16 = archsimd.Uint32x16
	pack16 = [4]u32x16

	// four is eight Exts in registers, and wide is the same in memory.
	four struct{ a, b, c, d f64x8 }
	wide [4]f64x8
	// A cut is eight Exts as a multiple of 2^16, and a rest within 2^15. Its products with integers below 2^33 add up exactly.
	cut struct{ high, low wide }
)

func inFloats() bool { return cpu.AVX512 && cpu.SlowWideProducts }

func at[T, S any](p *S) *T { return (*T)(unsafe.Pointer(p)) }

type floatConstants struct {
	inverse, magic, minusP, oneMinusP, magicP, twoP, three, cutter, fromMontgomery f64x8
	evens, odds, p                                                                 u32x16
	evenDoubles, oddDoubles                                                        archsimd.Uint64x8
	zero                                                                           wide
}

var kf = func() *floatConstants {
	const magic = 3 << 51
	k := newAligned[floatConstants]()
	for i, c := range []float64{1.0 / field.P, magic, -field.P, 1 - field.P, magic * field.P, 2 * field.P, 3, magic << 16, -127.0 / 256} {
		splat(&at[[9]f64x8](k)[i], c)
	}
	for i := range uint32(field.Lanes) {
		at[[16]uint32](&k.evens)[i], at[[16]uint32](&k.odds)[i], at[[16]uint32](&k.p)[i] = 2*i, 2*i+1, field.P
		at[[8]uint64](&k.evenDoubles)[i/2], at[[8]uint64](&k.oddDoubles)[i/2] = uint64(i&^1), uint64(i|1)
	}
	return k
}()

// newAligned returns a T at a cache line. It must hold no pointers.
func newAligned[T any]() *T {
	var t T
	space := make([]byte, unsafe.Sizeof(t)+64)
	return at[T](&space[-uintptr(unsafe.Pointer(&space[0]))%64])
}

func splat(v *f64x8, x float64) {
	for i := range 8 {
		at[[8]float64](v)[i] = x
	}
}

// splatWords sets each lane to the words of an Ext, as integers.
func splatWords(w *wide, e field.Ext) {
	for i, limb := range e {
		splat(&w[i], float64(limb))
	}
}

// perWord is the element whose word is one. A product with it takes off one factor of 2^32.
const perWord field.Elem = 1

// half converts the first or last eight lanes of a pack of signed words.
func half(x *[7]archsimd.Int32x8) four {
	return four{x[0].ConvertToFloat64(), x[2].ConvertToFloat64(), x[4].ConvertToFloat64(), x[6].ConvertToFloat64()}
}

func halfOf(p *pack16, i int) *[7]archsimd.Int32x8 {
	return (*[7]archsimd.Int32x8)(unsafe.Add(unsafe.Pointer(p), 32*i))
}

func load(w *wide) four        { return four{w[0], w[1], w[2], w[3]} }
func (x four) store(w *wide)   { w[0], w[1], w[2], w[3] = x.a, x.b, x.c, x.d }
func (x four) add(y four) four { return four{x.a.Add(y.a), x.b.Add(y.b), x.c.Add(y.c), x.d.Add(y.d)} }
func (x four) sub(y four) four { return four{x.a.Sub(y.a), x.b.Sub(y.b), x.c.Sub(y.c), x.d.Sub(y.d)} }

func (x four) affine(scale, shift f64x8) four {
	return four{x.a.MulAdd(scale, shift), x.b.MulAdd(scale, shift), x.c.MulAdd(scale, shift), x.d.MulAdd(scale, shift)}
}

func (x four) onto(scale f64x8, y four) four {
	return four{x.a.MulAdd(scale, y.a), x.b.MulAdd(scale, y.b), x.c.MulAdd(scale, y.c), x.d.MulAdd(scale, y.d)}
}

func all(x f64x8) four { return four{x, x, x, x} }

// set cuts x, which is within 2^33 of zero.
//
//go:noinline
func (c *cut) set(a, b, d, e f64x8) {
	x, cutter := four{a, b, d, e}, all(kf.cutter)
	high := x.add(cutter).sub(cutter)
	high.store(&c.high)
	x.sub(high).store(&c.low)
}

// cutWords cuts both halves of a pack of signed words.
//
//go:noinline
func cutWords(c *[2]cut, words *[8]archsimd.Int32x8) {
	x, y, cutter := half(at[[7]archsimd.Int32x8](words)), half(at[[7]archsimd.Int32x8](&words[1])), all(kf.cutter)
	u, v := x.add(cutter).sub(cutter), y.add(cutter).sub(cutter)
	u.store(&c[0].high)
	v.store(&c[1].high)
	x.sub(u).store(&c[0].low)
	y.sub(v).store(&c[1].low)
}

func wordsOf[T pack16 | field.Pack](p *T) *[8]archsimd.Int32x8 { return at[[8]archsimd.Int32x8](p) }

// The four steps of a product each add x·X^j·b, for one limb x. y is 3x.

func first0(b *wide, x f64x8) four { return four{x.Mul(b[0]), x.Mul(b[1]), x.Mul(b[2]), x.Mul(b[3])} }

func (s *wide) plus(b *wide, x f64x8) four {
	return four{b[0].MulAdd(x, s[0]), b[1].MulAdd(x, s[1]), b[2].MulAdd(x, s[2]), b[3].MulAdd(x, s[3])}
}

func (s four) plus0(b *wide, x f64x8) four {
	return four{b[0].MulAdd(x, s.a), b[1].MulAdd(x, s.b), b[2].MulAdd(x, s.c), b[3].MulAdd(x, s.d)}
}

func (s four) plus1(b *wide, x, y f64x8) four {
	return four{b[3].MulAdd(y, s.a), b[0].MulAdd(x, s.b), b[1].MulAdd(x, s.c), b[2].MulAdd(x, s.d)}
}

func (s four) plus2(b *wide, x, y f64x8) four {
	return four{b[2].MulAdd(y, s.a), b[3].MulAdd(y, s.b), b[0].MulAdd(x, s.c), b[1].MulAdd(x, s.d)}
}

func (s four) plus3(b *wide, x, y f64x8) four {
	return four{b[1].MulAdd(y, s.a), b[2].MulAdd(y, s.b), b[3].MulAdd(y, s.c), b[0].MulAdd(x, s.d)}
}

// A product takes its cut four times over, so that the compiler loads it afresh for each limb.

// timesOnto sets dst = start + x·b, within 0.51·P of zero. The sum high + low is rounded, which only moves the quotient a little. Then
// high less that multiple of P is about as small as low, and so is exact.
//
//go:noinline
func timesOnto(x0, x1, x2, x3 f64x8, b, b1, b2, b3 *cut, start, dst *wide) {
	k := kf
	y1, y2, y3 := x1.Mul(k.three), x2.Mul(k.three), x3.Mul(k.three)
	h, l := first0(&b.high, x0), start.plus(&b.low, x0)
	h, l = h.plus1(&b1.high, x1, y1), l.plus1(&b1.low, x1, y1)
	h, l = h.plus2(&b2.high, x2, y2), l.plus2(&b2.low, x2, y2)
	h, l = h.plus3(&b3.high, x3, y3), l.plus3(&b3.low, x3, y3)
	h.add(l).affine(k.inverse, k.magic).sub(all(k.magic)).onto(k.minusP, h).add(l).store(dst)
}

// timesSum sets dst = x·b + z·d, likewise.
//
//go:noinline
func timesSum(x0, x1, x2, x3, z0, z1, z2, z3 f64x8, b, b1, b2, b3, d, d1, d2, d3 *cut, dst *wide) {
	k, z := kf, four{z0, z1, z2, z3}
	y1, y2, y3 := z.b.Mul(k.three), z.c.Mul(k.three), z.d.Mul(k.three)
	h, l := first0(&d.high, z.a), first0(&d.low, z.a)
	h, l = h.plus1(&d1.high, z.b, y1), l.plus1(&d1.low, z.b, y1)
	h, l = h.plus2(&d2.high, z.c, y2), l.plus2(&d2.low, z.c, y2)
	h, l = h.plus3(&d3.high, z.d, y3), l.plus3(&d3.low, z.d, y3)
	y1, y2, y3 = x1.Mul(k.three), x2.Mul(k.three), x3.Mul(k.three)
	h, l = h.plus0(&b.high, x0), l.plus0(&b.low, x0)
	h, l = h.plus1(&b1.high, x1, y1), l.plus1(&b1.low, x1, y1)
	h, l = h.plus2(&b2.high, x2, y2), l.plus2(&b2.low, x2, y2)
	h, l = h.plus3(&b3.high, x3, y3), l.plus3(&b3.low, x3, y3)
	h.add(l).affine(k.inverse, k.magic).sub(all(k.magic)).onto(k.minusP, h).add(l).store(dst)
}

// weigh adds x·eq to some sums, and reduces nothing. Both are within 0.51·P of zero, so the sums take 24 such steps.
//
//go:noinline
func (sums *cut) weigh(x *wide, b, b1, b2, b3 *cut) {
	k, x0, x1, x2, x3 := kf, x[0], x[1], x[2], x[3]
	y1, y2, y3 := x1.Mul(k.three), x2.Mul(k.three), x3.Mul(k.three)
	h, l := sums.high.plus(&b.high, x0), sums.low.plus(&b.low, x0)
	h, l = h.plus1(&b1.high, x1, y1), l.plus1(&b1.low, x1, y1)
	h, l = h.plus2(&b2.high, x2, y2), l.plus2(&b2.low, x2, y2)
	h, l = h.plus3(&b3.high, x3, y3), l.plus3(&b3.low, x3, y3)
	h.store(&sums.high)
	l.store(&sums.low)
}

// take adds up the lanes of some sums, as words, and clears them.
//
//go:noinline
func (sums *cut) take(dst *field.Ext) {
	k, h, l := kf, load(&sums.high), load(&sums.low)
	x := h.add(l).affine(k.inverse, k.magic).sub(all(k.magic)).onto(k.minusP, h).add(l)
	pairs := func(a, b f64x8) f64x8 { return a.ConcatPermute(b, k.evenDoubles).Add(a.ConcatPermute(b, k.oddDoubles)) }
	twos := pairs(pairs(x.a, x.b), pairs(x.c, x.d))
	words := k.small(pairs(twos, twos)).ConvertToInt32().AsUint32x8().GetLo()
	*at[archsimd.Uint32x4](dst) = words.Min(words.Add(*at[archsimd.Uint32x4](&k.p)))
	four{}.store(&sums.high)
	four{}.store(&sums.low)
}

// setCuts cuts the words of a vector, less their nearest multiples of P.
func setCuts(dst []cut, v field.Vec) {
	for i := range dst {
		x := half(halfOf(at[pack16](&v[i/2]), i%2))
		dst[i].set(kf.small(x.a), kf.small(x.b), kf.small(x.c), kf.small(x.d))
	}
	archsimd.ClearAVXUpperBits()
}

// small is x less the nearest multiple of P.
func (k *floatConstants) small(x f64x8) f64x8 {
	return x.Mul(k.inverse).RoundScaled(0).MulAdd(k.minusP, x)
}

// A modulus has what a product in the base field needs.
type modulus struct{ inverse, magic, oneMinusP, magicP f64x8 }

func newModulus() modulus { return modulus{kf.inverse, kf.magic, kf.oneMinusP, kf.magicP} }

// mul is a·b within 0.52·P of zero, if that is below 2^76: see poseidon2/floats_avx512.go.
func (m modulus) mul(a, b f64x8) f64x8 {
	q := a.Mul(m.inverse).MulAdd(b, m.magic)
	return a.MulAdd(b, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
}

// A splitter deals words into the even and the odd.
type splitter struct{ evens, odds u32x16 }

func (s splitter) split(a, b u32x16) (even, odd u32x16) {
	return a.ConcatPermute(b, s.evens), a.ConcatPermute(b, s.odds)
}

// floatScratch is one goroutine's working memory for the kernels in floats.
type floatScratch struct {
	lines [2][4]pack16 // sixteen pairs of gates: their tables' slopes, and their values at 0
	spare field.Pack
	cuts  [4][2]cut
	wides [2][7]wide
	sums  [7][2]cut // by the point, and by the half of a pack
	words [8][2]field.Ext
	baseFloats
}
