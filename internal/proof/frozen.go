package proof

// The figures in this file decide which cuts and classes a model has, so they are part of every model's commitment.
// They must not change, however wrong they become as the prover gets faster. To predict better, change cost.go.

import "github.com/sliceproof/sliceproof/internal/zk/whir"

// frozen is what each unit of work took when the card's format was fixed.
var frozen = prices{
	perProof:      {4e6, 1 << 26},
	perEncoded:    {6, 4},
	perElement:    {2, 6},
	perRow:        {120, 64},
	perHeight:     {300, 0},
	perKey:        {2, 4},
	perKeyEncoded: {0, 4},
	perKeyRow:     {0, 64},
	perFraction:   {25, 18},
	perCounted:    {65, 18},
	perEntry:      {7, 32},
	perSettled:    {10, 56},
	perProduct:    {55, 48},
	perTensor:     {55_000, 0},
	perHash:       {2200, 1700},
	perWide:       {2700, 2400},
	perGate:       {320, 400},
	perByte:       {0, 1},
}

// frozenCost is a leaf's cost at those prices.
func (c class) frozenCost(node int) Cost {
	u := frozen.of(c.work(node))
	if c.Tree[node].Kind == Slice {
		p := c.Passes[node]
		u.time += int64(c.Rows)*(p.MulAdds/200+5*p.Values/2+8*p.Splits) + p.Constants/5 + 10*p.Values + 5000*p.Ops
	}
	return u.cost()
}

// perOpenedPair is the bytes that a large join takes for each sibling, or two extension elements of a
// row, in its children's first queries, with its share of the gates and of all else.
const perOpenedPair = 7 << 10

// joinMemory predicts the memory of a join of leaves before its circuit is recorded.
// Each link is a tree to climb, so it can be far more than any leaf's.
func (c class) joinMemory(node int) (bytes int64) {
	for _, child := range c.Tree[node].Children {
		for _, opening := range c.openings(child) {
			o := opening.Oracles[0]
			for _, l := range opening.trees {
				bytes += perOpenedPair * int64(o.Queries) * int64((l.Exts()+1)/2+l.LogRows+o.LogRate-o.Strata+1)
			}
		}
		if c.Tree[child].Kind <= Ends {
			for _, id := range c.Tree[child].Links {
				if size := c.Rows * c.Widths[id]; size <= 4*whir.MaxWhole { // it may be sent whole, at about a gate for each value
					bytes += perOpenedPair * int64(min(size, whir.MaxWhole)) / 4
				}
			}
		}
	}
	return bytes
}
