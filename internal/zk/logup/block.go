package logup

import "github.com/sliceproof/sliceproof/internal/zk/field"

type (
	// A roundPoly is the coefficients of some gates' share of a round's polynomial. That
	// of X is left zero, since the claim gives it.
	roundPoly [5]field.Ext
	// sums are inner products, of which a roundPoly is a linear function.
	sums [7]field.Ext
)

// blockSums is the arithmetic of one round, for one kind of gate. Each pair of gates lies on a
// line, and counts with its entry of eq. The constant coefficient is right only if atZero.
type blockSums interface {
	of(g gates, s *scratch) sums
	coefficients(sums) roundPoly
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

func (k twoSums) of(g gates, s *scratch) (out sums) {
	n, used := len(k.eq), len(k.eq)
	if k.atZero {
		used += n
	}
	for i := range g {
		g[i] = line(g[i], s.work[i][:])[:used]
	}
	field.AddScaled(g[p1], g[p1], g[q1], k.lambda)
	field.MulSum(g[p0], g[p0], g[q1], g[p1], g[q0])
	for j := range used / n {
		out[j] = field.Dot(k.eq, g[p0][j*n:][:n])
	}
	return out
}

func (twoSums) coefficients(s sums) roundPoly { return roundPoly{0: s[1], 2: s[0]} }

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

func (k *fourSums) of(g gates, s *scratch) (out sums) {
	n, used := len(k.eq), len(k.eq)
	if k.atZero {
		used += n
	}
	for i := range g {
		g[i] = line(g[i], s.work[i][:])
	}

	left, right := field.Vec(s.work[4][:used]), field.Vec(s.work[5][:used])
	field.Add(left, g[0][:used], g[1][:used])
	field.Add(right, g[2][:used], g[3][:used])
	field.AddScalar(left[n:], left[n:], k.less2T)
	field.AddScalar(right[n:], right[n:], k.less2T)
	field.Mul(left, left, right)
	for j := range used / n {
		out[5+j] = field.Dot(k.eq, left[j*n:][:n])
	}

	// eq goes into U's first factor, where it costs two products and not three.
	u, v := g[0], g[2]
	u2, u0, u1, v2, v0, v1 := u[:n], u[n:2*n], u[2*n:], v[:n], v[n:2*n], v[2*n:]
	field.Mul(u2, u2, k.eq)
	field.Mul(u0, u0, k.eq)
	field.Add(u1, u0, u2)
	field.Mul(u, u, g[1])
	field.Mul(v, v, g[3])

	// From values to the coefficients of 1, X and X², by way of u1 + u2.
	field.Sub(u1, u1, u0)
	field.Sub(v1, v1, v0)
	out[3] = field.Dot(u1, v1)
	field.Sub(u1, u1, u2)
	field.Sub(v1, v1, v2)
	field.Sub(u0, u0, k.eqT2)
	field.AddScalar(v0, v0, k.lessT2)
	out[0], out[1], out[2] = field.Dot(u0, v0), field.Dot(u1, v1), field.Dot(u2, v2)
	field.Add(u0, u0, u2)
	field.Add(v0, v0, v2)
	out[4] = field.Dot(u0, v0)
	return out
}

func (k *fourSums) coefficients(s sums) roundPoly {
	return roundPoly{
		0: s[0].Mul(k.lambda).Sub(s[6].Mul(k.t)),
		2: s[4].Sub(s[0]).Sub(s[2]).Add(s[1]).Mul(k.lambda).Sub(s[5].Mul(k.t)),
		3: s[3].Sub(s[1]).Sub(s[2]).Mul(k.lambda),
		4: s[2].Mul(k.lambda),
	}
}
