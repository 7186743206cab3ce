package external

// Storage that is slow must mean busy, and not lost. So the bounds that are meant to find an outage stretch with the time
// that the latest transactions took, and a request is refused, and not sent, if it would not be confirmed in time.

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// acceptTurns is how many transactions' time an acceptance may take: it waits for a turn twice, makes two, and may let another go first.
const acceptTurns = 5

// A pace is how this process's latest transactions went, of those that succeeded.
type pace struct {
	mu    sync.Mutex
	took  [2]time.Duration
	ended time.Time
	last  txn // without its writes
}

func (p *pace) note(t *txn, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.took, p.ended, p.last = [2]time.Duration{took, p.took[0]}, time.Now(), txn{t.state, &postgres.Txn{Settings: t.Settings}}
}

// Pace returns how long a transaction has lately taken. A call may need twice that, since it waits for its turn.
func (s *ledger) Pace() time.Duration {
	s.pace.mu.Lock()
	defer s.pace.mu.Unlock()
	return max(s.pace.took[0], s.pace.took[1])
}

// onlySlow returns the last transaction, if the next is not overdue.
func (s *ledger) onlySlow() (_ txn, slow bool) {
	patience := 2 * s.Pace()
	s.pace.mu.Lock()
	defer s.pace.mu.Unlock()
	return s.pace.last, time.Since(s.pace.ended) < patience
}

// tooLate reports whether an acceptance that began now would miss a deadline. The zero time is none.
func (s *ledger) tooLate(deadline time.Time) bool {
	return !deadline.IsZero() && time.Until(deadline) > 0 && time.Until(deadline) < acceptTurns*s.Pace()
}

// A sharedCheck is one that Health's callers share, and that goes on if it takes longer than they wait.
type sharedCheck[T any] struct {
	mu      sync.Mutex
	result  T
	ended   time.Time
	running chan struct{} // closed at the end of the one in progress, if any
}

// get runs f unless the last result is recent. If that takes longer than ctx, it returns the last result, which f is given too.
func (c *sharedCheck[T]) get(ctx context.Context, recent time.Duration, f func(last T) T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running == nil && time.Since(c.ended) >= recent {
		c.running = make(chan struct{})
		go func(last T) {
			result := f(last)
			c.mu.Lock()
			defer c.mu.Unlock()
			close(c.running)
			c.result, c.ended, c.running = result, time.Now(), nil
		}(c.result)
	}
	if running := c.running; running != nil {
		c.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		}
		c.mu.Lock()
	}
	return c.result
}
