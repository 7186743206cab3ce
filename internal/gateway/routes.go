package gateway

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/edge"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/gateway/tokens"
)

// An access says whose token a route takes.
type access int

const (
	anyone  access = iota // no token is needed
	members               // the tenants and the admin
	tenants
	admin
)

type route struct {
	method, path string
	access       access
	handle       func(*gateway, *call) error
}

var routes = []route{
	{"PUT", "/v1/requests/{id}", tenants, (*gateway).putRequest},
	{"GET", "/v1/requests/{id}", tenants, (*gateway).getRequest},
	{"GET", "/v1/requests/{id}/receipt", tenants, (*gateway).getReceipt},
	{"GET", "/v1/requests/{id}/proof", tenants, (*gateway).getProof},
	{"GET", "/v1/requests/{id}/inclusion", tenants, (*gateway).getInclusion},
	{"POST", "/v1/receipts", tenants, (*gateway).postReceipts},
	{"GET", "/v1/models", members, (*gateway).getModels},
	{"GET", "/v1/models/{commitment}/card", members, (*gateway).getCard},
	{"GET", "/v1/checkpoint", members, (*gateway).getCheckpoint},
	{"GET", "/v1/consistency", members, (*gateway).getConsistency},

	{"GET", "/v1/admin/status", admin, (*gateway).getStatus},
	{"GET", "/v1/admin/overview", admin, (*gateway).getOverview},
	{"POST", "/v1/admin/models/{name}/versions", admin, (*gateway).publish},
	{"PUT", "/v1/admin/models/{name}/active", admin, (*gateway).activate},

	{"GET", "/v2", anyone, (*gateway).serverMetadata},
	{"GET", "/v2/health/live", anyone, (*gateway).serverLive},
	{"GET", "/v2/health/ready", anyone, (*gateway).serverReady},
	{"GET", "/v2/models/{name}", members, (*gateway).modelMetadata},
	{"GET", "/v2/models/{name}/ready", members, (*gateway).modelReady},
	{"POST", "/v2/models/{name}/infer", tenants, (*gateway).infer},
	{"GET", "/v2/models/{name}/versions/{version}", members, (*gateway).modelMetadata},
	{"GET", "/v2/models/{name}/versions/{version}/ready", members, (*gateway).modelReady},
	{"POST", "/v2/models/{name}/versions/{version}/infer", tenants, (*gateway).infer},

	{"GET", "/metrics", anyone, (*gateway).getMetrics},
	{"GET", "/", anyone, (*gateway).homePage},
	{"GET", "/verify", anyone, (*gateway).verifyPage},
	{"GET", "/admin", anyone, (*gateway).adminPage},
}

func (g *gateway) handler() http.Handler {
	mux := http.NewServeMux()
	allowed := map[string][]string{}
	for _, rt := range routes {
		path := rt.path
		if path == "/" {
			path += "{$}" // or it would match every path
		}
		mux.Handle(rt.method+" "+path, g.serveRoute(rt))
		allowed[path] = append(allowed[path], rt.method)
	}
	// The mux's own refusals would be plain text.
	for path, methods := range allowed {
		allow := strings.Join(slices.Sorted(slices.Values(methods)), ", ")
		mux.Handle(path, g.serveRoute(route{path: "other", handle: func(_ *gateway, c *call) error {
			c.w.Header().Set("Allow", allow)
			return problem.New(http.StatusMethodNotAllowed, "this path takes %s", allow)
		}}))
	}
	mux.Handle("/", g.serveRoute(route{path: "other", handle: func(_ *gateway, c *call) error {
		if strings.HasPrefix(c.r.URL.Path, "/v1/requests/") {
			return problem.New(http.StatusBadRequest, "id: must not be empty or hold a slash")
		}
		return problem.New(http.StatusNotFound, "no such path")
	}}))
	return mux
}

func (g *gateway) serveRoute(rt route) http.HandlerFunc {
	name := strings.TrimSpace(rt.method + " " + rt.path)
	return func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		c := newCall(w, r, g.limits, g.tokens.Caller(r))
		defer c.release()
		err := g.enter(c, rt)
		if r.ProtoMajor == 2 && (err != nil || rt.access == anyone || r.Method == http.MethodGet) {
			r.Body.Close() // or a body that nobody will read would fill the connection's window
		}
		if err == nil {
			err = rt.handle(g, c)
		}
		if err != nil {
			p := problem.Explain(err)
			if p != err && r.Context().Err() == nil {
				g.metrics.complaints.Do(func() { g.log.Warn("answering 503", "call", name, "error", err) })
			}
			c.sendProblem(p)
			if p.Status == http.StatusServiceUnavailable && hungUp(r.Context()) {
				c.status = statusHungUp
			}
		}
		if rt.access == admin && rt.method != http.MethodGet && c.tenant == tokens.Admin {
			g.log.Info("admin action", "call", r.Method+" "+r.URL.RequestURI(), "from", r.RemoteAddr, "status", c.status)
		}
		g.metrics.observeCall(name, c.status, time.Since(start))
	}
}

// recheck is for the end of a wait, during which the caller's token may have been revoked.
func (g *gateway) recheck(c *call) error {
	switch g.tokens.Caller(c.r) {
	case c.tenant:
		return nil
	case tokens.Unsure:
		return errUnsure
	}
	return errNoToken
}

// enter checks the caller's token, and charges the call to its budget.
func (g *gateway) enter(c *call, rt route) (err error) {
	switch {
	case rt.access == anyone:
		return nil
	case c.tenant == "":
		return errNoToken
	case c.tenant == tokens.Unsure:
		return errUnsure
	case rt.access == admin && c.tenant != tokens.Admin:
		return problem.New(http.StatusForbidden, "this call takes the admin's token")
	case rt.access == tenants && c.tenant == tokens.Admin:
		return problem.New(http.StatusForbidden, "this call takes a tenant's token")
	}
	edge.Adopt(c.r, c.tenant)
	c.wait, err = parseWait(c.r)
	if err != nil {
		return err
	}
	if strings.HasSuffix(rt.path, "/infer") {
		// By twice the deadline the scheduler has decided, one way or the other.
		c.wait = 2*g.deadline + 2*limit.StoreTime
	}
	size := limit.CallBytes + headerSize(c.r)
	switch {
	case c.wait > 0 && c.charge.Grow(size, quota.Lasting):
		c.counted = &g.limits.waits
	case c.charge.Grow(size, quota.Brief):
		// A caller with no room for another wait is still answered, only at once.
		c.wait, c.counted = 0, &g.limits.calls
	default:
		return errCrowded
	}
	c.counted.Add(1)
	edge.Settle(c.r)
	return nil
}
