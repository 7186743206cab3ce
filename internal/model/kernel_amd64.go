//go:build goexperiment.simd

package model

import (
	"simd/archsimd"
	"unsafe"
)

// vectorKernels returns the sets that this processor can run, fastest first.
//
// Each kernel ends by clearing the registers' upper halves. The compiler's
// scalar code is legacy SSE, which stalls on some processors while they are set.
func vectorKernels() (sets []kernels) {
	if archsimd.X86.AVX512() {
		sets = append(sets, kernels{"avx512", packAVX2, tileAVX512, dotAVX2, requantizeAVX2})
	}
	if archsimd.X86.AVX2() {
		sets = append(sets, kernels{"avx2", packAVX2, tileAVX2, dotAVX2, requantizeAVX2})
	}
	return sets
}

func packAVX2(dst *pairRow, even, odd []uint8) {
	if len(even) < tileRows {
		packPlain(dst, even, odd)
		return
	}
	for r := 0; r < tileRows; r += 16 {
		a := archsimd.LoadUint8x16Slice(even[r:]).ExtendToUint16().AsInt16x16()
		b := archsimd.LoadUint8x16Slice(odd[r:]).ExtendToUint16().AsInt16x16()
		lo, hi := a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b)
		lo.Select128FromPair(0, 2, hi).StoreSlice(dst[2*r:])
		lo.Select128FromPair(1, 3, hi).StoreSlice(dst[2*r+16:])
	}
	archsimd.ClearAVXUpperBits()
}

// pairs views each channel's weights two at a time, to broadcast them together.
func pairs(weights []int16) (w [tileChannels][]int32) {
	n := len(weights) / (2 * tileChannels)
	for c := range w {
		w[c] = unsafe.Slice((*int32)(unsafe.Pointer(&weights[2*c*n])), n)
	}
	return w
}

// tileAVX512 is written out because the compiler keeps only variables, not
// arrays, in registers, and only 15 of them across a loop. The bounds checks on
// the weights earn their keep: without them it would move every sum to the end
// of the loop, and spill the products.
func tileAVX512(acc *[tileChannels][taskRows]int32, at int, bias *[tileChannels]int32, weights []int16, x []pairRow) {
	w := pairs(weights)
	w0, w1, w2, w3 := w[0], w[1], w[2], w[3]
	a0, a1 := archsimd.BroadcastInt32x16(bias[0]), archsimd.BroadcastInt32x16(bias[1])
	a2, a3 := archsimd.BroadcastInt32x16(bias[2]), archsimd.BroadcastInt32x16(bias[3])
	b0, b1, b2, b3 := a0, a1, a2, a3
	for k := range x {
		lo, hi := archsimd.LoadInt16x32Slice(x[k][:32]), archsimd.LoadInt16x32Slice(x[k][32:])
		v := archsimd.BroadcastInt32x16(w0[k]).AsInt16x32()
		a0, b0 = a0.Add(lo.DotProductPairs(v)), b0.Add(hi.DotProductPairs(v))
		v = archsimd.BroadcastInt32x16(w1[k]).AsInt16x32()
		a1, b1 = a1.Add(lo.DotProductPairs(v)), b1.Add(hi.DotProductPairs(v))
		v = archsimd.BroadcastInt32x16(w2[k]).AsInt16x32()
		a2, b2 = a2.Add(lo.DotProductPairs(v)), b2.Add(hi.DotProductPairs(v))
		v = archsimd.BroadcastInt32x16(w3[k]).AsInt16x32()
		a3, b3 = a3.Add(lo.DotProductPairs(v)), b3.Add(hi.DotProductPairs(v))
	}
	a0.StoreSlice(acc[0][at:])
	b0.StoreSlice(acc[0][at+16:])
	a1.StoreSlice(acc[1][at:])
	b1.StoreSlice(acc[1][at+16:])
	a2.StoreSlice(acc[2][at:])
	b2.StoreSlice(acc[2][at+16:])
	a3.StoreSlice(acc[3][at:])
	b3.StoreSlice(acc[3][at+16:])
	archsimd.ClearAVXUpperBits()
}

// tileAVX2 is tileAVX512 on half of the requests at a time.
func tileAVX2(acc *[tileChannels][taskRows]int32, at int, bias *[tileChannels]int32, weights []int16, x []pairRow) {
	w := pairs(weights)
	w0, w1, w2, w3 := w[0], w[1], w[2], w[3]
	for r := 0; r < tileRows; r += 16 {
		a0, a1 := archsimd.BroadcastInt32x8(bias[0]), archsimd.BroadcastInt32x8(bias[1])
		a2, a3 := archsimd.BroadcastInt32x8(bias[2]), archsimd.BroadcastInt32x8(bias[3])
		b0, b1, b2, b3 := a0, a1, a2, a3
		for k := range x {
			half := (*[32]int16)(x[k][2*r:])
			lo, hi := archsimd.LoadInt16x16Slice(half[:16]), archsimd.LoadInt16x16Slice(half[16:])
			v := archsimd.BroadcastInt32x8(w0[k]).AsInt16x16()
			a0, b0 = a0.Add(lo.DotProductPairs(v)), b0.Add(hi.DotProductPairs(v))
			v = archsimd.BroadcastInt32x8(w1[k]).AsInt16x16()
			a1, b1 = a1.Add(lo.DotProductPairs(v)), b1.Add(hi.DotProductPairs(v))
			v = archsimd.BroadcastInt32x8(w2[k]).AsInt16x16()
			a2, b2 = a2.Add(lo.DotProductPairs(v)), b2.Add(hi.DotProductPairs(v))
			v = archsimd.BroadcastInt32x8(w3[k]).AsInt16x16()
			a3, b3 = a3.Add(lo.DotProductPairs(v)), b3.Add(hi.DotProductPairs(v))
		}
		a0.StoreSlice(acc[0][at+r:])
		b0.StoreSlice(acc[0][at+r+8:])
		a1.StoreSlice(acc[1][at+r:])
		b1.StoreSlice(acc[1][at+r+8:])
		a2.StoreSlice(acc[2][at+r:])
		b2.StoreSlice(acc[2][at+r+8:])
		a3.StoreSlice(acc[3][at+r:])
		b3.StoreSlice(acc[3][at+r+8:])
	}
	archsimd.ClearAVXUpperBits()
}

func dotAVX2(w, x []int16) int32 {
	var a, b archsimd.Int32x8
	term := func(w, x []int16) archsimd.Int32x8 {
		return archsimd.LoadInt16x16Slice(w).DotProductPairs(archsimd.LoadInt16x16Slice(x))
	}
	for ; len(w) > 64 && len(x) > 64; w, x = w[64:], x[64:] {
		a = a.Add(term(w, x).Add(term(w[16:], x[16:])))
		b = b.Add(term(w[32:], x[32:]).Add(term(w[48:], x[48:])))
	}
	for ; len(w) >= 16; w, x = w[16:], x[16:] {
		a = a.Add(term(w, x))
	}
	a = a.Add(b)
	half := a.GetLo().Add(a.GetHi())
	sum := half.GetElem(0) + half.GetElem(1) + half.GetElem(2) + half.GetElem(3)
	archsimd.ClearAVXUpperBits()
	return sum + dotPlain(w, x)
}

// requantizeAVX2 clamps before it rounds, which is the same since the bounds
// are integers, and keeps the conversion in range.
func requantizeAVX2(out []uint8, acc []int32, multiplier float32, zero uint8, table *[256]uint8) {
	n := len(acc) &^ 15
	requantizePlain(out[n:], acc[n:], multiplier, zero, table)

	m, z := archsimd.BroadcastFloat32x8(multiplier), archsimd.BroadcastInt32x8(int32(zero))
	lo := archsimd.BroadcastInt32x8(-int32(zero)).ConvertToFloat32()
	hi := archsimd.BroadcastInt32x8(255 - int32(zero)).ConvertToFloat32()
	// Narrowing works within each half of a register, and so shuffles the codes.
	lowBytes := archsimd.LoadInt8x32(&[32]int8{0, 2, 4, 6, 8, 10, 12, 14, 16: 0, 2, 4, 6, 8, 10, 12, 14})
	inOrder := archsimd.LoadUint32x8(&[8]uint32{0, 4, 1, 5})
	for i := 0; i < n; i += 16 {
		u := archsimd.LoadInt32x8Slice(acc[i:]).ConvertToFloat32().Mul(m).Max(lo).Min(hi)
		v := archsimd.LoadInt32x8Slice(acc[i+8:]).ConvertToFloat32().Mul(m).Max(lo).Min(hi)
		codes := u.RoundToEven().ConvertToInt32().Add(z).SaturateToInt16ConcatGrouped(v.RoundToEven().ConvertToInt32().Add(z))
		codes.AsUint8x32().PermuteOrZeroGrouped(lowBytes).AsUint32x8().Permute(inOrder).GetLo().AsUint8x16().StoreSlice(out[i:])
	}
	archsimd.ClearAVXUpperBits()
	if table != &identity {
		for i, code := range out[:n] {
			out[i] = table[code]
		}
	}
}
