package synth

import (
	"fmt"
	"math/rand/v2"
)

// InLineGroup is the Group of the listings of InLine.
const InLineGroup = "in-line"

// InLine lists n models such as score a claim while its sender waits. Trees and networks take turns, and the k-th has a
// share of 1/k. The networks have from 4,000 parameters to 250,000. The seed decides the shapes.
func InLine(n int, seed uint64) []Listing {
	random := rand.New(rand.NewPCG(seed, 3))
	listings := make([]Listing, n)
	for k := range listings {
		listings[k] = Listing{Name: fmt.Sprintf("in-line-%d-%d", seed, k), Group: InLineGroup, Share: 1 / float64(k+1)}
		if k%2 == 0 {
			listings[k].Generate = drawForest(random)
		} else {
			listings[k].Generate = drawNetwork(random, 6)
		}
	}
	return listings
}
