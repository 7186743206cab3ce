package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

// A roundPoly is the coefficients of some gates' share of a round's polynomial. Each pair of gates
// lies on a line, and counts with its entry of eq. The coefficient of X is left zero, since the claim
// gives it, and the constant one is right only if atZero.
type roundPoly [5]field.Ext

func (h *roundPoly) add(other roundPoly) {
	for d, c := range other {
		h[d] = h[d].Add(c)
	}
}

// line splits a table by its first variable, and returns its slopes, its values at 0
// and those at 1. They are side by side, so that one kernel call serves all.
func line(table, buf field.Vec) field.Vec {
	n := len(table) / 2
	field.Split(buf[n:2*n], buf[2*n:3*n], table)
	field.Sub(buf[:n], buf[2*n:3*n], buf[n:2*n])
	return buf[:3*n]
}

// twoSums is for gates that add two fractions: p + λ·q = p0·q1 + (p1 + λ·q1)·q0.
type twoSums struct {
	eq     field.Vec
	atZero bool
	lambda field.Ext
}

func (k twoSums) of(g gates, s *scratch) (h roundPoly) {
	n, used := len(k.eq), len(k.eq)
	if k.atZero {
		used += n
	}
	for i := range g {
		g[i] = line(g[i], s.work[i][:])[:used]
s.ahead.advance()
	}
	field.AddScaled(g[p1], g[p1], g[q1], k.lambda)
s.ahead.advance()
	field.MulSum(g[p0], g[p0], g[q1], g[p1], g[q0])
s.ahead.advance()
	h[2] = field.Dot(k.eq, g[p0][:n])
s.ahead.advance()
	if k.atZero {
		h[0] = field.Dot(k.eq, g[p0][n:])
s.ahead.advance()
	}
	return h
}

// fourSums is for gates that add 1/a + 1/b + 1/c + 1/d. With t = 1/λ,
//
//	p + λ·q = λ·U·V - t·(a + b)·(c + d),   U = (a + t)·(b + t) - t²,   V = (c + t)·(d + t) - t².
//
// The tables hold a + t and so on. On a line U and V are quadratics, and Karatsuba's
// trick takes their product from five inner products.
type fourSums struct {
	eq, eqT2       field.Vec // eq·t²
	atZero         bool
	lambda, t      field.Ext
	less2T, lessT2 field.Ext // -2t and -t²
}

func newFourSums(eq field.Vec, atZero bool, lambda, t field.Ext) *fourSums {
	k := &fourSums{eq, make(field.Vec, len(eq)), atZero, lambda, t, t.Add(t).Neg(), t.Square().Neg()}
	field.Scale(k.eqT2, eq, t.Square())
	return k
}

func (k *fourSums) of(g gates, s *scratch) roundPoly {
	var out [7]field.Ext
	n, used := len(k.eq), len(k.eq)
	if k.atZero {
		used += n
	}
	for i := range g {
		g[i] = line(g[i], s.work[i][:])
s.ahead.advance()
	}

	left, right := field.Vec(s.work[4][:used]), field.Vec(s.work[5][:used])
	field.Add(left, g[0][:used], g[1][:used])
	field.Add(right, g[2][:used], g[3][:used])
	field.AddScalar(left[n:], left[n:], k.less2T)
	field.AddScalar(right[n:], right[n:], k.less2T)
	field.Mul(left, left, right)
s.ahead.advance()
	for j := range used / n {
		out[5+j] = field.Dot(k.eq, left[j*n:][:n])
	}

	// eq goes into U's first factor, where it costs two products and not three.
	u, v := g[0], g[2]
	u2, u0, u1, v2, v0, v1 := u[:n], u[n:2*n], u[2*n:], v[:n], v[n:2*n], v[2*n:]
	field.Mul(u2, u2, k.eq)
s.ahead.advance()
	field.Mul(u0, u0, k.eq)
s.ahead.advance()
	field.Add(u1, u0, u2)
	field.Mul(u, u, g[1])
s.ahead.advance()
	field.Mul(v, v, g[3])
s.ahead.advance()

	// From values to the coefficients of 1, X and X², by way of u1 + u2.
	field.Sub(u1, u1, u0)
	field.Sub(v1, v1, v0)
	out[3] = field.Dot(u1, v1)
s.ahead.advance()
	field.Sub(u1, u1, u2)
	field.Sub(v1, v1, v2)
	field.Sub(u0, u0, k.eqT2)
	field.AddScalar(v0, v0, k.lessT2)
	out[0], out[1], out[2] = field.Dot(u0, v0), field.Dot(u1, v1), field.Dot(u2, v2)
	field.Add(u0, u0, u2)
	field.Add(v0, v0, v2)
	out[4] = field.Dot(u0, v0)
s.ahead.advance()
	return roundPoly{
		0: out[0].Mul(k.lambda).Sub(out[6].Mul(k.t)),
		2: out[4].Sub(out[0]).Sub(out[2]).Add(out[1]).Mul(k.lambda).Sub(out[5].Mul(k.t)),
		3: out[3].Sub(out[1]).Sub(out[2]).Mul(k.lambda),
		4: out[2].Mul(k.lambda),
	}
}
