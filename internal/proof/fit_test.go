package proof

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// A sample is some work, and what it took. A forward pass has no memory here.
type sample struct {
	work work
	took usage
}

// BenchmarkFit measures the tasks of the files that -model matches. It reports how far off the predictions are, and
// prints better times for fitted, in its order. It leaves the memory to the reader, since that must seldom be too low.
func BenchmarkFit(b *testing.B) {
	const mostSeconds = 8 // of a batch
	KeepKeys(2 << 30)
	defer KeepKeys(0)
	var samples []sample
	for _, path := range must(filepath.Glob(*modelFile)) {
		m := must(importer.Import(must(onnx.Load(path))))
		all := must(EstimateCosts(b.Context(), m, Cuts(8)))
		slices.SortStableFunc(all, func(x, y Estimate) int { return cmp.Compare(x.Rows, y.Rows) })
		next := 1
		for _, e := range all {
			if e.Rows >= next && e.CoreSeconds <= mostSeconds {
				samples, next = append(samples, sampleTasks(b, newProver(m, e.Slices, e.Rows), e.Rows)...), 4*e.Rows
			}
		}
	}
	if samples == nil {
		b.Skip("needs -model")
	}
	better := fitTimes(fitted, samples)
	for _, p := range []prices{fitted, better} {
		var times, memories []float64
		for _, s := range samples {
			u := p.of(s.work)
			times = append(times, float64(s.took.time)/float64(u.time))
			if s.took.memory > 0 {
				memories = append(memories, float64(s.took.memory)/float64(u.memory))
			}
		}
		fmt.Printf("%v\nmeasured over predicted, by deciles: time %.2f, memory %.2f\n", p, deciles(times), deciles(memories))
	}
}

func deciles(values []float64) (each [11]float64) {
	slices.Sort(values)
	for i := range each {
		each[i] = values[i*(len(values)-1)/10]
	}
	return each
}

// sampleTasks measures a proof's memory at its key's first use, and its time once the key is kept.
func sampleTasks(b *testing.B, p *Prover, rows int) []sample {
	defer p.DropKeys()
	c := must(p.manifest.class(rows, p.manifest.card.Slices))
	samples := make([]sample, len(c.Tree)) // the forward pass takes the last join's place
	took := func(f func()) int64 {
		start := coreSeconds()
		f()
		return int64(1e9 * (coreSeconds() - start))
	}
	for seed := range uint64(3) {
		batch, claims := newBatch(p, rows, rows, seed)
		tensors, filled := p.fill(batch, claims)
		root, proofs := batch.Tree(p.manifest.card).Root(), make([][]byte, c.last())
		for node := range proofs {
			prove := func() {
				proofs[node] = must(p.prove(b.Context(), Task{rows, batch.Slices, root, node}, tensors, filled, proofs))
			}
			if seed == 0 {
				samples[node] = sample{c.work(node), usage{memory: peakMemory(prove)}}
			} else {
				samples[node].took.time = took(prove)
			}
		}
		var inputs [][]byte
		for _, claim := range claims {
			inputs = append(inputs, claim.Codes)
		}
		samples[c.last()] = sample{c.runWork(rows), usage{time: took(func() { p.Run(batch.Slices, inputs) })}}
	}
	return slices.DeleteFunc(samples, func(s sample) bool { return s.work == work{} }) // ends in the clear prove nothing
}

// fitTimes scales each unit's time by how far off the samples are, each counting by that unit's share of it, until
// they settle. The old time counts as much as one whole sample, so a unit that no sample depends on keeps it.
func fitTimes(old prices, samples []sample) prices {
	factors := slices.Repeat([]float64{1}, unitsOfWork)
	for range 1000 {
		var ratios, weights [unitsOfWork]float64
		for _, s := range samples {
			var parts [unitsOfWork]float64
			predicted := 0.0
			for unit, n := range s.work {
				parts[unit] = factors[unit] * float64(n*old[unit].time)
				predicted += parts[unit]
			}
			for unit, part := range parts {
				weights[unit] += part / predicted
				ratios[unit] += part / predicted * float64(s.took.time) / predicted
			}
		}
		for unit, f := range factors {
			factors[unit] = (f*ratios[unit] + 1) / (weights[unit] + 1)
		}
	}
	for unit, f := range factors {
		old[unit].time = int64(math.Round(f * float64(old[unit].time)))
	}
	return old
}
