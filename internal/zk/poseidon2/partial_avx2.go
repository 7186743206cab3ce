//go:build goexperiment.simd && amd64

package poseidon2

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The partial rounds on words. A pair is kept as its mean, u/2, so that every term of the
// state's sum S obeys t' = f·t + S, for its factor f: d for a single and d² for a pair.
// P leaves one spare bit in a word, and the terms use it as follows. All arithmetic is
// modulo 2^32, which is exact when the result is known to fit.
//
//   - f = ±1/2^k. If t = 2^k·high + low, then t/2^k is high - low·c, where c = (P-1)/2^k, and
//     that is high·P - t·c. For k ≥ 7, high is within 2^24 and low·c below P - P/2^k. So any signed t gives
//     a signed t', with S in [0, P) for the positive factor, and in [-P, 0) for the negative.
//   - f = 1/2^k for k < 7. S - low·c is reduced before high is added, so t stays in [0, 4P/3).
//     For -1/16 it is S + low·c, and t stays signed, in (-P/15, P + P/240).
//   - f is an integer, at most 127². Floats give the quotients of f·t and of S by P, each to
//     within 0.502, so t' is signed and at most 1.002·P in size.
//
// The terms are added twice: modulo 2^32, and without their low six bits. The second sum
// fits, and gives the quotient with which to reduce the first.
type partialConstants struct {
	six, rounderP    u32x8 // see rounder
	rounder          f32x8
	overP, roughOver f32x8 // 1/P, and 64/P
	one, half        u32x8
	copies           u32x8 // how often each of sums is in the state's sum

	pairTerms   [pairCount]term
	singleTerms [singleCount]term
	places
}

// rounder rounds a float that is added to it, and then has the integer in its low bits. Their
// product with P is too large by rounderP.
const rounder = 3 << 22

// A term has the constants of one factor.
type term struct {
	shift, c u32x8 // k and c, or for an integer nothing and f
	low      u32x8 // 2^k - 1
	overP    f32x8 // f/P
	bias     u32x8 // which makes the term signed
	d, enter u32x8 // of a pair, as words: d and 1/2d
}

func (k *partialConstants) set(p *Instance) {
	k.places = findPlaces(p)
	splat[uint32](&k.six, 6)
	splat(&k.rounderP, math.Float32bits(rounder)*field.P)
	splat[float32](&k.rounder, rounder)
	splat[float32](&k.overP, 1.0/field.P)
	splat[float32](&k.roughOver, 64.0/field.P)
	splat(&k.one, field.One)
	splat(&k.half, ratio(1, 2))
	splat(&k.copies, field.New(uint32(p.Width/4+1)))
	for j, at := range k.pairAt[:k.pairs] {
		d, t := p.diagonal[at[0]], &k.pairTerms[j]
		t.set(asFloat(d) * asFloat(d))
		splat(&t.d, d)
		splat(&t.enter, d.Add(d).Inv())
	}
	for j, at := range k.singleAt[:k.singles] {
		k.singleTerms[j].set(asFloat(p.diagonal[at]))
	}
}

func (t *term) set(f float64) {
	if f >= 1 {
		splat(&t.c, uint32(f))
		splat(&t.overP, float32(f/field.P))
		return
	}
	k := uint32(-math.Ilogb(f))
	splat(&t.shift, k)
	splat(&t.low, uint32(1)<<k-1)
	splat(&t.c, uint32(field.P-1)>>k)
	if f > 0 && k < 7 {
		splat[uint32](&t.bias, field.P)
	}
}

// divide returns x/2^k, for a signed x.
func (t *term) divide(x, p u32x8) u32x8 {
	return x.AsInt32x8().ShiftRight(t.shift).AsUint32x8().Mul(p).Sub(x.Mul(t.c))
}

// divideAndAdd returns x/2^k + sum, for k < 7.
func (t *term) divideAndAdd(x, sum, p u32x8) u32x8 {
	y := sum.Sub(x.And(t.low).Mul(t.c))
	return y.Min(y.Add(p)).Add(x.ShiftRight(t.shift))
}

// multiply returns f·x less a multiple of P: the nearest, plus the integer in the rounder.
func (t *term) multiply(x u32x8, rounder f32x8, p u32x8) u32x8 {
	return x.Mul(t.c).Sub(x.AsInt32x8().ConvertToFloat32().MulAdd(t.overP, rounder).AsUint32x8().Mul(p))
}

// A total is a sum of terms, modulo 2^32 and roughly.
type total struct{ low, rough u32x8 }

func (s total) add(x, six u32x8) total { return total{s.low.Add(x), s.rough.Add(x.ShiftRight(six))} }

func (s total) addSigned(x, six u32x8) total {
	return total{s.low.Add(x), s.rough.Add(x.AsInt32x8().ShiftRight(six).AsUint32x8())}
}

// partialRounds returns the columns of sboxes that it did not fill.
func (b *words) partialRounds(k *wordConstants, sboxes []*column) []*column {
	b.enterPartialRounds(k)
	for r := range k.partialRounds {
		if len(sboxes) > 0 {
			for g := range b {
				vectors(sboxes[0])[g] = unsigned(b[g].state[0], k.p)
			}
			sboxes = sboxes[1:]
		}
		b.partialRound(k, &k.partial[r+1], r+1)
	}
	b.leavePartialRounds(k)
	return sboxes
}

// enterPartialRounds gives each pair its mean, and the one before it from which the first
// round would come: (a - b)/2d.
func (b *words) enterPartialRounds(k *wordConstants) {
	m, p := newMontgomery8(k), k.p
	for j := range k.pairs {
		i, partner, half, enter := k.pairAt[j][0], k.pairAt[j][1], k.half, k.pairTerms[j].enter
		for gs := b[:]; len(gs) > 0; gs = gs[1:] {
			g := &gs[0]
			x, y := trim(g.state[i].Add(g.sums[i&3]), p), trim(g.state[partner].Add(g.sums[partner&3]), p)
			g.pairMeans[0][j], g.pairMeans[1][j] = m.scale(x.Add(y).Sub(p), half), m.scale(x.Sub(y), enter)
		}
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		t := &g.sums
		for j, i := range k.singleAt[:k.singles] {
			g.singles[j] = trim(g.state[i].Add(t[i&3]), p)
		}
		first := trim(g.state[0].Add(t[0]), p)
		g.rest = unsigned(m.scale(trim(t[0].Add(t[1]), p).Sub(p).Add(trim(t[2].Add(t[3]), p)), k.copies).Sub(first), p)
		first = first.Add(k.partial[0])
		g.state[0], g.cubed = first, unshuffle(m.cube(first))
		t[0], t[1], t[2], t[3] = u32x8{}, u32x8{}, u32x8{}, u32x8{}
	}
}

// partialRound applies one round's linear layer and the next round's S-box.
func (b *words) partialRound(k *wordConstants, c *u32x8, parity int) {
	p, six, wide := k.p, k.six, k.width == WideWidth
	for n, g, u := len(b), &b[0], &b[0].pairMeans[parity&1]; n > 0; n, g, u = n-1, nextWords(g), nextWords(u) {
		sum, x := trim(g.rest.Add(g.cubed), p), unsigned(g.rest.Sub(g.cubed), p).Add(*c)
		g.state[0], g.cubed = x, unshuffle(montgomery8{p.AsInt32x8(), k.inverse.AsInt32x8()}.cube(x))

		t := &k.pairTerms
		u0, u1, u2 := t[0].divideAndAdd(u[0], sum, p), t[1].divideAndAdd(u[1], sum, p), t[2].divide(u[2], p).Add(sum)
		u[0], u[1], u[2] = u0, u1, u2
		rest := total{u0, u0.ShiftRight(six)}.add(u1, six).addSigned(u2, six)
		rounder, plus := sum.AsInt32x8().ConvertToFloat32().MulAdd(k.overP, k.rounder), sum.Add(k.rounderP)
		u3, u4, u5 := t[3].multiply(u[3], rounder, p).Add(plus), t[4].multiply(u[4], rounder, p).Add(plus), t[5].multiply(u[5], rounder, p).Add(plus)
		u[3], u[4], u[5] = u3, u4, u5
		rest = rest.addSigned(u3, six).addSigned(u4, six).addSigned(u5, six)

		s, v := &g.singles, &k.singleTerms
		if wide {
			u6, u7, u8 := t[6].divide(u[6], p).Add(sum), t[7].divide(u[7], p).Add(sum), t[8].divide(u[8], p).Add(sum)
			u[6], u[7], u[8] = u6, u7, u8
			rest = rest.addSigned(u6, six).addSigned(u7, six).addSigned(u8, six)
			s2, s3, s4 := v[2].divideAndAdd(s[2], sum, p), sum.Sub(p).Sub(v[3].divide(s[3], p)), sum.Sub(p).Sub(v[4].divide(s[4], p))
			s[2], s[3], s[4] = s2, s3, s4
			rest = total{rest.low.Add(rest.low), rest.rough.Add(rest.rough)}.add(s2, six).addSigned(s3, six).addSigned(s4, six)
		} else {
			high := s[2].AsInt32x8().ShiftRight(v[2].shift).AsUint32x8()
			s2 := trim(sum.Add(s[2].And(v[2].low).Mul(v[2].c)), p).Sub(high)
			s[2] = s2
			rest = total{rest.low.Add(rest.low), rest.rough.Add(rest.rough)}.addSigned(s2, six)
		}
		s0, s1 := trim(s[0].Add(sum), p), trim(trim(s[1].Add(s[1]), p).Add(sum), p)
		s[0], s[1] = s0, s1
		rest = rest.add(s0.Add(s1), six)

		quotient := rest.rough.AsInt32x8().ConvertToFloat32().MulAdd(k.roughOver, k.rounder).AsUint32x8()
		g.rest = unsigned(rest.low.Add(k.rounderP).Sub(quotient.Mul(p)), p)
	}
}

// leavePartialRounds takes each pair from its last two means, as last ± d·before.
func (b *words) leavePartialRounds(k *wordConstants) {
	m, p, one, last := newMontgomery8(k), k.p, k.one, k.partialRounds&1
	for j := range k.pairs {
		i, partner, bias, d := k.pairAt[j][0], k.pairAt[j][1], k.pairTerms[j].bias, k.pairTerms[j].d
		for gs := b[:]; len(gs) > 0; gs = gs[1:] {
			g := &gs[0]
			x, y := m.scale(g.pairMeans[last][j].Sub(bias), one), m.scale(g.pairMeans[1-last][j].Sub(bias), d)
			g.state[i], g.state[partner] = trim(x.Add(y), p), unsigned(x.Sub(y), p)
		}
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		g.state[0] = unsigned(g.state[0], p)
		for j, i := range k.singleAt[:k.singles] {
			g.state[i] = m.scale(g.singles[j].Sub(k.singleTerms[j].bias), one)
		}
	}
}
