package prover

import (
	"context"
	"slices"
	"sync"
)

// suspects are the provers that have stopped polling, as the scheduler's last orders say. A slice that waited for a boundary from
// one of those would lose seconds, though another prover may have the boundary, and the slice can compute it again.
// It is safe for concurrent use.
type suspects struct {
	mu      sync.Mutex
	names   []string
	fetches map[*context.CancelFunc]string // each with its holder
}

func (s *suspects) set(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names = names
	for cancel, holder := range s.fetches {
		if slices.Contains(names, holder) {
			(*cancel)()
		}
	}
}

// guard calls cancel as soon as the holder is a suspect, until done is called.
func (s *suspects) guard(holder string, cancel context.CancelFunc) (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.names, holder) {
		cancel()
	}
	if s.fetches == nil {
		s.fetches = map[*context.CancelFunc]string{}
	}
	s.fetches[&cancel] = holder
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.fetches, &cancel)
	}
}
