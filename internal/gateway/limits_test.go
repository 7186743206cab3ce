package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGreedyTenantLeavesTheOthersTheirReserve(t *testing.T) {
	s := newShare(80, 4)
	taken := func(tenant string) (n int) {
		for s.take(tenant, 1) {
			n++
		}
		return n
	}
	if a, b := taken(alice), taken(bob); a != 50 || b != 10 {
		t.Fatalf("the first got %d and the second %d", a, b)
	}
	s.give(alice, 45)
	if b := taken(bob); b != 40 {
		t.Errorf("%d were left to borrow", b)
	}
}

func TestACrowdedTenantHarmsOnlyItself(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	exhaust := func(s *share) {
		// A call holds its place until its answer has been written, which is after we can read it.
		until(func() bool { return s.used() == 0 })
		if !s.take(alice, s.reserve+s.common) {
			t.Fatal("Alice could not have her whole share")
		}
	}

	exhaust(g.limits.waits)
	g.call(alice, "GET /v1/requests/a?wait=600", "").is(202)
	g.call(alice, "POST /v2/models/fraud/infer", claim("1")).is(503, errCrowded.Error())
	exhaust(g.limits.bodies)
	g.call(alice, "PUT /v1/requests/b", claim("1")).is(503)
	exhaust(g.limits.calls)
	g.call(alice, "GET /v1/requests/a", "").is(503)
	g.call(bob, "PUT /v1/requests/b?wait=0.01", claim("1")).is(202)
}

func TestABodyThatNeverArrivesRecordsNothing(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	var slow []net.Conn
	for range 200 {
		c, err := net.Dial("tcp", g.addr)
		h.must(err)
		defer c.Close()
		fmt.Fprintf(c, "PUT /v1/requests/slow HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", h.Tenants[alice], maxBody, claim("1"))
		slow = append(slow, c)
	}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	// A wait, though, must outlast the time allowed for a body.
	waiting := g.begin("GET /v1/requests/a?wait=600", "")
	for _, c := range slow {
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil || response.StatusCode != 400 {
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

func TestAFullListenerEvictsStrangersAndNotTenants(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l := &listener{Listener: inner, limit: 4, strangerLimit: 4, share: newShare(2, 1)}
	defer l.Close()
	connect := func() (far net.Conn, near *conn) {
		far, _ = net.Dial("tcp", l.Addr().String())
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { far.Close(); accepted.Close() })
		return far, accepted.(*conn)
	}
	_, tenant := connect()
	release := tenant.protect(alice)
	stranger, _ := connect()
	for range 10 {
		connect()
	}
	if _, err := stranger.Read(make([]byte, 1)); err != io.EOF || tenant.closed || l.open != 4 {
		t.Fatalf("%d are open; the tenant's is closed: %v; the oldest stranger read %v", l.open, tenant.closed, err)
	}
	release()
	for range 10 {
		connect()
	}
	if tenant.closed {
		t.Error("strangers displaced a tenant's idle connection")
	}
	for range 10 {
		_, c := connect()
		c.protect(bob)()
	}
	if !tenant.closed || l.open != 4 {
		t.Errorf("%d are open, and an idle connection is kept for ever", l.open)
	}
}

func TestRefusalsThatAreNeverReadAreBounded(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	deaf := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	deaf.Protocols.SetUnencryptedHTTP2(true)
	defer deaf.CloseIdleConnections()
	for held := 0; ; held++ {
		response, err := (&http.Client{Transport: deaf}).Get("http://" + g.addr + "/v1/requests/a")
		if err != nil && held >= maxUnpaid {
			break
		}
		h.must(err)
		defer response.Body.Close()
		if held > 20*maxUnpaid {
			t.Fatal("a stranger can hold any number of streams")
		}
	}
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.call("", "GET /v2/health/live", "").is(200)
}

func TestAFreshValueIsNeverFromAnEarlierReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var truth, readings atomic.Int64
		l := newLatest(20*time.Millisecond, func(context.Context) (int64, error) {
			readings.Add(1)
			defer time.Sleep(50 * time.Millisecond)
			return truth.Load(), nil
		})
		for range 1000 {
			written := truth.Add(1)
			go func() {
				if got, _ := l.fresh(t.Context()); got < written {
					t.Errorf("read %d after %d was written", got, written)
				}
			}()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		if readings.Load() > 52 || l.cached() != 1000 {
			t.Errorf("%d readings in a second left %d", readings.Load(), l.cached())
		}
	})
}
