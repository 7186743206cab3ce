//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

func (avx2) transpose(rows []Row, columns *[Lanes][]Elem) {
	out := view[[8][4]archsimd.Uint32x4](rows)
	for k := range 4 {
		w, x, y, z := view[u32x8](columns[4*k]), view[u32x8](columns[4*k+1]), view[u32x8](columns[4*k+2]), view[u32x8](columns[4*k+3])
		for i := range out {
			a, b, c, d := transpose(w[i], x[i], y[i], z[i])
			o := &out[i]
			o[0][k], o[1][k], o[2][k], o[3][k] = a.GetLo(), b.GetLo(), c.GetLo(), d.GetLo()
			o[4][k], o[5][k], o[6][k], o[7][k] = a.GetHi(), b.GetHi(), c.GetHi(), d.GetHi()
		}
	}
	archsimd.ClearAVXUpperBits()
}

// Both versions of dotRows take two indices at a time, and keep each sum below P·2^32. The compiler puts a sum off until
// the end of its basic block, and would spill the products that wait for it. So tests that never hold end those blocks.

var (
	zeroWide Wide
	nowhere  = [3]int{-1, -2, -3}
)

// second is the index that goes with the i-th, and its weight.
func second(indices []int32, weights []Wide, i int) (int32, *Wide) {
	if i+1 == len(indices) {
		return indices[i], &zeroWide
	}
	return indices[i+1], &weights[i+1]
}

func (avx512) dotRows(dst *Pack, rows []Row, indices []int32, weights []Wide) {
	var l0, l1, l2, l3, h0, h1, h2, h3 u64x8
	table, k := view[u32x16](rows), k16
	for i := 0; i < len(indices); i += 2 {
		index, w := second(indices, weights, i)
		v := &weights[i]
		xLow, xHigh := widen16(*rowAt(table, indices[i]))
		yLow, yHigh := widen16(*rowAt(table, index))
		a0 := archsimd.BroadcastUint64x8(v[0])
		l0, h0 = l0.Add(xLow.Mul(a0)), h0.Add(xHigh.Mul(a0))
		a0 = archsimd.BroadcastUint64x8(w[0])
		l0, h0 = accumulate8(l0, yLow.Mul(a0), k.highP), accumulate8(h0, yHigh.Mul(a0), k.highP)
		if i == nowhere[0] {
			break
		}
		a1 := archsimd.BroadcastUint64x8(v[1])
		l1, h1 = l1.Add(xLow.Mul(a1)), h1.Add(xHigh.Mul(a1))
		a1 = archsimd.BroadcastUint64x8(w[1])
		l1, h1 = accumulate8(l1, yLow.Mul(a1), k.highP), accumulate8(h1, yHigh.Mul(a1), k.highP)
		if i == nowhere[1] {
			break
		}
		a2 := archsimd.BroadcastUint64x8(v[2])
		l2, h2 = l2.Add(xLow.Mul(a2)), h2.Add(xHigh.Mul(a2))
		a2 = archsimd.BroadcastUint64x8(w[2])
		l2, h2 = accumulate8(l2, yLow.Mul(a2), k.highP), accumulate8(h2, yHigh.Mul(a2), k.highP)
		if i == nowhere[2] {
			break
		}
		a3 := archsimd.BroadcastUint64x8(v[3])
		l3, h3 = l3.Add(xLow.Mul(a3)), h3.Add(xHigh.Mul(a3))
		a3 = archsimd.BroadcastUint64x8(w[3])
		l3, h3 = accumulate8(l3, yLow.Mul(a3), k.highP), accumulate8(h3, yHigh.Mul(a3), k.highP)
	}
	m, d := k.modulus(), (*pack16)(unsafe.Pointer(dst))
	d[0], d[1], d[2], d[3] = m.reduce(l0, h0), m.reduce(l1, h1), m.reduce(l2, h2), m.reduce(l3, h3)
	archsimd.ClearAVXUpperBits()
}

// dotRows takes half of the columns at a time.
func (avx2) dotRows(dst *Pack, rows []Row, indices []int32, weights []Wide) {
	table, p := view[[2]u32x8](rows), archsimd.BroadcastUint64x4(P<<32).AsUint32x8()
	for half := range 2 {
		var c0, c1, c2, c3 sums8
		for i := 0; i < len(indices); i += 2 {
			index, w := second(indices, weights, i)
			v, a, b := &weights[i], rowAt(table, indices[i])[half], rowAt(table, index)[half]
			x, y := lanes8{a, odd8(a, k8.odds)}, lanes8{b, odd8(b, k8.odds)}
			c0 = c0.add(x, archsimd.BroadcastUint64x4(v[0])).add(y, archsimd.BroadcastUint64x4(w[0])).trim(p)
			if i == nowhere[0] {
				break
			}
			c1 = c1.add(x, archsimd.BroadcastUint64x4(v[1])).add(y, archsimd.BroadcastUint64x4(w[1])).trim(p)
			if i == nowhere[1] {
				break
			}
			c2 = c2.add(x, archsimd.BroadcastUint64x4(v[2])).add(y, archsimd.BroadcastUint64x4(w[2])).trim(p)
			if i == nowhere[2] {
				break
			}
			c3 = c3.add(x, archsimd.BroadcastUint64x4(v[3])).add(y, archsimd.BroadcastUint64x4(w[3])).trim(p)
		}
		m, d := modulus8{k8.p, k8.inverse}, (*halfPack)(unsafe.Pointer(&dst[0][8*half]))
		d[0], d[2], d[4], d[6] = m.reduce(c0.even, c0.odd), m.reduce(c1.even, c1.odd), m.reduce(c2.even, c2.odd), m.reduce(c3.even, c3.odd)
	}
	archsimd.ClearAVXUpperBits()
}

// sums8 has the 64-bit sums of the even lanes and of the odd.
type sums8 struct{ even, odd u32x8 }

func (s sums8) add(x lanes8, weight u64x4) sums8 {
	return sums8{
		s.even.AsUint64x4().Add(x.even.MulEvenWiden(weight.AsUint32x8())).AsUint32x8(),
		s.odd.AsUint64x4().Add(x.odd.MulEvenWiden(weight.AsUint32x8())).AsUint32x8(),
	}
}

// trim takes sums below 2P·2^32 to below P·2^32.
func (s sums8) trim(highP u32x8) sums8 {
	return sums8{s.even.Min(s.even.Sub(highP)), s.odd.Min(s.odd.Sub(highP))}
}
