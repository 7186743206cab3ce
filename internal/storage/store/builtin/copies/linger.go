package copies

import (
	"slices"
	"sync"
)

// lingeringBytes bounds the data that a store keeps for the slower stores, once a majority have it. A model's blobs and a job's pieces come
// at the speed of the network, so one slow store could otherwise make another hold them all. The slow store fetches what it has missed.
const lingeringBytes = 64 << 20

// Stragglers are the calls that a majority have answered, and that some store has yet to.
type stragglers struct {
	mu    sync.Mutex
	calls []*straggler // oldest first
	bytes int
}

type straggler struct {
	bytes  int
	cancel func()
}

// add cancels the oldest calls beyond lingeringBytes, but never the new one. The caller must call ended once every store has answered.
func (s *stragglers) add(bytes int, cancel func()) (ended func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := &straggler{bytes, cancel}
	s.calls, s.bytes = append(s.calls, call), s.bytes+bytes
	for s.bytes > lingeringBytes && len(s.calls) > 1 {
		s.remove(s.calls[0])
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.remove(call)
	}
}

// remove needs s.mu.
func (s *stragglers) remove(call *straggler) {
	if i := slices.Index(s.calls, call); i >= 0 {
		s.calls, s.bytes = slices.Delete(s.calls, i, i+1), s.bytes-call.bytes
		call.cancel()
	}
}
