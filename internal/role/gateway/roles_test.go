package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// mayCall is written apart from routes.go, so that a role gains a route only if both say so.
var mayCall = map[string][]string{
	"tenant": {
		"PUT /v1/requests/{id}", "GET /v1/requests/{id}", "GET /v1/requests/{id}/receipt", "GET /v1/requests/{id}/proof",
		"GET /v1/requests/{id}/inclusion", "POST /v1/receipts", "POST /v1/known", "GET /v1/salt-key", "GET /v1/requests",
		"GET /v1/jobs", "PUT /v1/jobs/{job}", "GET /v1/jobs/{job}", "POST /v1/jobs/{job}/cancel", "GET /v1/jobs/{job}/results",
		"GET /v1/jobs/{job}/requests/{id}", "GET /v1/jobs/{job}/requests/{id}/receipt", "GET /v1/jobs/{job}/requests/{id}/proof",
		"GET /v1/jobs/{job}/requests/{id}/inclusion",
		"POST /v2/models/{name}/infer", "POST /v2/models/{name}/versions/{version}/infer", "gRPC ModelInfer",
	},
	"tenant admin":         {"GET /v1/usage"},
	"tenant auditor admin": {"GET /v1/checkpoint", "GET /v1/consistency", "GET /v1/loss", "GET /v1/tile/{level}/{index...}"},
	"auditor admin":        {"GET /v1/segments/{number}", "GET /v1/expiry"},
	"tenant owner auditor admin": {
		"GET /v1/models", "GET /v1/models/{commitment}/card", "GET /v1/models/{commitment}/codes", "GET /v2/models/{name}", "GET /v2/models/{name}/ready",
		"GET /v2/models/{name}/versions/{version}", "GET /v2/models/{name}/versions/{version}/ready", "gRPC ModelMetadata", "gRPC ModelReady",
	},
	"owner admin": {
		"GET /v1/admin/room", "POST /v1/admin/models/{name}/versions", "PUT /v1/admin/models/{name}/active",
		"DELETE /v1/admin/models/{name}/versions/{commitment}", "GET /v1/admin/revisions/model",
	},
	"admin": {
		"GET /v1/admin/status", "GET /v1/admin/overview", "PUT /v1/admin/witnesses", "DELETE /v1/admin/witnesses",
		"GET /v1/admin/tokens", "GET /v1/admin/restrictions", "PUT /v1/admin/tokens/{name}", "GET /v1/admin/revisions/account",
		"DELETE /v1/admin/tokens/{name}", "PUT /v1/admin/tenants/{name}", "DELETE /v1/admin/tenants/{name}", "DELETE /v1/admin/tenants/{name}/tokens",
	},
	"nobody tenant owner auditor admin": {
		"GET /v1/pulse", "GET /v2", "GET /v2/", "GET /v2/health/live", "GET /v2/health/ready", "GET /metrics", "GET /", "GET /verify", "GET /admin",
		"gRPC ServerMetadata", "gRPC ServerLive", "gRPC ServerReady", "gRPC {method}",
	},
}

// callGRPC sends an empty message, and returns 401 or 403 if gRPC's status is the like of that.
func (f *front) callGRPC(who, method string) int {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequest("POST", "http://"+f.addr+inference.Service+method, bytes.NewReader(make([]byte, 5)))
	f.h.must(err)
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Authorization": {"Bearer " + f.h.Tenants[who]}}
	response, err := transport.RoundTrip(request)
	f.h.must(err)
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return map[string]int{"16": 401, "7": 403}[response.Trailer.Get("Grpc-Status")]
}

func TestEveryRouteWithEveryRole(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.addToken("tenant", `{"role": "tenant", "tenant": "insurer-01"}`)
	g.addToken("owner", `{"role": "owner", "models": ["x"]}`)
	g.addToken("auditor", `{"role": "auditor"}`)
	g.addToken("admin", `{"role": "admin"}`)
	h.Tenants["nobody"] = "a guess"
	rows := map[string][]string{}
	for roles, lines := range mayCall {
		for _, line := range lines {
			rows[line] = strings.Fields(roles)
		}
	}
	for _, rt := range append(g.handlers.routes(), g.handlers.grpcRoutes()...) {
		line := strings.Replace(rt.method+" "+rt.path, "POST "+inference.Service, "gRPC ", 1)
		allowed, listed := rows[line]
		if delete(rows, line); !listed {
			t.Errorf("mayCall has no row for %s", line)
			continue
		}
		line = regexp.MustCompile(`{\w+}`).ReplaceAllString(line, "x")
		for who, want := range map[string]int{"nobody": 401, "tenant": 403, "owner": 403, "auditor": 403, "admin": 403} {
			var got int
			if method, ok := strings.CutPrefix(line, "gRPC "); ok {
				got = g.callGRPC(who, method)
			} else {
				got = g.call(who, line, "").code
			}
			if may := slices.Contains(allowed, who); may && (got == 401 || got == 403) || !may && got != want {
				t.Errorf("%s as %s: got %d", line, who, got)
			}
		}
	}
	if len(rows) > 0 {
		t.Errorf("mayCall has rows for no route: %v", rows)
	}
}

func TestAnOwnerHasOnlyItsOwnModels(t *testing.T) {
	h := newHarness(t)
	g, version := h.start(), h.activate(1).Commitment().String()
	g.addToken("ours", `{"role": "owner", "models": ["fraud"]}`)
	g.addToken("theirs", `{"role": "owner", "models": ["pricing"]}`)
	activate := h.switchTo(version, "")
	g.call("ours", "PUT /v1/admin/models/fraud/active", activate).is(200)
	g.call("theirs", "PUT /v1/admin/models/fraud/active", activate).is(403)
	g.call("theirs", "DELETE /v1/admin/models/fraud/versions/"+version, "").is(403)
	g.call("theirs", "POST /v1/admin/models/fraud/versions", "").is(403)
	g.call("theirs", "PUT /v1/admin/models/pricing/active", activate).is(404)
	g.call("theirs", "GET /v1/models/"+version+"/card", "").is(404)
	g.call("theirs", "GET /v1/models", "").is(200, `"models":[]`)
}

func TestATenantsTokenIsReplacedWithNoOutage(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(1)
	g.call(alice, "PUT /v1/requests/a", claim("1")).is(202)
	g.addToken("second", `{"role": "tenant", "tenant": "insurer-01"}`)
	g.call(tokens.Admin, "DELETE /v1/admin/tokens/"+alice, "").is(200)
	g.call(alice, "GET /v1/requests/a", "").is(401)
	g.call("second", "GET /v1/requests/a", "").is(202)
	g.call(tokens.Admin, "GET /v1/admin/tokens", "").is(200,
		`{"tokens":[{"name":"insurer-02","role":"tenant","tenant":"insurer-02"},{"name":"second","role":"tenant","tenant":"insurer-01"}]}`)
	g.call(tokens.Admin, "DELETE /v1/admin/tenants/"+alice+"/tokens", "").is(200)
	g.call("second", "GET /v1/requests/a", "").is(401)
	again := `{"role": "admin", "sha256": "` + hashOf(h.Tenants["second"]) + `"}`
	g.call(tokens.Admin, "PUT /v1/admin/tokens/second", again).is(409, "used before")
}

func TestATokenExpiresAndFreesItsName(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	expiring := func(in time.Duration) string {
		return `{"role": "auditor", "expires": "` + time.Now().Add(in).Format(time.RFC3339) + `"}`
	}
	g.addToken("brief", expiring(time.Second))
	until(func() bool { return g.call("brief", "GET /v1/models", "").code == 401 })
	g.call(tokens.Admin, "GET /v1/admin/tokens", "").is(200, "it has expired")
	g.addToken("brief", expiring(time.Hour))
	g.call("brief", "GET /v1/models", "").is(200)
}

func TestABadTokenOrTenantChangesNothing(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	repeatable := `{"role": "auditor", "sha256": "` + hashOf("a secret") + `"}`
	g.call(tokens.Admin, "PUT /v1/admin/tokens/taken", repeatable).is(200)
	before := g.tokens.Committed()
	g.call(tokens.Admin, "PUT /v1/admin/tokens/taken", repeatable).is(200)
	g.call(tokens.Admin, "PUT /v1/admin/tokens/taken", `{"role": "admin"}`).is(409)
	g.call(tokens.Admin, "PUT /v1/admin/tokens/other", repeatable).is(409)
	g.call(tokens.Admin, "PUT /v1/admin/tokens/"+alice, `{"role": "admin"}`).is(409)
	g.call(tokens.Admin, "PUT /v1/admin/tokens/the%20admin", `{"role": "admin"}`).is(400, "name:")
	const claims = `{"role": "admin", "subject": "s", "audience": "a", "issuer": `
	for body, want := range map[string]string{
		``: "body:", `null`: "body:", `{"role": "admin"} {}`: "body:", `{}`: "role:", `{"role": "root"}`: "role:",
		`{"role": "admin", "expire": "2030-01-01T00:00:00Z"}`:  "expire",
		`{"role": "admin", "expires": "2020-01-01T00:00:00Z"}`: "expires:",
		`{"role": "admin", "tenant": "insurer-01"}`:            "tenant:",
		`{"role": "tenant"}`:                                    "tenant:",
		`{"role": "tenant", "tenant": "insurer-99"}`:            "tenant:",
		`{"role": "tenant", "tenant": "the admin"}`:             "tenant:",
		`{"role": "owner"}`:                                     "models:",
		`{"role": "owner", "models": [""]}`:                     "models:",
		`{"role": "auditor", "models": ["fraud"]}`:              "models:",
		`{"role": "admin", "sha256": "abc"}`:                    "sha256:",
		`{"role": "admin", "issuer": "https://issuer.invalid"}`: "subject:",
		claims + `"http://issuer.invalid"}`:                     "issuer:",
		claims + `"file:///keys"}`:                              "issuer:",
	} {
		g.call(tokens.Admin, "PUT /v1/admin/tokens/new", body).is(400, want)
	}
	g.call(tokens.Admin, "PUT /v1/admin/tenants/new", `{"rate": -1}`).is(400, "rate:")
	g.call(tokens.Admin, "PUT /v1/admin/tenants/taken", `{"rate": 1}`).is(409)
	g.call(tokens.Admin, "PUT /v1/admin/tenants/"+alice, `{}`).is(409)
	g.call(tokens.Admin, "DELETE /v1/admin/tokens/new", "").is(404)
	g.call(tokens.Admin, "DELETE /v1/admin/tenants/taken/tokens", "").is(404)
	if after := g.tokens.Committed(); after != before {
		t.Errorf("the tokens went from %v to %v", before, after)
	}
}

func TestTheStoresCannotGiveATokenARole(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	g.addToken("auditor", `{"role": "auditor"}`)
	real := g.tokens.Committed().Issued[hashOf(h.Tenants["auditor"])]
	forged := grant.Issue(api.Token{Name: "forged", Role: api.Admin}, hashOf("forged"), "")
	forged.Issued[hashOf("copied")], forged.Issued[hashOf("bare")] = real, `{"name":"bare","role":"admin"}`
	_, err := g.lease.Change(t.Context(), forged)
	h.must(err)
	for _, secret := range []string{"forged", "copied", "bare"} {
		h.Tenants[secret] = secret
		g.call(secret, "GET /v1/models", "").is(401)
	}
}

func TestAPrivateNameIsHiddenFromOtherTenants(t *testing.T) {
	h := newHarness(t)
	g, version := h.start(), h.activate(2).Commitment().String()
	rows := `{"inputs": [{"name": "x", "shape": [2, 2], "datatype": "FP32", "data": [1, 2, 3, 4]}]}`
	_, err := g.lease.Change(t.Context(), grant.MakePrivate(&store.Tokens{}, "fraud", []string{alice}))
	h.must(err)
	// Each answer must be the one that a name which nobody has published gets.
	unknown := strings.NewReplacer("fraud", "other", version, hashOf(""))
	for _, c := range [][2]string{
		{"GET /v1/models/" + version + "/card"}, {"GET /v1/models/" + version + "/codes"},
		{"GET /v2/models/fraud"}, {"GET /v2/models/fraud/ready"}, {"GET /v2/models/fraud/versions/" + hashOf("1")},
		{"PUT /v1/requests/a", claim("1, 2")}, {"PUT /v1/requests/a", claim("1")},
		{"PUT /v1/requests/a", `{"commitments": ["` + hashOf("1") + `"], ` + claim("1, 2")[1:]},
		{"POST /v2/models/fraud/infer", rows}, {"POST /v2/models/fraud/versions/" + hashOf("1") + "/infer", rows},
		{"POST /v2/models/fraud/versions/" + hashOf("1") + "/infer", claim("1, 2")},
		{"POST /v2/models/fraud/infer", `{"outputs": [{"name": "none"}], ` + rows[1:]},
		{"PUT /v1/jobs/a?model=fraud", jobLine("a", "1, 2")}, {"PUT /v1/jobs/a?model=fraud&commitments=" + hashOf("1"), jobLine("a", "1")},
	} {
		hidden := g.call(bob, c[0], c[1]).is(404).body
		g.call(bob, unknown.Replace(c[0]), unknown.Replace(c[1])).is(404, unknown.Replace(hidden))
	}
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	g.call(alice, "GET /v1/models/"+version+"/card", "").is(200)
	g.call(tokens.Admin, "GET /v1/models", "").is(200, `"tenants":["insurer-01"]`)
	for _, path := range []string{"/v1/models", "/metrics", "/", "/admin"} {
		if page := g.call(bob, "GET "+path, "").is(200).body; strings.Contains(page, "fraud") || strings.Contains(page, version[:8]) {
			t.Errorf("%s names the model", path)
		}
	}
}

// noCatalog is stores with no quorum, which still grant leases and serve files.
type noCatalog struct{ store.Store }

func (noCatalog) Catalog(context.Context) (*store.Catalog, error) { return nil, store.ErrUnavailable }

func TestAPrivateCardStaysHiddenWithNoQuorum(t *testing.T) {
	h := newHarness(t)
	version := h.activate(1).Commitment()
	h.must(h.stores.PutFile(t.Context(), version, store.NameFile("fraud"), []byte("fraud")))
	h.change(grant.MakePrivate(&store.Tokens{}, "fraud", []string{alice}))
	h.wrapStores = func(s store.Store) store.Store { return noCatalog{s} }
	g, line := h.start(), "GET /v1/models/"+version.String()+"/card"
	g.call(alice, line, "").is(200)
	g.call(bob, line, "").is(503)
}

// The gateway still has the tenant's key, since it reads the ring only every ten seconds.
func TestATenantThatHasJustBeenErasedGetsNoToken(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	h.must(h.stores.Erase(t.Context(), alice))
	g.call(tokens.Admin, "PUT /v1/admin/tokens/again", `{"role": "tenant", "tenant": "`+alice+`"}`).is(409, "erased")
	g.call(alice, "GET /v1/requests/b", "").is(401, "erased")
	g.call(alice, "PUT /v1/requests/b", claim("1, 2")).is(401, "erased")
}
