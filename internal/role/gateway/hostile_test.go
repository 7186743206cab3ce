package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/intake"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// In these tests Alice has a valid token, and wishes Bob and the operator ill.

func until(holds func() bool) {
	for !holds() {
		time.Sleep(time.Millisecond)
	}
}

func TestWhatAWaitHoldsIsCharged(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	long := strings.Repeat("y", 7000)
	for id, c := range map[string]struct{ outputs, header string }{
		"many":   {outputs: strings.Repeat(`{"name": "y"}, `, 1000) + `{"name": "y"}`},
		"header": {header: long},
	} {
		g.call(alice, "PUT /v1/requests/"+id, claim("1")).is(202)
		until(func() bool { return g.resources.Calls.Load()+g.resources.Waits.Load() == 0 })
		before := g.resources.Budget.Used()
		waiting := g.begin("POST /v2/models/fraud/infer", fmt.Sprintf(`{"id": %q, "outputs": [%s], %s`, id, c.outputs, claim("1")[1:]), "X-Ballast", c.header)
		if held := g.resources.Budget.Used() - before - limit.CallBytes; held < len(long) {
			t.Errorf("%s: it is charged %d bytes", id, held)
		}
		h.fail(id)
		(<-waiting).is(410)
	}
}

func TestATenantParsesOneBodyAtATimeAndPaysForItsValues(t *testing.T) {
	l := caller.NewResources()
	const values = 100_000
	var parsing atomic.Int32
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			r, _ := http.NewRequest("PUT", "/", nil)
			c := call.New(nil, r, l, func(*http.Request) string { return "alice" })
			defer c.Release()
			err := c.Parse([]byte("a bomb"), func([]byte) error {
				defer parsing.Add(-1)
				if parsing.Add(1) > 1 {
					t.Error("one tenant has several cores parsing")
				}
				runtime.Gosched()
				intake.NewSubmission(c.Tenant, &receipt.Request{Inputs: []receipt.Tensor{{Data: make([]float64, values)}}}, &c.BodyCharge)
				return nil
			})
			if held := l.Budget.Used(); err != nil || held < 8*values {
				t.Errorf("it is charged %d bytes: %v", held, err)
			}
		})
	}
	if wg.Wait(); l.Budget.Used() != 0 {
		t.Error("a charge outlived its call")
	}
}

func TestOldResultsDoNotHoldUpAnotherTenants(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	const old = 8
	slow := map[receipt.Digest]bool{}
	for i := range old {
		g.call(alice, fmt.Sprint("PUT /v1/requests/", i), claim("1")).is(202)
		slow[receipt.Digest(h.finish(card, nil, fmt.Sprint(i)).Proof)] = true
	}
	g.call(bob, "PUT /v1/requests/b", claim("1")).is(202)
	status, err := h.stores.Read(t.Context(), store.Key{Tenant: bob, ID: "b"})
	h.must(err)
	b := receipt.Batch{Rows: 16, Place: somePlace, PaddingOutput: []byte{0, 0}, Proof: []byte{1}, Entries: []receipt.Entry{
		{Tenant: bob, ID: "b", InputCommitment: status.Header.InputCommitment, Output: []byte{8, 125}},
	}}
	h.decide(body.Draft{Members: []body.Member{{Card: card, Batch: &b, Requests: []*store.Request{{Header: status.Header}}}}})

	// Alice's batches take until Bob has his answer.
	var verifying atomic.Int32
	answered := make(chan struct{})
	g.results.VerifySeal = func(s receipt.Statement, _ []byte) error {
		if slow[s.Public] {
			verifying.Add(1)
			<-answered
		}
		return nil
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	defer close(answered)
	for i := range old {
		wg.Go(func() { g.call(alice, fmt.Sprint("GET /v1/requests/", i), "") })
	}
	until(func() bool { return g.resources.Calls.Load() == old && verifying.Load() > 0 })
	g.call(bob, "GET /v1/requests/b", "").is(200)
}

func TestHangingUpIsNoOutage(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	h.StopStore("store-1")
	ctx, hangUp := context.WithCancel(t.Context())
	r, _ := http.NewRequestWithContext(ctx, "PUT", "http://"+g.addr+"/v1/requests/b", strings.NewReader(claim("1")))
	r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	go httpClient.Do(r)
	until(func() bool { return h.network.admitted.Load() == 2 })
	hangUp()
	until(func() bool { return g.resources.Calls.Load() == 0 })
	metrics := g.call(tokens.Admin, "GET /metrics", "").body
	if !strings.Contains(metrics, "submissions_total{answer=\"unavailable\"} 0\n") || strings.Contains(metrics, `"503"`) || !strings.Contains(metrics, `answer="abandoned"`) {
		t.Error("a tenant can set off the operator's alerts")
	}
}

// A stalledWriter is a caller who stops reading.
type stalledWriter struct {
	*httptest.ResponseRecorder
	stall func()
}

func (w stalledWriter) Write(p []byte) (int, error) {
	w.stall()
	return w.ResponseRecorder.Write(p)
}

// manyResults gives Alice one batch, whose receipts don't fit in a buffer.
func manyResults(h *harness, g *front, card *receipt.Card) (wanted string) {
	var ids []string
	for i := range 16 {
		ids = append(ids, fmt.Sprint(i, strings.Repeat("x", 100)))
		g.call(alice, "PUT /v1/requests/"+ids[i], claim("1")).is(202)
	}
	h.finish(card, nil, ids...)
	g.call(alice, "GET /v1/requests/"+ids[0], "").is(200)
	until(func() bool { return g.results.Head() == 1 })
	return string(call.Encode(api.Wanted{IDs: ids}))
}

// Or each of thousands of calls would keep megabytes that no cache or share counts.
func TestASlowReaderHoldsNoBatch(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	wanted := manyResults(h, g, card)
	id := "0" + strings.Repeat("x", 100)
	for _, line := range []string{"POST /v1/receipts", "GET /v1/requests/" + id + "/receipt", "GET /v1/requests/" + id + "/proof"} {
		b, err := g.results.Body(t.Context(), alice, h.status(id).Segment)
		h.must(err)
		rows, err := b.Rows(alice)
		h.must(err)
		payload := weak.Make(&rows[0])
		method, path, _ := strings.Cut(line, " ")
		r := httptest.NewRequest(method, path, strings.NewReader(wanted))
		r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
		w := stalledWriter{httptest.NewRecorder(), sync.OnceFunc(func() {
			g.results.DropCaches()
			// The goroutine that loaded it may have yet to end. The call can't move meanwhile.
			for start := time.Now(); payload.Value() != nil; runtime.GC() {
				if time.Since(start) > time.Minute {
					t.Fatalf("%.20s holds the batch", line)
				}
			}
		})}
		if g.handler().ServeHTTP(w, r); w.Code != 200 {
			t.Fatal(w.Body)
		}
	}
}

func TestATenantWhoseShareIsShortGetsItsReceiptsInParts(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	wanted := manyResults(h, g, card)
	r, w := httptest.NewRequest("POST", "/", strings.NewReader(wanted)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	rest := g.exhaust(alice, quota.Brief)
	rest.Grow(-len(wanted)-8<<10, quota.Brief)
	h.must(g.handlers.requests.Receipts(call.New(w, r, g.resources, g.holder)))
	if d := (reply{t: t, code: w.Code, body: w.Body.String()}).decisions(); d.After != 0 || len(d.Outcomes) == 0 || len(d.Outcomes) == 16 {
		t.Errorf("%d outcomes, after %d", len(d.Outcomes), d.After)
	}
}

func TestAnAnswerIsChargedUntilItHasBeenRead(t *testing.T) {
	const outputs = 30_000
	h := newHarness(t)
	g := h.start()
	card := h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, 1}, Scale: 1},
		[]receipt.Port{{Name: strings.Repeat("y", 100), Datatype: "FP32", Shape: []int{1, outputs}, Scale: 0.25}})
	body := `{"id": "a", ` + claim("1")[1:]
	g.call(alice, "PUT /v1/requests/a", body).is(202)
	h.finish(card, func(b *receipt.Batch, _ []*store.Request) {
		b.PaddingOutput, b.Entries[0].Output = make([]byte, outputs), make([]byte, outputs)
		b.Proof = make([]byte, outputs)
	}, "a")
	g.results.VerifySeal = func(receipt.Statement, []byte) error { return nil }

	for _, line := range []string{"GET /v1/requests/a", "PUT /v1/requests/a", "GET /v1/requests/a/receipt", "GET /v1/requests/a/proof", inferFraud} {
		until(func() bool { return g.resources.Calls.Load()+g.resources.Waits.Load() == 0 })
		method, path, _ := strings.Cut(line, " ")
		r := httptest.NewRequest(method, path, strings.NewReader(body))
		r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
		idle, held := g.resources.Budget.Used(), 0
		w := stalledWriter{httptest.NewRecorder(), func() { held = g.resources.Budget.Used() - idle }}
		if g.handler().ServeHTTP(w, r); w.Code != 200 || held < w.Body.Len() {
			t.Errorf("%s: %d, and %d bytes are charged as %d", line, w.Code, w.Body.Len(), held)
		}
	}

	// An answer takes more while it is made than once it is, and thousands may be in the making at once.
	g.exhaust(alice, quota.Brief).Grow(-8*outputs, quota.Brief)
	g.call(alice, "GET /v1/requests/a", "").is(503)
	g.call(alice, "GET /v1/requests/a/receipt", "").is(200)
}

func TestOneTenantCannotKeepAnothersLargeClaimsOut(t *testing.T) {
	const width = 30_000
	h := newHarness(t)
	g, _ := h.start(), h.activate(width)
	g.resources.Divide(1000) // so that a reserve is too small for it
	// Heads whose bodies never come are one way to hold so much.
	for _, p := range []quota.Priority{quota.Lasting, quota.Submission, quota.Brief} {
		g.exhaust(alice, p)
		g.call(bob, fmt.Sprint("PUT /v1/requests/", p), claim(strings.Repeat("1,", width-1)+"1")).is(202)
		// The longest body, and the most values that a model takes, are too slow to send under the race detector.
		largest := g.resources.Budget.Charge(bob)
		if !largest.Grow(limit.MaxSubmission+12*receipt.MaxWidth, quota.Submission) {
			t.Errorf("at priority %d she leaves no room for the largest claim", p)
		}
		largest.Release()
	}
}
