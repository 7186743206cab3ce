package status

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/metrics"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

// An overview is the whole cluster, as far as it answers.
type overview struct {
	Status   api.Status    `json:"status"`
	Deadline float64       `json:"deadline_seconds"`
	Gateways []gatewayView `json:"gateways"`
	*metrics.Activity
	Scheduler *report.Snapshot `json:"scheduler,omitempty"`
}

type gatewayView struct {
	Name      string `json:"name"`
	Reachable bool   `json:"reachable"`
}

// activityCall asks a gateway for its activity, in steps counted from the caller's time.
var activityCall = rpc.Method[time.Time, metrics.Activity]{
	Path: "/gateway/activity", Callers: []cluster.Role{cluster.Gateway}, MaxReply: 4 << 20,
}

// readyCall is Ready.
var readyCall = rpc.Method[struct{}, bool]{Path: "/gateway/ready", Callers: []cluster.Role{cluster.Gateway}}

// Handle answers the other gateways.
func (h *Handler) Handle(mux *http.ServeMux) {
	readyCall.Handle(mux, func(ctx context.Context, _ pki.Identity, _ *struct{}) (*bool, error) { return new(h.Ready(ctx)), nil })
	activityCall.Handle(mux, func(_ context.Context, _ pki.Identity, now *time.Time) (*metrics.Activity, error) {
		return h.Activity(*now), nil
	})
}

// Overview sends what the operator's page shows. It leaves out whatever doesn't answer soon,
// since the page is most wanted when something is down.
func (h *Handler) Overview(c *call.Call) (err error) {
	ctx, cancel := context.WithTimeout(c.R.Context(), 2*time.Second)
	defer cancel()
	o := overview{Deadline: h.Node.Deadline.Seconds(), Activity: metrics.NewActivity()}
	gateways := h.Credentials.Gateways()
	now, activities := time.Now(), make([]*metrics.Activity, len(gateways))
	var wg sync.WaitGroup
	wg.Go(func() { o.Scheduler, _ = h.Scheduler.Snapshot(ctx) })
	for i, peer := range gateways {
		if peer.Name == h.Node.Name {
			activities[i] = h.Activity(now)
		} else {
			wg.Go(func() { activities[i], _ = activityCall.Call(ctx, h.Credentials, peer, &now) })
		}
	}
	o.Status, err = h.statusWithModels(c.R.Context())
	wg.Wait()
	if err != nil {
		return err
	}
	for i, a := range activities {
		o.Gateways = append(o.Gateways, gatewayView{gateways[i].Name, a != nil})
		if a != nil {
			o.Add(a)
		} else {
			o.Partial = true
		}
	}
	return c.SendJSON(http.StatusOK, o)
}
