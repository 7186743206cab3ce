package poseidon2

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

const digestSize = Width / 2

// Digest is a hash value, and each half of Compress's input.
type Digest [digestSize]field.Elem

// Compress returns the first half of Permute(left ‖ right), plus left. Without
// that addition anyone could find preimages by inverting the permutation.
func Compress(left, right Digest) Digest {
	var state [Width]field.Elem
	*(*Digest)(state[:digestSize]), *(*Digest)(state[digestSize:]) = left, right
	Permute(&state)
	for i := range left {
		left[i] = left[i].Add(state[i])
	}
	return left
}

// HashRows sets out[i] to the hash of row offset+i of the columns: starting
// from iv, it compresses in the row's values eight at a time, the last eight
// padded with zeros. The padding is ambiguous, so iv or the context must fix
// the number of columns.
func HashRows(out []Digest, iv Digest, columns [][]field.Elem, offset int) {
	done := hashRowsBatched(out, &iv, columns, offset)
	hashRowsPlain(out[done:], iv, columns, offset+done)
}

func hashRowsPlain(out []Digest, iv Digest, columns [][]field.Elem, offset int) {
	for i := range out {
		state := iv
		for first := 0; first < len(columns); first += digestSize {
			var block Digest
			for j, column := range columns[first:min(first+digestSize, len(columns))] {
				block[j] = column[offset+i]
			}
			state = Compress(state, block)
		}
		out[i] = state
	}
}

// CompressPairs sets parents[i] = Compress(children[2i], children[2i+1]).
// parents may be the first half of children.
func CompressPairs(parents, children []Digest) {
	if len(children) != 2*len(parents) {
		panic("poseidon2: each parent needs two children")
	}
	done := compressPairsBatched(parents, children)
	compressPairsPlain(parents[done:], children[2*done:])
}

func compressPairsPlain(parents, children []Digest) {
	for i := range parents {
		parents[i] = Compress(children[2*i], children[2*i+1])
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
func Trace(sboxes *[SBoxes][]field.Elem, in *[Width][]field.Elem) {
	tracePlain(sboxes, in, traceBatched(sboxes, in))
}

func tracePlain(sboxes *[SBoxes][]field.Elem, in *[Width][]field.Elem, from int) {
	var state [Width]field.Elem
	var inputs [SBoxes]field.Elem
	for row := from; row < len(in[0]); row++ {
		for i := range state {
			state[i] = in[i][row]
		}
		permuteTraced(&state, &inputs)
		for i, x := range &inputs {
			sboxes[i][row] = x
		}
	}
}
