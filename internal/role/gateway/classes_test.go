package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func inClass(class, body string) string {
	return strings.Replace(body, "{", `{"parameters": {"service_class": "`+class+`"}, `, 1)
}

func TestARequestIsRecordedWithItsClassAndDueTime(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	activate := func(target string) reply {
		return g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(card.Commitment(), target))
	}
	g.call(alice, "PUT /v1/requests/live", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/live", inClass("standard", claim("1, 2"))).is(202) // no conflict, and the first stands
	activate(`, "target_latency_seconds": 1e18`).is(400, "deadline")
	activate(`, "target_latency_seconds": 0.4`).is(400, "500ms")
	activate(`, "target_latency_seconds": 0.5`).is(200)
	activate(`, "target_latency_seconds": 2`).is(200)
	activate("").is(200)
	g.call(alice, "GET /v1/models", "").is(200, `"target_latency_seconds":2`)
	g.call(alice, "PUT /v1/requests/own", inClass("live", claim("1, 2"))).is(202)
	g.call(alice, "PUT /v1/requests/sooner?sooner=true", claim("1, 2")).is(202)
	g.call(alice, "PUT /v1/requests/unsure?sooner=maybe", claim("1, 2")).is(400, "sooner")
	g.call(alice, "PUT /v1/requests/standard", inClass("standard", claim("1, 2"))).is(202)
	activate(`, "target_latency_seconds": 0`).is(200)
	g.call(alice, "PUT /v1/requests/again?sooner=true", claim("1, 2")).is(202)

	waits := map[string]time.Duration{"live": g.intake.Target, "own": 2 * time.Second, "sooner": 1700 * time.Millisecond, "standard": g.deadline, "again": g.intake.Target}
	ctx, stop := context.WithCancel(t.Context())
	h.stores.Follow(ctx, func(c store.Change) {
		for _, r := range c.Accepted {
			id := r.Header.Key.ID
			if wait := r.Due.Sub(r.Accepted); wait != waits[id] || (r.Class == service.Standard) != (id == "standard") {
				t.Errorf("%s is %v, and due in %v", id, r.Class, wait)
			}
			delete(waits, id)
		}
		stop()
	})
	if stop(); len(waits) > 0 {
		t.Error("not recorded:", waits)
	}
}

func TestTheLiveRateBindsOnlyLiveRequests(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Limits: map[string]store.Limits{alice: {Serial: 1, LiveRate: 1}}})
	h.must(err)
	until(func() bool { return g.tokens.Limits(alice).Serial == 1 })
	g.call(alice, inferFraud, rowsCall("a", 2, "[1, 2, 3, 4]")).is(413, "send them as standard")
	for i := 0; ; i++ {
		answer := g.call(alice, fmt.Sprint("PUT /v1/requests/live-", i), claim("1, 2"))
		g.call(alice, fmt.Sprint("PUT /v1/requests/standard-", i), inClass("standard", claim("1, 2"))).is(202)
		if answer.code != 202 || i == 50 {
			answer.is(429, "1 live requests a second")
			break
		}
	}
	g.call(tokens.Admin, "GET /metrics", "").is(200, `sliceproof_gateway_requests_total{answer="busy",class="live"} 1`)
	g.call(alice, "PUT /v1/requests/live-0", claim("1, 2")).is(202)
	g.call(bob, "PUT /v1/requests/live-0", claim("1, 2")).is(202)
}

func TestAnActivationThatDoesNotFitChangesNothing(t *testing.T) {
	h := newHarness(t)
	g, old, _ := h.start(), h.activate(1), h.activate(2)
	h.network.full.Store(true)
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(old.Commitment(), "")).is(422, "no room for 1")
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
}

// A prover is lost after a switch whose answer the caller never got.
func TestASwitchThatWasMadeIsNotRefusedForRoom(t *testing.T) {
	h := newHarness(t)
	g, old, next := h.start(), h.activate(1), h.activate(2)
	const activate = "PUT /v1/admin/models/fraud/active"
	made := h.switchTo(old.Commitment(), `, "nonce": "n"`)
	g.call(tokens.Admin, activate, made).is(200)
	h.network.full.Store(true)
	g.call(tokens.Admin, activate, made).is(200)
	g.call(tokens.Admin, activate, h.switchTo(old.Commitment(), "")).is(200)
	g.call(tokens.Admin, activate, h.switchTo(next.Commitment(), `, "tenants": ["insurer-01"]`)).is(422)
	g.call(tokens.Admin, activate, fmt.Sprintf(`{"commitment": "%v", "after": 0}`, next.Commitment())).is(409)
}
