//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The steps of a batch. Two habits of the compiler shape them: it uses only 15
// vector registers, and it folds a constant offset into an address only if the
// base is an argument or a loop variable, so loops advance slices.

type modulus struct{ inverse, magic, oneMinusP, magicP lanes }

func (k *broadcasts) modulus() modulus { return modulus{k.inverse, k.magic, k.oneMinusP, k.magicP} }

func (m modulus) mul(a, b, aOverP lanes) lanes {
	q := aOverP.MulAdd(b, m.magic)
	return a.MulAdd(b, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
}

func (m modulus) cube(x lanes) lanes {
	overP := x.Mul(m.inverse)
	q := overP.MulAdd(x, m.magic)
	square := x.MulAdd(x, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
	q = overP.MulAdd(square, m.magic)
	return x.MulAdd(square, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
}

func reduce(x, inverse, minusP lanes) lanes {
	return x.Mul(inverse).RoundToEvenScaled(0).MulAdd(minusP, x)
}

func whole(x, minusP lanes) lanes {
	return x.RoundToEvenScaledResidue(0).MulAdd(minusP, x)
}

// mix multiplies by circ(2, 3, 1, 1).
func mix(a, b, c, d, two lanes) (_, _, _, _ lanes) {
	ab, cd := a.Add(b), c.Add(d)
	all := ab.Add(cd)
	b, d = all.Add(b), all.Add(d)
	return b.Add(ab), c.MulAdd(two, b), d.Add(cd), a.MulAdd(two, d)
}

func words(c *column, g int) *[groupRows]uint32 {
	return (*[groupRows]uint32)(unsafe.Pointer(&c[g*groupRows]))
}

// load sets element i of the input.
func (b *batch) load(i int, src *column) {
	scale, minusP := constants.fromMontgomery, constants.minusP
	for g := range b {
		b[g].input[i] = whole(archsimd.LoadUint32x8(words(src, g)).ConvertToFloat64().Mul(scale), minusP)
	}
}

func (m modulus) montgomery(x, r lanes, p archsimd.Uint32x8) archsimd.Uint32x8 {
	signed := m.mul(x, r, x.Mul(m.inverse)).ConvertToInt32().AsUint32x8()
	return signed.Min(signed.Add(p))
}

// storeOutput sets dst to element i of the state, plus that of the input.
func (b *batch) storeOutput(dst *column, i int) {
	m, r, p := constants.modulus(), constants.toMontgomery, archsimd.BroadcastUint32x8(field.P)
	for g := range b {
		m.montgomery(b[g].state[i].Add(b[g].sums[i&3]).Add(b[g].input[i]), r, p).Store(words(dst, g))
	}
}

// storeState sets dst to element i of the state, plus c.
func (b *batch) storeState(dst *column, i int, c *lanes) {
	m, r, p := constants.modulus(), constants.toMontgomery, archsimd.BroadcastUint32x8(field.P)
	for g := range b {
		m.montgomery(b[g].state[i].Add(b[g].sums[i&3]).Add(*c), r, p).Store(words(dst, g))
	}
}

// mixInput sets the state to the external layer of the input.
func (b *batch) mixInput() {
	two := constants.two
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, x := &gs[0].state, &gs[0].input
		s[0], s[1], s[2], s[3] = mix(x[0], x[1], x[2], x[3], two)
		s[4], s[5], s[6], s[7] = mix(x[4], x[5], x[6], x[7], two)
		s[8], s[9], s[10], s[11] = mix(x[8], x[9], x[10], x[11], two)
		s[12], s[13], s[14], s[15] = mix(x[12], x[13], x[14], x[15], two)
	}
	b.sumBlocks()
}

func (b *batch) sumBlocks() {
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		sums[0] = s[0].Add(s[4]).Add(s[8]).Add(s[12])
		sums[1] = s[1].Add(s[5]).Add(s[9]).Add(s[13])
		sums[2] = s[2].Add(s[6]).Add(s[10]).Add(s[14])
		sums[3] = s[3].Add(s[7]).Add(s[11]).Add(s[15])
	}
}

func (b *batch) fullRound(c *[Width]lanes) {
	for g := range b {
		b[g].cubeAndMix(constants, c)
	}
	b.sumBlocks()
}

func (g *group) cubeAndMix(k *broadcasts, c *[Width]lanes) {
	m, s, t := k.modulus(), &g.state, &g.sums
	s[0], s[1], s[2], s[3] = mix(m.cube(s[0].Add(t[0]).Add(c[0])), m.cube(s[1].Add(t[1]).Add(c[1])), m.cube(s[2].Add(t[2]).Add(c[2])), m.cube(s[3].Add(t[3]).Add(c[3])), k.two)
	s[4], s[5], s[6], s[7] = mix(m.cube(s[4].Add(t[0]).Add(c[4])), m.cube(s[5].Add(t[1]).Add(c[5])), m.cube(s[6].Add(t[2]).Add(c[6])), m.cube(s[7].Add(t[3]).Add(c[7])), k.two)
	s[8], s[9], s[10], s[11] = mix(m.cube(s[8].Add(t[0]).Add(c[8])), m.cube(s[9].Add(t[1]).Add(c[9])), m.cube(s[10].Add(t[2]).Add(c[10])), m.cube(s[11].Add(t[3]).Add(c[11])), k.two)
	s[12], s[13], s[14], s[15] = mix(m.cube(s[12].Add(t[0]).Add(c[12])), m.cube(s[13].Add(t[1]).Add(c[13])), m.cube(s[14].Add(t[2]).Add(c[14])), m.cube(s[15].Add(t[3]).Add(c[15])), k.two)
}

func (b *batch) enterPartialRounds() {
	k := constants
	m := k.modulus()
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		s := &g.state
		s[0] = s[0].Add(g.sums[0]).Add(k.partial[0])
		g.cubed = m.cube(s[0])
		s[1], s[2], s[14] = s[1].Add(g.sums[1]), s[2].Add(g.sums[2]), s[14].Add(g.sums[2])
		rest := s[1].Add(s[2]).Add(s[14])
		for i := range pairs {
			a, b := pairs[i].a&15, pairs[i].b&15
			x, y := s[a].Add(g.sums[a&3]), s[b].Add(g.sums[b&3])
			u := x.Add(y)
			g.pairSums[0][i], g.pairSums[1][i], rest = u, x.Sub(y), rest.Add(u)
		}
		g.rest = reduce(rest, m.inverse, k.minusP)
		g.sums[0], g.sums[1], g.sums[2], g.sums[3] = k.zero, k.zero, k.zero, k.zero
	}
}

// partialRound applies round r's linear layer and the next round's S-box. Cut
// there, a round is several short chains of dependent instructions, not one long.
func (b *batch) partialRound(k *broadcasts, c *lanes, parity int, factors *[pairCount]lanes, shrink bool) {
	m, minusP, last := k.modulus(), k.minusP, &b[len(b)-1]
	for g, u := &b[0], &b[0].pairSums[parity&1]; ; g, u = next(g), next(u) {
		s := &g.state
		sum, x := g.rest.Add(g.cubed), g.rest.Sub(g.cubed).Add(*c)
		twice := sum.Add(sum)
		s[0], g.cubed = x, m.cube(x)

		s1, s2 := sum.Add(s[1]), s[2].MulAdd(k.two, sum)
		u3, u4 := u[3].MulAdd(factors[3], twice), u[4].MulAdd(factors[4], twice)
		if shrink {
			s2, u3, u4 = reduce(s2, m.inverse, minusP), reduce(u3, m.inverse, minusP), reduce(u4, m.inverse, minusP)
		}
		s[1], s[2], u[3], u[4] = s1, s2, u3, u4
		rest := s1.Add(s2).Add(u3.Add(u4))

		s14 := whole(s[14].MulAdd(k.minusSixteenth, sum), minusP)
		u0 := whole(u[0].MulAdd(factors[0], twice), minusP)
		u1 := whole(u[1].MulAdd(factors[1], twice), minusP)
		u2 := whole(u[2].MulAdd(factors[2], twice), minusP)
		u5 := u[5].MulAdd(factors[5], twice)
		s[14], u[0], u[1], u[2], u[5] = s14, u0, u1, u2, reduce(u5, m.inverse, minusP)
		g.rest = reduce(rest.Add(u5).Add(s14.Add(u0)).Add(u1.Add(u2)), m.inverse, minusP)
		if g == last {
			return
		}
	}
}

// next returns the same place in the following group.
func next[T any](p *T) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(group{}))) }

func (b *batch) leavePartialRounds() {
	half, minusP := constants.half, constants.minusP
	for i := range pairs {
		first, second, d := pairs[i].a&15, pairs[i].b&15, constants.factors[0][i]
		for gs := b[:]; len(gs) > 0; gs = gs[1:] {
			g := &gs[0]
			u := g.pairSums[0][i]
			a := whole(g.pairSums[1][i].MulAdd(d, u).Mul(half), minusP)
			g.state[first], g.state[second] = a, u.Sub(a)
		}
	}
}
