package rs

import (
	"math/bits"
	"sort"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A block is cheaper to evaluate whole if it has more than one wanted part for every dense symbols.
const dense = 128

// EncodeParts is Encode for a few parts of a codeword: part p is its symbols from
// p·size on, up to the next part. It writes them to dst one after another. parts must
// ascend, and size is a power of two that the message is no shorter than. scratch is as
// long as the message.
//
// A block of butterflies that leads to no part is left out. So for 2^d parts spread over the
// codeword, the work is that of about d + 1 of its layers.
func EncodeParts(dst, message []field.Elem, parts []int, size int, scratch []field.Elem) {
	k := len(message)
	if bits.OnesCount(uint(k)) != 1 || bits.OnesCount(uint(size)) != 1 || size > k || len(dst) != len(parts)*size || !sort.IntsAreSorted(parts) {
		panic("rs: no such parts of a codeword")
	}
	if len(parts) == 0 {
		return
	}
	n := max(k, 1<<bits.Len(uint(parts[len(parts)-1]*size)))
	e := pruner{dst, parts, size, twiddlesFor(n)}
	for len(e.parts) > 0 {
		e.evaluate(scratch[:k], message, e.parts[0]*size/k)
	}
}

// A pruner has the parts that are still wanted, and the room for them.
type pruner struct {
	dst      []field.Elem
	parts    []int
	size     int
	twiddles *table
}

// wants says whether the i-th of the parts starts before end.
func (e *pruner) wants(i, end int) bool { return i < len(e.parts) && e.parts[i]*e.size < end }

// evaluate gives the parts that lie in one block, of which there is at least one. It works
// in values, which may be f.
func (e *pruner) evaluate(values, f []field.Elem, block int) {
	n := len(f)
	if n <= e.size || e.wants(n/dense, (block+1)*n) {
		evaluate(values, f, block, e.twiddles)
		for e.wants(0, (block+1)*n) {
			copy(e.dst, values[e.parts[0]*e.size-block*n:][:e.size])
			e.dst, e.parts = e.dst[e.size:], e.parts[1:]
		}
		return
	}
	// Two layers at once are faster, unless half of the second would be wasted.
	ways := 2
	if n >= 4*e.size && e.wants(1, (block+1)*n) {
		ways = 4
	}
	if !splitVector(values, f, ways, block, e.twiddles) {
		copy(values, f)
		ways = 2
		splitPlain(values, e.twiddles.words[block])
	}
	for i := range ways {
		if part := values[i*n/ways:][:n/ways]; e.wants(0, block*n+(i+1)*len(part)) {
			e.evaluate(part, part, ways*block+i)
		}
	}
}
