package proof

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/receipt"
)

// This file does ahead of time what would make the first proof of a slice several times slower than the next.
// It changes no proof, and leaves any error for a proof to report.

// maxWarmRows leaves out the large classes, where hashing the key is a small part of a proof's time.
const maxWarmRows = 1024

// CompileSteps compiles the step functions, and stops once more returns false.
func (p *Prover) CompileSteps(more func() bool) {
	for _, length := range p.manifest.Lengths() {
		finest := p.manifest.At(length).finest()
		parallel.For(len(finest.Slices), func(node int) {
			if more() {
				p.Of(finest.cut()).compiler.Slice(finest.Slices[node], 1)
			}
		})
	}
}

// LargeKeys returns a task for each slice's key of at least so many elements, unless its proofs need more than so much
// memory. The coarsest cut comes first, since its slices take longest. Within a cut the order is random, so that
// provers which share their memos seldom hash the same key at once.
func (m *Manifest) LargeKeys(elements int, memory int64) (tasks []Task) {
	listed := map[receipt.Digest]bool{}
	for _, plan := range m.plans {
		var ofCut []Task
		for _, keys := range plan.Classes {
			c := class{plan, keys}
			for node, k := range c.Keys[:len(plan.Slices)] {
				if listed[k.Root] || c.Rows > maxWarmRows || c.taskCost(node).Memory > memory {
					continue
				}
				listed[k.Root] = true
				if l := c.statements(node).KeyLayouts(k.KeyOpening.LogRows)[0]; l.Columns<<l.LogRows >= elements {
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

// HashKey makes the memo of a slice's key.
func (p *Prover) HashKey(t Task) {
	c, s, err := p.manifest.start(t, Slice)
	if err != nil {
		return
	}
	program, err := c.program(p.Of(t.Slices).compiler, t.Node, c.Rows)
	if err != nil {
		return
	}
	var memory arena.Arena
	defer memory.Release()
	program.CommitConstants(&memory, c.Keys[t.Node].KeyOpening, program.Constants, Key{c.key(s.model, t.Node)}.own())
}
