package proof

import (
	"context"
	"flag"
	"fmt"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

var stepClasses = flag.String("steps", "in-line",
	"the stacks of BenchmarkSteps, such as demo/1/64+forest/1/16,large/4/256. Each member is a model, its slices and the rows")

// inLineStack is a third of a second of the scene in-line, at 300 requests a second.
const inLineStack = "line0/1/64+line1/1/64+line2/1/16+line3/1/16+line4/1/16+line5/1/16"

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

// namedModel is one of smallModels, the 60M model, as "line0" to "line5" a version of the scene in-line, or as "notes128" one length of MiniLM.
func namedModel(name string) *model.Model {
	if i := slices.Index([]string{"demo", "100K", "2M", "forest"}, name); i >= 0 {
		return smallModels()[i]
	}
	if number, ok := strings.CutPrefix(name, "line"); ok {
		i := must(strconv.Atoi(number))
		return must(importer.Import(synth.InLine(i+1, 1)[i].Generate(0)))
	}
	if length, ok := strings.CutPrefix(name, "notes"); ok {
		return oneClass(must(importer.Import(synth.MiniLM.Generate())), must(strconv.Atoi(length)))
	}
	return large()
}

// A stepped class is a prover, and the rows of its batches.
type stepped struct {
	*Prover
	rows int
}

// BenchmarkSteps gives the median milliseconds and core-milliseconds of each step of a stack.
// The steps run one after another. Their samples in a profile have the tag "step".
func BenchmarkSteps(b *testing.B) {
	KeepKeys(4 << 30)
	defer KeepKeys(0)
	for stack := range strings.SplitSeq(*stepClasses, ",") {
		var classes []stepped
		for class := range strings.SplitSeq(strings.ReplaceAll(stack, "in-line", inLineStack), "+") {
			var name string
			var cut, rows int
			fmt.Sscan(strings.ReplaceAll(class, "/", " "), &name, &cut, &rows)
			classes = append(classes, stepped{newProver(namedModel(name), cut, slices.Compact([]int{1, rows})...), rows})
		}
		w := &stopwatch{wall: map[string][]float64{}, core: map[string][]float64{}, batch: -5}
		for ; w.batch < 0; w.batch++ {
			proveInSteps(classes, w)
		}
		b.Run(stack, func(b *testing.B) {
			var sizes string
			for ; b.Loop(); w.batch++ {
				sizes = proveInSteps(classes, w)
			}
			fmt.Printf("%s: %v\n    %s\n", stack, w, sizes)
		})
		for _, c := range classes {
			c.DropKeys()
		}
	}
}

func proveInSteps(classes []stepped, w *stopwatch) (sizes string) {
	ctx := context.Background()
	var all party
	for _, c := range classes {
		sizes += c.addInSteps(&all, w)
	}
	first := all.batches[0]
	task := SealTask{Seed: first.Seed}
	var sealed *Sealed
	w.time("stack", func() { task.Stack, _, _ = ProveStack(ctx, all.members) })
	w.time("check-stack", func() { must(VerifyStack(all.members, task.Stack)) })
	w.time("seal", func() { sealed = must(task.Seal(ctx)) })
	first.Place, first.Proof = sealed.Places[0], sealed.Seal
	w.time("verify", func() { must(0, first.Tree(classes[0].manifest.card).Verify()) })
	return sizes + fmt.Sprintf("the stack has %d KB, and the seal %d", len(task.Stack)/1000, len(sealed.Seal)/1000)
}

func (p stepped) addInSteps(all *party, w *stopwatch) (sizes string) {
	batch, claims := newBatch(p.Prover, p.rows, p.rows, uint64(w.batch+100))
	if p.model.Length > 0 {
		batch, claims = fullNotes(p.Prover, p.rows)
	}
	c := must(p.manifest.class(p.rows, batch.Slices))
	var tensors map[model.TensorID]*model.Matrix
	var filled []Row
	var root receipt.Digest
	w.time("run", func() {
		tensors, filled = p.fill(batch, claims)
		root = batch.Tree(p.manifest.card).Root()
	})
	proofs := make([][]byte, c.last())
	for node, n := range c.Tree[:c.last()] {
		task := Task{p.rows, batch.Slices, root, node}
		w.time(n.Kind.String(), func() { proofs[node] = must(p.prove(context.Background(), task, tensors, filled, proofs)) })
		w.time("check", func() { must(p.manifest.Verify(task, proofs[node])) })
		if k := c.Keys[node]; n.Kind == Join {
			sizes += fmt.Sprintf("join %d+%d+%d, ", k.Hashes, k.Gates, k.Wides)
		}
	}
	all.members = append(all.members, Member{p.manifest, p.rows, batch.Slices, root, proofs[c.Tree[c.last()].Children[0]:]})
	all.batches = append(all.batches, batch)
	k := c.Keys[c.last()]
	return sizes + fmt.Sprintf("last join %d+%d+%d in %d units; ", k.Hashes, k.Gates, k.Wides, c.units())
}
