package gateway

// This file serves the pages of package web, and what the operator's one shows.

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/web"
)

func (g *gateway) verifyPage(c *call) error {
	page, err := web.Verify()
	if err != nil {
		return problem.New(http.StatusNotFound, "%v", err)
	}
	return c.sendPage(page)
}

func (g *gateway) homePage(c *call) error  { return c.sendPage(web.Home()) }
func (g *gateway) adminPage(c *call) error { return c.sendPage(web.Admin()) }

func (c *call) sendPage(page []byte) error {
	// A page carries the rest of its policy itself, but this part must be a header.
	c.w.Header().Set("Content-Security-Policy", "frame-ancestors 'none'")
	c.send(http.StatusOK, "text/html; charset=utf-8", page)
	return nil
}

// An overview is the whole cluster, as far as it answers.
type overview struct {
	Status   api.Status    `json:"status"`
	Deadline float64       `json:"deadline_seconds"`
	Gateways []gatewayView `json:"gateways"`
	*activity
	Scheduler *plan.Snapshot `json:"scheduler,omitempty"`
}

type gatewayView struct {
	Name      string `json:"name"`
	Reachable bool   `json:"reachable"`
}

// activityCall asks a gateway for its activity, in steps counted from the caller's time.
var activityCall = rpc.Method[time.Time, activity]{
	Path: "/gateway/activity", Callers: []cluster.Role{cluster.Gateway}, MaxReply: 4 << 20,
}

// withPeerCalls adds the other gateways' calls to what the node's own port answers.
func (g *gateway) withPeerCalls(rest http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	g.rates.Handle(mux)
	activityCall.Handle(mux, func(_ context.Context, _ pki.Identity, now *time.Time) (*activity, error) {
		return g.metrics.recent.activity(*now), nil
	})
	return mux
}

// getOverview leaves out whatever doesn't answer soon, since the page is most
// wanted when something is down.
func (g *gateway) getOverview(c *call) (err error) {
	ctx, cancel := context.WithTimeout(c.r.Context(), 2*time.Second)
	defer cancel()
	o := overview{Deadline: g.deadline.Seconds(), activity: newActivity()}
	now, activities := time.Now(), make([]*activity, len(g.gateways))
	var wg sync.WaitGroup
	wg.Go(func() { o.Scheduler, _ = g.network.Snapshot(ctx) })
	for i, peer := range g.gateways {
		if peer.Name == g.name {
			activities[i] = g.metrics.recent.activity(now)
		} else {
			wg.Go(func() { activities[i], _ = activityCall.Call(ctx, g.credentials, peer, &now) })
		}
	}
	o.Status, err = g.statusWithModels(c.r.Context())
	if wg.Wait(); err != nil {
		return err
	}
	for i, a := range activities {
		o.Gateways = append(o.Gateways, gatewayView{g.gateways[i].Name, a != nil})
		if a != nil {
			o.add(a)
		}
	}
	return c.sendJSON(http.StatusOK, o)
}
