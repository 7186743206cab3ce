package plan

import (
	"slices"
	"time"
)

// storing is what is known of the stores' pace. They commit one batch at a time, in a few
// syncs whatever its size. So on slow disks batches must be fewer and larger, however idle the provers are.
type storing struct {
	waiting int        // batches that have been handed to the stores, and are not yet committed
	since   time.Time  // when the stores could begin on the first of them
	recent  [3]float64 // how many seconds the last commits took, the wait for earlier ones aside
}

// holdMark bounds how long slow stores keep a batch open, so that an old measurement can't make work late.
const holdMark = 0.25

// Storing says that a batch's results have been handed to the stores.
func (m *Machine) Storing(now time.Time) {
	m.now = now
	if m.storing.waiting == 0 {
		m.storing.since = now
	}
	m.storing.waiting++
}

// Stored says that the stores are done with one of those batches.
func (m *Machine) Stored(now time.Time) {
	m.now = now
	s := &m.storing
	s.recent = [3]float64{s.recent[1], s.recent[2], m.age(s.since)}
	s.waiting, s.since = s.waiting-1, now
}

// commitTime is the median, which one election among the stores doesn't move.
func (s *storing) commitTime() float64 {
	recent := s.recent
	slices.Sort(recent[:])
	return recent[1]
}

// hold is how many seconds must pass between one version's batches, for the stores to
// commit a batch of every version that has a queue, and to catch up with those that wait.
func (m *Machine) hold() float64 {
	batches := m.storing.waiting
	for _, v := range m.versions {
		if len(v.queue) > 0 {
			batches++
		}
	}
	return min(float64(batches)*m.storing.commitTime(), m.mark(holdMark))
}

// storeDelay is how many seconds the stores would add to a request that came now.
func (m *Machine) storeDelay() float64 {
	return m.hold() + float64(m.storing.waiting+len(m.batches))*m.storing.commitTime()
}
