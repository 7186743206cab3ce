package model

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomChain has uneven layers, some with a residual sum.
func randomChain(r *rand.Rand, layers int) *Model {
	m := &Model{Widths: []int{1 + r.IntN(300)}}
	add := func(op Op, width int) {
		op.Out, m.Widths = TensorID(len(m.Widths)), append(m.Widths, width)
		m.Ops = append(m.Ops, op)
	}
	add(Op{In: []TensorID{0}, Unary: &Unary{}}, m.Widths[0])
	for range layers {
		x, skip := TensorID(len(m.Widths)-1), TensorID(r.IntN(len(m.Widths)))
		width, residual := 1+r.IntN(300), r.IntN(3) == 0
		if residual {
			width = m.Widths[skip]
		}
		add(Op{In: []TensorID{x}, Dense: &Dense{Weights: make([]int16, m.Widths[x]*width)}}, width)
		if residual {
			add(Op{In: []TensorID{skip, x + 1}, Binary: &Binary{}}, width)
		}
	}
	return m
}

// sliceCost is the cost model, written the slow way.
func sliceCost(m *Model, s Slice) (cost int) {
	touched := map[TensorID]bool{}
	for _, op := range m.Ops[s.First:s.End] {
		for _, t := range append(slices.Clone(op.In), op.Out) {
			touched[t] = true
		}
		if width := m.Widths[op.Out]; op.Dense != nil {
			cost += 2000*3*width + len(op.Dense.Weights) + 1000*width
		} else {
			cost += 2000 * width
		}
	}
	for t := range touched {
		cost += 2000 * m.Widths[t]
	}
	return cost
}

func TestCutMakesTheDearestSliceAsCheapAsItCanBe(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 60 {
		layers := 1 + r.IntN(9)
		m := randomChain(r, layers)
		starts := m.layerStarts()
		best := slices.Repeat([]int{math.MaxInt}, layers+1) // by number of slices
		for cuts := range uint(1) << (layers - 1) {
			dearest, first := 0, 0
			for layer := 1; layer <= layers; layer++ {
				if layer == layers || cuts>>(layer-1)&1 == 1 {
					dearest, first = max(dearest, sliceCost(m, Slice{first, starts[layer]})), starts[layer]
				}
			}
			best[bits.OnesCount(cuts)+1] = min(best[bits.OnesCount(cuts)+1], dearest)
		}
		for n := 1; n <= layers+2; n++ {
			cut, dearest, end := m.Cut(n), 0, 0
			for _, s := range cut {
				if s.First != end || s.End <= s.First || s.First > 0 && m.Ops[s.First].Dense == nil {
					t.Fatalf("%v doesn't cut between layers", cut)
				}
				dearest, end = max(dearest, sliceCost(m, s)), s.End
			}
			if len(cut) != min(n, layers) || end != len(m.Ops) || dearest != best[len(cut)] {
				t.Fatalf("%d layers in %d slices: got %v at cost %d", layers, n, cut, dearest)
			}
		}
	}
}
