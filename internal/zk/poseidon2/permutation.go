// Package poseidon2 is the system's one hash primitive: the Poseidon2
// permutation (ePrint 2023/323) of width 16 over KoalaBear, with S-box x³, and
// the two-to-one compression function made from it. The instance is bit for bit
// Plonky3's default_koalabear_poseidon2_16.
//
// The kernels run on one goroutine, allocate nothing, and give the same bits on
// every machine: each vector version has a plain twin, which defines it.
//
// Of this project, the package imports only field and cpu.
package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// The shape of the permutation. Half the full rounds come before the partial
// rounds, and half after.
const (
	Width         = 16
	FullRounds    = 8
	PartialRounds = 20
	SBoxes        = FullRounds*Width + PartialRounds
)

// permuteTraced is the permutation as the paper defines it. It records the input
// of each S-box. Permute computes the same function, faster.
func permuteTraced(state *[Width]field.Elem, inputs *[SBoxes]field.Elem) {
	n := 0
	sbox := func(x field.Elem) field.Elem {
		inputs[n] = x
		n++
		return x.Square().Mul(x)
	}
	External(state)
	for r := range FullRounds {
		if r == FullRounds/2 {
			for _, c := range &PartialConstants {
				state[0] = sbox(state[0].Add(c))
				Internal(state)
			}
		}
		for i, c := range &FullConstants[r] {
			state[i] = sbox(state[i].Add(c))
		}
		External(state)
	}
}

// External applies the linear layer that starts the permutation and ends each
// full round: the block matrix circ(2M, M, M, M), where M = circ(2, 3, 1, 1).
func External(state *[Width]field.Elem) {
	var sums [4]field.Elem
	for i := 0; i < Width; i += 4 {
		x := (*[4]field.Elem)(state[i:])
		x01, x23 := x[0].Add(x[1]), x[2].Add(x[3])
		all := x01.Add(x23)
		with1, with3 := all.Add(x[1]), all.Add(x[3])
		x[0], x[1], x[2], x[3] = with1.Add(x01), with1.Add(x[2]).Add(x[2]), with3.Add(x23), with3.Add(x[0]).Add(x[0])
		for j := range sums {
			sums[j] = sums[j].Add(x[j])
		}
	}
	for i := range state {
		state[i] = state[i].Add(sums[i%4])
	}
}

// Internal applies the linear layer that ends each partial round: the matrix of
// ones plus a diagonal.
func Internal(state *[Width]field.Elem) {
	var sum field.Elem
	for _, x := range state {
		sum = sum.Add(x)
	}
	for i, d := range &diagonal {
		state[i] = state[i].Mul(d).Add(sum)
	}
}

var diagonal = [Width]field.Elem{
	ratio(-2, 1), ratio(1, 1), ratio(2, 1), ratio(1, 2),
	ratio(3, 1), ratio(4, 1), ratio(-1, 2), ratio(-3, 1),
	ratio(-4, 1), ratio(1, 1<<8), ratio(1, 8), ratio(1, 1<<24),
	ratio(-1, 1<<8), ratio(-1, 8), ratio(-1, 16), ratio(-1, 1<<24),
}

func ratio(a, b int64) field.Elem { return field.FromInt(a).Mul(field.FromInt(b).Inv()) }
