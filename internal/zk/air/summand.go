package air

import (
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

// Rows are handled in blocks of so many packs, which make half as many of pairs.
const (
	blockPacks    = 16
	pairPacks     = blockPacks / 2
	blocksPerTask = 8
	// BlockRows divides the length of the columns given to Prove.
	BlockRows = blockPacks * field.Lanes
)

// A form is Σ coefs[i]·columns[i].
type form struct {
	columns [][]field.Elem
	coefs   []field.Ext
}

func (f *form) add(column []field.Elem, coef field.Ext) {
	f.columns, f.coefs = append(f.columns, column), append(f.coefs, coef)
}

// at writes the form's values from the given pack on.
func (f form) at(dst field.Vec, pack int) {
	clear(dst)
	field.Combine(dst, f.columns, pack*field.Lanes, f.coefs)
}

// A summand is the polynomial f of the sum-check. On the line through a pair of rows it
// is a cubic, which its values at both rows and its coefficients c2 and c3 determine:
//
//	f(X) = f(0) + X·(f(1) - f(0)) + (X² - X)·c2 + (X³ - X)·c3.
//
// So a round computes only c2 and c3, to which the linear part of f adds nothing, and
// the next round's values follow from them.
type summand struct {
	cubes    form     // of which each column counts as its cube
	cubed    []int    // those columns' numbers
	products [][]form // of two or three factors each

	point  []field.Ext    // the variables fixed so far
	state                 // after the last round
	memory [2]arena.Arena // of the even rounds and the odd ones
}

// A state is what one round leaves to the next.
type state struct {
	values field.Vec // by row
	c2, c3 field.Vec // by pair
	// stored is the cubed columns and then the products' factors. Memory is slower than
	// arithmetic, so the first two rounds, which are most of the rows, store nothing.
	stored []field.Vec
}

const firstStored = 2

func (s *summand) release() {
	s.memory[0].Release()
	s.memory[1].Release()
}

// A scratch is one goroutine's working memory.
type scratch struct {
	unfolded [blockPacks << firstStored]field.Pack
	block    [blockPacks]field.Pack
	lines    [degree][blockPacks]field.Pack
	work     [3][pairPacks]field.Pack
	base     [2][16][BlockRows / 2]field.Elem
	cubes    [16][BlockRows]field.Elem
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// eachBlock shares so many blocks among the cores.
func eachBlock(blocks int, body func(b int, buf *scratch)) {
	parallel.Ranges(blocks, min(blocksPerTask, 1+blocks/32), func(lo, hi int) {
		buf := scratches.Get().(*scratch)
		defer scratches.Put(buf)
		for b := lo; b < hi; b++ {
			body(b, buf)
		}
	})
}

// round returns the next polynomial of the sum-check, having fixed the last of s.point.
func (s *summand) round(w sumcheck.Weights) []field.Ext {
	n, next := len(s.point), state{}
	memory := &s.memory[n%2]
	blocks := len(s.values) / blockPacks
	if next.values = s.values; n > 0 {
		memory.Release()
		blocks = (blocks + 1) / 2
		next.values = arena.Make[field.Pack](memory, blocks*blockPacks)
	}
	next.c2, next.c3 = arena.Make[field.Pack](memory, blocks*pairPacks), arena.Make[field.Pack](memory, blocks*pairPacks)
	if n >= firstStored {
		for range len(s.cubed) + len(slices.Concat(s.products...)) {
			next.stored = append(next.stored, arena.Make[field.Pack](memory, blocks*blockPacks))
		}
	}

	sums := make([][4]field.Ext, blocks) // of f(0), the slope, c2 and c3
	eachBlock(blocks, func(b int, buf *scratch) {
		c2, c3 := next.c2[b*pairPacks:][:pairPacks], next.c3[b*pairPacks:][:pairPacks]
		load := func(factor int, f form, slot int) line {
			block := field.Vec(buf.block[:])
			if next.stored != nil {
				block = next.stored[factor][b*blockPacks:][:blockPacks]
			}
			s.load(block, factor, f, b, buf)
			return split(block, &buf.lines[slot])
		}
		if n == 0 {
			s.baseCubes(c2, c3, b, buf)
		} else {
			s.foldedCubes(c2, c3, load, buf)
		}
		s.addProducts(c2, c3, load, buf)

		values := next.values[b*blockPacks:][:blockPacks]
		if n > 0 {
			s.foldValues(values, b)
		}
		f := split(values, &buf.lines[0])
		for i, v := range [...]field.Vec{f.start, f.slope, c2, c3} {
			sums[b][i] = field.Dot(w.Within, v).Mul(w.Blocks[b])
		}
	})
	s.state = next

	h := make([]field.Ext, degree+1)
	for _, sum := range sums {
		for i := range h {
			h[i] = h[i].Add(sum[i])
		}
	}
	h[1] = h[1].Sub(h[2]).Sub(h[3])
	return h
}

// source is the packs of a vector of the given length that make block b after so many
// folds.
func source(length, b, folds int) (lo, hi int) {
	return b * blockPacks << folds, min(length, (b+1)*blockPacks<<folds)
}

// foldValues writes block b of this round's values.
func (s *summand) foldValues(dst field.Vec, b int) {
	r := s.point[len(s.point)-1]
	lo, hi := source(len(s.values), b, 1)
	clear(dst[(hi-lo)/2:])
	dst = dst[:(hi-lo)/2]
	field.Fold(dst, s.values[lo:hi], r)
	field.AddScaled(dst, dst, s.c2[lo/2:hi/2], r.Square().Sub(r))
	field.AddScaled(dst, dst, s.c3[lo/2:hi/2], r.Square().Mul(r).Sub(r))
}

// load writes block b of a factor, which is f with the variables so far fixed.
func (s *summand) load(dst field.Vec, factor int, f form, b int, buf *scratch) {
	point := s.point
	var v field.Vec
	switch lo, hi := source(len(f.columns[0])/field.Lanes, b, len(point)); {
	case s.stored != nil:
		lo, hi = source(len(s.stored[factor]), b, 1)
		v, point = s.stored[factor][lo:hi], point[len(point)-1:]
	case len(point) == 0:
		f.at(dst, lo)
		return
	case len(f.coefs) == 1 && f.coefs[0] == field.ExtOne:
		if v = buf.unfolded[:(hi-lo)/2]; len(point) == 1 {
			v = dst[:len(v)]
		}
		field.FoldBase(v, f.columns[0][lo*field.Lanes:hi*field.Lanes], point[0])
		point = point[1:]
	default:
		v = buf.unfolded[:hi-lo]
		f.at(v, lo)
	}
	for i, r := range point {
		half := v[:len(v)/2]
		if i == len(point)-1 {
			half = dst[:len(half)]
		}
		field.Fold(half, v, r)
		v = half
	}
	clear(dst[len(v):])
}
