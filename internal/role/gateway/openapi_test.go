package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"
	"golang.org/x/mod/sumdb/note"

	"github.com/sliceproof/sliceproof/internal/role/gateway/inference"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
)

var description = sync.OnceValues(func() (*openapi3.T, routers.Router) {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/reference/openapi.yaml")
	if err != nil {
		panic(err)
	}
	doc.Servers = nil
	router, err := legacy.NewRouter(doc) // which validates the description itself
	if err != nil {
		panic(err)
	}
	return doc, router
})

// conforms holds an exchange to the description: any answer, and the request too if
// the server took it and it is plain JSON. Every call of every test here passes through it.
func conforms(request *http.Request, body string, code int, header http.Header, answer []byte) error {
	request = request.Clone(request.Context())
	request.URL.Path, _, _ = strings.Cut(request.URL.Path, ".p/") // since no parameter of OpenAPI may have a slash
	_, router := description()
	route, parameters, err := router.FindRoute(request)
	if err != nil {
		if code >= 400 {
			return nil // no such call
		}
		return err
	}
	in := &openapi3filter.RequestValidationInput{
		Request: request.Clone(context.Background()), PathParams: parameters, Route: route,
		Options: &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc},
	}
	if code < 300 && request.Header.Get(inference.HeaderLength)+request.Header.Get("Content-Encoding") == "" {
		in.Request.Body = io.NopCloser(strings.NewReader(body))
		if in.Request.Header.Get("Content-Type") == "" {
			in.Request.Header.Set("Content-Type", "application/json")
		}
		if err := openapi3filter.ValidateRequest(context.Background(), in); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: in, Status: code, Header: header, Body: io.NopCloser(bytes.NewReader(answer)), Options: in.Options,
	})
}

func TestTheDescriptionHasExactlyTheRoutes(t *testing.T) {
	doc, _ := description()
	var described, served []string
	for path, item := range doc.Paths.Map() {
		for method, operation := range item.Operations() {
			security := doc.Security
			if operation.Security != nil {
				security = *operation.Security
			}
			var tokens []string
			for _, alternative := range security {
				if len(alternative) == 0 {
					tokens = nil
					break
				}
				for scheme := range alternative {
					tokens = append(tokens, scheme)
				}
			}
			var query []string
			for _, p := range slices.Concat(item.Parameters, operation.Parameters) {
				if p.Value.In == "query" && p.Value.Name != "wait" {
					query = append(query, p.Value.Name)
				}
			}
			if slices.Sort(query); !slices.Equal(query, slices.Sorted(slices.Values(parameters[method+" "+path]))) {
				t.Errorf("%s %s is described with the parameters %v, and takes %v", method, path, query, parameters[method+" "+path])
			}
			described = append(described, method+" "+path+" "+strings.Join(tokens, " or "))
		}
	}
	for _, rt := range (handlers{}).routes() {
		served = append(served, rt.method+" "+strings.Replace(rt.path, "...", "", 1)+" "+rt.access.String())
	}
	slices.Sort(described)
	if slices.Sort(served); !slices.Equal(described, served) {
		t.Errorf("docs/reference/openapi.yaml has\n%s\n\nand the server\n%s", strings.Join(described, "\n"), strings.Join(served, "\n"))
	}
}

func TestEveryRouteAnswersAsDescribed(t *testing.T) {
	h := newHarness(t)
	g, old, card := h.start(), h.activate(1), h.activate(2)
	g.startSealer(1 << 30)
	g.call(alice, "PUT /v1/requests/a", claim("1, 2")).is(202)
	h.finish(card, nil, "a")
	g.call(alice, putNight, jobLine("a", "1, 2")).is(202)
	h.finishRequests(card, nil, h.lines("night", 1))
	g.call(alice, "PUT /v1/requests/lost", claim("1, 2")).is(202)
	h.finish(card, nil, "lost")
	g.await(alice, "GET /v1/requests", 200) // so that the archive has taken the segment in before its file goes
	(&modelLog{harness: h}).giveUp(&modelSegment{number: 3})
	version := card.Commitment().String()
	fill := strings.NewReplacer("{id}", "a", "{job}", "night", "{name}", "fraud", "{commitment}", version, "{version}", version,
		"{level}", "0", "{index...}", "000.p%2F1", "{number}", "1")
	for _, rt := range (handlers{}).routes() {
		body := ""
		rt.path += map[string]string{
			"/v1/admin/revisions/model": "?name=fraud",
			"/v1/consistency":           "?from=1&to=1", "/v1/admin/room": "?bytes=1", "/v1/usage": "?from=2020-01-01&to=2200-01-01",
		}[rt.path]
		if strings.HasSuffix(rt.path, "/active") {
			body = h.switchTo(version, "")
		} else if rt.method+rt.path == "DELETE/v1/admin/tenants/{name}" {
			rt.path += "?accept_loss=true"
		} else if strings.HasPrefix(rt.path, "/v1/admin/t") {
			body = map[string]string{"PUT/v1/admin/tokens/{name}": `{"role": "auditor"}`, "PUT/v1/admin/tenants/{name}": `{}`}[rt.method+rt.path]
		} else if rt.path == "/v1/admin/witnesses" {
			_, key, _ := note.GenerateKey(rand.Reader, "witness.invalid")
			if body = `{"url": "https://witness.invalid", "key": "` + key + `"}`; rt.method == "DELETE" {
				rt.path, body = rt.path+"?url=https://witness.invalid", ""
			}
		} else if rt.method == "DELETE" {
			rt.path = strings.Replace(rt.path, "{commitment}", old.Commitment().String(), 1)
		} else if rt.path == "/v1/receipts" || rt.path == "/v1/known" {
			body = `{"ids": ["a"]}`
		} else if rt.method+rt.path == "PUT/v1/jobs/{job}" {
			rt.path, body = rt.path+"?model=fraud", jobLine("a", "1, 2")
		} else if rt.method != "GET" {
			body = `{"id": "a", ` + claim("1, 2")[1:]
		}
		succeeded := false
		for _, who := range []string{"", alice, tokens.Admin} {
			succeeded = g.call(who, rt.method+" "+fill.Replace(rt.path), body).code == 200 || succeeded
		}
		// These two need what this harness lacks: provers, and the WebAssembly.
		if !succeeded && !strings.HasSuffix(rt.path, "/versions") && rt.path != "/verify" {
			t.Errorf("%s %s never succeeded", rt.method, rt.path)
		}
	}
}

func TestTheCheckNoticesADifference(t *testing.T) {
	request, _ := http.NewRequest("GET", "http://gateway/v2/health/live", http.NoBody)
	header := http.Header{"Content-Type": {"application/json"}}
	if err := conforms(request, "", 200, header, []byte(`{"live": true}`)); err != nil {
		t.Error(err)
	}
	if conforms(request, "", 200, header, []byte(`{"live": "yes"}`)) == nil || conforms(request, "", 418, header, []byte(`{}`)) == nil {
		t.Error("an answer that is not described passed")
	}
}
