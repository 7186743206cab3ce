package external

import (
	"math"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// unhurriedWait is the least target latency for which the pauses between polls keep their usual lengths.
const unhurriedWait = 4 * time.Second

// A hurry shortens the pauses between a process's polls of the database while the process knows of a request that is due soon.
// The database holds no call until it has news, as a built-in store does, and an idle cluster should poll it seldom.
// The zero value shortens nothing. A hurry is safe for concurrent use.
type hurry struct {
	mu sync.Mutex
	// wait is the target latency of the most urgent request that is not due yet, and until is when that request is due.
	wait  time.Duration
	until time.Time
}

// Note takes requests that are being accepted, or have just been.
func (h *hurry) Note(requests []store.Request) {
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

// Shorten returns the length that a pause should have now. A target of 2 s leaves about a third of the usual length, and a
// target of 1 s an eighth. Pauses shrink faster than the target does, because proving takes the same time under any target.
func (h *hurry) Shorten(usual time.Duration) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Now().After(h.until) {
		return usual
	}
	return time.Duration(float64(usual) * math.Pow(h.wait.Seconds()/unhurriedWait.Seconds(), 1.5))
}
