package air

import (
	"slices"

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
	pages := (len(columns[0]) + pageRows - 1) / pageRows
	p := &prover{table, columns, make([]bool, pages), make([]field.Ext, len(table.monomials)), arena.Make[field.Pack](&memory, pages*pagePacks)}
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
	each(pages, len(claims.columns)*pageRows/4, func(page int, buf *scratch) {
		if p.live[page] = !p.isZero(page, buf); p.live[page] {
			clear(p.values[page*pagePacks:][:pagePacks])
			p.trade(page, form{}, claims, buf)
		}
	})

	for level := len(table.byLevel()) - 1; level > 0; level-- {
		s, cubed := p.summand(level), table.cubed(level)
		z = p.sumcheck(t, s, z, cubed)
		claims = form{}
		for j, power := range poly.Powers(t.Challenge(), 1+len(cubed))[1:] {
			p.claim(&claims, cubed[j], power)
		}
		each(pages, len(cubed)*pageRows/2, func(page int, buf *scratch) {
			if p.live[page] {
				p.trade(page, s.cubes, claims, buf)
			}
		})
	}
	return p.sumcheck(t, p.summand(0), z, table.Committed(0, table.Columns))
}

// A prover has the polynomial of the verifier's claim, and its values.
type prover struct {
	table   *Table
	columns [][]field.Elem
	// live says of each page whether it holds anything but zeros. A stack has padding at the end of every member.
	live   []bool
	coefs  []field.Ext // by monomial
	values field.Vec   // by row, in the live pages
}

var zeros page

// isZero says whether a page of every column is zero. A table's last columns are the likeliest not to be.
func (p *prover) isZero(number int, buf *scratch) bool {
	for _, column := range slices.Backward(p.columns) {
		if *(*page)(rows(column, number, &buf.base)) != zeros {
			return false
		}
	}
	return true
}

func (p *prover) add(k field.Ext, q Poly) {
	for i, c := range q {
		if c != 0 {
			p.coefs[i] = p.coefs[i].Add(k.Scale(c))
		}
	}
}

// claim adds k times a column to the polynomial, and to the form that the caller must add to the values.
func (p *prover) claim(claims *form, column int, k field.Ext) {
	claims.add(column, k)
	p.add(k, p.table.column(column))
}

// trade takes some cubes off a page's values, and adds the claims.
func (p *prover) trade(page int, cubes, claims form, buf *scratch) {
	first := page * pageRows
	n := min(pageRows, len(p.columns[0])-first)
	values := p.values[page*pagePacks:][:n/field.Lanes]
	var columns [4][]field.Elem
	for i := 0; i < max(len(cubes.columns), len(claims.columns)); i += len(columns) {
		// The cubed columns are those of the claims, so they are read once.
		if some := claims.columns[min(i, len(claims.columns)):min(i+len(columns), len(claims.columns))]; len(some) > 0 {
			for j, c := range some {
				columns[j] = p.columns[c][first:][:n]
				field.Warm(columns[j])
			}
			field.Combine(values, columns[:len(some)], 0, claims.coefs[i:][:len(some)])
		}
		if some := cubes.columns[min(i, len(cubes.columns)):min(i+len(columns), len(cubes.columns))]; len(some) > 0 {
			var minus [len(columns)]field.Ext
			for j, c := range some {
				column := p.columns[c][first:][:n]
				columns[j], minus[j] = buf.base.pending[j/2][j%2][:n], cubes.coefs[i+j].Neg()
				field.MulBase(columns[j], column, column)
				field.MulBase(columns[j], columns[j], column)
			}
			field.Combine(values, columns[:len(some)], 0, minus[:len(some)])
		}
	}
}

// sumcheck moves the claim from z to a new point, and sends some columns' values there.
func (p *prover) sumcheck(t *transcript.Prover, s *summand, z []field.Ext, sent []int) []field.Ext {
	var memory arena.Arena
	defer memory.Release()
	s.start(&memory)
	// The summand keeps its own values, so it has no use for the claim.
	point := sumcheck.ProveWeighted(t, z, field.Ext{}, func(i int, r field.Ext, _ func(field.Ext) field.Ext) []field.Ext {
		if i > 0 {
			s.point = append(s.point, r)
		}
		return s.round(z[i+1:])
	})

	values := make([]field.Ext, len(sent))
	var unfolded []int // places in sent
	for i, c := range sent {
		if j := slices.Index(s.cubes.columns, c); j < 0 || len(point) <= baseRounds {
			unfolded = append(unfolded, i)
		} else if last := &s.blocks[0]; last.live {
			values[i] = poly.Lerp(last.factor(j).At(0), last.factor(j).At(1), point[len(point)-1])
		}
	}
	if len(unfolded) > 0 {
		eq := sumcheck.NewWeights(point, pagePacks)
		each(len(unfolded), len(p.columns[0])/4, func(j int, buf *scratch) {
			var value field.Ext
			for page, live := range p.live {
				if live {
					value = value.Add(field.DotBase(eq.Within, rows(p.columns[sent[unfolded[j]]], page, &buf.base)).Mul(eq.Blocks[page]))
				}
			}
			values[unfolded[j]] = value
		})
	}
	t.Send(values...)
	return point
}

// summand has the terms of one level that are not linear. All others count as one column, which the values hold.
func (p *prover) summand(level int) *summand {
	s := &summand{prover: p}
	// Monomials that differ only in their last column make one product.
	for _, i := range p.table.byLevel()[level] {
		m := p.table.monomials[i]
		prefix, last := m[:len(m)-1], m[len(m)-1]
		if isCube(m) {
			s.cubes.add(last, p.coefs[i])
		} else if len(prefix) > 0 {
			j := slices.IndexFunc(s.products, func(other product) bool { return slices.Equal(other.prefix, prefix) })
			if j < 0 {
				j, s.products = len(s.products), append(s.products, product{prefix: prefix})
			}
			s.products[j].last.add(last, p.coefs[i])
		}
	}
	return s
}
