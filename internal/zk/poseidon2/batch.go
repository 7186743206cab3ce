//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"slices"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A batch runs many permutations side by side, one to a lane, in float64.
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
// 2^31.1, so no S-box sees more than 2^36.9. For the partial rounds, see pairFactors.
type batch [batchRows / 8]group[f64x8]

const batchRows = 32

type (
	f64x8 = archsimd.Float64x8
	f64x4 = archsimd.Float64x4
)

// The same memory, as the steps for each instruction set see it.
type (
	batch8 [batchRows / 8]group[f64x8]
	batch4 [batchRows / 4]group[f64x4]
)

// column holds one element for each row of a batch.
type column = [batchRows]field.Elem

// digests holds a digest for each row of a batch.
type digests = [digestSize]column

// group is as many rows as a vector has lanes. The narrow permutation uses the
// first part of each array.
type group[lanes any] struct {
	input [WideWidth]lanes

	// Element i of the state is state[i] + sums[i%4]: the external layer's last
	// addition waits for whoever reads it, which saves a pass over memory.
	state [WideWidth]lanes
	sums  [4]lanes

	// In the partial rounds state[0] is the S-box's input, cubed its output,
	// and rest the sum of the other elements.
	cubed, rest lanes
	singles     [singleCount]lanes
	pairSums    [2][pairCount]lanes
}

// Most entries of the internal diagonal come in pairs, d and -d. The narrow one has
// the first six of these.
//
// A round maps such a pair to (S + d·a, S - d·b), where S is the sum of
// the state, and S needs only u = a + b, which obeys
//
//	u[1] = d·(a - b) + 2S,    u[r+1] = d²·u[r-1] + 2S,    a - b = d·u[r-1].
//
// So a pair costs one multiply-add a round. pairSums[r%2] holds u[r].
//
// Pairs and singles whose factor is a fraction are made whole every round. The
// pair of 127, which is -1/2^24, is reduced every round, from at most 2^51. Those
// of 2, 3 and 4 gain at most 2 bits a round, and stay below 2^51 if reduced when
// shrinks says so. The single of 1 gains 1.04·P a round.
var pairFactors = [pairCount]float64{1.0 / 2, 1.0 / 8, 1.0 / 256, 3, 4, 127, 1.0 / 16, 1.0 / 32, 1.0 / 64}

const pairCount, singleCount = 9, 5

// shrinks picks two rounds in eight, one of each parity, the last two included.
func shrinks(roundsLeft int) bool { return roundsLeft%8 < 2 }

// asFloat is an entry of a diagonal as a small multiple of 2^-9.
func asFloat(d field.Elem) float64 {
	return float64(int32(d.Mul(field.New(1<<9)).Add(field.New(1<<16)).Uint32())-1<<16) / (1 << 9)
}

// broadcasts holds each constant of an instance in every lane, ready to be an operand.
type broadcasts[lanes any] struct {
	inverse, magic, oneMinusP, magicP, minusP lanes
	two, three, half                          lanes
	toMontgomery, fromMontgomery, zero        lanes

	factors       [2][pairCount]lanes // d, then d²
	singleFactors [singleCount]lanes
	full          [FullRounds][WideWidth]lanes
	partial       [widePartialRounds + 1]lanes // the last is zero

	width, partialRounds int
	// The elements of the state that are paired, d's first, and that are not.
	pairs, singles int
	pairAt         [pairCount][2]int
	singleAt       [singleCount]int
}

var (
	narrow8, narrow4 = newBroadcasts[f64x8](Narrow), newBroadcasts[f64x4](Narrow)
	wide8, wide4     = newBroadcasts[f64x8](Wide), newBroadcasts[f64x4](Wide)
)

func newBroadcasts[lanes any](p *Instance) *broadcasts[lanes] {
	k := aligned[broadcasts[lanes]](make([]byte, unsafe.Sizeof(broadcasts[lanes]{})+cacheLine))
	// No vector instructions: this runs on every processor.
	set := func(l *lanes, x float64) {
		values := unsafe.Slice((*float64)(unsafe.Pointer(l)), unsafe.Sizeof(*l)/8)
		for i := range values {
			values[i] = x
		}
	}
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
	for i := 1; i < p.Width; i++ {
		d := asFloat(p.diagonal[i])
		if partner := 1 + slices.Index(p.diagonal[1:], p.diagonal[i].Neg()); partner == 0 {
			set(&k.singleFactors[k.singles], d)
			k.singleAt[k.singles], k.singles = i, k.singles+1
		} else if j := slices.Index(pairFactors[:], d); j >= 0 {
			set(&k.factors[0][j], d)
			set(&k.factors[1][j], d*d)
			k.pairAt[j], k.pairs = [2]int{i, partner}, k.pairs+1
		}
	}
	return k
}

const cacheLine = 64

// batchSpace is room for a batch on the stack, which Go aligns to only 8 bytes.
// Pointers that step through it may end one group past it.
type batchSpace [unsafe.Sizeof(batch{}) + unsafe.Sizeof(group[f64x8]{}) + cacheLine]byte

// aligned places a T, which must hold no pointers, at a cache line in space.
// A vector that straddles two lines costs double to load or store.
func aligned[T any](space []byte) *T {
	return (*T)(unsafe.Pointer(&space[-uintptr(unsafe.Pointer(&space[0]))%cacheLine]))
}

// load sets element i of the input.
func (b *batch) load(i int, src *column) {
	if cpu.AVX512 {
		(*batch8)(b).load(i, src)
	} else {
		(*batch4)(unsafe.Pointer(b)).load(i, src)
	}
}

// permute sets the state to p's permutation of the input. Unless sboxes is nil,
// it stores the input of S-box i in sboxes[i].
func (b *batch) permute(p *Instance, sboxes []*column) {
	k8, k4 := narrow8, narrow4
	if p == Wide {
		k8, k4 = wide8, wide4
	}
	if cpu.AVX512 {
		(*batch8)(b).permute(k8, sboxes)
	} else {
		(*batch4)(unsafe.Pointer(b)).permute(k4, sboxes)
	}
}

// storeOutput sets dst to element i of the state, plus that of the input.
func (b *batch) storeOutput(dst *column, i int) {
	if cpu.AVX512 {
		(*batch8)(b).storeOutput(dst, i)
	} else {
		(*batch4)(unsafe.Pointer(b)).storeOutput(dst, i)
	}
}

// compress sets dst to p.Compress of the input.
func (b *batch) compress(p *Instance, dst *digests) {
	b.permute(p, nil)
	for i := range dst {
		b.storeOutput(&dst[i], i)
	}
}
