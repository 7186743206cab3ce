package logup

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// baseGates is a faster way to work on the gates that add four leaves, for a list whose fingerprints
// are in the base field. It does the three passes that come before their tables are folded: adding
// them up, the first round, and the first fold. The proof is the same as without it.
//
// Two leaves with the fingerprints a and b add up to a fraction whose numerator and denominator are
// linear in the features 1, a, a + b and a·b. So those of a gate are linear in the products of a
// feature of its first pair and one of its second. The products are in the base field, where they
// are far cheaper, and only their constant coefficients are not.
type baseGates struct {
	column Column
	alpha  field.Ext
	scales gate
	terms  []term
	// tables has the terms' coefficients in each table of the layer above.
	tables [4]affine
}

// The features of a pair of leaves.
const (
	unit = iota
	first
	sum
	product
	features
)

// A term is the sum of some products of features, which have the same coefficients in a gate's p and q.
// Without weights there are four, the elementary symmetric functions of the leaves. With them there are 14.
type term struct {
	products [][2]int
	p, q     field.Ext
}

// An affine is a constant plus a combination of some terms.
type affine struct {
	constant field.Ext
	terms    []int
	coefs    []field.Ext
}

const (
	blockPairs = blockLeaves / 8 // of gates
	maxTerms   = features*features - 2
)

type baseScratch struct {
	// The features of a gate's two pairs of leaves, as polynomials in the first round's variable.
	features [2][features][3][blockPairs]field.Elem
	terms    [maxTerms][blockPairs]field.Elem
}

var ones = slices.Repeat([]field.Elem{field.One}, blockPairs)

// pairFraction gives the coefficients of the features in 1/(s·(α - a)) + 1/(t·(α - b)).
func pairFraction(alpha, s, t field.Ext) (p, q [features]field.Ext) {
	st := s.Mul(t)
	p[unit], p[first], p[sum] = alpha.Mul(s.Add(t)), t.Sub(s), t.Neg()
	q[unit], q[sum], q[product] = st.Mul(alpha.Square()), st.Mul(alpha).Neg(), st
	return p, q
}

// newBaseGates takes the scales of a gate's denominators, and the ratio of the layer above.
func newBaseGates(column Column, alpha field.Ext, scales gate, ratio field.Ext) *baseGates {
	g := &baseGates{column: column, alpha: alpha, scales: scales}
	leftP, leftQ := pairFraction(alpha, scales[0], scales[1])
	rightP, rightQ := pairFraction(alpha, scales[2], scales[3])
	inTables := func(t term) gate { return gate{t.p, t.p.Mul(ratio), t.q, t.q} }
	for i := range features {
		for j := range features {
			t := term{[][2]int{{i, j}}, leftP[i].Mul(rightQ[j]).Add(rightP[j].Mul(leftQ[i])), leftQ[i].Mul(rightQ[j])}
			same := slices.IndexFunc(g.terms, func(u term) bool { return u.p == t.p && u.q == t.q })
			switch {
			case i == unit && j == unit:
				for table, c := range inTables(t) {
					g.tables[table].constant = c
				}
			case same >= 0:
				g.terms[same].products = append(g.terms[same].products, t.products...)
			case !t.p.IsZero() || !t.q.IsZero():
				g.terms = append(g.terms, t)
			}
		}
	}
	for n, t := range g.terms {
		for table, c := range inTables(t) {
			if a := &g.tables[table]; !c.IsZero() {
				a.terms, a.coefs = append(a.terms, n), append(a.coefs, c)
			}
		}
	}
	return g
}

// read returns the four fingerprints of block b's even gates, and then those of its odd ones.
func (g *baseGates) read(b int, s *scratch) [8][]field.Elem {
	return deal(g.column, b*blockLeaves, blockLeaves, blockPairs, 8, s)
}

// gateFeatures has the coefficients of each feature of a gate's two pairs. Those that are zero are nil.
type gateFeatures [2][features][3][]field.Elem

// coefficient returns that of X^d in a term, or nil if it is zero. It may use dst.
func (f *gateFeatures) coefficient(dst []field.Elem, t term, d int) []field.Elem {
	var space [2][8][]field.Elem
	left, right := space[0][:0], space[1][:0]
	for _, p := range t.products {
		for i := max(0, d-2); i <= min(d, 2); i++ {
			if x, y := f[0][p[0]][i], f[1][p[1]][d-i]; x != nil && y != nil {
				left, right = append(left, x), append(right, y)
			}
		}
	}
	switch {
	case len(left) == 0:
		return nil
	case len(t.products) == 1 && t.products[0][0] == unit:
		return right[0]
	case len(t.products) == 1 && t.products[0][1] == unit:
		return left[0]
	}
	field.SumProducts(dst, left, right)
	return dst
}

// add writes the sums of block b's gates into half a block of the layer above.
func (g *baseGates) add(dst gates, b int, s *scratch) {
	hands := g.read(b, s)
	for odd := range 2 {
		var f gateFeatures
		for side := range f {
			a, b, space := hands[4*odd+2*side], hands[4*odd+2*side+1], &s.base.features[side]
			f[side] = [features][3][]field.Elem{{ones}, {a}, {space[sum][0][:]}, {space[product][0][:]}}
			field.AddBase(f[side][sum][0], a, b)
			field.MulBase(f[side][product][0], a, b)
		}
		var values, columns [maxTerms][]field.Elem
		for n, t := range g.terms {
			values[n] = f.coefficient(s.base.terms[n][:], t, 0)
		}
		for _, table := range [...]int{p0 + odd, q0 + odd} {
			a := &g.tables[table]
			for i, n := range a.terms {
				columns[i] = values[n]
			}
			field.Affine(dst[table], a.constant, columns[:len(a.terms)], a.coefs)
		}
	}
}

// firstRound is block b's share of the first round of its layer, in which the coefficients
// of 1 and X are known.
func (g *baseGates) firstRound(b int, eq field.Vec, lambda field.Ext, s *scratch) roundPoly {
	hands := g.read(b, s)
	var f gateFeatures
	for side := range f {
		// The fingerprints are a + da·X and b + db·X.
		a, b, da, db := hands[2*side], hands[2*side+1], hands[4+2*side], hands[5+2*side]
		field.SubBase(da, da, a)
		field.SubBase(db, db, b)
		space := &s.base.features[side]
		add := [3][]field.Elem{space[sum][0][:], space[sum][1][:]}
		mul := [3][]field.Elem{space[product][0][:], space[product][1][:], space[product][2][:]}
		field.AddBase(add[0], a, b)
		field.AddBase(add[1], da, db)
		field.MulBase(mul[0], a, b)
		field.SumProducts(mul[1], [][]field.Elem{a, da}, [][]field.Elem{db, b})
		field.MulBase(mul[2], da, db)
		f[side] = [features][3][]field.Elem{{ones}, {a, da}, add, mul}
	}
	var h roundPoly
	for _, t := range g.terms {
		c := t.p.Add(t.q.Mul(lambda))
		for d := 2; d < len(h); d++ {
			if x := f.coefficient(s.base.terms[0][:], t, d); x != nil {
				h[d] = h[d].Add(c.Mul(field.DotBase(eq, x)))
			}
		}
	}
	return h
}

// fold fixes the first variable of block b's tables to r, and adds shift to them.
func (g *baseGates) fold(dst gates, b int, r, shift field.Ext, s *scratch) {
	hands := g.read(b, s)
	for i, scale := range g.scales {
		odd := scale.Mul(r).Neg()
		coefs := []field.Ext{scale.Add(odd).Neg(), odd}
		field.Affine(dst[i], scale.Mul(g.alpha).Add(shift), [][]field.Elem{hands[i], hands[4+i]}, coefs)
	}
}
