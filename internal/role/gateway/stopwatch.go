package gateway

// This file times how long tenants could fetch their outcomes here. Package retention ages the outcomes by that.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
)

type stopwatch struct {
	mu sync.Mutex
	retention.Reading
	ticked time.Time // or zero if the gateway was not serving then
}

// tick counts at most a second, since the process may have been paused.
func (s *stopwatch) tick(serving bool) retention.Reading {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.ticked
	if s.ticked = time.Now(); !serving {
		s.ticked = time.Time{}
	} else if !last.IsZero() {
		s.Elapsed += min(s.ticked.Sub(last), time.Second)
	}
	return s.Reading
}

// serving asks for a quorum as well as a lease, since no job can be read without one.
func (g *gateway) serving() bool {
	select {
	case <-g.stopping:
		return false
	default:
		return !g.lease.Lost() && g.stores.HeardLately() && g.outcomes.Readable()
	}
}

func (g *gateway) runStopwatch(ctx context.Context) {
	for process.Sleep(ctx, 200*time.Millisecond) {
		g.stopwatch.tick(g.serving())
	}
}

func (g *gateway) readStopwatch(context.Context, pki.Identity, *struct{}) (*retention.Reading, error) {
	if !g.serving() {
		return nil, errors.New("this gateway is not serving")
	}
	return new(g.stopwatch.tick(true)), nil
}
