package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store/storetest"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestANewRequestGetsOnlyAVersionThatItLists(t *testing.T) {
	h := newHarness(t)
	g, old := h.start(), h.activate(1).Commitment()
	listing := func(list string) string {
		return strings.Replace(claim("1"), "{", `{"commitments": `+list+", ", 1)
	}
	onlyOld, other := listing(fmt.Sprintf(`["%v"]`, old)), receipt.Digest{1}
	first := g.call(alice, "PUT /v1/requests/known", listing(fmt.Sprintf(`["%v", "%v"]`, other, old))).is(202)

	// The gateway still remembers the old version as active.
	active := h.activate(2).Commitment()
	g.call(alice, "PUT /v1/requests/new", onlyOld).is(412, active.String())
	g.call(alice, "GET /v1/requests/new", "").is(404)
	g.call(alice, "PUT /v1/requests/known", onlyOld).is(202, first.body)
	g.call(alice, "PUT /v1/requests/known", listing(fmt.Sprintf(`["%v"]`, other))).is(202, first.body)
	if spent := h.network.spent.Load(); spent != 1 {
		t.Errorf("one request spent %d permits", spent)
	}

	// After the rollback it remembers the version that was withdrawn.
	h.must(storetest.Switch(t.Context(), h.stores, old))
	g.call(alice, "PUT /v1/requests/new", onlyOld).is(202, old.String())

	for _, list := range []string{`[]`, `null`, `[null]`, `["ab"]`, `"ab"`, `[1]`} {
		g.call(alice, "PUT /v1/requests/known", listing(list)).is(400, "commitments")
	}
}
