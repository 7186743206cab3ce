package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestARevokedTokenStaysRevoked(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	await := func(who string, code int) {
		for g.call(who, "GET /v1/requests/a", "").code != code {
			time.Sleep(20 * time.Millisecond)
		}
	}
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")

	h.Tenants["second"], h.Tenants["third"] = "alice's second token", "alice's third token"
	issue := func(who string) store.Tokens {
		return store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants[who]): alice}}
	}
	h.change(issue("second"))
	await("second", 200)
	h.change(store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true, cluster.HashToken(h.Tenants["second"]): true}})
	h.change(issue("second")) // a copy of the first call, arriving late
	h.change(issue("third"))
	await("third", 200)
	// Until the revocations are known to be committed, which may be later, the answer is 503.
	until(func() bool { return g.call(alice, "GET /v1/requests/a", "").code != 503 })

	refused := func() {
		t.Helper()
		g.call(alice, "GET /v1/requests/a", "").is(401)
		g.call("second", "GET /v1/requests/a", "").is(401)
		g.call(bob, "GET /v1/admin/status", "").is(403)
		g.call("third", "GET /v1/admin/status", "").is(403)
	}
	refused()
	g.stop()
	h.StopStore("store-1")
	g = h.start()
	for _, who := range []string{alice, "second", bob, "third"} {
		g.call(who, "GET /v1/admin/status", "").is(503)
	}
	h.StartStore("store-1")
	until(func() bool { return !g.lease.Lost() })
	refused()
}

func TestTheOverviewCountsRefusalsByTenant(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.network.busy.Store(true)
	g.call(bob, "PUT /v1/requests/a", claim("1, 2")).is(429)
	g.call(bob, "GET /v1/admin/overview", "").is(403)
	var a metrics.Activity
	h.must(json.Unmarshal([]byte(g.call(tokens.Admin, "GET /v1/admin/overview", "").is(200).body), &a))
	if a.Tenants[alice]["accepted"] != 1 || a.Tenants[bob]["busy"] != 1 {
		t.Errorf("the tenants are %v", a.Tenants)
	}
	if old := g.handlers.metrics.Activity(time.Now().Add(10 * time.Minute)); len(old.Tenants) > 0 {
		t.Errorf("ten minutes later they are %v", old.Tenants)
	}
}

func TestATenantSeesOnlyItsModels(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Limits: map[string]store.Limits{alice: {Serial: 1, Models: []string{"pricing"}}}})
	h.must(err)
	until(func() bool { return g.tokens.Limits(alice).Serial == 1 })

	g.call(alice, "GET /v1/models", "").is(200, `"models":[]`, `"models":["pricing"]`)
	for _, path := range []string{"/v1/models/" + card.Commitment().String() + "/card", "/v2/models/fraud", "/v2/models/fraud/ready"} {
		g.call(alice, "GET "+path, "").is(404)
		g.call(bob, "GET "+path, "").is(200)
	}
	g.call(alice, "PUT /v1/requests/b", claim("1")).is(404)
	g.call(alice, "POST /v2/models/fraud/infer", claim("1")).is(404)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.call(bob, "PUT /v1/requests/b", claim("1")).is(202)
}

// IDs can be guessed, and one wait lasts ten minutes.
func TestARevokedTokenGetsNothingFromAWaitThatItBegan(t *testing.T) {
	for line, body := range map[string]string{"POST /v1/receipts?wait=600": `{"ids": ["a"]}`, "GET /v1/requests/a?wait=600": ""} {
		t.Run(line[:3], func(t *testing.T) {
			h := newHarness(t)
			g, card := h.start(), h.activate(1)
			g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
			waiting := g.begin(line, body)
			_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true}})
			h.must(err)
			until(func() bool { return g.call(alice, "GET /v1/models", "").code == 401 })
			h.finish(card, nil, "a")
			(<-waiting).is(401)
		})
	}
}

// Whoever steals a store's folder can write tokens, and no replacement of a key would remove this one.
func TestTheStoresCannotIssueAnAdminsToken(t *testing.T) {
	h := newHarness(t)
	h.Tenants["thief"] = "a token of the thief's"
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Issued: map[string]string{cluster.HashToken(h.Tenants["thief"]): tokens.Admin}})
	h.must(err)
	g := h.start()
	g.call("thief", "GET /v1/admin/status", "").is(401)
}

// With no file of tokens, or an old one, a gateway can't tell a revoked prover from another.
func TestNoProverIsAdmittedUntilTheStoresHaveAnswered(t *testing.T) {
	h := newHarness(t)
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{store.NodeEntry("revoked"): true}})
	h.must(err)
	g := h.newGateway()
	expect := func(name string, want int) {
		t.Helper()
		leaf := &x509.Certificate{Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{string(cluster.Prover)}}}
		w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/scheduler/poll", nil)
		r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf, {}}}}
		g.lease.UnlessRevoked(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("the %s prover got %d, want %d", name, w.Code, want)
		}
	}
	expect("revoked", 503)
	h.renew(g)
	expect("revoked", 403)
	expect("honest", 200)
}

func (f *front) revokeAlice() {
	f.h.revoke(alice)
	until(func() bool { return f.call(alice, "GET /v1/models", "").code == 401 })
}

func TestARevokedTokenGetsNothingFromASubmissionThatWaits(t *testing.T) {
	for _, line := range []string{"PUT /v1/requests/a?wait=600", "POST /v2/models/fraud/infer"} {
		t.Run(line[:3], func(t *testing.T) {
			h := newHarness(t)
			g, card := h.start(), h.activate(1)
			waiting := g.begin(line, `{"id": "a", `+claim("1")[1:])
			g.revokeAlice()
			h.finish(card, nil, "a")
			(<-waiting).is(401)
		})
	}
}

// A body may take 20 s to arrive, and a model's half an hour.
func TestATokenThatIsRevokedDuringItsBodyChangesNothing(t *testing.T) {
	h := newHarness(t)
	g, first := h.start(), h.activate(2)
	second := h.activate(1)
	for _, c := range []struct {
		who, method, body string
		handle            func(*call.Call) error
	}{
		{alice, "PUT", claim("1"), g.handlers.requests.Put},
		{alice, "POST", `{"id": "a", ` + claim("1")[1:], g.handlers.inference.Infer},
		{tokens.Admin, "PUT", `{"commitment": "` + first.Commitment().String() + `"}`, g.handlers.models.Activate},
	} {
		body := strings.NewReader(c.body)
		r := httptest.NewRequest(c.method, "/", body)
		r.SetPathValue("id", "a")
		r.SetPathValue("name", "fraud")
		begun := call.New(httptest.NewRecorder(), r, g.resources, func(*http.Request) string {
			if body.Len() == 0 {
				return ""
			}
			return c.who
		})
		if err := c.handle(begun); err != caller.ErrNoToken {
			t.Errorf("%s of %s: %v", c.method, c.who, err)
		}
		begun.Release()
	}
	g.call(alice, "GET /v1/requests/a", "").is(404)
	g.call(alice, "GET /v1/models", "").is(200, `"active":"`+second.Commitment().String())
}

func TestAGatewayThatStartsFromAnOldFolderUsesNoRetiredKey(t *testing.T) {
	h := newHarness(t)
	config, replica := h.Config("gateway-1"), h.Config(cluster.Replica)
	old, err := os.ReadFile(config.Keys)
	h.must(err)
	for _, kind := range []deploy.KeyKind{deploy.AdminToken, deploy.EnrolmentToken, deploy.LogKey} {
		_, err := deploy.ReplaceKey(t.Context(), h.Dir, kind, nil)
		h.must(err)
		_, err = deploy.RetireKey(t.Context(), h.Dir, kind, true)
		h.must(err)
	}
	first := h.start()
	until(func() bool {
		known, err := h.stores.Tokens(t.Context(), store.Tokens{})
		return err == nil && len(known.RetiredKeys()) == len(store.Retiring(first.credentials.Keys().Retired))
	})
	first.stop()
	h.loseGatewaysDisk()
	h.must(os.WriteFile(config.Keys, old, 0o600))
	var stolen pki.Keys
	h.must(cluster.ReadJSON(replica.Keys, &stolen))
	stolen.EnrolmentToken = h.EnrolmentToken
	h.must(cluster.WriteJSON(replica.Keys, &stolen))

	// Until the stores have answered, it can't know.
	g := h.newGateway()
	private, err := net.Listen("tcp", config.Listen)
	h.must(err)
	go g.credentials.Serve(t.Context(), private, nil)
	thief, err := rpc.LoadCredentials(replica)
	h.must(err)
	if _, err := thief.Enrol(t.Context(), pki.NewKey()); err == nil {
		t.Error("the retired enrolment token got a certificate")
	}
	w, r := httptest.NewRecorder(), httptest.NewRequest("PUT", "/v1/admin/models/fraud/active", nil)
	r.Header.Set("Authorization", "Bearer "+h.AdminToken)
	g.serveRoute(route{method: "PUT", access: admin, handle: func(*call.Call) error { return nil }})(w, r)
	if w.Code != 503 {
		t.Errorf("a change with the retired admin's token got %d", w.Code)
	}

	f := h.start()
	f.call(tokens.Admin, "GET /v1/admin/status", "").is(401)
	f.call(alice, "GET /v1/checkpoint", "").is(503)
}

// A thief with a store's or a gateway's folder can write to the stores. Had that retired a key, the gateways would have
// trusted nobody, the operator included. Between the two steps it would have left them the thief's authority alone.
func TestOnlyTheOperatorCanRetireAKey(t *testing.T) {
	h := newHarness(t)
	g, forged := h.newGateway(), map[string]bool{}
	held := g.credentials.Keys().Fingerprints()
	for _, fingerprint := range held {
		forged[store.RetiredKey(fingerprint)] = true
		forged[store.RetiredKey(fingerprint+" "+strings.Repeat("A", 86))] = true
	}
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: forged})
	h.must(err)
	h.renew(g)
	if keys := g.credentials.Keys(); len(keys.Fingerprints()) < len(held) || !keys.CanSign() {
		t.Errorf("the gateway has no %v", keys.Lost)
	}
}

func TestNoAnswerUndoesARevocation(t *testing.T) {
	var known store.Tokens
	known.Merge(store.Tokens{Revoked: map[string]bool{"hash": true}})
	if known.Merge(store.Tokens{Revoked: map[string]bool{"hash": false}}); !known.Revoked["hash"] {
		t.Error("the token is no longer revoked")
	}
}
