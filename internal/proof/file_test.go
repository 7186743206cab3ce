package proof

import (
	"cmp"
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

var modelFile = flag.String("model", "", "the ONNX file for BenchmarkFile, or a pattern of files for BenchmarkCosts")

// BenchmarkFile proves whole batches of any model, in each class of its default cuts.
func BenchmarkFile(b *testing.B) {
	if *modelFile == "" {
		b.Skip("needs -model")
	}
	m := must(importer.Import(must(onnx.Load(*modelFile))))
	for _, e := range must(EstimateCosts(b.Context(), m, Cuts(64))) {
		benchmarkEstimate(b, m, e)
	}
}

// BenchmarkCosts gives the table of journal/models-measured.md. It proves the batch that model inspect expects to be the cheapest,
// which is of one request, and the batch that it expects to be the cheapest for each request.
func BenchmarkCosts(b *testing.B) {
	for _, path := range must(filepath.Glob(*modelFile)) {
		b.Run(filepath.Base(path), func(b *testing.B) {
			m := must(importer.Import(must(onnx.Load(path))))
			all := must(EstimateCosts(b.Context(), m, Cuts(64)))
			benchmarkEstimate(b, m, slices.MinFunc(all, func(x, y Estimate) int { return cmp.Compare(x.CoreSeconds, y.CoreSeconds) }))
			benchmarkEstimate(b, m, slices.MinFunc(all, func(x, y Estimate) int {
				return cmp.Compare(x.CoreSeconds/float64(x.Rows), y.CoreSeconds/float64(y.Rows))
			}))
		})
	}
}

// benchmarkEstimate reports a request's cost with the stack and the seal apart. The batch's cost and its estimate include them.
func benchmarkEstimate(b *testing.B, m *model.Model, e Estimate) {
	b.Run(fmt.Sprintf("slices=%d/rows=%d", e.Slices, e.Rows), func(b *testing.B) {
		p := newProver(m, e.Slices, e.Rows)
		batch, claims := newBatch(p, e.Rows, e.Rows, 1)
		var seal float64
		each := measure(b, func() {
			batch.Seed[0]++
			var joined float64
			err := p.ProveBatch(b.Context(), batch, claims, func(int, int) { joined = coreSeconds() })
			if err != nil {
				b.Fatal(err)
			}
			seal = coreSeconds() - joined
		})
		b.ReportMetric((each-seal)/float64(e.Rows), "core-s/request")
		b.ReportMetric(seal, "seal")
		b.ReportMetric(e.CoreSeconds, "estimate")
	})
}
