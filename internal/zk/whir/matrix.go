// Package whir commits to matrices of field elements, and proves claims about
// their multilinear extensions with WHIR (ePrint 2024/1586).
//
// A matrix has 2^LogRows rows and any number of columns. Each column is encoded
// as the coefficients of a Reed-Solomon codeword, and the commitment is a Merkle
// root over the codewords' rows. It depends on nothing but the contents, so two
// provers who hold the same data agree on it. Matrices of one height and rate
// are opened together, in one run.
//
// The package imports those of zk up to sumcheck.
package whir

import (
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
	"github.com/sliceproof/sliceproof/internal/zk/rs"
)

// A Layout places blocks side by side in a matrix.
type Layout struct {
	LogRows int
	Columns int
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
	for len(outer) < poly.Vars(b.Outer) {
		outer = append(slices.Clip(outer), zero)
	}
	row = make([]T, b.logRows)
	for i := range row {
		row[i] = zero
	}
	return row, inner[copy(row[:b.tileBits], inner):], outer[copy(row[b.tileBits:], outer):]
}

// A Matrix is the prover's side of a commitment.
type Matrix struct {
	columns   [][]field.Elem
	codewords [][]field.Elem
	tree      merkle.Tree
	memory    *arena.Arena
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

// A Memo remembers the top of one matrix's Merkle tree. Hashing is most of the cost
// of a commitment, so with a Memo the same matrix is committed again for the price
// of encoding it. The zero value is ready, and safe for concurrent use.
type Memo struct {
	once sync.Once
	top  merkle.Tree
}

// memoNodes makes a Memo half a megabyte, and the subtrees under a proof's queries
// 3% of the whole.
const memoNodes = 1 << 14

// Commit encodes the matrix at rate 2^-logRate, and returns its root.
func (m *Matrix) Commit(logRate int) hash.Digest { return m.Recommit(logRate, nil) }

// Recommit is Commit for a matrix that others may commit to as well. memo is theirs
// too, or nil.
func (m *Matrix) Recommit(logRate int, memo *Memo) hash.Digest {
	size := len(m.columns[0]) << logRate
	m.codewords = make([][]field.Elem, len(m.columns))
	for i := range m.codewords {
		m.codewords[i] = arena.Make[field.Elem](m.memory, size)
	}
	parallel.Ranges(len(m.columns), max(1, 1<<16/size), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			rs.Encode(m.codewords[i], m.columns[i])
		}
	})
	build := func() {
		m.tree = arena.Make[hash.Digest](m.memory, 2*size)
		m.hash(m.tree, 0)
	}
	if memo == nil {
		build()
		return m.Root()
	}
	memo.once.Do(func() {
		build()
		memo.top = slices.Clone(m.tree[:min(len(m.tree), memoNodes)])
	})
	if m.tree == nil {
		m.tree = memo.top
	}
	return m.Root()
}

// hash builds the tree over the rows from first on.
func (m *Matrix) hash(tree merkle.Tree, first int) {
	iv := hash.IV(hash.MatrixRow, m.words())
	parallel.Ranges(len(tree.Leaves()), 1<<10, func(lo, hi int) {
		poseidon2.HashRows(tree.Leaves()[lo:hi], iv, m.codewords, first+lo)
	})
	tree.Build()
}

// path is a row's siblings up to the given depth.
func (m *Matrix) path(row, depth int) []hash.Digest {
	n := len(m.codewords[0]) / len(m.tree.Leaves()) // rows under each node that was kept
	if n == 1 {
		return m.tree.Path(row, depth)
	}
	below := make(merkle.Tree, 2*n)
	m.hash(below, row/n*n)
	return append(below.Path(row%n, 0), m.tree.Path(row/n, depth)...)
}

// Root is the commitment.
func (m *Matrix) Root() hash.Digest { return m.tree.Root() }

func (m *Matrix) words() int { return Layout{Columns: len(m.columns)}.Words() }

// row is one leaf of the tree.
func (m *Matrix) row(i int) []field.Ext {
	words := make([]field.Ext, m.words())
	for j, codeword := range m.codewords {
		words[j/4][j%4] = codeword[i]
	}
	return words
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
