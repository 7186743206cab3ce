package gateway

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// exhaust takes all that a tenant may have at a priority, once its calls have ended.
func (f *front) exhaust(tenant string, p quota.Priority) *quota.Charge {
	// A call is charged until its answer has been written, which is after we can read it.
	until(func() bool { return f.resources.Calls.Load()+f.resources.Waits.Load() == 0 })
	charge := f.resources.Budget.Charge(tenant)
	charge.Live = true // as a submission is, unless it says otherwise
	for n := limit.TenantBytes; n > 0; n /= 2 {
		for charge.Grow(n, p) {
		}
	}
	return &charge
}

func TestACrowdedTenantHarmsOnlyItself(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)

	g.exhaust(alice, quota.Lasting)
	g.call(alice, "GET /v1/requests/a?wait=600", "").is(202)
	g.call(alice, "PUT /v1/requests/b?wait=600", claim("1")).is(202)
	g.call(alice, "POST /v2/models/fraud/infer", claim("1")).is(429)
	g.call(alice, "POST /v2/models/fraud/infer", `{"id": "a", `+claim("1")[1:]).is(503, "was accepted")

	g.exhaust(alice, quota.Submission)
	g.call(alice, "PUT /v1/requests/c", claim("1")+strings.Repeat(" ", limit.MaxBody/2)).is(429)
	g.call(alice, "GET /v1/requests/c", "").is(404)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(503) // a known ID is never busy
	g.call(alice, "POST /v1/receipts", `{"ids": ["a"]}`).is(200)

	g.exhaust(alice, quota.Brief)
	g.call(alice, "GET /v1/requests/a", "").is(503)
	g.call(bob, "PUT /v1/requests/b?wait=0.01", claim("1")).is(202)
}

func TestAnImageFitsInABody(t *testing.T) {
	h := newHarness(t)
	const width = 3 * 224 * 224
	g, _ := h.start(), h.activate(width)
	body := claim(strings.Repeat("-0.12345678901234567, ", width-1) + "1")
	g.call(alice, "PUT /v1/requests/a", body).is(202)
	taken := g.exhaust(alice, quota.Submission)
	g.call(alice, "PUT /v1/requests/b", body).is(429)

	// With room to read it but not to parse it, it waits for the room that all tenants share.
	taken.Grow(-2*len(body), quota.Submission)
	h.must(g.resources.ParseBytes.Acquire(t.Context(), limit.ParseBytes))
	replies := make(chan reply, 1)
	go func() { replies <- g.call(alice, "PUT /v1/requests/b", body) }()
	until(func() bool { return len(replies) > 0 || !g.resources.ParseBytes.TryAcquire(0) })
	if len(replies) > 0 {
		t.Fatal("it was parsed with no room")
	}
	g.resources.ParseBytes.Release(limit.ParseBytes)
	(<-replies).is(202)
}

func TestABusyRequestHoldsNoValuesWhileItsIDIsRead(t *testing.T) {
	h := newHarness(t)
	const width = 100_000
	g, _ := h.start(), h.activate(width)
	body := claim(strings.Repeat("1,", width-1) + "1")
	g.call(alice, "PUT /v1/requests/a", body).is(202)
	h.network.busy.Store(true)
	until(func() bool { return g.resources.Calls.Load() == 0 })
	idle := g.resources.Budget.Used()

	g.intake.Stores = troubledStores{Store: h.stores, read: func() error {
		if held := g.resources.Budget.Used() - idle; held >= len(body) {
			t.Errorf("it holds %d bytes", held)
		}
		return store.ErrUnavailable
	}}
	g.call(alice, "PUT /v1/requests/b", body).is(503) // since the ID may be known
}

// troubledStores are too slow to accept anything, and their reads end as the test says.
type troubledStores struct {
	store.Store
	read func() error
}

func (s troubledStores) Read(context.Context, store.Key) (store.Status, error) {
	return store.Status{}, s.read()
}

func (troubledStores) Accept(context.Context, store.Request, store.Version) (store.Status, error) {
	return store.Status{}, store.ErrBusy
}

func TestSlowStoresMeanBusyAndNotAnOutage(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.intake.Stores = troubledStores{Store: h.stores, read: func() error { return nil }}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(429)
	if h.network.refunded.Load() != 1 {
		t.Error("its permit was not given back")
	}
}

func TestABodyThatNeverArrivesRecordsNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out the gateway's timeouts")
	}
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	var slow []net.Conn
	for range 200 {
		c, err := net.Dial("tcp", g.addr)
		h.must(err)
		defer c.Close()
		fmt.Fprintf(c, "PUT /v1/requests/slow HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", h.Tenants[alice], limit.MaxBody, claim("1"))
		slow = append(slow, c)
	}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	// A wait, though, must outlast the time allowed for a body.
	waiting := g.begin("GET /v1/requests/a?wait=600", "")
	for _, c := range slow {
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil || response.StatusCode != http.StatusRequestTimeout {
			t.Fatalf("a slow body got %v, %v", response, err)
		}
	}
	g.call(alice, "GET /v1/requests/slow", "").is(404)
	time.Sleep(time.Second)
	h.fail("a")
	(<-waiting).is(200)
}

func TestAClientThatSendsBeforeItReadsStillGetsIts413(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	const length = 32 << 20
	for _, sent := range []int{0, length} {
		c, err := net.Dial("tcp", g.addr)
		h.must(err)
		defer c.Close()
		_, err = fmt.Fprintf(c, "PUT /v1/requests/a HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", h.Tenants[alice], length, make([]byte, sent))
		h.must(err)
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil || response.StatusCode != 413 {
			t.Fatalf("after %d bytes: %v, %v", sent, response, err)
		}
	}
}
