package scheduler

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan"
)

const (
	// A scheduler is starved if it has been kept waiting for starvedAt of about the last starvedOver.
	starvedAt, starvedOver = 2.0 / 3, 5 * time.Second
	// It counts as starved for starvedFor after that, so that a rival has time to notice.
	starvedFor = 10 * time.Second
	// It gives way at most once in givesWayEvery, since the work itself may be too much for any scheduler.
	givesWayEvery = 5 * time.Minute
)

// starvation measures how much of its time a scheduler waits for the processor. It is safe for concurrent use.
type starvation struct {
	mu      sync.Mutex
	waiting float64
	until   time.Time
	gaveWay time.Time
}

// watchStarvation wakes as often as a term does, elected or not, until ctx ends.
func (c *Candidate) watchStarvation(ctx context.Context) {
	for last := time.Now(); process.Sleep(ctx, plan.TickEvery); {
		if t := c.serving.Load(); t != nil {
			t.step(func(*plan.Planner, time.Time) {})
		}
		now := time.Now()
		if c.starvation.wake(now, now.Sub(last)) {
			c.Log.Warn("this scheduler is short of processor time")
		}
		last = now
	}
}

// wake takes the time since the last waking, and reports whether the scheduler has just become starved. One long pause can't do that.
func (s *starvation) wake(now time.Time, gap time.Duration) (began bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	weight := 1 - math.Exp(-min(gap, time.Second).Seconds()/starvedOver.Seconds())
	if s.waiting += weight * (1 - plan.TickEvery.Seconds()/gap.Seconds() - s.waiting); s.waiting > starvedAt {
		began, s.until = now.After(s.until), now.Add(starvedFor)
	}
	return began
}

// prolong is for a lack of something other than processor time.
func (s *starvation) prolong(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = now.Add(starvedFor)
}

func (s *starvation) starved(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.until) && now.Sub(s.gaveWay) > givesWayEvery
}

func (s *starvation) endTerm(now time.Time) {
	if s.starved(now) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.gaveWay = now
	}
}
