// Package shape is all that scheduling knows of a model: its cuts, the tree of tasks of each, and what
// those tasks should cost in each size of batch. It is plain data, and the package promises that it
// never changes once NewModel has returned it. It imports nothing of the project.
package shape

import (
	"fmt"
	"slices"
)

// Digest is unnamed so that other packages' digests can be assigned to and from it.
type Digest = [32]byte

// A Kind is a kind of task.
type Kind uint8

const (
	Run Kind = iota // one chunk of rows of the forward pass
	Slice
	Ends
	Join
	Stack // a batch's last join, which is proved in one stack with other batches'
	Kinds // the number of kinds
)

func (k Kind) String() string { return [Kinds]string{"run", "slice", "ends", "join", "stack"}[k] }

// IsLeaf reports whether tasks of this kind are the leaves of the tree of proofs.
func (k Kind) IsLeaf() bool { return k == Slice || k == Ends }

// A Task names a chunk of a batch's forward pass, or a node of its tree.
type Task struct {
	Kind  Kind
	Index int
}

func (t Task) String() string { return fmt.Sprint(t.Kind, " ", t.Index) }

// A Model is one version of a model.
type Model struct {
	// Classes are the ways in which a batch can be proved. They ascend by rows within each cut.
	Classes []*Class
	// RowBytes is the size of one request's input and output.
	RowBytes int
	// Resident is the memory that a prover needs to keep the version loaded.
	Resident int64
	// A prover's first slice under a key also takes Hashing times its fixed cost.
	Hashing float64
}

// A Class is one size of batch in one cut, and what its forward pass and nodes should cost.
type Class struct {
	Cut   *Cut
	Rows  int
	Run   Cost
	Nodes []Cost
	// Units is the room that its last join takes in a stack. That node's cost is of the least stack that holds it.
	Units int
	// The classes of a cut that have one Lowering share their slices' keys.
	Lowering int

	// NewModel fills in the rest.

	// Memory is that of the largest task.
	Memory int64
	// Stages are a full batch's tasks in groups, by ascending level.
	Stages   []Stage
	smallest *Class // of the same cut
}

// UsualHashing is a real model's Hashing. It was measured as 1.5 to 2 for small models, and 2 to 4 for the 60M one.
const UsualHashing = 2.5

// A Key names that of a slice or of a last join.
type Key struct {
	cut           *Cut
	node, variant int
}

// Key names a node's key.
func (c *Class) Key(node int) Key {
	if c.Cut.Nodes[node].Kind == Slice {
		return Key{c.Cut, node, c.Lowering}
	}
	return Key{c.Cut, node, c.Rows}
}

// A Cost is a prediction. Only ratios of CoreSeconds matter, since the scheduler measures the rest.
type Cost struct {
	CoreSeconds float64
	Memory      int64
}

// A Load is predicted core-seconds, divided into those that any batch would pay and those that
// its rows add. The two are mispredicted by different factors.
type Load struct{ Fixed, Rows float64 }

// Work weighs another load by this one, which is the work of one predicted core-second.
func (l Load) Work(of Load) float64 { return l.Fixed*of.Fixed + l.Rows*of.Rows }

// ScaleFixed multiplies the fixed part.
func (l Load) ScaleFixed(by float64) Load { return Load{l.Fixed * by, l.Rows} }

func (l Load) total() float64 { return l.Fixed + l.Rows }

// A Stage is the tasks of one kind that can run side by side. The forward pass is level 0.
type Stage struct {
	Level          int
	Kind           Kind
	Tasks          int
	Total, Longest Load
}

// A chunk's outputs must fit in one message, and a batch's rows in the scheduler's memory and in one segment.
const (
	chunkRows     = 256
	chunkBytes    = 4 << 20
	maxChunks     = 32
	maxBatchBytes = 64 << 20
)

// NewModel leaves out the classes whose inputs and outputs would be too large to deliver.
func NewModel(classes []*Class, rowBytes int, resident int64) *Model {
	m := &Model{RowBytes: rowBytes, Resident: resident}
	for _, c := range classes {
		if c.Rows*rowBytes > maxBatchBytes {
			continue
		}
		c.smallest = classes[slices.IndexFunc(classes, func(other *Class) bool { return other.Cut == c.Cut })]
		for _, chunk := range m.Chunks(c.Rows, c.Rows) {
			load, memory := c.Chunk(chunk)
			c.add(0, Run, load, memory)
		}
		for _, i := range slices.Backward(c.Cut.Order) {
			load, memory := c.Node(i)
			c.add(c.Cut.height[i]+1, c.Cut.Nodes[i].Kind, load, memory)
		}
		m.Classes = append(m.Classes, c)
	}
	return m
}

func (c *Class) add(level int, kind Kind, load Load, memory int64) {
	if n := len(c.Stages); n == 0 || c.Stages[n-1].Level != level || c.Stages[n-1].Kind != kind {
		c.Stages = append(c.Stages, Stage{Level: level, Kind: kind})
	}
	s := &c.Stages[len(c.Stages)-1]
	s.Tasks++
	s.Total = Load{s.Total.Fixed + load.Fixed, s.Total.Rows + load.Rows}
	if load.total() > s.Longest.total() {
		s.Longest = load
	}
	c.Memory = max(c.Memory, memory)
}

// CoreSeconds is the predicted cost of a full batch.
func (c *Class) CoreSeconds() (total float64) {
	for _, s := range c.Stages {
		total += s.Total.total()
	}
	return total
}

// Class returns nil if the model has no such class.
func (m *Model) Class(rows, slices int) *Class {
	for _, c := range m.Classes {
		if c.Rows == rows && c.Cut.Slices == slices {
			return c
		}
	}
	return nil
}

// LeastMemory is what a prover needs for the tasks of the class that needs least.
func (m *Model) LeastMemory() int64 {
	least := m.Classes[0].Memory
	for _, c := range m.Classes {
		least = min(least, c.Memory)
	}
	return least
}

// A Chunk is the rows from Lo up to Hi of a forward pass.
type Chunk struct{ Lo, Hi int }

// Chunks splits the forward pass of so many requests in a batch of so many rows.
// All padding rows are alike, so only the first is run. The split depends on
// nothing else, so that the next scheduler arrives at the same one.
func (m *Model) Chunks(requests, rows int) []Chunk {
	total := min(requests+1, rows)
	count := max((total+chunkRows-1)/chunkRows, (total*m.RowBytes+chunkBytes-1)/chunkBytes)
	split := make([]Chunk, min(count, maxChunks, total))
	for i := range split {
		split[i] = Chunk{i * total / len(split), (i + 1) * total / len(split)}
	}
	return split
}

// WorthKeeping reports whether a class's forward pass can be one chunk, and is a twentieth of its cost or more.
func (m *Model) WorthKeeping(c *Class) bool {
	return c.Rows*m.RowBytes <= 3*chunkBytes && 20*c.Run.CoreSeconds >= c.CoreSeconds()
}

// Chunk predicts the load and the memory of one chunk of the forward pass. A small model's is
// over sooner than its messages are, so they count too.
func (c *Class) Chunk(chunk Chunk) (Load, int64) {
	fraction := float64(chunk.Hi-chunk.Lo) / float64(c.Rows)
	return Load{Messages, c.Run.CoreSeconds * fraction}, int64(float64(c.Run.Memory) * fraction)
}

const (
	// Messages is the fixed load of a chunk or a leg.
	Messages = 0.02
	// WitnessFactor is how many times longer layers take if their witness is made too. It was measured as 1.1 to 1.5.
	WitnessFactor = 1.4
)

// Leg predicts the load and the memory of running one slice's layers on all the rows, and making their witness.
func (c *Class) Leg(slice int) (Load, int64) {
	all := 0.0
	for _, node := range c.Cut.InTurn {
		all += c.Nodes[node].CoreSeconds
	}
	return Load{Messages, WitnessFactor * c.Run.CoreSeconds * c.Nodes[slice].CoreSeconds / all}, c.Nodes[slice].Memory / 2
}

// Node predicts the load and the memory of one proof.
func (c *Class) Node(i int) (Load, int64) {
	cost := c.Nodes[i]
	fixed := min(cost.CoreSeconds, c.smallest.Nodes[i].CoreSeconds)
	return Load{fixed, cost.CoreSeconds - fixed}, cost.Memory
}
