//go:build goexperiment.simd

package tensor

import (
	"math/bits"
	"simd/archsimd"
	"unsafe"
)

// firstHalves gathers the first eight bytes of each half of a register.
var firstHalves = [8]uint32{0, 1, 4, 5}

func narrowWeightsAVX2(dst []int8, src []int16) (done int, sum int32) {
	var sums archsimd.Int32x8
	var lanes [4]int32
	low, order := archsimd.LoadInt8x32Array(&lowBytes), archsimd.LoadUint32x8Array(&firstHalves)
	one, half, high := archsimd.BroadcastInt16x16(1), archsimd.BroadcastInt16x16(128), archsimd.BroadcastInt16x16(-256)
	most := archsimd.BroadcastInt32x8(maxPairSum)
	for ; done+16 <= len(src); done += 16 {
		w := archsimd.LoadInt16x16(src[done:])
		pairs := w.DotProductPairs(one)
		saturating, wide := pairs.Abs().Max(most).Xor(most), w.Add(half).And(high).AsInt32x8()
		if !saturating.Or(wide).IsZero() {
			break
		}
		sums = sums.Add(pairs)
		w.AsUint8x32().PermuteOrZeroGrouped(low).AsUint32x8().Permute(order).GetLo().AsInt8x16().Store(dst[done:])
	}
	sums.GetLo().Add(sums.GetHi()).StoreArray(&lanes)
	archsimd.ClearAVXUpperBits()
	more, part := narrowWeightsPlain(dst[done:], src[done:])
	return done + more, lanes[0] + lanes[1] + lanes[2] + lanes[3] + part
}

func packQuadsAVX2(dst []quadRow, stride, tiles int, lines [4]*[taskColumns]uint8) {
	v := (*[4]*[2 * taskTiles]archsimd.Uint8x16)(unsafe.Pointer(&lines))
	a, b, c, d, up := v[0], v[1], v[2], v[3], archsimd.BroadcastUint16x16(1<<8)
	for i := range 2 * tiles { // half a tile at a time
		ab := a[i].ExtendToUint16().Or(b[i].ExtendToUint16().Mul(up))
		cd := c[i].ExtendToUint16().Or(d[i].ExtendToUint16().Mul(up))
		low, high := ab.InterleaveLoGrouped(cd).AsUint32x8(), ab.InterleaveHiGrouped(cd).AsUint32x8()
		out := &(*[2][2]archsimd.Uint32x8)(unsafe.Pointer(&dst[i/2*stride]))[i&1]
		out[0], out[1] = low.ConcatPermute128Scalars(0, 2, high), low.ConcatPermute128Scalars(1, 3, high)
	}
	archsimd.ClearAVXUpperBits()
}

func startSumsAVX2(sums *[taskColumns]int32, start int32, rests []rest, quads []quadRow, depth int) {
	tiles := (*[taskTiles][4]archsimd.Int32x8)(unsafe.Pointer(sums))
	first, one := archsimd.BroadcastInt32x8(start), archsimd.BroadcastInt16x16(1)
	for t := 0; t*depth < len(quads); t++ {
		a, b, c, d := first, first, first, first
		for i := range rests {
			x := (*[4]archsimd.Uint8x32)(unsafe.Pointer(&quads[t*depth+int(rests[i].quad)]))
			v := archsimd.BroadcastInt32x8(*(*int32)(unsafe.Pointer(&rests[i].weights))).AsInt8x32()
			a = a.Add(x[0].DotProductPairsSaturated(v).DotProductPairs(one))
			b = b.Add(x[1].DotProductPairsSaturated(v).DotProductPairs(one))
			c = c.Add(x[2].DotProductPairsSaturated(v).DotProductPairs(one))
			d = d.Add(x[3].DotProductPairsSaturated(v).DotProductPairs(one))
		}
		tiles[t][0], tiles[t][1], tiles[t][2], tiles[t][3] = a, b, c, d
	}
	archsimd.ClearAVXUpperBits()
}

// quadsOf points at each line's n quads of weights. A quad is broadcast together.
func quadsOf(weights []int8, n int) (w0, w1, w2, w3 unsafe.Pointer) {
	_ = weights[4*tileLines*n-1]
	w0 = unsafe.Pointer(&weights[0])
	return w0, unsafe.Add(w0, 4*n), unsafe.Add(w0, 8*n), unsafe.Add(w0, 12*n)
}

// nowhere has counts that no loop reaches. A test against one ends a basic block, for the reason that tileAVX512 gives.
var nowhere = struct{ a, b, c int }{-1, -1, -1}

func tileBytesAVX512(acc *[tileLines][taskColumns]int32, at int, weights []int8, rows []quadRow) {
	w0, w1, w2, w3 := quadsOf(weights, len(rows))
	_ = acc[0][at+tileColumns-1]
	first := (*[26]archsimd.Int32x16)(unsafe.Pointer(&acc[0][at]))
	addQuadsAVX512(first, (*[2]archsimd.Uint8x64)(unsafe.Pointer(&rows[0])), w0, w1, w2, w3, len(rows))
}

// addQuadsAVX512 has its pointers as arguments, or the compiler would keep each sum's address in a register.
// acc runs from the tile's first sums to its last.
func addQuadsAVX512(acc *[26]archsimd.Int32x16, x *[2]archsimd.Uint8x64, w0, w1, w2, w3 unsafe.Pointer, n int) {
	a0, b0, a1, b1 := acc[0], acc[1], acc[8], acc[9]
	a2, b2, a3, b3 := acc[16], acc[17], acc[24], acc[25]
	one, never := archsimd.BroadcastInt16x32(1), nowhere
	for {
		lo, hi := x[0], x[1]
		v := archsimd.BroadcastInt32x16(*(*int32)(w0)).AsInt8x64()
		a0 = a0.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b0 = b0.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.a {
			break
		}
		v = archsimd.BroadcastInt32x16(*(*int32)(w1)).AsInt8x64()
		a1 = a1.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b1 = b1.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.b {
			break
		}
		v = archsimd.BroadcastInt32x16(*(*int32)(w2)).AsInt8x64()
		a2 = a2.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b2 = b2.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.c {
			break
		}
		v = archsimd.BroadcastInt32x16(*(*int32)(w3)).AsInt8x64()
		a3 = a3.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b3 = b3.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n--; n == 0 {
			break
		}
		w0, w1, w2, w3 = unsafe.Add(w0, 4), unsafe.Add(w1, 4), unsafe.Add(w2, 4), unsafe.Add(w3, 4)
		x = (*[2]archsimd.Uint8x64)(unsafe.Add(unsafe.Pointer(x), unsafe.Sizeof(quadRow{})))
	}
	acc[0], acc[1], acc[8], acc[9] = a0, b0, a1, b1
	acc[16], acc[17], acc[24], acc[25] = a2, b2, a3, b3
	archsimd.ClearAVXUpperBits()
}

func tileBytesAVX2(acc *[tileLines][taskColumns]int32, at int, weights []int8, rows []quadRow) {
	w0, w1, w2, w3 := quadsOf(weights, len(rows))
	_ = acc[0][at+tileColumns-1]
	for column := 0; column < tileColumns; column += tileColumns / 2 {
		first := (*[50]archsimd.Int32x8)(unsafe.Pointer(&acc[0][at+column]))
		addQuadsAVX2(first, (*[2]archsimd.Uint8x32)(unsafe.Pointer(&rows[0][4*column])), w0, w1, w2, w3, len(rows))
	}
}

// addQuadsAVX2 is addQuadsAVX512 on one half of the columns.
func addQuadsAVX2(acc *[50]archsimd.Int32x8, x *[2]archsimd.Uint8x32, w0, w1, w2, w3 unsafe.Pointer, n int) {
	a0, b0, a1, b1 := acc[0], acc[1], acc[16], acc[17]
	a2, b2, a3, b3 := acc[32], acc[33], acc[48], acc[49]
	one, never := archsimd.BroadcastInt16x16(1), nowhere
	for {
		lo, hi := x[0], x[1]
		v := archsimd.BroadcastInt32x8(*(*int32)(w0)).AsInt8x32()
		a0 = a0.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b0 = b0.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.a {
			break
		}
		v = archsimd.BroadcastInt32x8(*(*int32)(w1)).AsInt8x32()
		a1 = a1.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b1 = b1.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.b {
			break
		}
		v = archsimd.BroadcastInt32x8(*(*int32)(w2)).AsInt8x32()
		a2 = a2.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b2 = b2.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n == never.c {
			break
		}
		v = archsimd.BroadcastInt32x8(*(*int32)(w3)).AsInt8x32()
		a3 = a3.Add(lo.DotProductPairsSaturated(v).DotProductPairs(one))
		b3 = b3.Add(hi.DotProductPairsSaturated(v).DotProductPairs(one))
		if n--; n == 0 {
			break
		}
		w0, w1, w2, w3 = unsafe.Add(w0, 4), unsafe.Add(w1, 4), unsafe.Add(w2, 4), unsafe.Add(w3, 4)
		x = (*[2]archsimd.Uint8x32)(unsafe.Add(unsafe.Pointer(x), unsafe.Sizeof(quadRow{})))
	}
	acc[0], acc[1], acc[16], acc[17] = a0, b0, a1, b1
	acc[32], acc[33], acc[48], acc[49] = a2, b2, a3, b3
	archsimd.ClearAVXUpperBits()
}

func findUnpairedAVX2(line []int8) (done int) {
	one, most, word := archsimd.BroadcastInt8x32(1), archsimd.BroadcastInt16x16(maxPairSum), archsimd.BroadcastUint64x4(32)
	for ; done+32 <= len(line); done += 32 {
		w := archsimd.LoadInt8x32(line[done:])
		positive := w.Max(archsimd.Int8x32{})
		up, down := positive.AsUint8x32().DotProductPairsSaturated(one), positive.Sub(w).AsUint8x32().DotProductPairsSaturated(one)
		up, down = up.Add(up.AsUint64x4().ShiftRight(word).AsInt16x16()), down.Add(down.AsUint64x4().ShiftRight(word).AsInt16x16())
		if found := up.Max(down).Greater(most).ToInt16x16().AsInt8x32().Less(archsimd.Int8x32{}).ToBits(); found != 0 {
			archsimd.ClearAVXUpperBits()
			return done + bits.TrailingZeros32(found)&^7
		}
	}
	archsimd.ClearAVXUpperBits()
	return done + findUnpairedPlain(line[done:])
}

func tilePairsAVX512(acc *[2][taskColumns]int32, at int, weights []int8, stride int, x, y []quadRow) {
	_, _ = weights[stride+4*len(x)-1], y[len(x)-1]
	first := (*[12]archsimd.Int32x16)(unsafe.Pointer((*[2 * tileColumns]int32)(acc[0][at:])))
	addPairsAVX512(first, (*[4]archsimd.Uint8x64)(unsafe.Pointer(&x[0])), (*[4]archsimd.Uint8x64)(unsafe.Pointer(&y[0])),
		(*[2]int32)(unsafe.Pointer(&weights[0])), (*[2]int32)(unsafe.Pointer(&weights[stride])), len(x)/2)
}

func after[T any](p *T) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(*p))) }

func addPairsAVX512(acc *[12]archsimd.Int32x16, x, y *[4]archsimd.Uint8x64, w0, w1 *[2]int32, n int) {
	a0, b0, c0, d0, a1, b1, c1, d1 := acc[0], acc[1], acc[2], acc[3], acc[8], acc[9], acc[10], acc[11]
	for one, never := archsimd.BroadcastInt16x32(1), nowhere; ; x, y, w0, w1 = after(x), after(y), after(w0), after(w1) {
		u, v := archsimd.BroadcastInt32x16(w0[0]).AsInt8x64(), archsimd.BroadcastInt32x16(w0[1]).AsInt8x64()
		a0 = a0.Add(x[0].DotProductPairsSaturated(u).Add(x[2].DotProductPairsSaturated(v)).DotProductPairs(one))
		b0 = b0.Add(x[1].DotProductPairsSaturated(u).Add(x[3].DotProductPairsSaturated(v)).DotProductPairs(one))
		c0 = c0.Add(y[0].DotProductPairsSaturated(u).Add(y[2].DotProductPairsSaturated(v)).DotProductPairs(one))
		d0 = d0.Add(y[1].DotProductPairsSaturated(u).Add(y[3].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n == never.a {
			break
		}
		u, v = archsimd.BroadcastInt32x16(w1[0]).AsInt8x64(), archsimd.BroadcastInt32x16(w1[1]).AsInt8x64()
		a1 = a1.Add(x[0].DotProductPairsSaturated(u).Add(x[2].DotProductPairsSaturated(v)).DotProductPairs(one))
		b1 = b1.Add(x[1].DotProductPairsSaturated(u).Add(x[3].DotProductPairsSaturated(v)).DotProductPairs(one))
		c1 = c1.Add(y[0].DotProductPairsSaturated(u).Add(y[2].DotProductPairsSaturated(v)).DotProductPairs(one))
		d1 = d1.Add(y[1].DotProductPairsSaturated(u).Add(y[3].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n--; n == 0 {
			break
		}
	}
	acc[0], acc[1], acc[2], acc[3], acc[8], acc[9], acc[10], acc[11] = a0, b0, c0, d0, a1, b1, c1, d1
	archsimd.ClearAVXUpperBits()
}

func tilePairsAVX2(acc *[2][taskColumns]int32, at int, weights []int8, stride int, x, y []quadRow) {
	_, _ = weights[stride+4*len(x)-1], y[len(x)-1]
	for line := range acc {
		addPairsAVX2((*[8]archsimd.Int32x8)(unsafe.Pointer((*[2 * tileColumns]int32)(acc[line][at:]))), (*[8]archsimd.Uint8x32)(unsafe.Pointer(&x[0])),
			(*[8]archsimd.Uint8x32)(unsafe.Pointer(&y[0])), (*[2]int32)(unsafe.Pointer(&weights[line*stride])), len(x)/2)
	}
}

// addPairsAVX2 is addPairsAVX512 for one line.
func addPairsAVX2(acc *[8]archsimd.Int32x8, x, y *[8]archsimd.Uint8x32, w *[2]int32, n int) {
	a, b, c, d, e, f, g, h := acc[0], acc[1], acc[2], acc[3], acc[4], acc[5], acc[6], acc[7]
	for one, never := archsimd.BroadcastInt16x16(1), nowhere; ; x, y, w = after(x), after(y), after(w) {
		u, v := archsimd.BroadcastInt32x8(w[0]).AsInt8x32(), archsimd.BroadcastInt32x8(w[1]).AsInt8x32()
		a = a.Add(x[0].DotProductPairsSaturated(u).Add(x[4].DotProductPairsSaturated(v)).DotProductPairs(one))
		b = b.Add(x[1].DotProductPairsSaturated(u).Add(x[5].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n == never.a {
			break
		}
		c = c.Add(x[2].DotProductPairsSaturated(u).Add(x[6].DotProductPairsSaturated(v)).DotProductPairs(one))
		d = d.Add(x[3].DotProductPairsSaturated(u).Add(x[7].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n == never.b {
			break
		}
		e = e.Add(y[0].DotProductPairsSaturated(u).Add(y[4].DotProductPairsSaturated(v)).DotProductPairs(one))
		f = f.Add(y[1].DotProductPairsSaturated(u).Add(y[5].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n == never.c {
			break
		}
		g = g.Add(y[2].DotProductPairsSaturated(u).Add(y[6].DotProductPairsSaturated(v)).DotProductPairs(one))
		h = h.Add(y[3].DotProductPairsSaturated(u).Add(y[7].DotProductPairsSaturated(v)).DotProductPairs(one))
		if n--; n == 0 {
			break
		}
	}
	acc[0], acc[1], acc[2], acc[3], acc[4], acc[5], acc[6], acc[7] = a, b, c, d, e, f, g, h
	archsimd.ClearAVXUpperBits()
}
