package plan

import "slices"

// A Kind is a kind of task.
type Kind uint8

const (
	Run Kind = iota // one chunk of rows of the forward pass
	Slice
	Ends
	Join
	Root
	kinds
)

func (k Kind) String() string { return [kinds]string{"run", "slice", "ends", "join", "root"}[k] }

// A Shape is all that scheduling needs to know of a model.
type Shape struct {
	// Nodes is the tree of proofs. Children come before parents; the last is the root.
	Nodes []Node
	// Classes are the sizes that a batch may have, ascending.
	Classes []Class
	// RowBytes is the size of one request's input and output.
	RowBytes int
	// Resident is the memory that a prover needs to keep the version loaded.
	Resident int64
}

// A Node is one proof in a batch's tree.
type Node struct {
	Kind     Kind
	Children []int
	// Links are the tensors whose commitments its proof exposes, and Reads those of
	// them that a slice is given. It writes the rest.
	Links, Reads []int
}

// A Class is one size of batch, and what its forward pass and nodes should cost.
type Class struct {
	Rows  int
	Run   Cost
	Nodes []Cost
}

// A Cost is a prediction. Only ratios of CoreSeconds matter: see Times.
type Cost struct {
	CoreSeconds float64
	Memory      int64
}

// A layout is a Shape, with what follows from it.
type layout struct {
	Shape
	parent []int // -1 for the root
	height []int // 0 for the slices and the ends
	// writer is the leaf whose proof vouches for a tensor. That of the model's
	// inputs is the ends, which ties them to the requests.
	writer map[int]int
	// place is how far along its kind a node is, from 0 up to 1.
	place []float64
	// order lists the nodes as they should be started: the nearer the root the
	// sooner, and the ends, being the longest leaf, before the slices.
	order []int
	count [kinds]int
}

func newLayout(s Shape) *layout {
	n := len(s.Nodes)
	l := &layout{Shape: s, parent: make([]int, n), height: make([]int, n), place: make([]float64, n), writer: map[int]int{}}
	for i, node := range s.Nodes {
		l.parent[i], l.place[i] = -1, float64(l.count[node.Kind])
		l.count[node.Kind]++
		l.order = append(l.order, i)
		for _, child := range node.Children {
			l.parent[child], l.height[i] = i, max(l.height[i], l.height[child]+1)
		}
		for _, tensor := range node.Links {
			_, known := l.writer[tensor]
			if node.Kind == Slice && !slices.Contains(node.Reads, tensor) || node.Kind == Ends && !known {
				l.writer[tensor] = i
			}
		}
	}
	for i, node := range s.Nodes {
		l.place[i] /= float64(l.count[node.Kind])
	}
	slices.SortStableFunc(l.order, func(a, b int) int {
		if l.height[a] != l.height[b] {
			return l.height[b] - l.height[a]
		}
		return int(s.Nodes[b].Kind) - int(s.Nodes[a].Kind)
	})
	return l
}

// A Chunk is the rows from Lo up to Hi of a forward pass.
type Chunk struct{ Lo, Hi int }

const (
	// A chunk's outputs must fit in one message, and a batch's rows in the scheduler's memory
	// and in one segment.
	chunkRows     = 512
	chunkBytes    = 4 << 20
	maxChunks     = 32
	maxBatchBytes = 64 << 20
)

// Deliverable reports whether the inputs and outputs of a batch of so many rows are small enough.
func (s *Shape) Deliverable(rows int) bool { return rows*s.RowBytes <= maxBatchBytes }

// Chunks splits the forward pass of so many requests in a batch of so many rows.
// All padding rows are alike, so only the first is run. The split depends on
// nothing else, so that the next scheduler arrives at the same one.
func (s *Shape) Chunks(requests, rows int) []Chunk {
	total := min(requests+1, rows)
	count := max((total+chunkRows-1)/chunkRows, (total*s.RowBytes+chunkBytes-1)/chunkBytes)
	split := make([]Chunk, min(count, maxChunks, total))
	for i := range split {
		split[i] = Chunk{i * total / len(split), (i + 1) * total / len(split)}
	}
	return split
}

// runCost is one chunk's part of the forward pass. A small model's is over sooner
// than its messages are, so they count too.
func (c *Class) runCost(chunk Chunk) Cost {
	const messages = 0.02
	part := float64(chunk.Hi-chunk.Lo) / float64(c.Rows)
	return Cost{messages + c.Run.CoreSeconds*part, int64(float64(c.Run.Memory) * part)}
}

func (c *Class) coreSeconds() float64 {
	total := c.Run.CoreSeconds
	for _, cost := range c.Nodes {
		total += cost.CoreSeconds
	}
	return total
}

// memory is that of the largest task.
func (c *Class) memory() (bytes int64) {
	for _, cost := range c.Nodes {
		bytes = max(bytes, cost.Memory)
	}
	return bytes
}
