package archive

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// Each hundred has one stub, and only the oldest leads nowhere.
func TestAnArchiveIsNotCheckedUntilEveryPackHasBeenSought(t *testing.T) {
	tier := e2e.Must(cold.Open(&cluster.Config{Cluster: "c", Cold: &cluster.Cold{Bucket: e2e.StartBucket(t).URL()}}))
	a := e2e.Must(Open(t.TempDir(), tier, slog.New(slog.DiscardHandler)))
	defer a.Close()
	for hundred := range uint64(scrubHundreds + 1) {
		data, head := segment(store.Head{Number: hundred * cold.Hundred}, "a")
		p := cold.Pack{First: head.Number, Last: head}
		err := a.dir.saveStubs(nil, []Stub{e2e.Must(newStub(data, p))})
		if hundred > 0 {
			err = errors.Join(err, tier.Write(t.Context(), p, [][]byte{data}))
		}
		e2e.Check(t, err)
	}
	a.findMoved()
	for turn := 0; a.Sound(); turn++ {
		if a.Scrub(t.Context()); turn > scrubHundreds {
			t.Fatal("the scrub does not come to the oldest pack")
		} else if a.trouble.down() || tier.Silent() { // as a crowded machine can make it seem
			a.Probe(t.Context())
		} else if a.Checked() == a.Sound() {
			t.Errorf("after turn %d, checked and sound are both %t", turn, a.Sound())
		}
	}
}
