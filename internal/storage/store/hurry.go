package store

import (
	"math"
	"sync"
	"time"
)

// unhurriedWait is the least target latency for which the timers on a request's way keep their usual lengths.
const unhurriedWait = 4 * time.Second

// A Hurry shortens a process's timers while the process knows of a request that is due soon. The timers let calls to the
// stores share a commit or a read, and were chosen for waits of seconds. The zero value shortens nothing.
// A Hurry is safe for concurrent use.
type Hurry struct {
	mu sync.Mutex
	// wait is the target latency of the most urgent request that is not due yet, and until is when that request is due.
	wait  time.Duration
	until time.Time
}

// Note takes requests that are being accepted, or have just been.
func (h *Hurry) Note(requests []Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	for i := range requests {
		wait := requests[i].Due.Sub(requests[i].Accepted)
		if urgent := wait > 0 && wait < unhurriedWait; urgent && (wait <= h.wait || now.After(h.until)) {
			h.wait, h.until = wait, now.Add(wait)
		}
	}
}

// Shorten returns the length that a timer should have now. A target of 2 s leaves about a third of the usual length, and a
// target of 1 s an eighth. Timers shrink faster than the target does, because proving takes the same time under any target.
func (h *Hurry) Shorten(usual time.Duration) time.Duration {
	if h == nil {
		return usual
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().After(h.until) {
		return usual
	}
	return time.Duration(float64(usual) * math.Pow(h.wait.Seconds()/unhurriedWait.Seconds(), 1.5))
}
