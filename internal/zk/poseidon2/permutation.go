// Package poseidon2 is the system's one hash primitive: the Poseidon2
// permutation (ePrint 2023/323) over KoalaBear, with S-box x³, at widths 16 and
// 24, and the compression functions made from it. The instances are bit for bit
// Plonky3's default_koalabear_poseidon2_16 and default_koalabear_poseidon2_24.
//
// It promises that the kernels run on one goroutine, allocate nothing, and give the same bits on every
// machine: each vector version has a plain twin, which defines it.
//
// Of this project, the package imports only field and cpu.
package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// FullRounds is the same at both widths. Half of them come before the partial
// rounds, and half after.
const FullRounds = 8

// The sizes of the two instances.
const (
	NarrowWidth, narrowPartialRounds = 16, 20
	WideWidth, widePartialRounds     = 24, 23

	NarrowSBoxes = FullRounds*NarrowWidth + narrowPartialRounds
	WideSBoxes   = FullRounds*WideWidth + widePartialRounds
)

// An Instance is the permutation at one width. It must not be changed.
type Instance struct {
	Width int
	// Full and Partial are the round constants, in order of use.
	Full    [FullRounds][]field.Elem
	Partial []field.Elem

	diagonal []field.Elem
}

// Narrow compresses two digests into one. Wide compresses three, and takes about
// one and a half times as long.
var (
	Narrow = newInstance(narrowPartialRounds,
		ratio(-2, 1), ratio(1, 1), ratio(2, 1), ratio(1, 2), ratio(3, 1), ratio(4, 1), ratio(-1, 2), ratio(-3, 1),
		ratio(-4, 1), ratio(1, 1<<8), ratio(1, 8), ratio(1, 1<<24), ratio(-1, 1<<8), ratio(-1, 8), ratio(-1, 16), ratio(-1, 1<<24))
	Wide = newInstance(widePartialRounds,
		ratio(-2, 1), ratio(1, 1), ratio(2, 1), ratio(1, 2), ratio(3, 1), ratio(4, 1), ratio(-1, 2), ratio(-3, 1),
		ratio(-4, 1), ratio(1, 1<<8), ratio(1, 4), ratio(1, 8), ratio(1, 16), ratio(1, 32), ratio(1, 64), ratio(1, 1<<24),
		ratio(-1, 1<<8), ratio(-1, 8), ratio(-1, 16), ratio(-1, 32), ratio(-1, 64), ratio(-1, 1<<7), ratio(-1, 1<<9), ratio(-1, 1<<24))
)

func ratio(a, b int64) field.Elem { return field.FromInt(a).Mul(field.FromInt(b).Inv()) }

// SBoxes counts the S-boxes of one permutation.
func (p *Instance) SBoxes() int { return FullRounds*p.Width + len(p.Partial) }

// permuteTraced is the permutation as the paper defines it. It records the input
// of each S-box. permute computes the same function, faster.
func (p *Instance) permuteTraced(state, inputs []field.Elem) {
	sbox := func(x field.Elem) field.Elem {
		inputs[0], inputs = x, inputs[1:]
		return x.Square().Mul(x)
	}
	External(state)
	for r := range FullRounds {
		if r == FullRounds/2 {
			for _, c := range p.Partial {
				state[0] = sbox(state[0].Add(c))
				p.Internal(state)
			}
		}
		for i, c := range p.Full[r] {
			state[i] = sbox(state[i].Add(c))
		}
		External(state)
	}
}

// External applies the linear layer that starts the permutation and ends each
// full round: the block matrix circ(2M, M, …, M), where M = circ(2, 3, 1, 1).
func External(state []field.Elem) {
	var sums [4]field.Elem
	for i := 0; i < len(state); i += 4 {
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
func (p *Instance) Internal(state []field.Elem) {
	var sum field.Elem
	for _, x := range state {
		sum = sum.Add(x)
	}
	for i, d := range p.diagonal {
		state[i] = state[i].Mul(d).Add(sum)
	}
}
