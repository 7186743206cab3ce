//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx512 holds the kernels for 512-bit vectors. Each ends by clearing the upper
// halves of the registers, or the SSE moves in ordinary Go code would stall.
//
// The compiler uses only 15 vector registers and spills them to unaligned slots,
// so the kernels are arranged to keep few values alive.
type avx512 struct{}
type avx2 struct{ plain }

type (
	u32x16 = archsimd.Uint32x16
	u64x8  = archsimd.Uint64x8
)

func load16(a *[Lanes]Elem) u32x16 {
	return archsimd.LoadUint32x16((*[Lanes]uint32)(unsafe.Pointer(a)))
}

func store16(dst *[Lanes]Elem, x u32x16) { x.Store((*[Lanes]uint32)(unsafe.Pointer(dst))) }

func splat16(a Elem) u32x16 { return archsimd.BroadcastUint32x16(uint32(a)) }
func splat8(a Elem) u64x8   { return archsimd.BroadcastUint64x8(uint64(a)) }

// constants is allocated, not declared, because that aligns it to a cache line.
var constants = newConstants()

type vectorConstants struct {
	p, evens, odds                         [Lanes]uint32
	wideP, wideInverse, twoP, three, highP [Lanes / 2]uint64
}

func newConstants() *vectorConstants {
	k := new(vectorConstants)
	for i := range uint32(Lanes) {
		k.p[i], k.evens[i], k.odds[i] = P, 2*i, 2*i+1
	}
	for i := range Lanes / 2 {
		k.wideP[i], k.wideInverse[i], k.twoP[i], k.three[i], k.highP[i] = P, pInverse, 2*P, 3, P<<32
	}
	return k
}

// modulus16 holds in registers what a reduction needs.
type modulus16 struct {
	p, inverse u32x16
	wideP      u64x8
}

func newModulus16() modulus16 {
	k := constants
	return modulus16{archsimd.LoadUint32x16(&k.p), archsimd.LoadUint64x8(&k.wideInverse).AsUint32x16(), archsimd.LoadUint64x8(&k.wideP)}
}

// Of two candidates that differ by P, the wrong one has wrapped around or is too
// large, so the unsigned minimum picks the right one.

func add16(a, b, p u32x16) u32x16 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub16(a, b, p u32x16) u32x16 { a = a.Sub(b); return a.Min(a.Add(p)) }

// low8 and high8 widen the first and last two of every four lanes. uppers16
// restores the order, taking the upper 32 bits of each lane.

func low8(x u32x16) u64x8  { return x.InterleaveLoGrouped(u32x16{}).AsUint64x8() }
func high8(x u32x16) u64x8 { return x.InterleaveHiGrouped(u32x16{}).AsUint64x8() }

func uppers16(low, high u64x8) u32x16 {
	return low.AsUint32x16().SelectFromPairGrouped(1, 3, 5, 7, high.AsUint32x16())
}

// multiple returns the multiple of P whose lower 32 bits are those of x. The odd
// lanes of m.inverse are zero, which widens the quotient for free.
func (m modulus16) multiple(x u64x8) u64x8 {
	return x.AsUint32x16().Mul(m.inverse).AsUint64x8().Mul(m.wideP)
}

// reduce is the scalar reduce, on two halves.
func (m modulus16) reduce(low, high u64x8) u32x16 {
	x := uppers16(low.Sub(m.multiple(low)), high.Sub(m.multiple(high)))
	return x.Min(x.Add(m.p))
}

// reduceWide is the scalar reduceWide, given the upper words of the values and
// of their multiples.
func (m modulus16) reduceWide(x, multiple u32x16) u32x16 {
	return sub16(x.Min(x.Sub(m.p)), multiple, m.p)
}

func (m modulus16) multiples(low, high u64x8) u32x16 {
	return uppers16(m.multiple(low), m.multiple(high))
}

// split16 returns the even and odd elements of a followed by b.
func split16(a, b u32x16) (even, odd u32x16) {
	return a.ConcatPermute(b, archsimd.LoadUint32x16(&constants.evens)), a.ConcatPermute(b, archsimd.LoadUint32x16(&constants.odds))
}

// blocks views the whole vectors at the start of s.
func blocks[T any](s []T) [][Lanes]T {
	return unsafe.Slice((*[Lanes]T)(unsafe.Pointer(unsafe.SliceData(s))), len(s)/Lanes)
}

// tail returns what blocks leaves out.
func tail[T any](s []T) []T { return s[len(s)&^(Lanes-1):] }
