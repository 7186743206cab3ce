package field_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func widen(exts []ext) []field.Wide {
	wides := make([]field.Wide, len(exts))
	field.Widen(wides, exts)
	return wides
}

func FuzzRows(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 3, 31, 32, 33, 128, 132, 1000}, func(t *testing.T, src *kerneltest.Source, n int) {
		var columns [field.Lanes][]elem
		rows, indices, weights := make([]field.Row, 3*field.Lanes), make([]int32, n), make([]ext, n)
		for k := range columns {
			for range rows {
				columns[k] = append(columns[k], src.Elem())
			}
		}
		for i := range n {
			indices[i], weights[i] = int32(src.Uint64()%uint64(len(rows)+2))-1, src.Ext()
		}
		got := make(vec, 1)
		field.Transpose(rows, &columns)
		field.DotRows(got, rows, indices, widen(weights))
		expect(t, "DotRows", got, func(k int) (sum ext) {
			for i, index := range indices {
				if index < 0 || int(index) >= len(rows) {
					index = int32(len(rows) - 1)
				}
				sum = sum.Add(weights[i].Scale(columns[k][index]))
			}
			return sum
		})
	})
}

func BenchmarkDotRows(b *testing.B) {
	rows, indices, weights := make([]field.Row, 608), make([]int32, field.Lanes*256), zktest.Exts(1, 256)
	for i, w := range zktest.Exts(2, len(indices)) {
		indices[i] = int32(w[0] % 608)
	}
	sum := make(vec, field.Lanes)
	wides := widen(weights)
	kerneltest.EachCPU(b, func(b *testing.B) {
		for b.Loop() {
			field.DotRows(sum, rows, indices, wides)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(indices)), "ns/index")
	})
}
