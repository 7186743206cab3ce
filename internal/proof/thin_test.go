package proof

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/seal"
)

func TestThinSeal(t *testing.T) {
	p := newProver(smallModels()[0], 2, 1)
	for _, members := range []int{1, 2, 8, 20} {
		var all party
		for range members {
			all.add(p, 1)
		}
		must(0, SealBatches(t.Context(), all.members, all.batches))
		b := all.batches[0]
		kind, whole := seal.Kinds()[b.Place.Kind-1], must(hash.Decode(b.Proof))
		public := hash.Exts(hash.Reduce(must(b.Tree(p.manifest.card).Statement()).Public))
		var memory arena.Arena
		thin, restore := seal.Record(kind.Stack).Keep(&memory, kind.Key.Shape).Thinner(kind.Key)
		short, began := thin(whole), time.Now()
		if !slices.Equal(restore(short, [2]field.Ext(public)), whole) {
			t.Error("other bytes came back")
		}
		fmt.Printf("%d units: %d bytes, and %d thin; restored in %v with %d MiB\n", kind.Stack.Units, 16*len(whole), 16*len(short), time.Since(began), memory.Bytes()>>20)
		memory.Release()
	}
}
