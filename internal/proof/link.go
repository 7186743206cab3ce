package proof

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// CommitLink returns the commitment that every honest prover makes to a link, given its values in all the rows of a batch.
func (p *Prover) CommitLink(cut int, id model.TensorID, x *model.Matrix) (receipt.Digest, error) {
	c, err := p.manifest.class(x.Rows, cut)
	if err != nil {
		return receipt.Digest{}, err
	}
	node := slices.IndexFunc(c.Tree, func(n Node) bool { return slices.Contains(n.Links, id) }) // all such leaves commit alike
	if node < 0 {
		return receipt.Digest{}, fmt.Errorf("tensor %d is not a link", id)
	}
	if c.clear() {
		return hash.Bytes(clearDigest(pack(x))), nil
	}
	a := p.Of(cut).model.Unpack(tensor.Heap, id, x)
	return hash.Bytes(whir.RootAlone(c.Keys[node].Opening, slice.LinkDims(a.Shape, a.Rows), slice.Column(a))), nil
}

// LinkMemory predicts the bytes that CommitLink takes for each link of a class's slices, its argument included.
func (m *Manifest) LinkMemory(rows, cut int) map[model.TensorID]int64 {
	c, err := m.class(rows, cut)
	if err != nil {
		return nil
	}
	memory := map[model.TensorID]int64{}
	for node := range c.Slices {
		s := c.statements(node)
		for i, id := range c.Tree[node].Links {
			shape, width := s.Tensors[s.Links[i]].Shape, c.Widths[id]
			unpacked := shape.Len() // it may need a copy, in which a value has one byte or up to four
			if width > shape.Len() {
				unpacked *= 4
			}
			memory[id] = max(memory[id], int64(rows)*int64(width+unpacked)+whir.RootMemory(c.Keys[node].Opening, slice.LinkDims(shape, rows)))
		}
	}
	return memory
}
