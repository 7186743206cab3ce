//go:build goexperiment.simd

package model

// Each function here does its caller's loop for as many whole vectors as it can, and returns how many values that was.

import (
	"math"
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

func (s Scaling) addSquares(coarse, fine, line, shifts []int32) int {
	if !cpu.AVX2 || len(line) < 8 {
		return 0
	}
	return s.addSquaresAVX2(coarse, fine, line, shifts)
}

func (s Scaling) addSquaresAVX2(coarse, fine, line, shifts []int32) (i int) {
	one, sign, drop := archsimd.BroadcastUint32x8(1), archsimd.BroadcastUint32x8(31), archsimd.BroadcastUint32x8(uint32(s.Drop))
	greatest, most := archsimd.BroadcastUint32x8(math.MaxUint16), archsimd.BroadcastUint32x8(uint32(s.Cap)+1)
	for ; i+8 <= len(line); i += 8 {
		x := archsimd.LoadInt32x8(line[i : i+8])
		size := x.Xor(x.ShiftRight(sign)).AsUint32x8().ShiftRight(archsimd.LoadInt32x8(shifts[i : i+8]).AsUint32x8())
		half, size := size.ShiftRight(one).Min(greatest), size.Min(greatest)
		archsimd.LoadInt32x8(coarse[i : i+8]).Add(half.Mul(half).ShiftRight(drop).Min(most).AsInt32x8()).Store(coarse[i : i+8])
		archsimd.LoadInt32x8(fine[i : i+8]).Add(size.Mul(size).ShiftRight(drop).Min(most).AsInt32x8()).Store(fine[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}

func addFloatSquares(squares []float32, line []int32) int {
	if !cpu.AVX2 {
		return 0
	}
	return addFloatSquaresAVX2(squares, line)
}

func addFloatSquaresAVX2(squares []float32, line []int32) (i int) {
	for ; i+8 <= len(line); i += 8 {
		x := archsimd.LoadInt32x8(line[i : i+8]).ConvertToFloat32()
		archsimd.LoadFloat32x8(squares[i : i+8]).Add(x.Mul(x)).Store(squares[i : i+8])
	}
	archsimd.ClearAVXUpperBits()
	return i
}
