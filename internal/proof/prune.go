package proof

import (
	"math/bits"
	"slices"
)

// Every class costs a key for each node, to make and then to keep. So it must save something, at the frozen prices.
const (
	// leastTime is the core-seconds that a size between the powers of four must save, against twice that size.
	leastTime = 0.15
	// leastMemory is the bytes that a finer cut must take off the largest leaf, whose time goes with them.
	// For less, its larger join would cost more time than it saves.
	leastMemory = 128 << 20
)

// prune leaves out the classes that save too little, and the cuts that then have none. plans ascend by slices.
// The finest cut is the one that was asked for, so it keeps its smallest class at least.
func prune(plans []*plan) []*plan {
	coarser := map[int]int64{} // by rows: the largest leaf's memory, in the last cut that saved some
	for _, p := range plans {
		var kept []classKeys
		for i, keys := range p.Classes {
			own := class{p, keys}.leavesCost()
			if memory, ok := coarser[keys.Rows]; ok && memory-own.Memory < leastMemory {
				continue
			}
			coarser[keys.Rows] = own.Memory
			between := bits.Len(uint(keys.Rows))%2 == 0 && i+1 < len(p.Classes) && p.Classes[i+1].Rows == 2*keys.Rows
			if !between || (class{p, p.Classes[i+1]}).leavesCost().CoreSeconds-own.CoreSeconds >= leastTime {
				kept = append(kept, keys)
			}
		}
		if kept == nil && p == plans[len(plans)-1] {
			kept = p.Classes[:1]
		}
		p.Classes = kept
	}
	return slices.DeleteFunc(plans, func(p *plan) bool { return p.Classes == nil })
}

// leavesCost is the time of all the leaves, and the memory of the largest.
func (c class) leavesCost() (all Cost) {
	for node := range len(c.Slices) + 1 {
		cost := c.frozenCost(node)
		all = Cost{all.CoreSeconds + cost.CoreSeconds, max(all.Memory, cost.Memory)}
	}
	return all
}

// A join costs less by itself than in a stack, and beyond manyUnits that pays for a last join above it.
// roomyUnits leaves a margin to the largest stack, since only some classes are measured.
const manyUnits, roomyUnits = 5, 30

// fitStacks raises the tree if its last join would take too much of a stack. Within a lowering, that grows with the rows.
func (p *plan) fitStacks() {
	children := p.Tree[len(p.Tree)-1].Children
	ofLeaves := children[0] == 0
	exceeds := func(keys classKeys, units int) bool {
		c := class{p, keys}
		c.shapeCircuit(c.last())
		return c.units() > units
	}
	large := ofLeaves && exceeds(p.Classes[0], manyUnits) || !ofLeaves && len(children) > 4 // a join's verifier takes up to 3 units
	for i, keys := range p.Classes {
		if ofLeaves && i > 0 && (i+1 == len(p.Classes) || p.Classes[i+1].Lowering != keys.Lowering) {
			large = large || exceeds(keys, roomyUnits)
		}
	}
	if large {
		p.Tree = raise(p.Tree)
		for i := range p.Classes {
			p.Classes[i].Keys = append(p.Classes[i].Keys, nodeKey{})
		}
	}
}
