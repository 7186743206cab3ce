package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// The client has moved its call from a silent gateway to another. The silent gateway wakes later.
func TestALateCopyOfACancellationSparesTheNextJob(t *testing.T) {
	h := newHarness(t)
	h.retention = time.Second
	g, card := h.start(), h.activate(2)
	tenant, deliver := g.holdingAs(h.Tenants[alice], true)
	sendNext := func() {
		g.call(alice, putNight, jobFile(1)).is(202)
		deliver()
		if job, err := tenant.JobStatus(t.Context(), "night"); err != nil || job.Cancelled {
			t.Fatalf("the next job is %+v, with the error %v", job, err)
		}
	}
	if _, err := tenant.CancelJob(t.Context(), "night"); !errors.Is(err, client.ErrNotFound) {
		t.Fatal(err)
	}
	sendNext()
	if job, err := tenant.CancelJob(t.Context(), "night"); err != nil || !job.Cancelled {
		t.Fatal(job, err)
	}
	h.finishRequests(card, nil, h.lines("night", 1))
	h.expireAll()
	sendNext()
}

func TestALateCopyOfARefusedRetirementRetiresNothing(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	admin, deliver := g.holding(true)
	refuse := func() {
		if _, err := admin.Retire(t.Context(), "fraud", card.Commitment()); !errors.Is(err, &client.Error{Status: http.StatusConflict}) {
			t.Fatal(err)
		}
	}
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	refuse() // since the version is active
	h.activate(3)
	refuse() // since it has an open request
	h.finish(card, nil, "a")
	deliver()
	if catalog, err := h.stores.Catalog(t.Context()); err != nil || len(catalog.Lives) > 0 {
		t.Fatal(catalog, err)
	}
	if deleted, err := admin.Retire(t.Context(), "fraud", card.Commitment()); err != nil || !deleted {
		t.Error("a new retirement fails:", err)
	}
}

// beforeAccepting lets something happen between a gateway's last look at the IDs and its commit.
type beforeAccepting struct {
	store.Store
	meanwhile func()
}

func (s beforeAccepting) Accept(ctx context.Context, r store.Request, version store.Version) (store.Status, error) {
	s.meanwhile()
	return s.Store.Accept(ctx, r, version)
}

func (s beforeAccepting) AcceptAll(ctx context.Context, rs []store.Request, version store.Version) ([]store.Status, error) {
	s.meanwhile()
	return s.Store.AcceptAll(ctx, rs, version)
}

func TestOneIDTakesOneOfTwoCallsThatRace(t *testing.T) {
	type call struct {
		body string
		ids  []string
	}
	one, two := call{rowsCall("a", 1, "[1, 2]"), []string{"a"}}, call{rowsCall("a", 2, "[3, 4, 5, 6]"), []string{"a.0", "a.1"}}
	for name, c := range map[string]struct {
		held, quick call
		put         string // is sent before either call
	}{
		"one row is overtaken":                      {held: one, quick: two},
		"two rows are overtaken":                    {held: two, quick: one},
		"one row is overtaken by the second of two": {one, two, claim("3, 4")},
		"the second of two rows is overtaken":       {call{two.body, two.ids[1:]}, one, claim("3, 4")},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			slow, other, card := h.start(), h.start(), h.activate(2)
			if c.put != "" {
				other.call(alice, "PUT /v1/requests/a.0", c.put).is(202)
			}
			slow.intake.Stores = beforeAccepting{h.stores, sync.OnceFunc(func() { h.infer(other, card, c.quick.body, c.quick.ids...) })}
			slow.call(alice, inferFraud, c.held.body).is(409)
			h.noneRecorded(c.held.ids...)
		})
	}
}

func TestTheOperatorsPageCountsEachRefusedSubmissionOnce(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	h.activate(2)
	g.call(alice, "PUT /v1/requests/a", "{").is(400)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2, 3")).is(400)
	g.call(alice, "POST /v2/models/fraud/infer", "{").is(400)
	g.call(alice, "GET /v1/requests/a", "").is(404)
	h.StopStore("store-1")
	until(g.lease.Lost)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(503)
	if counts := g.handlers.metrics.Activity(time.Now()).Tenants[alice]; len(counts) != 2 || counts["invalid"] != 3 || counts["unavailable"] != 1 {
		t.Error("the counts are", counts)
	}
}
