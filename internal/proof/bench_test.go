package proof

import (
	"context"
	"fmt"
	"math"
	"runtime/pprof"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

var large = sync.OnceValue(func() *model.Model { return generate(synth.Large) })

func coreSeconds() float64 {
	var u syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &u); err != nil {
		panic(err)
	}
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()).Seconds()
}

// measure is b.Loop, with the processor time of all cores. It is of a prover that has
// been running, whose memory is mapped and whose caches are filled. Its samples in a
// profile have the tag "timed".
func measure(b *testing.B, body func()) (each float64) {
	body()
	start := coreSeconds()
	pprof.Do(b.Context(), pprof.Labels("timed", "yes"), func(context.Context) {
		for b.Loop() {
			body()
		}
	})
	each = (coreSeconds() - start) / float64(b.N)
	b.ReportMetric(each, "core-s/op")
	return each
}

// BenchmarkBatch proves whole batches of the 60M model, in each of its cuts.
func BenchmarkBatch(b *testing.B) {
	KeepKeys(2 << 30)
	defer KeepKeys(0)
	for _, slices := range Cuts(64) {
		b.Run(fmt.Sprintf("slices=%d", slices), func(b *testing.B) { benchmarkClasses(b, slices) })
	}
}

func benchmarkClasses(b *testing.B, slices int) {
	for _, rows := range sizeClasses {
		b.Run(fmt.Sprintf("rows=%d", rows), func(b *testing.B) {
			p := newProver(large(), slices, rows)
			defer p.DropKeys()
			var batch *receipt.Batch
			seed := uint64(0)
			each := measure(b, func() {
				var claims []receipt.Claim
				seed++
				batch, claims = newBatch(p, rows, rows, seed)
				if err := p.ProveBatch(b.Context(), batch, claims, nil); err != nil {
					b.Fatal(err)
				}
			})
			b.ReportMetric(each/float64(rows), "core-s/request")
			b.ReportMetric(float64(len(batch.Tree(p.manifest.card).Receipt(0).Bytes())), "receipt-B")
		})
	}
}

// BenchmarkTask times one task of each kind, for the first 16 layers' worth of the
// 60M model: two joins' children.
func BenchmarkTask(b *testing.B) {
	spec := synth.Large
	spec.Layers = 17
	for _, rows := range []int{16, 1024, 8192} {
		b.Run(fmt.Sprintf("rows=%d", rows), func(b *testing.B) {
			p := newProver(generate(spec), spec.Layers, rows)
			batch, claims := newBatch(p, rows, rows, 1)
			tensors, filled := p.fill(batch, claims)
			root := batch.Tree(p.manifest.card).Root()
			proofs := make([][]byte, len(p.manifest.Tree(batch.Slices)))
			for node, n := range p.manifest.Tree(batch.Slices) {
				if n.Kind == LastJoin { // see BenchmarkStack
					break
				}
				task := Task{rows, batch.Slices, root, node}
				prove := func() { proofs[node] = must(p.prove(b.Context(), task, tensors, filled, proofs)) }
				if n.Kind == Slice && node != 3 && node != 4 {
					prove()
					continue
				}
				b.Run(fmt.Sprint(n.Kind, node), func(b *testing.B) {
					each := measure(b, prove)
					k := p.manifest.plans[0].Classes[0].Keys[node]
					b.ReportMetric(p.manifest.Cost(Task{rows, batch.Slices, root, node}).CoreSeconds, "predicted")
					b.ReportMetric(float64(len(proofs[node])), "proof-B")
					b.ReportMetric(float64(k.Opening.LogRows), "log-rows")
					if n.Kind != Slice {
						b.ReportMetric(float64(k.Hashes), "hashes")
						b.ReportMetric(float64(k.Gates), "gates")
					}
					if n.Kind == Join {
						b.ReportMetric(each/float64(len(n.Children)), "core-s/child")
					}
				})
				if proofs[node] == nil { // -bench left it out
					prove()
				}
			}
		})
	}
}

// BenchmarkSmall has each small model's compiling, and its batch of one request.
func BenchmarkSmall(b *testing.B) {
	for i, m := range smallModels() {
		b.Run(fmt.Sprint("batch/", i), func(b *testing.B) { benchmarkShared(b, newProver(m, 2, 1), 1) })
		b.Run(fmt.Sprint("compile/", i), func(b *testing.B) { measure(b, func() { must(Compile(b.Context(), m, Cuts(64), nil)) }) })
	}
}

// BenchmarkLarge has the 60M model's batch of 64 rows. The least class decides the tree, so it has that too.
func BenchmarkLarge(b *testing.B) { benchmarkShared(b, newProver(large(), 2, 1, 64), 64) }

// benchmarkShared proves a batch alone, and then as many as the largest stack holds.
func benchmarkShared(b *testing.B, p *Prover, rows int) {
	KeepKeys(2 << 30)
	defer KeepKeys(0)
	var all party
	for range usesToKeep(1 << 30) {
		all.add(p, rows)
	}
	for _, members := range []int{1, SizeFor(math.MaxInt32).Units / p.manifest.Units(rows, p.manifest.card.Slices)} {
		b.Run(fmt.Sprint("members=", members), func(b *testing.B) {
			each := measure(b, func() {
				all = party{seed: all.seed}
				for range members {
					all.add(p, rows)
				}
				must(0, SealBatches(b.Context(), all.members, all.batches))
			})
			b.ReportMetric(each/float64(members), "core-s/batch")
			b.ReportMetric(float64(len(all.batches[0].Proof)/members+len(all.batches[0].Place.Bytes())), "B/batch")
		})
	}
}
