package gateway

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// withoutFirstSegment is storage that has lost it.
type withoutFirstSegment struct{ store.Store }

func (s withoutFirstSegment) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	if number == 1 {
		return nil, store.Unavailable(errors.New("the bucket lacks segment 1"))
	}
	return s.Store.Segment(ctx, number)
}

// pastALostSegment has an outcome of Alice's in the second, and one of some tenant in the first.
func pastALostSegment(t *testing.T, tenant string) *front {
	h := newHarness(t)
	h.wrapStores = func(s store.Store) store.Store { return withoutFirstSegment{s} }
	g, _ := h.start(), h.activate(2)
	g.call(tenant, "PUT /v1/requests/lost", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	lost, err := h.stores.Read(t.Context(), store.Key{Tenant: tenant, ID: "lost"})
	h.must(err)
	h.decide(body.Draft{Failures: []body.Failure{{Request: &store.Request{Header: lost.Header}, Reason: "too late"}}})
	h.fail("a")
	h.must(g.results.AskHead(t.Context()))
	return g
}

// waitPastALostSegment returns the cursor that comes with Alice's outcome.
func waitPastALostSegment(t *testing.T, tenant, ids string) (after uint64) {
	for g := pastALostSegment(t, tenant); !t.Failed(); {
		d := g.call(alice, "POST /v1/receipts?wait=1", fmt.Sprintf(`{"ids": [%s], "after": %d}`, ids, after)).decisions()
		if after = d.After; len(d.Outcomes) > 0 {
			break
		} else if after >= 2 {
			t.Fatal("the wait has passed its outcome")
		}
	}
	return after
}

func TestAWaitPassesAnotherTenantsLostSegment(t *testing.T) { waitPastALostSegment(t, bob, `"a"`) }

func TestAWaitPassesItsOwnTenantsLostSegment(t *testing.T) { waitPastALostSegment(t, alice, `"a"`) }

func TestALostOutcomeHidesNoOtherFromItsWait(t *testing.T) {
	if after := waitPastALostSegment(t, alice, `"a", "lost"`); after != 0 {
		t.Errorf("the cursor is %d, and so has passed the lost outcome", after)
	}
}

func TestAListingNamesTheWayPastALostSegment(t *testing.T) {
	g := pastALostSegment(t, alice)
	past := regexp.MustCompile(`after=[\w-]+`).FindString(g.call(alice, "GET /v1/requests", "").is(503).body)
	if page := g.call(alice, "GET /v1/requests?"+past, "").is(200).body; !strings.Contains(page, `"id":"a"`) {
		t.Errorf("the next page is %s", page)
	}
}
