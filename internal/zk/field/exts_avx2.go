//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// transpose turns four vectors about within each half.
func transpose(a, b, c, d archsimd.Uint32x8) (_, _, _, _ archsimd.Uint32x8) {
	p, q := a.InterleaveLoGrouped(b).AsUint64x4(), a.InterleaveHiGrouped(b).AsUint64x4()
	r, s := c.InterleaveLoGrouped(d).AsUint64x4(), c.InterleaveHiGrouped(d).AsUint64x4()
	return p.InterleaveLoGrouped(r).AsUint32x8(), p.InterleaveHiGrouped(r).AsUint32x8(),
		q.InterleaveLoGrouped(s).AsUint32x8(), q.InterleaveHiGrouped(s).AsUint32x8()
}

func (avx2) unpack(exts []Ext, v Vec) {
	for i := range v {
		limbs, out := (*[4][2]archsimd.Uint32x8)(unsafe.Pointer(&v[i])), (*[2][4]archsimd.Uint32x8)(unsafe.Pointer(&exts[i*Lanes]))
		for half := range out {
			a, b, c, d := transpose(limbs[0][half], limbs[1][half], limbs[2][half], limbs[3][half])
			out[half][0], out[half][1] = a.ConcatPermute128Scalars(0, 2, b), c.ConcatPermute128Scalars(0, 2, d)
			out[half][2], out[half][3] = a.ConcatPermute128Scalars(1, 3, b), c.ConcatPermute128Scalars(1, 3, d)
		}
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) repack(v Vec, exts []Ext) {
	for i := range v {
		limbs, in := (*[4][2]archsimd.Uint32x8)(unsafe.Pointer(&v[i])), (*[2][4]archsimd.Uint32x8)(unsafe.Pointer(&exts[i*Lanes]))
		for half := range in {
			w := &in[half]
			limbs[0][half], limbs[1][half], limbs[2][half], limbs[3][half] = transpose(
				w[0].ConcatPermute128Scalars(0, 2, w[2]), w[0].ConcatPermute128Scalars(1, 3, w[2]),
				w[1].ConcatPermute128Scalars(0, 2, w[3]), w[1].ConcatPermute128Scalars(1, 3, w[3]))
		}
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) scatter(bins []Ext, indices []int32, weights []Ext) {
	p := archsimd.BroadcastUint32x4(P)
	for i, index := range indices[:len(weights)] {
		if uint(index) < uint(len(bins)) {
			bin := (*archsimd.Uint32x4)(unsafe.Pointer(&bins[index]))
			sum := bin.Add(*(*archsimd.Uint32x4)(unsafe.Pointer(&weights[i])))
			*bin = sum.Min(sum.Sub(p))
		}
	}
}
