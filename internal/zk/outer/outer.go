// Package outer is the hash of the trees that no circuit has to climb: SHA-256, reduced to a digest
// (docs/reference/protocol.md, section 6). Outside a circuit it costs a fraction of what Poseidon2 does.
//
// It promises that Rows and Pairs give what Sum gives. It imports only cpu, field and hash.
package outer

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// Sum hashes some extension elements.
func Sum(exts ...field.Ext) hash.Digest {
	return sum(hash.Encode(make([]byte, 0, 4*hash.ExtSize), exts...))
}

func sum(encoded []byte) hash.Digest {
	return hash.Reduce(hash.SHA256(encoded))
}

// abreast is how many rows are hashed at a time: a page of each column.
const abreast = 1024

// Rows sets out[i] to the Sum of row offset+i of the columns, packed four to an extension element and padded with zeros.
func Rows(out []hash.Digest, columns [][]field.Elem, offset int) {
	for part := range slices.Chunk(out, abreast) {
		done := rowsVector(part, columns, offset)
		for rest := range slices.Chunk(part[done:], encodedRows) {
			rowsPlain(rest, columns, offset+done)
			done += len(rest)
		}
		offset += len(part)
	}
}

// encodedRows is how many rows are encoded at a time, if they are hashed one by one.
const encodedRows = 256

type scratch struct {
	limbs   [4][encodedRows]int32
	encoded []byte
	pairs   [2][16 * encodedRows]field.Elem
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func rowsPlain(out []hash.Digest, columns [][]field.Elem, offset int) {
	s, length := scratches.Get().(*scratch), (len(columns)+3)/4*4
	defer scratches.Put(s)
	s.encoded = slices.Grow(s.encoded[:0], 4*length*len(out))
	encoded := s.encoded[:4*length*len(out)]
	for j := 0; j < length; j += 4 {
		for k := range s.limbs {
			if limb := s.limbs[k][:len(out)]; j+k < len(columns) {
				field.ToInt32s(limb, columns[j+k][offset:])
			} else {
				clear(limb)
			}
		}
		for i := range s.limbs[0][:len(out)] {
			ext := (*[hash.ExtSize]byte)(encoded[4*(i*length+j):])
			binary.LittleEndian.PutUint64(ext[:], uint64(s.limbs[0][i])|uint64(s.limbs[1][i])<<32)
			binary.LittleEndian.PutUint64(ext[8:], uint64(s.limbs[2][i])|uint64(s.limbs[3][i])<<32)
		}
	}
	for i := range out {
		out[i] = sum(encoded[4*length*i:][:4*length])
	}
}

// Pairs sets parents[i] to the Sum of children[2i] and children[2i+1].
func Pairs(parents, children []hash.Digest) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	var columns [16][]field.Elem
	for part := range slices.Chunk(parents, encodedRows) {
		n := len(columns) * len(part)
		copy(s.pairs[0][:], unsafe.Slice(&children[:2*len(part)][0][0], n))
		field.Deal(columns[:], s.pairs[0][:n], s.pairs[1][:n])
		Rows(part, columns[:], 0)
		children = children[2*len(part):]
	}
}
