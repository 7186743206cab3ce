package model

import (
	"errors"
	"math"
	"slices"
)

// A Tree is a decision tree over a vector of integers. It has one more leaf than it has splits.
type Tree struct {
	Splits []Split // the root comes first, and each before its children
	// A leaf adds Values[w][leaf] to the output Targets[w].
	Targets []int
	Values  [][]int32
}

// A Split goes to its second child if a feature is in a set, and otherwise to its first.
type Split struct {
	Feature  int
	Set      Set
	Children [2]int // a split's place, or a leaf's with its bits inverted
}

// A Set of integers is an ascending list of edges. It holds x if an odd number of them are at most x.
// So {5} is all from 5 up, and {5, 6} is 5 alone.
type Set []int32

// Lowest is an edge that is below every feature.
const Lowest = math.MinInt32

// Has reports whether x is in the set.
func (s Set) Has(x int32) bool {
	if len(s) == 1 {
		return x >= s[0]
	}
	below, isEdge := slices.BinarySearch(s, x)
	return below%2 == 1 != isEdge
}

// Finite returns the set's edges but for Lowest.
func (s Set) Finite() []int32 {
	if len(s) > 0 && s[0] == Lowest {
		return s[1:]
	}
	return s
}

func (s Set) complement() Set {
	if finite := s.Finite(); len(finite) < len(s) {
		return finite
	}
	return append(Set{Lowest}, s...)
}

func (s Set) intersect(t Set) (both Set) {
	edges := slices.Concat(s, t)
	slices.Sort(edges)
	for _, x := range edges {
		if inside := len(both)%2 == 1; inside != (s.Has(x) && t.Has(x)) {
			both = append(both, x)
		}
	}
	return both
}

// A Condition says that a feature is in a set.
type Condition struct {
	Feature int
	Set     Set
}

// Boxes calls visit with each leaf's box: the conditions that hold of exactly those features that
// reach it. So any features are in one box, and in no other.
func (t *Tree) Boxes(visit func(leaf int, box []Condition)) {
	var descend func(node int, box []Condition)
	descend = func(node int, box []Condition) {
		if node < 0 {
			visit(^node, box)
			return
		}
		s := t.Splits[node]
		descend(s.Children[0], narrow(box, Condition{s.Feature, s.Set.complement()}))
		descend(s.Children[1], narrow(box, Condition{s.Feature, s.Set}))
	}
	descend(t.root(), nil)
}

// narrow returns a box with one more condition. It merges two conditions on the same feature if the result has no
// more edges than the larger of them, as with two lower bounds.
func narrow(box []Condition, c Condition) []Condition {
	narrowed := make([]Condition, 0, len(box)+1)
	for _, old := range box {
		if old.Feature == c.Feature {
			both := old.Set.intersect(c.Set)
			if len(both.Finite()) <= max(len(old.Set.Finite()), len(c.Set.Finite())) {
				c.Set = both
				continue
			}
		}
		narrowed = append(narrowed, old)
	}
	return append(narrowed, c)
}

func (t *Tree) root() int {
	if len(t.Splits) == 0 {
		return ^0
	}
	return 0
}

// descend sets each leaves[k] to the leaf that request k reaches, whose feature i is features[i·len(leaves) + k]. All requests
// go down a level at a time, and the usual split takes no branch, so that their loads overlap.
func (t *Tree) descend(leaves, features []int32) {
	for k := range leaves {
		leaves[k] = int32(t.root())
	}
	for arrived := int32(t.root()); arrived >= 0; {
		arrived = -1
		for k, node := range leaves {
			if node < 0 {
				continue
			}
			s, side := &t.Splits[node], 0
			x := features[s.Feature*len(leaves)+k]
			if last := len(s.Set) - 1; uint(last) < 2 {
				side = int((int64(s.Set[0])-int64(x)-1)>>63^(int64(s.Set[last])-int64(x)-1)>>63&int64(last)) & 1
			} else if s.Set.Has(x) {
				side = 1
			}
			node = int32(s.Children[side])
			leaves[k], arrived = node, arrived&node
		}
	}
	for k := range leaves {
		leaves[k] = ^leaves[k]
	}
}

// MaxTreeDepth bounds the splits on the way to a leaf.
const MaxTreeDepth = 1 << 10

// check returns an error unless exactly one path leads to each split and to each leaf.
func (t *Tree) check(features, outputs int) error {
	leaves := len(t.Splits) + 1
	if leaves > MaxTableRows || len(t.Targets) == 0 || len(t.Values) != len(t.Targets) {
		return errors.New("a tree has too many leaves, or no values")
	}
	for w, target := range t.Targets {
		if target < 0 || target >= outputs || len(t.Values[w]) != leaves {
			return errors.New("a tree's values don't fit its leaves, or the outputs")
		}
	}
	depths := make([]int, 2*leaves-1) // of the leaves from the last, and then of the splits
	for i, s := range t.Splits {
		ascends := slices.IsSorted(s.Set) && len(slices.Compact(slices.Clone(s.Set))) == len(s.Set)
		if s.Feature < 0 || s.Feature >= features || !ascends {
			return errors.New("a split has no such feature, or its edges don't ascend")
		}
		if slices.ContainsFunc(s.Set.Finite(), func(edge int32) bool { return edge < 0 || edge > MaxTableRows }) {
			return errors.New("a split has an edge that is out of range")
		}
		for _, child := range s.Children {
			if child < -leaves || child >= len(t.Splits) || child >= 0 && child <= i || depths[leaves+child] > 0 {
				return errors.New("a tree's splits don't form a tree")
			}
			depths[leaves+child] = depths[leaves+i] + 1
		}
	}
	if slices.Max(depths) > MaxTreeDepth {
		return errors.New("a tree is too deep")
	}
	return nil
}
