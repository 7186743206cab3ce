package gateway

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/client"
	operator "github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// holding returns an admin's client whose proxy keeps a copy of each change, and a function that delivers those again.
// With passing false, the proxy also refuses them, and so the client gives up. Each but a restriction is also delivered as a script
// might have sent it, with no revision.
func (f *front) holding(passing bool) (_ *client.Client, deliver func()) {
	return f.holdingAs(f.h.AdminToken, passing)
}

func (f *front) holdingAs(token string, passing bool) (_ *client.Client, deliver func()) {
	held := make(chan func(), 100)
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.addr})
	forward.Transport = httpClient.Transport
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		send := func(w http.ResponseWriter) {
			again := r.Clone(f.h.t.Context())
			again.Body = io.NopCloser(bytes.NewReader(body))
			forward.ServeHTTP(w, again)
		}
		if r.Method != http.MethodGet {
			held <- func() {
				send(httptest.NewRecorder())
				if query := r.URL.Query(); r.Method != http.MethodDelete && !bytes.Contains(body, []byte(`"rate"`)) { // which would only restrict
					query.Del("revision")
					r.URL.RawQuery = query.Encode()
					send(httptest.NewRecorder())
				}
			}
		}
		if r.Method == http.MethodGet || passing {
			send(w)
		} else {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusBadRequest)
			json.NewEncoder(w).Encode(api.Problem{Status: http.StatusBadRequest, Detail: "held"})
		}
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	f.h.t.Cleanup(proxy.Close)
	admin, err := client.New(client.Config{Gateways: []string{proxy.URL}, Token: token})
	f.h.must(err)
	f.h.t.Cleanup(admin.Close)
	return admin, func() {
		for len(held) > 0 {
			(<-held)()
		}
	}
}

func TestACallThatWasHeldUpUndoesNoLaterChange(t *testing.T) {
	for name, passing := range map[string]bool{"repeated": true, "abandoned": false} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			g, ctx := h.start(), t.Context()
			version := g.publishAgain()
			onnx, manifest := h.tinyVersion()
			_, key, _ := note.GenerateKey(rand.Reader, "witness.invalid")
			early, deliver := g.holding(passing)
			early.Publish(ctx, "fraud", manifest.Bytes(), onnx, client.PrivateTo(alice, bob))
			early.Publish(ctx, "fraud", manifest.Bytes(), onnx)
			early.AddTenant(ctx, alice, client.LimitsChange{Models: &[]string{"fraud"}})
			early.AddTenant(ctx, bob, client.LimitsChange{Rate: new(5)})
			early.AddToken(ctx, client.Token{Name: "second", Role: api.Tenant, Tenant: bob})
			early.AddWitness(ctx, "https://witness.invalid", key)
			g.addToken("reused", `{"role": "auditor"}`)
			early.RevokeToken(ctx, "reused")

			admin, _ := g.holding(true)
			done := func(_ any, err error) { t.Helper(); h.must(err) }
			done(admin.Publish(ctx, "fraud", manifest.Bytes(), onnx, client.PrivateTo(alice)))
			done(admin.Retire(ctx, "fraud", version))
			done(admin.AddTenant(ctx, alice, client.LimitsChange{Models: &[]string{"pricing"}}))
			done(admin.AddWitness(ctx, "https://witness.invalid", key))
			done(admin.RemoveWitness(ctx, "https://witness.invalid"))
			h.must(errors.Join(admin.RevokeTenant(ctx, bob), admin.RevokeToken(ctx, "reused")))
			done(admin.AddToken(ctx, client.Token{Name: "reused", Role: api.Auditor}))

			state := func() string {
				g.change(store.Tokens{})
				return fmt.Sprint(*g.tokens.Committed(), g.call(tokens.Admin, "GET /v1/models", "").is(200).body)
			}
			before := state()
			if deliver(); state() != before {
				t.Errorf("the late calls have changed\n%s\ninto\n%s", before, state())
			}
		})
	}
}

// The harness's gateway is told of no new keys, and does not read its keys.json again.
func TestAGatewayThatMissedARetirementWritesNothingUnderTheOldMasterKey(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/before", claim("1")).is(202)
	_, adding := deploy.AddMasterKey(t.Context(), h.Dir, pki.MasterKey{1})
	_, retiring := operator.RetireMasterKeys(t.Context(), h.Dir, true)
	h.must(errors.Join(adding, retiring))
	g.call(alice, "PUT /v1/requests/after", claim("1")).is(503)
}

func TestATenantThatHasOnlyOutcomesCanBeErased(t *testing.T) {
	h := newHarness(t)
	g, version := h.start(), storetest.Activate(t.Context(), h.stores, "v1")
	for _, tenant := range []string{"former", "other"} {
		r := storetest.Request(0, version)
		r.Header.Key.Tenant = tenant
		storetest.AcceptPatiently(t.Context(), h.stores, r, version)
		h.decide(body.Draft{Failures: []body.Failure{{Request: &r, Reason: "too late"}}})
	}
	if err := operator.EraseTenant(t.Context(), h.Dir, "former"); err != nil {
		t.Error(err)
	}
	g.call(tokens.Admin, "DELETE /v1/admin/tenants/other?accept_loss=true", "").is(200)
	g.call(tokens.Admin, "DELETE /v1/admin/tenants/misspelt?accept_loss=true", "").is(404)
}

func TestAGatewayThatMissedAnAdminsTokenCallsNoNewTokenInvalid(t *testing.T) {
	h := newHarness(t)
	behind := h.start()
	_, replacing := deploy.ReplaceKey(t.Context(), h.Dir, deploy.AdminToken, nil)
	layout, err := deploy.Load(h.Dir)
	h.must(errors.Join(replacing, err))
	h.AdminToken = layout.AdminToken
	h.start().addToken("regulator", `{"role": "auditor"}`)
	behind.change(store.Tokens{})
	behind.call("regulator", "GET /v1/models", "").is(503)
}
