package poseidon2

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

const digestSize = 8

// Digest is a hash value, and the state of a chain of compressions.
type Digest [digestSize]field.Elem

// Rate is the number of elements that one compression adds to a chain.
func (p *Instance) Rate() int { return p.Width - digestSize }

// Compress returns the first eight elements of the permutation of state ‖ block, plus state.
// Without that addition anyone could find preimages by inverting the permutation.
// A block shorter than Rate is padded with zeros.
func (p *Instance) Compress(state Digest, block []field.Elem) Digest {
	var s [WideWidth]field.Elem
	*(*Digest)(s[:]) = state
	copy(s[digestSize:p.Width:p.Width][:len(block)], block)
	p.permute(&s)
	for i := range state {
		state[i] = state[i].Add(s[i])
	}
	return state
}

// Compress is the two-to-one compression function.
func Compress(left, right Digest) Digest { return Narrow.Compress(left, right[:]) }

// HashRows sets out[i] to the hash of row offset+i of the columns: starting
// from iv, it compresses in the row's values Rate at a time, the last block
// padded with zeros. The padding is ambiguous, so iv or the context must fix
// the number of columns.
func (p *Instance) HashRows(out []Digest, iv Digest, columns [][]field.Elem, offset int) {
	done := p.hashRowsBatched(out, &iv, columns, offset)
	p.hashRowsPlain(out[done:], iv, columns, offset+done)
}

func (p *Instance) hashRowsPlain(out []Digest, iv Digest, columns [][]field.Elem, offset int) {
	var block [WideWidth]field.Elem
	for i := range out {
		state := iv
		for first := 0; first < len(columns); first += p.Rate() {
			n := min(p.Rate(), len(columns)-first)
			for j, column := range columns[first:][:n] {
				block[j] = column[offset+i]
			}
			state = p.Compress(state, block[:n])
		}
		out[i] = state
	}
}

// CompressPairs sets parents[i] = Compress(children[2i], children[2i+1]).
// parents may be the first half of children.
func CompressPairs(parents, children []Digest) { Narrow.CompressEach(parents, children) }

// CompressEach is CompressPairs at any width: a parent has as many children as fill
// the permutation.
func (p *Instance) CompressEach(parents, children []Digest) {
	n := p.Width / digestSize
	if len(children) != n*len(parents) {
		panic("poseidon2: the children are not as many as the parents need")
	}
	var block [WideWidth]field.Elem
	for i := p.compressEachBatched(parents, children); i < len(parents); i++ {
		for j, child := range children[n*i+1:][:n-1] {
			*(*Digest)(block[j*digestSize:]) = child
		}
		parents[i] = p.Compress(children[n*i], block[:p.Rate()])
	}
}

// Grind returns the least nonce in [from, to) for which the first element of
// Compress(state, Digest{field.New(nonce)}), as an integer, has its low bits zero.
func Grind(state Digest, bits int, from, to uint32) (nonce uint32, ok bool) {
	mask := uint32(1)<<bits - 1
	return grindPlain(state, mask, skipBadNonces(&state, mask, from, to), to)
}

func grindPlain(state Digest, mask, from, to uint32) (nonce uint32, ok bool) {
	for nonce := from; nonce < to; nonce++ {
		if Compress(state, Digest{field.New(nonce)})[0].Uint32()&mask == 0 {
			return nonce, true
		}
	}
	return 0, false
}

// Trace permutes each row of in, and stores in the same row of sboxes the input
// of every S-box, round constant included, in order of execution. All columns
// have the same length, and none overlaps another.
func (p *Instance) Trace(sboxes, in [][]field.Elem) {
	if len(in) != p.Width || len(sboxes) != p.SBoxes() {
		panic("poseidon2: the columns are not those of this width")
	}
	p.tracePlain(sboxes, in, p.traceBatched(sboxes, in))
}

func (p *Instance) tracePlain(sboxes, in [][]field.Elem, from int) {
	var state [WideWidth]field.Elem
	var inputs [WideSBoxes]field.Elem
	for row := from; row < len(in[0]); row++ {
		for i, column := range in {
			state[i] = column[row]
		}
		p.permuteTraced(state[:p.Width], inputs[:])
		for i, column := range sboxes {
			column[row] = inputs[i]
		}
	}
}
