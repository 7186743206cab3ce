package proof

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/lower"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// uncut is the published model in one slice, whose constants are opened together with its witness.
var uncut = sync.OnceValue(func() *Prover { return withOpenings(stack(layerA, layerB, layerC), true) })

// withOpenings compiles a model with one opening or two, whatever they cost, and beyond the unique decoding radius.
func withOpenings(m *model.Model, one bool) *Prover {
	p := newProver(m, 1, testRows)
	c := class{p.manifest.plans[0], p.manifest.plans[0].Classes[0]}
	choices, _ := c.clearOpenings()
	c.Keys[0] = choices[slices.IndexFunc(choices, func(k nodeKey) bool {
		return (k.KeyOpening.Oracles[0].Queries == 0) == one && k.Opening.First().Johnson > 0
	})]
	must(0, errors.Join(c.commitSlice(p.compiler, nil, 0), c.commitCircuit(c.last())))
	return must(NewProver(must(newManifest(*p.manifest.card, p.manifest.plans)), m))
}

func clearForger(t *testing.T) *forger { return newForger(t, uncut(), uncut().model) }

// sliceFor proves the slice from a witness, and passes that off as a proof about the links of a span.
func (f *forger) sliceFor(s spanValues, w *slice.Witness) {
	program, _ := f.runSlice(0)
	n, key := f.Tree[0], f.sliceKey(0)
	constants := key.CommitConstants(f.memory, key.KeyOpening, program.Constants, nil)
	exts, _ := key.Prove(f.Context(), s.statement(n, f.Rows), w, constants, nil) // a false witness has a proof too
	f.proofs[0] = s.encode(n, exts)
}

// rowsSpan has the links that the forger's rows give.
func (f *forger) rowsSpan() spanValues {
	s := f.span()
	f.clearEnds(f.endsNode(), s, f.rows)
	return s
}

func TestAForgerWhoTellsTheTruthInTheClearIsBelieved(t *testing.T) {
	for _, p := range []*Prover{uncut(), withOpenings(uncut().model, false)} {
		f := newForger(t, p, p.model)
		_, w := f.runSlice(0)
		f.sliceFor(f.rowsSpan(), w)
		if failures := f.complete(len(f.Tree)); len(failures) > 0 || !f.clear() || f.sliceKey(0).OneOpening() != (p == uncut()) {
			t.Fatal(failures, f.Keys[0])
		}
		if err := f.present(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnOutputInTheClearThatTheSliceDidNotCompute(t *testing.T) {
	start := func(t *testing.T) *forger {
		f := clearForger(t)
		f.rows[0].Output[0] ^= 1 // which the batch's entry shares
		return f
	}
	t.Run("beside a slice that has the true one", func(t *testing.T) { start(t).mustFail(ErrBatch) })
	t.Run("that the slice claims too", func(t *testing.T) {
		f := start(t)
		_, w := f.runSlice(0)
		f.sliceFor(f.rowsSpan(), w)
		f.mustFail(slice.ErrPacked)
	})
}

func TestASliceThatRanAnotherInputThanTheClearOne(t *testing.T) {
	f := clearForger(t)
	f.tensors[f.model.Input] = nudge(f.tensors[f.model.Input]) // no layer reads that code
	_, w := f.runSlice(0)
	f.sliceFor(f.rowsSpan(), w)
	f.mustFail(slice.ErrPacked)
}

// The input's 29 codes fill two extension elements and five bytes of a third. A class of length counts on the other seven being zero.
func TestEveryByteOfAClearLinkIsHeldToItsPlace(t *testing.T) {
	b := programs.NewMaker(0)
	x := b.Input(29)
	p := newProver(b.Finish([]model.TensorID{x}, b.Table(x, func(v int32) int32 { return 255 - v })), 1, testRows)
	f := newForger(t, p, p.model)
	verdict := func(want error, change func(s spanValues)) {
		t.Helper()
		s := f.rowsSpan()
		change(s)
		for id, exts := range s.clear {
			s.links[id] = clearDigest(exts)
		}
		_, w := f.runSlice(0)
		f.sliceFor(s, w)
		proof, verify := f.verifier(0)
		zktest.Verdict(t, want, proof, verify)
	}
	verdict(nil, func(spanValues) {})
	for _, id := range f.Fed {
		for place := range 36 {
			verdict(slice.ErrPacked, func(s spanValues) {
				ext := &s.clear[id][3*(place%f.Rows)+place/12]
				*ext = ext.Add(poly.Basis(place % 12 / 3).Scale(field.New(1 << (8 * (place % 3)))))
			})
		}
		for _, other := range []int{1, 3} { // two elements of a row, and one of each of two rows
			verdict(slice.ErrPacked, func(s spanValues) { s.clear[id][0], s.clear[id][other] = s.clear[id][other], s.clear[id][0] })
		}
	}
}

// 256 more in one channel and 1 less in the next pack to the same element.
func TestAClearInputOutOfRange(t *testing.T) {
	f := clearForger(t)
	_, w := f.runSlice(0)
	link := &w.Arrays[f.statements(0).Links[slices.Index(f.Tree[0].Links, f.model.Input)]]
	wide := tensor.NewArray(tensor.Heap, (*link).Shape, f.Rows, tensor.Int32)
	(*link).Read(wide.Ints, 0)
	wide.Ints[0] += 256
	wide.Ints[f.Rows]--
	*link = wide
	f.sliceFor(f.rowsSpan(), w)
	f.mustFail(slice.ErrMember)
}

func TestAnotherEntryBesideClearEnds(t *testing.T) {
	for name, change := range entryChanges {
		t.Run(name, func(t *testing.T) {
			f := clearForger(t)
			change(&f.batch.Entries[0])
			f.mustFail(ErrBatch)
		})
	}
}

func TestOtherWeightsInOneOpening(t *testing.T) {
	newForger(t, uncut(), stack(layerB, layerA, layerC)).mustFail(whir.ErrCap)
}

func TestASliceInTheClearReplayedFromAnotherBatch(t *testing.T) {
	earlier, f := clearForger(t), clearForger(t)
	earlier.batch.Seed[0]++
	earlier.slice(0, nil)
	f.proofs[0] = earlier.proofs[0]
	f.mustFail(errAny)
}

// A scheduler checks a slice without the batch's rows. Were its links not bound by their digests, a liar could choose them after
// the challenges, and have an honest prover blamed for the difference.
func TestALeafInTheClearIsHeldToItsDigests(t *testing.T) {
	f := clearForger(t)
	f.complete(f.last())
	for node := range f.last() {
		task := Task{f.Rows, 1, f.batch.Tree(f.card).Root(), node}
		exts, digests := must(hash.Decode(f.proofs[node])), 2*len(f.Fed)
		must(uncut().manifest.Verify(task, f.proofs[node]))
		for i := range digests + f.clearLen(f.Fed[0]) + f.clearLen(f.Fed[1]) {
			if _, err := uncut().manifest.Verify(task, hash.Encode(nil, zktest.Bump(exts, i)...)); !errors.Is(err, ErrDigest) {
				t.Errorf("node %d, element %d: %v", node, i, err)
			}
			if _, err := uncut().manifest.Verify(task, hash.Encode(nil, exts[:i]...)); !errors.Is(err, machine.ErrLength) {
				t.Errorf("node %d, cut at %d: %v", node, i, err)
			}
		}
	}
}

func TestNoProverMakesClearEndsForAnotherRoot(t *testing.T) {
	f := clearForger(t)
	f.rows[0].Header[0] ^= 1
	if _, err := uncut().ProveEnds(t.Context(), Task{f.Rows, 1, f.batch.Tree(f.card).Root(), f.endsNode()}, f.rows); !errors.Is(err, ErrBatch) {
		t.Error(err)
	}
}

// Beyond the unique decoding radius a root binds a list, so only a slice that shares no commitment may go there.
func TestOnlySmallBatchesInOneSliceAreClear(t *testing.T) {
	m := generate(synth.Demo)
	for _, p := range []*plan{newPlan(m, m, 1), newPlan(m, m, 2)} {
		must(0, p.addClasses(lower.NewCompiler(m), sizeClasses))
		for _, keys := range p.Classes {
			c := class{p, keys}
			if want := len(p.Slices) == 1 && c.Rows <= 512; c.clear() != want {
				t.Errorf("%d rows in %d slices are clear: %v", c.Rows, len(p.Slices), c.clear())
			}
			if !c.clear() && (c.sliceKey(0).OneOpening() || c.Keys[0].Opening.First().Johnson > 0) {
				t.Errorf("%d rows in %d slices: %+v", c.Rows, len(p.Slices), c.Keys[0])
			}
		}
	}
}

func TestALiveBatchOfASmallModelTakesOneUnit(t *testing.T) {
	for _, listing := range synth.InLine(6, 7) {
		m := must(importer.Import(listing.Generate(0)))
		p := newPlan(m, m, 1)
		must(0, p.addClasses(lower.NewCompiler(m), []int{1, 64}))
		for _, keys := range p.Classes {
			c := class{p, keys}
			if c.shapeCircuit(c.last()); c.units() != 1 {
				t.Errorf("%s takes %d units at %d rows", listing.Name, c.units(), c.Rows)
			}
		}
	}
}

func TestEveryOpIsProvedInTheClear(t *testing.T) {
	var all party
	for seed := range 4 {
		p := newProver(programs.Random(uint64(seed), 30), 1, 1<<seed)
		b, claims := newBatch(p, 1<<seed, 1<<seed, 1)
		for k, codes := range programs.Inputs(p.model, len(claims), 1) {
			claims[k].Codes = codes
		}
		all.members, all.batches = append(all.members, must(p.ProveMember(t.Context(), b, claims, nil))), append(all.batches, b)
	}
	if err := SealBatches(t.Context(), all.members, all.batches); err != nil {
		t.Error(err)
	}
}
