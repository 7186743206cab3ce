package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// afterAccepting lets something happen once one ID has been accepted.
type afterAccepting struct {
	store.Store
	id   string
	then func()
}

func (s afterAccepting) Accept(ctx context.Context, r store.Request, version store.Version) (store.Status, error) {
	status, err := s.Store.Accept(ctx, r, version)
	if r.Header.Key.ID == s.id && status.Fresh {
		s.then()
	}
	return status, err
}

func TestASwitchBetweenTwoRowsLeavesAllOrNoneRecorded(t *testing.T) {
	knownbug.Expect(t, "P9")
	h := newHarness(t)
	g, named := h.start(), h.activate(2)
	g.handlers.inference.Intake.Stores = afterAccepting{h.stores, "a.0", func() { h.activatePorts(integers, nil) }}
	answer := g.call(alice, fmt.Sprintf("POST /v2/models/fraud/versions/%v/infer", named.Commitment()), rowsCall("a", 2, "[1, 2, 3, 4]"))
	if first, second := h.status("a.0").State, h.status("a.1").State; first != second {
		t.Errorf("only one of the two rows was recorded, and the answer is %s", answer.body)
	}
}
