//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// One permutation, with its state in three vectors and the arithmetic of a batch.
// It takes as long as its longest chain of dependent instructions, so the narrow
// one loses little by carrying a third vector of zeros.

// A lone holds an instance's constants for permuting one state, each in its element's lane.
type lone struct {
	full [FullRounds][WideWidth]float64
	// Element 0 is kept apart in the partial rounds, so its entry is zero.
	diagonal [WideWidth]float64
	// third is 1 if the third vector is part of the state, and others is Width - 1.
	third, others [8]float64
}

var narrowLone, wideLone = newLone(Narrow), newLone(Wide)

func newLone(p *Instance) *lone {
	l := new(lone)
	for i := range p.Width {
		for r := range l.full {
			l.full[r][i] = float64(p.Full[r][i].Uint32())
		}
		if i > 0 {
			l.diagonal[i] = asFloat(p.diagonal[i])
		}
		l.third[i%8], l.others[i%8] = float64(i/NarrowWidth), float64(p.Width-1)
	}
	return l
}

var (
	// rotations[n] turns each block of four lanes by n+1.
	rotations  = [3][8]uint64{{1, 2, 3, 0, 5, 6, 7, 4}, {2, 3, 0, 1, 6, 7, 4, 5}, {3, 0, 1, 2, 7, 4, 5, 6}}
	swapBlocks = [8]uint64{4, 5, 6, 7, 0, 1, 2, 3}
)

func (p *Instance) permuteVector(state *[WideWidth]field.Elem) bool {
	if !cpu.AVX512 {
		return false
	}
	k, l := narrowFloats, narrowLone
	if p == Wide {
		k, l = wideFloats, wideLone
	}
	l.permute(k, (*[3]archsimd.Uint32x8)(unsafe.Pointer(state)))
	return true
}

func (l *lone) permute(k *floatConstants, words *[3]archsimd.Uint32x8) {
	x := whole8(words[0].ConvertToFloat64().Mul(k.fromMontgomery), k.minusP)
	y := whole8(words[1].ConvertToFloat64().Mul(k.fromMontgomery), k.minusP)
	z := whole8(words[2].ConvertToFloat64().Mul(k.fromMontgomery), k.minusP)
	x, y, z = l.external(x, y, z, k.three)
	for r := range l.full {
		if r == FullRounds/2 {
			x, y, z = l.partialRounds(k, x, y, z)
		}
		m, c := newModulus8(k), (*[3]f64x8)(unsafe.Pointer(&l.full[r]))
		x, y, z = l.external(m.cube(x.Add(c[0])), m.cube(y.Add(c[1])), m.cube(z.Add(c[2])), k.three)
	}
	m, p := newModulus8(k), archsimd.BroadcastUint32x8(field.P)
	words[0], words[1], words[2] = m.montgomery(x, k.toMontgomery, p), m.montgomery(y, k.toMontgomery, p), m.montgomery(z, k.toMontgomery, p)
	archsimd.ClearAVXUpperBits()
}

func (l *lone) external(x, y, z, three f64x8) (_, _, _ f64x8) {
	by1, by2, by3 := archsimd.LoadUint64x8Array(&rotations[0]), archsimd.LoadUint64x8Array(&rotations[1]), archsimd.LoadUint64x8Array(&rotations[2])
	x = x.Permute(by1).MulAdd(three, x.Add(x)).Add(x.Permute(by2).Add(x.Permute(by3)))
	y = y.Permute(by1).MulAdd(three, y.Add(y)).Add(y.Permute(by2).Add(y.Permute(by3)))
	z = z.Permute(by1).MulAdd(three, z.Add(z)).Add(z.Permute(by2).Add(z.Permute(by3)))
	all := x.Add(y).Add(z)
	other := all.Permute(archsimd.LoadUint64x8Array(&swapBlocks))
	return x.Add(all).Add(other), y.Add(all).Add(other), all.Add(other).MulAdd(archsimd.LoadFloat64x8Array(&l.third), z)
}

// sumLanes returns the sum of x's lanes in every lane.
func sumLanes(x f64x8) f64x8 {
	x = x.Add(x.Permute(archsimd.LoadUint64x8Array(&swapBlocks)))
	x = x.Add(x.Permute(archsimd.LoadUint64x8Array(&rotations[1])))
	return x.Add(x.Permute(archsimd.LoadUint64x8Array(&rotations[0])))
}

// partialRounds keeps element 0, and the sum of the rest, in every lane. The next
// such sum is Σ d_i·x_i + (Width - 1)·S, whose slow part need not wait for the S-box.
func (l *lone) partialRounds(k *floatConstants, x, y, z f64x8) (_, _, _ f64x8) {
	m, minusP, d := newModulus8(k), k.minusP, (*[3]f64x8)(unsafe.Pointer(&l.diagonal))
	first := x.Permute(archsimd.Uint64x8{})
	rest := reduce8(sumLanes(x.Add(y).Add(z)).Sub(first), m.inverse, minusP)
	first = first.Add(k.partial[0])
	for r := range k.partialRounds {
		cubed := m.cube(first)
		first = rest.Add(k.partial[r+1]).Sub(cubed)
		sum := rest.Add(cubed)
		x = reduce8(whole8(x.Mul(d[0]), minusP), m.inverse, minusP)
		y = reduce8(whole8(y.Mul(d[1]), minusP), m.inverse, minusP)
		z = reduce8(whole8(z.Mul(d[2]), minusP), m.inverse, minusP)
		rest = reduce8(sum.MulAdd(archsimd.LoadFloat64x8Array(&l.others), sumLanes(x.Add(y).Add(z))), m.inverse, minusP)
		x, y, z = x.Add(sum), y.Add(sum), z.Add(sum)
	}
	return first.Merge(x, archsimd.Mask64x8FromBits(1)), y, z.Mul(archsimd.LoadFloat64x8Array(&l.third))
}
