package gateway

import (
	"encoding/hex"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAGatewayWithNoLeaseShowsARetiredAdminsTokenNothing(t *testing.T) {
	knownbug.Expect(t, "U14")
	h := newHarness(t)
	h.StopStore("store-1")
	path := h.Config("gateway-1").Keys
	old, err := os.ReadFile(path)
	_, replacing := deploy.ReplaceKey(t.Context(), h.Dir, deploy.AdminToken, nil)
	_, retiring := deploy.RetireKey(t.Context(), h.Dir, deploy.AdminToken, true)
	h.must(errors.Join(err, replacing, retiring, os.WriteFile(path, old, 0o600)))
	if h.start().call(tokens.Admin, "GET /v1/admin/status", "").code == 200 {
		t.Error("a gateway from an old folder shows it the status")
	}
}

// With the key and a later receipt, the token's thief can confirm a guess of that claim.
func TestARevokedTokensHolderLacksTheSaltsOfLaterRequests(t *testing.T) {
	knownbug.Expect(t, "KNO20")
	h := newHarness(t)
	g := h.start()
	h.activate(2)
	stolen := hex.EncodeToString(g.saltOf("later"))
	g.addToken("second", `{"role": "tenant", "tenant": "`+alice+`"}`)
	h.revoke(alice)
	until(func() bool { return g.call(alice, "GET /v1/salt-key", "").code == 401 })
	if g.call("second", "PUT /v1/requests/later", claim("1, 2")).is(202).header.Get(api.HeaderSalt) == stolen {
		t.Error("the salt is of the key that the revoked token has fetched")
	}
}

// A client's wait lasts two minutes, so a relay whose results don't come goes on for that long.
func TestARevocationEndsItsTokensWaits(t *testing.T) {
	knownbug.Expect(t, "KNO24")
	h := newHarness(t)
	g := h.start()
	h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	waiting := g.begin("GET /v1/requests/a?wait=120", "")
	h.revoke(alice)
	until(func() bool { return g.call(alice, "GET /v1/salt-key", "").code == 401 })
	select {
	case r := <-waiting:
		r.is(401)
	case <-time.After(2 * time.Second):
		t.Error("the wait goes on")
	}
}
