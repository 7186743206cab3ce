package whir

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A Block is an array with any number of axes, the innermost first. It is Outer lines of Inner elements.
//
// It is cut into tiles, whose sides are powers of two, and each tile is a column. Only tiles that hold
// something exist, so an axis is rounded up to a tile, not to a power of two. A block that
// is smaller than a column is one tile, and shares its column with others.
type Block struct {
	Inner, Outer int

	dims                 []int
	bits                 []int // of each side of a tile
	logRows, firstColumn int
	place                int // of a small block, in its column
}

// tiles counts the block's tiles along one axis.
func (b Block) tiles(axis int) int { return (b.dims[axis]-1)>>b.bits[axis] + 1 }

// Columns is the number of the matrix's columns that the block is in.
func (b Block) Columns() int {
	n := 1
	for axis := range b.dims {
		n *= b.tiles(axis)
	}
	return n
}

// tileVars is the logarithm of the room that a tile takes.
func (b Block) tileVars() int {
	vars := 0
	for _, bits := range b.bits {
		vars += bits
	}
	return max(vars, min(MinLogRows, b.logRows))
}

// Add makes room for a block. It takes the tile that needs the fewest columns,
// and among those the one with the longest inner sides.
func (l *Layout) Add(dims ...int) Block {
	b := Block{Inner: dims[0], Outer: 1, dims: dims, logRows: l.LogRows, firstColumn: l.Columns}
	for _, d := range dims[1:] {
		b.Outer *= d
	}
	b.bits = chooseTile(dims, l.LogRows)
	vars := b.tileVars()
	if vars == l.LogRows {
		l.Columns += b.Columns()
		return b
	}

	// Take the least hole that fits, or a new column, and leave the rest of it as holes.
	size, place := vars, l.Columns<<l.LogRows
	for size < l.LogRows && l.holes[size] == 0 {
		size++
	}
	if size < l.LogRows {
		place, l.holes[size] = l.holes[size]-1, 0
	} else {
		l.Columns++
	}
	for k := vars; k < size; k++ {
		l.holes[k] = place + 1<<k + 1
	}
	b.firstColumn, b.place = place>>l.LogRows, place%(1<<l.LogRows)
	return b
}

// Reserve adds a column of zeros, for a matrix that would otherwise have none.
func (l *Layout) Reserve() {
	l.holes[l.LogRows] = l.Columns<<l.LogRows + 1
	l.Columns++
}

// chooseTile returns the logarithm of each side of the tile that covers the block in the fewest tiles.
// They add up to at most logRows.
func chooseTile(dims []int, logRows int) []int {
	type choice struct{ tiles, bits int }
	// best[i] is for the i outermost axes, by the bits left to them. It has the side of the innermost of those.
	var room [5][field.TwoAdicity + 1]choice
	best := slices.Grow(room[:0], len(dims)+1)[:len(dims)+1]
	for i := range dims {
		d := dims[len(dims)-1-i]
		for left := range logRows + 1 {
			next := &best[i+1][left]
			for bits := min(left, poly.Vars(d)); bits >= 0; bits-- {
				if tiles := ((d-1)>>bits + 1) * max(1, best[i][left-bits].tiles); next.tiles == 0 || tiles < next.tiles {
					*next = choice{tiles, bits}
				}
				if best[i][left-bits].tiles <= 1 {
					break // more bits would not help the outer axes
				}
			}
		}
	}
	sides := make([]int, len(dims))
	for axis := range sides {
		sides[axis] = best[len(dims)-axis][logRows].bits
		logRows -= sides[axis]
	}
	return sides
}

// locate cuts a point of the block into a point within a tile, and for each axis the coordinates that
// choose among the tiles. Missing coordinates are zero.
func locate[T any](b Block, point [][]T, zero T) (within []T, across [][]T) {
	across = make([][]T, len(b.dims))
	for axis, bits := range b.bits {
		var coordinates []T
		if axis < len(point) {
			coordinates = slices.Clip(point[axis])
		}
		for len(coordinates) < poly.Vars(b.dims[axis]) {
			coordinates = append(coordinates, zero)
		}
		within, across[axis] = append(within, coordinates[:bits]...), coordinates[bits:]
	}
	for len(within) < b.tileVars() {
		within = append(within, zero)
	}
	return within, across
}

// tile is the room of one of a block's tiles.
func (m *Matrix) tile(b Block, i int) []field.Elem {
	return m.columns[b.firstColumn+i][b.place:][:1<<b.tileVars()]
}

// FillFlat sets a block, and pads it with zeros. source writes the block's elements from offset
// on into dst, counting them line after line.
func (m *Matrix) FillFlat(b Block, source func(dst []field.Elem, offset int)) {
	parallel.Ranges(b.Columns(), max(1, 1<<17>>b.logRows), func(lo, hi int) {
		fill := b.filler(source)
		for tile := lo; tile < hi; tile++ {
			fill(m.tile(b, tile), tile)
		}
	})
}

// filler returns a function that writes one of the block's tiles. It is not safe for concurrent use.
func (b Block) filler(source func(dst []field.Elem, offset int)) func(dst []field.Elem, tile int) {
	// Inner axes that fill their side of the tile make one long run with the next.
	joined, whole := 0, 1
	for joined+1 < len(b.dims) && b.dims[joined] == 1<<b.bits[joined] {
		joined, whole = joined+1, whole*b.dims[joined]
	}
	firsts, strides := make([]int, len(b.dims)), make([]int, len(b.dims))
	var fill func(dst []field.Elem, axis, offset int)
	fill = func(dst []field.Elem, axis, offset int) {
		live, each := min(1<<b.bits[axis], b.dims[axis]-firsts[axis]), len(dst)>>b.bits[axis]
		offset += firsts[axis] * strides[axis]
		if axis == joined {
			source(dst[:live*whole], offset)
		} else {
			for i := range live {
				fill(dst[i*each:][:each], axis-1, offset+i*strides[axis])
			}
		}
		clear(dst[live*each:])
	}
	return func(dst []field.Elem, tile int) {
		size, rest, stride := 1, tile, 1
		for axis, d := range b.dims {
			firsts[axis], strides[axis] = rest%b.tiles(axis)<<b.bits[axis], stride
			size, rest, stride = size<<b.bits[axis], rest/b.tiles(axis), stride*d
		}
		fill(dst[:size], len(b.dims)-1, 0)
		clear(dst[size:])
	}
}

// Fill is FillFlat from a source that writes a part of one line at a time.
func (m *Matrix) Fill(b Block, source func(dst []field.Elem, line, offset int)) {
	m.FillFlat(b, func(dst []field.Elem, offset int) {
		for len(dst) > 0 {
			n := min(len(dst), b.Inner-offset%b.Inner)
			source(dst[:n], offset/b.Inner, offset%b.Inner)
			dst, offset = dst[n:], offset+n
		}
	})
}

// Share is Fill from the lines of a block with two axes. A tile that is one run of a line is not copied, so the
// lines must not change while the matrix is in use.
func (m *Matrix) Share(b Block, lines [][]field.Elem) {
	rows := 1 << b.logRows
	if b.bits[0] < b.logRows || b.Inner%rows != 0 {
		m.Fill(b, func(dst []field.Elem, line, offset int) { copy(dst, lines[line][offset:]) })
		return
	}
	for tile := range b.Columns() {
		m.columns[b.firstColumn+tile] = lines[tile/b.tiles(0)][tile%b.tiles(0)*rows:][:rows]
	}
}
