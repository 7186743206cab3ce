package proof

// An experiment: the join of a batch's leaves is itself proved in zero knowledge, with no stack above it.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

func TestDirectSeal(t *testing.T) {
	KeepKeys(4 << 30)
	small := smallModels()
	for class := range strings.SplitSeq(*stepClasses, ",") {
		var name string
		var cut, rows int
		fmt.Sscan(strings.ReplaceAll(class, "/", " "), &name, &cut, &rows)
		var m *model.Model
		if i := slices.Index([]string{"demo", "100K", "2M", "forest"}, name); i >= 0 {
			m = small[i]
		} else {
			m = large()
		}
		p := newProver(m, cut, slices.Compact([]int{1, rows})...)
		batch, claims := newBatch(p, rows, rows, 1)
		c := must(p.manifest.class(rows, batch.Slices))
		tensors, filled := p.fill(batch, claims)
		root := batch.Tree(p.manifest.card).Root()
		proofs := make([][]byte, c.last())
		for node := range c.last() {
			proofs[node] = must(p.prove(t.Context(), Task{rows, batch.Slices, root, node}, tensors, filled, proofs))
			h, g, w := circuit.Shape{}.Record(func(m *machine.Machine, _ [][][]machine.Wire) machine.Digest {
				s := readSpan(m, c.Tree[node].Links)
				c.verify(m, node, s)
				return s.model
			}).Size()
			if k := c.Keys[node]; node == 0 || node >= len(c.Slices) {
				fmt.Printf("%s: the verifier of %v %d has %d+%d+%d; %v; key %v\n", class, c.Tree[node].Kind, node, h, g, w, k.Opening, k.KeyOpening)
			}
		}
		for node := len(c.Slices) + 1; node <= c.last(); node++ {
			_, s, _ := p.manifest.start(Task{rows, batch.Slices, root, node})
			n := c.Tree[node]
			input := must(c.metInput(node, s, proofs[n.Children[0]:][:len(n.Children)]))
			recorded := c.join(node)
			var shape circuit.Shape
			shape.Hashes, shape.Gates, shape.Wides = recorded.Size()
			goal, logRows := whir.Goal{Bits: soundness.Target, Hash: 200_000}.Choose([]whir.Code{{LogRate: 3, Johnson: 3}}, shape.Layouts)
			shape.Opening = goal.TuneHiding(shape.Layouts(max(logRows, 13))...)
			shape.Opening.Outer = true
			var memory arena.Arena
			key, kept := recorded.Key(shape), recorded.Keep(&memory, shape)
			w := &stopwatch{wall: map[string][]float64{}, core: map[string][]float64{}}
			var seal []field.Ext
			for w.batch = -2; w.batch < 15; w.batch++ {
				w.time("direct-seal", func() { seal = must(kept.ProveHidden(context.Background(), shape, input, [32]byte{byte(w.batch)})) })
				w.time("verify", func() {
					must(0, machine.Check(seal, func(m *machine.Machine) { key.Verify(m, m.ConstDigest(s.statement(n, rows))) }))
				})
			}
			fmt.Printf("%s: %v of %d+%d+%d: %v; %d KB, %.1f bits\n", class, n.Kind, shape.Hashes, shape.Gates, shape.Wides, w, 16*len(seal)/1000, must(shape.Profile()).Bits())
			memory.Release()
		}
		p.DropKeys()
	}
}
