package gateway

// These tests are of what is checked as a call enters: its names, its parameters, and its access once its body has come.

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func (f *front) change(changes store.Tokens) {
	_, err := f.lease.Change(f.h.t.Context(), changes)
	f.h.must(err)
}

func TestNoCallerCanNameACanarysSlot(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	h.must(storetest.Switch(t.Context(), h.stores.Store, card.Commitment(), alice))
	g.change(grant.MakePrivate(&store.Tokens{}, "fraud", []string{alice}))
	slot := store.Slot("fraud", alice)
	for _, c := range [][2]string{
		{"GET /v2/models/fraud"}, {"GET /v2/models/fraud/ready"}, {"PUT /v1/requests/a", claim("1, 2")}, {"PUT /v1/jobs/a?model=fraud", jobLine("a", "1, 2")},
		{"POST /v2/models/fraud/infer", claim("1, 2")},
		{"POST /v2/models/fraud/infer", `{"inputs": [{"name": "x", "shape": [2, 2], "datatype": "FP32", "data": [1, 2, 3, 4]}]}`},
	} {
		for _, tenant := range []string{bob, alice} {
			g.call(tenant, strings.Replace(c[0], "fraud", url.PathEscape(slot), 1), strings.Replace(c[1], "fraud", slot, 1)).is(404, "no_such_model")
		}
	}
}

func TestEveryCallRefusesAParameterThatItWouldIgnore(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	for _, rt := range g.handlers.routes() {
		if isPage(rt.path) {
			continue
		}
		who := alice
		if strings.Contains(rt.access.String(), "admin") {
			who = tokens.Admin
		}
		line := rt.method + " " + regexp.MustCompile(`{.+?}`).ReplaceAllString(rt.path, "fraud")
		for query, want := range map[string]string{"commitment=1": "commitment: is no parameter", "wait=0&wait=1": "wait: is given twice", "a;b": "query:"} {
			g.call(who, line+"?"+query, claim("1, 2")).is(400, want)
		}
	}
	g.call("", "GET /admin?utm_source=mail", "").is(200)
	g.call(alice, "PUT /v1/requests/fraud?commitments="+hashOf(""), claim("1, 2")).is(400, "commitments:")
	g.call(alice, "POST /v1/known", `{"ids": ["fraud"], "job": "night"}`).is(400, "job")
	g.call(alice, "GET /v1/requests/fraud", "").is(404)
}

// lateBody lets something happen before its first byte.
type lateBody struct {
	io.Reader
	meanwhile func()
}

func (b *lateBody) Read(p []byte) (int, error) {
	b.meanwhile()
	b.meanwhile = func() {}
	return b.Reader.Read(p)
}

// callLate returns the status of a call whose body the gateway has asked for before meanwhile is called.
func (f *front) callLate(who, line, body string, meanwhile func()) int {
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, "http://"+f.addr+path, &lateBody{strings.NewReader(body), meanwhile})
	f.h.must(err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.h.Tenants[who]}, "Expect": {"100-continue"}}
	response, err := (&http.Transport{ExpectContinueTimeout: time.Hour, DisableKeepAlives: true}).RoundTrip(request)
	f.h.must(err)
	response.Body.Close()
	return response.StatusCode
}

func TestAnUploadDoesNotOutlastTheLossOfItsModel(t *testing.T) {
	h := newHarness(t)
	g, _ := h.start(), h.activate(2)
	if got := g.callLate(bob, putNight, jobLine("a", "1, 2"), func() { g.change(grant.MakePrivate(&store.Tokens{}, "fraud", []string{alice})) }); got != 404 {
		t.Errorf("the job got %d", got)
	}
	g.call(bob, "GET /v1/jobs/night", "").is(404)
}

func TestASlowBodyDoesNotOutlastItsToken(t *testing.T) {
	h := newHarness(t)
	g := h.start()
	revoke := func() { g.change(store.Tokens{Revoked: map[string]bool{cluster.HashToken(h.Tenants[bob]): true}}) }
	if got := g.callLate(bob, "POST /v1/known", `{"ids": ["a"]}`, revoke); got != 401 {
		t.Errorf("the call got %d", got)
	}
}

func TestATenantKeepsTheCardOfItsOwnResults(t *testing.T) {
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	g.call(alice, putNight, jobLine("a", "1, 2")).is(202)
	h.fail("a")
	later := h.activate(3)
	g.change(grant.MakePrivate(&store.Tokens{}, "fraud", []string{bob}))
	for _, of := range []string{"?request=a", "?job=night"} {
		g.call(alice, "GET /v1/models/"+card.Commitment().String()+"/card"+of, "").is(200)
		g.call(alice, "GET /v1/models/"+later.Commitment().String()+"/card"+of, "").is(404)
		g.call(alice, "GET /v1/models/"+card.Commitment().String()+"/card"+of+"-other", "").is(404)
	}
	c, err := client.New(client.Config{Gateways: []string{"http://" + g.addr}, Tenant: alice, Token: h.Tenants[alice], Pinned: client.Pins{"fraud": {card.Commitment()}}})
	h.must(err)
	defer c.Close()
	if _, err := c.Wait(t.Context(), client.Submission{ID: "a", ModelName: "fraud", Model: card.Commitment()}); !errors.Is(err, client.ErrFailed) {
		t.Error("the client does not get the request's outcome:", err)
	}
}

func TestNoBodyTakesANullOrARepeatForAFieldThatIsLeftOut(t *testing.T) {
	h := newHarness(t)
	g, next, _ := h.start(), h.activate(1).Commitment(), h.activate(2)
	g.call(tokens.Admin, "PUT /v1/admin/models/fraud/active", h.switchTo(next, `, "tenants": null`)).is(400, "tenants: must not be null")
	g.call(tokens.Admin, "PUT /v1/admin/tokens/a", `{"role": "admin", "expires" : null }`).is(400, "expires: must not be null")
	g.call(tokens.Admin, "PUT /v1/admin/tenants/a", `{"models": ["fraud"], "Models": []}`).is(400, "is given twice")
	g.call(alice, "POST /v1/receipts", `{"ids": ["a"], "after": null}`).is(400, "after: must not be null")

	admin, _ := g.holding(true)
	for _, models := range [][]string{{"other"}, nil} {
		_, err := admin.AddTenant(t.Context(), alice, api.LimitsChange{Models: &models})
		h.must(err)
	}
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
}
