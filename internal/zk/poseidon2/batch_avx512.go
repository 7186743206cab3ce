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

func (b *floats) permute(k *floatConstants, sboxes []*column) {
	b.mixInput(k)
	for r := range FullRounds {
		if r == FullRounds/2 {
			sboxes = b.partialRounds(k, sboxes)
		}
		if len(sboxes) > 0 {
			for i := range k.width {
				b.storeState(sboxes[i], i, &k.full[r][i])
			}
			sboxes = sboxes[k.width:]
		}
		b.fullRound(k, &k.full[r])
	}
}

// partialRounds returns the columns of sboxes that it did not fill.
func (b *floats) partialRounds(k *floatConstants, sboxes []*column) []*column {
	b.enterPartialRounds(k)
	for r := range k.partialRounds {
		if len(sboxes) > 0 {
			b.storeState(sboxes[0], 0, &k.zero)
			sboxes = sboxes[1:]
		}
		b.partialRound(k, &k.partial[r+1], r+1, &k.factors[min(r, 1)], shrinks(k.partialRounds-1-r))
	}
	b.leavePartialRounds(k)
	return sboxes
}

type modulus8 struct{ inverse, magic, oneMinusP, magicP f64x8 }

func newModulus8(k *floatConstants) modulus8 {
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
	return x.Mul(inverse).RoundScaled(0).MulAdd(minusP, x)
}

func whole8(x, minusP f64x8) f64x8 {
	return x.RoundScaledResidue(0).MulAdd(minusP, x)
}

// mix8 multiplies by circ(2, 3, 1, 1).
func mix8(a, b, c, d, two f64x8) (_, _, _, _ f64x8) {
	ab, cd := a.Add(b), c.Add(d)
	all := ab.Add(cd)
	b, d = all.Add(b), all.Add(d)
	return b.Add(ab), c.MulAdd(two, b), d.Add(cd), a.MulAdd(two, d)
}

func words8(c *column) *[len(floats{})]archsimd.Uint32x8 {
	return (*[len(floats{})]archsimd.Uint32x8)(unsafe.Pointer(c))
}

func (b *floats) load(i int, src *column) {
	scale, minusP, words := narrowFloats.fromMontgomery, narrowFloats.minusP, words8(src)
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

func (b *floats) storeOutput(dst *column, i int) {
	b.store(dst, i, &b[0].input[i], unsafe.Sizeof(b[0]))
}

// storeState sets dst to element i of the state, plus c.
func (b *floats) storeState(dst *column, i int, c *f64x8) { b.store(dst, i, c, 0) }

// store adds to element i an addend that moves by stride from group to group.
func (b *floats) store(dst *column, i int, addend *f64x8, stride uintptr) {
	m, r, p, words := newModulus8(narrowFloats), narrowFloats.toMontgomery, archsimd.BroadcastUint32x8(field.P), words8(dst)
	state, sum := &b[0].state[i], &b[0].sums[i&3]
	for g := range b {
		words[g] = m.montgomery(state.Add(*sum).Add(*addend), r, p)
		state, sum, addend = next8(state), next8(sum), (*f64x8)(unsafe.Add(unsafe.Pointer(addend), stride))
	}
}

// mixInput sets the state to the external layer of the input.
func (b *floats) mixInput(k *floatConstants) {
	two := k.two
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, x := &gs[0].state, &gs[0].input
		s[0], s[1], s[2], s[3] = mix8(x[0], x[1], x[2], x[3], two)
		s[4], s[5], s[6], s[7] = mix8(x[4], x[5], x[6], x[7], two)
		s[8], s[9], s[10], s[11] = mix8(x[8], x[9], x[10], x[11], two)
		s[12], s[13], s[14], s[15] = mix8(x[12], x[13], x[14], x[15], two)
		if k.width == WideWidth {
			s[16], s[17], s[18], s[19] = mix8(x[16], x[17], x[18], x[19], two)
			s[20], s[21], s[22], s[23] = mix8(x[20], x[21], x[22], x[23], two)
		}
	}
	b.sumBlocks(k.width)
}

func (b *floats) sumBlocks(width int) {
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		t0, t1 := s[0].Add(s[4]).Add(s[8]).Add(s[12]), s[1].Add(s[5]).Add(s[9]).Add(s[13])
		t2, t3 := s[2].Add(s[6]).Add(s[10]).Add(s[14]), s[3].Add(s[7]).Add(s[11]).Add(s[15])
		if width == WideWidth {
			t0, t1, t2, t3 = t0.Add(s[16].Add(s[20])), t1.Add(s[17].Add(s[21])), t2.Add(s[18].Add(s[22])), t3.Add(s[19].Add(s[23]))
		}
		sums[0], sums[1], sums[2], sums[3] = t0, t1, t2, t3
	}
}

func (b *floats) fullRound(k *floatConstants, c *[WideWidth]f64x8) {
	for i := 0; i < k.width; i += 8 {
		b.cubeAndMix(k, (*[8]f64x8)(b[0].state[i:]), (*[8]f64x8)(c[i:]))
	}
	b.sumBlocks(k.width)
}

// cubeAndMix takes eight elements of every group, which are s in the first.
func (b *floats) cubeAndMix(k *floatConstants, s, c *[8]f64x8) {
	m := newModulus8(k)
	for n, t := len(b), &b[0].sums; n > 0; n, s, t = n-1, next8(s), next8(t) {
		s[0], s[1], s[2], s[3] = mix8(
			m.cube(s[0].Add(t[0]).Add(c[0])), m.cube(s[1].Add(t[1]).Add(c[1])),
			m.cube(s[2].Add(t[2]).Add(c[2])), m.cube(s[3].Add(t[3]).Add(c[3])), k.two)
		s[4], s[5], s[6], s[7] = mix8(
			m.cube(s[4].Add(t[0]).Add(c[4])), m.cube(s[5].Add(t[1]).Add(c[5])),
			m.cube(s[6].Add(t[2]).Add(c[6])), m.cube(s[7].Add(t[3]).Add(c[7])), k.two)
	}
}

// places returns the two parts of element i in the first group.
func (b *floats) places(i int) (state, sum *f64x8) { return &b[0].state[i], &b[0].sums[i&3] }

func (b *floats) enterPartialRounds(k *floatConstants) {
	for j := range k.pairs {
		x, xSum := b.places(k.pairAt[j][0])
		y, ySum := b.places(k.pairAt[j][1])
		for n, u, v := len(b), &b[0].pairSums[0][j], &b[0].pairSums[1][j]; n > 0; n, u, v = n-1, next8(u), next8(v) {
			first, second := x.Add(*xSum), y.Add(*ySum)
			*u, *v = first.Add(second), first.Sub(second)
			x, xSum, y, ySum = next8(x), next8(xSum), next8(y), next8(ySum)
		}
	}
	for j, at := range k.singleAt[:k.singles] {
		x, sum := b.places(at)
		for n, single := len(b), &b[0].singles[j]; n > 0; n, single, x, sum = n-1, next8(single), next8(x), next8(sum) {
			*single = x.Add(*sum)
		}
	}
	// Each of the sums is in the state once as its parts, and once for each block.
	m, copies := newModulus8(k), k.three.Add(k.two)
	if k.width == WideWidth {
		copies = copies.Add(k.two)
	}
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		g := &gs[0]
		first, t := g.state[0].Add(g.sums[0]), &g.sums
		g.rest = reduce8(t[0].Add(t[1]).Add(t[2].Add(t[3])).Mul(copies).Sub(first), m.inverse, k.minusP)
		first = first.Add(k.partial[0])
		g.state[0], g.cubed = first, m.cube(first)
		t[0], t[1], t[2], t[3] = k.zero, k.zero, k.zero, k.zero
	}
}

// partialRound applies one round's linear layer and the next round's S-box. Cut
// there, a round is several short chains of dependent instructions, not one long.
func (b *floats) partialRound(k *floatConstants, c *f64x8, parity int, factors *[pairCount]f64x8, shrink bool) {
	m, minusP, wide := newModulus8(k), k.minusP, k.width == WideWidth
	for n, g, u := len(b), &b[0], &b[0].pairSums[parity&1]; n > 0; n, g, u = n-1, next8(g), next8(u) {
		s := &g.singles
		sum, x := g.rest.Add(g.cubed), g.rest.Sub(g.cubed).Add(*c)
		twice := sum.Add(sum)
		g.state[0], g.cubed = x, m.cube(x)

		s0, s1 := sum.Add(s[0]), s[1].MulAdd(k.two, sum)
		u3, u4 := u[3].MulAdd(factors[3], twice), u[4].MulAdd(factors[4], twice)
		if shrink {
			s1, u3, u4 = reduce8(s1, m.inverse, minusP), reduce8(u3, m.inverse, minusP), reduce8(u4, m.inverse, minusP)
		}
		s[0], s[1], u[3], u[4] = s0, s1, u3, u4
		rest := s0.Add(s1).Add(u3.Add(u4))

		if wide {
			s3 := whole8(s[3].MulAdd(k.singleFactors[3], sum), minusP)
			s4 := whole8(s[4].MulAdd(k.singleFactors[4], sum), minusP)
			u6 := whole8(u[6].MulAdd(factors[6], twice), minusP)
			u7 := whole8(u[7].MulAdd(factors[7], twice), minusP)
			u8 := whole8(u[8].MulAdd(factors[8], twice), minusP)
			s[3], s[4], u[6], u[7], u[8] = s3, s4, u6, u7, u8
			rest = rest.Add(s3).Add(s4.Add(u6)).Add(u7.Add(u8))
		}

		s2 := whole8(s[2].MulAdd(k.singleFactors[2], sum), minusP)
		u0 := whole8(u[0].MulAdd(factors[0], twice), minusP)
		u1 := whole8(u[1].MulAdd(factors[1], twice), minusP)
		u2 := whole8(u[2].MulAdd(factors[2], twice), minusP)
		u5 := u[5].MulAdd(factors[5], twice)
		s[2], u[0], u[1], u[2], u[5] = s2, u0, u1, u2, reduce8(u5, m.inverse, minusP)
		g.rest = reduce8(u5.Add(s2).Add(u0.Add(u1)).Add(rest.Add(u2)), m.inverse, minusP)
	}
}

// next8 returns the same place in the following group, which batchSpace has
// room for even after the last.
func next8[T any](p *T) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(floatGroup{}))) }

func (b *floats) leavePartialRounds(k *floatConstants) {
	half, minusP, last := k.half, k.minusP, k.partialRounds&1
	for j := range k.pairs {
		x, y, d := &b[0].state[k.pairAt[j][0]], &b[0].state[k.pairAt[j][1]], k.factors[0][j]
		for n, u, before := len(b), &b[0].pairSums[last][j], &b[0].pairSums[1-last][j]; n > 0; n, u, before = n-1, next8(u), next8(before) {
			first := whole8(before.MulAdd(d, *u).Mul(half), minusP)
			*x, *y = first, u.Sub(first)
			x, y = next8(x), next8(y)
		}
	}
	for j, at := range k.singleAt[:k.singles] {
		for n, x, single := len(b), &b[0].state[at], &b[0].singles[j]; n > 0; n, x, single = n-1, next8(x), next8(single) {
			*x = *single
		}
	}
}
