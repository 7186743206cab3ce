//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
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
// The rows of the external matrix sum to 35, and its inputs are below 2^31.1, so
// no S-box sees more than 2^36.4. For the partial rounds, see pairFactors.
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

// group is as many rows as a vector has lanes.
type group[lanes any] struct {
	input [Width]lanes

	// Element i of the state is state[i] + sums[i%4]: the external layer's last
	// addition waits for whoever reads it, which saves a pass over memory.
	state [Width]lanes
	sums  [4]lanes

	// In the partial rounds state[0] is the S-box's input, cubed its output,
	// and rest the sum of the other 15 elements.
	cubed, rest lanes
	pairSums    [2][pairCount]lanes
}

// Twelve entries of the internal diagonal come in pairs, d and -d: those for
// elements (3, 6), (10, 13), (9, 12), (4, 7), (5, 8) and (15, 11).
//
// A round maps such a pair to (S + d·a, S - d·b), where S is the sum of
// the state, and S needs only u = a + b, which obeys
//
//	u[1] = d·(a - b) + 2S,    u[r+1] = d²·u[r-1] + 2S,    a - b = d·u[r-1].
//
// So a pair costs one multiply-add a round. pairSums[r%2] holds u[r].
//
// The first three pairs are made whole every round, and the last (-1/2^24 is
// 127) is reduced every round, from at most 2^51.2. The other two, and element
// 2, gain at most 2 bits a round and stay below 2^49 if reduced when shrinks
// says so.
var pairFactors = [pairCount]float64{1.0 / 2, 1.0 / 8, 1.0 / 256, 3, 4, 127}

const pairCount = 6

// shrinks picks two rounds in seven, one of each parity, the last two included.
func shrinks(round int) bool { return 0b11_0000011_0000011_0000>>uint(round)&1 == 1 }

// broadcasts holds each constant in every lane, ready to be an operand.
type broadcasts[lanes any] struct {
	inverse, magic, oneMinusP, magicP, minusP lanes
	two, three, fifteen, half, minusSixteenth lanes
	toMontgomery, fromMontgomery, zero        lanes

	factors [2][pairCount]lanes // d, then d²
	full    [FullRounds][Width]lanes
	partial [PartialRounds + 1]lanes // the last is zero
}

var k8, k4 = newBroadcasts[f64x8](), newBroadcasts[f64x4]()

func newBroadcasts[lanes any]() *broadcasts[lanes] {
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
	set(&k.fifteen, 15)
	set(&k.half, 0.5)
	set(&k.minusSixteenth, -1.0/16)
	set(&k.toMontgomery, 1<<32%field.P)
	set(&k.fromMontgomery, -127.0/256)
	for i, d := range pairFactors {
		set(&k.factors[0][i], d)
		set(&k.factors[1][i], d*d)
	}
	for r := range FullConstants {
		for i, c := range FullConstants[r] {
			set(&k.full[r][i], float64(c.Uint32()))
		}
	}
	for r, c := range PartialConstants {
		set(&k.partial[r], float64(c.Uint32()))
	}
	return k
}

const cacheLine = 64

// batchSpace is room for a batch on the stack, which Go aligns to only 8 bytes.
// Pointers that step from group to group may end one group past it.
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

// permute sets the state to the permutation of the input. Unless sboxes is nil,
// it stores the input of S-box i in sboxes[i].
func (b *batch) permute(sboxes []*column) {
	if cpu.AVX512 {
		(*batch8)(b).permute(sboxes)
	} else {
		(*batch4)(unsafe.Pointer(b)).permute(sboxes)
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

// compress sets dst to Compress of the input.
func (b *batch) compress(dst *digests) {
	b.permute(nil)
	for i := range dst {
		b.storeOutput(&dst[i], i)
	}
}
