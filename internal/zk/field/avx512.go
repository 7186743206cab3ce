//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx512 holds the kernels for 512-bit vectors. Each ends by clearing the upper
// halves of the registers, or the SSE moves in ordinary Go code would stall, by
// 100 ns each on some processors. For the same reason nothing here shifts by a
// scalar, which compiles to such a move.
//
// They are written around three habits of the compiler. It copies a vector only
// into the first 15 registers. It folds an offset into an address only if the base is an argument
// or a loop variable, so a loop steps pointers or calls a function. And an inlined call costs a NOP unless
// its line has an instruction of its own, so helpers seldom call helpers.
type avx512 struct{}

type (
	u32x16 = archsimd.Uint32x16
	u64x8  = archsimd.Uint64x8
	pack16 = [4]u32x16
)

// view reinterprets the start of s as whole Ts, which are no smaller than an S.
func view[T, S any](s []S) []T {
	var t T
	n := uintptr(len(s)) / (unsafe.Sizeof(t) / unsafe.Sizeof(s[0]))
	return (*(*[]T)(unsafe.Pointer(&s)))[:n:n]
}

type constants16 struct {
	p, lowWords, evens, odds                 u32x16
	wideP, inverse, twoP, three, highP, word u64x8

	// picks are shuffles that widen the even lanes, and the odd ones.
	picks [2]archsimd.Int8x64

	// These make a matrix.
	halfP, productLimbs, productFactors, columnFactors u32x16
	longInverse                                        u64x8 // 1/P mod 2^64
}

var k16 = newConstants16()

// newConstants16 uses no vector instructions: it runs on every processor.
func newConstants16() *constants16 {
	k := NewAligned[constants16]()
	set := func(vector unsafe.Pointer, first, step uint64) {
		for i := range uint64(8) {
			(*[8]uint64)(vector)[i] = first + i*step
		}
	}
	set(unsafe.Pointer(&k.p), P<<32|P, 0)
	set(unsafe.Pointer(&k.lowWords), 1<<32-1, 0)
	set(unsafe.Pointer(&k.evens), 2<<32, 4<<32|4)
	set(unsafe.Pointer(&k.odds), 3<<32|1, 4<<32|4)
	set(unsafe.Pointer(&k.wideP), P, 0)
	set(unsafe.Pointer(&k.inverse), pInverse, 0)
	set(unsafe.Pointer(&k.twoP), 2*P, 0)
	set(unsafe.Pointer(&k.three), 3, 0)
	set(unsafe.Pointer(&k.highP), P<<32, 0)
	set(unsafe.Pointer(&k.word), 32, 0)
	set(unsafe.Pointer(&k.halfP), P/2<<32|P/2, 0)
	set(unsafe.Pointer(&k.longInverse), pInverse*(2-P*pInverse)&(1<<64-1), 0)
	for i := range 8 {
		even := 0x80808080_03020100 + 0x08080808*uint64(i%2)
		picks := (*[2][8]uint64)(unsafe.Pointer(&k.picks))
		picks[0][i], picks[1][i] = even, even+0x04040404
	}
	lanes := func(vector *u32x16) *Row { return (*Row)(unsafe.Pointer(vector)) }
	for lane := range Lanes {
		row, column, factor := lane%4, lane/4, Elem(P-rSquared)
		lanes(&k.columnFactors)[lane] = factor
		if row < column {
			factor = factor.triple()
		}
		lanes(&k.productLimbs)[lane], lanes(&k.productFactors)[lane] = Elem((row-column)&3), factor
	}
	return k
}

// Of two candidates that differ by P, the wrong one has wrapped around or is too
// large, so the unsigned minimum picks the right one.

func add16(a, b, p u32x16) u32x16 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub16(a, b, p u32x16) u32x16 { a = a.Sub(b); return a.Min(a.Add(p)) }

// widen16 returns the first two and the last two of every four lanes. The
// reductions below restore the order.
func widen16(x u32x16) (low, high u64x8) {
	return x.InterleaveLoGrouped(u32x16{}).AsUint64x8(), x.InterleaveHiGrouped(u32x16{}).AsUint64x8()
}

// products16 multiplies what widen16 makes of x and of y.
func products16(x, y u32x16) (low, high u64x8) {
	var zero u32x16
	return x.InterleaveLoGrouped(zero).AsUint64x8().Mul(y.InterleaveLoGrouped(zero).AsUint64x8()),
		x.InterleaveHiGrouped(zero).AsUint64x8().Mul(y.InterleaveHiGrouped(zero).AsUint64x8())
}

// modulus16 holds in registers what a reduction needs. The odd lanes of inverse
// are zero, so a 32-bit product with it is the Montgomery quotient, ready widened.
type modulus16 struct {
	p, inverse u32x16
	wideP      u64x8
}

func (k *constants16) modulus() modulus16 { return modulus16{k.p, k.inverse.AsUint32x16(), k.wideP} }

// reduce is the scalar reduce.
func (m modulus16) reduce(low, high u64x8) u32x16 {
	a := low.Sub(low.AsUint32x16().Mul(m.inverse).AsUint64x8().Mul(m.wideP)).AsUint32x16()
	b := high.Sub(high.AsUint32x16().Mul(m.inverse).AsUint64x8().Mul(m.wideP)).AsUint32x16()
	x := a.ConcatPermuteScalarsGrouped(1, 3, 5, 7, b)
	return x.Min(x.Add(m.p))
}

// reduceWide is the scalar reduceWide.
func (m modulus16) reduceWide(low, high u64x8) u32x16 {
	a, b := low.AsUint32x16(), high.AsUint32x16()
	x := a.ConcatPermuteScalarsGrouped(1, 3, 5, 7, b)
	x = x.Min(x.Sub(m.p)).Sub(a.Mul(m.inverse).AsUint64x8().Mul(m.wideP).AsUint32x16().
		ConcatPermuteScalarsGrouped(1, 3, 5, 7, b.Mul(m.inverse).AsUint64x8().Mul(m.wideP).AsUint32x16()))
	return x.Min(x.Add(m.p))
}

// half is eight Ext values, with their limbs widened for multiplication.
type half struct{ l0, l1, l2, l3 u64x8 }
