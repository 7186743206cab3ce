package scheduler

import (
	"context"
	"runtime"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/starvation"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
)

// A scheduler whose timers fire late may be on a crowded host, and should then give way at once. But it may only have more work than its
// processors can do. A successor would have the same work, and a listing of all the open requests besides, and would give way in its turn.
// The process's own processor time tells the two apart.

const (
	// A scheduler is busy, and not starved, while it uses busyAt of its threads' time.
	busyAt = 0.5
	// A starved scheduler asks its rivals to take over once in each urgeEvery. They do so when its record shows the lesser reach.
	urgeEvery = 150 * time.Millisecond
)

// watchStarvation measures, elected or not, until ctx ends. A wait for the term's lock counts too.
func (c *Candidate) watchStarvation(ctx context.Context) {
	takeLock := func() {
		if t := c.serving.Load(); t != nil {
			t.stepInLine(func(*plan.Planner, time.Time) {})
		}
	}
	go c.starvation.Watch(ctx, impatiently(takeLock), func() { c.Log.Warn("this scheduler is short of processor time") })
	go c.watchBusy(ctx)
	for process.Sleep(ctx, urgeEvery) {
		if c.Leads() && c.givesWay() {
			go c.hurryRivals(ctx)
		}
	}
}

// impatiently returns a probe that waits for f for at most longestProbe, and goes on waiting for it when it is next called. The
// meter takes one long wait for a pause of the whole process. But a starved scheduler's lock may stay taken for seconds while it runs.
func impatiently(f func()) (probe func()) {
	const longestProbe = 250 * time.Millisecond
	var done chan struct{}
	return func() {
		if done == nil {
			done = make(chan struct{})
			go func(done chan struct{}) {
				defer close(done)
				f()
			}(done)
		}
		select {
		case <-done:
			done = nil
		case <-time.After(longestProbe):
		}
	}
}

// watchBusy keeps busyUntil up to date, until ctx ends.
func (c *Candidate) watchBusy(ctx context.Context) {
	if c.CoreSeconds == nil {
		return
	}
	for spent, since := c.CoreSeconds(), time.Now(); process.Sleep(ctx, time.Second); spent, since = c.CoreSeconds(), time.Now() {
		if c.CoreSeconds()-spent > busyAt*float64(runtime.GOMAXPROCS(0))*time.Since(since).Seconds() {
			c.busyUntil.Store(new(time.Now().Add(starvation.Lasts)))
		}
	}
}

// givesWay reports whether the elected scheduler should leave its office to a rival that is not starved.
func (c *Candidate) givesWay() bool {
	busyUntil := c.busyUntil.Load()
	busy := busyUntil != nil && time.Now().Before(*busyUntil)
	return !busy && c.starvation.Starved(time.Now())
}
