package server_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

func TestALateCopyOfAConflictTakesNoExpiredID(t *testing.T) {
	t.Parallel()
	d := withResults(t, "a")
	rival := request("a", d.version)
	rival.Header.Fingerprint[0]++
	rival.Period.Time = 100
	copied := builtin.Submission{Request: rival, Since: d.version.Since}
	if answer := d.acceptAt(0, copied)[0]; answer.Status.State != store.Decided {
		t.Fatalf("the ID is not taken: %+v", answer)
	}
	must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Time: 50, Segment: 1}}))
	d.awaitRedundant()
	for i := range d.nodes {
		d.acceptAt(i, copied)
	}
	d.expect("a", "")
	if !must(d.client.Accept(d.ctx, rival, d.version)).Fresh {
		t.Error("a new call can't take the ID")
	}
}
