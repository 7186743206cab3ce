package slice

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

// A lineSource returns line c of a matrix, either in buffer or where it is kept.
type lineSource func(c int, buffer field.Vec) field.Vec

// lines is the prover's side of a sum-check of Σ_c weights[c]·⟨a(c), h(c)⟩ over c. No line is longer than
// the one before it, and all that lies past their ends is zero.
//
// The matrices are far larger than any cache, so each round passes over them once, and the
// first are never stored: their sources make them again.
type lines struct {
	memory  *arena.Arena
	weights []field.Ext
	a, h    lineSource
	packs   []int          // of each line
	stored  [2][]field.Vec // a and h, once they have been folded
	// dots has each line's ⟨a, h⟩, and slopes that of the differences within each pair of lines.
	dots, slopes []field.Ext
}

func newLines(memory *arena.Arena, weights []field.Ext, packs []int, a, h lineSource) *lines {
	l := &lines{memory: memory, weights: weights, a: a, h: h, packs: packs, dots: make([]field.Ext, max(2, len(weights)))}
	l.pass(func(c int, buffers *[2]field.Vec, _ *[2]field.Vec) (a, h field.Vec) {
		a, h = l.a(c, buffers[0]), l.h(c, buffers[1])
		l.dots[c] = field.Dot(a, h)
		return a, h
	})
	return l
}

// pass gets each line, and computes the slopes.
func (l *lines) pass(line func(c int, buffers, spare *[2]field.Vec) (a, h field.Vec)) {
	l.slopes = make([]field.Ext, (len(l.packs)+1)/2)
	parallel.Ranges(len(l.slopes), max(1, 1<<12/l.packs[0]), func(lo, hi int) {
		var memory arena.Arena
		defer memory.Release()
		var buffers [3][2]field.Vec
		for i := range 6 {
			buffers[i/2][i%2] = arena.Make[field.Pack](&memory, l.packs[2*lo])
		}
		for pair := lo; pair < hi; pair++ {
			a, h := line(2*pair, &buffers[0], &buffers[2])
			if 2*pair+1 < len(l.packs) {
				a1, h1 := line(2*pair+1, &buffers[1], &buffers[2])
				n := len(a1)
				da, dh := buffers[1][0][:n], buffers[1][1][:n]
				field.Sub(da, a1, a[:n])
				field.Sub(dh, h1, h[:n])
				l.slopes[pair], a, h = field.Dot(da, dh), a[n:], h[n:]
			}
			if len(a) > 0 {
				l.slopes[pair] = l.slopes[pair].Add(field.Dot(a, h))
			}
		}
	})
}

// Vars implements sumcheck.Term.
func (l *lines) Vars() int { return poly.Vars(len(l.weights)) }

// Value implements sumcheck.Term.
func (l *lines) Value() field.Ext { return l.weights[0].Mul(l.dots[0]) }

// quadratic is the coefficients of ⟨a, h⟩ on the line through a pair.
func (l *lines) quadratic(pair int) []field.Ext {
	at0, at1, slope := l.dots[2*pair], l.dots[2*pair+1], l.slopes[pair]
	return []field.Ext{at0, at1.Sub(at0).Sub(slope), slope}
}

// Round implements sumcheck.Term.
func (l *lines) Round() (h sumcheck.Poly) {
	for pair := range l.slopes {
		q, weight := l.quadratic(pair), l.weights[2*pair]
		slope := l.weights[2*pair+1].Sub(weight)
		h = h.Plus(sumcheck.Poly{0: weight.Mul(q[0]), 2: weight.Mul(q[2]).Add(slope.Mul(q[1])), 3: slope.Mul(q[2])})
	}
	return h
}

// Fold implements sumcheck.Term.
func (l *lines) Fold(r field.Ext) {
	dots := make([]field.Ext, len(l.dots))
	for pair := range l.slopes {
		dots[pair] = poly.Horner(l.quadratic(pair), r)
	}
	for pair := range len(l.weights) / 2 {
		l.weights[pair] = poly.Lerp(l.weights[2*pair], l.weights[2*pair+1], r)
	}
	before, sources := l.packs, [2]lineSource{l.a, l.h}
	l.dots, l.weights, l.packs = dots, l.weights[:len(l.weights)/2], make([]int, len(l.slopes))

	// A folded line takes the place of the first of its pair.
	var folded [2][]field.Vec
	for c := range l.packs {
		l.packs[c] = before[2*c]
		for side := range folded {
			if l.stored[side] == nil {
				folded[side] = append(folded[side], arena.Make[field.Pack](l.memory, l.packs[c]))
			} else {
				folded[side] = append(folded[side], l.stored[side][2*c])
			}
		}
	}
	l.pass(func(c int, _, spare *[2]field.Vec) (a, h field.Vec) {
		for side, source := range sources {
			even, dst := source(2*c, spare[0]), folded[side][c]
			if 2*c+1 < len(before) {
				n := before[2*c+1]
				field.Sub(spare[1][:n], source(2*c+1, spare[1]), even[:n])
				field.AddScaled(dst[:n], even[:n], spare[1][:n], r)
				even, dst = even[n:], dst[n:]
			}
			field.Scale(dst, even, field.ExtOne.Sub(r))
		}
		return folded[0][c], folded[1][c]
	})
	l.stored = folded
	l.a = func(c int, _ field.Vec) field.Vec { return folded[0][c] }
	l.h = func(c int, _ field.Vec) field.Vec { return folded[1][c] }
}

// bands is lines for matrices that have a few long ones. Each band has some of their columns, so that cores can share a line.
type bands []*lines

const bandPacks = 1 << 9

func newBands(memory *arena.Arena, weights []field.Ext, a, h []field.Vec) bands {
	all := make(bands, (len(a[0])+bandPacks-1)/bandPacks)
	parallel.For(len(all), func(i int) {
		var packs []int
		for _, line := range a {
			if rest := len(line) - i*bandPacks; rest > 0 {
				packs = append(packs, min(rest, bandPacks))
			}
		}
		source := func(whole []field.Vec) lineSource {
			return func(c int, _ field.Vec) field.Vec { return whole[c][i*bandPacks:][:packs[c]] }
		}
		all[i] = newLines(memory, slices.Clone(weights), packs, source(a), source(h))
	})
	return all
}

// Vars implements sumcheck.Term.
func (b bands) Vars() int { return b[0].Vars() }

// Value implements sumcheck.Term.
func (b bands) Value() (sum field.Ext) {
	for _, band := range b {
		sum = sum.Add(band.Value())
	}
	return sum
}

// Round implements sumcheck.Term.
func (b bands) Round() (h sumcheck.Poly) {
	for _, band := range b {
		h = h.Plus(band.Round())
	}
	return h
}

// Fold implements sumcheck.Term.
func (b bands) Fold(r field.Ext) { parallel.For(len(b), func(i int) { b[i].Fold(r) }) }
