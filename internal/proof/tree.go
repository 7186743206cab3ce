// Package proof is the tree of proofs for a batch: the slices, the ends that tie
// them to the requests, the joins that verify their children inside a circuit,
// and the root.
//
// The tree's shape is fixed when a model is compiled. Every node has a key of its
// own, and a join's circuit has its children's keys as constants. So the root's
// key pins all of it, and a child in the wrong place, of another model or of
// another size has no key that it verifies under.
//
// The package imports model, receipt and zk.
package proof

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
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
	// Root is a Join of one child, in the fixed shape that a receipt carries.
	Root
)

func (k Kind) String() string { return [...]string{"slice", "ends", "join", "root"}[k] }

// A Node is one proof of a batch. The tree's leaves are the slices in order, and
// then the ends.
type Node struct {
	Kind     Kind  `json:"kind"`
	Children []int `json:"children,omitempty"`
	// Shared says that the node is one of the joins that have a circuit in common.
	Shared bool `json:"shared,omitempty"`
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

// grow builds the joins and the root over the leaves. The shared joins have so many
// children, and start at firsts.
func grow(leaves []Node, arity int, firsts []int) []Node {
	tree := slices.Clone(leaves)
	add := func(kind Kind, children []int) int {
		n := Node{Kind: kind, Children: children, First: tree[children[0]].First, End: tree[children[len(children)-1]].End}
		n.Links = outsideLinks(leaves, n.First, n.End)
		tree = append(tree, n)
		return len(tree) - 1
	}
	var level []int
	for leaf := range leaves {
		if level = append(level, leaf); arity > 0 && slices.Contains(firsts, leaf+1-arity) {
			rest := len(level) - arity
			level = append(level[:rest:rest], add(Join, level[rest:]))
			tree[len(tree)-1].Shared = true
		}
	}
	most := maxArity
	if arity > 0 {
		most += 2 // a join of their own would cost the ends and an odd slice more
	}
	for n := len(level); n > 1; n = len(level) {
		var above []int
		joins := (n + most - 1) / most
		for j := range joins {
			above = append(above, add(Join, level[j*n/joins:(j+1)*n/joins]))
		}
		level = above
	}
	add(Root, level)
	return tree
}

// outsideLinks lists the tensors that both some leaves and the others touch.
func outsideLinks(leaves []Node, first, end int) (links []model.TensorID) {
	outside := linksOf(slices.Concat(leaves[:first], leaves[end:]))
	for _, t := range linksOf(leaves[first:end]) {
		if _, ok := slices.BinarySearch(outside, t); ok {
			links = append(links, t)
		}
	}
	return links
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
