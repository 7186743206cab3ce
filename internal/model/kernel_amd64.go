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

// pair512 repeats the two weights at p + offset across a vector.
func pair512(p unsafe.Pointer, offset int) archsimd.Int16x32 {
	return archsimd.BroadcastInt32x16(*(*int32)(unsafe.Add(p, offset))).AsInt16x32()
}

func pair256(p unsafe.Pointer, offset int) archsimd.Int16x16 {
	return archsimd.BroadcastInt32x8(*(*int32)(unsafe.Add(p, offset))).AsInt16x16()
}

// tileAVX512 is written out because the compiler keeps only variables, not
// arrays, in registers.
func tileAVX512(acc *[tileChannels][taskRows]int32, at int, bias *[tileChannels]int32, weights []int16, x []pairRow) {
	_ = weights[tileChannels*2*len(x)-1] // bounds every unsafe read below
	first, stride := unsafe.Pointer(&weights[0]), 4*len(x)
	a0 := archsimd.BroadcastInt32x16(bias[0])
	a1 := archsimd.BroadcastInt32x16(bias[1])
	a2 := archsimd.BroadcastInt32x16(bias[2])
	a3 := archsimd.BroadcastInt32x16(bias[3])
	a4 := archsimd.BroadcastInt32x16(bias[4])
	a5 := archsimd.BroadcastInt32x16(bias[5])
	a6 := archsimd.BroadcastInt32x16(bias[6])
	a7 := archsimd.BroadcastInt32x16(bias[7])
	b0, b1, b2, b3, b4, b5, b6, b7 := a0, a1, a2, a3, a4, a5, a6, a7
	for k := range x {
		lo, hi := archsimd.LoadInt16x32((*[32]int16)(x[k][:32])), archsimd.LoadInt16x32((*[32]int16)(x[k][32:]))
		near := unsafe.Add(first, 4*k)
		far := unsafe.Add(near, 4*stride)
		w := pair512(near, 0)
		a0, b0 = a0.Add(lo.DotProductPairs(w)), b0.Add(hi.DotProductPairs(w))
		w = pair512(near, stride)
		a1, b1 = a1.Add(lo.DotProductPairs(w)), b1.Add(hi.DotProductPairs(w))
		w = pair512(near, 2*stride)
		a2, b2 = a2.Add(lo.DotProductPairs(w)), b2.Add(hi.DotProductPairs(w))
		w = pair512(near, 3*stride)
		a3, b3 = a3.Add(lo.DotProductPairs(w)), b3.Add(hi.DotProductPairs(w))
		w = pair512(far, 0)
		a4, b4 = a4.Add(lo.DotProductPairs(w)), b4.Add(hi.DotProductPairs(w))
		w = pair512(far, stride)
		a5, b5 = a5.Add(lo.DotProductPairs(w)), b5.Add(hi.DotProductPairs(w))
		w = pair512(far, 2*stride)
		a6, b6 = a6.Add(lo.DotProductPairs(w)), b6.Add(hi.DotProductPairs(w))
		w = pair512(far, 3*stride)
		a7, b7 = a7.Add(lo.DotProductPairs(w)), b7.Add(hi.DotProductPairs(w))
	}
	a0.StoreSlice(acc[0][at:])
	b0.StoreSlice(acc[0][at+16:])
	a1.StoreSlice(acc[1][at:])
	b1.StoreSlice(acc[1][at+16:])
	a2.StoreSlice(acc[2][at:])
	b2.StoreSlice(acc[2][at+16:])
	a3.StoreSlice(acc[3][at:])
	b3.StoreSlice(acc[3][at+16:])
	a4.StoreSlice(acc[4][at:])
	b4.StoreSlice(acc[4][at+16:])
	a5.StoreSlice(acc[5][at:])
	b5.StoreSlice(acc[5][at+16:])
	a6.StoreSlice(acc[6][at:])
	b6.StoreSlice(acc[6][at+16:])
	a7.StoreSlice(acc[7][at:])
	b7.StoreSlice(acc[7][at+16:])
	archsimd.ClearAVXUpperBits()
}

// tileAVX2 has half the registers, half as wide, and takes a quarter of the
// tile at a time.
func tileAVX2(acc *[tileChannels][taskRows]int32, at int, bias *[tileChannels]int32, weights []int16, x []pairRow) {
	_ = weights[tileChannels*2*len(x)-1] // bounds every unsafe read below
	for quarter := range 4 {
		c, r := quarter&1*4, quarter&2*8
		first, stride := unsafe.Pointer(&weights[c*2*len(x)]), 4*len(x)
		a0 := archsimd.BroadcastInt32x8(bias[c])
		a1 := archsimd.BroadcastInt32x8(bias[c+1])
		a2 := archsimd.BroadcastInt32x8(bias[c+2])
		a3 := archsimd.BroadcastInt32x8(bias[c+3])
		b0, b1, b2, b3 := a0, a1, a2, a3
		for k := range x {
			v := (*[32]int16)(x[k][2*r:])
			lo, hi := archsimd.LoadInt16x16Slice(v[:16]), archsimd.LoadInt16x16Slice(v[16:])
			near := unsafe.Add(first, 4*k)
			w := pair256(near, 0)
			a0, b0 = a0.Add(lo.DotProductPairs(w)), b0.Add(hi.DotProductPairs(w))
			w = pair256(near, stride)
			a1, b1 = a1.Add(lo.DotProductPairs(w)), b1.Add(hi.DotProductPairs(w))
			w = pair256(near, 2*stride)
			a2, b2 = a2.Add(lo.DotProductPairs(w)), b2.Add(hi.DotProductPairs(w))
			w = pair256(near, 3*stride)
			a3, b3 = a3.Add(lo.DotProductPairs(w)), b3.Add(hi.DotProductPairs(w))
		}
		a0.StoreSlice(acc[c][at+r:])
		b0.StoreSlice(acc[c][at+r+8:])
		a1.StoreSlice(acc[c+1][at+r:])
		b1.StoreSlice(acc[c+1][at+r+8:])
		a2.StoreSlice(acc[c+2][at+r:])
		b2.StoreSlice(acc[c+2][at+r+8:])
		a3.StoreSlice(acc[c+3][at+r:])
		b3.StoreSlice(acc[c+3][at+r+8:])
	}
	archsimd.ClearAVXUpperBits()
}

func dotAVX2(w, x []int16) int32 {
	var a, b archsimd.Int32x8
	x = x[:len(w)]
	k := 0
	for ; k+32 <= len(w); k += 32 {
		u, v := (*[32]int16)(w[k:]), (*[32]int16)(x[k:])
		a = a.Add(archsimd.LoadInt16x16Slice(u[:16]).DotProductPairs(archsimd.LoadInt16x16Slice(v[:16])))
		b = b.Add(archsimd.LoadInt16x16Slice(u[16:]).DotProductPairs(archsimd.LoadInt16x16Slice(v[16:])))
	}
	var lanes [8]int32
	a.Add(b).Store(&lanes)
	archsimd.ClearAVXUpperBits()
	sum := dotPlain(w[k:], x[k:])
	for _, lane := range lanes {
		sum += lane
	}
	return sum
}

// requantizeAVX2 clamps before it rounds, which is the same since the bounds
// are integers, and keeps the conversion in range.
func requantizeAVX2(out []uint8, acc []int32, multiplier float32, zero uint8, table *[256]uint8) {
	m, z := archsimd.BroadcastFloat32x8(multiplier), archsimd.BroadcastInt32x8(int32(zero))
	lo := archsimd.BroadcastInt32x8(-int32(zero)).ConvertToFloat32()
	hi := archsimd.BroadcastInt32x8(255 - int32(zero)).ConvertToFloat32()
	var codes [8]int32
	i := 0
	for ; i+8 <= len(acc); i += 8 {
		v := archsimd.LoadInt32x8Slice(acc[i:]).ConvertToFloat32().Mul(m)
		v.Max(lo).Min(hi).RoundToEven().ConvertToInt32().Add(z).Store(&codes)
		y := (*[8]uint8)(out[i:])
		y[0], y[1], y[2], y[3] = table[uint8(codes[0])], table[uint8(codes[1])], table[uint8(codes[2])], table[uint8(codes[3])]
		y[4], y[5], y[6], y[7] = table[uint8(codes[4])], table[uint8(codes[5])], table[uint8(codes[6])], table[uint8(codes[7])]
	}
	archsimd.ClearAVXUpperBits()
	requantizePlain(out[i:], acc[i:], multiplier, zero, table)
}
