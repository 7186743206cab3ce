package proof

import (
	"context"
	"flag"
	"fmt"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/receipt"
)

var stepClasses = flag.String("steps", "forest/2/1", "the batches of BenchmarkSteps, such as demo/2/64,large/4/256: a model, its slices and the rows")

// A stopwatch adds up each step's time within a batch, and keeps those sums for every batch.
type stopwatch struct {
	names []string
	wall  map[string][]float64
	core  map[string][]float64
	batch int
}

func (w *stopwatch) time(name string, step func()) {
	began, cores := time.Now(), coreSeconds()
	label := name
	if w.batch < 0 {
		label = "warming"
	}
	pprof.Do(context.Background(), pprof.Labels("step", label), func(context.Context) { step() })
	if w.batch < 0 {
		return
	}
	if w.wall[name] == nil {
		w.names = append(w.names, name)
	}
	if len(w.wall[name]) == w.batch {
		w.wall[name], w.core[name] = append(w.wall[name], 0), append(w.core[name], 0)
	}
	w.wall[name][w.batch] += time.Since(began).Seconds()
	w.core[name][w.batch] += coreSeconds() - cores
}

func (w *stopwatch) String() string {
	median := func(v []float64) float64 { return 1e3 * slices.Sorted(slices.Values(v))[len(v)/2] }
	var b strings.Builder
	var wall, core float64
	for _, name := range w.names {
		fmt.Fprintf(&b, "%s %.0f/%.0f, ", name, median(w.wall[name]), median(w.core[name]))
		wall, core = wall+median(w.wall[name]), core+median(w.core[name])
	}
	return fmt.Sprintf("%sall %.0f/%.0f", b.String(), wall, core)
}

// BenchmarkSteps gives the median milliseconds and core-milliseconds of each step of a batch that has its stack to itself.
// The steps run one after another. Their samples in a profile have the tag "step".
func BenchmarkSteps(b *testing.B) {
	KeepKeys(4 << 30)
	defer KeepKeys(0)
	small := smallModels()
	for class := range strings.SplitSeq(*stepClasses, ",") {
		var name string
		var cut, rows int
		fmt.Sscan(strings.ReplaceAll(class, "/", " "), &name, &cut, &rows)
		var m *model.Model
		if i := slices.Index([]string{"demo", "100K", "2M", "forest"}, name); i >= 0 {
			m = small[i]
		} else {
			m = large()
		}
		p := newProver(m, cut, slices.Compact([]int{1, rows})...)
		w := &stopwatch{wall: map[string][]float64{}, core: map[string][]float64{}, batch: -5}
		for ; w.batch < 0; w.batch++ {
			proveInSteps(p, rows, w)
		}
		b.Run(class, func(b *testing.B) {
			var sizes string
			for ; b.Loop(); w.batch++ {
				sizes = proveInSteps(p, rows, w)
			}
			fmt.Printf("%s: %v\n    %s\n", class, w, sizes)
		})
		p.DropKeys()
	}
}

func proveInSteps(p *Prover, rows int, w *stopwatch) (sizes string) {
	ctx := context.Background()
	batch, claims := newBatch(p, rows, rows, uint64(w.batch+100))
	c := must(p.manifest.class(rows, batch.Slices))
	var tensors map[model.TensorID]*model.Matrix
	var filled []Row
	var root receipt.Digest
	w.time("run", func() {
		tensors, filled = p.fill(batch, claims)
		root = batch.Tree(p.manifest.card).Root()
	})
	proofs := make([][]byte, c.last())
	for node, n := range c.Tree[:c.last()] {
		task := Task{rows, batch.Slices, root, node}
		w.time(n.Kind.String(), func() { proofs[node] = must(p.prove(ctx, task, tensors, filled, proofs)) })
		w.time("check", func() { must(p.manifest.Verify(task, proofs[node])) })
		if k := c.Keys[node]; n.Kind == Join {
			sizes += fmt.Sprintf("join %d+%d+%d, ", k.Hashes, k.Gates, k.Wides)
		}
	}
	members := []Member{{p.manifest, rows, batch.Slices, root, proofs[c.Tree[c.last()].Children[0]:]}}
	task := SealTask{Seed: batch.Seed}
	var sealed *Sealed
	w.time("stack", func() { task.Stack, _, _ = ProveStack(ctx, members) })
	w.time("check-stack", func() { must(VerifyStack(members, task.Stack)) })
	w.time("seal", func() { sealed = must(task.Seal(ctx)) })
	batch.Place, batch.Proof = sealed.Places[0], sealed.Seal
	w.time("verify", func() { must(0, batch.Tree(p.manifest.card).Verify()) })
	k := c.Keys[c.last()]
	return sizes + fmt.Sprintf("last join %d+%d+%d in %d units; a slice has %d KB, the stack %d, the seal %d",
		k.Hashes, k.Gates, k.Wides, c.units(), len(proofs[0])/1000, len(task.Stack)/1000, len(sealed.Seal)/1000)
}
