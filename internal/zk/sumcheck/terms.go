package sumcheck

import (
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// The general form proves a sum of terms that have different numbers of variables. A term is
// multiplied by 1 - x for each variable that it lacks, so it counts once, and costs only its own size.

// A Poly is a round's polynomial, by its coefficients. That of X may be wrong: the claim gives it.
type Poly [4]field.Ext

// Plus adds two polynomials.
func (p Poly) Plus(q Poly) Poly {
	for i := range p {
		p[i] = p[i].Add(q[i])
	}
	return p
}

// A Term is the prover's side of one summand.
type Term interface {
	Vars() int
	// Round is the term's sum over all but its first variable, which Fold then fixes.
	Round() Poly
	Fold(r field.Ext)
	// Value is the term once every variable is fixed.
	Value() field.Ext
}

// Prove runs the protocol on terms of at most the given degree, and returns its challenges.
func Prove(t *transcript.Prover, terms []Term, rounds, degree int) []field.Ext {
	point, parts := make([]field.Ext, rounds), make([]Poly, len(terms))
	vars := make([]int, len(terms))
	for j, term := range terms {
		vars[j] = term.Vars()
	}
	// each runs body on the terms that have variable i, on one core if they are all small.
	each := func(i int, body func(j int)) {
		var active []int
		size := 0
		for j := range terms {
			if vars[j] > i {
				active, size = append(active, j), size+1<<(vars[j]-i)
			}
		}
		parallel.Ranges(len(active), max(1, len(active)*256/max(1, size)), func(lo, hi int) {
			for _, j := range active[lo:hi] {
				body(j)
			}
		})
	}
	var spent field.Ext // the terms that have no variables left
	for i := range point {
		for j, term := range terms {
			if parts[j] = (Poly{}); vars[j] == i {
				spent = spent.Add(term.Value())
			}
		}
		each(i, func(j int) { parts[j] = terms[j].Round() })
		h := Poly{spent}
		for _, part := range parts {
			h = h.Plus(part)
		}
		t.Send(h[0])
		t.Send(h[2 : degree+1]...)
		point[i] = t.Challenge()
		spent = spent.Sub(spent.Mul(point[i]))
		each(i, func(j int) { terms[j].Fold(point[i]) })
	}
	return point
}

// Verify reduces a claim about the sum to one about the summand at the returned point
// (protocol.md, section 8.2).
func Verify(t *transcript.Verifier, claim machine.Wire, rounds, degree int) ([]machine.Wire, machine.Wire) {
	point := make([]machine.Wire, rounds)
	for i := range point {
		c := t.Read(degree)
		// claim = h(0) + h(1) = 2·c0 + c1 + c2 + …
		c1 := t.ScaleAdd(field.FromInt(-2), c[0], t.Sub(claim, t.Horner(c[1:], machine.One)))
		point[i] = t.Challenge()
		claim = t.Horner(append([]machine.Wire{c[0], c1}, c[1:]...), point[i])
	}
	return point, claim
}

// Factors is the Term that is a product of two or three multilinear polynomials. It folds them in place.
type Factors struct {
	Tables []field.Vec
	vars   int
}

// NewFactors takes tables of poly.Packs(vars) packs.
func NewFactors(vars int, tables ...field.Vec) *Factors { return &Factors{tables, vars} }

// Vars implements Term.
func (f *Factors) Vars() int { return f.vars }

// Value implements Term.
func (f *Factors) Value() field.Ext {
	product := field.ExtOne
	for _, table := range f.Tables {
		product = product.Mul(table.At(0))
	}
	return product
}

// Fold implements Term.
func (f *Factors) Fold(r field.Ext) {
	f.vars--
	parallel.Ranges(len(f.Tables), max(1, packsPerTask/len(f.Tables[0])), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			f.Tables[i] = poly.Fold(f.Tables[i], r)
		}
	})
}

// overParts adds up what body makes of each part of the tables.
func (f *Factors) overParts(body func(tables []field.Vec) Poly) (sum Poly) {
	parts := make([]Poly, (len(f.Tables[0])+packsPerTask-1)/packsPerTask)
	parallel.Ranges(len(f.Tables[0]), packsPerTask, func(lo, hi int) {
		tables := make([]field.Vec, len(f.Tables))
		for i, table := range f.Tables {
			tables[i] = table[lo:hi]
		}
		parts[lo/packsPerTask] = body(tables)
	})
	for _, part := range parts {
		sum = sum.Plus(part)
	}
	return sum
}

// Round implements Term.
func (f *Factors) Round() Poly {
	return f.overParts(func(tables []field.Vec) (h Poly) {
		if len(tables) == 2 {
			h[0], h[2] = Product{tables[0], tables[1]}.round()
			return h
		}
		return cubic(tables)
	})
}

const blockPacks = 16

// cubic is a round of three factors. The first two make a quadratic q, by Karatsuba's trick.
func cubic(tables []field.Vec) (h Poly) {
	var buffers [6][blockPacks]field.Pack
	for at := 0; at < len(tables[0]); at += 2 * blockPacks {
		n := min(blockPacks, (len(tables[0])-at)/2)
		a0, a1, b0, b1, q0, q1 := buffers[0][:n], buffers[1][:n], buffers[2][:n], buffers[3][:n], buffers[4][:n], buffers[5][:n]
		field.Split(a0, a1, tables[0][at:at+2*n])
		field.Split(b0, b1, tables[1][at:at+2*n])
		field.Mul(q0, a0, b0)
		field.Mul(q1, a1, b1)
		field.Sub(a1, a1, a0)
		field.Sub(b1, b1, b0)
		q2 := a1
		field.Mul(q2, a1, b1)
		field.Sub(q1, q1, q0)
		field.Sub(q1, q1, q2)

		c0, slope := b0, b1
		field.Split(c0, slope, tables[2][at:at+2*n])
		field.Sub(slope, slope, c0)
		h = h.Plus(Poly{0: field.Dot(q0, c0), 2: field.Dot(q2, c0).Add(field.Dot(q1, slope)), 3: field.Dot(q2, slope)})
	}
	return h
}
