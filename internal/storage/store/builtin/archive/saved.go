package archive

// An index is saved only now and then. Suppose that the state forgot a segment's IDs before that, and that all the stores were then killed.
// The segment's files would be the only record of those IDs, and losing the files would free them. So the state keeps what no index has saved.

import "sync"

// SavedBy returns the last segment whose IDs this index has saved, and that any other has begun to save by the time that it has some segment.
func (a *Archive) SavedBy(segment uint64) (saved uint64) {
	a.withIndex(func(x *index) error { saved = x.saved.get(); return nil })
	return min(saved, segment-min(segment, flushEvery))
}

// A savedHead follows an index's flushes.
type savedHead struct {
	mu      sync.Mutex
	number  uint64
	flushes []pendingFlush // in the order in which they end
}

type pendingFlush struct {
	done <-chan struct{}
	head uint64
}

// get notes the flushes that have begun, and returns the head as of the last flush that has ended.
func (s *savedHead) get(begun ...pendingFlush) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.flushes = append(s.flushes, begun...); len(s.flushes) > 0; s.flushes = s.flushes[1:] {
		select {
		case <-s.flushes[0].done:
			s.number = s.flushes[0].head
		default:
			return s.number
		}
	}
	return s.number
}
