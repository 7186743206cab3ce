package proof

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// Every proof names the batch root, which binds the outputs. So the whole forward pass comes before any slice's proof,
// and ProveSlice runs its layers a second time. A prover with the memory for all the slices' witnesses need not.

// A Witness is all the values of one slice of a batch. It must be released, and may be proved once before that.
type Witness struct {
	// Node is its slice.
	Node int

	manifest *Manifest
	program  *lower.Program
	values   *slice.Witness
	memory   arena.Arena
}

// RunSlices is Run for all the rows of a batch, in their order. It gives each slice's witness to keep.
func (p *Prover) RunSlices(cut int, inputs [][]byte, keep func(*Witness)) (map[model.TensorID]*model.Matrix, [][]byte, error) {
	c, err := p.manifest.class(len(inputs), cut)
	if err != nil {
		return nil, nil, err
	}
	p = p.Of(cut)
	m := p.model
	links := map[model.TensorID]*model.Matrix{m.Input: model.MatrixOf(m.Width(m.Input), inputs)}
	w := new(Witness)
	defer func() { w.Release() }() // the one in hand, after a panic
	for node := range c.Slices {
		w = &Witness{Node: node, manifest: p.manifest}
		if w.program, err = c.program(p.compiler, node, c.Rows); err != nil {
			return nil, nil, err
		}
		var arrays model.Arrays
		w.values, arrays = w.program.Forward(&w.memory, c.Rows, links)
		for _, id := range c.Tree[node].Links {
			if links[id] == nil {
				links[id] = m.Pack(id, arrays[id])
				links[id].Codes = slices.Clone(links[id].Codes)
			}
		}
		keep(w)
		w = new(Witness)
	}
	boundaries := map[model.TensorID]*model.Matrix{}
	for _, id := range p.manifest.Boundaries(cut) {
		boundaries[id] = links[id]
	}
	return boundaries, links[m.Output].Requests(), nil
}

// Prove gives the same bytes as ProveSlice. The task must be of the witness's class and node.
func (w *Witness) Prove(ctx context.Context, t Task) ([]byte, error) {
	c, s, err := w.manifest.start(t, Slice)
	if err != nil {
		return nil, err
	}
	return c.proveSlice(ctx, t.Node, s, w.program, w.values)
}

// Bytes is the memory that it holds.
func (w *Witness) Bytes() int64 { return w.memory.Bytes() + w.program.OnDisk() }

// Release gives that back.
func (w *Witness) Release() { w.memory.Release() }
