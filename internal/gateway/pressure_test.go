package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

func TestWaitsGetTheMemoryThatIsLeft(t *testing.T) {
	const limit, mark = 1792 << 20, 1344 << 20
	for _, greedy := range []int{1, 7, 40} {
		synctest.Test(t, func(t *testing.T) {
			l := newLimits(40)
			var others, collections atomic.Int64
			live := func() int64 { return others.Load() + int64(l.waits.used())*waitBytes }
			go l.watchMemory(t.Context(), func() cluster.Memory {
				return cluster.Memory{Live: live(), Limit: limit, Collections: collections.Load()}
			})
			// Each second the tenants end the waits that they must, and open all that they can.
			settle := func(held int64) {
				others.Store(held)
				for range 20 {
					for tenant, n := range l.waits.excess() {
						l.waits.give(tenant, n)
					}
					for i := range greedy {
						for n := 1024; n > 0; n /= 2 {
							for l.waits.take(fmt.Sprint(i), n) {
							}
						}
					}
					collections.Add(1)
					time.Sleep(time.Second + time.Millisecond)
				}
			}
			settle(100 << 20)
			unhindered := l.waits.used()
			if settle(1100 << 20); live() < mark-mark/50 || live() > mark+mark/50 {
				t.Errorf("%d tenants: %d MiB are live", greedy, live()>>20)
			}
			if settle(limit); l.waits.used() > maxWaits/8 || !l.waits.take("modest", 90) || !l.calls.take("modest", 20) {
				t.Errorf("%d tenants hold %d waits with no memory left, or another has no reserve", greedy, l.waits.used())
			}
			l.waits.give("modest", 90)
			if settle(100 << 20); l.waits.used() != unhindered || unhindered < maxWaits/2 {
				t.Errorf("%d tenants had %d waits, and have %d afterwards", greedy, unhindered, l.waits.used())
			}
		})
	}
}

func TestAGatewayShortOfMemoryEndsWaitsBeyondTheReserves(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.call(bob, "PUT /v1/requests/b", claim("1")).is(202)
	g.limits.waits.take(alice, maxWaits/2)
	alices, bobs := g.begin("GET /v1/requests/a?wait=600", ""), make(chan reply, 1)
	go func() { bobs <- g.call(bob, "GET /v1/requests/b?wait=600", "") }()
	until(func() bool { return g.limits.waits.used() == maxWaits/2+2 })

	until(func() bool { g.limits.fit(-1 << 40); return len(alices) > 0 })
	(<-alices).is(202)
	if len(bobs) > 0 || g.limits.waits.excess()[bob] > 0 || g.limits.calls.take(alice, maxCalls/4) {
		t.Error("Bob's wait ended too, or the calls have as much room as before")
	}
}

func TestAGatewayShortOfMemoryEndsWaitsForMany(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.limits.waits.take(alice, maxWaits/2)
	waiting := g.begin("POST /v1/receipts?wait=600", `{"ids": ["a"]}`)
	until(func() bool { return g.limits.waits.used() == maxWaits/2+1 })
	until(func() bool { g.limits.fit(-1 << 40); return len(waiting) > 0 })
	(<-waiting).is(200, `"outcomes":[]`)
}
