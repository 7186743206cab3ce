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
	start    *field.Pack // the constant, in every lane
	terms    []int
	maps     []*field.Map // each takes four of the terms. The last repeats one if it must, with coefficient zero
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
	// Each table after the first fold, as a function of its four hands.
	folds  [4]field.Map
	starts [4]field.Pack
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
	for table := range g.tables {
		a := &g.tables[table]
		a.start = field.NewAligned[field.Pack]()
		a.start.Splat(a.constant)
		var coefs []field.Ext
		for n, t := range g.terms {
			if c := inTables(t)[table]; !c.IsZero() {
				a.terms, coefs = append(a.terms, n), append(coefs, c)
			}
		}
		for len(a.terms)%4 != 0 {
			a.terms, coefs = append(a.terms, 0), append(coefs, field.Ext{})
		}
		for four := range slices.Chunk(coefs, 4) {
			a.maps = append(a.maps, field.NewAligned[field.Map]())
			a.maps[len(a.maps)-1].SetColumns((*[4]field.Ext)(four))
		}
	}
	g.floats = newFloatGates(g, ratio)
	return g
}

// deal reads n·ways leaves from offset on, and deals them into so many hands.
func (g *baseGates) deal(offset, n, ways int, s *scratch) [][]field.Elem {
	x, y := s.columns[0][:n*ways], s.columns[1][:n*ways]
	g.column(x, offset)
	field.Deal(s.hands[:ways], x, y)
	return s.hands[:ways]
}

// gateFeatures has the features of some gates' two pairs.
type gateFeatures [2][features][]field.Elem

// set takes the scratch's space for features from an offset on.
func (f *gateFeatures) set(leaves [][]field.Elem, offset int, s *scratch) {
	for side := range f {
		a, b, space := leaves[2*side], leaves[2*side+1], &s.base.features[side]
		f[side][first], f[side][sum], f[side][product] = a, space[sum][offset:][:len(a)], space[product][offset:][:len(a)]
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
func (g *baseGates) add(dst []strip, b int, s *scratch) {
	if g.floats != nil {
		g.addInFloats(dst, b, s)
		return
	}
	const n = blockLeaves / 8
	hands := g.deal(b*blockLeaves, n, 8, s)
	var values [2][maxTerms][]field.Elem
	for odd := range values {
		var f gateFeatures
		f.set(hands[4*odd:], odd*n, s)
		for i := range g.terms {
			values[odd][i] = f.value(s.base.terms[i][odd*n:][:n], &g.terms[i])
		}
	}
	for i := range dst {
		if dstMode > 0 {
			s.ahead.start(&dst[i], dst, 0)
			s.ahead.touch(32)
		}
		for table := range g.tables {
			a, x := &g.tables[table], &values[table%2]
			for half := range 2 {
				at, sum, from := (2*i+half)*field.Lanes, &dst[i][table][half], a.start
				for j, k := range a.maps {
					t := a.terms[4*j:][:4]
					k.AddColumns(sum, from, (*field.Row)(x[t[0]][at:]), (*field.Row)(x[t[1]][at:]), (*field.Row)(x[t[2]][at:]), (*field.Row)(x[t[3]][at:]))
					from = sum
				}
			}
		}
	}
}

// twoRounds adds a group's share of the first two rounds to a grid, less the constant of p + λ·q. Each four
// gates lie in a plane, and count with their entry of eq, times the group's weight.
func (g *baseGates) twoRounds(sums *grid, group int, eq field.Vec, weight, lambda field.Ext, s *scratch) {
	// Hand 8y + 4x + i has leaf i of the gates whose first two variables are x and y.
	hands := g.deal(group*groupLeaves, handLen, 16, s)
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
			f.set(leaves[:], 0, s)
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

// prepareFold readies the scratch for folds by a point of two coordinates, given its eq. They add shift to the tables.
func (g *baseGates) prepareFold(eq []field.Ext, shift field.Ext, s *scratch) {
	for t, scale := range g.scales {
		var coefs [4]field.Ext
		for j := range coefs {
			coefs[j] = scale.Neg().Mul(eq[j])
		}
		s.base.folds[t].SetColumns(&coefs)
		s.base.starts[t].Splat(scale.Mul(g.alpha).Add(shift))
	}
}

// fold fixes the first two variables of a group's tables. It gives each strip to made.
func (g *baseGates) fold(dst []strip, group int, s *scratch, made func(g *strip, i int, s *scratch)) {
	const n = 2 * field.Lanes
	for i := range dst {
		if dstMode > 0 {
			s.ahead.start(&dst[i], dst, 0)
			s.ahead.touch(32)
		}
		hands := g.deal(group*groupLeaves+16*n*i, n, 16, s)
		for t := range dst[i] {
			for half := range 2 {
				row := func(j int) *field.Row { return (*field.Row)(hands[4*j+t][half*field.Lanes:]) }
				s.base.folds[t].AddColumns(&dst[i][t][half], &s.base.starts[t], row(0), row(1), row(2), row(3))
			}
		}
		made(&dst[i], i, s)
	}
}
