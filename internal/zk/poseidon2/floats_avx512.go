//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// With AVX-512 a batch holds float64s, since Go exposes no widening multiplication there.
//
// Each value is an integer congruent to the field element (not its Montgomery
// form). Doubles hold integers exactly up to 2^53, so the linear layers need no
// reductions. No result depends on rounding: only quotients by P are
// approximate, and any quotient gives a congruent remainder. Three operations
// keep the values small, each to within 0.52·P < 2^30.1 of zero:
//
//   - mul(a, b), for |a·b| < 2^76. With M = 1.5·2^52, the sum q' = a/P·b + M
//     rounds to q + M for an integer q near a·b/P. Since P - 1 = 127·2^24,
//     t = q'·(1-P) + M·P = M - q·(P-1) is a multiple of 2^24 below 2^77, and so
//     is exact. Then a·b + t is an integer below 2^53, which a fused
//     multiply-add gets exactly, and subtracting q' leaves a·b - q·P.
//   - reduce(x) = x - round(x/P)·P, for |x| < 2^53.
//   - whole(x) = x - f·P, where f = x - round(x), turns a multiple of 2^-24 into
//     the integer that it equals in the field. It adds at most P/2 to |x|.
//
// The rows of the external matrix sum to at most 49, and its inputs are below
// 2^31.1, so no S-box sees more than 2^36.9. For the partial rounds, see shrinks.
type floats [batchRows / 8]floatGroup

type f64x8 = archsimd.Float64x8

// A floatGroup is as many rows as a vector has lanes. The narrow permutation uses the
// first part of each array.
type floatGroup struct {
	input [WideWidth]f64x8

	// Element i of the state is state[i] + sums[i%4]: the external layer's last
	// addition waits for whoever reads it, which saves a pass over memory.
	state [WideWidth]f64x8
	sums  [4]f64x8

	// In the partial rounds state[0] is the S-box's input, cubed its output,
	// and rest the sum of the other elements.
	cubed, rest f64x8
	singles     [singleCount]f64x8
	pairSums    [2][pairCount]f64x8
}

// shrinks reports whether a partial round reduces the elements that grow slowly, to keep them exact in a
// float64. It picks two rounds in eight, one of each parity, the last two included.
//
// A pair is two elements whose factors on the internal diagonal are d and -d (see batch.go), and a single is any other.
// Pairs and singles whose factor is a fraction are made whole every round. The
// pair of 127, which is -1/2^24, is reduced every round, from at most 2^51. Those
// of 2, 3 and 4 gain at most 2 bits a round, and stay below 2^51 if reduced in
// these rounds. The single of 1 gains 1.04·P a round.
func shrinks(roundsLeft int) bool { return roundsLeft%8 < 2 }

// floatConstants holds each constant of an instance in every lane, ready to be an operand.
type floatConstants struct {
	inverse, magic, oneMinusP, magicP, minusP f64x8
	two, three, half                          f64x8
	toMontgomery, fromMontgomery, zero        f64x8

	factors       [2][pairCount]f64x8 // d, then d²
	singleFactors [singleCount]f64x8
	full          [FullRounds][WideWidth]f64x8
	partial       [widePartialRounds + 1]f64x8 // the last is zero

	width, partialRounds int
	places
}

var narrowFloats, wideFloats = newFloatConstants(Narrow), newFloatConstants(Wide)

func newFloatConstants(p *Instance) *floatConstants {
	k, set := newAligned[floatConstants](), splat[float64, f64x8]
	const magic = 3 << 51
	set(&k.inverse, 1.0/field.P)
	set(&k.magic, magic)
	set(&k.oneMinusP, 1-field.P)
	set(&k.magicP, magic*field.P)
	set(&k.minusP, -field.P)
	set(&k.two, 2)
	set(&k.three, 3)
	set(&k.half, 0.5)
	set(&k.toMontgomery, 1<<32%field.P)
	set(&k.fromMontgomery, -127.0/256)

	k.width, k.partialRounds = p.Width, len(p.Partial)
	for r := range p.Full {
		for i, c := range p.Full[r] {
			set(&k.full[r][i], float64(c.Uint32()))
		}
	}
	for r, c := range p.Partial {
		set(&k.partial[r], float64(c.Uint32()))
	}
	k.places = findPlaces(p)
	for j, d := range pairFactors {
		set(&k.factors[0][j], d)
		set(&k.factors[1][j], d*d)
	}
	for j, at := range k.singleAt[:k.singles] {
		set(&k.singleFactors[j], asFloat(p.diagonal[at]))
	}
	return k
}
