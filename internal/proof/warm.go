package proof

import (
	"math/rand/v2"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
	"github.com/sliceproof/sliceproof/receipt"
)

// This file does ahead of time what would make a process's first proofs slower than the next.
// It changes no proof, and leaves any error for a proof to report.

// CompileSteps compiles the step functions, a few slices at a time. It stops once more returns false.
func (p *Prover) CompileSteps(more func() bool) {
	for _, length := range p.manifest.Lengths() {
		finest := p.manifest.At(length).finest()
		for some := range slices.Chunk(finest.Slices, parallel.Cores()) {
			if !more() {
				return
			}
			parallel.For(len(some), func(i int) { p.Of(finest.cut()).compiler.Slice(some[i], 1) })
		}
	}
}

// SliceKeys returns a task for each key of a slice in the classes of up to so many rows, unless its proofs need more than so much
// memory. Only the coarsest cut of each length counts, unless everyCut is set. That cut comes first, since its slices take longest.
// Within a cut the order is random, so that
// provers which share their memos seldom hash the same key at once.
func (m *Manifest) SliceKeys(rows int, memory int64, everyCut bool) (tasks []Task) {
	listed := map[receipt.Digest]bool{}
	for i, plan := range m.plans {
		if finer := i > 0 && m.plans[i-1].Length == plan.Length; finer && !everyCut {
			continue
		}
		var ofCut []Task
		for _, keys := range plan.Classes {
			c := class{plan, keys}
			for node, k := range c.Keys[:len(plan.Slices)] {
				if !listed[k.Root] && c.Rows <= rows && c.taskCost(node).Memory <= memory {
					listed[k.Root] = true
					ofCut = append(ofCut, Task{Rows: c.Rows, Slices: plan.cut(), Node: node})
				}
			}
		}
		for _, i := range rand.Perm(len(ofCut)) {
			tasks = append(tasks, ofCut[i])
		}
	}
	return tasks
}

// CircuitKeys returns a task for the ends and for the last join of each class that has one slice, and whose last join takes at most so many units.
func (m *Manifest) CircuitKeys(units int) (tasks []Task) {
	for _, plan := range m.plans {
		for _, keys := range plan.Classes {
			c := class{plan, keys}
			for node := 1; len(plan.Slices) == 1 && c.units() <= units && node < len(c.Tree); node++ {
				if !c.isRows(node) {
					tasks = append(tasks, Task{Rows: c.Rows, Slices: plan.cut(), Node: node})
				}
			}
		}
	}
	return tasks
}

// HashKey makes the memo of a task's key.
func (p *Prover) HashKey(t Task) {
	c, s, err := p.manifest.start(t)
	if err != nil || c.isRows(t.Node) {
		return
	}
	var memory arena.Arena
	defer memory.Release()
	switch memos := kept.memos(c.key(s.model, t.Node)); c.Tree[t.Node].Kind {
	case Slice:
		if program, err := c.program(p.Of(t.Slices).compiler, t.Node, c.Rows); err == nil {
			program.CommitConstants(&memory, c.Keys[t.Node].KeyOpening, program.Constants(), &memos[0])
		}
	case LastJoin:
		if !memos[0].Known() {
			seal.Form().Member(&memory, c.join(t.Node), memos)
		}
	default:
		recorded := c.circuit(t.Node)
		recorded.Memo = &memos[0]
		recorded.Key(c.circuitKey(t.Node).Shape)
	}
}

// WarmStacks makes the filler, which whoever proves or verifies a stack needs.
func WarmStacks() { seal.Form().Filler() }
