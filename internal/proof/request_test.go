package proof

import (
	"flag"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

var requestRows = flag.Int("rows", 4096, "the size of BenchmarkRequest's batch, a power of two")

// BenchmarkRequest measures what each further request adds to a batch: the forward pass and the leaves' proofs, less
// those of a batch of one. The model is -model, or else the first two of the 60M model's eight slices.
func BenchmarkRequest(b *testing.B) {
	var m *model.Model
	if *modelFile != "" {
		m = must(importer.Import(must(onnx.Load(*modelFile))))
	} else {
		spec := synth.Large
		spec.Layers = 17
		m = generate(spec)
	}
	one, many := leaves(b, m, 1), leaves(b, m, *requestRows)
	one()
	start := coreSeconds()
	one()
	fixed := coreSeconds() - start
	b.ReportMetric(1e3*(measure(b, many)-fixed)/float64(*requestRows-1), "core-ms/request")
}

// leaves returns a function that runs a new batch, and proves its slices and its ends.
func leaves(b *testing.B, m *model.Model, rows int) func() {
	p, seed := newProver(m, 2, rows), uint64(0)
	return func() {
		seed++
		batch, claims := newBatch(p, rows, rows, seed)
		tensors, filled := p.fill(batch, claims)
		root := batch.Tree(p.manifest.card).Root()
		for node, n := range p.manifest.Tree(batch.Slices) {
			if len(n.Children) == 0 {
				must(p.prove(b.Context(), Task{rows, batch.Slices, root, node}, tensors, filled, nil))
			}
		}
	}
}
