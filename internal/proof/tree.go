// Package proof is the tree of proofs for a batch: the slices, the ends that tie
// them to the requests, and the joins that verify their children inside a circuit. The last
// joins of many batches are proved together in a stack. Above that is the seal, which hides it.
//
// The tree's shape is fixed when a model is compiled. Every node has a key of its own, and a join's
// circuit has its children's keys as constants. So the package promises that the last join's key pins all
// of it: a child in the wrong place, of another model or of another size does not verify.
//
// The package imports slice, lower, model, tensor, receipt and zk.
package proof

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// A Kind is what a node of the tree proves.
type Kind int

// The kinds of node.
const (
	// Slice proves that some of the model's ops were run.
	Slice Kind = iota
	// Ends proves that the model's input and output tensors are the batch's leaves.
	Ends
	// Join proves that its children's proofs verify, and meet.
	Join
	// LastJoin spans all the leaves. It has no proof of its own, but is a Member of a stack.
	LastJoin
)

func (k Kind) String() string { return [...]string{"slice", "ends", "join", "last join"}[k] }

// A Node is one proof of a batch. The tree's leaves are the slices in order, and
// then the ends.
type Node struct {
	Kind     Kind  `json:"kind"`
	Children []int `json:"children,omitempty"`
	// The node spans the leaves from First up to, but not including, End.
	First int `json:"first"`
	End   int `json:"end"`
	// Reads is the tensors that a slice's prover must be given.
	Reads []model.TensorID `json:"reads,omitempty"`
	// Links is the tensors that are touched both inside the span and outside it, in
	// order. Their commitments are part of its statement. A tensor that only passes
	// a slice by costs it nothing.
	Links []model.TensorID `json:"links,omitempty"`
}

// maxArity bounds a join's children. More would save few joins and take longer.
const maxArity = 9

// grow builds the joins over the leaves.
func grow(leaves []Node) []Node {
	tree := slices.Clone(leaves)
	parent := func(lo, hi int) Node {
		n := Node{Kind: Join, First: tree[lo].First, End: tree[hi-1].End}
		for child := lo; child < hi; child++ {
			n.Children = append(n.Children, child)
		}
		outside := linksOf(slices.Concat(leaves[:n.First], leaves[n.End:]))
		for _, t := range linksOf(tree[lo:hi]) {
			if _, ok := slices.BinarySearch(outside, t); ok {
				n.Links = append(n.Links, t)
			}
		}
		return n
	}
	first := 0
	for n := len(tree); n > 1; n = len(tree) - first {
		joins := (n + maxArity - 1) / maxArity
		for j := range joins {
			tree = append(tree, parent(first+j*n/joins, first+(j+1)*n/joins))
		}
		first += n
	}
	tree[first].Kind = LastJoin
	return tree
}

// raise gives the tree one more level, so that its last join has only one child, and is small.
func raise(tree []Node) []Node {
	last := len(tree) - 1
	tree[last].Kind = Join
	return append(tree, Node{Kind: LastJoin, Children: []int{last}, End: tree[last].End})
}

// linksOf lists the links of any of the nodes, in order.
func linksOf(nodes []Node) []model.TensorID {
	set := map[model.TensorID]bool{}
	for _, n := range nodes {
		for _, t := range n.Links {
			set[t] = true
		}
	}
	return slices.Sorted(maps.Keys(set))
}
