package air

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// Rows are handled in blocks of this many packs.
const (
	blockPacks    = 16
	blocksPerTask = 4
	// BlockRows divides the length of the columns given to Prove.
	BlockRows = blockPacks * field.Lanes
)

// A summand is the random combination of the constraints, gathered by monomial.
// Its whole linear part is one more column.
type summand struct {
	monomials [][]int
	coefs     []field.Ext
	base      [][]field.Elem // the columns, until a variable is fixed
	folded    []field.Vec    // afterwards; the last is the linear part
}

// Prove is the prover's side of Verify. The columns end in zeros up to a multiple
// of BlockRows. It returns the point at which they must be opened.
func (table *Table) Prove(t *transcript.Prover, z []field.Ext, columns [][]field.Elem, linears []Linear[field.Ext]) []field.Ext {
	var memory arena.Arena
	defer memory.Release()

	powers := poly.Powers(t.Challenge(), len(linears)+len(table.constraints))
	coefs := make([]field.Ext, len(table.monomials))
	for j, l := range linears {
		for i, c := range l.Columns {
			coefs[c] = coefs[c].Add(l.Coefs[i].Mul(powers[j]))
		}
	}
	for j, constraint := range table.constraints {
		for i, c := range constraint {
			if c != 0 {
				coefs[i] = coefs[i].Add(powers[len(linears)+j].Scale(c))
			}
		}
	}
	n := table.Columns
	s := &summand{monomials: table.monomials[n:], coefs: coefs[n:], base: columns, folded: make([]field.Vec, n+1)}
	linear := field.Vec(arena.Make[field.Pack](&memory, len(columns[0])/field.Lanes))
	parallel.Ranges(len(linear), 16*blockPacks, func(lo, hi int) {
		clear(linear[lo:hi])
		field.Combine(linear[lo:hi], columns, lo*field.Lanes, coefs[:n])
	})
	s.folded[n] = linear

	// The first round computes h(1) itself, so the claim needn't be known.
	point := sumcheck.ProveWeighted(t, z, field.Ext{}, func(i int, r field.Ext, atOne func(field.Ext) field.Ext) []field.Ext {
		if i > 0 {
			s.fold(&memory, r)
		}
		w := sumcheck.NewWeights(z[i+1:], blockPacks/2)
		at := s.round(w)
		if i == 0 {
			return interpolate(at, at[3])
		}
		return interpolate(at, atOne(at[0]))
	})
	s.fold(&memory, point[len(point)-1])
	for _, column := range s.folded[:n] {
		t.Send(column.At(0))
	}
	return point
}

// interpolate is the cubic with the given values at 0, -1 and 2, and at 1.
func interpolate(at [4]field.Ext, atOne field.Ext) []field.Ext {
	half, sixth := field.New(2).Inv(), field.New(6).Inv()
	c0 := at[0]
	c2 := atOne.Add(at[1]).Scale(half).Sub(c0)
	odd := atOne.Sub(at[1]).Scale(half) // c1 + c3
	c3 := at[2].Sub(c0).Sub(c2.Scale(field.New(4))).Sub(odd.Add(odd)).Scale(sixth)
	return []field.Ext{c0, odd.Sub(c3), c2, c3}
}

// fold fixes the first variable of every column, keeping whole blocks.
func (s *summand) fold(memory *arena.Arena, r field.Ext) {
	half := len(s.folded[len(s.folded)-1]) / 2
	size := (half + blockPacks - 1) / blockPacks * blockPacks
	parallel.Ranges(len(s.folded), max(1, 1024/half), func(lo, hi int) {
		for c := lo; c < hi; c++ {
			if s.folded[c] == nil {
				s.folded[c] = arena.Make[field.Pack](memory, size)
				field.FoldBase(s.folded[c][:half], s.base[c], r)
			} else {
				field.Fold(s.folded[c][:half], s.folded[c], r)
				s.folded[c] = s.folded[c][:size]
			}
			clear(s.folded[c][half:])
		}
	})
	s.base = nil
}

// scratch holds a block of each factor of a monomial, at every point in turn.
type scratch struct {
	ext      [degree + 1][4 * blockPacks / 2]field.Pack
	base     [degree][4 * BlockRows / 2]field.Elem
	products [16][4 * BlockRows / 2]field.Elem
	views    [16][]field.Elem
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// round returns h at 0, -1 and 2, and in the first round at 1 too.
func (s *summand) round(w sumcheck.Weights) (at [4]field.Ext) {
	linear := s.folded[len(s.folded)-1]
	var mu sync.Mutex
	parallel.Ranges(len(linear)/blockPacks, blocksPerTask, func(lo, hi int) {
		buf := scratches.Get().(*scratch)
		defer scratches.Put(buf)
		for b := lo; b < hi; b++ {
			sum := spread(buf.ext[degree][:], linear[b*blockPacks:][:blockPacks])
			if s.base != nil {
				sum = sum[:4*blockPacks/2]
				s.addBase(sum, b, buf)
			} else {
				s.addFolded(sum, b, buf)
			}
			for i := range len(sum) / len(w.Within) {
				part := field.Dot(w.Within, sum[i*len(w.Within):][:len(w.Within)]).Mul(w.Blocks[b])
				mu.Lock()
				at[i] = at[i].Add(part)
				mu.Unlock()
			}
		}
	})
	return at
}

// spread returns a block's values when its first variable is 0, -1 and 2. Those
// at 1 follow them in dst.
func spread(dst, block field.Vec) field.Vec {
	n := len(block) / 2
	zero, minusOne, two, one := dst[:n], dst[n:2*n], dst[2*n:3*n], dst[3*n:4*n]
	field.Split(zero, one, block)
	field.Sub(two, one, zero)
	field.Sub(minusOne, zero, two)
	field.Add(two, two, one)
	return dst[:3*n]
}

// spreadBase is spread in the base field, and returns all four.
func spreadBase(dst, block []field.Elem) []field.Elem {
	n := len(block) / 2
	zero, minusOne, two, one := dst[:n], dst[n:2*n], dst[2*n:3*n], dst[3*n:4*n]
	field.SplitBase(zero, one, block)
	field.SubBase(two, one, zero)
	field.SubBase(minusOne, zero, two)
	field.AddBase(two, two, one)
	return dst
}

// addFolded adds block b of every monomial to sum.
func (s *summand) addFolded(sum field.Vec, b int, buf *scratch) {
	product := field.Vec(buf.ext[0][:len(sum)])
	for i, m := range s.monomials {
		factor := spread(buf.ext[1][:], s.folded[m[0]][b*blockPacks:][:blockPacks])
		left := factor
		for j, c := range m[1:] {
			if c != m[j] {
				factor = spread(buf.ext[2][:], s.folded[c][b*blockPacks:][:blockPacks])
			}
			field.Mul(product, left, factor)
			left = product
		}
		field.AddScaled(sum, sum, product, s.coefs[i])
	}
}

// addBase is addFolded in the first round, whose products are all in the base field.
func (s *summand) addBase(sum field.Vec, b int, buf *scratch) {
	for first := 0; first < len(s.monomials); first += len(buf.products) {
		group := s.monomials[first:min(len(s.monomials), first+len(buf.products))]
		for i, m := range group {
			buf.views[i] = buf.products[i][:]
			factor := spreadBase(buf.base[1][:], s.base[m[0]][b*BlockRows:][:BlockRows])
			left := factor
			for j, c := range m[1:] {
				if c != m[j] {
					factor = spreadBase(buf.base[2][:], s.base[c][b*BlockRows:][:BlockRows])
				}
				field.MulBase(buf.views[i], left, factor)
				left = buf.views[i]
			}
		}
		field.Combine(sum, buf.views[:len(group)], 0, s.coefs[first:first+len(group)])
	}
}
