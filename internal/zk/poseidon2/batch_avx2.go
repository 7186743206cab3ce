//go:build goexperiment.simd && amd64

package poseidon2

import (
	"simd/archsimd"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// With AVX2 a batch holds Montgomery words, eight to a vector. Unlike AVX-512, it has a
// widening multiplication that Go exposes, and integers take fewer instructions than floats.
// A word is in [0, P) unless it is called signed.
type words [batchRows / 8]wordGroup

type (
	u32x8 = archsimd.Uint32x8
	i32x8 = archsimd.Int32x8
	f32x8 = archsimd.Float32x8
)

// A wordGroup is a floatGroup of words. In the partial rounds state[0] is signed.
type wordGroup struct {
	input, state [WideWidth]u32x8
	sums         [4]u32x8
	cubed, rest  u32x8
	singles      [singleCount]u32x8
	pairMeans    [2][pairCount]u32x8
}

// wordConstants holds each constant of an instance in every lane.
type wordConstants struct {
	p, inverse u32x8
	// The round constants, less P.
	full    [FullRounds][WideWidth]u32x8
	partial [widePartialRounds + 1]u32x8 // the last stands for zero

	partialConstants
	width, partialRounds int
}

var narrowWords, wideWords = newWordConstants(Narrow), newWordConstants(Wide)

func newWordConstants(p *Instance) *wordConstants {
	k := newAligned[wordConstants]()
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
	k.partialConstants.set(p)
	return k
}

func (b *words) permute(k *wordConstants, sboxes []*column) {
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

// trim takes a sum in [0, 2P) to [0, P). The addition is left to the caller because an inlined
// call costs a NOP unless its line has an instruction of its own.
func trim(a, p u32x8) u32x8 { return a.Min(a.Sub(p)) }

// unsigned takes a word in [-P, P) to [0, P).
func unsigned(a, p u32x8) u32x8 { return a.Min(a.Add(p)) }

// unshuffle undoes, or does, what a product does to the order of the lanes.
func unshuffle(a u32x8) u32x8 { return a.PermuteScalarsGrouped(0, 2, 1, 3) }

type montgomery8 struct{ p, inverse i32x8 }

func newMontgomery8(k *wordConstants) montgomery8 {
	return montgomery8{k.p.AsInt32x8(), k.inverse.AsInt32x8()}
}

// multiple is the multiple of P that has the low halves of some products. For products below
// 2^31·P in size, the high halves then differ by a signed word in (-P, P).
func (m montgomery8) multiple(products i32x8) i32x8 {
	return products.MulWidenEven(m.inverse).AsInt32x8().MulWidenEven(m.p).AsInt32x8()
}

// cube takes a signed word in [-P, P). It exchanges the middle lanes of every four, which is
// harmless in a full round, since all elements are shuffled alike, and undone by the next.
func (m montgomery8) cube(signed u32x8) u32x8 {
	even := signed.AsInt32x8()
	odd, a := even.PermuteScalarsGrouped(1, 1, 3, 3), even.MulWidenEven(even).AsInt32x8()
	b := odd.MulWidenEven(odd).AsInt32x8()
	a = a.Sub(m.multiple(a)).PermuteScalarsGrouped(1, 1, 3, 3).MulWidenEven(even).AsInt32x8()
	b = b.Sub(m.multiple(b)).PermuteScalarsGrouped(1, 1, 3, 3).MulWidenEven(odd).AsInt32x8()
	x := a.Sub(m.multiple(a)).ConcatPermuteScalarsGrouped(1, 3, 5, 7, b.Sub(m.multiple(b))).AsUint32x8()
	return x.Min(x.Add(m.p.AsUint32x8()))
}

// scale multiplies any signed word by c, which is the same in every lane.
func (m montgomery8) scale(signed, c u32x8) u32x8 {
	a := signed.AsInt32x8()
	low, high := a.InterleaveLoGrouped(a).MulWidenEven(c.AsInt32x8()).AsInt32x8(), a.InterleaveHiGrouped(a).MulWidenEven(c.AsInt32x8()).AsInt32x8()
	x := low.Sub(m.multiple(low)).ConcatPermuteScalarsGrouped(1, 3, 5, 7, high.Sub(m.multiple(high))).AsUint32x8()
	return x.Min(x.Add(m.p.AsUint32x8()))
}

func vectors(c *column) *[len(words{})]u32x8 { return (*[len(words{})]u32x8)(unsafe.Pointer(c)) }

func (b *words) load(i int, src *column) {
	v := vectors(src)
	b[0].input[i], b[1].input[i], b[2].input[i], b[3].input[i] = v[0], v[1], v[2], v[3]
}

func (b *words) storeOutput(dst *column, i int) {
	p, v := narrowWords.p, vectors(dst)
	for g := range b {
		v[g] = trim(trim(b[g].state[i].Add(b[g].sums[i&3]), p).Add(b[g].input[i]), p)
	}
}

// storeSBox sets dst to element i of the state, plus a round constant.
func (b *words) storeSBox(dst *column, i int, c *u32x8, shuffled bool) {
	p, v := narrowWords.p, vectors(dst)
	for g := range b {
		x := unsigned(trim(b[g].state[i].Add(b[g].sums[i&3]), p).Add(*c), p)
		if shuffled {
			x = unshuffle(x)
		}
		v[g] = x
	}
}

// mixInput sets the state to the external layer of the input.
func (b *words) mixInput(k *wordConstants) {
	p := k.p
	for i := 0; i < k.width; i += 4 {
		for n, s, in := len(b), (*[4]u32x8)(b[0].state[i:]), (*[4]u32x8)(b[0].input[i:]); n > 0; n, s, in = n-1, nextWords(s), nextWords(in) {
			w, x, y, z := in[0], in[1], in[2], in[3]
			wx, yz := trim(w.Add(x), p), trim(y.Add(z), p)
			all := trim(wx.Add(yz), p)
			x, z = trim(all.Add(x), p), trim(all.Add(z), p)
			s[0], s[1], s[2], s[3] = trim(x.Add(wx), p), trim(x.Add(trim(y.Add(y), p)), p), trim(z.Add(yz), p), trim(z.Add(trim(w.Add(w), p)), p)
		}
	}
	b.sumBlocks(k)
}

func (b *words) sumBlocks(k *wordConstants) {
	p := k.p
	for gs := b[:]; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		t0, t1 := trim(trim(s[0].Add(s[4]), p).Add(trim(s[8].Add(s[12]), p)), p), trim(trim(s[1].Add(s[5]), p).Add(trim(s[9].Add(s[13]), p)), p)
		t2, t3 := trim(trim(s[2].Add(s[6]), p).Add(trim(s[10].Add(s[14]), p)), p), trim(trim(s[3].Add(s[7]), p).Add(trim(s[11].Add(s[15]), p)), p)
		if k.width == WideWidth {
			t0, t1 = trim(t0.Add(trim(s[16].Add(s[20]), p)), p), trim(t1.Add(trim(s[17].Add(s[21]), p)), p)
			t2, t3 = trim(t2.Add(trim(s[18].Add(s[22]), p)), p), trim(t3.Add(trim(s[19].Add(s[23]), p)), p)
		}
		sums[0], sums[1], sums[2], sums[3] = t0, t1, t2, t3
	}
}

func (b *words) fullRound(k *wordConstants, c *[WideWidth]u32x8) {
	for i := 0; i < k.width; i += 4 {
		b.cubeAndMix(k, (*[4]u32x8)(b[0].state[i:]), (*[4]u32x8)(c[i:]))
	}
	b.sumBlocks(k)
}

// cubeAndMix takes one block of every group, which is s in the first. The block's matrix is
// written out again because a function of that size is not inlined.
func (b *words) cubeAndMix(k *wordConstants, s, c *[4]u32x8) {
	m := newMontgomery8(k)
	p := m.p.AsUint32x8()
	for n, t := len(b), &b[0].sums; n > 0; n, s, t = n-1, nextWords(s), nextWords(t) {
		w, x := m.cube(trim(s[0].Add(t[0]), p).Add(c[0])), m.cube(trim(s[1].Add(t[1]), p).Add(c[1]))
		y, z := m.cube(trim(s[2].Add(t[2]), p).Add(c[2])), m.cube(trim(s[3].Add(t[3]), p).Add(c[3]))
		wx, yz := trim(w.Add(x), p), trim(y.Add(z), p)
		all := trim(wx.Add(yz), p)
		x, z = trim(all.Add(x), p), trim(all.Add(z), p)
		s[0], s[1], s[2], s[3] = trim(x.Add(wx), p), trim(x.Add(trim(y.Add(y), p)), p), trim(z.Add(yz), p), trim(z.Add(trim(w.Add(w), p)), p)
	}
}

// nextWords returns the same place in the following group, which batchSpace has room for.
func nextWords[T any](p *T) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(wordGroup{})))
}
