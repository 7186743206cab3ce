package prover

import (
	"context"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// cores decides which tasks may compute. Beside any that does not yield, one that does computes only if the others leave some of the width,
// the oldest first. Otherwise it pauses at its proof's next challenge, and keeps its memory. The scheduler times tasks by the same rule.
type cores struct {
	width int

	mu       sync.Mutex
	changed  sync.Cond
	entered  []entrant // oldest first
	yielding []uint64
}

// An entrant is an attempt that is computing or paused.
type entrant struct {
	attempt uint64
	takes   float64 // see duty.Takes
}

func newCores(width int) *cores {
	c := &cores{width: width}
	c.changed.L = &c.mu
	return c
}

func (c *cores) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
	c.changed.Broadcast()
}

// setYielding lists all the attempts that yield.
func (c *cores) setYielding(attempts []uint64) { c.change(func() { c.yielding = attempts }) }

// enter returns the context in which an attempt must compute. It is not paused once that has ended.
func (c *cores) enter(ctx context.Context, attempt uint64, takes float64) (_ context.Context, leave func()) {
	own := entrant{attempt, takes}
	c.change(func() { c.entered = append(c.entered, own) })
	stop := context.AfterFunc(ctx, func() { c.change(func() {}) })
	pause := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for !c.mayCompute(own) && ctx.Err() == nil {
			c.changed.Wait()
		}
	}
	return parallel.WithPause(ctx, pause), func() {
		stop()
		c.change(func() {
			i := slices.Index(c.entered, own) // two terms may each have an attempt of this number
			c.entered = slices.Delete(c.entered, i, i+1)
		})
	}
}

func (c *cores) mayCompute(own entrant) bool {
	urgent, older, place := 0.0, 0.0, slices.Index(c.entered, own)
	for i, other := range c.entered {
		if !slices.Contains(c.yielding, other.attempt) {
			urgent += other.takes
		} else if i < place {
			older++
		}
	}
	return urgent == 0 || urgent+older < float64(c.width) || !slices.Contains(c.yielding, own.attempt)
}

// lull reports whether every task that is computing yields.
func (c *cores) lull() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !slices.ContainsFunc(c.entered, func(e entrant) bool { return !slices.Contains(c.yielding, e.attempt) })
}
