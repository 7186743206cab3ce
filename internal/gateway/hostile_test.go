package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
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
	long := strings.Repeat("y", 10_000)
	for id, c := range map[string]struct{ outputs, header string }{
		"name":   {outputs: `{"name": "` + long + `"}`},
		"many":   {outputs: strings.Repeat(`{"name": "y"}, `, 1000) + `{"name": "y"}`},
		"header": {header: long},
	} {
		// A resubmission takes no room, and is not held against the card.
		g.call(alice, "PUT /v1/requests/"+id, claim("1")).is(202)
		waiting := g.begin("POST /v2/models/fraud/infer", fmt.Sprintf(`{"id": %q, "outputs": [%s], %s`, id, c.outputs, claim("1")[1:]), "X-Ballast", c.header)
		if held := g.limits.bodies.used(); held < len(long) {
			t.Errorf("%s: it is charged %d bytes", id, held)
		}
		h.fail(id)
		(<-waiting).is(410)
		until(func() bool { return g.limits.bodies.used() == 0 })
	}
}

func TestAWaitHoldsNothingThatItsAnswerDoesNotNeed(t *testing.T) {
	_, in, err := parseInference([]byte(`{"outputs": [{"name": "y", "shape": [1], "data": [1], "datatype": "FP32", "parameters": {"salt": "00"}}],
		"parameters": {"salt": "00"}, `+claim("1")[1:]), "")
	if got := encode(in); err != nil || bytes.ContainsAny(got, "01F") {
		t.Errorf("it holds %s, %v", got, err)
	}
}

func TestATenantParsesOneBodyAtATimeAndPaysForItsValues(t *testing.T) {
	g := &gateway{limits: newLimits(2)}
	const values = 100_000
	var parsing atomic.Int32
	var wg sync.WaitGroup
	for range 16 {
		wg.Go(func() {
			r, _ := http.NewRequest("PUT", "/", strings.NewReader("a bomb"))
			c := &call{r: r, limits: &g.limits, tenant: alice}
			err := c.withSubmission(func([]byte) (*receipt.Request, error) {
				defer parsing.Add(-1)
				if parsing.Add(1) > 1 {
					t.Error("one tenant has several cores parsing")
				}
				runtime.Gosched()
				return &receipt.Request{Inputs: []receipt.Tensor{{Data: make([]float64, values)}}}, nil
			}, func(submission) error {
				if held := g.limits.bodies.used(); held < 8*values {
					t.Errorf("it is charged %d bytes", held)
				}
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	if wg.Wait(); g.limits.bodies.used() != 0 {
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
		slow[h.finish(card, nil, fmt.Sprint(i)).Tree(card).Root()] = true
	}
	g.call(bob, "PUT /v1/requests/b", claim("1")).is(202)
	status, err := h.stores.Read(t.Context(), store.Key{Tenant: bob, ID: "b"})
	h.must(err)
	b := receipt.Batch{Rows: 16, PaddingOutput: []byte{0, 0}, Proof: []byte{1}, Entries: []receipt.Entry{
		{Tenant: bob, ID: "b", InputCommitment: status.Header.InputCommitment, Output: []byte{8, 125}},
	}}
	_, err = h.stores.Finish(t.Context(), store.Finish{Outcomes: []store.Outcome{{Header: status.Header}}, Payload: b.Bytes()})
	h.must(err)

	// Alice's batches take until Bob has his answer.
	var verifying atomic.Int32
	answered := make(chan struct{})
	g.verifyRoot = func(_ *receipt.Card, _ int, root receipt.Digest, _ []byte) error {
		if slow[root] {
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
	until(func() bool { return g.limits.calls.used() == old && verifying.Load() > 0 })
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
	go http.DefaultClient.Do(r)
	until(func() bool { return g.limits.bodies.used() > 0 })
	hangUp()
	until(func() bool { return g.limits.calls.used() == 0 })
	metrics := g.call(adminName, "GET /metrics", "").body
	if strings.Contains(metrics, `"unavailable"`) || strings.Contains(metrics, `"503"`) || !strings.Contains(metrics, `answer="abandoned"`) {
		t.Error("a tenant can set off the operator's alerts")
	}
}
