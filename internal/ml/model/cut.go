package model

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A cut is balanced for a typical batch. That has typicalRows requests, or fewer if those would cost more than
// typicalCost nanoseconds.
const (
	typicalRows = 2000
	typicalCost = 60e9
)

// Cut returns min(n, layers) slices, and at least one, of about equal cost. A
// layer is a product, with the rearrangements before it and the functions that follow it.
//
// A batch waits for its most expensive slice, so Cut keeps that within a tenth of the least possible cost. Among
// such cuts it takes the one whose costs have the least sum of squares, which favours even slices and few links.
// It uses integers only, so every machine cuts alike.
func (m *Model) Cut(n int) []Slice {
	starts := m.layerStarts()
	layers := len(starts) - 1
	n = max(1, min(n, layers))
	costs := m.sliceCosts(starts, layers-n+1)

	dearest, _ := partition(costs, n, func(before, cost int64) int64 { return max(before, cost) })
	unit := dearest>>20 + 1 // keeps the squares small
	_, ends := partition(costs, n, func(before, cost int64) int64 {
		if cost > dearest+dearest/10 {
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

// Layers counts the layers.
func (m *Model) Layers() int { return len(m.layerStarts()) - 1 }

// A lookup or an elementwise product begins a layer only after so many nanoseconds of each request, and after one part in
// lesserLayers of the whole model. Float arithmetic has some for every operation, and a slice for each would be a waste.
const (
	leastLayer   = 1e6
	lesserLayers = 512
)

// layerStarts returns the index of each layer's first op, and then len(m.Ops). Both sides of a cut commit to what crosses
// it, so a layer begins where the fewest values do: before the Sums that lead to its product, and perhaps before
// Gathers too. A lesser layer may begin anywhere in the later part of the one before.
func (m *Model) layerStarts() []int {
	least, crossing := max(leastLayer, m.Cost(Slice{0, len(m.Ops)}).PerRequest/lesserLayers), m.crossing()
	starts, seen := []int{0}, false
	spent := make([]int64, len(m.Ops)+1) // by the ops before each
	afterFunction, beforeSums := 0, 0
	for i, op := range m.Ops {
		last := starts[len(starts)-1]
		major, lesser := beginsLayer(op.Func)
		if (major && seen || lesser && spent[i]-spent[last] >= least) && afterFunction > last {
			from, to := afterFunction, beforeSums
			for !major && spent[from-1]-spent[last] >= least/2 {
				from, to = from-1, i
			}
			starts = append(starts, from+slices.Index(crossing[from:], slices.Min(crossing[from:to+1])))
		}
		seen, spent[i+1] = seen || major || lesser, spent[i]+op.Func.cost(m, &m.Tensors[op.Out]).PerRequest
		switch op.Func.(type) {
		case *Sum:
		case *Gather:
			beforeSums = i + 1
		default:
			afterFunction, beforeSums = i+1, i+1
		}
	}
	return append(starts, len(m.Ops))
}

// crossing counts, for each op, the values that earlier ops write and that it or later ones read.
func (m *Model) crossing() []int {
	counts, isRead := make([]int, len(m.Ops)+1), make([]bool, len(m.Tensors))
	for i, op := range slices.Backward(m.Ops) {
		if counts[i] = counts[i+1]; isRead[op.Out] {
			counts[i] -= m.Tensors[op.Out].Shape.Len()
		}
		for _, t := range op.In() {
			if !isRead[t] && m.Tensors[t].Constant == nil {
				counts[i], isRead[t] = counts[i]+m.Tensors[t].Shape.Len(), true
			}
		}
	}
	for i, op := range m.Ops {
		if _, ok := op.Func.(*Shift); ok { // A slice that began here would prove the quotients of its Exponent again.
			counts[i] += 2 * m.Tensors[op.Out].Shape.Len()
		}
	}
	return counts
}

// beginsLayer is false twice for a function that belongs to the layer before it.
func beginsLayer(f Func) (major, lesser bool) {
	switch f := f.(type) {
	case *Sum:
		return slices.ContainsFunc(f.Terms, func(t tensor.Term) bool { return len(t.Factors) == 2 && len(t.Summed) > 0 }), f.Multiplies()
	case *Gather:
		return false, true
	case *Steps, *Requantize, *Table, *Divide, *Max, *Exponent, *Shift, *Curve, *Softmax:
		return false, false
	}
	return true, false
}

// sliceCosts returns at [i][j] what a typical batch pays for the slice of layers
// i to i+j, for slices of at most longest layers.
func (m *Model) sliceCosts(starts []int, longest int) [][]int64 {
	whole := m.Cost(Slice{0, len(m.Ops)})
	rows := int(max(1, min(typicalRows, typicalCost/(1+whole.Batch(1)-whole.PerBatch))))
	layers := make([]int64, len(starts)-1)
	for i := range layers {
		layers[i] = m.Cost(Slice{starts[i], starts[i+1]}).Batch(rows)
	}
	costs := make([][]int64, len(layers))
	paid := slices.Repeat([]int{-1}, len(m.Tensors)) // the last i whose slices hold the tensor
	inputs := make([][]TensorID, len(m.Ops))
	for i := range inputs {
		inputs[i] = m.Ops[i].In()
	}
	for i := range costs {
		var cost int64
		for layer := i; layer < min(len(costs), i+longest); layer++ {
			cost += layers[layer]
			for op := starts[layer]; op < starts[layer+1]; op++ {
				for _, t := range inputs[op] {
					if paid[t] != i && m.Tensors[t].Constant == nil { // the slices on both sides commit to it
						cost += 2 * costCommit * int64(rows) * int64(m.Tensors[t].Shape.Len())
					}
					paid[t] = i
				}
				paid[m.Ops[op].Out] = i
			}
			costs[i] = append(costs[i], cost)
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
