package air

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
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
	var memory arena.Arena
	defer memory.Release()
	p := prover{table, columns, make([]field.Ext, len(table.monomials)), arena.Make[field.Pack](&memory, len(columns[0])/field.Lanes)}
	powers := poly.Powers(t.Challenge(), len(linears)+len(table.constraints))
	var claims form
	for j, l := range linears {
		for i, c := range l.Columns {
			p.claim(&claims, c, l.Coefs[i].Mul(powers[j]))
		}
	}
	for j, constraint := range table.constraints {
		p.add(powers[len(linears)+j], constraint)
	}
	// On the rows themselves the constraints vanish, unless the proof is to fail anyway.
	parallel.Ranges(len(p.values), blocksPerTask*blockPacks, func(lo, hi int) { claims.at(p.values[lo:hi], lo) })

	for level := len(table.byLevel()) - 1; level > 0; level-- {
		s, cubed := p.summand(level), table.cubed(level)
		z = p.sumcheck(t, s, z, cubed)
		claims = form{}
		for j, power := range poly.Powers(t.Challenge(), 1+len(cubed))[1:] {
			p.claim(&claims, cubed[j], power)
		}
		p.trade(s.cubes, claims)
	}
	return p.sumcheck(t, p.summand(0), z, table.Committed(0, table.Columns))
}

// A prover has the polynomial of the verifier's claim, and its values.
type prover struct {
	table   *Table
	columns [][]field.Elem
	coefs   []field.Ext // by monomial
	values  field.Vec   // by row
}

func (p prover) add(k field.Ext, q Poly) {
	for i, c := range q {
		if c != 0 {
			p.coefs[i] = p.coefs[i].Add(k.Scale(c))
		}
	}
}

// claim adds k times a column to the polynomial, and to the form that the caller must add to the values.
func (p prover) claim(claims *form, column int, k field.Ext) {
	claims.add(p.columns[column], k)
	p.add(k, p.table.column(column))
}

// trade takes some cubes off the values, and adds the claims.
func (p prover) trade(cubes, claims form) {
	minus := make([]field.Ext, len(cubes.coefs))
	for i, k := range cubes.coefs {
		minus[i] = k.Neg()
	}
	eachBlock(len(p.values)/blockPacks, func(b int, buf *scratch) {
		values := p.values[b*blockPacks:][:blockPacks]
		var cubed [len(buf.cubes)][]field.Elem
		for first := 0; first < len(minus); first += len(cubed) {
			n := min(len(cubed), len(minus)-first)
			for i, column := range cubes.columns[first:][:n] {
				column, cubed[i] = column[b*BlockRows:][:BlockRows], buf.cubes[i][:]
				field.MulBase(cubed[i], column, column)
				field.MulBase(cubed[i], cubed[i], column)
			}
			field.Combine(values, cubed[:n], 0, minus[first:][:n])
		}
		field.Combine(values, claims.columns, b*BlockRows, claims.coefs)
	})
}

// sumcheck moves the claim from z to a new point, and sends some columns' values there.
func (p prover) sumcheck(t *transcript.Prover, s *summand, z []field.Ext, sent []int) []field.Ext {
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
	values, unfolded := make([]field.Ext, len(sent)), []int{}
	for i, c := range sent {
		if j := slices.Index(s.cubed, c); j >= 0 && s.stored != nil {
			values[i] = poly.Lerp(s.stored[j].At(0), s.stored[j].At(1), point[len(point)-1])
		} else {
			unfolded = append(unfolded, i)
		}
	}
	if len(unfolded) > 0 {
		eq := field.Vec(arena.Make[field.Pack](&memory, max(blockPacks, poly.Packs(len(point)))))
		poly.EqInto(eq, point, field.ExtOne)
		parallel.For(len(unfolded), func(j int) {
			values[unfolded[j]] = field.DotBase(eq[:len(p.values)], p.columns[sent[unfolded[j]]])
		})
	}
	t.Send(values...)
	return point
}

// summand has the terms of one level that are not linear. All others count as one column, which the values hold.
func (p prover) summand(level int) *summand {
	s := &summand{state: state{values: p.values}}
	// Monomials that differ only in their last column make one product.
	var prefixes [][]int
	for _, i := range p.table.byLevel()[level] {
		m := p.table.monomials[i]
		prefix, last := m[:len(m)-1], m[len(m)-1]
		if isCube(m) {
			s.cubed = append(s.cubed, last)
			s.cubes.add(p.columns[last], p.coefs[i])
		} else if len(prefix) > 0 {
			j := slices.IndexFunc(prefixes, func(other []int) bool { return slices.Equal(other, prefix) })
			if j < 0 {
				j, prefixes, s.products = len(prefixes), append(prefixes, prefix), append(s.products, make([]form, len(m)))
				for f, c := range prefix {
					s.products[j][f].add(p.columns[c], field.ExtOne)
				}
			}
			s.products[j][len(prefix)].add(p.columns[last], p.coefs[i])
		}
	}
	return s
}
