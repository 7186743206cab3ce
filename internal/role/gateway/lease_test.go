package gateway

import (
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

func newHarnessOfThree(t *testing.T) *harness {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 2})
	return &harness{Cluster: c, t: t, stores: vault.New(c.Client(), vault.NoMaster)}
}

func TestAResultIsReadWithoutAnyOneStoreAndNotWithoutTwo(t *testing.T) {
	h := newHarnessOfThree(t)
	g, card := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	h.finish(card, nil, "a")
	want := g.call(alice, "GET /v1/requests/a/receipt", "").is(200).body
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		h.WaitRedundant()
		h.StopStore(name)
		h.start().call(alice, "GET /v1/requests/a/receipt", "").is(200, want)
		h.StartStore(name)
	}
	h.WaitRedundant()
	h.StopStore("store-1")
	h.StopStore("store-2")
	time.Sleep(store.LeaseEnd)
	for _, line := range []string{"GET /v1/requests/a/receipt", "GET /v1/models/" + card.Commitment().String() + "/card", "GET /v1/admin/status"} {
		g.call(alice, line, "").is(503)
	}
	g.call(tokens.Admin, "GET /v1/admin/status", "").is(200, `"ready":false`)
	h.StartStore("store-1") // which can't vote without the second
	g.await(alice, "GET /v1/requests/a/receipt", 200)
}

// The gateway's disk is from before the revocation, and so is that of the third store.
func TestAGatewayWithAnOldDiskNeverTakesARevokedToken(t *testing.T) {
	h := newHarnessOfThree(t)
	h.start().stop()
	h.StopStore("store-3")
	h.revoke(alice)
	h.StopStore("store-1")
	h.StopStore("store-2")
	h.must(os.RemoveAll(h.Config("store-1").Data))
	g := h.start()
	for _, name := range []string{"", "store-3", "store-1"} { // no store, one that lacks it, and an empty one too
		if name != "" {
			h.StartStore(name)
		}
		for start := time.Now(); time.Since(start) < store.LeaseEnd; time.Sleep(50 * time.Millisecond) {
			g.call(alice, "GET /v1/admin/status", "").is(503)
		}
	}
	h.StartStore("store-2")
	until(func() bool {
		code := g.call(alice, "GET /v1/admin/status", "").code
		if code != 401 && code != 503 {
			t.Fatalf("the revoked token is taken for a tenant's: %d", code)
		}
		return code == 401
	})
	g.await(bob, "GET /v1/admin/status", 403)
}

func TestAGatewayThatCanSaveNothingFollowsTheTokens(t *testing.T) {
	h := newHarness(t)
	config := h.Config("gateway-1")
	h.must(os.MkdirAll(filepath.Join(config.Data, "tokens-"+config.Cluster+".json", "x"), 0o700)) // no file can take a folder's place
	g := h.start()
	h.Tenants["new"] = "a new token"
	h.change(store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants["new"]): "carol"}})
	g.revokeAlice()
	for _, g := range []*front{g, h.start()} {
		g.call(alice, "GET /v1/models", "").is(401)
		g.call("new", "GET /v1/models", "").is(200)
	}
}

// The gateway makes no renewal meanwhile, as when it is paused. A client takes a 401 for final.
func TestAGatewayThatSleptThroughANewTokenDoesNotCallItInvalid(t *testing.T) {
	h := newHarness(t)
	paused := h.newGateway()
	h.renew(paused)
	server := httptest.NewServer(paused.handler())
	defer server.Close()
	g := &front{h: h, addr: server.Listener.Addr().String()}
	h.Tenants["new"] = "a new token"
	h.change(store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants["new"]): "carol"}})
	time.Sleep(store.NewTokenEnd) // as `tenant add` does
	g.call("new", "GET /v1/models", "").is(503)
	for who, want := range map[string]int{"new": 200, "nobody": 401} {
		code := 0 // which is 503 if the lease has run out again by then
		if until(func() bool { h.renew(paused); code = g.call(who, "GET /v1/models", "").code; return code != 503 }); code != want {
			t.Errorf("%s got %d, want %d", who, code, want)
		}
	}
}

// The third store has missed the token, and the second comes back with a disk from before it. Those two are a majority.
func TestAStoreWithAnOldDiskMakesNoNewTokenInvalid(t *testing.T) {
	h := newHarnessOfThree(t)
	data, image := h.Config("store-2").Data, filepath.Join(t.TempDir(), "image")
	h.revoke(bob)
	h.StopStore("store-2")
	h.must(os.CopyFS(image, os.DirFS(data)))
	h.StartStore("store-2")
	h.WaitRedundant()
	h.StopStore("store-3")
	h.Tenants["new"] = "a new token"
	h.change(store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants["new"]): "carol"}})
	h.StopStore("store-1")
	h.StopStore("store-2")
	h.must(errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(image))))
	h.StartStore("store-2")
	h.StartStore("store-3")
	g := h.start()
	g.await(alice, "GET /v1/admin/status", 403)
	g.call("new", "GET /v1/admin/status", "").is(503)
	g.call(bob, "GET /v1/admin/status", "").is(401)
	h.StartStore("store-1")
	g.await("new", "GET /v1/admin/status", 403)
	g.await("nobody", "GET /v1/admin/status", 401)
}

// startSecondOfAMajority returns once the store answers. Until then most stores are down, and a 503 is right.
func (h *harness) startSecondOfAMajority(name string) {
	h.StartStore(name)
	until(func() bool {
		_, err := h.stores.Confirm(h.t.Context(), store.Mark{})
		return err == nil
	})
}
