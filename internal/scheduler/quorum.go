package scheduler

import (
	"sync"
	"time"
)

// The planner counts towards a request's failure only the time in which the stores could have recorded its result.

// quorumLasts is how long an answer of the stores stands for a quorum. So slow stores delay failures, but can't prevent them.
const quorumLasts = 2 * time.Second

// hasQuorum reports whether the stores have lately answered, and are taking outcomes. It needs the term's lock.
func (t *term) hasQuorum(now time.Time) bool {
	return now.Sub(t.answered) < quorumLasts && !t.writes.stuck(now)
}

// writes are the calls that store outcomes. Those can hang while the stores still answer reads, as when the bucket is down.
type writes struct {
	mu    sync.Mutex
	open  int
	moved time.Time // when the first began, or the last ended
}

func (w *writes) begin() (end func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open++; w.open == 1 {
		w.moved = time.Now()
	}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.open, w.moved = w.open-1, time.Now()
	}
}

func (w *writes) stuck(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.open > 0 && now.Sub(w.moved) >= quorumLasts
}
