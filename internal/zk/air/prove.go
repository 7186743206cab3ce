package air

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// Prove is the prover's side of Verify. The columns, defined ones included, end in
// zeros up to a multiple of BlockRows. It returns the point at which the committed
// ones must be opened.
func (table *Table) Prove(t *transcript.Prover, z []field.Ext, columns [][]field.Elem, linears []Linear[field.Ext]) []field.Ext {
	s := table.newSummand(columns, linears, t.Challenge())
	defer s.release()

	// The summand keeps its own values, so it has no use for the claim.
	point := sumcheck.ProveWeighted(t, z, field.Ext{}, func(i int, r field.Ext, _ func(field.Ext) field.Ext) []field.Ext {
		if i > 0 {
			s.point = append(s.point, r)
		}
		return s.round(sumcheck.NewWeights(z[i+1:], pairPacks))
	})

	var memory arena.Arena
	defer memory.Release()
	eq := field.Vec(arena.Make[field.Pack](&memory, max(blockPacks, poly.Packs(len(point)))))
	poly.EqInto(eq, point, field.ExtOne)
	committed := table.Committed(0, table.Columns)
	values := make([]field.Ext, len(committed))
	parallel.For(len(committed), func(i int) {
		column := columns[committed[i]]
		if j := slices.Index(s.cubed, committed[i]); j >= 0 && s.stored != nil {
			values[i] = poly.Lerp(s.stored[j].At(0), s.stored[j].At(1), point[len(point)-1])
		} else {
			values[i] = field.DotBase(eq[:len(column)/field.Lanes], column)
		}
	})
	t.Send(values...)
	return point
}

// newSummand combines the linears and the constraints with the powers of lambda.
func (table *Table) newSummand(columns [][]field.Elem, linears []Linear[field.Ext], lambda field.Ext) *summand {
	powers := poly.Powers(lambda, len(linears)+len(table.constraints))
	coefs := make([]field.Ext, len(table.monomials))
	add := func(k field.Ext, p Poly) {
		for i, c := range p {
			if c != 0 {
				coefs[i] = coefs[i].Add(k.Scale(c))
			}
		}
	}
	var claims form
	for j, l := range linears {
		for i, c := range l.Columns {
			k := l.Coefs[i].Mul(powers[j])
			claims.add(columns[c], k)
			add(k, table.definitions[c])
		}
	}
	for j, constraint := range table.constraints {
		add(powers[len(linears)+j], constraint)
	}

	// Monomials that differ only in their last column make one product.
	s := &summand{}
	var prefixes [][]int
	for i := table.Columns; i < len(coefs); i++ {
		m := table.monomials[i]
		prefix, last := m[:len(m)-1], m[len(m)-1]
		if slices.Equal(prefix, []int{last, last}) {
			s.cubed = append(s.cubed, last)
			s.cubes.add(columns[last], coefs[i])
			continue
		}
		j := slices.IndexFunc(prefixes, func(p []int) bool { return slices.Equal(p, prefix) })
		if j < 0 {
			j, prefixes, s.products = len(prefixes), append(prefixes, prefix), append(s.products, make([]form, len(m)))
			for f, c := range prefix {
				s.products[j][f].add(columns[c], field.ExtOne)
			}
		}
		s.products[j][len(prefix)].add(columns[last], coefs[i])
	}

	// On the rows themselves the constraints vanish, unless the proof is to fail anyway.
	s.values = arena.Make[field.Pack](&s.memory[0], len(columns[0])/field.Lanes)
	parallel.Ranges(len(s.values), blocksPerTask*blockPacks, func(lo, hi int) { claims.at(s.values[lo:hi], lo) })
	return s
}
