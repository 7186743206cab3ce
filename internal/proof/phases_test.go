package proof

import (
	"context"
	"crypto/sha256"
	"flag"
	"runtime/pprof"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

var (
	phaseLayers = flag.Int("layers", 17, "how many of the 60M model's layers BenchmarkPhases takes")
	phaseSlices = flag.Int("slices", 2, "how many slices BenchmarkPhases cuts its model into")
	phaseOnce   = flag.Bool("once", false, "have BenchmarkPhases run the model once, as a keeper does")
)

// BenchmarkPhases times each kind of task in a batch of -rows, with its keys kept. It logs a digest of the proofs, by which
// two builds can be seen to write the same bytes. Its samples in a profile have the tag "phase".
func BenchmarkPhases(b *testing.B) {
	var m *model.Model
	if *modelFile != "" {
		m = must(importer.Import(must(onnx.Load(*modelFile))))
	} else {
		spec := synth.Large
		spec.Layers = *phaseLayers
		m = generate(spec)
	}
	KeepKeys(2 << 30)
	defer KeepKeys(0)
	rows, seconds, digest := *requestRows, map[string]float64{}, sha256.New()
	p := newProver(m, *phaseSlices, rows)
	run := func(seed uint64) {
		timed := func(phase string, body func()) {
			if seed == 0 {
				body()
				return
			}
			start := coreSeconds()
			pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) { body() })
			seconds[phase] += coreSeconds() - start
		}
		batch, claims := newBatch(p, rows, rows, seed)
		var tensors map[model.TensorID]*model.Matrix
		var filled []Row
		kept := map[int]*Witness{}
		if *phaseOnce {
			tensors, filled = p.fill(batch, claims)
			timed("forward", func() {
				var inputs [][]byte
				for _, row := range filled {
					inputs, _ = append(inputs, row.Claim.Codes), row.Claim.Commitment() // as fill does
				}
				if _, _, err := p.RunSlices(b.Context(), batch.Slices, inputs, func(w *Witness) { kept[w.Node] = w }); err != nil {
					b.Fatal(err)
				}
			})
		} else {
			timed("forward", func() { tensors, filled = p.fill(batch, claims) })
		}
		root, tree := batch.Tree(p.manifest.card).Root(), p.manifest.Tree(batch.Slices)
		proofs := make([][]byte, len(tree))
		for node, n := range tree[:len(tree)-1] {
			timed(map[Kind]string{Slice: "slices", Ends: "ends", Join: "joins"}[n.Kind], func() {
				if task, w := (Task{rows, batch.Slices, root, node}), kept[node]; w != nil {
					defer w.Release()
					proofs[node] = must(w.Prove(b.Context(), task))
				} else {
					proofs[node] = must(p.prove(b.Context(), task, tensors, filled, proofs))
				}
			})
			if seed == 1 {
				digest.Write(proofs[node])
			}
		}
	}
	for range min(4, max(1, 2048/rows)) { // maps the memory, and makes a small class's keys whole
		run(0)
	}
	seed := uint64(0)
	for b.Loop() {
		seed++
		run(seed)
	}
	all := 0.0
	for phase, s := range seconds {
		all += s
		b.ReportMetric(s/float64(b.N), phase+"-s")
	}
	b.ReportMetric(all/float64(b.N), "all-s")
	b.Logf("proofs %x", digest.Sum(nil)[:6])
}
