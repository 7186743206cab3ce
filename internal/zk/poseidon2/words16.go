//go:build goexperiment.simd && amd64

package poseidon2

import (
	"math"
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// With AVX2 a batch holds Montgomery words16, eight to a vector. Unlike AVX-512, it has a
// widening multiplication that Go exposes, and integers take fewer instructions than floats.
// A word is in [0, P) unless it is called signed.
type words16 [batchRows / 16]wordGroup16

type (
	u32x16 = archsimd.Uint32x16
	i32x16 = archsimd.Int32x16
	f32x16 = archsimd.Float32x16
)

// A wordGroup16 is a floatGroup of words16. In the partial rounds state[0] is signed.
type wordGroup16 struct {
	input, state [WideWidth]u32x16
	sums         [4]u32x16
	cubed, rest  u32x16
	singles      [singleCount]u32x16
	pairMeans    [2][pairCount]u32x16
}

// wordConstants16 holds each constant of an instance in every lane.
type wordConstants16 struct {
	p, inverse u32x16
	wideP      archsimd.Int64x8
	// The round constants, less P.
	full    [FullRounds][WideWidth]u32x16
	partial [widePartialRounds + 1]u32x16 // the last stands for zero

	partialConstants16
	width, partialRounds int
}

var narrowWords16, wideWords16 = newWordConstants16(Narrow), newWordConstants16(Wide)

func newWordConstants16(p *Instance) *wordConstants16 {
	k := newAligned[wordConstants16]()
	const pInverse = 1<<31 + 1<<24 + 1 // 1/P mod 2^32
	splat[uint32](&k.p, field.P)
	splat[uint32](&k.inverse, pInverse)
	for r := range p.Full {
		for i, c := range p.Full[r] {
			splat(&k.full[r][i], c-field.P)
		}
	}
	for r, c := range append(p.Partial[:len(p.Partial):len(p.Partial)], 0) {
		splat(&k.partial[r], c-field.P)
	}
	k.width, k.partialRounds = p.Width, len(p.Partial)
	k.partialConstants16.set(p)
	return k
}

func (b *words16) permute(k *wordConstants16, sboxes []*column) {
	b.mixInput(k)
	for r := range FullRounds {
		if r == FullRounds/2 {
			sboxes = b.partialRounds(k, sboxes)
		}
		if len(sboxes) > 0 {
			for i := range k.width {
				b.storeSBox(sboxes[i], i, &k.full[r][i], r%2 == 1)
			}
			sboxes = sboxes[k.width:]
		}
		b.fullRound(k, &k.full[r])
	}
}

// trim16 takes a sum in [0, 2P) to [0, P). The addition is left to the caller because an inlined
// call costs a NOP unless its line has an instruction of its own.
func trim16(a, p u32x16) u32x16 { return a.Min(a.Sub(p)) }

// unsigned16 takes a word in [-P, P) to [0, P).
func unsigned16(a, p u32x16) u32x16 { return a.Min(a.Add(p)) }

type montgomery16 struct {
	p, inverse u32x16
	wideP      archsimd.Int64x8
}

func newMontgomery16(k *wordConstants16) montgomery16 { return montgomery16{k.p, k.inverse, k.wideP} }

func (m montgomery16) less(x archsimd.Int64x8) archsimd.Int64x8 {
	return x.Sub(x.AsUint32x16().Mul(m.inverse).AsInt64x8().Mul(m.wideP))
}

func (m montgomery16) cube(signed u32x16) u32x16 {
	x, zero := signed.Min(signed.Add(m.p)), u32x16{}
	low, high := x.InterleaveLoGrouped(zero).AsInt64x8(), x.InterleaveHiGrouped(zero).AsInt64x8()
	a, b := low.Mul(low), high.Mul(high)
	a = a.Sub(a.AsUint32x16().Mul(m.inverse).AsInt64x8().Mul(m.wideP)).ShiftAllRight(32).Mul(low)
	b = b.Sub(b.AsUint32x16().Mul(m.inverse).AsInt64x8().Mul(m.wideP)).ShiftAllRight(32).Mul(high)
	x = a.Sub(a.AsUint32x16().Mul(m.inverse).AsInt64x8().Mul(m.wideP)).AsUint32x16().ConcatPermuteScalarsGrouped(1, 3, 5, 7,
		b.Sub(b.AsUint32x16().Mul(m.inverse).AsInt64x8().Mul(m.wideP)).AsUint32x16())
	return x.Min(x.Add(m.p))
}

func (m montgomery16) scale(signed, c u32x16) u32x16 {
	return signed
}

func vectors16(c *column) *[len(words16{})]u32x16 {
	return (*[len(words16{})]u32x16)(unsafe.Pointer(c))
}

func (b *words16) load(i int, src *column) {
	v := vectors16(src)
	b[0].input[i], b[1].input[i] = v[0], v[1]
}

func (b *words16) storeOutput(dst *column, i int) {
	p, v := narrowWords16.p, vectors16(dst)
	for g := range b {
		v[g] = trim16(trim16(b[g].state[i].Add(b[g].sums[i&3]), p).Add(b[g].input[i]), p)
	}
}

// storeSBox sets dst to element i of the state, plus a round constant.
func (b *words16) storeSBox(dst *column, i int, c *u32x16, shuffled bool) {
	p, v := narrowWords16.p, vectors16(dst)
	for g := range b {
		x := unsigned16(trim16(b[g].state[i].Add(b[g].sums[i&3]), p).Add(*c), p)
		if shuffled {
			x = (x)
		}
		v[g] = x
	}
}

// mixInput sets the state to the external layer of the input.
func (b *words16) mixInput(k *wordConstants16) {
	p := k.p
	for i := 0; i < k.width; i += 4 {
		for n, s, in := len(b), (*[4]u32x16)(b[0].state[i:]), (*[4]u32x16)(b[0].input[i:]); n > 0; n, s, in = n-1, nextWords16(s), nextWords16(in) {
			w, x, y, z := in[0], in[1], in[2], in[3]
			wx, yz := trim16(w.Add(x), p), trim16(y.Add(z), p)
			all := trim16(wx.Add(yz), p)
			x, z = trim16(all.Add(x), p), trim16(all.Add(z), p)
			s[0], s[1], s[2], s[3] = trim16(x.Add(wx), p), trim16(x.Add(trim16(y.Add(y), p)), p), trim16(z.Add(yz), p), trim16(z.Add(trim16(w.Add(w), p)), p)
		}
	}
	b.sumBlocks(k)
}

func (b *words16) sumBlocks(k *wordConstants16) {
	p := k.p
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		t0, t1 := trim16(trim16(s[0].Add(s[4]), p).Add(trim16(s[8].Add(s[12]), p)), p), trim16(trim16(s[1].Add(s[5]), p).Add(trim16(s[9].Add(s[13]), p)), p)
		t2, t3 := trim16(trim16(s[2].Add(s[6]), p).Add(trim16(s[10].Add(s[14]), p)), p), trim16(trim16(s[3].Add(s[7]), p).Add(trim16(s[11].Add(s[15]), p)), p)
		if k.width == WideWidth {
			t0, t1 = trim16(t0.Add(trim16(s[16].Add(s[20]), p)), p), trim16(t1.Add(trim16(s[17].Add(s[21]), p)), p)
			t2, t3 = trim16(t2.Add(trim16(s[18].Add(s[22]), p)), p), trim16(t3.Add(trim16(s[19].Add(s[23]), p)), p)
		}
		sums[0], sums[1], sums[2], sums[3] = t0, t1, t2, t3
	}
}

func (b *words16) fullRound(k *wordConstants16, c *[WideWidth]u32x16) {
	for i := 0; i < k.width; i += 4 {
		b.cubeAndMix(k, (*[4]u32x16)(b[0].state[i:]), (*[4]u32x16)(c[i:]))
	}
	b.sumBlocks(k)
}

// cubeAndMix takes one block of every group, which is s in the first. The block's matrix is
// written out again because a function of that size is not inlined.
func (b *words16) cubeAndMix(k *wordConstants16, s, c *[4]u32x16) {
	m := newMontgomery16(k)
	p := m.p
	for n, t := len(b), &b[0].sums; n > 0; n, s, t = n-1, nextWords16(s), nextWords16(t) {
		w, x := m.cube(trim16(s[0].Add(t[0]), p).Add(c[0])), m.cube(trim16(s[1].Add(t[1]), p).Add(c[1]))
		y, z := m.cube(trim16(s[2].Add(t[2]), p).Add(c[2])), m.cube(trim16(s[3].Add(t[3]), p).Add(c[3]))
		wx, yz := trim16(w.Add(x), p), trim16(y.Add(z), p)
		all := trim16(wx.Add(yz), p)
		x, z = trim16(all.Add(x), p), trim16(all.Add(z), p)
		s[0], s[1], s[2], s[3] = trim16(x.Add(wx), p), trim16(x.Add(trim16(y.Add(y), p)), p), trim16(z.Add(yz), p), trim16(z.Add(trim16(w.Add(w), p)), p)
	}
}

// nextWords16 returns the same place in the following group, which batchSpace has room for.
func nextWords16[T any](p *T) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(wordGroup16{})))
}

// The partial rounds on words16. A pair is kept as its mean, u/2, so that every term16 of the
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
type partialConstants16 struct {
	six, rounderP    u32x16 // see rounder
	rounder          f32x16
	overP, roughOver f32x16 // 1/P, and 64/P
	one, half        u32x16
	copies           u32x16 // how often each of sums is in the state's sum

	pairTerms   [pairCount]term16
	singleTerms [singleCount]term16
	places
}

// rounder rounds a float that is added to it, and then has the integer in its low bits. Their
// product with P is too large by rounderP.

// A term16 has the constants of one factor.
type term16 struct {
	shift, c u32x16 // k and c, or for an integer nothing and f
	low      u32x16 // 2^k - 1
	overP    f32x16 // f/P
	bias     u32x16 // which makes the term16 signed
	d, enter u32x16 // of a pair, as words16: d and 1/2d
}

func (k *partialConstants16) set(p *Instance) {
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

func (t *term16) set(f float64) {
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
func (t *term16) divide(x, p u32x16) u32x16 {
	return x.AsInt32x16().ShiftRight(t.shift).AsUint32x16().Mul(p).Sub(x.Mul(t.c))
}

// divideAndAdd returns x/2^k + sum, for k < 7.
func (t *term16) divideAndAdd(x, sum, p u32x16) u32x16 {
	y := sum.Sub(x.And(t.low).Mul(t.c))
	return y.Min(y.Add(p)).Add(x.ShiftRight(t.shift))
}

// multiply returns f·x less a multiple of P: the nearest, plus the integer in the rounder.
func (t *term16) multiply(x u32x16, rounder f32x16, p u32x16) u32x16 {
	return x.Mul(t.c).Sub(x.AsInt32x16().ConvertToFloat32().MulAdd(t.overP, rounder).AsUint32x16().Mul(p))
}

// A total16 is a sum of terms, modulo 2^32 and roughly.
type total16 struct{ low, rough u32x16 }

func (s total16) add(x, six u32x16) total16 {
	return total16{s.low.Add(x), s.rough.Add(x.ShiftRight(six))}
}

func (s total16) addSigned(x, six u32x16) total16 {
	return total16{s.low.Add(x), s.rough.Add(x.AsInt32x16().ShiftRight(six).AsUint32x16())}
}

// partialRounds returns the columns of sboxes that it did not fill.
func (b *words16) partialRounds(k *wordConstants16, sboxes []*column) []*column {
	b.enterPartialRounds(k)
	for r := range k.partialRounds {
		if len(sboxes) > 0 {
			for g := range b {
				vectors16(sboxes[0])[g] = unsigned16(b[g].state[0], k.p)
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
func (b *words16) enterPartialRounds(k *wordConstants16) {
	m, p := newMontgomery16(k), k.p
	for j := range k.pairs {
		i, partner, half, enter := k.pairAt[j][0], k.pairAt[j][1], k.half, k.pairTerms[j].enter
		for gs := b[:]; len(gs) > 0; gs = gs[1:] {
			g := &gs[0]
			x, y := trim16(g.state[i].Add(g.sums[i&3]), p), trim16(g.state[partner].Add(g.sums[partner&3]), p)
			g.pairMeans[0][j], g.pairMeans[1][j] = m.scale(x.Add(y).Sub(p), half), m.scale(x.Sub(y), enter)
		}
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		t := &g.sums
		for j, i := range k.singleAt[:k.singles] {
			g.singles[j] = trim16(g.state[i].Add(t[i&3]), p)
		}
		first := trim16(g.state[0].Add(t[0]), p)
		g.rest = unsigned16(m.scale(trim16(t[0].Add(t[1]), p).Sub(p).Add(trim16(t[2].Add(t[3]), p)), k.copies).Sub(first), p)
		first = first.Add(k.partial[0])
		g.state[0], g.cubed = first, (m.cube(first))
		t[0], t[1], t[2], t[3] = u32x16{}, u32x16{}, u32x16{}, u32x16{}
	}
}

// partialRound applies one round's linear layer and the next round's S-box.
func (b *words16) partialRound(k *wordConstants16, c *u32x16, parity int) {
	p, six, wide := k.p, k.six, k.width == WideWidth
	for n, g, u := len(b), &b[0], &b[0].pairMeans[parity&1]; n > 0; n, g, u = n-1, nextWords16(g), nextWords16(u) {
		sum, x := trim16(g.rest.Add(g.cubed), p), unsigned16(g.rest.Sub(g.cubed), p).Add(*c)
		g.state[0], g.cubed = x, (newMontgomery16(k).cube(x))

		t := &k.pairTerms
		u0, u1, u2 := t[0].divideAndAdd(u[0], sum, p), t[1].divideAndAdd(u[1], sum, p), t[2].divide(u[2], p).Add(sum)
		u[0], u[1], u[2] = u0, u1, u2
		rest := total16{u0, u0.ShiftRight(six)}.add(u1, six).addSigned(u2, six)
		rounder, plus := sum.AsInt32x16().ConvertToFloat32().MulAdd(k.overP, k.rounder), sum.Add(k.rounderP)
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
			rest = total16{rest.low.Add(rest.low), rest.rough.Add(rest.rough)}.add(s2, six).addSigned(s3, six).addSigned(s4, six)
		} else {
			high := s[2].AsInt32x16().ShiftRight(v[2].shift).AsUint32x16()
			s2 := trim16(sum.Add(s[2].And(v[2].low).Mul(v[2].c)), p).Sub(high)
			s[2] = s2
			rest = total16{rest.low.Add(rest.low), rest.rough.Add(rest.rough)}.addSigned(s2, six)
		}
		s0, s1 := trim16(s[0].Add(sum), p), trim16(trim16(s[1].Add(s[1]), p).Add(sum), p)
		s[0], s[1] = s0, s1
		rest = rest.add(s0.Add(s1), six)

		quotient := rest.rough.AsInt32x16().ConvertToFloat32().MulAdd(k.roughOver, k.rounder).AsUint32x16()
		g.rest = unsigned16(rest.low.Add(k.rounderP).Sub(quotient.Mul(p)), p)
	}
}

// leavePartialRounds takes each pair from its last two means, as last ± d·before.
func (b *words16) leavePartialRounds(k *wordConstants16) {
	m, p, one, last := newMontgomery16(k), k.p, k.one, k.partialRounds&1
	for j := range k.pairs {
		i, partner, bias, d := k.pairAt[j][0], k.pairAt[j][1], k.pairTerms[j].bias, k.pairTerms[j].d
		for gs := b[:]; len(gs) > 0; gs = gs[1:] {
			g := &gs[0]
			x, y := m.scale(g.pairMeans[last][j].Sub(bias), one), m.scale(g.pairMeans[1-last][j].Sub(bias), d)
			g.state[i], g.state[partner] = trim16(x.Add(y), p), unsigned16(x.Sub(y), p)
		}
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		g.state[0] = unsigned16(g.state[0], p)
		for j, i := range k.singleAt[:k.singles] {
			g.state[i] = m.scale(g.singles[j].Sub(k.singleTerms[j].bias), one)
		}
	}
}
