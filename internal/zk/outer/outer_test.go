package outer

import (
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

func columns(width, rows int) [][]field.Elem {
	m := make([][]field.Elem, width)
	for j := range m {
		for i := range rows {
			m[j] = append(m[j], field.FromInt(int64(i*i*1_000_003-j*j*77_777_777-1)))
		}
	}
	return m
}

// The digest is that of Python's hashlib, for the bytes 01 00 00 00 02 00 00 00 03 00 00 00 00 00 00 7f.
func TestSumIsSHA256OfTheEncoding(t *testing.T) {
	d := Sum(field.Ext{field.New(1), field.New(2), field.New(3), field.New(field.P - 1)})
	if got := fmt.Sprint(d[0].Uint32(), d[7].Uint32()); got != "1045799301 1451524568" {
		t.Error(got)
	}
}

func TestRowsAndPairsAreSums(t *testing.T) { kerneltest.EachCPU(t, checkRowsAndPairs) }

func checkRowsAndPairs(t *testing.T) {
	const offset, rows = 3, 2*abreast + 6
	for width := 1; width < 40; width++ {
		m, leaves, parents := columns(width, offset+rows), make([]hash.Digest, rows), make([]hash.Digest, rows/2)
		Rows(leaves, m, offset)
		Pairs(parents, leaves)
		for i, leaf := range leaves {
			row := make([]field.Ext, (width+3)/4)
			for j, column := range m {
				row[j/4][j%4] = column[offset+i]
			}
			if leaf != Sum(row...) || parents[i/2] != Sum(hash.Exts(leaves[i&^1], leaves[i|1])...) {
				t.Fatalf("row %d of width %d", i, width)
			}
		}
	}
}

func BenchmarkRows(b *testing.B) {
	const width, rows = 216, 1 << 16
	m, leaves := columns(width, rows), make([]hash.Digest, rows)
	for name, body := range map[string]func(){
		"outer":  func() { Rows(leaves, m, 0) },
		"narrow": func() { poseidon2.Narrow.HashRows(leaves, hash.Digest{}, m, 0) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				body()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*width*rows), "ns/element")
		})
	}
}

func BenchmarkPairs(b *testing.B) {
	nodes := make([]hash.Digest, 3<<12)
	for b.Loop() {
		Pairs(nodes[:1<<12], nodes[1<<12:])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N<<12), "ns/pair")
}
