package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

// A roundPoly is the coefficients of some gates' share of a round's polynomial. Each two gates
// lie on a line, and count with their entry of eq. The coefficient of X is left zero, since the claim
// gives it, and the constant one is right only if atZero.
type roundPoly [5]field.Ext

func (h *roundPoly) add(other roundPoly) {
	for d, c := range other {
		h[d] = h[d].Add(c)
	}
}

// A roundSum makes a block's share of a round, a strip at a time. Its sums grow in the scratch.
type roundSum struct {
	timesLambda, fold field.Map
	less2T, lessT2    field.Pack // -2t and -t²
	eq, eqT2          [maxBlock / 2]field.Pack
	lambda, t         field.Ext
	atZero            bool
}

// newRoundSum takes the entries of eq within a block, and the challenge of the round before.
func newRoundSum(l *layerSum, eq field.Vec, round int, previous field.Ext) *roundSum {
	r := field.NewAligned[roundSum]()
	r.lambda, r.t, r.atZero = l.lambda, l.t, round > 0
	r.timesLambda.SetProduct(l.lambda)
	r.fold.SetProduct(previous)
	if copy(r.eq[:], eq); l.fours {
		r.less2T.Splat(l.t.Add(l.t).Neg())
		r.lessT2.Splat(l.t.Square().Neg())
		field.Scale(r.eqT2[:len(eq)], eq, l.t.Square())
	}
	return r
}

// lines are a strip's tables, split by their first variable.
type lines struct{ slopes, zeros, ones [4]field.Pack }

func (l *lines) set(g *strip, s *scratch) {
	for t := range g {
		field.Line(&l.slopes[t], &l.zeros[t], &l.ones[t], &g[t])
		s.ahead.touch(s.ahead.n)
	}
}

// addTwos is for gates that add two fractions: p + λ·q = p0·q1 + (p1 + λ·q1)·q0. It takes the block's i-th strip.
func (r *roundSum) addTwos(g *strip, i int, s *scratch) {
	l := &s.lines
	l.set(g, s)
	a, b := &l.slopes, &l.zeros
	r.timesLambda.Add(&a[p1], &a[p1], &a[q1])
	s.ahead.touch(s.ahead.n)
	if r.atZero {
		r.timesLambda.Add(&b[p1], &b[p1], &b[q1])
		s.ahead.touch(s.ahead.n)
		b[p0].MulSum(&b[p0], &b[q1], &b[p1], &b[q0])
		s.ahead.touch(s.ahead.n)
	}
	a[p0].MulSum(&a[p0], &a[q1], &a[p1], &a[q0])
	s.ahead.touch(s.ahead.n)
	if r.atZero {
		s.sums[0].Add(&r.eq[i], &b[p0])
		s.ahead.touch(s.ahead.n)
	}
	s.sums[2].Add(&r.eq[i], &a[p0])
	s.ahead.touch(s.ahead.n)
	s.ahead.touch(s.ahead.n)
	s.ahead.n = 0
	s.ahead.touch(s.ahead.n)
}

func (r *roundSum) takeTwos(s *scratch) roundPoly {
	return roundPoly{0: s.sums[0].Take(), 2: s.sums[2].Take()}
}

// addFours is for gates that add 1/a + 1/b + 1/c + 1/d. With t = 1/λ,
//
//	p + λ·q = λ·U·V - t·(a + b)·(c + d),   U = (a + t)·(b + t) - t²,   V = (c + t)·(d + t) - t².
//
// The tables hold a + t and so on. On a line U and V are quadratics, and Karatsuba's
// trick takes their product from five inner products.
func (r *roundSum) addFours(g *strip, i int, s *scratch) {
	l, eq, sums := &s.lines, &r.eq[i], &s.sums
	l.set(g, s)
	left, right := &s.spare[0], &s.spare[1]
	left.Add(&l.slopes[0], &l.slopes[1])
	right.Add(&l.slopes[2], &l.slopes[3])
	left.Mul(left, right)
	if r.atZero {
		left, right := &s.spare[2], &s.spare[3]
		left.Add(&l.zeros[0], &l.zeros[1])
		right.Add(&l.zeros[2], &l.zeros[3])
		left.Add(left, &r.less2T)
		right.Add(right, &r.less2T)
		left.Mul(left, right)
	}

	// eq goes into U's first factor, where it costs two products and not three.
	u2, u0, u1, v2, v0, v1 := &l.slopes[0], &l.zeros[0], &l.ones[0], &l.slopes[2], &l.zeros[2], &l.ones[2]
	u2.Mul(u2, eq)
	s.ahead.touch(s.ahead.n)
	u0.Mul(u0, eq)
	s.ahead.touch(s.ahead.n)
	v2.Mul(v2, &l.slopes[3])
	u1.Add(u0, u2)
	v0.Mul(v0, &l.zeros[3])
	v1.Mul(v1, &l.ones[3])
	u0.Mul(u0, &l.zeros[1])
	s.ahead.touch(s.ahead.n)
	u1.Mul(u1, &l.ones[1])
	u2.Mul(u2, &l.slopes[1])
	s.ahead.touch(s.ahead.n)
	sums[5].Add(eq, left)
	s.ahead.touch(s.ahead.n)
	if r.atZero {
		sums[6].Add(eq, &s.spare[2])
		s.ahead.touch(s.ahead.n)
	}

	// From values to the coefficients of 1, X and X², by way of u1 + u2.
	u1.Sub(u1, u0)
	v1.Sub(v1, v0)
	sums[3].Add(u1, v1)
	s.ahead.touch(s.ahead.n)
	u1.Sub(u1, u2)
	v1.Sub(v1, v2)
	u0.Sub(u0, &r.eqT2[i])
	v0.Add(v0, &r.lessT2)
	left.Add(u0, u2)
	right.Add(v0, v2)
	sums[2].Add(u2, v2)
	s.ahead.touch(s.ahead.n)
	sums[1].Add(u1, v1)
	s.ahead.touch(s.ahead.n)
	sums[0].Add(u0, v0)
	s.ahead.touch(s.ahead.n)
	sums[4].Add(left, right)
	s.ahead.n = 0
	s.ahead.touch(s.ahead.n)
}

func (r *roundSum) takeFours(s *scratch) roundPoly {
	var out [len(s.sums)]field.Ext
	for i := range out {
		out[i] = s.sums[i].Take()
	}
	return roundPoly{
		0: out[0].Mul(r.lambda).Sub(out[6].Mul(r.t)),
		2: out[4].Sub(out[0]).Sub(out[2]).Add(out[1]).Mul(r.lambda).Sub(out[5].Mul(r.t)),
		3: out[3].Sub(out[1]).Sub(out[2]).Mul(r.lambda),
		4: out[2].Mul(r.lambda),
	}
}

// A stripSum is a roundSum, or its stand-in in floats.
type stripSum interface {
	addTwos(g *strip, i int, s *scratch)
	addFours(g *strip, i int, s *scratch)
	takeTwos(s *scratch) roundPoly
	takeFours(s *scratch) roundPoly
}

// addGates sets one half of dst to the sums of the gates of src, without the layer's ratio.
func addGates(dst *strip, half int, src *strip, s *scratch) {
	p, q := (*[2]field.Pack)(s.spare[:]), (*[2]field.Pack)(s.spare[2:])
	for i := range p {
		p[i].MulSum(&src[p0][i], &src[q1][i], &src[p1][i], &src[q0][i])
		q[i].Mul(&src[q0][i], &src[q1][i])
	}
	field.SplitPacks(&dst[p0][half], &dst[p1][half], p)
	field.SplitPacks(&dst[q0][half], &dst[q1][half], q)
}

// addPairs turns gates that add four leaves into gates that add two fractions.
func addPairs(dst, src *strip) {
	field.Add(dst[p0][:], src[0][:], src[1][:])
	field.Add(dst[p1][:], src[2][:], src[3][:])
	field.Mul(dst[q0][:], src[0][:], src[1][:])
	field.Mul(dst[q1][:], src[2][:], src[3][:])
}
