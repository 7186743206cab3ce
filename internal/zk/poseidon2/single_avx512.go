//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// One permutation, with its state in two vectors and the arithmetic of a batch.
// It takes as long as its longest chain of dependent instructions.

var (
	fullFloats = func() (c [FullRounds][Width]float64) {
		for r := range c {
			for i := range c[r] {
				c[r][i] = float64(FullConstants[r][i].Uint32())
			}
		}
		return c
	}()

	// Element 0 is kept apart in the partial rounds, so its entry is zero.
	diagonalFloats = [Width]float64{
		0, 1, 2, 1.0 / 2, 3, 4, -1.0 / 2, -3, -4, 1.0 / 256, 1.0 / 8, -127, -1.0 / 256, -1.0 / 8, -1.0 / 16, 127,
	}

	// rotations[n] turns each block of four lanes by n+1.
	rotations  = [3][8]uint64{{1, 2, 3, 0, 5, 6, 7, 4}, {2, 3, 0, 1, 6, 7, 4, 5}, {3, 0, 1, 2, 7, 4, 5, 6}}
	swapBlocks = [8]uint64{4, 5, 6, 7, 0, 1, 2, 3}
)

func permuteVector(state *[Width]field.Elem) bool {
	if !cpu.AVX512 {
		return false
	}
	permuteOne((*[2]archsimd.Uint32x8)(unsafe.Pointer(state)))
	return true
}

func permuteOne(words *[2]archsimd.Uint32x8) {
	k := k8
	low := whole8(words[0].ConvertToFloat64().Mul(k.fromMontgomery), k.minusP)
	high := whole8(words[1].ConvertToFloat64().Mul(k.fromMontgomery), k.minusP)
	low, high = externalOne(low, high)
	for r := range fullFloats {
		if r == FullRounds/2 {
			low, high = partialRoundsOne(low, high)
		}
		m, c := newModulus8(k), (*[2]f64x8)(unsafe.Pointer(&fullFloats[r]))
		low, high = externalOne(m.cube(low.Add(c[0])), m.cube(high.Add(c[1])))
	}
	m, p := newModulus8(k), archsimd.BroadcastUint32x8(field.P)
	words[0], words[1] = m.montgomery(low, k.toMontgomery, p), m.montgomery(high, k.toMontgomery, p)
	archsimd.ClearAVXUpperBits()
}

func externalOne(low, high f64x8) (_, _ f64x8) {
	by1, by2, by3 := archsimd.LoadUint64x8(&rotations[0]), archsimd.LoadUint64x8(&rotations[1]), archsimd.LoadUint64x8(&rotations[2])
	low = low.Permute(by1).MulAdd(k8.three, low.Add(low)).Add(low.Permute(by2).Add(low.Permute(by3)))
	high = high.Permute(by1).MulAdd(k8.three, high.Add(high)).Add(high.Permute(by2).Add(high.Permute(by3)))
	both := low.Add(high)
	other := both.Permute(archsimd.LoadUint64x8(&swapBlocks))
	return low.Add(both).Add(other), high.Add(both).Add(other)
}

// sumLanes returns the sum of x's lanes in every lane.
func sumLanes(x f64x8) f64x8 {
	x = x.Add(x.Permute(archsimd.LoadUint64x8(&swapBlocks)))
	x = x.Add(x.Permute(archsimd.LoadUint64x8(&rotations[1])))
	return x.Add(x.Permute(archsimd.LoadUint64x8(&rotations[0])))
}

// partialRoundsOne keeps element 0, and the sum of the rest, in every lane. The
// next such sum is Σ d_i·x_i + 15·S, whose slow part need not wait for the S-box.
func partialRoundsOne(low, high f64x8) (_, _ f64x8) {
	k := k8
	m, minusP, d := newModulus8(k), k.minusP, (*[2]f64x8)(unsafe.Pointer(&diagonalFloats))
	first := low.Permute(archsimd.Uint64x8{})
	rest := reduce8(sumLanes(low.Add(high)).Sub(first), m.inverse, minusP)
	first = first.Add(k.partial[0])
	for r := range PartialRounds {
		cubed := m.cube(first)
		first = rest.Add(k.partial[r+1]).Sub(cubed)
		sum := rest.Add(cubed)
		low = reduce8(whole8(low.Mul(d[0]), minusP), m.inverse, minusP)
		high = reduce8(whole8(high.Mul(d[1]), minusP), m.inverse, minusP)
		rest = reduce8(sum.MulAdd(k.fifteen, sumLanes(low.Add(high))), m.inverse, minusP)
		low, high = low.Add(sum), high.Add(sum)
	}
	return first.Merge(low, archsimd.Mask64x8FromBits(1)), high
}
