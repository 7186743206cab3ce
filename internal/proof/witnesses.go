package proof

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// Every proof names the batch root, which binds the outputs. So the whole forward pass comes before any slice's proof,
// and ProveSlice runs its layers a second time. A prover that ran a slice on all the rows, and has kept its witness, need not.

// A Witness is all the values of one slice of a batch. It must be released, and may be proved once before that.
type Witness struct {
	// Node is its slice.
	Node int

	manifest *Manifest
	program  *lower.Program
	values   *slice.Witness
	memory   arena.Arena
}

// witness runs a slice, given the tensors that it reads. The task needs no batch root.
func (p *Prover) witness(ctx context.Context, t Task, tensors map[model.TensorID]*model.Matrix) (_ *Witness, arrays model.Arrays, _ error) {
	c, _, err := p.manifest.start(t, Slice)
	if err != nil {
		return nil, nil, err
	}
	for _, id := range c.Tree[t.Node].Reads {
		if x := tensors[id]; x == nil || x.Width != c.Widths[id] || x.Rows != t.Rows || len(x.Codes) != x.Width*x.Rows {
			return nil, nil, fmt.Errorf("slice %d needs tensor %d, of %d by %d", t.Node, id, c.Widths[id], t.Rows)
		}
	}
	w := &Witness{Node: t.Node, manifest: p.manifest}
	if w.program, err = c.program(p.Of(t.Slices).compiler, t.Node, c.Rows); err != nil {
		return nil, nil, err
	}
	defer func() {
		if w.values == nil { // after a panic
			w.Release()
		}
	}()
	w.values, arrays = w.program.Forward(ctx, &w.memory, c.Rows, tensors)
	return w, arrays, nil
}

// RunSlice runs one slice on all the rows of a batch, in their order. tensors has those that the slice reads, and gets its other links.
func (p *Prover) RunSlice(ctx context.Context, t Task, tensors map[model.TensorID]*model.Matrix) (*Witness, error) {
	w, arrays, err := p.witness(ctx, t, tensors)
	if err != nil {
		return nil, err
	}
	for _, id := range p.manifest.Tree(t.Slices)[t.Node].Links {
		if tensors[id] == nil {
			tensors[id] = p.Of(t.Slices).model.Pack(id, arrays[id])
			tensors[id].Codes = slices.Clone(tensors[id].Codes)
		}
	}
	return w, nil
}

// RunSlices is Run for all the rows of a batch, in their order. It gives each slice's witness to keep.
func (p *Prover) RunSlices(ctx context.Context, cut int, inputs [][]byte, keep func(*Witness)) (map[model.TensorID]*model.Matrix, [][]byte, error) {
	c, err := p.manifest.class(len(inputs), cut)
	if err != nil {
		return nil, nil, err
	}
	m := p.Of(cut).model
	links := map[model.TensorID]*model.Matrix{m.Input: model.MatrixOf(m.Width(m.Input), inputs)}
	for node := range c.Slices {
		w, err := p.RunSlice(ctx, Task{Rows: c.Rows, Slices: cut, Node: node}, links)
		if err != nil {
			return nil, nil, err
		}
		keep(w)
	}
	boundaries := map[model.TensorID]*model.Matrix{}
	for _, id := range p.manifest.Boundaries(cut) {
		boundaries[id] = links[id]
	}
	return boundaries, links[m.Output].Requests(), nil
}

// Made lists those of a cut's Boundaries that a slice writes. The input counts as the first slice's.
func (m *Manifest) Made(cut, slice int) []model.TensorID {
	n, input := m.Tree(cut)[slice], m.plan(cut).Fed[0]
	return slices.DeleteFunc(m.Boundaries(cut), func(id model.TensorID) bool {
		if id == input {
			return slice > 0
		}
		return !slices.Contains(n.Links, id) || slices.Contains(n.Reads, id)
	})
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
func (w *Witness) Bytes() int64 { return w.memory.Bytes() }

// Release gives that back.
func (w *Witness) Release() { w.memory.Release() }
