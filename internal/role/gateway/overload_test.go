package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// stalledStores accept none of Alice's first few requests until resume is closed.
type stalledStores struct {
	store.Store
	left   atomic.Int32
	resume chan struct{}
}

func (s *stalledStores) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	if r.Header.Key.Tenant == alice && s.left.Add(-1) >= 0 {
		<-s.resume
	}
	return s.Store.Accept(ctx, r, v)
}

func TestAGatewayThatIsBehindIsBusyLongBeforeItsMemoryIsFull(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(bob, "PUT /v1/requests/first", claim("1")).is(202)
	// She is left room for four. A PUT that only waits for its outcome takes none of it.
	const hers = 4
	taken := g.resources.Puts.Charge(alice)
	for taken.Grow(1, quota.Brief) {
	}
	taken.Grow(-hers, quota.Brief)
	waiting := g.begin("PUT /v1/requests/known?wait=600", claim("1"))

	stores := &stalledStores{Store: h.stores, resume: make(chan struct{})}
	stores.left.Store(hers)
	g.intake.Stores = stores
	resume := sync.OnceFunc(func() { close(stores.resume) })
	defer resume()
	replies := make(chan reply, hers)
	for i := range hers {
		go func() { replies <- g.call(alice, fmt.Sprint("PUT /v1/requests/", i), claim("1")) }()
	}
	until(func() bool { return stores.left.Load() == 0 || len(replies) > 0 })

	g.call(alice, "PUT /v1/requests/new", "not even parsed").is(429)
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(503) // a known ID is never busy
	g.call(bob, "PUT /v1/requests/new", claim("1")).is(202)
	h.fail("known")
	(<-waiting).is(200)
	resume()
	for range hers {
		(<-replies).is(202)
	}
	g.call(alice, "PUT /v1/requests/new", claim("1")).is(202)
}

func TestCollectingResultsDoesNotQueueBehindSubmissions(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	r := httptest.NewRequest("PUT", "/", nil)
	c := call.New(nil, r, g.resources, func(*http.Request) string { return alice })
	defer c.Release()
	h.must(c.Parse([]byte("slow to parse"), func([]byte) error {
		g.call(alice, "POST /v1/receipts", `{"ids": ["a"]}`).is(200)
		return nil
	}))
}

func TestAFloodIsRefusedUnparsedButNoKnownIDIsBusy(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(202)
	g.call(alice, "PUT /v1/requests/rows.2", claim("1")).is(202)
	h.network.busy.Store(true)
	const torn = `{"model": "fraud", "inputs": [`
	g.call(alice, "PUT /v1/requests/new", torn).is(400)
	for range 1000 {
		g.refused.Next(time.Now().Add(time.Hour), bob) // so that the flood outlasts the test
	}
	g.call(alice, "PUT /v1/requests/new", torn).is(429)
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(202)
	g.call(alice, "PUT /v1/requests/known", claim("2")).is(409)
	const infer = "POST /v2/models/fraud/infer"
	unparsed := func(id string, rows int) string {
		return fmt.Sprintf(`{"id": %q, "inputs": [{"shape": [%d, 1], "data": [no numbers]}]}`, id, rows)
	}
	g.call(alice, infer, unparsed("", 1)).is(429)
	g.call(alice, infer, unparsed("rows", 2)).is(429)
	g.call(alice, infer, unparsed("rows", 3)).is(400)
	g.call(alice, infer, unparsed("known", 1)).is(400)
	if wait, _ := strconv.Atoi(g.call(bob, "PUT /v1/requests/new", claim("1")).header.Get("Retry-After")); wait <= 3 { // which is the scheduler's word
		t.Errorf("the tenant that floods is told to wait %d s", wait)
	}
	h.network.busy.Store(false)
	g.call(alice, "PUT /v1/requests/new", torn).is(400)
	g.call(alice, "PUT /v1/requests/new", claim("1")).is(202)
	if spent := h.network.spent.Load(); spent != 3 {
		t.Errorf("three requests have spent %d permits", spent)
	}
}

func TestInAFloodASubmissionWaitsForRoomToBeRefusedIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources := caller.NewResources()
		others := resources.Budget.Charge(alice)
		for size := 1 << 30; size > 0; size /= 2 {
			others.Grow(size, quota.Submission)
		}
		submit := func() error {
			r := httptest.NewRequest("POST", "/", strings.NewReader("a body"))
			c := call.New(nil, r, resources, func(*http.Request) string { return alice })
			defer c.Release()
			c.AwaitRoom(r.ContentLength)
			_, err := c.ReadSubmission()
			return err
		}
		if began := time.Now(); submit() != caller.ErrCrowded || time.Since(began) >= limit.UnpaidTime {
			t.Error("with no room it must fail before its connection is closed")
		}
		time.AfterFunc(time.Second, others.Release)
		if err := submit(); err != nil || resources.Budget.Used() != 0 {
			t.Errorf("%v, and %d bytes are still charged", err, resources.Budget.Used())
		}
	})
}

// If all waited, an HTTP/2 connection would get four answers in four seconds.
func TestInAFloodOnlyOneOfATenantsPutsWaitsForRoom(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(202)
	for range 1000 {
		g.refused.Next(time.Now().Add(time.Hour), bob) // so that the flood outlasts the test
	}
	until(func() bool { return g.resources.Calls.Load() == 0 })
	others := g.resources.Budget.Charge(alice)
	for others.Grow(1<<10, quota.Brief) {
	}
	for range 4 { // so that another is in line whenever one gives up
		go func() {
			for t.Context().Err() == nil {
				c := caller.New(t.Context(), g.resources, func() string { return alice }, nil)
				c.AwaitRoom(1)
				c.Release()
			}
		}()
	}
	until(func() bool { return g.call(alice, "PUT /v1/requests/new", claim("1")).code == 429 })
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(503) // a known ID is never busy
	if h.status("new").Known() {
		t.Error("a request that nobody paid for was recorded")
	}
}

// A burst fills a tenant's memory before anything has been refused, so the gateway does not yet know of a flood.
func TestAPutWithNoRoomAtAllIsBusy(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/known", claim("1")).is(202)
	until(func() bool { return g.resources.Calls.Load() == 0 })
	others := g.resources.Budget.Charge(alice)
	for others.Grow(1<<10, quota.Brief) {
	}
	for _, body := range []string{claim("1"), claim("1") + strings.Repeat(" ", 2*limit.HTTP2Window)} {
		g.call(alice, "PUT /v1/requests/new", body).is(429)
		g.call(alice, "PUT /v1/requests/new?wait=60", body).is(429)
		g.call(alice, "PUT /v1/requests/known", body).is(503) // a known ID is never busy
	}
	if h.status("new").Known() {
		t.Error("a request that nobody paid for was recorded")
	}
}
