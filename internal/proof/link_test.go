package proof

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// The scheduler bans a prover whose commitment is not CommitLink's.
func TestCommitLinkIsWhatEveryLeafCommitsTo(t *testing.T) {
	provers := map[string]*Prover{"two levels": twoLevels(), "in the clear": uncut()}
	for name, m := range programs.Awkward() {
		if zktest.Thorough() || name == "width one" {
			provers[name] = newProver(m, 4, testRows)
		}
	}
	for name, p := range provers {
		b, claims := newBatch(p, testRows-1, testRows, 1)
		tensors, rows := p.fill(b, claims)
		var inputs [][]byte
		for _, r := range rows {
			inputs = append(inputs, r.Claim.Codes)
		}
		for node, n := range p.manifest.Tree(b.Slices) {
			if n.Kind != Slice && n.Kind != Ends {
				continue
			}
			task := Task{b.Rows, b.Slices, b.Tree(p.manifest.card).Root(), node}
			proof, err := p.prove(t.Context(), task, tensors, rows, nil)
			if err != nil {
				t.Fatal(name, err)
			}
			links, _ := p.manifest.ReadLinks(task, proof)
			values, _ := p.model.Forward(inputs, n.Links)
			for _, id := range n.Links {
				if got, err := p.CommitLink(b.Slices, id, values[id]); err != nil || got != links[id] {
					t.Errorf("%s: node %d, tensor %d: %v", name, node, id, err)
				}
				unpacked := p.model.Unpack(tensor.Heap, id, values[id]).Memory()
				if memory := p.manifest.LinkMemory(b.Rows, b.Slices)[id]; n.Kind == Slice && memory < int64(len(values[id].Codes)+len(unpacked)) {
					t.Errorf("%s: tensor %d takes more than %d bytes", name, id, memory)
				}
			}
		}
	}
}
