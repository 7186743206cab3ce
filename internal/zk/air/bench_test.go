package air

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// BenchmarkCubes proves a table like that of a join's hashes. Its rows are wrong, which
// costs the same.
func BenchmarkCubes(b *testing.B) {
	const width, vars, rows = 148, 17, 100 << 10
	table := NewTable(width)
	var columns [][]field.Elem
	for c := range width {
		table.AssertEqual(table.Product((c+1)%width), table.Product(c, c, c))
		columns = append(columns, zktest.Elems(c, rows))
	}
	for b.Loop() {
		table.Prove(transcript.NewProver(), zktest.Exts(0, vars), columns, nil)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*width*rows), "ns/cell")
}
