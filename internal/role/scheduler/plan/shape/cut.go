package shape

import "slices"

// A Node is one proof in a batch's tree.
type Node struct {
	Kind     Kind
	Children []int
	// Links are the tensors whose commitments its proof exposes, and Reads those of
	// them that a slice is given. It writes the rest.
	Links, Reads []int
}

// A Cut is the tree of proofs for one way of cutting a model into slices.
type Cut struct {
	// Nodes has children before their parents. The last is of the kind Stack.
	Nodes  []Node
	Slices int
	// InTurn lists the slices' nodes, in the order in which the forward pass goes through them.
	InTurn []int
	// Number is what the driver calls the cut. It is Slices, unless the driver changes it.
	Number int
	// Parent is by node, and -1 for the last.
	Parent []int
	// Writer is the leaf whose proof vouches for a tensor. That of the model's
	// inputs is the ends, which ties them to the requests.
	Writer map[int]int
	// Position is how far along its kind each node is, from 0 up to 1.
	Position []float64
	// Order lists the nodes as they should be started: the nearer the last join the
	// sooner, and the ends before the slices.
	Order []int

	height []int // 0 for the leaves
}

// NewCut works out what follows from a tree.
func NewCut(nodes []Node) *Cut {
	n := len(nodes)
	c := &Cut{Nodes: nodes, Parent: make([]int, n), Writer: map[int]int{}, Position: make([]float64, n), height: make([]int, n)}
	var count [Kinds]int
	for i, node := range nodes {
		c.Parent[i], c.Position[i] = -1, float64(count[node.Kind])
		count[node.Kind]++
		if c.Order = append(c.Order, i); node.Kind == Slice {
			c.InTurn = append(c.InTurn, i)
		}
		for _, child := range node.Children {
			c.Parent[child], c.height[i] = i, max(c.height[i], c.height[child]+1)
		}
		for _, tensor := range node.Links {
			_, known := c.Writer[tensor]
			if node.Kind == Slice && !slices.Contains(node.Reads, tensor) || node.Kind == Ends && !known {
				c.Writer[tensor] = i
			}
		}
	}
	for i, node := range nodes {
		c.Position[i] /= float64(count[node.Kind])
	}
	c.Slices, c.Number = count[Slice], count[Slice]
	slices.SortStableFunc(c.Order, func(a, b int) int {
		if c.height[a] != c.height[b] {
			return c.height[b] - c.height[a]
		}
		return int(nodes[b].Kind) - int(nodes[a].Kind)
	})
	return c
}

// Task names a node's task.
func (c *Cut) Task(node int) Task { return Task{c.Nodes[node].Kind, node} }
