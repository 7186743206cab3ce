package model

import (
	"math"
	"slices"
)

// What proving costs a request, in units of one committed code.
const (
	costBoundary    = 1 // an element that a slice reads from outside, or writes
	costDense       = 3 // more for an element that a Dense writes
	costElementwise = 1 // more for one that a Unary or a Binary writes

	// A batch pays once for the weights and for each channel's steps.
	costWeight    = 1
	costChannel   = 1000
	costTableStep = 4 // of an embedding, whose channels can have any number
	typicalBatch  = 2000
)

// Cut returns min(n, layers) slices, and at least one, of about equal cost. A
// layer is a Dense and the elementwise ops that follow it.
//
// The dearest slice is as cheap as it can be, since a batch waits for it. Among
// such cuts, Cut takes the most even one. It uses integers only, so every
// machine cuts alike.
func (m *Model) Cut(n int) []Slice {
	starts := m.layerStarts()
	layers := len(starts) - 1
	n = max(1, min(n, layers))
	costs := m.spanCosts(starts, layers-n+1)

	dearest, _ := partition(costs, n, func(before, cost int64) int64 { return max(before, cost) })
	unit := dearest>>20 + 1 // keeps the squares small
	_, ends := partition(costs, n, func(before, cost int64) int64 {
		if cost > dearest {
			return math.MaxInt64
		}
		return before + (cost/unit)*(cost/unit)
	})

	cut := make([]Slice, n)
	for i := range cut {
		cut[i] = Slice{First: starts[ends[i]], End: starts[ends[i+1]]}
	}
	return cut
}

// layerStarts returns the index of each layer's first op, and then len(m.Ops).
// Ops before the first Dense belong to its layer.
func (m *Model) layerStarts() []int {
	starts, seen := []int{0}, false
	for i, op := range m.Ops {
		if op.Dense != nil {
			if seen {
				starts = append(starts, i)
			}
			seen = true
		}
	}
	return append(starts, len(m.Ops))
}

// spanCosts returns at [i][j] what a typical batch pays for the slice of layers
// i to i+j, for slices of at most longest layers.
func (m *Model) spanCosts(starts []int, longest int) [][]int64 {
	costs := make([][]int64, len(starts)-1)
	paid := slices.Repeat([]int{-1}, len(m.Widths)) // the last i whose slices hold the tensor
	for i := range costs {
		var perRequest, perBatch int64
		for layer := i; layer < min(len(costs), i+longest); layer++ {
			for _, op := range m.Ops[starts[layer]:starts[layer+1]] {
				for _, t := range op.In {
					if paid[t] != i {
						paid[t] = i
						perRequest += costBoundary * int64(m.Widths[t])
					}
				}
				paid[op.Out] = i
				width := int64(m.Widths[op.Out])
				if op.Dense != nil {
					perRequest += (costBoundary + costDense) * width
					perBatch += costWeight*int64(len(op.Dense.Weights)) + costChannel*width
					for c := 0; op.Dense.selector && c < len(op.Dense.listed); c++ {
						perBatch += costTableStep * int64(len(op.Dense.listed[c]))
					}
				} else {
					perRequest += (costBoundary + costElementwise) * width
				}
			}
			costs[i] = append(costs[i], typicalBatch*perRequest+perBatch)
		}
	}
	return costs
}

// partition cuts the layers into n runs so that folding their costs with add,
// from zero, gives the least total. Run i is layers ends[i] up to ends[i+1].
func partition(costs [][]int64, n int, add func(before, cost int64) int64) (total int64, ends []int) {
	layers := len(costs)
	best := slices.Repeat([]int64{math.MaxInt64}, layers+1) // by layers covered
	best[0] = 0
	from := make([][]int, n)
	for run := range from {
		from[run] = make([]int, layers+1)
		next := slices.Repeat([]int64{math.MaxInt64}, layers+1)
		lastEnd := layers - (n - 1 - run) // leaves a layer for each later run
		for first := run; first < lastEnd; first++ {
			for end := first + 1; end <= lastEnd && best[first] < math.MaxInt64; end++ {
				if t := add(best[first], costs[first][end-first-1]); t < next[end] {
					next[end], from[run][end] = t, first
				}
			}
		}
		best = next
	}
	ends = make([]int, n+1)
	ends[n] = layers
	for run := n - 1; run >= 0; run-- {
		ends[run] = from[run][ends[run+1]]
	}
	return best[layers], ends
}
