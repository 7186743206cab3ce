package wallclock

import (
	"sync"
	"time"
)

// steadiness is how long the agreed time has kept pace with this process's monotonic clock.
type steadiness struct {
	mu                  sync.Mutex
	agreed, seen, since time.Time
}

// observe takes the zero time if there is no agreement.
func (s *steadiness) observe(agreed time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if agreed.IsZero() || s.agreed.IsZero() || (agreed.Sub(s.agreed)-now.Sub(s.seen)).Abs() > MaxSkew {
		s.since = now
	}
	s.agreed, s.seen = agreed, now
}

// Steady returns how long this process has seen the agreed time run without a jump, as of the last call of Now. A
// timestamp's age can be trusted up to that duration. A greater age may only mean that all the clocks were set
// forward together.
func (c *Clock) Steady() time.Duration {
	s := &c.steadiness
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.seen.Sub(s.since)
}
