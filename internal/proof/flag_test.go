package proof

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
)

// The flag of saturation is the last output code, and nobody can clear or set it.
func TestAForgedFlag(t *testing.T) {
	g := must(onnx.Read(synth.Generate(synth.Spec{Inputs: 4, Width: 4, Layers: 2, Outputs: 1})))
	g.Watched = map[string][]int32{g.Nodes[0].Out[0]: {0, 255}}
	p := newProver(must(importer.Import(g.Encode())), 1, testRows)
	if !p.model.Outputs[0].Flag {
		t.Fatal("the model has no flag")
	}
	t.Run("in the leaf", func(t *testing.T) {
		f := newForger(t, p, p.model)
		e := &f.batch.Entries[0]
		e.Output = []byte{e.Output[0], e.Output[1] ^ 1}
		f.mustFail(ErrBatch)
	})
	t.Run("in the slice", func(t *testing.T) {
		f := newForger(t, p, p.model)
		last := len(f.Slices) - 1
		f.slice(last, f.rerun(last, func(written map[model.TensorID]*tensor.Array) { written[p.model.Output].Bytes[f.Rows] ^= 1 }))
		f.mustFail(slice.ErrSum)
	})
}
