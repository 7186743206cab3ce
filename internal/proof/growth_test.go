package proof

import (
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
)

// BenchmarkGrowth proves a small and a large batch of models of 64 layers, to show
// how the cost of a batch and of a request grow with parameters and with slices.
func BenchmarkGrowth(b *testing.B) {
	for _, c := range []struct{ millions, slices int }{{1, 64}, {15, 64}, {60, 64}, {240, 64}, {60, 32}, {60, 16}} {
		for _, rows := range []int{16, 2048} {
			b.Run(fmt.Sprintf("parameters=%dM/slices=%d/rows=%d", c.millions, c.slices, rows), func(b *testing.B) {
				p, seed := newProver(generate(synth.Sized(c.millions*1e6, 64)), c.slices, rows), uint64(0)
				each := measure(b, func() {
					seed++
					batch, claims := newBatch(p, rows, rows, seed)
					if err := p.ProveBatch(b.Context(), batch, claims, nil); err != nil {
						b.Fatal(err)
					}
				})
				b.ReportMetric(each/float64(rows), "core-s/request")
			})
		}
	}
}
