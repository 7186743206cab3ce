// Package holdoff tells those who are refused when to come back.
//
// It promises that callers who do as they are told come back at about Rate in all, as far as MaxWait allows, and that one
// tenant's flood lengthens no other's wait. It reads no clock, and imports nothing of the project.
package holdoff

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Rate is in calls a second, and is what a gateway can refuse with a tenth of a core.
	Rate = 1000
	// A flood is so many refusals in a second.
	flood = Rate / 10
)

// A Schedule gives each refused tenant an equal share of the Rate. It is safe for concurrent use.
type Schedule struct {
	// MaxWait must be short enough that the accepted work outlasts it, or the provers would run dry.
	MaxWait time.Duration

	mu   sync.Mutex
	last map[string]time.Time // by tenant: the latest time that it has been given

	second       time.Time // when the present count began
	count        int
	floodedUntil time.Time
}

// Next counts a refusal, and returns how long its caller should wait at least.
func (s *Schedule) Next(now time.Time, tenant string) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[string]time.Time{}
	}
	if now.Sub(s.second) >= time.Second {
		s.second, s.count = now, 0
		maps.DeleteFunc(s.last, func(_ string, last time.Time) bool { return now.Sub(last) > time.Second })
	}
	if s.count++; s.count >= flood {
		s.floodedUntil = now.Add(2 * time.Second)
	}
	gap := time.Duration(len(s.last)+1) * time.Second / Rate
	wait := max(s.last[tenant].Sub(now), 0) + rand.N(2*gap)
	s.last[tenant] = now.Add(min(wait, s.MaxWait))
	if wait > s.MaxWait {
		return s.MaxWait - rand.N(s.MaxWait/2+1) // or all who have no place would come back together
	}
	return wait
}

// Flooded reports whether so many calls are being refused that the cost of a refusal matters.
func (s *Schedule) Flooded(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.floodedUntil)
}
