package proof

import (
	"flag"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/importer"
	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

var modelFile = flag.String("model", "", "the ONNX file for BenchmarkFile")

// BenchmarkFile proves whole batches of any model, in each class of its default cuts, and gives model inspect's
// estimate beside the time. Both include the seal.
func BenchmarkFile(b *testing.B) {
	if *modelFile == "" {
		b.Skip("needs -model")
	}
	m := must(importer.Import(must(onnx.Load(*modelFile))))
	for _, e := range must(EstimateCosts(b.Context(), m, Cuts(64))) {
		b.Run(fmt.Sprintf("slices=%d/rows=%d", e.Slices, e.Rows), func(b *testing.B) {
			p := newProver(m, e.Slices, e.Rows)
			batch, claims := newBatch(p, e.Rows, e.Rows, 1)
			each := measure(b, func() {
				batch.Seed[0]++
				err := p.ProveBatch(b.Context(), batch, claims, nil)
				if err != nil {
					b.Fatal(err)
				}
			})
			b.ReportMetric(each/float64(e.Rows), "core-s/request")
			b.ReportMetric(e.CoreSeconds, "estimate")
		})
	}
}
