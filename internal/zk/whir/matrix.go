// Package whir commits to matrices of field elements, and proves claims about
// their multilinear extensions with WHIR (ePrint 2024/1586).
//
// A matrix has 2^LogRows rows and any number of columns. Each column is encoded
// as the coefficients of a Reed-Solomon codeword, and the commitment is a Merkle
// root over the codewords' rows. Unless it is hiding it has no randomness, so two provers who hold
// the same data agree on it. Matrices of one height, rate and row hash are opened
// together, in one run.
//
// The package imports those of zk up to sumcheck.
package whir

import (
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// A Layout places blocks side by side in a matrix.
type Layout struct {
	LogRows int
	Columns int
	// Key says that the matrix is the same in every proof, which only tuning cares about.
	Key bool
}

// Words is the length of a row, whose columns are packed four to a word.
func (l Layout) Words() int { return (l.Columns + 3) / 4 }

// A Block is an array of Outer lines of Inner elements. It is cut into tiles of
// 2^tileBits elements of 2^(LogRows-tileBits) lines, and each tile is a column.
// Only tiles that hold something exist, so a size is rounded up to a tile, not to
// a power of two.
type Block struct {
	Inner, Outer int

	logRows, tileBits, firstColumn int
}

// tiles counts the block's tiles along each dimension.
func (b Block) tiles() (inner, outer int) {
	return (b.Inner-1)>>b.tileBits + 1, (b.Outer-1)>>(b.logRows-b.tileBits) + 1
}

// Columns is the number of the matrix's columns that the block takes.
func (b Block) Columns() int {
	inner, outer := b.tiles()
	return inner * outer
}

// Add makes room for a block. It takes the tile that needs the fewest columns,
// and among those the one with the longest lines.
func (l *Layout) Add(inner, outer int) Block {
	best := Block{inner, outer, l.LogRows, l.LogRows, l.Columns}
	for b := best; b.tileBits >= 0; b.tileBits-- {
		if b.Columns() < best.Columns() {
			best = b
		}
	}
	l.Columns += best.Columns()
	return best
}

// locate turns a point of the block into a point of the matrix's rows, and the
// coordinates that choose among the tiles. Missing coordinates are zero.
func locate[T any](b Block, inner, outer []T, zero T) (row, innerTile, outerTile []T) {
	row = make([]T, b.logRows)
	for i := range row {
		row[i] = zero
	}
	return row, inner[copy(row[:b.tileBits], inner):], outer[copy(row[b.tileBits:], outer):]
}

// A Matrix is the prover's side of a commitment.
type Matrix struct {
	columns [][]field.Elem
	memory  *arena.Arena
	top     [][]field.Elem // if the matrix is hidden, each column's further coefficients

	logRate int
	rowHash *poseidon2.Instance
	// If the commitment came from a Memo, there are no codewords, and only the top of the tree.
	codewords [][]field.Elem
	tree      merkle.Tree
}

// NewMatrix returns a matrix, every block of which must then be filled.
func NewMatrix(memory *arena.Arena, l Layout) *Matrix {
	m := &Matrix{memory: memory, columns: make([][]field.Elem, l.Columns)}
	for i := range m.columns {
		m.columns[i] = arena.Make[field.Elem](memory, 1<<l.LogRows)
	}
	return m
}

// Fill sets a block, and pads it with zeros. source writes a line's elements from
// offset on into dst.
func (m *Matrix) Fill(b Block, source func(dst []field.Elem, line, offset int)) {
	innerTiles, _ := b.tiles()
	length, lines := 1<<b.tileBits, 1<<(b.logRows-b.tileBits)
	parallel.Ranges(b.Columns(), max(1, 1<<17>>b.logRows), func(lo, hi int) {
		for tile := lo; tile < hi; tile++ {
			column := m.columns[b.firstColumn+tile]
			offset, firstLine := tile%innerTiles*length, tile/innerTiles*lines
			live := min(length, b.Inner-offset)
			for i := range min(lines, b.Outer-firstLine) {
				source(column[:live], firstLine+i, offset)
				clear(column[live:length])
				column = column[length:]
			}
			clear(column)
		}
	})
}

// interleave lays f out as a matrix with a word for each value of its first
// `fold` variables.
func interleave(memory *arena.Arena, f field.Vec, vars, fold int) *Matrix {
	m := NewMatrix(memory, Layout{LogRows: vars - fold, Columns: 4 << fold})
	for i := range 1 << vars {
		word := m.columns[4*(i&(1<<fold-1)):]
		for limb := range 4 {
			word[limb][i>>fold] = f[i/field.Lanes][limb][i%field.Lanes]
		}
	}
	return m
}

// rowsPerTask is how much of every column one core takes at a time.
const rowsPerTask = 1 << 12

// combine is Σ coefs[j]·columns[j].
func combine(memory *arena.Arena, columns [][]field.Elem, coefs []field.Ext) field.Vec {
	rows := len(columns[0])
	sum := field.Vec(arena.Make[field.Pack](memory, poly.Packs(poly.Vars(rows))))
	parallel.Ranges(rows, rowsPerTask*max(1, 32/len(columns)), func(lo, hi int) {
		part := sum[lo/field.Lanes : hi/field.Lanes]
		clear(part)
		field.Combine(part, columns, lo, coefs)
	})
	return sum
}
