package logup

import (
	"syscall"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func cpuTime() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkLookups has the lists of four dense layers, for a batch of 4,096.
func BenchmarkLookups(b *testing.B) {
	const n, lists = 976 << 12, 4
	columns := func(count int) (columns []Column) {
		for seed := range count {
			values := make([]int32, n)
			for i, e := range zktest.Elems(seed, n) {
				values[i] = int32(e % 1024)
			}
			columns = append(columns, func(dst []field.Elem, offset int) { field.FromInt32s(dst, values[offset:][:len(dst)]) })
		}
		return columns
	}
	limbs := []field.Ext{poly.Basis(0), poly.Basis(1), poly.Basis(2)}
	for _, kind := range []struct {
		name string
		list List
	}{
		{"values", List{Columns: columns(1), Coefs: limbs[:1]}},
		{"indices", List{Columns: columns(1), Coefs: limbs[:1], At: zktest.Exts(1, poly.Vars(n))}},
		{"triples", List{Columns: columns(3), Coefs: limbs}},
		{"table", List{Columns: columns(1), Coefs: limbs[:1], Weights: columns(1)}},
	} {
		b.Run(kind.name, func(b *testing.B) {
			all := make([]List, lists)
			for j := range all {
				all[j] = kind.list
				all[j].Len = n
			}
			Prove(transcript.NewProver(), alpha, all) // maps the memory
			start := cpuTime()
			for b.Loop() {
				Prove(transcript.NewProver(), alpha, all)
			}
			b.ReportMetric(float64(cpuTime()-start)/float64(lists*n*b.N), "core-ns/entry")
		})
	}
}
