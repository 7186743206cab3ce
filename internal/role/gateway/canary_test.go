package gateway

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestACanaryMovesOnlyItsTenants(t *testing.T) {
	h := newHarness(t)
	g, stale := h.start(), h.start()
	next, old := h.activate(2).Commitment().String(), h.activatePorts(receipt.Port{Name: "x", Datatype: "FP32", Shape: []int{1, 2}, Scale: 1}, nil).Commitment().String()
	activate := func(version, more string) reply {
		return g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(version, more))
	}
	gets := func(tenant, id, version string) {
		t.Helper()
		stale.call(tenant, "PUT /v1/requests/"+id, claim("1, 2")).is(202, version)
		stale.call(tenant, "PUT /v1/jobs/"+id+"?model=fraud", jobLine("a", "1, 2")).is(202, version)
		stale.call(tenant, "GET /v2/models/fraud", "").is(200, version)
		other := map[string]string{old: next, next: old}[version]
		rows := `{"commitments": ["` + other + `"], "inputs": [{"name": "x", "shape": [2, 2], "datatype": "FP32", "data": [1, 2, 3, 4]}]}`
		stale.call(tenant, "POST /v2/models/fraud/infer", rows).is(412)
		if list := stale.call(tenant, "GET /v1/models", "").is(200, `"active":"`+version); strings.Contains(list.body, "insurer") {
			t.Errorf("%s is shown who has a canary: %s", tenant, list.body)
		}
	}
	for _, bad := range []string{`"tenants": []`, `"tenants": ["nobody"]`, `"tenants": ["insurer-01", ""]`, `"tenant": ["insurer-01"]`, `"tenants": "insurer-01"`} {
		activate(next, ", "+bad).is(400, "tenant")
	}
	gets(alice, "before", old)
	activate(next, `, "tenants": ["insurer-01"]`).is(200)
	gets(alice, "during", next)
	gets(bob, "during", old)
	g.call(tokens.Admin, "GET /v1/models", "").is(200, `"active":"`+old, `"canary":{"insurer-01":"`+next)
	stale.call(alice, "PUT /v1/requests/before", claim("1, 2")).is(202, old)
	activate(old, "").is(200)
	gets(alice, "after", old)
}

// switchTo is the body of a switch of "fraud" that follows its last one, with some more fields.
func (h *harness) switchTo(version any, more string) string {
	catalog, err := h.stores.Catalog(h.t.Context())
	h.must(err)
	return fmt.Sprintf(`{"commitment": "%v", "after": %d%s}`, version, catalog.Active.Last("fraud"), more)
}

func TestASwitchMustSayWhichItFollows(t *testing.T) {
	h := newHarness(t)
	g, first, second := h.start(), h.activate(1).Commitment(), h.activate(2).Commitment()
	var refusal struct{ After int64 }
	h.must(json.Unmarshal([]byte(g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", fmt.Sprintf(`{"commitment": "%v"}`, first)).is(400, "after:").body), &refusal))
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(first, `, "name": "other"`)).is(400, "name:")
	g.call(alice, "GET /v2/models/fraud", "").is(200, second.String())
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", fmt.Sprintf(`{"commitment": "%v", "after": %d}`, first, refusal.After)).is(200)
	g.call(alice, "GET /v2/models/fraud", "").is(200, first.String())
}

func TestSwitchesThatShareANonceAreEachMade(t *testing.T) {
	h := newHarness(t)
	g, next, old := h.start(), h.activate(1).Commitment().String(), h.activate(2).Commitment().String()
	for _, step := range []struct{ version, more, want string }{
		{next, `, "tenants": ["insurer-01"]`, `"active":"` + old},
		{next, ``, `"active":"` + next},
		{next, `, "target_latency_seconds": 2`, `"target_latency_seconds":2`},
		{old, ``, `"active":"` + old},
		{next, ``, `"active":"` + next},
	} {
		g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(step.version, `, "nonce": "release-42"`+step.more)).is(200)
		g.call(bob, "GET /v1/models", "").is(200, step.want)
	}
}
