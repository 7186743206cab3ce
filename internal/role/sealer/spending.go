package sealer

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/node/telemetry"
)

// spending leaves an import's time out of the tenants' bills. Go can't time a goroutine, so the seals that are made meanwhile are free too.
type spending struct {
	mu sync.Mutex
	// imports counts those in progress. began is the process's core-seconds when the first of them began, and free is those of all earlier ones.
	imports     int
	began, free float64
}

func (s *spending) beginImport() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.imports++; s.imports == 1 {
		s.began = telemetry.CoreSeconds()
	}
}

func (s *spending) endImport() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.imports--; s.imports == 0 {
		s.free += telemetry.CoreSeconds() - s.began
	}
}

func (s *spending) billed() float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.imports > 0 {
		return s.began - s.free
	}
	return telemetry.CoreSeconds() - s.free
}
