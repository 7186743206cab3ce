package proof

import (
	"errors"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model/synth"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

func TestJoinsShareACircuit(t *testing.T) {
	p := newProver(generate(synth.Spec{Inputs: 43, Width: 64, Layers: 15, Outputs: 1}), 15, 16)
	c := must(p.manifest.class(16))
	node := c.firstShared() + 1
	if node == 0 || !c.Tree[node].Shared || c.Keys[node].Root != c.Keys[node-1].Root || slices.Equal(c.Rooms, c.Widths) {
		t.Fatal("nothing is shared, or nothing padded:", c.Tree)
	}
	batch, claims := newBatch(p, 13, 16, 1)
	if err := p.ProveBatch(t.Context(), batch, claims, nil); err != nil {
		t.Fatal(err)
	}

	// No word of a key, of its place or of its path may be another.
	tensors, _ := p.fill(batch, claims)
	task := Task{16, batch.Tree(p.manifest.card).Root(), 0}
	var children [][]byte
	for _, task.Node = range c.Tree[node].Children {
		children = append(children, must(p.ProveSlice(t.Context(), task, tensors)))
	}
	_, s, _ := p.manifest.start(task)
	input, _, _ := c.joinInput(node, s, children)
	recorded := c.sharedJoin()
	must(recorded.Run(nil, input))
	for i := range 20 {
		forged, at := slices.Clone(input), len(s.input(c.childLinks(node)))+i
		if forged[at][0] = field.One.Sub(forged[at][0]); !errors.Is(second(recorded.Run(nil, forged)), ErrKey) {
			t.Errorf("word %d of the keys is free", i)
		}
	}
}

func second[T any](_ T, err error) error { return err }
