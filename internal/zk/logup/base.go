package logup

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// baseGates is a faster way to work on the gates that add four leaves, for a list whose fingerprints
// are in the base field. It does the three passes that come before their tables are stored: adding
// them up, the first two rounds, and the fold after those. The proof is the same as without it.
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
	floats *floatGates // if those are faster
}

// The features of a pair of leaves.
const (
	unit = iota
	first
	sum
	product
	features
)

// degrees has each feature's degree in the leaves.
var degrees = [features]int{0, 1, 1, 2}

// A term is the sum of some products of features, which have the same coefficients in a gate's p and q.
// Without weights there are four, the elementary symmetric functions of the leaves. With them there are 14.
type term struct {
	products [][2]int
	degree   int
	p, q     field.Ext
}

// An affine is a constant plus a combination of some terms.
type affine struct {
	constant field.Ext
	terms    []int
	coefs    []field.Ext
}

const (
	// A hand is the leaves that have one place in their gate, and whose gates have one place among their neighbours.
	handLen = blockLeaves / 4
	// Two rounds turn a group of four blocks into one. Only whole groups are worked on in the base field.
	groupBlocks = 4
	groupLeaves = groupBlocks * blockLeaves
	maxTerms    = features*features - 2
)

type baseScratch struct {
	leaves, slopes [4][handLen]field.Elem
	features       [2][features][handLen]field.Elem
	terms          [maxTerms][handLen]field.Elem
	planes         [maxTerms]plane
}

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
			t := term{[][2]int{{i, j}}, degrees[i] + degrees[j], leftP[i].Mul(rightQ[j]).Add(rightP[j].Mul(leftQ[i])), leftQ[i].Mul(rightQ[j])}
			same := slices.IndexFunc(g.terms, func(u term) bool { return u.degree == t.degree && u.p == t.p && u.q == t.q })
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
	g.floats = newFloatGates(g, ratio)
	return g
}

// gateFeatures has the features of some gates' two pairs.
type gateFeatures [2][features][]field.Elem

func (f *gateFeatures) set(leaves [][]field.Elem, s *scratch) {
	for side := range f {
		a, b, space := leaves[2*side], leaves[2*side+1], &s.base.features[side]
		f[side][first], f[side][sum], f[side][product] = a, space[sum][:len(a)], space[product][:len(a)]
		field.AddBase(f[side][sum], a, b)
		field.MulBase(f[side][product], a, b)
	}
}

// value returns a term's value in each gate. It may use dst.
func (f *gateFeatures) value(dst []field.Elem, t *term) (value []field.Elem) {
	var left, right [2][]field.Elem
	n := 0
	for _, p := range t.products {
		if p[0] != unit && p[1] != unit {
			left[n], right[n] = f[0][p[0]], f[1][p[1]]
			n++
		}
	}
	if n > 0 {
		field.SumProducts(dst, left[:n], right[:n])
		value = dst
	}
	for _, p := range t.products {
		for side, feature := range p {
			switch {
			case p[1-side] != unit:
			case value == nil:
				value = f[side][feature]
			default:
				field.AddBase(dst, value, f[side][feature])
				value = dst
			}
		}
	}
	return value
}

// add writes the sums of block b's gates into half a block of the layer above.
func (g *baseGates) add(dst gates, b int, s *scratch) {
	if g.floats != nil {
		g.addInFloats(&dst, b, s)
		return
	}
	const n = blockLeaves / 8
	hands := deal(g.column, b*blockLeaves, blockLeaves, n, 8, s)
	for odd := range 2 {
		var f gateFeatures
		f.set(hands[4*odd:], s)
		var values, columns [maxTerms][]field.Elem
		for i := range g.terms {
			values[i] = f.value(s.base.terms[i][:n], &g.terms[i])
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

// read deals a group's leaves. Hand 8y + 4x + i has leaf i of the gates whose first two variables are x and y.
func (g *baseGates) read(group int, s *scratch) [][]field.Elem {
	return deal(g.column, group*groupLeaves, groupLeaves, handLen, 16, s)
}

// twoRounds adds a group's share of the first two rounds to a grid, less the constant of p + λ·q. Each four
// gates lie in a plane, and count with their entry of eq, times the group's weight.
func (g *baseGates) twoRounds(sums *grid, group int, eq field.Vec, weight, lambda field.Ext, s *scratch) {
	hands := g.read(group, s)
	for i, slope := range hands[8:] {
		field.SubBase(slope, slope, hands[i])
	}
	for y := range gridSide {
		for i := 0; i < 8 && y > 0; i++ {
			field.AddBase(hands[i], hands[i], hands[8+i])
		}
		leaves := [4][]field.Elem(hands)
		for i := range leaves {
			field.SubBase(s.base.slopes[i][:], hands[4+i], hands[i])
		}
		for x := range gridSide {
			for i := 0; i < len(leaves) && x > 0; i++ {
				field.AddBase(s.base.leaves[i][:], leaves[i], s.base.slopes[i][:])
				leaves[i] = s.base.leaves[i][:]
			}
			var f gateFeatures
			f.set(leaves[:], s)
			for i := range g.terms {
				if t := &g.terms[i]; t.degree >= max(x, y) {
					field.Vec(s.base.planes[i][:]).Set(gridSide*y+x, field.DotBase(eq, f.value(s.base.terms[0][:], t)))
				}
			}
		}
	}
	for i, t := range g.terms {
		field.AddScaled(sums.planes[t.degree][:], sums.planes[t.degree][:], s.base.planes[i][:], t.p.Add(t.q.Mul(lambda)).Mul(weight))
	}
}

// constant is the part of p + λ·q that does not depend on the leaves.
func (g *baseGates) constant(lambda field.Ext) field.Ext {
	return g.tables[p0].constant.Add(g.tables[q0].constant.Mul(lambda))
}

// fold fixes the first two variables of a group's tables, given eq of that point, and adds shift to them.
func (g *baseGates) fold(dst gates, group int, eq []field.Ext, shift field.Ext, s *scratch) {
	hands := g.read(group, s)
	for i := range g.scales {
		start, coefs := g.foldOf(i, eq, shift)
		field.Affine(dst[i], start, [][]field.Elem{hands[i], hands[4+i], hands[8+i], hands[12+i]}, coefs[:])
	}
}

// foldOf is table i after that fold, as a function of its four hands.
func (g *baseGates) foldOf(i int, eq []field.Ext, shift field.Ext) (start field.Ext, coefs [4]field.Ext) {
	for j := range coefs {
		coefs[j] = g.scales[i].Neg().Mul(eq[j])
	}
	return g.scales[i].Mul(g.alpha).Add(shift), coefs
}
