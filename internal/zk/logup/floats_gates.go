//go:build goexperiment.simd && amd64

package logup

// This file is the work on whole blocks of gates, in floats. It takes a few packs through every step, so that the
// processor fetches the next ones meanwhile.

import (
	"simd/archsimd"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A floatRound does what twoSums and fourSums do, and the fold before them.
type floatRound struct {
	eq             [maxBlock]cut
	lambda         cut
	lessT2, less2T wide
	fold           field.Map
	// These take the words' factors off the sums.
	ofTwo, ofFour, ofPairs field.Ext
	atZero                 bool
}

// newFloatRound returns nil unless the round's blocks are whole, and floats are faster.
func newFloatRound(l *layerSum, eq field.Vec, round int, previous field.Ext) *floatRound {
	if !inFloats() || len(eq) != maxBlock/2 {
		return nil
	}
	r, square := newAligned[floatRound](), perWord.Square()
	r.atZero, r.ofTwo, r.ofFour, r.ofPairs = round > 0, field.Lift(square), l.lambda.Scale(square.Square()), l.t.Neg().Scale(square)
	splatWords(&r.lessT2, l.t.Square().Neg().Scale(field.New(uint32(field.One))))
	splatWords(&r.less2T, l.t.Add(l.t).Neg())
	splatWords(&r.lambda.low, l.lambda.Scale(perWord))
	r.fold.SetProduct(&previous)
	x := load(&r.lambda.low)
	r.lambda.set(x.a, x.b, x.c, x.d)
	setCuts(r.eq[:], eq)
	return r
}

// of is a block's share of the round. Unless from is nil, it first makes the block by folding those two.
func (r *floatRound) of(g *gates, from *[2]gates, fours bool, s *scratch) (h roundPoly) {
	f := &s.floats
	for i := range maxBlock / 2 {
		for t := range g {
			if from != nil {
				r.fold.Fold(&g[t][2*i], &from[i/(maxBlock/4)][t][i%(maxBlock/4)*4], &f.spare, 2)
			}
			f.line(t, at[[8]u32x16](&g[t][2*i]))
		}
		if eq := at[[2]cut](&r.eq[2*i]); fours {
			r.fourGates(f, 0, &eq[0])
			r.fourGates(f, 1, &eq[1])
		} else {
			r.twoGates(f, eq)
		}
	}
	for i := range f.sums {
		if i < 2 || fours {
			f.sums[i][0].take(&f.words[i][0])
			f.sums[i][1].take(&f.words[i][1])
		}
	}
	archsimd.ClearAVXUpperBits()
	total := func(i int) field.Ext { return f.words[i][0].Add(f.words[i][1]) }
	if !fours {
		h[2], h[0] = total(0).Scale(r.ofTwo[0]), total(1).Scale(r.ofTwo[0])
		return h
	}
	// These are U·V at infinity, 0, 1, -1 and 2.
	c4, c0, one, minusOne, two := total(0), total(1), total(2), total(3), total(4)
	odd := one.Sub(minusOne).Scale(inverses[2]) // c1 + c3
	c2 := one.Sub(odd).Sub(c0).Sub(c4)
	c3 := two.Sub(c0).Sub(c2.Scale(field.New(4))).Sub(c4.Scale(field.New(16))).Scale(inverses[2]).Sub(odd).Scale(inverses[3])
	return roundPoly{
		0: c0.Mul(r.ofFour).Add(total(6).Mul(r.ofPairs)),
		2: c2.Mul(r.ofFour).Add(total(5).Mul(r.ofPairs)),
		3: c3.Mul(r.ofFour),
		4: c4.Mul(r.ofFour),
	}
}

// line is the function line, for two packs of one table. The slopes are signed.
func (f *floatScratch) line(table int, src *[8]u32x16) {
	s, l := splitter{kf.evens, kf.odds}, at[[5]pack16](&f.lines[0][table&3])
	e, o := s.split(src[0], src[4])
	l[0][0], l[4][0] = o.Sub(e), e
	e, o = s.split(src[1], src[5])
	l[0][1], l[4][1] = o.Sub(e), e
	e, o = s.split(src[2], src[6])
	l[0][2], l[4][2] = o.Sub(e), e
	e, o = s.split(src[3], src[7])
	l[0][3], l[4][3] = o.Sub(e), e
}

// The kernels below take each step for several operands in a row, since a step waits long for the one before it.

// twoGates adds eq·(p0·q1 + (p1 + λ·q1)·q0) to the sums, for sixteen pairs.
func (r *floatRound) twoGates(f *floatScratch, eq *[2]cut) {
	n, l := 2, &r.lambda
	if r.atZero {
		n = 4
	}
	for i := 0; i < n; i += 2 {
		cutWords(&f.cuts[i&2], wordsOf(&f.lines[i>>1&1][q0]))
		cutWords(&f.cuts[i&2+1], wordsOf(&f.lines[i>>1&1][q1]))
	}
	for i := range n {
		g, t := &f.lines[i>>1&1], &f.wides[0][i&3]
		half(halfOf(&g[p1], i&1)).store(t)
		x := half(halfOf(&g[q1], i&1))
		timesOnto(x.a, x.b, x.c, x.d, l, l, l, l, t, t)
	}
	for i := range n {
		t, u, v, z := &f.wides[0][i&3], &f.cuts[i&2][i&1], &f.cuts[i&2+1][i&1], half(halfOf(&f.lines[i>>1&1][p0], i&1))
		timesSum(t[0], t[1], t[2], t[3], z.a, z.b, z.c, z.d, u, u, u, u, v, v, v, v, t)
	}
	for i := range n {
		e := &eq[i&1]
		f.sums[i>>1&1][i&1].weigh(&f.wides[0][i&3], e, e, e, e)
	}
}

// fourGates adds eq·U·V at five points, and eq·(a + b)·(c + d) at two, for half a pack: see fourSums.
func (r *floatRound) fourGates(f *floatScratch, j int, eq *cut) {
	slopes, zeros, zero, cuts := &f.lines[0], &f.lines[1], &kf.zero, at[[8]cut](&f.cuts)
	for side := range f.wides {
		x := half(halfOf(&slopes[2*side+1], j))
		cuts[3*side].set(x.a, x.b, x.c, x.d)
		x = half(halfOf(&zeros[2*side+1], j))
		cuts[3*side+1].set(x.a, x.b, x.c, x.d)
		x = half(halfOf(&zeros[2*side+1], j)).add(half(halfOf(&slopes[2*side+1], j)))
		cuts[3*side+2].set(x.a, x.b, x.c, x.d)
	}
	for side := range f.wides {
		u, c, x := &f.wides[side], &cuts[3*side], half(halfOf(&slopes[2*side], j))
		timesOnto(x.a, x.b, x.c, x.d, c, c, c, c, zero, &u[0])
		c, x = &cuts[3*side+1], half(halfOf(&zeros[2*side], j))
		timesOnto(x.a, x.b, x.c, x.d, c, c, c, c, &r.lessT2, &u[1])
		c, x = &cuts[3*side+2], half(halfOf(&zeros[2*side], j)).add(half(halfOf(&slopes[2*side], j)))
		timesOnto(x.a, x.b, x.c, x.d, c, c, c, c, &r.lessT2, &u[2])
	}
	for side := range f.wides {
		u, a, b := &f.wides[side], 2*side, 2*side+1
		half(halfOf(&slopes[a], j)).add(half(halfOf(&slopes[b], j))).store(&u[5])
		half(halfOf(&zeros[a], j)).add(half(halfOf(&zeros[b], j))).add(load(&r.less2T)).store(&u[6])
		twice, atZero, atOne := load(&u[0]).add(load(&u[0])), load(&u[1]), load(&u[2])
		step := atOne.sub(atZero)
		atZero.sub(step).add(twice).store(&u[3])
		atOne.add(step).add(twice).store(&u[4])
	}
	for i := range f.wides[1] {
		v := &f.wides[1][i]
		cuts[i].set(v[0], v[1], v[2], v[3])
	}
	for i := range f.wides[0] {
		u, c := &f.wides[0][i], &cuts[i]
		timesOnto(u[0], u[1], u[2], u[3], c, c, c, c, zero, u)
	}
	for i := range f.wides[0] {
		f.sums[i][j&1].weigh(&f.wides[0][i], eq, eq, eq, eq)
	}
}

// addInFloats writes the sums of a whole block of gates into half a block of the layer above. It leaves out the ratio.
func addInFloats(dst, src *gates, s *scratch) {
	f := &s.floats
	for i := range maxBlock / 2 {
		g := [4]*[2]pack16{at[[2]pack16](&src[0][2*i]), at[[2]pack16](&src[1][2*i]), at[[2]pack16](&src[2][2*i]), at[[2]pack16](&src[3][2*i])}
		for n := range 2 {
			cutWords(&f.cuts[2*n], wordsOf(&g[q0][n]))
			cutWords(&f.cuts[2*n+1], wordsOf(&g[q1][n]))
		}
		for n := range 4 { // halves of a pack
			u, v, x, z := &f.cuts[n&2][n&1], &f.cuts[n&2+1][n&1], half(halfOf(&g[p1][n>>1], n&1)), half(halfOf(&g[p0][n>>1], n&1))
			timesSum(x.a, x.b, x.c, x.d, z.a, z.b, z.c, z.d, u, u, u, u, v, v, v, v, &f.wides[0][n])
			x = half(halfOf(&g[q0][n>>1], n&1))
			timesOnto(x.a, x.b, x.c, x.d, v, v, v, v, &kf.zero, &f.wides[1][n])
		}
		storeSplit(at[pack16](&dst[p0][i]), at[pack16](&dst[p1][i]), &f.wides[0])
		storeSplit(at[pack16](&dst[q0][i]), at[pack16](&dst[q1][i]), &f.wides[1])
	}
	archsimd.ClearAVXUpperBits()
}

// storeSplit takes a factor of 2^32 off 32 products, and deals their words into the even and the odd. 2^-32 is -127/256,
// and a multiple of 2^-24 less P times its fraction is the integer that it equals in the field.
func storeSplit(even, odd *pack16, x *[7]wide) {
	k := kf
	s, p, scale, minusP, magic := splitter{k.evens, k.odds}, k.p, k.fromMontgomery, k.minusP, k.magic
	word := func(x f64x8) u32x16 {
		x = x.Mul(scale)
		return x.RoundScaledResidue(0).MulAdd(minusP, x).Add(magic).AsUint32x16()
	}
	for i := range even {
		e, o := s.split(word(x[0][i]).ConcatPermute(word(x[1][i]), s.evens), word(x[2][i]).ConcatPermute(word(x[3][i]), s.evens))
		even[i], odd[i] = e.Min(e.Add(p)), o.Min(o.Add(p))
	}
}
