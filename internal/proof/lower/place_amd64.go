//go:build goexperiment.simd

package lower

import (
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// findRuns does the loop in place for as many whole vectors as it can, and returns how many inputs that was.
func (p *placer) findRuns(indices, remainders []int32) (i int) {
	if !cpu.AVX2 {
		return 0
	}
	return p.findRunsAVX2(indices, remainders)
}

func (p *placer) findRunsAVX2(indices, remainders []int32) (i int) {
	one, mask, bits := archsimd.BroadcastInt32x8(1), archsimd.BroadcastInt32x8(logMask), archsimd.BroadcastInt32x8(logBits)
	logs, spacing := archsimd.BroadcastInt32x8(p.logs), archsimd.BroadcastInt32x8(p.spacing)
	for ; i+8 <= len(indices); i += 8 {
		code, offset := archsimd.LoadInt32x8(p.codes[i:i+8]), archsimd.LoadInt32x8(p.offsets[i:i+8])
		log, code := code.And(mask), code.ShiftRight(bits.AsUint32x8())
		run, length := offset.ShiftRight(log.AsUint32x8()), one.ShiftLeft(log.AsUint32x8())
		d := offset.Sub(run.ShiftLeft(log.AsUint32x8()).Min(archsimd.LoadInt32x8(p.widths[i : i+8]).Sub(length)))
		code.ShiftRight(bits.AsUint32x8()).Add(run).Store(indices[i : i+8])
		code.And(mask).Mul(spacing).Add(d).Store(remainders[i : i+8])
		length.Sub(one).And(logs).Add(d).Store(p.rows[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}
