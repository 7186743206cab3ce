package scheduler

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/store"
)

// The election asks only whether a gateway reaches the stores. So a scheduler may be cut off from the provers, and from the
// gateways that could tell it so. Those appeal to it through the stores, by changing one cached value again and again.
// An old value means nothing, so neither clocks nor restores matter.
const (
	appealName  = "appeal"
	appealEvery = time.Second
)

// appeal does so while provers look for the scheduler at this gateway, and it has heard from none itself.
func (c *Candidate) appeal(ctx context.Context) {
	for process.Sleep(ctx, appealEvery) {
		if c.called.Swap(false) && c.serving.Load() == nil && c.Status().Scheduler == "" {
			c.Store.PutCached(ctx, fleetKey, appealName, []byte(rand.Text())) // if that fails, so would its campaign
		}
	}
}

// heedAppeals ends the term if another gateway appeals while no prover is heard here.
func (t *term) heedAppeals() {
	var last *string // nil until it has been read, since the provers were lost
	for process.Sleep(t.ctx, appealEvery/2) {
		var hasProvers, deserted bool
		t.step(func(p *plan.Planner, _ time.Time) { hasProvers, deserted = p.Summary().Provers > 0, p.Deserted() })
		if hasProvers {
			last = nil
			continue
		}
		value, err := t.Store.Cached(t.ctx, fleetKey, appealName)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			continue
		}
		if last != nil && *last != string(value) && deserted {
			t.resign(errIsolated)
		}
		last = new(string(value))
	}
}
