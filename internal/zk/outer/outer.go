// Package outer is the hash of the trees that no circuit has to climb: SHA-256, reduced to a digest
// (docs/reference/protocol.md, section 13.3). Outside a circuit it costs a fraction of what Poseidon2 does.
//
// It promises that Rows and Pairs give what Sum gives. It imports only cpu, field and hash.
package outer

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// Sum hashes some extension elements.
func Sum(exts ...field.Ext) hash.Digest { return sum(hash.Encode(nil, exts...)) }

func sum(encoded []byte) hash.Digest {
	cpu.LeaveVectors()
	return hash.Reduce(sha256.Sum256(encoded))
}

// abreast is how many rows are encoded at a time. They stay in the first cache.
const abreast = 64

// Rows sets out[i] to the Sum of row offset+i of the columns, packed four to an extension element and padded with zeros.
func Rows(out []hash.Digest, columns [][]field.Elem, offset int) {
	width := (len(columns) + 3) / 4 * hash.ExtSize
	encoded := make([]byte, abreast*width)
	var values [abreast]int32
	for first := 0; first < len(out); first += abreast {
		n := min(abreast, len(out)-first)
		for j, column := range columns {
			field.ToInt32s(values[:n], column[offset+first:])
			for i, v := range values[:n] {
				binary.LittleEndian.PutUint32(encoded[i*width+4*j:], uint32(v))
			}
		}
		for i := range n {
			out[first+i] = sum(encoded[i*width:][:width])
		}
	}
}

// Pairs sets parents[i] to the Sum of children[2i] and children[2i+1].
func Pairs(parents, children []hash.Digest) {
	var values [16]int32
	var encoded [64]byte
	for i := range parents {
		var pair [16]field.Elem
		copy(pair[:], children[2*i][:])
		copy(pair[8:], children[2*i+1][:])
		field.ToInt32s(values[:], pair[:])
		for j, v := range values {
			binary.LittleEndian.PutUint32(encoded[4*j:], uint32(v))
		}
		parents[i] = sum(encoded[:])
	}
}
