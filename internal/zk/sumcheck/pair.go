package sumcheck

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A Weight is a linear function of one variable, by its values at 0 and 1.
type Weight [2]field.Ext

// A Factor is a multilinear polynomial. It has a Table of poly.Packs(vars) packs, which is folded in place. Or its values
// are in the base field, and Read writes them from an offset on, with zeros past their end.
type Factor struct {
	Table field.Vec
	Read  func(dst []field.Elem, offset int)
}

// A Pair is the Term Scale · Π_i weights[i](x_i) · a(x) · b(x).
//
// It has no table of the weights (Gruen, ePrint 2024/108). A round's polynomial is its own variable's weight times a
// quadratic q, and one pass over the factors both folds them and finds the next q.
type Pair struct {
	Scale field.Ext

	weights []Weight // of the variables that are left
	factors [2]Factor
	q       [3]field.Ext
	memory  *arena.Arena
	grid    grid        // nil unless the first rounds come from one
	fixed   []field.Ext // the challenges by which the factors in the base field have yet to be folded
	// A table is cut into equal parts, each of which a core folds in place. So only the first packs of each are in use.
	parts, packs int
}

// partPacks is the length of a part at first.
const partPacks = 1 << 10

// NewPair also returns the term's sum over the hypercube, for a Scale of one. No weight may be zero at 1.
func NewPair(memory *arena.Arena, weights []Weight, a, b Factor) (*Pair, field.Ext) {
	p := &Pair{Scale: field.ExtOne, weights: weights, factors: [2]Factor{a, b}, memory: memory}
	if p.cut(); a.Read != nil && b.Read != nil && len(weights) >= poly.Vars(gridBlock) {
		p.grid = newGrid(weights, p.factors)
		p.q = p.grid.quadratic(weights[1:gridRounds])
	} else {
		p.sweep(nil, nil)
	}
	if len(weights) == 0 {
		return p, p.q[0]
	}
	return p, weights[0][0].Mul(p.q[0]).Add(weights[0][1].Mul(poly.Horner(p.q[:], field.ExtOne)))
}

func (p *Pair) cut() {
	all := poly.Packs(len(p.weights))
	p.packs = min(all, partPacks)
	p.parts = all / p.packs
}

// Vars implements Term.
func (p *Pair) Vars() int { return len(p.weights) }

// Round implements Term.
func (p *Pair) Round() Poly {
	first := p.Scale.Mul(p.weights[0][0])
	slope := p.Scale.Mul(p.weights[0][1]).Sub(first)
	return Poly{0: first.Mul(p.q[0]), 2: first.Mul(p.q[2]).Add(slope.Mul(p.q[1])), 3: slope.Mul(p.q[2])}
}

// Fold implements Term.
func (p *Pair) Fold(r field.Ext) {
	if p.grid == nil && p.parts > 1 && p.packs == 2*blockPacks {
		for i, f := range p.factors {
			for part := range p.parts {
				copy(f.Table[part*p.packs:], p.part(f, part)[:p.packs])
			}
			p.factors[i].Table = f.Table[:p.parts*p.packs]
		}
		p.cut()
	}
	p.Scale, p.weights = p.Scale.Mul(poly.Lerp(p.weights[0][0], p.weights[0][1], r)), p.weights[1:]
	isLast := p.packs == 2 // A table keeps two packs, of which the second is then zero.
	if p.packs, p.fixed = max(2, p.packs/2), append(p.fixed, r); p.grid != nil && len(p.fixed) < gridRounds {
		p.grid = p.grid.fold(r)
		p.q = p.grid.quadratic(p.weights[1 : gridRounds-len(p.fixed)])
		return
	}
	eq := poly.Eq(p.fixed)
	for i, f := range p.factors {
		if f.Read != nil {
			p.factors[i].Table = arena.Make[field.Pack](p.memory, p.parts*p.packs)
		}
	}
	claim := poly.Horner(p.q[:], r)
	p.sweep(&claim, func(s *scratch, f Factor, part, at, n int) {
		table := p.part(f, part)
		if isLast {
			n = 1
			defer clear(table[1:2])
		}
		if f.Read == nil {
			field.Warm(table[2*at:][:2*n])
			field.Fold(table[at:][:n], table[2*at:][:2*n], r)
			return
		}
		values := s.read[:len(eq)*n*field.Lanes]
		if f.Read(values, len(eq)*(part*p.packs+at)*field.Lanes); p.grid == nil {
			field.FoldBase(table[at:][:n], values, r)
			return
		}
		var hands [gridHands][]field.Elem
		field.Deal(hands[:], values, s.spare[:len(values)])
		field.Affine(table[at:][:n], field.Ext{}, hands[:], eq)
	})
	p.factors[0].Read, p.factors[1].Read, p.grid, p.fixed = nil, nil, nil, p.fixed[:0]
}

// Values returns the factors, once every variable is fixed.
func (p *Pair) Values() (a, b field.Ext) {
	first := func(f Factor) (v field.Ext) {
		if f.Read == nil {
			return f.Table.At(0)
		}
		f.Read(v[:1], 0)
		return v
	}
	return first(p.factors[0]), first(p.factors[1])
}

// Value implements Term.
func (p *Pair) Value() field.Ext {
	a, b := p.Values()
	return p.Scale.Mul(a).Mul(b)
}

func (p *Pair) part(f Factor, i int) field.Vec { return f.Table[len(f.Table)/p.parts*i:] }

// scratch is a core's memory for one block. The halves are each factor's even and odd entries.
type scratch struct {
	halves      [2][2][blockPacks]field.Pack
	product     [blockPacks]field.Pack
	baseHalves  [2][2][blockPacks * field.Lanes]field.Elem
	read, spare [2 * gridBlock]field.Elem
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// sweep finds q. If there is a fold, it is called to write each block of each table first. If there is a claim, which is
// the weighted sum of q(0) and q(1), it spares a third of the products.
func (p *Pair) sweep(claim *field.Ext, fold func(s *scratch, f Factor, part, at, n int)) {
	n := min(p.packs, 2*blockPacks)
	if p.parts*p.packs == n {
		claim = nil // which would cost an inversion
	}
	within, across := splitWeights(p.weights[min(1, len(p.weights)):], n/2)
	sums := make([]Poly, p.parts)
	parallel.For(p.parts, func(part int) {
		s := scratchPool.Get().(*scratch)
		defer scratchPool.Put(s)
		for at := 0; at < p.packs; at += n {
			for _, f := range p.factors {
				if fold != nil {
					fold(s, f, part, at, n)
				}
			}
			for i, v := range p.block(s, within, part, at, claim == nil) {
				sums[part][i] = sums[part][i].Add(v.Mul(across[(part*p.packs+at)/n]))
			}
		}
	})
	var sum Poly
	for _, part := range sums {
		sum = sum.Plus(part)
	}
	if claim != nil {
		sum[1] = claim.Sub(p.weights[0][0].Mul(sum[0])).Mul(p.weights[0][1].Inv())
	}
	p.q = fromValues(sum[:])
}

// block returns one block's share of q(0), of q(1) if that is wanted, and of q's leading coefficient.
func (p *Pair) block(s *scratch, weights field.Vec, part, at int, atOne bool) [3]field.Ext {
	n := len(weights)
	var halves [2][2]field.Vec
	var base [2][2][]field.Elem
	for i, f := range p.factors {
		for j := range 2 {
			halves[i][j], base[i][j] = s.halves[i][j][:n], s.baseHalves[i][j][:n*field.Lanes]
		}
		if f.Table != nil {
			field.Split(halves[i][0], halves[i][1], p.part(f, part)[at:][:2*n])
			continue
		}
		f.Read(s.read[:2*n*field.Lanes], (part*p.packs+at)*field.Lanes)
		field.SplitBase(base[i][0], base[i][1], s.read[:2*n*field.Lanes])
		for j := 0; j < 2 && p.factors[1-i].Table != nil; j++ {
			field.Affine(halves[i][j], field.Ext{}, [][]field.Elem{base[i][j]}, []field.Ext{field.ExtOne})
		}
	}
	if p.factors[0].Table == nil && p.factors[1].Table == nil {
		return quadratic(weights, base, s.read[:n*field.Lanes], atOne, field.SubBase, field.MulBase, field.DotBase)
	}
	return quadratic(weights, halves, s.product[:n], atOne, field.Sub, field.Mul, field.Dot)
}

// quadratic is block, given the halves and the arithmetic of their field.
func quadratic[V any](weights field.Vec, halves [2][2]V, product V, atOne bool, sub, mul func(dst, a, b V), dot func(field.Vec, V) field.Ext) (q [3]field.Ext) {
	a, b := halves[0], halves[1]
	weighed := func(half int) field.Ext {
		mul(product, a[half], b[half])
		return dot(weights, product)
	}
	if q[0] = weighed(0); atOne {
		q[1] = weighed(1)
	}
	sub(a[1], a[1], a[0])
	sub(b[1], b[1], b[0])
	q[2] = weighed(1)
	return q
}

// splitWeights tabulates the product of some weights, within a block of so many packs and across the blocks.
func splitWeights(weights []Weight, packs int) (within field.Vec, across []field.Ext) {
	inPack := min(len(weights), poly.Vars(field.Lanes))
	within = make(field.Vec, packs)
	for i, v := range tabulate(weights[:inPack]) {
		within.Set(i, v)
	}
	weights = weights[inPack:]
	for n := 1; n < packs; n, weights = 2*n, weights[1:] {
		field.Scale(within[n:2*n], within[:n], weights[0][1])
		field.Scale(within[:n], within[:n], weights[0][0])
	}
	return within, tabulate(weights)
}

func tabulate(weights []Weight) []field.Ext {
	table := append(make([]field.Ext, 0, 1<<len(weights)), field.ExtOne)
	for _, w := range weights {
		for i, v := range table {
			table[i], table = v.Mul(w[0]), append(table, v.Mul(w[1]))
		}
	}
	return table
}
