package scheduler

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
)

// watchStarvation measures, elected or not, until ctx ends. A wait for the term's lock counts too.
func (c *Candidate) watchStarvation(ctx context.Context) {
	takeLock := func() {
		if t := c.serving.Load(); t != nil {
			t.stepInLine(func(*plan.Planner, time.Time) {})
		}
	}
	c.starvation.Watch(ctx, takeLock, func() { c.Log.Warn("this scheduler is short of processor time") })
}
