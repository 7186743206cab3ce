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

func (avx2) scatter(bins, others []Ext, indices []int32, weights []Ext) {
	type quad = archsimd.Uint32x4
	even, odd := unsafe.Slice((*quad)(unsafe.Pointer(unsafe.SliceData(bins))), len(bins)), unsafe.Slice((*quad)(unsafe.Pointer(unsafe.SliceData(others))), len(bins))
	p, pairs, w := archsimd.BroadcastUint32x4(P), view[[2]int32](indices), view[[2]quad](weights)
	w = w[:len(pairs)]
	for i := range pairs {
		if index := uint(pairs[i][0]); index < uint(len(even)) {
			sum := even[index].Add(w[i][0])
			even[index] = sum.Min(sum.Sub(p))
		}
		if index := uint(pairs[i][1]); index < uint(len(odd)) {
			sum := odd[index].Add(w[i][1])
			odd[index] = sum.Min(sum.Sub(p))
		}
	}
	plain{}.scatter(bins, others, indices[2*len(pairs):], weights[2*len(pairs):])
}
