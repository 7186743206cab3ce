package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/tracing"
	"github.com/sliceproof/sliceproof/internal/role/gateway/accounts"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/edge"
	"github.com/sliceproof/sliceproof/internal/role/gateway/inference"
	"github.com/sliceproof/sliceproof/internal/role/gateway/jobs"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/role/gateway/models"
	"github.com/sliceproof/sliceproof/internal/role/gateway/pages"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/role/gateway/requests"
	"github.com/sliceproof/sliceproof/internal/role/gateway/spending"
	"github.com/sliceproof/sliceproof/internal/role/gateway/status"
	"github.com/sliceproof/sliceproof/internal/role/gateway/tokens"
	"github.com/sliceproof/sliceproof/internal/role/gateway/transparency"
)

// An access lists the roles that may call a route. An owner may change only its own models.
type access []api.Role

var (
	anyone   access // no token is needed
	members  = access{api.Tenant, api.Owner, api.Auditor, api.Admin}
	tenants  = access{api.Tenant}
	billed   = access{api.Tenant, api.Admin}
	checkers = access{api.Tenant, api.Auditor, api.Admin} // of the log, whose size shows the network's volume
	auditors = access{api.Auditor, api.Admin}
	owners   = access{api.Owner, api.Admin}
	admin    = access{api.Admin}
)

func (a access) String() string {
	names := make([]string, len(a))
	for i, role := range a {
		names[i] = string(role)
	}
	return strings.Join(names, " or ")
}

const statusPath, overviewPath = "/v1/admin/status", "/v1/admin/overview"

const lonePath, grpcInferPath = "/v1/requests/{id}", inference.Service + "ModelInfer"

type route struct {
	method, path string
	access       access
	handle       func(*call.Call) error
}

// spending says who pays for a call that has ended with an error, or nil.
func (rt route) spending(err error) spending.Kind {
	switch {
	case err != nil || !slices.Equal(rt.access, tenants):
		return spending.Free
	case rt.submits():
		return spending.Submitting
	}
	return spending.Serving
}

// submits reports whether the route brings a tenant's work.
func (rt route) submits() bool {
	return slices.Equal(rt.access, tenants) && (rt.method == http.MethodPut || strings.HasSuffix(rt.path, "/infer") || rt.path == grpcInferPath)
}

// handlers are the groups of calls. None of them knows of another.
type handlers struct {
	requests  *requests.Handler
	jobs      *jobs.Handler
	inference *inference.Handler
	log       *transparency.Handler
	models    *models.Handler
	accounts  *accounts.Handler
	status    *status.Handler
	metrics   *metrics.Metrics
}

func (h handlers) routes() []route {
	return []route{
		{"PUT", lonePath, tenants, h.requests.Put},
		{"GET", lonePath, tenants, h.requests.Get},
		{"GET", "/v1/requests/{id}/receipt", tenants, h.requests.Receipt},
		{"GET", "/v1/requests/{id}/proof", tenants, h.requests.Proof},
		{"GET", "/v1/requests/{id}/inclusion", tenants, h.requests.OnceDecided(h.log.Inclusion)},
		{"POST", "/v1/receipts", tenants, h.requests.Receipts},
		{"POST", "/v1/known", tenants, h.requests.Known},
		{"GET", "/v1/salt-key", tenants, h.requests.SaltKey},
		{"GET", "/v1/requests", tenants, h.jobs.Requests},
		{"GET", "/v1/usage", billed, h.jobs.Usage},

		{"GET", "/v1/jobs", tenants, h.jobs.List},
		{"PUT", "/v1/jobs/{job}", tenants, h.jobs.Put},
		{"GET", "/v1/jobs/{job}", tenants, h.jobs.Get},
		{"POST", "/v1/jobs/{job}/cancel", tenants, h.jobs.Cancel},
		{"GET", "/v1/jobs/{job}/results", tenants, h.jobs.Lines},
		{"GET", "/v1/jobs/{job}/requests/{id}", tenants, h.requests.Get},
		{"GET", "/v1/jobs/{job}/requests/{id}/receipt", tenants, h.requests.Receipt},
		{"GET", "/v1/jobs/{job}/requests/{id}/proof", tenants, h.requests.Proof},
		{"GET", "/v1/jobs/{job}/requests/{id}/inclusion", tenants, h.requests.OnceDecided(h.log.Inclusion)},

		{"GET", "/v1/models", members, h.models.List},
		{"GET", "/v1/models/{commitment}/card", members, h.models.Card},
		{"GET", "/v1/models/{commitment}/codes", members, h.models.Codes},
		{"GET", "/v1/checkpoint", checkers, h.log.Checkpoint},
		{"GET", "/v1/consistency", checkers, h.log.Consistency},
		{"GET", "/v1/loss", checkers, h.log.Loss},
		{"GET", "/v1/tile/{level}/{index...}", checkers, h.log.Tile},
		{"GET", "/v1/segments/{number}", auditors, h.log.Segment},
		{"GET", "/v1/expiry", auditors, h.log.Expiry},

		{"GET", statusPath, admin, h.status.Status},
		{"GET", overviewPath, admin, h.status.Overview},
		{"GET", "/v1/admin/room", owners, h.models.Room},
		{"POST", "/v1/admin/models/{name}/versions", owners, h.models.Publish},
		{"DELETE", "/v1/admin/models/{name}/versions/{commitment}", owners, h.models.Retire},
		{"PUT", "/v1/admin/models/{name}/active", owners, h.models.Activate},
		{"GET", "/v1/admin/revisions/model", owners, h.models.Revision},
		{"GET", "/v1/admin/revisions/account", admin, h.accounts.Revision},
		{"GET", "/v1/admin/restrictions", admin, h.accounts.Restrictions},
		{"GET", "/v1/admin/tokens", admin, h.accounts.List},
		{"PUT", "/v1/admin/tokens/{name}", admin, h.accounts.Add},
		{"DELETE", "/v1/admin/tokens/{name}", admin, h.accounts.Revoke},
		{"PUT", "/v1/admin/tenants/{name}", admin, h.accounts.AddTenant},
		{"DELETE", "/v1/admin/tenants/{name}", admin, h.accounts.EraseTenant},
		{"DELETE", "/v1/admin/tenants/{name}/tokens", admin, h.accounts.RevokeTenant},
		{"PUT", "/v1/admin/witnesses", admin, h.accounts.ChangeWitness},
		{"DELETE", "/v1/admin/witnesses", admin, h.accounts.ChangeWitness},

		{"GET", "/v1/pulse", anyone, h.inference.Pulse},
		{"GET", "/v2", anyone, h.inference.ServerMetadata},
		{"GET", "/v2/", anyone, h.inference.ServerMetadata}, // as the protocol's OpenAPI file has it
		{"GET", "/v2/health/live", anyone, h.inference.ServerLive},
		{"GET", "/v2/health/ready", anyone, h.inference.ServerReady},
		{"GET", "/v2/models/{name}", members, h.inference.ModelMetadata},
		{"GET", "/v2/models/{name}/ready", members, h.inference.ModelReady},
		{"POST", "/v2/models/{name}/infer", tenants, h.inference.Infer},
		{"GET", "/v2/models/{name}/versions/{version}", members, h.inference.ModelMetadata},
		{"GET", "/v2/models/{name}/versions/{version}/ready", members, h.inference.ModelReady},
		{"POST", "/v2/models/{name}/versions/{version}/infer", tenants, h.inference.Infer},

		{"GET", "/metrics", anyone, h.metrics.Serve},
		{"GET", "/", anyone, pages.Home},
		{"GET", "/verify", anyone, pages.Verify},
		{"GET", "/admin", anyone, pages.Admin},
	}
}

// parameters has those that a route reads from its query. Any call may also have wait. It refuses all
// others, since its sender would count on them.
var parameters = map[string][]string{
	"PUT /v1/requests/{id}":                      {"sooner"},
	"GET /v1/requests/{id}/receipt":              {"card", "proof"},
	"GET /v1/requests/{id}/inclusion":            {"witnessed"},
	"GET /v1/jobs/{job}/requests/{id}/inclusion": {"witnessed"},
	"POST /v1/receipts":                          {"card", "inclusion"},
	"GET /v1/requests":                           {"from", "to", "after", "limit", "receipts", "card", "proofs", "inclusion"},
	"GET /v1/usage":                              {"from", "to"},
	"GET /v1/jobs":                               {"after", "limit"},
	"PUT /v1/jobs/{job}":                         {"model", "service_class", "deadline", "commitments", "acceptance"},
	"GET /v1/jobs/{job}":                         {"acceptance"},
	"POST /v1/jobs/{job}/cancel":                 {"acceptance", "accepted"},
	"GET /v1/jobs/{job}/results":                 {"from", "receipts", "card", "proofs", "inclusion"},
	"GET /v1/jobs/{job}/requests/{id}/receipt":   {"card", "proof"},
	"GET /v1/models/{commitment}/card":           {"request", "job"},
	"GET /v1/checkpoint":                         {"witnessed"},
	"GET /v1/consistency":                        {"from", "to"},
	"GET /v1/admin/revisions/model":              {"name"},
	"GET /v1/admin/revisions/account":            {"name"},
	"GET /v1/admin/room":                         {"bytes"},
	"POST /v1/admin/models/{name}/versions":      {"tenants", "all_tenants", "revision"},
	"DELETE /v1/admin/tenants/{name}":            {"accept_loss", "revision"},
	"DELETE /v1/admin/witnesses":                 {"url", "revision"},
	"PUT /v1/admin/witnesses":                    {"revision"},
	"PUT /v1/admin/tokens/{name}":                {"revision"},
	"DELETE /v1/admin/tokens/{name}":             {"revision"},
	"PUT /v1/admin/tenants/{name}":               {"revision"},
	"DELETE /v1/admin/tenants/{name}/tokens":     {"revision"},

	"DELETE /v1/admin/models/{name}/versions/{commitment}": {"revision"},
}

func (h handlers) grpcRoutes() []route {
	calls := (*inference.GRPC)(h.inference)
	return []route{
		{"POST", inference.Service + "ServerMetadata", anyone, calls.ServerMetadata},
		{"POST", inference.Service + "ServerLive", anyone, calls.ServerLive},
		{"POST", inference.Service + "ServerReady", anyone, calls.ServerReady},
		{"POST", inference.Service + "ModelMetadata", members, calls.ModelMetadata},
		{"POST", inference.Service + "ModelReady", members, calls.ModelReady},
		{"POST", grpcInferPath, tenants, calls.Infer},
		{"POST", inference.Service + "{method}", anyone, calls.Unimplemented},
	}
}

func (g *gateway) handler() http.Handler {
	mux := http.NewServeMux()
	allowed := map[string][]string{}
	for _, rt := range g.handlers.routes() {
		path := rt.path
		if strings.HasSuffix(path, "/") {
			path += "{$}" // or it would match every path below it
		}
		mux.Handle(rt.method+" "+path, g.serveRoute(rt))
		allowed[path] = append(allowed[path], rt.method)
	}
	for _, rt := range g.handlers.grpcRoutes() {
		mux.Handle(rt.method+" "+rt.path, g.serveRoute(rt))
	}
	for _, page := range []string{"admin", "verify"} {
		mux.Handle("GET /"+page+"/{$}", g.serveRoute(route{path: "other", handle: pages.WithoutSlash}))
	}
	// The mux's own refusals would be plain text.
	for path, methods := range allowed {
		allow := strings.Join(slices.Sorted(slices.Values(methods)), ", ")
		mux.Handle(path, g.serveRoute(route{path: "other", handle: func(c *call.Call) error {
			c.W.Header().Set("Allow", allow)
			return problem.New(problem.WrongMethod, "this path takes %s", allow)
		}}))
	}
	mux.Handle("/", g.serveRoute(route{path: "other", handle: func(c *call.Call) error {
		if strings.HasPrefix(c.R.URL.Path, "/v1/requests/") {
			return problem.New(problem.Invalid, "id: must not be empty or hold a slash")
		}
		return problem.New(problem.NotFound, "no such path")
	}}))
	return mux
}

func (g *gateway) serveRoute(rt route) http.HandlerFunc {
	name := strings.TrimSpace(rt.method + " " + rt.path)
	grpc := strings.HasPrefix(rt.path, inference.Service)
	return func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		traced, span := tracing.Serve(r.Context(), name, r.Header.Get("Traceparent"))
		if span.IsRecording() {
			r = r.WithContext(traced)
		}
		countRefusal := func(string, error) {}
		if rt.submits() {
			var watched context.Context
			watched, countRefusal = g.handlers.metrics.WatchSubmission(r.Context())
			r = r.WithContext(watched)
		}
		c := g.newCall(w, r)
		defer c.Release()
		c.TakeTurn = func(cost time.Duration) { edge.TakeTurn(r, c.Tenant, cost) }
		c.Tab = g.spending.Open()
		err := g.enter(c, rt)
		defer func() { c.Tab.Close(rt.spending(err)) }()
		if err == nil && rt.access != nil && span.IsRecording() { // a stranger's is never ended, and so never sent
			defer func() {
				span.SetAttributes(attribute.String("sliceproof.tenant", c.Tenant), attribute.Int("http.response.status_code", c.Status))
				span.End()
			}()
		}
		if c.GRPC = grpc && call.IsGRPC(r); err == nil && grpc && !c.GRPC {
			err = problem.New(problem.Invalid, "this path takes gRPC: HTTP/2, with the Content-Type application/grpc")
		}
		if r.ProtoMajor == 2 && (err != nil || c.Unpaid() || rt.access == nil || r.Method == http.MethodGet) {
			r.Body.Close() // or a body that nobody will read would fill the connection's window
		}
		if err == nil {
			err = g.dateAbsence(c, rt.handle(c))
		}
		countRefusal(c.Tenant, err)
		if c.BrokenOff {
			if r.Context().Err() == nil {
				g.log.warnSometimes("breaking off an answer", "call", name, "error", err)
			}
			c.Status = http.StatusServiceUnavailable
			defer panic(http.ErrAbortHandler)
		} else if err != nil {
			p := problem.Explain(err)
			if p != err && p.Kind != problem.RequestFailed && r.Context().Err() == nil {
				g.log.warnSometimes("answering 503", "call", name, "error", err)
			}
			if p.Kind == problem.NoRoom {
				p = new(*p)
				p.RetryAfter = max(p.RetryAfter, g.refused.Next(time.Now(), c.Tenant))
			}
			c.SendProblem(p)
			if p.Kind == problem.Unavailable && metrics.HungUp(r.Context()) {
				c.Status = metrics.StatusHungUp
			}
		}
		if strings.HasPrefix(rt.path, "/v1/admin/") && rt.method != http.MethodGet && slices.Contains(rt.access, c.Role()) {
			g.log.Info("admin action", "call", r.Method+" "+r.URL.RequestURI(), "by", c.Tenant, "from", r.RemoteAddr, "status", c.Status)
		}
		g.handlers.metrics.ObserveCall(name, c.Status, time.Since(start))
	}
}

// dateAbsence adds to the 404 of a request or a job how far outcomes have expired. The stores keep no record of an ID
// that has, so only the caller, who knows when it was accepted, can tell an expiry from a loss.
func (g *gateway) dateAbsence(c *call.Call, err error) error {
	if err == nil {
		return err
	}
	p := *problem.Explain(err)
	if p.Code != problem.NoRequest && p.Code != problem.NoJob {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	expired, err := g.vault.Expired(ctx)
	if expired.Segment > 0 {
		p.ExpiredUntil = time.Unix(0, expired.Time).UTC()
	}
	return cmp.Or(err, error(&p))
}

// newCall finds out who is calling. An issuer's token is verified here, in a stranger's turn.
func (g *gateway) newCall(w http.ResponseWriter, r *http.Request) *call.Call {
	shown, holder := g.issuers.Examine(r.Context(), tokens.Bearer(r), func(cost time.Duration) { edge.TakeTurn(r, "", cost) })
	c := call.New(w, r, g.resources, func(*http.Request) string { return holder() })
	c.Credential = shown
	c.SetLive(edge.SeemsLive(r))
	return c
}

// enter checks the caller's token under the lease, and charges the call to its budget.
func (g *gateway) enter(c *call.Call, rt route) error {
	switch {
	case rt.access == nil && (rt.method == "" || isPage(rt.path)):
		return nil
	case rt.access == nil:
		_, err := readQuery(c, rt)
		return err
	case c.Tenant == tokens.Unsure:
		return caller.ErrUnsure
	case c.Tenant == "":
		if c.R.Header.Get("Authorization") != "" && (g.lease.Lost() || g.lease.MayLackTokens() && !g.tokens.Committed().Revoked[c.Credential.Hash]) {
			return caller.ErrUnsure
		}
		return caller.ErrNoToken
	}
	wait, refusal := readQuery(c, rt)
	switch {
	case !slices.Contains(rt.access, c.Role()):
		refusal = problem.New(problem.Forbidden, "this call takes a token of the role %v, and this one's is %s", rt.access, c.Role())
	case strings.HasPrefix(rt.path, "/v1/admin/models/") && !g.tokens.Limits(c.Tenant).Allow(c.R.PathValue("name")):
		refusal = models.ErrNotOwner
	case strings.HasSuffix(rt.path, "/infer"), rt.path == grpcInferPath:
		// Only a fault makes a result take twice the deadline. The caller is then told to ask again.
		wait = 2*g.deadline + 2*limit.StoreTime
	}
	if c.IsPut = rt.path == lonePath && rt.method == http.MethodPut; c.IsPut && g.refused.Flooded(time.Now()) {
		c.AwaitRoomForPut(c.R.ContentLength)
	} else if strings.HasSuffix(rt.path, "/infer") && g.refused.Flooded(time.Now()) {
		c.AwaitRoom(c.R.ContentLength)
	}
	// Any other answer needs the lease, even a refusal, which shows that the token is valid.
	c.NeedsNoLease = c.Tenant == tokens.Admin && (rt.path == statusPath || rt.path == overviewPath)
	if err := cmp.Or(c.Admit(wait, call.HeadBytes(c.R)), refusal); err != nil || c.Unpaid() {
		return err
	}
	edge.Settle(c.R)
	return nil
}

// isPage is true of those that take any query, since mail and chat programs add parameters to links.
func isPage(path string) bool {
	return slices.Contains([]string{"", "/verify", "/admin"}, strings.TrimSuffix(path, "/"))
}

// readQuery refuses a parameter that the route would ignore, and returns how long the call may wait.
func readQuery(c *call.Call, rt route) (time.Duration, error) {
	if c.R.URL.RawQuery == "" {
		return 0, nil
	}
	if err := c.ParseQuery(append([]string{"wait"}, parameters[rt.method+" "+rt.path]...)); err != nil {
		return 0, err
	}
	wait, given := c.Query().Text("wait")
	if !given {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(wait, 64)
	if err != nil || !(seconds >= 0) {
		return 0, problem.New(problem.Invalid, "wait: must be a number of seconds, not negative")
	}
	return time.Duration(min(seconds, limit.MaxWait.Seconds()) * float64(time.Second)), nil
}
