//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// The steps of a batch, for AVX-512. Three habits of the compiler shape them. It
// uses only 15 vector registers. It folds an offset into an address only if the
// base is an argument or a loop variable. And an inlined call costs a NOP unless
// its line has an instruction of its own.

func (b *batch8) permute(sboxes []*column) {
	b.mixInput()
	for r := range FullRounds {
		if r == FullRounds/2 {
			sboxes = b.partialRounds(sboxes)
		}
		if len(sboxes) > 0 {
			for i := range Width {
				b.storeState(sboxes[i], i, &k8.full[r][i])
			}
			sboxes = sboxes[Width:]
		}
		b.fullRound(&k8.full[r])
	}
}

// partialRounds returns the columns of sboxes that it did not fill.
func (b *batch8) partialRounds(sboxes []*column) []*column {
	k := k8
	b.enterPartialRounds()
	for r := range PartialRounds {
		if len(sboxes) > 0 {
			b.storeState(sboxes[0], 0, &k.zero)
			sboxes = sboxes[1:]
		}
		b.partialRound(k, &k.partial[r+1], r+1, &k.factors[min(r, 1)], shrinks(r))
	}
	b.leavePartialRounds()
	return sboxes
}

type modulus8 struct{ inverse, magic, oneMinusP, magicP f64x8 }

func newModulus8(k *broadcasts[f64x8]) modulus8 {
	return modulus8{k.inverse, k.magic, k.oneMinusP, k.magicP}
}

// cube is two muls, which share x/P.
func (m modulus8) cube(x f64x8) f64x8 {
	overP := x.Mul(m.inverse)
	q := overP.MulAdd(x, m.magic)
	square := x.MulAdd(x, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
	q = overP.MulAdd(square, m.magic)
	return x.MulAdd(square, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q)
}

func reduce8(x, inverse, minusP f64x8) f64x8 {
	return x.Mul(inverse).RoundToEvenScaled(0).MulAdd(minusP, x)
}

func whole8(x, minusP f64x8) f64x8 {
	return x.RoundToEvenScaledResidue(0).MulAdd(minusP, x)
}

// mix8 multiplies by circ(2, 3, 1, 1).
func mix8(a, b, c, d, two f64x8) (_, _, _, _ f64x8) {
	ab, cd := a.Add(b), c.Add(d)
	all := ab.Add(cd)
	b, d = all.Add(b), all.Add(d)
	return b.Add(ab), c.MulAdd(two, b), d.Add(cd), a.MulAdd(two, d)
}

func words8(c *column) *[len(batch8{})]archsimd.Uint32x8 {
	return (*[len(batch8{})]archsimd.Uint32x8)(unsafe.Pointer(c))
}

func (b *batch8) load(i int, src *column) {
	scale, minusP, words := k8.fromMontgomery, k8.minusP, words8(src)
	for g, input := 0, &b[0].input[i]; g < len(b); g, input = g+1, next8(input) {
		*input = whole8(words[g].AsInt32x8().ConvertToFloat64().Mul(scale), minusP)
	}
}

// montgomery returns the words of field.Elem. It is mul by r = 2^32 mod P.
func (m modulus8) montgomery(x, r f64x8, p archsimd.Uint32x8) archsimd.Uint32x8 {
	q := x.Mul(m.inverse).MulAdd(r, m.magic)
	signed := x.MulAdd(r, q.MulAdd(m.oneMinusP, m.magicP)).Sub(q).ConvertToInt32().AsUint32x8()
	return signed.Min(signed.Add(p))
}

func (b *batch8) storeOutput(dst *column, i int) {
	b.store(dst, i, &b[0].input[i], unsafe.Sizeof(b[0]))
}

// storeState sets dst to element i of the state, plus c.
func (b *batch8) storeState(dst *column, i int, c *f64x8) { b.store(dst, i, c, 0) }

// store adds to element i an addend that moves by stride from group to group.
func (b *batch8) store(dst *column, i int, addend *f64x8, stride uintptr) {
	m, r, p, words := newModulus8(k8), k8.toMontgomery, archsimd.BroadcastUint32x8(field.P), words8(dst)
	state, sum := &b[0].state[i], &b[0].sums[i&3]
	for g := range b {
		words[g] = m.montgomery(state.Add(*sum).Add(*addend), r, p)
		state, sum, addend = next8(state), next8(sum), (*f64x8)(unsafe.Add(unsafe.Pointer(addend), stride))
	}
}

// mixInput sets the state to the external layer of the input.
func (b *batch8) mixInput() {
	two := k8.two
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, x := &gs[0].state, &gs[0].input
		s[0], s[1], s[2], s[3] = mix8(x[0], x[1], x[2], x[3], two)
		s[4], s[5], s[6], s[7] = mix8(x[4], x[5], x[6], x[7], two)
		s[8], s[9], s[10], s[11] = mix8(x[8], x[9], x[10], x[11], two)
		s[12], s[13], s[14], s[15] = mix8(x[12], x[13], x[14], x[15], two)
	}
	b.sumBlocks()
}

func (b *batch8) sumBlocks() {
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		sums[0] = s[0].Add(s[4]).Add(s[8]).Add(s[12])
		sums[1] = s[1].Add(s[5]).Add(s[9]).Add(s[13])
		sums[2] = s[2].Add(s[6]).Add(s[10]).Add(s[14])
		sums[3] = s[3].Add(s[7]).Add(s[11]).Add(s[15])
	}
}

func (b *batch8) fullRound(c *[Width]f64x8) {
	for g := range b {
		cubeAndMix8(&b[g], k8, c)
	}
	b.sumBlocks()
}

func cubeAndMix8(g *group[f64x8], k *broadcasts[f64x8], c *[Width]f64x8) {
	m, s, t := newModulus8(k), &g.state, &g.sums
	s[0], s[1], s[2], s[3] = mix8(
		m.cube(s[0].Add(t[0]).Add(c[0])), m.cube(s[1].Add(t[1]).Add(c[1])),
		m.cube(s[2].Add(t[2]).Add(c[2])), m.cube(s[3].Add(t[3]).Add(c[3])), k.two)
	s[4], s[5], s[6], s[7] = mix8(
		m.cube(s[4].Add(t[0]).Add(c[4])), m.cube(s[5].Add(t[1]).Add(c[5])),
		m.cube(s[6].Add(t[2]).Add(c[6])), m.cube(s[7].Add(t[3]).Add(c[7])), k.two)
	s[8], s[9], s[10], s[11] = mix8(
		m.cube(s[8].Add(t[0]).Add(c[8])), m.cube(s[9].Add(t[1]).Add(c[9])),
		m.cube(s[10].Add(t[2]).Add(c[10])), m.cube(s[11].Add(t[3]).Add(c[11])), k.two)
	s[12], s[13], s[14], s[15] = mix8(
		m.cube(s[12].Add(t[0]).Add(c[12])), m.cube(s[13].Add(t[1]).Add(c[13])),
		m.cube(s[14].Add(t[2]).Add(c[14])), m.cube(s[15].Add(t[3]).Add(c[15])), k.two)
}

func sumAndDifference8(a, b f64x8) (_, _ f64x8) { return a.Add(b), a.Sub(b) }

func (b *batch8) enterPartialRounds() {
	k := k8
	m := newModulus8(k)
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		s := &g.state
		s[0] = s[0].Add(g.sums[0]).Add(k.partial[0])
		g.cubed = m.cube(s[0])
		s[1], s[2], s[14] = s[1].Add(g.sums[1]), s[2].Add(g.sums[2]), s[14].Add(g.sums[2])
		t, u, v := &g.sums, &g.pairSums[0], &g.pairSums[1]
		u[0], v[0] = sumAndDifference8(s[3].Add(t[3]), s[6].Add(t[2]))
		u[1], v[1] = sumAndDifference8(s[10].Add(t[2]), s[13].Add(t[1]))
		u[2], v[2] = sumAndDifference8(s[9].Add(t[1]), s[12].Add(t[0]))
		u[3], v[3] = sumAndDifference8(s[4].Add(t[0]), s[7].Add(t[3]))
		u[4], v[4] = sumAndDifference8(s[5].Add(t[1]), s[8].Add(t[0]))
		u[5], v[5] = sumAndDifference8(s[15].Add(t[3]), s[11].Add(t[3]))
		rest := s[1].Add(s[2]).Add(s[14]).Add(u[0].Add(u[1]).Add(u[2])).Add(u[3].Add(u[4]).Add(u[5]))
		g.rest = reduce8(rest, m.inverse, k.minusP)
		g.sums[0], g.sums[1], g.sums[2], g.sums[3] = k.zero, k.zero, k.zero, k.zero
	}
}

// partialRound applies one round's linear layer and the next round's S-box. Cut
// there, a round is several short chains of dependent instructions, not one long.
func (b *batch8) partialRound(k *broadcasts[f64x8], c *f64x8, parity int, factors *[pairCount]f64x8, shrink bool) {
	m, minusP := newModulus8(k), k.minusP
	for n, g, u := len(b), &b[0], &b[0].pairSums[parity&1]; n > 0; n, g, u = n-1, next8(g), next8(u) {
		s := &g.state
		sum, x := g.rest.Add(g.cubed), g.rest.Sub(g.cubed).Add(*c)
		twice := sum.Add(sum)
		s[0], g.cubed = x, m.cube(x)

		s1, s2 := sum.Add(s[1]), s[2].MulAdd(k.two, sum)
		u3, u4 := u[3].MulAdd(factors[3], twice), u[4].MulAdd(factors[4], twice)
		if shrink {
			s2, u3, u4 = reduce8(s2, m.inverse, minusP), reduce8(u3, m.inverse, minusP), reduce8(u4, m.inverse, minusP)
		}
		s[1], s[2], u[3], u[4] = s1, s2, u3, u4
		rest := s1.Add(s2).Add(u3.Add(u4))

		s14 := whole8(s[14].MulAdd(k.minusSixteenth, sum), minusP)
		u0 := whole8(u[0].MulAdd(factors[0], twice), minusP)
		u1 := whole8(u[1].MulAdd(factors[1], twice), minusP)
		u2 := whole8(u[2].MulAdd(factors[2], twice), minusP)
		u5 := u[5].MulAdd(factors[5], twice)
		s[14], u[0], u[1], u[2], u[5] = s14, u0, u1, u2, reduce8(u5, m.inverse, minusP)
		g.rest = reduce8(rest.Add(u5).Add(s14.Add(u0)).Add(u1.Add(u2)), m.inverse, minusP)
	}
}

// next8 returns the same place in the following group, which batchSpace has
// room for even after the last.
func next8[T any](p *T) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(group[f64x8]{}))) }

func (b *batch8) leavePartialRounds() {
	half, minusP, d := k8.half, k8.minusP, &k8.factors[0]
	split := func(sum, difference f64x8) (a, b f64x8) {
		a = whole8(sum.Add(difference).Mul(half), minusP)
		return a, sum.Sub(a)
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, u, before := &gs[0].state, &gs[0].pairSums[0], &gs[0].pairSums[1]
		s[3], s[6] = split(u[0], before[0].Mul(d[0]))
		s[10], s[13] = split(u[1], before[1].Mul(d[1]))
		s[9], s[12] = split(u[2], before[2].Mul(d[2]))
		s[4], s[7] = split(u[3], before[3].Mul(d[3]))
		s[5], s[8] = split(u[4], before[4].Mul(d[4]))
		s[15], s[11] = split(u[5], before[5].Mul(d[5]))
	}
}
