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

// dotRows takes one limb at a time.
func (avx2) dotRows(dst *Pack, rows []Row, indices []int32, weights []Wide) {
	table, odds, p := view[[2]u32x8](rows), k8.odds, archsimd.BroadcastUint64x4(P<<32).AsUint32x8()
	accumulate := func(sum, x, a, y, b u32x8) u32x8 {
		sum = sum.AsUint64x4().Add(x.MulWidenEven(a).Add(y.MulWidenEven(b))).AsUint32x8()
		return sum.Min(sum.Sub(p))
	}
	for limb := range dst {
		var s0, s1, s2, s3 u32x8
		for i := 0; i < len(indices); i += 2 {
			index, w := second(indices, weights, i)
			x, y := rowAt(table, indices[i]), rowAt(table, index)
			a, b := archsimd.BroadcastUint64x4(weights[i][limb]).AsUint32x8(), archsimd.BroadcastUint64x4(w[limb]).AsUint32x8()
			s0, s1 = accumulate(s0, x[0], a, y[0], b), accumulate(s1, odd8(x[0], odds), a, odd8(y[0], odds), b)
			s2, s3 = accumulate(s2, x[1], a, y[1], b), accumulate(s3, odd8(x[1], odds), a, odd8(y[1], odds), b)
		}
		m, d := modulus8{k8.p, k8.inverse}, (*[2]u32x8)(unsafe.Pointer(&dst[limb]))
		d[0], d[1] = m.reduce(s0, s1), m.reduce(s2, s3)
	}
	archsimd.ClearAVXUpperBits()
}
