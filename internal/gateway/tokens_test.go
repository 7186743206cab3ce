package gateway

import (
	"bytes"
	"context"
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

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestARevokedTokenStaysRevoked(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	change := func(changes store.Tokens) {
		_, err := h.stores.Tokens(t.Context(), changes)
		h.must(err)
	}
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
	change(issue("second"))
	await("second", 200)
	change(store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true, cluster.HashToken(h.Tenants["second"]): true}})
	change(issue("second")) // a copy of the first call, arriving late
	change(issue("third"))
	await("third", 200)
	// Until the revocations are saved, which may be later, the answer is 503.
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

func TestARevocationThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	g.tokens.Patience = time.Hour                    // so that each reading waits for its write, however slow the disk
	h.must(os.MkdirAll(g.tokens.Path()+"/x", 0o700)) // no file can take a folder's place
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true}})
	h.must(err)
	until(func() bool { g.readTokens(t.Context()); return g.tokens.Tenants() < len(h.Tenants) })

	h.StopStore("store-1")
	h.must(os.RemoveAll(g.tokens.Path()))
	g.readTokens(t.Context())
	h.start().call(alice, "GET /v1/requests/a", "").is(401)
}

func TestADamagedFileOfTokensIsNotBelieved(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{store.RevokedProver("prover-1"): true}})
	h.must(err)
	var saved []byte
	until(func() bool {
		g.readTokens(t.Context())
		saved, _ = os.ReadFile(g.tokens.Path())
		return bytes.Contains(saved, []byte("prover-1"))
	})
	for name, believed := range map[string]bool{"prover-1": true, "prover-3": false} {
		h.must(os.WriteFile(g.tokens.Path(), bytes.Replace(saved, []byte("prover-1"), []byte(name), 1), 0o600))
		if h.newGateway().tokens.AddTo(new(store.Tokens)) != believed {
			t.Errorf("a file that revokes %s: believed is %v", name, !believed)
		}
	}
}

func TestRevocationsComeIntoForceWhileTheDiskHangs(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	until(func() bool { g.readTokens(t.Context()); return g.tokens.Heard() && g.tokens.Save() == nil })
	thaw, write := make(chan struct{}), g.tokens.WriteFile
	g.tokens.WriteFile = func(path string, parts ...[]byte) error { <-thaw; return write(path, parts...) }
	holder := func(tenant string) string {
		g.readTokens(t.Context())
		return g.tokens.Caller(&http.Request{Header: http.Header{"Authorization": {"Bearer " + h.Tenants[tenant]}}})
	}
	for _, tenant := range []string{alice, bob} {
		_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[tenant]): true}})
		h.must(err)
		until(func() bool { return holder(tenant) == tokens.Unsure })
	}
	close(thaw)
	until(func() bool { return holder(alice) == "" && holder(bob) == "" })
}

func TestARunningGatewayDoesNotWaitForOneWriteBeforeItReadsTheNextRevocation(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	until(func() bool { g.readTokens(t.Context()); return g.tokens.Heard() && g.tokens.Save() == nil })
	g.tokens.Patience = time.Hour // as at the start, only longer
	g.tokens.WriteFile = func(string, ...[]byte) error { <-t.Context().Done(); return nil }
	ended := make(chan struct{})
	go func() { g.followTokens(t.Context()); close(ended) }()
	t.Cleanup(func() { <-ended })
	for _, tenant := range []string{alice, bob} {
		_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[tenant]): true}})
		h.must(err)
		until(func() bool {
			return g.holder(&http.Request{Header: http.Header{"Authorization": {"Bearer " + h.Tenants[tenant]}}}) == ""
		})
	}
}

func TestARevocationThatWasNeverSavedStands(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	h.must(os.MkdirAll(g.tokens.Path()+"/x", 0o700)) // which can be neither replaced nor removed
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true}})
	h.must(err)
	f := h.start()
	until(func() bool { return f.call(bob, "GET /v1/admin/status", "").code == 403 })
	f.call(alice, "GET /v1/admin/status", "").is(503)
	f.stop()

	h.StopStore("store-1")
	h.must(os.RemoveAll(g.tokens.Path()))
	f = h.start()
	f.call(alice, "GET /v1/admin/status", "").is(503)
	f.call("nobody", "GET /v1/admin/status", "").is(401)
	f.call(tokens.Admin, "GET /v1/admin/status", "").is(200, `"ready":false`)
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
	until(g.tokens.Heard)
	g.call("thief", "GET /v1/admin/status", "").is(401)
}

// With no file of tokens, or an old one, a gateway can't tell a revoked prover from another.
func TestNoProverIsAdmittedUntilTheStoresHaveAnswered(t *testing.T) {
	h := newHarness(t)
	_, err := h.stores.Tokens(t.Context(), store.Tokens{Revoked: map[string]bool{store.RevokedProver("revoked"): true}})
	h.must(err)
	g := h.newGateway()
	expect := func(name string, want int) {
		t.Helper()
		leaf := &x509.Certificate{Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{string(cluster.Prover)}}}
		w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/scheduler/poll", nil)
		r.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{leaf, {}}}}
		g.peerHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
		if w.Code != want {
			t.Errorf("the %s prover got %d, want %d", name, w.Code, want)
		}
	}
	expect("revoked", 503)
	h.readTokensUntil(g, g.tokens.Heard)
	expect("revoked", 403)
	expect("honest", 200)
}

func (f *front) revokeAlice() {
	_, err := f.h.stores.Tokens(f.h.t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(f.h.Tenants[alice]): true}})
	f.h.must(err)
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
		if err := c.handle(begun); err != call.ErrNoToken {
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
	g := h.newGateway()
	h.readTokensUntil(g, g.tokens.Heard)
	until(func() bool {
		g.readTokens(t.Context())
		known, err := h.stores.Tokens(t.Context(), store.Tokens{})
		return err == nil && !g.tokens.AddTo(known)
	})
	h.must(os.RemoveAll(config.Data))
	h.must(os.WriteFile(config.Keys, old, 0o600))
	var stolen pki.Keys
	h.must(cluster.ReadJSON(replica.Keys, &stolen))
	stolen.EnrolmentToken = h.EnrolmentToken
	h.must(cluster.WriteJSON(replica.Keys, &stolen))

	// Until the stores have answered, it can't know.
	g = h.newGateway()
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

// rollBackTokens has a tenant's token revoked, and then gives gateway-1 the file of tokens that it had before.
// It returns that gateway's predecessor, which knew of the revocation.
func rollBackTokens(h *harness) *gateway {
	g := h.newGateway()
	h.readTokensUntil(g, g.tokens.Heard)
	old, err := os.ReadFile(g.tokens.Path())
	h.must(err)
	_, err = h.stores.Tokens(h.t.Context(), store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[alice]): true}})
	h.must(err)
	h.readTokensUntil(g, func() bool { return g.tokens.Tenants() < len(h.Tenants) })
	h.must(os.WriteFile(g.tokens.Path(), old, 0o600))
	return g
}

func TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAnother(t *testing.T) {
	h := newHarness(t)
	// The predecessor stands in for another gateway, under the one name that the cluster has.
	other, config := rollBackTokens(h), h.Config("gateway-1")
	h.StopStore("store-1")
	private, err := net.Listen("tcp", config.Listen)
	h.must(err)
	go other.credentials.Serve(t.Context(), private, other.peerHandler(http.NotFoundHandler()))
	g := h.newGateway()
	g.others = config.Gateways
	expectToLearnOfRevocation(h, g)
}

// A store that has lost its quorum still serves outcomes, which the revoked token could read.
func TestAGatewayWithAnOldDiskLearnsOfRevocationsFromALoneStore(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 2})
	h := &harness{Cluster: c, t: t, stores: c.Client()}
	rollBackTokens(h)
	lone, gateway := h.Config("store-3").Self(), h.newGateway().credentials
	until(func() bool {
		known, err := rpc.RevokedCall.Call(t.Context(), gateway, lone, &struct{}{})
		return err == nil && len(known.Revoked) > 0
	})
	h.StopStore("store-1")
	h.StopStore("store-2")
	expectToLearnOfRevocation(h, h.newGateway())
}

func expectToLearnOfRevocation(h *harness, g *gateway) {
	t := h.t
	r := httptest.NewRequest("GET", "/", nil)
	r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	for try := 0; g.tokens.Caller(r) != ""; try++ {
		if try == 10 {
			t.Fatal("the revoked token works")
		}
		g.readTokens(t.Context())
	}
}

func TestAGatewayWithAnOldDiskAndNobodyToAskRefusesARevokedToken(t *testing.T) {
	knownbug.Expect(t, "U14")
	h := newHarness(t)
	rollBackTokens(h)
	h.StopStore("store-1")
	if code := h.start().call(alice, "GET /v1/admin/status", "").code; code != 401 && code != 503 {
		t.Errorf("the revoked token is taken for a tenant's: %d", code)
	}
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
	h.readTokensUntil(g, g.tokens.Heard)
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

// Stores that have restarted while another is gone do not vote, and still serve outcomes.
func TestAGatewayWithAnOldDiskLearnsOfRevocationsFromAStoreThatWaits(t *testing.T) {
	t.Parallel()
	c := storetest.Start(t, deploy.Plan{Stores: 3, Tenants: 2})
	h := &harness{Cluster: c, t: t, stores: c.Client()}
	rollBackTokens(h)
	lone, gateway := h.Config("store-3").Self(), h.newGateway().credentials
	knows := func() bool {
		known, err := rpc.RevokedCall.Call(t.Context(), gateway, lone, &struct{}{})
		return err == nil && len(known.Revoked) > 0
	}
	until(knows)
	for _, name := range []string{"store-1", "store-2", "store-3"} {
		h.StopStore(name)
	}
	g := h.newGateway()
	g.readTokens(t.Context())
	h.StartStore("store-3")
	until(func() bool {
		_, err := rpc.ClockCall.Call(t.Context(), gateway, lone, &struct{}{})
		return err == nil
	})

	// The store is back, and the gateway has yet to ask it.
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/v1/requests/a", nil)
	r.Header.Set("Authorization", "Bearer "+h.Tenants[alice])
	g.serveRoute(route{method: "GET", access: tenants, handle: func(*call.Call) error { return nil }})(w, r)
	if w.Code != 503 {
		t.Errorf("before any store was asked, the revoked token got %d", w.Code)
	}
	expectToLearnOfRevocation(h, g)
}

// Another store may return at any moment, with outcomes and with the revocation.
func TestAGatewayWithAnOldDiskDoesNotGoByAnEmptyStore(t *testing.T) {
	h := newHarness(t)
	rollBackTokens(h)
	h.StopStore("store-1")
	h.must(os.RemoveAll(h.Config("store-1").Data))
	h.StartStore("store-1")
	g := h.newGateway()
	until(func() bool {
		_, err := rpc.RevokedCall.Call(t.Context(), g.credentials, h.Config("store-1").Self(), &struct{}{})
		return err == nil
	})
	if g.readTokens(t.Context()); g.tokens.MayRead() {
		t.Error("it lets tenants read, though nobody has told it of any revocation")
	}
}

// A write that outlasted its gateway could replace the newer file of the next, which a new incarnation starts in the same process.
func TestAGatewayThatStopsWaitsForItsTokensToBeSaved(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	begun, over := make(chan struct{}), make(chan struct{})
	g.tokens.WriteFile = func(string, ...[]byte) error {
		close(begun)
		time.Sleep(4 * time.Second) // which is longer than readTokens waits
		close(over)
		return nil
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	h.must(err)
	ctx, stop := context.WithCancel(t.Context())
	go func() { <-begun; stop() }()
	h.must(g.serve(ctx, l, nil))
	select {
	case <-over:
	default:
		t.Error("it stopped first")
	}
}

func TestAGatewayThatStopsSavesTheTokensThatCameBehindASlowWrite(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	thaw, write := make(chan struct{}), g.tokens.WriteFile
	g.tokens.WriteFile = func(path string, parts ...[]byte) error { <-thaw; return write(path, parts...) }
	g.tokens.Patience = 0
	for _, tenant := range []string{"first", "second"} {
		g.tokens.Merge(store.Tokens{Issued: map[string]string{cluster.HashToken(tenant): tenant}})
		g.tokens.Save()
	}
	close(thaw)
	g.tokens.Finish(time.Minute)
	restarted := h.newGateway().tokens
	for _, tenant := range []string{"first", "second"} {
		if holder := restarted.Caller(&http.Request{Header: http.Header{"Authorization": {"Bearer " + tenant}}}); holder != tenant {
			t.Errorf("the %s token's holder is %q", tenant, holder)
		}
	}
}

// Otherwise a gateway that was killed meanwhile would forget a token that it had taken.
func TestANewTokenIsTakenOnlyOnceItIsSaved(t *testing.T) {
	h := newHarness(t)
	g := h.newGateway()
	until(func() bool { g.readTokens(t.Context()); return g.tokens.Heard() && g.tokens.Save() == nil })
	thaw, write := make(chan struct{}), g.tokens.WriteFile
	g.tokens.WriteFile = func(path string, parts ...[]byte) error { <-thaw; return write(path, parts...) }
	g.tokens.Patience = 0
	holder := func() string {
		g.tokens.Save()
		return g.tokens.Caller(&http.Request{Header: http.Header{"Authorization": {"Bearer new"}}})
	}
	g.tokens.Merge(store.Tokens{Issued: map[string]string{cluster.HashToken("new"): "carol"}})
	if got := holder(); got != tokens.Unsure {
		t.Errorf("while the disk hangs, its holder is %q", got)
	}
	close(thaw)
	g.tokens.Finish(time.Minute)
	until(func() bool { return holder() == "carol" })
}
