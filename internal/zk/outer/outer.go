// Package outer is the hash of the trees that no circuit has to climb: SHA-256, reduced to a digest
// (docs/reference/protocol.md, section 6). Outside a circuit it costs a fraction of what Poseidon2 does.
//
// It promises that Rows and Pairs give what Sum gives. It imports only cpu, field and hash.
package outer

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// Sum hashes some extension elements.
func Sum(exts ...field.Ext) hash.Digest {
	return sum(hash.Encode(make([]byte, 0, 4*hash.ExtSize), exts...))
}

func sum(encoded []byte) hash.Digest {
	cpu.LeaveVectors()
	return hash.Reduce(sha256.Sum256(encoded))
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
	integers [field.Lanes][encodedRows]field.Elem
	rows     [encodedRows]field.Row
	pairs    [2][16 * encodedRows]field.Elem
	encoded  []byte
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// rowsPlain encodes the rows a cache line of each at a time, and hashes them one by one.
func rowsPlain(out []hash.Digest, columns [][]field.Elem, offset int) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	length, stride := (len(columns)+3)/4*hash.ExtSize, field.Packs(len(columns))*4*field.Lanes
	s.encoded = slices.Grow(s.encoded[:0], stride*len(out))[:stride*len(out)]
	rows := s.rows[:field.Packs(len(out))*field.Lanes]
	for first := 0; first < len(columns); first += field.Lanes {
		some := columns[first:min(len(columns), first+field.Lanes)]
		for _, column := range some {
			field.Warm(column[offset:][:len(out)])
		}
		var integers [field.Lanes][]field.Elem
		for k := range integers {
			if integers[k] = s.integers[k][:len(rows)]; k < len(some) {
				field.ToInt32s(field.AsInt32s(integers[k][:len(out)]), some[k][offset:])
			} else {
				clear(integers[k])
			}
		}
		field.Transpose(rows, &integers)
		for i := range out {
			row, line := &rows[i], (*[4 * field.Lanes]byte)(s.encoded[i*stride+4*first:])
			for k := 0; k < field.Lanes; k += 2 {
				binary.LittleEndian.PutUint64(line[4*k:], uint64(row[k])|uint64(row[k+1])<<32)
			}
		}
	}
	for i := range out {
		out[i] = sum(s.encoded[i*stride:][:length])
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
