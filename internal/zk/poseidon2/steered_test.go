package poseidon2

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// inverse returns the inverse of a linear layer, by Gauss-Jordan elimination.
func inverse(width int, layer func([]field.Elem)) func([]field.Elem) {
	rows := make([][]field.Elem, width) // each is layer(x) ‖ x, and ends as a unit vector and its preimage
	for i := range rows {
		rows[i] = make([]field.Elem, 2*width)
		rows[i][i], rows[i][width+i] = field.One, field.One
		layer(rows[i][:width])
	}
	addTo := func(dst, src []field.Elem, c field.Elem) {
		for j := range dst {
			dst[j] = dst[j].Add(src[j].Mul(c))
		}
	}
	for i, pivot := range rows {
		addTo(pivot, pivot, pivot[i].Inv().Sub(field.One))
		for j, row := range rows {
			if j != i {
				addTo(row, pivot, row[i].Neg())
			}
		}
	}
	return func(state []field.Elem) {
		image := slices.Clone(state)
		clear(state)
		for i, x := range image {
			addTo(state, rows[i][width:], x)
		}
	}
}

// undoings lists, for each step of the permutation in order, the function that undoes it.
func undoings(p *Instance) []func([]field.Elem) {
	external, internal := inverse(p.Width, External), inverse(p.Width, p.Internal)
	steps := []func([]field.Elem){external}
	round := func(constants []field.Elem, layer func([]field.Elem)) {
		each := func(f func(x, c field.Elem) field.Elem) func([]field.Elem) {
			return func(state []field.Elem) {
				for i, c := range constants {
					state[i] = f(state[i], c)
				}
			}
		}
		cubeRoot := func(x, _ field.Elem) field.Elem { return x.Exp((2*field.P - 1) / 3) }
		steps = append(steps, each(field.Elem.Sub), each(cubeRoot), layer)
	}
	for r, constants := range p.Full {
		if r == FullRounds/2 {
			for i := range p.Partial {
				round(p.Partial[i:i+1], internal)
			}
		}
		round(constants, external)
	}
	return steps
}

// Whoever chooses a whole input can have any state at one step, by running the permutation
// backwards. No such state may make processors disagree.
func TestExtremeStatesAtEveryStep(t *testing.T) {
	const each = 8 * kerneltest.Styles
	for _, p := range []*Instance{Narrow, Wide} {
		steps := undoings(p)
		in := make([][]field.Elem, p.Width)
		var children, want []Digest
		for row := range each * (len(steps) + 1) {
			state := kerneltest.NewSource(uint64(row)).Elems(p.Width)
			last := Digest(state)
			for _, undo := range slices.Backward(steps[:row/each]) {
				undo(state)
			}
			for i, x := range state {
				if in[i] = append(in[i], x); i%digestSize == 0 {
					children = append(children, Digest(state[i:]))
				}
			}
			sum := Digest(state)
			p.permuteTraced(state, make([]field.Elem, p.SBoxes()))
			if row/each == len(steps) && Digest(state) != last {
				t.Fatal("the steps were not undone")
			}
			for i := range sum {
				sum[i] = sum[i].Add(state[i])
			}
			want = append(want, sum)
		}
		src := kerneltest.NewSource(0)
		wantSBoxes := src.Columns(p.SBoxes(), len(want))
		p.tracePlain(wantSBoxes, in, 0)

		kerneltest.EachCPU(t, func(t *testing.T) {
			got, sboxes, n := make([]Digest, len(want)), src.Columns(p.SBoxes(), len(want)), p.Width/digestSize
			p.CompressEach(got, children)
			p.Trace(sboxes, in)
			if !slices.Equal(got, want) || !slices.EqualFunc(sboxes, wantSBoxes, slices.Equal) {
				t.Errorf("width %d: a batch is wrong", p.Width)
			}
			for row := range got {
				p.CompressEach(got[row:][:1], children[n*row:][:n])
			}
			if !slices.Equal(got, want) {
				t.Errorf("width %d: a lone permutation is wrong", p.Width)
			}
		})
	}
}
