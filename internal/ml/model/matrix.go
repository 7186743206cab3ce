package model

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Matrix is a tensor as it travels between machines: Width bytes for each of Rows requests.
// Request k's byte c is Codes[c·Rows + k].
//
// A tensor of bytes is its own matrix. Any other has the lowest byte of each element less
// its range's least value, then the next byte of each, and so on.
type Matrix struct {
	Width, Rows int
	Codes       []uint8
}

// NewMatrix returns a matrix of zeros.
func NewMatrix(width, rows int) *Matrix {
	return &Matrix{Width: width, Rows: rows, Codes: make([]uint8, width*rows)}
}

// Channel returns every request's byte c.
func (x *Matrix) Channel(c int) []uint8 { return x.Codes[c*x.Rows:][:x.Rows] }

// A transposition takes a cache line of requests at a time.
const cacheLine = 64

// MatrixOf returns the matrix of some requests' bytes.
func MatrixOf(width int, requests [][]byte) *Matrix {
	x := NewMatrix(width, len(requests))
	for k, codes := range requests {
		if len(codes) != width {
			panic(fmt.Sprintf("model: request %d has %d codes, not %d", k, len(codes), width))
		}
	}
	parallel.Ranges(x.Rows, cacheLine, func(lo, hi int) {
		for c := range width {
			channel := x.Channel(c)[lo:hi]
			for k, codes := range requests[lo:hi] {
				channel[k] = codes[c]
			}
		}
	})
	return x
}

// Requests inverts MatrixOf.
func (x *Matrix) Requests() [][]byte {
	requests := make([][]byte, x.Rows)
	for k := range requests {
		requests[k] = make([]byte, x.Width)
		for c := range x.Width {
			requests[k][c] = x.Codes[c*x.Rows+k]
		}
	}
	return requests
}

// planes counts the bytes of each of a tensor's elements.
func (t *Tensor) planes() int {
	n := 1
	for spread := t.Range().Len() - 1; spread > tensor.Byte.Hi; spread >>= 8 {
		n++
	}
	return n
}

// Width counts the bytes that one request has in a tensor's Matrix.
func (m *Model) Width(id TensorID) int { return m.Tensors[id].Shape.Len() * m.Tensors[id].planes() }

// Pack returns a tensor's matrix, which may share the array's memory.
func (m *Model) Pack(id TensorID, a *tensor.Array) *Matrix {
	if a.Bytes != nil {
		return &Matrix{Width: m.Width(id), Rows: a.Rows, Codes: a.Bytes}
	}
	x, n, lo := NewMatrix(m.Width(id), a.Rows), a.Len(), int32(m.Tensors[id].Range().Lo)
	tensor.Lines(n, 1, func() func(tensor.Line) {
		buffer := make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			values := a.Line(buffer[:l.Len], l.Offset)
			for plane := range len(x.Codes) / n {
				codes := x.Codes[plane*n+l.Offset:][:l.Len]
				for i, v := range values {
					codes[i] = uint8((v - lo) >> (8 * plane))
				}
			}
		}
	})
	return x
}

// Unpack inverts Pack. The matrix may come from a dishonest prover, so Unpack clamps each value to its range. That
// does not make the ops which read it safe: a BoundedSum's range rests on how several tensors relate, and false ones
// can break it. Whoever runs ops on another's tensors must expect a panic, or values that have no proof.
func (m *Model) Unpack(alloc tensor.Allocator, id TensorID, x *Matrix) *tensor.Array {
	t := &m.Tensors[id]
	r, n := t.Range(), t.Shape.Len()*x.Rows
	if r.Len() == tensor.Byte.Len() && len(t.Ranges) == 1 {
		return &tensor.Array{Shape: t.Shape, Rows: x.Rows, Base: int32(r.Lo), Bytes: x.Codes}
	}
	a, base := tensor.NewArray(alloc, t.Shape, x.Rows, r), r.Lo
	if a.Bytes != nil {
		base = int64(a.Base)
	}
	tensor.Lines(n, len(t.Ranges), func() func(tensor.Line) {
		buffer := make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			own := t.Ranges[l.Channel]
			for i := range l.Len {
				v := base
				for at, shift := l.Offset+i, 0; at < len(x.Codes); at, shift = at+n, shift+8 {
					v += int64(x.Codes[at]) << shift
				}
				buffer[i] = int32(min(max(v, own.Lo), own.Hi))
			}
			a.Write(buffer[:l.Len], l.Offset)
		}
	})
	return a
}
