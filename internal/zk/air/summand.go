package air

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

const (
	// BlockRows divides the length of the columns given to Prove.
	BlockRows = 256
	// A page is how many rows are read at a time. Shorter runs of a column would each wait for memory.
	pageRows  = 1024
	pagePacks = pageRows / field.Lanes
	// The first rounds, which are most of the rows, work in the base field and store no factors.
	baseRounds = 2
	blockPacks = pagePacks >> baseRounds
)

// A form is Σ coefs[i]·column(columns[i]).
type form struct {
	columns []int
	coefs   []field.Ext
}

func (f *form) add(column int, coef field.Ext) {
	f.columns, f.coefs = append(f.columns, column), append(f.coefs, coef)
}

// A product is one or two columns times a form.
type product struct {
	prefix []int
	last   form
}

// A summand is the polynomial f of the sum-check. On the line through a pair of rows it
// is a cubic, which its values at both rows and its coefficients c2 and c3 determine:
//
//	f(X) = f(0) + X·(f(1) - f(0)) + (X² - X)·c2 + (X³ - X)·c3.
//
// So a round computes only c2 and c3, to which the linear part of f adds nothing, and
// the next round's values follow from them.
type summand struct {
	*prover
	cubes    form // of which each column counts as its cube
	products []product

	point  []field.Ext // the variables fixed so far
	blocks []block
	packs  int // of each block's rows, after the last round
}

// A block is what a round leaves to the next of some rows. It begins as a page. Once it has shrunk to blockPacks, each
// round folds two neighbours into the first, which is then in the cache.
type block struct {
	live   bool      // unless all its rows are zero; a block that is not live holds nothing
	values field.Vec // by row
	c2, c3 field.Vec // by pair
	// factors is the cubed columns and then the products' factors, blockPacks apart.
	factors field.Vec
}

func (b *block) factor(i int) field.Vec { return b.factors[i*blockPacks:][:blockPacks] }

// start makes a block of each page.
func (s *summand) start(memory *arena.Arena) {
	factors := len(s.cubes.columns)
	for _, p := range s.products {
		factors += len(p.prefix) + 1
	}
	const half = pagePacks / 2
	size := 3*half + factors*blockPacks
	packs := field.Vec(arena.Make[field.Pack](memory, len(s.live)*size))
	for page, live := range s.live {
		own := packs[page*size:][:size]
		s.blocks = append(s.blocks, block{live, own[:half], own[half:][:half], own[2*half:][:half], own[3*half:]})
	}
	s.packs = pagePacks
}

// A scratch is one goroutine's working memory. Go aligns an allocation so large to a page.
type scratch struct {
	lines [degree][blockPacks]field.Pack
	work  [3][pagePacks]field.Pack
	base  baseScratch
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// leastCells is about the least work that pays for waking a core.
const leastCells = 1 << 13

// each shares n pieces of work, each of so many cells, among the cores.
func each(n, cells int, body func(i int, buf *scratch)) {
	parallel.Ranges(n, max(1+n/64, leastCells/max(cells, 1)), func(lo, hi int) {
		buf := scratches.Get().(*scratch)
		defer scratches.Put(buf)
		for i := lo; i < hi; i++ {
			body(i, buf)
		}
	})
}

// round returns the next polynomial of the sum-check but for its constant, having fixed the last of s.point. z weighs the
// variables after the next.
func (s *summand) round(z []field.Ext) []field.Ext {
	n, from, ways := len(s.point), s.packs, 1
	if n > baseRounds && len(s.blocks) > 1 {
		ways = 2
	} else if n > 0 {
		s.packs = max(2, s.packs/2)
	}
	pairs := s.packs / 2
	w, base := sumcheck.NewWeights(z, pairs), s.newBaseRound()
	next := make([]block, (len(s.blocks)+ways-1)/ways)
	sums := make([][degree]field.Ext, len(next)) // of the slope, c2 and c3
	each(len(next), len(s.blocks[0].factors)*s.packs*4, func(i int, buf *scratch) {
		parts := s.blocks[i*ways : min(len(s.blocks), (i+1)*ways)]
		b := &next[i]
		*b = parts[0]
		if b.live = b.live || parts[len(parts)-1].live; !b.live {
			return
		}
		values := s.values[i*pagePacks:][:pagePacks]
		if n > 0 {
			s.foldValues(b.values[:s.packs], parts, from, values)
			values = b.values[:s.packs]
		}
		c2, c3 := b.c2[:pairs], b.c3[:pairs]
		if n < baseRounds {
			base.coefficients(c2, c3, i, &buf.base)
		} else {
			s.coefficients(c2, c3, func(factor int, f form, slot int) line {
				dst := b.factor(factor)[:s.packs]
				if n == baseRounds {
					base.fold(dst, f, i, &buf.base)
				} else {
					halve(dst, parts, from, func(half field.Vec, part *block) { field.Fold(half, part.factor(factor)[:from], s.point[n-1]) })
				}
				return split(dst, buf.lines[slot][:])
			}, buf)
		}
		for d, v := range [degree]field.Vec{split(values, buf.work[0][:]).slope, c2, c3} {
			sums[i][d] = field.Dot(w.Within, v).Mul(w.Blocks[i])
		}
	})
	s.blocks = next

	h := make([]field.Ext, degree+1)
	for _, sum := range sums {
		for d, c := range sum {
			h[1+d] = h[1+d].Add(c)
		}
	}
	h[1] = h[1].Sub(h[2]).Sub(h[3])
	return h
}

// halve has fold write each live part's share of dst, and clears the rest. A part has so many packs.
func halve(dst field.Vec, parts []block, packs int, fold func(half field.Vec, part *block)) {
	for i := 0; i < len(dst); i += packs / 2 {
		if half, part := dst[i:][:packs/2], 2*i/packs; part < len(parts) && parts[part].live {
			fold(half, &parts[part])
		} else {
			clear(half)
		}
	}
}

// foldValues writes a block's values in this round. Those of the first round are the page's, which must not change.
func (s *summand) foldValues(dst field.Vec, parts []block, packs int, page field.Vec) {
	r := s.point[len(s.point)-1]
	halve(dst, parts, packs, func(half field.Vec, part *block) {
		if len(s.point) == 1 {
			field.Fold(half, page, r)
		} else {
			field.Fold(half, part.values[:packs], r)
		}
		field.AddScaled(half, half, part.c2[:len(half)], r.Square().Sub(r))
		field.AddScaled(half, half, part.c3[:len(half)], r.Square().Mul(r).Sub(r))
	})
}
