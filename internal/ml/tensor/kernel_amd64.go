//go:build goexperiment.simd

package tensor

import (
	"simd/archsimd"
	"unsafe"
)

// vectorKernels returns the sets that this processor can run, fastest first.
//
// Each kernel ends by clearing the registers' upper halves. The compiler's
// scalar code is legacy SSE, which stalls on some processors while they are set.
func vectorKernels() (sets []kernels) {
	avx2 := kernels{
		name: "avx2", pack: packAVX2, tile: tileAVX2, dot: dotAVX2,
		narrowWeights: narrowWeightsAVX2, packQuads: packQuadsAVX2, startSums: startSumsAVX2, tileBytes: tileBytesAVX2,
		findUnpaired: findUnpairedAVX2, tilePairs: tilePairsAVX2,
		mulAdd: mulAddAVX2, widen: widenAVX2, narrow: narrowAVX2, rescale: rescaleAVX2,
		fromShorts: fromShortsAVX2, toShorts: toShortsAVX2, scaleAdd: scaleAddAVX2, shift: shiftAVX2,
	}
	avx512 := avx2
	avx512.name, avx512.tile, avx512.tileBytes, avx512.tilePairs = "avx512", tileAVX512, tileBytesAVX512, tilePairsAVX512
	if archsimd.X86.AVX512() {
		sets = append(sets, avx512)
	}
	if archsimd.X86.AVX2() {
		sets = append(sets, avx2)
	}
	return sets
}

func packAVX2(dst *pairRow, even, odd []int32) {
	low := archsimd.BroadcastInt32x8(0xffff)
	for r := 0; r < tileColumns; r += 8 {
		pair := archsimd.LoadInt32x8(even[r:]).And(low).Or(archsimd.LoadInt32x8(odd[r:]).ShiftAllLeft(16))
		pair.AsInt16x16().Store(dst[2*r:])
	}
	archsimd.ClearAVXUpperBits()
}

// pairs points at each line's n pairs of weights. A pair is broadcast together.
func pairs(weights []int16, stride, n int) (w0, w1, w2, w3 unsafe.Pointer) {
	_ = weights[3*stride+2*n-1]
	w0 = unsafe.Pointer(&weights[0])
	return w0, unsafe.Add(w0, 2*stride), unsafe.Add(w0, 4*stride), unsafe.Add(w0, 6*stride)
}

// sums points at each line's accumulators for one tile, as the vectors V.
func sums[V any](acc *[tileLines][taskColumns]int32, at int) (_, _, _, _ *V) {
	_ = acc[0][at+tileColumns-1]
	return (*V)(unsafe.Pointer(&acc[0][at])), (*V)(unsafe.Pointer(&acc[1][at])), (*V)(unsafe.Pointer(&acc[2][at])), (*V)(unsafe.Pointer(&acc[3][at]))
}

// tileAVX512 is written out because the compiler keeps only variables, not
// arrays, in registers, and only 15 of them across a loop. It also moves every sum to
// the end of its basic block, and would spill eight products that waited there. So the
// loop's test is in its middle, which also keeps the pointers from passing their ends.
func tileAVX512(acc *[tileLines][taskColumns]int32, at int, weights []int16, stride int, rows []pairRow) {
	x, n := unsafe.Pointer(&rows[0]), len(rows)
	w0, w1, w2, w3 := pairs(weights, stride, n)
	acc0, acc1, acc2, acc3 := sums[[2]archsimd.Int32x16](acc, at)
	a0, b0, a1, b1 := acc0[0], acc0[1], acc1[0], acc1[1]
	a2, b2, a3, b3 := acc2[0], acc2[1], acc3[0], acc3[1]
	var lo, hi archsimd.Int16x32
	for {
		lo, hi = (*[2]archsimd.Int16x32)(x)[0], (*[2]archsimd.Int16x32)(x)[1]
		v := archsimd.BroadcastInt32x16(*(*int32)(w0)).AsInt16x32()
		a0, b0 = a0.Add(lo.DotProductPairs(v)), b0.Add(hi.DotProductPairs(v))
		v = archsimd.BroadcastInt32x16(*(*int32)(w1)).AsInt16x32()
		a1, b1 = a1.Add(lo.DotProductPairs(v)), b1.Add(hi.DotProductPairs(v))
		if n--; n == 0 {
			break
		}
		v = archsimd.BroadcastInt32x16(*(*int32)(w2)).AsInt16x32()
		a2, b2 = a2.Add(lo.DotProductPairs(v)), b2.Add(hi.DotProductPairs(v))
		v = archsimd.BroadcastInt32x16(*(*int32)(w3)).AsInt16x32()
		a3, b3 = a3.Add(lo.DotProductPairs(v)), b3.Add(hi.DotProductPairs(v))
		w0, w1, w2, w3, x = unsafe.Add(w0, 4), unsafe.Add(w1, 4), unsafe.Add(w2, 4), unsafe.Add(w3, 4), unsafe.Add(x, unsafe.Sizeof(pairRow{}))
	}
	v, u := archsimd.BroadcastInt32x16(*(*int32)(w2)).AsInt16x32(), archsimd.BroadcastInt32x16(*(*int32)(w3)).AsInt16x32()
	acc0[0], acc0[1], acc1[0], acc1[1] = a0, b0, a1, b1
	acc2[0], acc2[1] = a2.Add(lo.DotProductPairs(v)), b2.Add(hi.DotProductPairs(v))
	acc3[0], acc3[1] = a3.Add(lo.DotProductPairs(u)), b3.Add(hi.DotProductPairs(u))
	archsimd.ClearAVXUpperBits()
}

// tileAVX2 is tileAVX512 on two lines at a time, so that each broadcast serves four products.
func tileAVX2(acc *[tileLines][taskColumns]int32, at int, weights []int16, stride int, rows []pairRow) {
	w0, w1, w2, w3 := pairs(weights, stride, len(rows))
	acc0, acc1, acc2, acc3 := sums[[4]archsimd.Int32x8](acc, at)
	halfTileAVX2(acc0, acc1, w0, w1, unsafe.Pointer(&rows[0]), len(rows))
	halfTileAVX2(acc2, acc3, w2, w3, unsafe.Pointer(&rows[0]), len(rows))
	archsimd.ClearAVXUpperBits()
}

func halfTileAVX2(acc0, acc1 *[4]archsimd.Int32x8, w0, w1, row unsafe.Pointer, n int) {
	a0, b0, c0, d0 := acc0[0], acc0[1], acc0[2], acc0[3]
	a1, b1, c1, d1 := acc1[0], acc1[1], acc1[2], acc1[3]
	var a, b, c, d archsimd.Int16x16
	for {
		x := (*[4]archsimd.Int16x16)(row)
		a, b, c, d = x[0], x[1], x[2], x[3]
		v := archsimd.BroadcastInt32x8(*(*int32)(w0)).AsInt16x16()
		a0 = a0.Add(a.DotProductPairs(v))
		b0 = b0.Add(b.DotProductPairs(v))
		c0 = c0.Add(c.DotProductPairs(v))
		d0 = d0.Add(d.DotProductPairs(v))
		if n--; n == 0 {
			break
		}
		v = archsimd.BroadcastInt32x8(*(*int32)(w1)).AsInt16x16()
		a1, b1, c1, d1 = a1.Add(a.DotProductPairs(v)), b1.Add(b.DotProductPairs(v)), c1.Add(c.DotProductPairs(v)), d1.Add(d.DotProductPairs(v))
		w0, w1, row = unsafe.Add(w0, 4), unsafe.Add(w1, 4), unsafe.Add(row, unsafe.Sizeof(pairRow{}))
	}
	v := archsimd.BroadcastInt32x8(*(*int32)(w1)).AsInt16x16()
	acc0[0], acc0[1], acc0[2], acc0[3] = a0, b0, c0, d0
	acc1[0], acc1[1], acc1[2], acc1[3] = a1.Add(a.DotProductPairs(v)), b1.Add(b.DotProductPairs(v)), c1.Add(c.DotProductPairs(v)), d1.Add(d.DotProductPairs(v))
}

func dotAVX2(w, x []int16) int32 {
	var a, b archsimd.Int32x8
	var lanes [4]int32 // a sum that is not stored may be put off until after the clearing
	term := func(w, x []int16) archsimd.Int32x8 {
		return archsimd.LoadInt16x16(w).DotProductPairs(archsimd.LoadInt16x16(x))
	}
	for ; len(w) > 64 && len(x) > 64; w, x = w[64:], x[64:] {
		a = a.Add(term(w, x).Add(term(w[16:], x[16:])))
		b = b.Add(term(w[32:], x[32:]).Add(term(w[48:], x[48:])))
	}
	for ; len(w) >= 16; w, x = w[16:], x[16:] {
		a = a.Add(term(w, x))
	}
	a = a.Add(b)
	a.GetLo().Add(a.GetHi()).StoreArray(&lanes)
	archsimd.ClearAVXUpperBits()
	return lanes[0] + lanes[1] + lanes[2] + lanes[3] + dotPlain(w, x)
}

// Narrowing works within each half of a register, and so shuffles the codes.
var (
	lowBytes = [32]int8{0, 2, 4, 6, 8, 10, 12, 14, 16: 0, 2, 4, 6, 8, 10, 12, 14}
	inOrder  = [8]uint32{0, 4, 1, 5}
)

func narrowAVX2(dst []uint8, src []int32, base int32) {
	n := len(src) &^ 15
	narrowPlain(dst[n:], src[n:], base)
	b, low := archsimd.BroadcastInt32x8(base), archsimd.BroadcastInt32x8(0xff)
	lowBytes, inOrder := archsimd.LoadInt8x32Array(&lowBytes), archsimd.LoadUint32x8Array(&inOrder)
	for i := 0; i < n; i += 16 {
		u, v := archsimd.LoadInt32x8(src[i:]).Sub(b).And(low), archsimd.LoadInt32x8(src[i+8:]).Sub(b).And(low)
		bytes := u.SaturateToInt16ConcatGrouped(v).AsUint8x32().PermuteOrZeroGrouped(lowBytes)
		bytes.AsUint32x8().Permute(inOrder).GetLo().AsUint8x16().Store(dst[i:])
	}
	archsimd.ClearAVXUpperBits()
}

func widenAVX2(dst []int32, src []uint8, base int32) {
	n := len(src) &^ 15
	widenPlain(dst[n:], src[n:], base)
	b := archsimd.BroadcastInt32x8(base)
	for i := 0; i < n; i += 16 {
		shorts := archsimd.LoadUint8x16(src[i:]).ExtendToUint16()
		shorts.GetLo().ExtendToUint32().AsInt32x8().Add(b).Store(dst[i:])
		shorts.GetHi().ExtendToUint32().AsInt32x8().Add(b).Store(dst[i+8:])
	}
	archsimd.ClearAVXUpperBits()
}

func fromShortsAVX2(dst []int32, src []int16) {
	n := len(src) &^ 7
	convert(dst[n:], src[n:])
	for i := 0; i < n; i += 8 {
		archsimd.LoadInt16x8(src[i : i+8]).ExtendToInt32().Store(dst[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
}

func toShortsAVX2(dst []int16, src []int32) {
	n := len(src) &^ 7
	convert(dst[n:], src[n:])
	for i := 0; i < n; i += 8 {
		v := archsimd.LoadInt32x8(src[i : i+8])
		v.GetLo().SaturateToInt16Concat(v.GetHi()).Store(dst[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
}

func scaleAddAVX2(dst []int32, scale int32, src []int32, constant int32) {
	n := len(src) &^ 7
	scaleAddPlain(dst[n:], scale, src[n:], constant)
	s, c := archsimd.BroadcastInt32x8(scale), archsimd.BroadcastInt32x8(constant)
	for i := 0; i < n; i += 8 {
		archsimd.LoadInt32x8(dst[i : i+8]).Mul(s).Add(archsimd.LoadInt32x8(src[i : i+8])).Add(c).Store(dst[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
}

func shiftAVX2(values []int32, by int32) {
	n := len(values) &^ 7
	shiftPlain(values[n:], by)
	bits := archsimd.BroadcastInt32x8(by)
	for i := 0; i < n; i += 8 {
		archsimd.LoadInt32x8(values[i : i+8]).ShiftRight(bits.AsUint32x8()).Store(values[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
}

func mulAddAVX2(dst, a, b []int32, coef int32) {
	n := len(dst) &^ 7
	mulAddPlain(dst[n:], a[n:], b[n:], coef)
	c := archsimd.BroadcastInt32x8(coef)
	for i := 0; i < n; i += 8 {
		product := archsimd.LoadInt32x8(a[i:]).Mul(archsimd.LoadInt32x8(b[i:])).Mul(c)
		archsimd.LoadInt32x8(dst[i:]).Add(product).Store(dst[i:])
	}
	archsimd.ClearAVXUpperBits()
}

func rescaleAVX2(dst, src []int32, multiplier float32, lo, hi int32) {
	n := len(src) &^ 7
	rescalePlain(dst[n:], src[n:], multiplier, lo, hi)
	m := archsimd.BroadcastFloat32x8(multiplier)
	least, most := archsimd.BroadcastInt32x8(lo).ConvertToFloat32(), archsimd.BroadcastInt32x8(hi).ConvertToFloat32()
	for i := 0; i < n; i += 8 {
		v := archsimd.LoadInt32x8(src[i:]).ConvertToFloat32().Mul(m).Max(least).Min(most)
		v.Round().ConvertToInt32().Store(dst[i:])
	}
	archsimd.ClearAVXUpperBits()
}
