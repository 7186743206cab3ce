//go:build goexperiment.simd && amd64

package logup

// This file is baseGates in floats. A gate's p and q are linear in the products of its leaves, of which there are 15. If the
// leaves have equal weights, then those of each degree have one coefficient, and only their four sums are needed.

import (
	"math/bits"
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

const (
	tileLeaves = 16 * field.Lanes
	maxValues  = 160 // of all terms at all their points
)

// Each of these has a bit for each leaf in a product. The kernels make their terms in this order.
var (
	symmetricTerms = []uint8{0b1111, 0b0111, 0b0011, 0b0001}
	weightedTerms  = []uint8{0b1111, 0b0111, 0b1011, 0b1101, 0b1110, 0b0011, 0b1100, 0b0101, 0b1001, 0b0110, 0b1010, 1, 2, 4, 8}
)

// floatGates is what a tree needs for them.
type floatGates struct {
	// p and q are the maps from four terms at a time, for the even gates and for the odd.
	p          [2][4]field.Map
	q          field.Map
	startP     [2]field.Pack
	startQ     field.Pack
	ofP, ofQ   [15]field.Ext // each term's coefficients
	isWeighted bool
}

type baseFloats struct {
	quarters [16]u32x16
	hands    [2][16]u32x16
	leaves   [4][4][4]wide // of 32 planes, at y and x from -1 to 2
	pairs    [2][5][5]wide // a·b and c·d, at y and x from -2 to 2
	totals   [maxValues]cut
	terms    [5][4][field.Lanes]float64
	words    [maxValues]field.Ext
	packed   [maxValues / field.Lanes]field.Pack
}

func (g *floatGates) terms() []uint8 {
	if g.isWeighted {
		return weightedTerms
	}
	return symmetricTerms
}

// newFloatGates returns nil unless floats are faster.
func newFloatGates(b *baseGates, ratio field.Ext) *floatGates {
	if !inFloats() {
		return nil
	}
	g, all := newAligned[floatGates](), field.ExtOne
	var others gate // the product of the other three scales
	for j, scale := range b.scales {
		all, g.isWeighted = all.Mul(scale), g.isWeighted || scale != field.ExtOne
		others[j] = b.scales[(j+1)%4].Mul(b.scales[(j+2)%4]).Mul(b.scales[(j+3)%4])
	}
	var ofP [2][16]field.Ext
	var ofQ [4]field.Ext
	for i, term := range g.terms() {
		degree := bits.OnesCount8(term)
		sign := perWord.Neg().Exp(uint64(degree)) // which also takes off the words' factors
		for j := range others {
			if term>>j&1 == 0 {
				g.ofP[i] = g.ofP[i].Add(others[j].Mul(b.alpha.Exp(uint64(3 - degree))).Scale(sign))
			}
		}
		g.ofQ[i] = all.Mul(b.alpha.Exp(uint64(4 - degree))).Scale(sign)
		word := field.New(uint32(field.One))
		ofP[0][i], ofP[1][i], ofQ[4-degree] = g.ofP[i].Scale(word), g.ofP[i].Mul(ratio).Scale(word), g.ofQ[i].Scale(word)
	}
	for odd := range g.p {
		for i := range g.p[odd] {
			g.p[odd][i].SetColumns((*[4]field.Ext)(ofP[odd][4*i:]))
		}
		field.Vec(g.startP[odd : odd+1]).Fill(b.tables[p0+odd].constant)
	}
	g.q.SetColumns(&ofQ)
	field.Vec(at[[1]field.Pack](&g.startQ)[:]).Fill(b.tables[q0].constant)
	return g
}

// dealFour deals four vectors into four hands, which are four vectors apart.
func dealFour(dst *[13]u32x16, src *[4]u32x16) {
	s := splitter{kf.evens, kf.odds}
	a, b := s.split(src[0], src[1])
	c, d := s.split(src[2], src[3])
	dst[0], dst[8] = s.split(a, c)
	dst[4], dst[12] = s.split(b, d)
}

// quarter deals a tile, so that quarters[4i+m] has leaf i of the m-th sixteen gates.
func (f *baseFloats) quarter(tile *[tileLeaves]field.Elem) {
	for m := range 4 {
		dealFour(at[[13]u32x16](&f.quarters[m]), &at[[4][4]u32x16](tile)[m])
	}
}

// deal goes on, to the hands of baseGates.read.
func (f *baseFloats) deal(hands *[16]u32x16, tile *[tileLeaves]field.Elem) {
	f.quarter(tile)
	for i := range 4 {
		dealFour(at[[13]u32x16](&hands[i]), at[[4]u32x16](&f.quarters[4*i]))
	}
}

// tile reads the i-th tile from an offset on. It is so small that the processor fetches the next one meanwhile.
func (g *baseGates) tile(offset, i int, s *scratch) *[tileLeaves]field.Elem {
	archsimd.ClearAVXUpperBits()
	g.column(s.columns[0][:tileLeaves], offset+i*tileLeaves)
	return (*[tileLeaves]field.Elem)(s.columns[0][:])
}

// addInFloats is add.
func (g *baseGates) addInFloats(dst *gates, b int, s *scratch) {
	f, k := &s.floats, g.floats
	for i := range blockLeaves / tileLeaves {
		f.quarter(g.tile(b*blockLeaves, i, s))
		for n := range 2 {
			sp, h, x := splitter{kf.evens, kf.odds}, &f.hands[0], at[[14]u32x16](&f.quarters[2*n])
			h[0], h[4] = sp.split(x[0], x[1])
			h[1], h[5] = sp.split(x[4], x[5])
			h[2], h[6] = sp.split(x[8], x[9])
			h[3], h[7] = sp.split(x[12], x[13])
			for odd := range 2 {
				p, q, leaves := &dst[p0+odd][2*i+n], &dst[q0+odd][2*i+n], at[pack16](&f.hands[0][4*odd])
				if !k.isWeighted {
					f.symmetric(leaves)
					k.p[odd][0].AddFloats(p, &k.startP[odd], &f.terms[4])
				} else {
					f.products(leaves)
					k.p[odd][0].AddFloats(p, &k.startP[odd], &f.terms[0])
					k.p[odd][1].AddFloats(p, p, &f.terms[1])
					k.p[odd][2].AddFloats(p, p, &f.terms[2])
					k.p[odd][3].AddFloats(p, p, &f.terms[3])
				}
				k.q.AddFloats(q, &k.startQ, &f.terms[4])
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

// symmetric sets terms[4] to the symmetric terms of sixteen gates, each within 2·P of zero.
func (f *baseFloats) symmetric(leaves *pack16) {
	m := newModulus()
	for j := range 2 {
		x, t := half(halfOf(leaves, j)), at[[7]f64x8](&f.terms[4][0][8*j])
		s1, s2, ab, cd := x.a.Add(x.b), x.c.Add(x.d), m.mul(x.a, x.b), m.mul(x.c, x.d)
		t[6], t[4] = s1.Add(s2).Sub(kf.twoP), m.mul(s1, s2).Add(ab.Add(cd))
		t[2], t[0] = m.mul(s2, ab).Add(m.mul(s1, cd)), m.mul(ab, cd)
	}
}

// products sets the first four of terms to the weighted ones, and the last as symmetric does.
func (f *baseFloats) products(leaves *pack16) {
	m := newModulus()
	for j := range 2 {
		x, t := half(halfOf(leaves, j)), at[[39]f64x8](&f.terms[0][0][8*j])
		t[22], t[24], t[26], t[28], t[38] = x.a, x.b, x.c, x.d, x.a.Add(x.b).Add(x.c.Add(x.d)).Sub(kf.twoP)
		ab, cd := m.mul(x.a, x.b), m.mul(x.c, x.d)
		t[10], t[12] = ab, cd
		ac, ad := m.mul(x.a, x.c), m.mul(x.a, x.d)
		t[14], t[16], ac = ac, ad, ac.Add(ad)
		bc, bd := m.mul(x.b, x.c), m.mul(x.b, x.d)
		t[18], t[20], t[36] = bc, bd, kf.small(bc.Add(bd).Add(ac).Add(ab.Add(cd)))
		abc, abd := m.mul(x.c, ab), m.mul(x.d, ab)
		t[2], t[4], abc = abc, abd, abc.Add(abd)
		acd, bcd := m.mul(x.a, cd), m.mul(x.b, cd)
		t[6], t[8], t[34], t[32] = acd, bcd, kf.small(acd.Add(bcd).Add(abc)), m.mul(ab, cd)
	}
}

// foldInFloats is fold, given a map and a constant for each table.
func (g *baseGates) foldInFloats(dst *gates, group int, k *leafFold, s *scratch) {
	f := &s.floats
	for i := range groupLeaves / tileLeaves {
		rows := at[[16]field.Row](&f.hands[0])
		f.deal(&f.hands[0], g.tile(group*groupLeaves, i, s))
		for t := range dst {
			k.maps[t].AddWords(&dst[t][i], &k.starts[t], &rows[t], &rows[4+t], &rows[8+t], &rows[12+t])
		}
	}
	archsimd.ClearAVXUpperBits()
}

type leafFold struct {
	maps   [4]field.Map
	starts [4]field.Pack
}

func (g *baseGates) newLeafFold(eq []field.Ext, shift field.Ext) *leafFold {
	k := newAligned[leafFold]()
	for i := range g.scales {
		start, coefs := g.foldOf(i, eq, shift)
		k.maps[i].SetColumns(&coefs)
		field.Vec(k.starts[i : i+1]).Fill(start)
	}
	return k
}

// eqCuts is the entries of eq within a group.
type eqCuts [handLen / 8]cut

func newEqCuts(eq field.Vec) *eqCuts {
	cuts := newAligned[eqCuts]()
	setCuts(cuts[:], eq)
	return cuts
}

// twoRoundsInFloats is twoRounds, but leaves each term's sums as they are, for settle. It takes 32 planes at a time.
func (g *baseGates) twoRoundsInFloats(sums *grid, group int, eq *eqCuts, weight field.Ext, s *scratch) {
	f, n := &s.floats.baseFloats, 0
	for i := range groupLeaves / tileLeaves / 2 {
		f.deal(&f.hands[0], g.tile(group*groupLeaves, 2*i, s))
		f.deal(&f.hands[1], g.tile(group*groupLeaves, 2*i+1, s))
		f.planes()
		if eq := at[[4]cut](&eq[4*i]); g.floats.isWeighted {
			n = f.weighProducts(eq)
		} else {
			n = f.weighSymmetric(eq)
		}
	}
	for v := range n {
		f.totals[v].take(&f.words[v])
	}
	archsimd.ClearAVXUpperBits()
	packs := field.Packs(n)
	field.Repack(f.packed[:packs], f.words[:packs*field.Lanes])
	field.AddScaled(sums.terms[:packs], sums.terms[:packs], f.packed[:packs], weight)
}

// corner converts one of the hands of both tiles.
func corner(x *[34]archsimd.Int32x8) four {
	return four{x[0].ConvertToFloat64(), x[1].ConvertToFloat64(), x[32].ConvertToFloat64(), x[33].ConvertToFloat64()}
}

// planes makes leaves and pairs.
func (f *baseFloats) planes() {
	for i := range f.leaves {
		h, v := &f.hands[0], &f.leaves[i]
		for y := range 2 {
			x0, x1 := corner(at[[34]archsimd.Int32x8](&h[8*y+i])), corner(at[[34]archsimd.Int32x8](&h[8*y+4+i]))
			step, row := x1.sub(x0), &v[y+1]
			x0.sub(step).store(&row[0])
			x0.store(&row[1])
			x1.store(&row[2])
			x1.add(step).store(&row[3])
		}
		for x := range 4 {
			column := at[[13]wide](&v[0][x])
			y0, y1 := load(&column[4]), load(&column[8])
			step := y1.sub(y0)
			y0.sub(step).store(&column[0])
			y1.add(step).store(&column[12])
		}
	}
	for side := range f.pairs {
		p := &f.pairs[side]
		for y := range 3 {
			a, b, row := &f.leaves[2*side][y], &f.leaves[2*side+1][y], &p[y+1]
			for x := range 3 {
				m, a, b, w := newModulus(), &a[x], &b[x], &row[x+1]
				w[0], w[1], w[2], w[3] = m.mul(a[0], b[0]), m.mul(a[1], b[1]), m.mul(a[2], b[2]), m.mul(a[3], b[3])
			}
			u, v, w := load(&row[1]), load(&row[2]), load(&row[3])
			u.sub(v).onto(kf.three, w).store(&row[0])
			w.sub(v).onto(kf.three, u).store(&row[4])
		}
		for x := range 5 {
			column := at[[21]wide](&p[0][x])
			u, v, w := load(&column[5]), load(&column[10]), load(&column[15])
			u.sub(v).onto(kf.three, w).store(&column[0])
			w.sub(v).onto(kf.three, u).store(&column[20])
		}
	}
}

// weighBase adds 32 integers, each times its entry of eq. They are within 2·P of zero, so the sums take 16 such steps.
//
//go:noinline
func (sums *cut) weighBase(x0, x1, x2, x3 f64x8, eq *[4]cut) {
	h, l := sums.high.plus(&eq[0].high, x0), sums.low.plus(&eq[0].low, x0)
	h, l = h.plus0(&eq[1].high, x1), l.plus0(&eq[1].low, x1)
	h, l = h.plus0(&eq[2].high, x2), l.plus0(&eq[2].low, x2)
	h.plus0(&eq[3].high, x3).store(&sums.high)
	l.plus0(&eq[3].low, x3).store(&sums.low)
}

// weighProduct is weighBase for a·b.
//
//go:noinline
func (sums *cut) weighProduct(a, b *wide, eq *[4]cut) {
	m := newModulus()
	x0, x1, x2, x3 := m.mul(a[0], b[0]), m.mul(a[1], b[1]), m.mul(a[2], b[2]), m.mul(a[3], b[3])
	h, l := sums.high.plus(&eq[0].high, x0), sums.low.plus(&eq[0].low, x0)
	h, l = h.plus0(&eq[1].high, x1), l.plus0(&eq[1].low, x1)
	h, l = h.plus0(&eq[2].high, x2), l.plus0(&eq[2].low, x2)
	h.plus0(&eq[3].high, x3).store(&sums.high)
	l.plus0(&eq[3].low, x3).store(&sums.low)
}

// The totals are in order of degree, from the highest. Within a degree they are by y, by x, and then by term.

func (f *baseFloats) weighQuartics(eq *[4]cut) {
	ab, cd := at[[25]wide](&f.pairs[0]), at[[25]wide](&f.pairs[1])
	for i := range ab {
		f.totals[i].weighProduct(&ab[i], &cd[i], eq)
	}
}

// point returns the leaves, which are 16 apart, and the pairs, which are 25 apart. y and x count from -1.
func (f *baseFloats) point(y, x int) (*[49]wide, *[26]wide) {
	return at[[49]wide](&f.leaves[0][y][x]), at[[26]wide](&f.pairs[0][y+1][x+1])
}

func (f *baseFloats) weighSymmetric(eq *[4]cut) (totals int) {
	f.weighQuartics(eq)
	for y := range 4 {
		for x := range 4 {
			l, p := f.point(y, x)
			m := newModulus()
			cubic := func(i int) f64x8 {
				return m.mul(l[32][i].Add(l[48][i]), p[0][i]).Add(m.mul(l[0][i].Add(l[16][i]), p[25][i]))
			}
			f.totals[25+4*y+x].weighBase(cubic(0), cubic(1), cubic(2), cubic(3), eq)
			if x < 3 && y < 3 {
				m := newModulus()
				quadratic := func(i int) f64x8 {
					return m.mul(l[0][i].Add(l[16][i]), l[32][i].Add(l[48][i])).Add(p[0][i].Add(p[25][i]))
				}
				f.totals[41+3*y+x].weighBase(quadratic(0), quadratic(1), quadratic(2), quadratic(3), eq)
				if x > 0 && y > 0 {
					s := load(&l[0]).add(load(&l[16])).add(load(&l[32])).add(load(&l[48])).sub(all(kf.twoP))
					f.totals[47+2*y+x].weighBase(s.a, s.b, s.c, s.d, eq)
				}
			}
		}
	}
	return 54
}

func (f *baseFloats) weighProducts(eq *[4]cut) (totals int) {
	f.weighQuartics(eq)
	for y := range 4 {
		for x := range 4 {
			l, p := f.point(y, x)
			a, b, c, d, ab, cd := &l[0], &l[16], &l[32], &l[48], &p[0], &p[25]
			t := at[[6]cut](&f.totals[25+4*(4*y+x)])
			t[0].weighProduct(ab, c, eq)
			t[1].weighProduct(ab, d, eq)
			t[2].weighProduct(cd, a, eq)
			t[3].weighProduct(cd, b, eq)
			if x == 3 || y == 3 {
				continue
			}
			t = at[[6]cut](&f.totals[89+6*(3*y+x)])
			t[0].weighBase(ab[0], ab[1], ab[2], ab[3], eq)
			t[1].weighBase(cd[0], cd[1], cd[2], cd[3], eq)
			t[2].weighProduct(a, c, eq)
			t[3].weighProduct(a, d, eq)
			t[4].weighProduct(b, c, eq)
			t[5].weighProduct(b, d, eq)
			for i := 0; i < 4 && x > 0 && y > 0; i++ {
				v := &l[16*i]
				f.totals[143+4*(2*y+x-3)+i].weighBase(v[0], v[1], v[2], v[3], eq)
			}
		}
	}
	return 159
}

// settle turns the terms' sums into the grid's parts of each degree.
func (g *floatGates) settle(sums *grid, lambda field.Ext) {
	terms, values := g.terms(), field.Vec(sums.terms[:])
	for first, v := 0, 0; first < len(terms); {
		d, end := bits.OnesCount8(terms[first]), first
		var coefs []field.Ext
		for ; end < len(terms) && bits.OnesCount8(terms[end]) == d; end++ {
			coefs = append(coefs, g.ofP[end].Add(g.ofQ[end].Mul(lambda)))
		}
		var plane [gridSide][gridSide]field.Ext // from -d/2 on
		for y := range d + 1 {
			for x := range d + 1 {
				for _, coef := range coefs {
					plane[y][x], v = plane[y][x].Add(coef.Mul(values.At(v))), v+1
				}
			}
			plane[y] = moved(d, plane[y])
		}
		for x := range d + 1 {
			for y, value := range moved(d, [gridSide]field.Ext{plane[0][x], plane[1][x], plane[2][x], plane[3][x], plane[4][x]}) {
				field.Vec(sums.planes[d][:]).Set(gridSide*y+x, value)
			}
		}
		first = end
	}
}

// moved turns a polynomial's values from -d/2 on into those from 0 on, by its differences.
func moved(d int, values [gridSide]field.Ext) [gridSide]field.Ext {
	for range d / 2 {
		differences, following := values, values[d]
		for order := d; order > 0; order-- {
			for i := range order {
				differences[i] = differences[i+1].Sub(differences[i])
			}
			following = following.Add(differences[order-1])
		}
		copy(values[:d], values[1:])
		values[d] = following
	}
	return values
}
