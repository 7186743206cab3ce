package scheduler

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Forget leaves the scheduler as if it had never heard of a request, if it has.
func (c *Candidate) Forget(key store.Key) (known bool) {
	t := c.serving.Load()
	if t == nil {
		return false
	}
	t.step(func(p *plan.Planner, now time.Time) {
		known = t.requests[planKey(key)] != nil
		t.apply(p, now, store.Change{Decided: []store.Key{key}})
	})
	return known
}

// Freeze stops the scheduler's every step until thaw is called.
func (c *Candidate) Freeze() (thaw func()) {
	t := c.serving.Load()
	t.mu.Lock()
	return t.mu.Unlock
}
