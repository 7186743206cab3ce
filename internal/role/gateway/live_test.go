package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
)

var standardClaim = strings.Replace(claim("1"), "{", `{"parameters": {"service_class": "standard"},`, 1)

// fill leaves Alice no room for work of some priority that is not live.
func fill(b *quota.Budget, p quota.Priority) *quota.Charge {
	charge := b.Charge(alice)
	for n := limit.TenantBytes; n > 0; n /= 2 {
		for charge.Grow(n, p) {
		}
	}
	return &charge
}

func TestATenantsLiveCallsFindRoomThatItsOthersDoNot(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	puts := fill(g.resources.Puts, quota.Submission)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.call(alice, "PUT /v1/requests/b", standardClaim).is(429)
	g.call(alice, "PUT /v1/requests/b", standardClaim, api.HeaderClass, "live").is(429)
	g.call(alice, "PUT /v1/requests/b", "not even read", api.HeaderClass, "standard").is(429)
	puts.Release()

	until(func() bool { return g.resources.Calls.Load() == 0 })
	fill(g.resources.Budget, quota.Submission)
	g.call(alice, "PUT /v1/requests/b", standardClaim, api.HeaderClass, "standard").is(429)
	g.call(alice, "PUT /v1/requests/b", standardClaim, api.HeaderClass, "live").is(429)
	g.call(alice, "PUT /v1/jobs/j?model=fraud", jobOf("1"), api.HeaderClass, "live").is(429)
	waiting := g.begin(inferFraud, strings.Replace(claim("1"), "{", `{"id": "c",`, 1))
	until(func() bool { return h.status("c").Known() || len(waiting) > 0 })
	h.fail("c")
	if answer := <-waiting; answer.code == 429 {
		t.Error("a live call had no room to wait")
	}
}

func TestALiveBodyIsParsedBeforeItsTenantsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resources, firstEnds := caller.NewResources(), make(chan struct{})
		var order string
		var calls sync.WaitGroup
		for _, name := range []string{"a", "b", "c", "X"} {
			c := call.New(nil, httptest.NewRequest("PUT", "/", nil), resources, func(*http.Request) string { return alice })
			c.SetLive(name == "X")
			calls.Go(func() {
				defer c.Release()
				c.Parse(nil, func([]byte) error { <-firstEnds; order += name; return nil })
			})
			synctest.Wait()
		}
		close(firstEnds)
		if calls.Wait(); order != "aXbc" {
			t.Errorf("they were parsed in the order %s", order)
		}
	})
}

func TestAStarvedGatewaySaysSoAndShedsWhatIsNotLive(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/jobs/known?model=fraud", jobOf("1")).is(202)
	g.starvation.Prolong(time.Now().Add(time.Hour))
	if g.call("", "GET /v1/pulse", "").is(200).header.Get(api.HeaderStarved) != "true" {
		t.Error("its pulse does not say so")
	}
	g.call(alice, "PUT /v1/requests/a", standardClaim).is(202)
	g.call(alice, "PUT /v1/jobs/a?model=fraud", jobOf("1")).is(202)

	fill(g.resources.Puts, quota.Shed)
	g.call(alice, "PUT /v1/requests/b", standardClaim).is(429)
	g.call(alice, "PUT /v1/jobs/b?model=fraud", jobOf("1")).is(429, "processor time")
	g.call(alice, "PUT /v1/jobs/known?model=fraud", jobOf("1")).is(202)
	g.call(alice, "PUT /v1/requests/b", claim("1")).is(202)
}

func jobOf(values string) string { return strings.Replace(claim(values), "{", `{"id": "line",`, 1) }
