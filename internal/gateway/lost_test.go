package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/body"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// withoutFirstSegment is storage that has lost it.
type withoutFirstSegment struct{ store.Store }

func (s withoutFirstSegment) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == 1 {
		return nil, store.Unavailable(errors.New("the bucket lacks segment 1"))
	}
	return s.Store.Segment(ctx, number)
}

// waitPastALostSegment has Alice wait for her outcome in the second, when the first has one of some tenant.
func waitPastALostSegment(t *testing.T, tenant string) {
	h := newHarness(t)
	h.wrapStores = func(s store.Store) store.Store { return withoutFirstSegment{s} }
	g, _ := h.start(), h.activate(2)
	g.call(tenant, "PUT /v1/requests/lost", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	lost, err := h.stores.Read(t.Context(), store.Key{Tenant: tenant, ID: "lost"})
	h.must(err)
	h.decide(body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: lost.Header}, Reason: "too late"}}})
	h.fail("a")
	for after := uint64(0); !t.Failed(); {
		d := g.call(alice, "POST /v1/receipts?wait=1", fmt.Sprintf(`{"ids": ["a"], "after": %d}`, after)).decisions()
		if after = d.After; len(d.Outcomes) > 0 {
			return
		} else if after >= 2 {
			t.Fatal("the wait has passed its outcome")
		}
	}
}

func TestAWaitPassesAnotherTenantsLostSegment(t *testing.T) { waitPastALostSegment(t, bob) }

func TestAWaitPassesItsOwnTenantsLostSegment(t *testing.T) {
	knownbug.Expect(t, "GW6")
	waitPastALostSegment(t, alice)
}
