package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
)

func (g *gateway) getStatus(c *call) error {
	status, err := g.statusWithModels(c.r.Context())
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusOK, status)
}

func (g *gateway) statusWithModels(ctx context.Context) (api.Status, error) {
	status, err := g.status(ctx)
	if err != nil {
		return status, err
	}
	catalog := g.catalog.Cached()
	// The status must come even when the stores don't answer.
	if status.Ready {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if fresh, err := g.catalog.Fresh(ctx); err == nil {
			catalog = fresh
		}
	}
	status.Models = listModels(catalog)
	return status, nil
}

func (g *gateway) status(ctx context.Context) (api.Status, error) {
	health, err := g.health.Fresh(ctx)
	if err != nil {
		return api.Status{}, err
	}
	network := g.network.Status()
	s := api.Status{Gateway: g.name, Scheduler: network.Scheduler, Provers: network.Provers, BytesPerDay: network.BytesPerDay}
	s.TargetLatency, s.Deadline, s.Waiting = g.target.Seconds(), g.deadline.Seconds(), []api.Wait{}
	for _, w := range network.Waiting {
		s.Waiting = append(s.Waiting, api.Wait(w))
	}
	for _, r := range network.Refusals {
		s.Refused = append(s.Refused, api.Refusal{Version: r.Model, Why: r.Why})
	}
	s.Sound, s.Redundant = health.Sound, health.Redundant
	if _, err := g.clock.Now(ctx); err != nil {
		s.Clock = err.Error()
	}
	s.Ready = health.Ready && g.tokens.Heard() && s.Clock == "" && s.Scheduler != "" && s.Provers > 0
	for _, h := range health.Stores {
		s.Stores = append(s.Stores, api.Store{
			Name: h.Name, Phase: h.Phase, Quorum: h.Quorum, CaughtUp: h.CaughtUp, Full: h.Full, Segments: h.Segments, Detail: h.Detail,
		})
	}
	return s, nil
}
