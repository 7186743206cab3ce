package proof

import (
	"math"

	"github.com/sliceproof/sliceproof/receipt"
)

// Batches returns the classes in which one machine proves so many requests at the least predicted cost. A batch holds
// as many as its class has rows, or as are left, and never more than most. The manifest must have one class of length.
func (m *Manifest) Batches(requests, most int) (batches []receipt.Class) {
	classes := cardClasses(m.plans)
	costs := make([]float64, len(classes))
	for i, c := range classes {
		costs[i] = m.RunCost(c.Rows).CoreSeconds
		for node := range m.Tree(c.Cut()) {
			costs[i] += m.Cost(Task{Rows: c.Rows, Slices: c.Cut(), Node: node}).CoreSeconds
		}
	}
	left := func(n, class int) int { return max(0, n-min(classes[class].Rows, most)) }
	least, first := make([]float64, requests+1), make([]int, requests+1) // by the number of requests
	for n := 1; n <= requests; n++ {
		least[n] = math.Inf(1)
		for i, cost := range costs {
			if cost += least[left(n, i)]; cost < least[n] {
				least[n], first[n] = cost, i
			}
		}
	}
	for n := requests; n > 0; n = left(n, first[n]) {
		batches = append(batches, classes[first[n]])
	}
	return batches
}
