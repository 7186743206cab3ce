package machine

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// The wires of a hash.
type (
	HashRow [7]Wire // left, right, the result, and swap
	WideRow [8]Wire // the state, the block and the result
)

// A Stage is some hashes that don't depend on each other. They can share a vector, which is five times as fast as
// hashing one by one.
type Stage struct {
	Hashes []HashRow
	Wides  []WideRow
}

// StagePart is how many hashes Run takes at a time.
const StagePart = 64

// Run computes the hashes' results among the wires' values, and says whether every swap is a bit.
func (s Stage) Run(values []field.Ext) (ok bool) {
	ok = true
	var digests [3 * StagePart]hash.Digest
	half := func(i, which int) *field.Ext { return (*field.Ext)(digests[i][4*which:]) }
	for rows := range slices.Chunk(s.Hashes, StagePart) {
		for i, h := range rows {
			swap := 0
			if values[h[6]] == field.ExtOne {
				swap = 1
			} else {
				ok = ok && values[h[6]].IsZero()
			}
			for j, w := range h[:4] {
				*half(2*i+(j/2^swap), j%2) = values[w]
			}
		}
		poseidon2.CompressPairs(digests[:len(rows)], digests[:2*len(rows)])
		for i, h := range rows {
			values[h[4]], values[h[5]] = *half(i, 0), *half(i, 1)
		}
	}
	for rows := range slices.Chunk(s.Wides, StagePart) {
		for i, h := range rows {
			for j, w := range h[:6] {
				*half(3*i+j/2, j%2) = values[w]
			}
		}
		poseidon2.Wide.CompressEach(digests[:len(rows)], digests[:3*len(rows)])
		for i, h := range rows {
			values[h[6]], values[h[7]] = *half(i, 0), *half(i, 1)
		}
	}
	return ok
}

// CheckInStages is Check, and also returns the digests that the verifier does. It is for proofs whose trees are of
// Poseidon2, which it checks two to three times as fast. A receipt has none.
func CheckInStages(proof []field.Ext, verify func(*Machine) []Digest) ([]hash.Digest, error) {
	b := &staged{Native: borrowNative(proof)}
	defer b.giveBack()
	wires := verify(New(b))
	b.settle()
	digests := make([]hash.Digest, len(wires))
	for i, d := range wires {
		digests[i] = b.Digest(d)
	}
	return digests, b.Err()
}

// staged is a Native that puts its hashes off until arithmetic needs the result of one. No arithmetic needs a Merkle
// path, so the paths of all of an oracle's queries are climbed together.
type staged struct {
	*Native
	stages []Stage
	// depths is one more than the stage that gives each wire from first on, and zero for a wire that has its value.
	first      Wire
	depths     []int32
	assertions []assertion // that wait, in their order
}

type assertion struct {
	a, b   Wire
	reason error
}

func (b *staged) depth(w Wire) int32 {
	if i := uint(w - b.first); i < uint(len(b.depths)) {
		return b.depths[i]
	}
	return 0
}

// settle computes all that was put off.
func (b *staged) settle() {
	for i, s := range b.stages {
		s.Run(b.Values) // Compress has checked the swaps
		b.stages[i] = Stage{s.Hashes[:0], s.Wides[:0]}
	}
	for _, a := range b.assertions {
		b.Native.AssertEqual(a.a, a.b, a.reason)
	}
	b.stages, b.depths, b.assertions = b.stages[:0], b.depths[:0], b.assertions[:0]
}

// need gives some wires their values.
func (b *staged) need(x, y, z Wire) {
	if b.depth(x)|b.depth(y)|b.depth(z) != 0 {
		b.settle()
	}
}

// postpone returns the first stage in which all the operands are known, and the wires of a hash in it.
func (b *staged) postpone(operands ...Wire) (*Stage, Digest) {
	depth := int32(0)
	for _, w := range operands {
		depth = max(depth, b.depth(w))
	}
	if int(depth) == len(b.stages) {
		b.stages = slices.Grow(b.stages, 1)[:depth+1]
	}
	result := b.wires(hash.Digest{})
	if len(b.depths) == 0 {
		b.first = result[0]
	}
	b.depths = append(append(b.depths, make([]int32, int(result[0]-b.first)-len(b.depths))...), depth+1, depth+1)
	return &b.stages[depth], result
}

func (b *staged) Hint(h Hint, a Wire) Wire {
	b.need(a, a, a)
	return b.Native.Hint(h, a)
}

func (b *staged) Gate(k field.Ext, x, y, z Wire) Wire {
	b.need(x, y, z)
	return b.gate(&k, x, y, z)
}

func (b *staged) Compress(left, right Digest, swap Wire) Digest {
	if b.need(swap, swap, swap); !b.isBit(swap) {
		b.settle() // an earlier failure comes first
		b.fail(ErrBit)
	}
	s, result := b.postpone(left[0], left[1], right[0], right[1])
	s.Hashes = append(s.Hashes, HashRow{left[0], left[1], right[0], right[1], result[0], result[1], swap})
	return result
}

func (b *staged) Absorb(state Digest, block Block) Digest {
	s, result := b.postpone(state[0], state[1], block[0], block[1], block[2], block[3])
	s.Wides = append(s.Wides, WideRow{state[0], state[1], block[0], block[1], block[2], block[3], result[0], result[1]})
	return result
}

func (b *staged) Outer(exts []Wire, swap Wire) Digest {
	b.settle()
	return b.Native.Outer(exts, swap)
}

func (b *staged) AssertEqual(x, y Wire, reason error) {
	b.assertions = append(b.assertions, assertion{x, y, reason})
}
