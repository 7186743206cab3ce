package proof

import (
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
)

// convolutions has small weights, and large tensors whose sides are no powers of two.
func convolutions() *model.Model {
	b := programs.NewMaker(0)
	x := b.Input(3, 56, 56)
	y := b.Conv(b.Conv(b.Conv(b.Conv(x, 32, 3, 1), 32, 3, 1), 64, 3, 2), 1, 3, 2)
	return b.Finish([]model.TensorID{x}, y)
}

func forest() *model.Model {
	return must(importer.Import(synth.Forest{Inputs: 40, Trees: 200, Depth: 6}.Generate()))
}

// peakMemory samples the arenas and the live heap while f runs, so it can only err on the low side.
func peakMemory(f func()) (most int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	now := func() int64 {
		metrics.Read(live)
		lent, _ := arena.Trim(math.MaxInt64)
		return lent + int64(live[0].Value.Uint64())
	}
	runtime.GC()
	before, done := now(), make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	for {
		select {
		case <-done:
			return most
		case <-time.After(2 * time.Millisecond):
			most = max(most, now()-before)
		}
	}
}

// BenchmarkMemory reports, for each kind of task, the largest's memory over its prediction.
func BenchmarkMemory(b *testing.B) {
	spec := synth.Large
	spec.Layers = 9
	decoder := synth.Llama1B
	decoder.Layers = 2
	for _, c := range []struct {
		name   string
		model  *model.Model
		slices int
		rows   []int
	}{
		{"large", generate(spec), 9, []int{16, 2048, 16384}},
		{"wide", generate(synth.Spec{Inputs: 100, Width: 4000, Layers: 4, Outputs: 100}), 2, []int{16, 2048}},
		{"deep", generate(synth.Spec{Inputs: 100, Width: 256, Layers: 64, Outputs: 1}), 2, []int{16, 1024}},
		{"links", manyLinks(200), 2, []int{16, 2048}},
		{"convolutions", convolutions(), 2, []int{1, 64}},
		{"forest", forest(), 2, []int{16, 16384}},
		{"decoder", must(importer.ImportFile(decoder.File(), importer.Options{})), 6, []int{1}},
	} {
		for _, rows := range c.rows {
			b.Run(fmt.Sprintf("%s/rows=%d", c.name, rows), func(b *testing.B) {
				p := newProver(c.model, c.slices, rows)
				batch, claims := newBatch(p, rows, rows, 1)
				tensors, filled := p.fill(batch, claims)
				root := batch.Tree(p.manifest.card).Root()
				proofs := make([][]byte, len(p.manifest.Tree(batch.Slices)))
				var largest [LastJoin]int64
				for node, n := range p.manifest.Tree(batch.Slices)[:len(proofs)-1] {
					peak := peakMemory(func() {
						proofs[node] = must(p.prove(b.Context(), Task{rows, batch.Slices, root, node}, tensors, filled, proofs))
					})
					for _, id := range n.Reads {
						peak += int64(len(tensors[id].Codes))
					}
					if peak > largest[n.Kind] {
						largest[n.Kind] = peak
						b.ReportMetric(float64(peak)/float64(p.manifest.Cost(Task{rows, batch.Slices, root, node}).Memory), n.Kind.String())
						if n.Kind == Join {
							b.ReportMetric(float64(peak)/float64(must(p.manifest.class(rows, batch.Slices)).joinMemory(node)), "join/joinMemory")
						}
					}
				}
				b.ReportMetric(float64(slices.Max(largest[:])>>20), "MiB")
			})
		}
	}
}

// The runs of a wide layer with few inputs are most of what its prover holds.
func TestAModelsRunsAreInItsResidentMemory(t *testing.T) {
	m := generate(synth.Spec{Inputs: 2, Width: 2000, Layers: 2, Outputs: 1})
	manifest := Manifest{plans: []*plan{mustPlan(m, 2)}}
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, compiler := live(), lower.NewCompiler(m)
	must(compiler.Slice(model.Slice{End: len(m.Ops)}, 1))
	if held := live() - before; held > manifest.Resident() {
		t.Errorf("%d bytes are allowed for runs of %d", manifest.Resident(), held)
	}
	runtime.KeepAlive(compiler)
}

// A prover refuses to load more versions than it predicts room for, so the prediction must not be far too high either.
func TestAnEmbeddingIsResidentOnce(t *testing.T) {
	const rows, width = 1 << 8, 1 << 14
	var b model.Builder
	x := b.Input(1)
	table := b.Constant(tensor.Shorts(tensor.Shape{width, rows}, make([]int16, width*rows)))
	m := must(b.Finish([]model.TensorID{x}, []model.TensorID{b.Gather(table, x)}))
	manifest := Manifest{plans: []*plan{mustPlan(m, 2)}}
	if held := int64(2 * width * rows); manifest.Resident() > 2*held {
		t.Errorf("%d bytes are allowed for a table of %d", manifest.Resident(), held)
	}
}
