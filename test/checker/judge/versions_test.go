package judge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/checker/history"
)

// randomAccesses makes a true history of a register on a coarse clock, so that spans
// overlap and their ends coincide, and then falsifies the versions of a few reads.
func randomAccesses(rng *rand.Rand) (writes, reads []access) {
	versions, width := 2+rng.IntN(3), 1+rng.IntN(12)
	anyVersion := func() receipt.Digest { return receipt.Digest{byte(1 + rng.IntN(versions))} }
	var active receipt.Digest
	for i := range 4 + rng.IntN(14) {
		span := history.Span{From: time.Duration(i - rng.IntN(width)), To: time.Duration(i + rng.IntN(width))}
		if i > 0 && rng.IntN(4) > 0 {
			reads = append(reads, access{Span: span, version: active, reader: &request{}})
			continue
		}
		w := access{Span: span, version: anyVersion(), ended: span.To}
		if rng.IntN(6) == 0 {
			w.To = never // and it may have had no effect
		}
		if writes = append(writes, w); i == 0 || w.To != never || rng.IntN(2) == 0 {
			active = w.version
		}
	}
	for range min(len(reads), rng.IntN(4)) {
		reads[rng.IntN(len(reads))].version = writes[rng.IntN(len(writes))].version
	}
	return writes, reads
}

func TestReductionsChangeNoVerdict(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	// The cases that count are those which extremes shortens, and only a search decides.
	telling := map[porcupine.CheckResult]int{}
	for range 30_000 {
		writes, reads := randomAccesses(rng)
		want := search(writes, reads)
		kept := extremes(reads, writes)
		for name, reduced := range map[string][]access{"extremes": kept, "tightest": tightest(slices.Clone(reads)), "both": tightest(slices.Clone(kept))} {
			if got := search(writes, reduced); got != want {
				t.Fatalf("%s, but %s with %s:\nwrites %v\nreads %v", want, got, name, writes, reads)
			}
		}
		unsupplied := func(read access) bool {
			return !slices.ContainsFunc(writes, func(w access) bool { return couldSupply(w, read, writes) })
		}
		if slices.ContainsFunc(reads, unsupplied) {
			if want != porcupine.Illegal {
				t.Fatalf("a read with no supplier has an order:\nwrites %v\nreads %v", writes, reads)
			}
		} else if len(kept) < len(reads) {
			telling[want]++
		}
	}
	if t.Log(telling); telling[porcupine.Ok] < 300 || telling[porcupine.Illegal] < 300 {
		t.Error("too few cases tell")
	}
}
