package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// This file simulates models. Nothing is proved: a tensor's commitment is a number that is 0 if
// the tensor is true, and a task is an amount of core-seconds.

// costs are the core-seconds of a model's tasks in one cut.
type costs struct{ slice, sliceRow, endsRow, join, runRow float64 }

// large has a fixed cost of 27 core-seconds, and 0.0148 a row, in 64 slices.
var large = costs{slice: 0.15, sliceRow: 0.0002, endsRow: 0.001, join: 1, runRow: 0.001}

var allSizes = []int{1, 4, 16, 64, 256, 512, 1024, 2048, 4096, 8192, 16384}

// unitSeconds is the core-seconds that each unit adds to a stack.
const unitSeconds = 0.1

// simStacks' seals are in proportion to that of the least.
var simStacks = func() (sizes shape.StackSizes) {
	for _, units := range []int{1, 2, 4, 6, 8, 10, 12, 16, 20, 24, 32} {
		sizes = append(sizes, shape.StackSize{
			Units: units, Stack: shape.Cost{CoreSeconds: unitSeconds * float64(units), Memory: int64(units) * 10 << 20},
			Seal: shape.Cost{CoreSeconds: 1 + 0.04*float64(units-1)},
		})
	}
	return sizes
}()

type simModel struct {
	digest shape.Digest
	*shape.Model
	// bias is its true cost over its predicted one, and surcharge how many times more its fixed costs are.
	bias, surcharge float64
	// keys is the core-seconds that a cut's slices take in all to hash their keys. Each prover does so
	// when it first proves a slice in a small class, and again in a large one.
	keys float64
	// A version's shorter classes of length are models too. Each names the longest, which lists them.
	longest *simModel
	shorter []*simModel

	// What the stores hold.
	costs     capacity.Costs
	published bool
	// memos, unless it is nil, has the keys that any prover has hashed. hadMemo has the attempts that were spared so.
	memos   map[simKey]bool
	hadMemo map[*command.Attempt]bool
}

func newSimModel(id byte, classes ...[]*shape.Class) *simModel {
	return &simModel{digest: shape.Digest{id}, Model: shape.NewModel(slices.Concat(classes...), 1000, 100<<20), bias: 1}
}

// chain is a cut in which slice i reads tensor i and writes i+1. Its last join has one child, and costs as much as any other.
func chain(n, arity int, c costs, sizes ...int) []*shape.Class {
	nodes := joinedChain(n, arity)
	nodes = append(nodes, shape.Node{Kind: shape.Stack, Children: []int{len(nodes) - 1}})
	return classesOf(nodes, c, func(int) int { return min(max(int(math.Round(c.join/unitSeconds)), 1), 32) }, sizes)
}

// flat is such a cut whose only join is the last.
func flat(n int, c costs, units func(rows int) int, sizes ...int) []*shape.Class {
	nodes := joinedChain(n, n+1)
	nodes[n+1].Kind = shape.Stack
	return classesOf(nodes, c, units, sizes)
}

func joinedChain(n, arity int) []shape.Node {
	nodes, level := []shape.Node{{Kind: shape.Ends, Links: []int{0, n}}}, []int{0}
	for i := range n {
		level = append(level, len(nodes))
		nodes = append(nodes, shape.Node{Kind: shape.Slice, Reads: []int{i}, Links: []int{i, i + 1}})
	}
	for len(level) > 1 {
		var next []int
		for children := range slices.Chunk(level, arity) {
			join := shape.Node{Kind: shape.Join, Children: children}
			for _, child := range children {
				for _, tensor := range nodes[child].Links {
					if i := slices.Index(join.Links, tensor); i >= 0 {
						join.Links = slices.Delete(join.Links, i, i+1)
					} else {
						join.Links = append(join.Links, tensor)
					}
				}
			}
			next, nodes = append(next, len(nodes)), append(nodes, join)
		}
		level = next
	}
	return nodes
}

func classesOf(nodes []shape.Node, c costs, units func(rows int) int, sizes []int) (classes []*shape.Class) {
	cut := shape.NewCut(nodes)
	for _, rows := range sizes {
		r := float64(rows)
		class := &shape.Class{Cut: cut, Rows: rows, Units: units(rows), Run: shape.Cost{CoreSeconds: c.runRow * r, Memory: int64(rows) * 70_000}}
		seconds := [shape.Kinds]float64{shape.Slice: c.slice + c.sliceRow*r, shape.Ends: c.slice + c.endsRow*r, shape.Join: c.join}
		for _, node := range nodes[:len(nodes)-1] {
			class.Nodes = append(class.Nodes, shape.Cost{CoreSeconds: seconds[node.Kind], Memory: 100<<20 + int64(r*c.sliceRow*7.5e8)})
		}
		class.Nodes = append(class.Nodes, simStacks.For(class.Units).Stack)
		classes = append(classes, class)
	}
	return classes
}

// inCuts is a model in several cuts, whose rows cost the same in each. A finer cut has more joins.
func inCuts(id byte, fixed, row float64, cuts ...int) *simModel {
	var classes [][]*shape.Class
	for _, n := range cuts {
		c := costs{slice: fixed * (0.02 + 0.5/float64(n)), sliceRow: 0.85 * row / float64(n), endsRow: 0.05 * row, join: 0.2 * fixed, runRow: 0.1 * row}
		classes = append(classes, chain(n, 9, c, allSizes...))
	}
	return newSimModel(id, classes...)
}

func (m *simModel) describe(s *sim) {
	if m.longest == nil {
		s.planner.Describe(s.now, m.digest, m.Model, m.costs)
	} else {
		s.planner.DescribeShorter(s.now, m.digest, m.longest.digest, m.Model, m.costs)
	}
}

// lengthOf returns the class of length that one of a version's batches has.
func (m *simModel) lengthOf(b *command.Batch) *simModel {
	for _, shorter := range m.shorter {
		if class := shorter.Class(b.Rows, b.Slices); class != nil && class.Cut.Number == b.Cut {
			return shorter
		}
	}
	return m
}

func (m *simModel) class(b *command.Batch) *shape.Class { return m.lengthOf(b).Class(b.Rows, b.Slices) }

func (m *simModel) trueCost(load shape.Load) float64 {
	return m.bias * ((1+m.surcharge)*load.Fixed + load.Rows)
}

// cost is an attempt's true core-seconds. A stack's are as predicted, whatever the models.
func (m *simModel) cost(a *command.Attempt) float64 {
	if a.Kind != shape.Stack {
		return m.trueCost(m.load(a))
	}
	units := 0
	for _, member := range a.Members {
		units += member.Units
	}
	return simStacks.For(units).Stack.CoreSeconds
}

func (m *simModel) load(a *command.Attempt) (load shape.Load) {
	if slice, isLeg := a.Batch.Leg(a.Task); isLeg {
		load, _ = m.class(a.Batch).Leg(slice)
	} else if a.Kind == shape.Run {
		load, _ = m.class(a.Batch).Chunk(a.Batch.Chunks[a.Index])
	} else {
		load, _ = m.class(a.Batch).Node(a.Index)
	}
	return load
}

// A simKey names a slice's key.
type simKey struct {
	model        shape.Digest
	slices, node int
	large        bool
}

// withKeys sets the true cost of the keys. The planner is told what the driver would tell it, whatever that is.
func (m *simModel) withKeys(coreSeconds float64) *simModel {
	m.keys, m.Hashing = coreSeconds, shape.UsualHashing
	for _, c := range m.Classes {
		if c.Rows > 512 {
			c.Lowering = 1
		}
	}
	return m
}

// withMemos lets the provers pass each other their memos.
func (m *simModel) withMemos() *simModel {
	m.memos, m.hadMemo = map[simKey]bool{}, map[*command.Attempt]bool{}
	return m
}

// hashKey returns what an attempt takes beyond its load, because its prover has not used its key before.
func (m *simModel) hashKey(p *simProver, a *command.Attempt) float64 {
	key := simKey{m.digest, a.Batch.Slices, a.Index, a.Batch.Rows > 512}
	if m.memos != nil && a.Kind == shape.Slice {
		m.hadMemo[a], m.memos[key] = m.memos[key], true
	}
	if a.Kind != shape.Slice || p.hashed[key] || m.hadMemo[a] {
		return 0
	}
	p.hashed[key] = true
	return m.keys / float64(a.Batch.Slices)
}

func taint(x uint64) shape.Digest {
	return shape.Digest{byte(x), byte(x >> 8), byte(x >> 16), byte(x >> 24)}
}

// pretendRun answers a run. A lie other than 0 taints the activations from some tensor on.
func pretendRun(b *command.Batch, lie uint64) *dispute.Answer {
	answer := &dispute.Answer{Links: map[int]shape.Digest{}}
	for tensor := range b.Slices + 1 {
		if answer.Links[tensor] = (shape.Digest{}); tensor >= int(lie%uint64(b.Slices+1)) {
			answer.Links[tensor] = taint(lie)
		}
	}
	return answer
}

// pretendLeg answers a leg. What it writes is tainted by a lie other than 0, or else as what it reads is.
func pretendLeg(a *command.Attempt, node shape.Node, lie uint64) *dispute.Answer {
	answer := &dispute.Answer{Witnesses: 1}
	for _, chunk := range a.Pass.Chunks {
		part := &dispute.Answer{Links: map[int]shape.Digest{}}
		for _, tensor := range node.Links {
			if !slices.Contains(node.Reads, tensor) {
				part.Links[tensor] = cmp.Or(taint(lie), chunk.Links[node.Reads[0]])
			} else if tensor == 0 {
				part.Links[tensor] = shape.Digest{}
			}
		}
		answer.Parts = append(answer.Parts, part)
	}
	return answer
}

// pretendVerdict is the truth, in which no commitment is tainted.
func pretendVerdict(c command.Arbitrate) dispute.Verdict {
	v := dispute.Verdict{Links: map[int]shape.Digest{}}
	for range c.Batch.Chunks {
		v.Chunks = append(v.Chunks, pretendRun(c.Batch, 0))
	}
	for _, tensor := range c.Tensors {
		v.Links[tensor] = shape.Digest{}
	}
	return v
}

// answering is the result of an answer that has passed its checks. If it is a stack, it holds all its members.
func answering(a *command.Attempt, answer *dispute.Answer) command.Result {
	return command.Result{Answer: answer, Held: slices.Repeat([]bool{true}, len(a.Members))}
}

// pretend answers an attempt. A lie other than 0 taints all of a slice's activations.
func (m *simModel) pretend(a *command.Attempt, lie uint64) *dispute.Answer {
	if slice, isLeg := a.Batch.Leg(a.Task); isLeg {
		return pretendLeg(a, m.class(a.Batch).Cut.Nodes[slice], lie)
	}
	if a.Kind == shape.Run {
		return pretendRun(a.Batch, lie)
	}
	if a.Kind == shape.Stack {
		return &dispute.Answer{}
	}
	given := func(tensor int) (d shape.Digest) {
		for _, chunk := range a.Pass.Chunks {
			if x := chunk.Links[tensor]; x != (shape.Digest{}) {
				d = x
			}
		}
		return d
	}
	answer, node := &dispute.Answer{Links: map[int]shape.Digest{}, HadMemo: m.hadMemo[a]}, m.class(a.Batch).Cut.Nodes[a.Index]
	for _, tensor := range node.Links {
		switch {
		case a.Kind == shape.Slice && lie != 0:
			answer.Links[tensor] = taint(lie)
		case a.Kind == shape.Slice:
			answer.Links[tensor] = given(node.Reads[0])
		case a.Kind == shape.Ends && tensor == 0:
			answer.Links[tensor] = shape.Digest{}
		case a.Kind == shape.Ends:
			answer.Links[tensor] = given(a.Batch.Slices)
		}
	}
	// A proof's bytes are its links, so that a join can read its children's.
	for _, child := range a.Children {
		for entry := range slices.Chunk(child, 5) {
			if slices.Contains(node.Links, int(entry[0])) {
				answer.Links[int(entry[0])] = shape.Digest{entry[1], entry[2], entry[3], entry[4]}
			}
		}
	}
	for _, tensor := range node.Links {
		d := answer.Links[tensor]
		answer.Data = append(append(answer.Data, byte(tensor)), d[:4]...)
	}
	return answer
}
