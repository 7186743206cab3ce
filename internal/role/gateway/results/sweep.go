package results

// Suppose that 700 tenants' waits have fallen half a minute behind, as after a stall, and that the cache holds six seconds of the log. If reads
// were served in the order of their coming, each would push out a segment that others are about to want. Every segment would then be read
// thirty times, and the waits would never catch up. So reads are served in the log's order, round and round, like a lift. A wait
// that has had one segment finds its next one just ahead, or just read, and all the waits ride up the log together.

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// A sweep gives out the turns to read segments, maxWorkers at a time. No reader waits for longer than the rest of one round, and the next.
type sweep struct {
	mu      sync.Mutex
	reading int
	at      stop // the last that was served
	waiting []waitingRead
}

// A stop is a place in the sweep's order.
type stop struct{ round, number uint64 }

type waitingRead struct {
	stop
	turn chan struct{}
}

// take waits for a turn, which the caller must give back by calling done. The readers of number 0 are served at the start of each round.
func (s *sweep) take(ctx context.Context, number uint64) error {
	s.mu.Lock()
	w := waitingRead{stop{s.at.round, number}, make(chan struct{})}
	if number <= s.at.number {
		w.round++
	}
	s.waiting = append(s.waiting, w)
	s.serve()
	s.mu.Unlock()
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.waiting, w); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
		return ctx.Err()
	}
	return nil
}

func (s *sweep) done() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reading--
	s.serve()
}

// serve needs the lock.
func (s *sweep) serve() {
	for ; s.reading < maxWorkers && len(s.waiting) > 0; s.reading++ {
		next := slices.MinFunc(s.waiting, func(a, b waitingRead) int {
			return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.number, b.number))
		})
		s.at, s.waiting = next.stop, slices.DeleteFunc(s.waiting, func(w waitingRead) bool { return w == next })
		close(next.turn)
	}
}
